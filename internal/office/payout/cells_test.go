package payout

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"testing"

	"github.com/xuri/excelize/v2"
)

// Each refused cell shows something other than the number that its joined characters give.
func TestTextEffectInAPartOfACellIsRefused(t *testing.T) {
	type run = excelize.RichTextRun
	struck, raised := &excelize.Font{Strike: true}, &excelize.Font{VertAlign: "superscript"}
	for _, test := range []struct {
		name, cell string
		runs       []run
		expected   string
	}{
		{"bold part", "C2", []run{{Text: "12", Font: &excelize.Font{Bold: true}}, {Text: ".50"}}, "total 12.50."},
		{"baseline", "C2", []run{{Text: "12", Font: &excelize.Font{VertAlign: "baseline"}}}, "total 12.00."},
		{"struck name", "D2", []run{{Text: "Amal", Font: struck}}, "row 2: a cell is struck through"},
		{"ordinal", "D2", []run{{Text: "2"}, {Text: "nd", Font: raised}}, "total 5.00."},
		{"struck account", "B2", []run{{Text: fillAccounts("$A"), Font: struck}}, "row 2: account or amount is struck"},
		{"replaced amount", "C2", []run{{Text: "100", Font: struck}, {Text: " 150"}}, "row 2: account or amount is struck"},
		{"footnote", "C2", []run{{Text: "150"}, {Text: "1", Font: raised}}, "row 2: account or amount is struck"},
	} {
		requireResult(t, test.name, editWorkbook(t, func(file *excelize.File) error {
			return file.SetCellRichText("Week 1", test.cell, test.runs)
		}), testOptions, test.expected)
	}
}

func TestAmountsOnTwoLinesAreNotJoined(t *testing.T) {
	for text, expected := range map[string]string{
		"100 150": "total 100150.00.", "150\n": "total 150.00.",
		"100\n150": "several lines", "100\t150": "several lines", "100\u2028150": "several lines",
	} {
		requireResult(t, text, []byte(fillAccounts("account,amount\n$A,\""+text+"\"")), testOptions, expected)
		requireResult(t, text, editWorkbook(t, func(file *excelize.File) error {
			return file.SetCellStr("Week 1", "C2", text)
		}), testOptions, expected)
	}
}

