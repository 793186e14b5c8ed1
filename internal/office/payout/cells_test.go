package payout

import (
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
		{"other column", "D2", []run{{Text: "old", Font: struck}}, "total 5.00."},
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
