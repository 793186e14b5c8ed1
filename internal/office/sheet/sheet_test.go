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
	return buildWorkbookWithPart(t, "xl/sheet.xml", sheetData)
}

func buildWorkbookWithPart(t testing.TB, partName, partData string) []byte {
	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	parts := map[string]string{
		"xl/workbook.xml": `<workbook><sheets><sheet name="Rows" r:id="1"/><sheet name="Old" state="hidden" r:id="1"/></sheets></workbook>`,
		"xl/_rels/workbook.xml.rels": `<Relationships><Relationship Id="1" Type="x/worksheet" Target="/xl/sheet.xml"/>
			<Relationship Id="2" Type="x/sharedStrings" Target="strings.xml"/><Relationship Id="3" Type="x/styles" Target="styles.xml"/></Relationships>`,
		"xl/strings.xml": `<sst><si><r><t>rich </t></r><r><t>text</t></r><rPh><t>phonetic</t></rPh></si></sst>`,
		"xl/styles.xml": `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="d\-mmm"/><numFmt numFmtId="165" formatCode="[Red]#,##0.00 &quot;dollars&quot;"/></numFmts>
			<cellXfs><xf numFmtId="0"/><xf numFmtId="14"/><xf numFmtId="164"/><xf numFmtId="165"/><xf numFmtId="9"/></cellXfs></styleSheet>`,
		"xl/sheet.xml": "<sheetData/>",
	}
	parts[partName] = partData
	for name, contents := range parts {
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
		`><v>12.5</v>`:                           {Value: "12.5", Kind: Number},
		`><v>1.1000000000000001</v>`:             {Value: "1.1", Kind: Number},
		`><v>8.1999999999999993</v>`:             {Value: "8.2", Kind: Number},
		`><v>7.0000000000000007E-2</v>`:          {Value: "0.07", Kind: Number},
		`><v>1.5E+3</v>`:                         {Value: "1500", Kind: Number},
		`><v>999999999999999</v>`:                {Value: "999999999999999", Kind: Number},
		`><f>100/3</f><v>33.333333333333336</v>`: {Value: "33.3333333333333", Kind: Number},
		`s="3"><v>5</v>`:                         {Value: "5", Kind: Number, Label: "dollars", Colours: Colours{Font: rgbColour | 0xff0000}},
		`t="s"><v>0</v>`:                         {Value: "rich text", Kind: Text},
		`t="inlineStr"><is><t>a&amp;b</t></is>`:  {Value: "a&b", Kind: Text},
		`t='str'><x:v><![CDATA[<a>]]></x:v>`:     {Value: "<a>", Kind: Text},
		`s="1"><v>46154</v>`:                     {Value: "a date or time", Kind: Invalid, display: "2026-05-12"},
		`s="2"><v>46154</v>`:                     {Value: "a date or time", Kind: Invalid, display: "2026-05-12"},
		`s="4"><v>0.5</v>`:                       {Value: "a percentage", Kind: Invalid, display: "50%"},
		`t="b"><v>1</v>`:                         {Value: "TRUE or FALSE", Kind: Invalid, display: "TRUE"},
		`t="e"><v>#REF!</v>`:                     {Value: `the error "#REF!"`, Kind: Invalid, display: "#REF!"},
		`><f>A1</f>`:                             {Value: "a formula that was never calculated", Kind: Invalid},
		`t="s"><v>7</v>`:                         {Value: "a reference to missing text", Kind: Invalid},
		`><v>1E+999999</v>`:                      {Value: "an unreadable number", Kind: Invalid, display: "1E+999999"},
		`><v>1234567890123456</v>`:               {Value: "a number of more than 15 digits, which a spreadsheet cannot store exactly", Kind: Invalid, display: "1234567890123456"},
	} {
		rows, err := readFirstTable(buildWorkbook(t, `<sheetData><row r="7"><c r="C7" `+element+`</c></row></sheetData>`))
		if err != nil || len(rows) != 1 || rows[0].Number != 7 || rows[0].GetCell(2) != expected {
			t.Errorf("%s gave %+v, %v; expected %+v in C7", element, rows, err, expected)
		}
	}
}

