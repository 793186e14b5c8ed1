package sheet

import (
	"archive/zip"
	"bytes"
	"encoding/csv"
	"slices"
	"strings"
	"testing"
)

// buildWorkbook returns a minimal XLSX file whose only worksheet holds sheetData.
func buildWorkbook(t testing.TB, sheetData string) []byte {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for name, contents := range map[string]string{
		"xl/workbook.xml": `<workbook><sheets><sheet name="Rows" r:id="1"/><sheet name="Old" state="hidden" r:id="1"/></sheets></workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="1" Type="x/worksheet" Target="/xl/sheet.xml"/>
			<Relationship Id="2" Type="x/sharedStrings" Target="strings.xml"/><Relationship Id="3" Type="x/styles" Target="styles.xml"/></Relationships>`,
		"xl/strings.xml": `<sst><si><r><t>rich </t></r><r><t>text</t></r><rPh><t>phonetic</t></rPh></si></sst>`,
		"xl/styles.xml": `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="d\-mmm"/><numFmt numFmtId="165" formatCode="[Red]#,##0.00 &quot;dollars&quot;"/></numFmts>
			<cellXfs><xf numFmtId="0"/><xf numFmtId="14"/><xf numFmtId="164"/><xf numFmtId="165"/><xf numFmtId="9"/></cellXfs></styleSheet>`,
		"xl/sheet.xml": sheetData,
	} {
		part, err := archive.Create(name)
		if err == nil {
			_, err = part.Write([]byte(contents))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := archive.Close(); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func readFirstTable(data []byte) ([]Row, error) {
	tables, err := ListTables(data, "")
	if err != nil || len(tables) == 0 {
		return nil, err
	}
	var rows []Row
	for row, err := range tables[0].Rows {
		if err != nil {
			return rows, err
		}
		row.Cells = slices.Clone(row.Cells)
		rows = append(rows, row)
	}
	return rows, nil
}

func TestWorksheetCells(t *testing.T) {
	for element, expected := range map[string]Cell{
		`><v>12.5</v>`:                           {"12.5", Number},
		`><v>1.1000000000000001</v>`:             {"1.1", Number},
		`><v>8.1999999999999993</v>`:             {"8.2", Number},
		`><v>7.0000000000000007E-2</v>`:          {"0.07", Number},
		`><v>1.5E+3</v>`:                         {"1500", Number},
		`><v>999999999999999</v>`:                {"999999999999999", Number},
		`><f>100/3</f><v>33.333333333333336</v>`: {"33.3333333333333", Number},
		`s="3"><v>5</v>`:                         {"5", Number},
		`t="s"><v>0</v>`:                         {"rich text", Text},
		`t="inlineStr"><is><t>a&amp;b</t></is>`:  {"a&b", Text},
		`t='str'><x:v><![CDATA[<a>]]></x:v>`:     {"<a>", Text},
		`s="1"><v>46154</v>`:                     {"a date or time", Invalid},
		`s="2"><v>46154</v>`:                     {"a date or time", Invalid},
		`s="4"><v>0.5</v>`:                       {"a percentage", Invalid},
		`t="b"><v>1</v>`:                         {"TRUE or FALSE", Invalid},
		`t="e"><v>#REF!</v>`:                     {"the error #REF!", Invalid},
		`><f>A1</f>`:                             {"a formula that was never calculated", Invalid},
		`t="s"><v>7</v>`:                         {"a reference to missing text", Invalid},
		`><v>1E+999999</v>`:                      {"an unreadable number", Invalid},
		`><v>1234567890123456</v>`:               {"a number of more than 15 digits, which a spreadsheet cannot store exactly", Invalid},
	} {
		rows, err := readFirstTable(buildWorkbook(t, `<sheetData><row r="7"><c r="C7" `+element+`</c></row></sheetData>`))
		if err != nil || len(rows) != 1 || rows[0].Number != 7 || rows[0].GetCell(2) != expected {
			t.Errorf("%s gave %+v, %v; expected %+v in C7", element, rows, err, expected)
		}
	}
}

func TestMalformedWorksheetIsAnError(t *testing.T) {
	for _, sheetData := range []string{`<sheetData><row><c><v>1</v></c></row>`, `<sheetData><row><c r="ZZZZZZ1"/></row></sheetData>`, `<row/><![`, `<row/><`} {
		if _, err := readFirstTable(buildWorkbook(t, sheetData)); err == nil {
			t.Errorf("%s was accepted", sheetData)
		}
	}
}

func TestCSVRowNumbersMatchASpreadsheet(t *testing.T) {
	rows, err := readFirstTable([]byte("a\r\n\r\n\"two\r\nlines\"\r\nb\rc\"d\ne"))
	var numbers []int
	for _, row := range rows {
		numbers = append(numbers, row.Number)
	}
	if err != nil || !slices.Equal(numbers, []int{1, 3, 4, 5, 6}) || rows[3].Err == nil {
		t.Errorf("rows = %+v, %v; expected rows 1, 3, 4, 5 and 6 with an error in row 5", rows, err)
	}
}

func TestWriterEscapesFormulas(t *testing.T) {
	var output bytes.Buffer
	writer, err := NewWriter(&output, "header")
	if err != nil {
		t.Fatal(err)
	}
	writer.WriteRow("=1+1", " @SUM(A1)", "+1", "-1", "\t=1", "a;=1", `a;"=1`, "2027-01", "12.50")
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	actual, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(output.String(), "\ufeffheader\n"))).Read()
	expected := []string{"'=1+1", " '@SUM(A1)", "'+1", "'-1", "\t'=1", "a;'=1", `a;"'=1`, "2027-01", "12.50"}
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("cells = %q, %v; expected %q", actual, err, expected)
	}
}

func FuzzWorksheet(f *testing.F) {
	f.Add(`<sheetData><row r="1" hidden="1"><c r="B1" s="2" t="s"><v>0</v></c><c><v>1.5E+3</v></c></row></sheetData>`)
	f.Fuzz(func(t *testing.T, sheetData string) {
		rows, _ := readFirstTable(buildWorkbook(t, sheetData))
		for _, row := range rows {
			if len(row.Cells) > maxColumnCount {
				t.Fatalf("row has %d cells", len(row.Cells))
			}
		}
	})
}