// replaceInWorksheet edits the XML of a workbook, since excelize empties the cells that it merges.
func replaceInWorksheet(t *testing.T, workbook []byte, old, replacement string) []byte {
	archive, err := zip.NewReader(bytes.NewReader(workbook), int64(len(workbook)))
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	for _, file := range archive.File {
		contents, readError := fs.ReadFile(archive, file.Name)
		part, err := writer.Create(file.Name)
		if err == nil {
			_, err = part.Write(bytes.Replace(contents, []byte(old), []byte(replacement), 1))
		}
		if err := errors.Join(readError, err); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

// A merged range shows only its first cell, and a spreadsheet can keep the values of the others.
func TestValueThatAMergedRangeHidesIsRefused(t *testing.T) {
	workbook := editWorkbook(t, func(file *excelize.File) error {
		return errors.Join(file.SetSheetRow("Week 1", "A3", &[]any{"Amal", fillAccounts("$B"), 7, "note"}),
			file.SetCellStr("Week 1", "A2", "Omar"), file.SetCellStr("Week 1", "D2", "other note"),
			file.SetSheetRow("Week 1", "A5", &[]any{"Total", nil, 12}))
	})
	const accepted, refused = "total 12.00.", "row 3: account or amount is hidden by a merged cell"
	for reference, expected := range map[string]string{
		"A2:A3": accepted, "C3:D3": accepted, "A5:B5": accepted, "C3:C4": accepted, "A8:D9": accepted, "C3": accepted,
		"A3:D3": refused, "B3:C3": refused, "C2:C3": refused, "B2:B3": refused,
	} {
		merged := `</sheetData><mergeCells><mergeCell ref="` + reference + `"/></mergeCells>`
		requireResult(t, reference, replaceInWorksheet(t, workbook, "</sheetData>", merged), testOptions, expected)
	}
}

func TestRowOfHeightZeroIsRefusedAsHidden(t *testing.T) {
	workbook := editWorkbook(t, func(*excelize.File) error { return nil })
	for height, expectedCount := range map[string]int{"15": 0, "0": 1} {
		list, err := ReadList(replaceInWorksheet(t, workbook, `<row r="2"`, `<row r="2" ht="`+height+`"`), testOptions)
		if err != nil || len(list.Problems) != expectedCount {
			t.Errorf("height %s gave %+v, %v; expected %d problems", height, list, err, expectedCount)
		}
	}
}

func TestConditionalStrikeThroughIsRefused(t *testing.T) {
	for _, test := range []struct {
		cells    string
		font     excelize.Font
		expected string
	}{
		{"A2:D9", excelize.Font{Strike: true}, "row 2: a conditional format"},
		{"A3:D9", excelize.Font{Strike: true}, "total 5.00."},
		{"A2:D9", excelize.Font{Bold: true}, "total 5.00."},
	} {
		requireResult(t, test.cells, editWorkbook(t, func(file *excelize.File) error {
			style, err := file.NewConditionalStyle(&excelize.Style{Font: &test.font})
			rules := []excelize.ConditionalFormatOptions{{Type: "formula", Criteria: `$D2="cancelled"`, Format: &style}}
			return errors.Join(err, file.SetConditionalFormat("Week 1", test.cells, rules))
		}), testOptions, test.expected)
	}
}

func TestConditionalStrikeThroughInAnExtensionIsRefused(t *testing.T) {
	workbook := editWorkbook(t, func(*excelize.File) error { return nil })
	formatRule := func(font, cells string) string {
		return `<x14:conditionalFormatting><x14:cfRule><xm:f>Other!A1</xm:f><x14:dxf><font>` + font +
			`</font></x14:dxf></x14:cfRule><xm:sqref>` + cells + `</xm:sqref></x14:conditionalFormatting>`
	}
	for rules, expected := range map[string]string{
		formatRule("<strike/>", "A7 A2:D3"):                                         "row 2: a conditional format",
		formatRule("<strike/>", "A3:D9") + formatRule(`<strike val="0"/>`, "A2:D9"): "total 5.00.",
	} {
		requireResult(t, rules, replaceInWorksheet(t, workbook, "</sheetData>", "</sheetData><extLst>"+rules+"</extLst>"), testOptions, expected)
	}
}

func TestDecimalCommaBeforeACountColumnIsRefused(t *testing.T) {
	for rows, expected := range map[string]string{
		"$A,12,3":                       `row 2: "12,3" is ambiguous`,
		"$A,12,3\n$B,7,2":               `row 2: "12,3" is ambiguous`,
		"$A,12,50\n$B,7,95\n$C,3,3":     `row 2: "12,50" is ambiguous`,
		"$A,12.50,4\n$B,7.25,6\n$C,3,3": `row 4: "3,3" is ambiguous`,
		"$A,12.00,3\n$B,7,5":            `row 3: "7,5" is ambiguous`,
		"$A,12.00,3\n$B,7.00,2":         "total 19.00.",
		"$A,12.5,3\n$B,7,2":             "total 19.50.",
		"$A,50,4\n$B,60,5\n$C,50,6":     "total 160.00.",
	} {
		requireResult(t, rows, []byte(fillAccounts("account,amount,members\n"+rows)), testOptions, expected)
	}
}

func TestConditionalColourOrTextBoxNeedsAStatedTotal(t *testing.T) {
	for name, edit := range map[string]func(*excelize.File) error{
		"nothing": func(*excelize.File) error { return nil },
		"colour": func(file *excelize.File) error {
			style, err := file.NewConditionalStyle(&excelize.Style{Font: &excelize.Font{Color: "FF0000"}})
			rules := []excelize.ConditionalFormatOptions{{Type: "formula", Criteria: "Other!A1", Format: &style}}
			return errors.Join(err, file.SetConditionalFormat("Week 1", "A2:B9", rules))
		},
		"text box": func(file *excelize.File) error {
			return file.AddShape("Week 1", &excelize.Shape{Cell: "D2", Type: "rect", Paragraph: []excelize.RichTextRun{{Text: "row 2 is cancelled"}}})
		},
	} {
		// Any other name of the worksheet needs a total by itself.
		data := editWorkbook(t, func(file *excelize.File) error { return errors.Join(edit(file), file.SetSheetName("Week 1", "Sheet1")) })
		if list, err := ReadList(data, testOptions); err != nil || list.NeedsTotal() != (name != "nothing") {
			t.Errorf("with %s the list is %+v, and the error %v", name, list, err)
		}
	}
}

func TestCommentOnAPaymentIsRefused(t *testing.T) {
	for cell, expected := range map[string]string{"C1": "total 5.00.", "C2": "row 2: a cell has a comment", "A2": "row 2: a cell has a comment"} {
		requireResult(t, cell, editWorkbook(t, func(file *excelize.File) error {
			return file.AddComment("Week 1", excelize.Comment{Cell: cell, Text: "cancelled"})
		}), testOptions, expected)
	}
}
