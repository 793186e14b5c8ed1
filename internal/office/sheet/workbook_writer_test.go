package sheet

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

func isFirstColumn(column int) bool { return column == 0 }

func TestWrittenWorkbookIsReadByAnotherImplementation(t *testing.T) {
	cases := []struct{ number, text, expectedText string }{
		{"12.50", "007", "007"},
		{"-3", `<b>&amp;"]]>`, `<b>&amp;"]]>`},
		{"0", " two\r\nlines\t", " two\r\nlines\t"},
		{"1", "=A1 أمل 😀", "=A1 أمل 😀"},
		{"2", "_x0041_x0042_", "_x0041_x0042_"},
		{"3", "a\x00\xffb", "a\ufffd\ufffdb"},
		{"4", strings.Repeat("é", 40_000), strings.Repeat("é", maxCellUTF16Units)},
		{"</v>", "not a number", "not a number"},
	}
	var output bytes.Buffer
	writer := NewWorkbookWriter(&output)
	for _, test := range cases {
		writer.WriteRow(append(append([]string{test.number}, make([]string, 26)...), test.text), isFirstColumn)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	file, err := excelize.OpenReader(&output)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := file.GetRows("Sheet1", excelize.Options{RawCellValue: true})
	if err != nil || len(rows) != len(cases) {
		t.Fatalf("read %d rows with error %v, expected %d", len(rows), err, len(cases))
	}
	for index, test := range cases {
		if rows[index][0] != test.number || rows[index][27] != test.expectedText {
			t.Errorf("row %d is %.40q, expected %q and %.40q", index+1, rows[index], test.number, test.expectedText)
		}
	}
}

func TestWorkbookWriterRefusesMoreRowsThanAWorksheetHolds(t *testing.T) {
	for _, excessRows := range []int{0, 1} {
		writer := NewWorkbookWriter(io.Discard)
		writer.rowCount = maxWorksheetRows - 1 + excessRows
		writer.WriteRow([]string{"1"}, isFirstColumn)
		if err := writer.Close(); (err != nil) != (excessRows > 0) {
			t.Errorf("with %d excess rows, Close returned %v", excessRows, err)
		}
	}
}