func TestInlineStringIsReadAsShown(t *testing.T) {
	for contents, expected := range map[string]Cell{
		`<is><r><rPr><strike val="0"/></rPr><t>5</t></r></is>`: {Value: "5"},
		`<is><r><rPr><strike/></rPr><t>5</t></r></is>`:         {Value: "5", HasTextEffect: true, IsStruck: true},
		`<v>150</v><is><t>100</t></is>`:                        {Value: "a cell with two stored values", Kind: Invalid},
	} {
		const next = `<c t="inlineStr"><is><t>6</t></is></c>`
		rows, err := readFirstTable(buildWorkbook(t, `<row><c t="inlineStr">`+contents+`</c>`+next+`</row>`))
		if err != nil || len(rows) != 1 || !slices.Equal(rows[0].Cells, []Cell{expected, {Value: "6"}}) {
			t.Errorf("%s gave %+v, %v; expected %+v and 6", contents, rows, err, expected)
		}
	}
}

func TestMalformedWorksheetIsAnError(t *testing.T) {
	for _, sheetData := range []string{`<sheetData><row><c><v>1</v></c></row>`, `<sheetData><row><c r="ZZZZZZ1"/></row></sheetData>`, `<row><c r="B1"/><c r="A1"/></row>`, `<row r="2"/><row r="1"/>`, `<row/><![`, `<row/><`} {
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

func TestNumberFormats(t *testing.T) {
	for expected, codes := range map[numberFormat][]string{
		{problem: dateProblem}: {
			"DD.MM.YY", "YYYY", "D", "HH:MM", "[h]", "[MM]", "mm:ss.0", "SS.00", "TT.MM.JJJJ", "[$-F800]dddd", "[$-x-sysdate]", `ggge"年"`,
			"ДД.ММ.ГГ", "[$-409]MMM\\-YY;@", "[<1]H:MM;0",
		},
		{problem: percentageProblem}: {"0%", "0.0 %"},
		{}:                           {"General", "GENERAL", "0.00E+00", "#,##0.00;[Red]-#,##0.00", "@", "[$-409]0", "0_m"},
		{label: "USD"}:               {"0.00 USD", `#,##0.00\ "USD"`, "[$USD-409] 0", `0\ \U\S\D`},
		{label: "€"}:                 {"#,##0.00 [$€-407]", "€0"},
	} {
		for _, code := range codes {
			if actual := parseNumberFormat(code); actual.problem != expected.problem || actual.label != expected.label {
				t.Errorf("%s is %+v, expected %+v", code, actual, expected)
			}
		}
	}
}

func TestExpandingWorkbookIsRefused(t *testing.T) {
	for name, test := range map[string]struct{ part, data, expected string }{
		"large part":      {"xl/strings.xml", strings.Repeat("<si><t>aaaaaaaaaaaaaaaaaaaaaaaa</t></si>", 2_500_000), "expands"},
		"long text":       {"xl/strings.xml", "<t>" + strings.Repeat("a", 4*maxTokenSize) + "</t>", "longer than"},
		"many styles":     {"xl/styles.xml", "<cellXfs>" + strings.Repeat("<xf/>", 2*maxStyleCount), "cell styles"},
		"many worksheets": {"xl/workbook.xml", strings.Repeat(`<sheet r:id="1"/>`, 2000), "worksheets"},
		"distant cells":   {"xl/sheet.xml", strings.Repeat(`<row><c r="XFD"><v>1</v></c></row>`, 10_000), "expands"},
	} {
		tables, err := ListTables(buildWorkbookWithPart(t, test.part, test.data), "")
		if err == nil {
			for _, rowError := range tables[0].Rows {
				err = rowError
			}
		}
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s gave %v; expected an error with %q", name, err, test.expected)
		}
	}
}
