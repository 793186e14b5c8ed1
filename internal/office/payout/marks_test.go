package payout

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

func buildFillStyle(rgb string) *excelize.Style {
	return &excelize.Style{Fill: excelize.Fill{Type: "pattern", Pattern: 1, Color: []string{rgb}}}
}

// buildColouredList returns a list with a coloured header, and from row 2 one payment for each letter of pattern,
// which selects the style of its cells from firstColumn to lastColumn. Column A holds a name.
func buildColouredList(t *testing.T, pattern, firstColumn, lastColumn, footer string) []byte {
	styles := map[rune]*excelize.Style{
		'.': {}, 'w': buildFillStyle("FFFFFF"), 'b': buildFillStyle("DDEBF7"), 'y': buildFillStyle("FFFF00"), 'r': buildFillStyle("FF0000"), 'p': buildFillStyle("FFC7CE"),
		'K': {Font: &excelize.Font{Color: "222222"}}, 'G': {Font: &excelize.Font{Color: "A6A6A6"}}, 'R': {Font: &excelize.Font{Color: "C00000"}},
		'T': {Font: &excelize.Font{ColorTheme: new(5)}},
	}
	return editWorkbook(t, func(file *excelize.File) (err error) {
		for index, letter := range "y" + pattern {
			style, styleError := file.NewStyle(styles[letter])
			err = errors.Join(err, styleError, file.SetCellStyle("Week 1", fmt.Sprint(firstColumn, index+1), fmt.Sprint(lastColumn, index+1), style))
			if index > 0 {
				err = errors.Join(err, file.SetSheetRow("Week 1", fmt.Sprint("A", index+1), &[]any{"Amal", ledger.FormatAccount(uint32(index)), 5}))
			}
		}
		return errors.Join(err, file.SetCellStr("Week 1", fmt.Sprint("A", len(pattern)+3), footer))
	})
}

func TestRowWithAnUnusualColourIsRefused(t *testing.T) {
	for _, test := range []struct {
		pattern, firstColumn, lastColumn, footer string
		expectedRows                             []int
	}{
		{"....", "A", "C", "", nil}, {"bbbb", "A", "C", "", nil}, {".wK.", "A", "C", "", nil}, {"RRR", "C", "C", "", nil}, {"RRR", "A", "A", "", nil},
		{".b.b", "A", "C", "", nil}, {"b.b..b.b.", "A", "C", "", nil}, {".p.p.p", "A", "C", "", nil}, {"..y.", "A", "A", "", nil},
		{".b.b", "A", "C", "Cancelled households are not listed", nil},
		{".y.", "A", "C", "", []int{3}}, {"r.", "A", "C", "", []int{2}}, {"rr.", "B", "B", "", []int{2, 3}}, {".r.r", "C", "C", "", []int{3, 5}},
		{".G.G", "A", "C", "", []int{3, 5}}, {"..T", "A", "C", "", []int{4}}, {".b.y.b.b", "A", "C", "", []int{5}}, {"..R.", "A", "A", "", []int{4}},
		{"...bb", "A", "C", "", []int{5, 6}}, {".b.b", "A", "C", "Shaded rows: do not pay", []int{3, 5}},
		{"..y.", "A", "A", "Yellow rows are cancelled", []int{4}},
	} {
		list, err := ReadList(buildColouredList(t, test.pattern, test.firstColumn, test.lastColumn, test.footer), testOptions)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.EqualFunc(list.Problems, test.expectedRows, func(problem Problem, row int) bool { return problem.Row == row }) {
			t.Errorf("%+v gave the problems %q", test, list.Problems)
		}
	}
}

func TestRowCancelledByAColourIsRefused(t *testing.T) {
	requireResult(t, "legend", editWorkbook(t, func(file *excelize.File) error {
		style, err := file.NewStyle(buildFillStyle("FF0000"))
		return errors.Join(err, file.SetCellStyle("Week 1", "B2", "C2", style), file.SetCellStr("Week 1", "A4", "Red rows are cancelled"))
	}), testOptions, "row 2: the row has a colour, and row 4 says")
}

func TestRedMarkIsFoundInEmptyCellsAndTextRuns(t *testing.T) {
	setFill := func(file *excelize.File, first, last string) error {
		style, err := file.NewStyle(buildFillStyle("F4CCCC"))
		return errors.Join(err, file.SetCellStyle("Week 1", first, last, style))
	}
	for name, test := range map[string]struct {
		edit      func(file *excelize.File) error
		isRefused bool
	}{
		"empty cell": {func(file *excelize.File) error { return setFill(file, "E3", "E3") }, true},
		"text run": {func(file *excelize.File) error {
			return file.SetCellRichText("Week 1", "E3", []excelize.RichTextRun{{Text: "moved "}, {Text: "away", Font: &excelize.Font{Color: "FF0000"}}})
		}, true},
		"pattern": {func(file *excelize.File) error {
			style, err := file.NewStyle(&excelize.Style{Fill: excelize.Fill{Type: "pattern", Pattern: 8, Color: []string{"FF0000"}}})
			return errors.Join(err, file.SetCellStyle("Week 1", "A3", "A3", style))
		}, true},
		"number format": {func(file *excelize.File) error {
			style, err := file.NewStyle(&excelize.Style{CustomNumFmt: new("[Red]0.00")})
			return errors.Join(err, file.SetCellStyle("Week 1", "C3", "C3", style))
		}, true},
		"theme": {func(file *excelize.File) error {
			file.Theme.ThemeElements.ClrScheme.Accent2.SrgbClr.Val = new("C0504D")
			style, err := file.NewStyle(&excelize.Style{Font: &excelize.Font{ColorTheme: new(5)}})
			return errors.Join(err, file.SetCellStyle("Week 1", "A3", "A3", style))
		}, true},
		"column with empty cells": {func(file *excelize.File) error {
			return errors.Join(file.SetCellStr("Week 1", "E3", "new"), setFill(file, "E2", "E5"))
		}, false},
		"column style": {func(file *excelize.File) error {
			style, err := file.NewStyle(buildFillStyle("F4CCCC"))
			err = errors.Join(err, file.SetColStyle("Week 1", "E", style))
			return errors.Join(err, file.SetSheetRow("Week 1", "A6", &[]any{"Amal", ledger.FormatAccount(9), 5}))
		}, false},
	} {
		expected := map[bool]string{true: "row 3: the row's colour differs", false: "total "}[test.isRefused]
		requireResult(t, name, reviseWorkbook(t, buildColouredList(t, "....", "A", "C", ""), test.edit), testOptions, expected)
	}
}

func reviseWorkbook(t *testing.T, data []byte, edit func(file *excelize.File) error) []byte {
	file, err := excelize.OpenReader(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	if err := errors.Join(edit(file), file.Write(&output), file.Close()); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestFooterInAColouredFontIsALegendOnlyForThatFont(t *testing.T) {
	for pattern, expected := range map[string]string{".b.b": "total 20.00.", "GGG.": "row 7 says that a colour cancels"} {
		requireResult(t, pattern, reviseWorkbook(t, buildColouredList(t, pattern, "A", "C", "Duplicates removed"), func(file *excelize.File) error {
			style, err := file.NewStyle(&excelize.Style{Font: &excelize.Font{Color: "A6A6A6"}})
			return errors.Join(err, file.SetCellStyle("Week 1", "A7", "A7", style))
		}), testOptions, expected)
	}
}

func TestRowCancelledByARemarkIsRefused(t *testing.T) {
	for expected, cells := range map[string][][2]string{
		"row 2: the remark": {
			{"note", "CANCELLED"}, {"name", "Amal (cancelled)"}, {"note", "Moved away, do not pay!"}, {"reference", "void"}, {"note", "Payment cancelled by Omar"},
			{"statut", "Annulé"}, {"note", "ملغى"}, {"note", "duplicate of row 7"}, {"Cancelled?", "x"}, {"do not pay", "yes"},
			{"note", "Do not pay yet"}, {"note", "Payment has been cancelled"}, {"note", "Cancelled for fraud"}, {"note", "\"Moved away\nCancelled\""},
			{"note", "❌ CANCELLED"}, {"note", "Do\u00a0not pay"}, {"note", "DO_NOT_PAY"}, {"note", "Paiement annulé"}, {"note", "On hold pending verification"},
			{"note", "İptal edildi"}, {"note", "Beneficiary deceased"}, {"note", "no - cancelled"}, {"note", "card cancelled so do not pay"}, {"note", "do not pay card lost"},
			{"note", "Husband: cancelled"}, {"note", strings.Repeat("visited again. ", 30) + "Cancelled"},
		},
		"total 50.00.": {
			{"note", "replaces a cancelled card"}, {"note", "Deceased husband"}, {"note", "avoid Fridays"}, {"status", "rejected"}, {"status", "already paid"},
			{"Cancelled?", "No"}, {"Cancelled?", ""}, {"note", "new phone, checked"},
			{"Duplicate?", "Unique"}, {"Duplicate?", "None"}, {"Duplicate?", "Not a duplicate"}, {"Duplicate check", "Non-duplicate"},
			{"note", "\"Widow; husband is deceased\""}, {"note", "Orphan (father: deceased)"}, {"note", "no longer on hold"},
			{"note", "not_cancelled"}, {"İptal", "HAYIR"}, {"Duplicate", "FAUX"}, {"Deceased", "—"},
		},
	} {
		for _, cell := range cells {
			requireResult(t, cell[1], []byte(fillAccounts("account;amount;"+cell[0]+"\n$A;50;"+cell[1])), testOptions, expected)
		}
	}
}

func TestKnownIssueRowCancelledByAnUnknownMarkIsPaid(t *testing.T) {
	t.Run("remark", func(t *testing.T) {
		knownissue.ExpectFailure(t, checkRefused([]byte(fillAccounts("account,amount,note\n$A,50,left the camp"))))
	})
	for _, remark := range []string{"Card cancelled", "Cancelled card holder left", "Duplicate card", "Mother deceased", "Approved: no cancelled"} {
		t.Run(remark, func(t *testing.T) {
			knownissue.ExpectFailure(t, checkRefused([]byte(fillAccounts("account,amount,note\n$A,50,"+remark))))
		})
	}
	t.Run("irregular bands", func(t *testing.T) {
		knownissue.ExpectFailure(t, checkRefused(buildColouredList(t, ".y..y.y.", "A", "C", "")))
	})
	t.Run("every second row", func(t *testing.T) {
		knownissue.ExpectFailure(t, checkRefused(buildColouredList(t, ".y.y", "A", "C", "")))
	})
}

// checkRowRefused returns an error unless the list in data has a problem in row.
func checkRowRefused(t *testing.T, data []byte, row int) error {
	list, err := ReadList(data, testOptions)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(list.Problems, func(problem Problem) bool { return problem.Row == row }) {
		return fmt.Errorf("row %d is accepted, expected a problem", row)
	}
	return nil
}

func setCellFill(file *excelize.File, cell, rgb string) error {
	style, err := file.NewStyle(buildFillStyle(rgb))
	return errors.Join(err, file.SetCellStyle("Week 1", cell, cell, style))
}

func TestRedCellInAPinkColumnIsRefused(t *testing.T) {
	data := reviseWorkbook(t, buildColouredList(t, "pppp", "E", "E", ""), func(file *excelize.File) error {
		return errors.Join(file.SetCellStr("Week 1", "E3", "moved away"), setCellFill(file, "E3", "FF0000"))
	})
	if err := checkRowRefused(t, data, 3); err != nil {
		t.Fatal(err)
	}
}

func TestColourOfAnEmptyCellCountsWithALegend(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty sample in the footer": reviseWorkbook(t, buildColouredList(t, ".y..", "A", "A", "= cancelled"), func(file *excelize.File) error {
			return setCellFill(file, "B7", "FFFF00")
		}),
		"alternate rows in another shade": reviseWorkbook(t, buildColouredList(t, ".y.y", "A", "C", "= cancelled"), func(file *excelize.File) error {
			return setCellFill(file, "B7", "FFFF99")
		}),
		"sample in another shade": reviseWorkbook(t, buildColouredList(t, ".y..", "A", "A", "= cancelled by the office"), func(file *excelize.File) error {
			return setCellFill(file, "B7", "FFFF99")
		}),
		"sample before a long label": reviseWorkbook(t, buildColouredList(t, ".y.y", "A", "C", ""), func(file *excelize.File) error {
			return errors.Join(setCellFill(file, "A7", "FFFF99"), file.SetCellStr("Week 1", "B7", "cancelled by the office"))
		}),
		"empty sample in the title": reviseWorkbook(t, buildColouredList(t, "y...", "A", "A", ""), func(file *excelize.File) error {
			return errors.Join(file.InsertRows("Week 1", 1, 1), setCellFill(file, "A1", "FFFF00"), file.SetCellStr("Week 1", "B1", "= Annule"))
		}),
		"empty cell in the row": buildColouredList(t, ".y..", "E", "E", "Yellow = cancelled"),
	} {
		if err := checkRowRefused(t, data, 3); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if checkRowRefused(t, data, 4) == nil {
			t.Errorf("%s: row 4 has no colour, and is refused", name)
		}
	}
}

func TestEmptyCellsThatDistinguishNoRowAreAccepted(t *testing.T) {
	requireResult(t, "signature column", buildColouredList(t, "bbbb", "D", "D", "Red Crescent week 2, duplicates removed"), testOptions, "total 20.00.")
	requireResult(t, "signature field", reviseWorkbook(t, buildColouredList(t, "yyyy", "D", "D", "Void unless signed:"), func(file *excelize.File) error {
		return setCellFill(file, "B7", "FFFF00")
	}), testOptions, "total 20.00.")
}

func TestColourOfANumberFormatOrARowStyleIsSeen(t *testing.T) {
	const refused, accepted = "row 3: the row's colour differs", "total 20.00."
	for _, test := range []struct{ cell, format, expected string }{
		{"A3", "[Red]@", refused}, {"A3", "0;-0;0;[RED]General", refused}, {"B3", "[Blue]@", refused}, {"C3", "[Color3]0.00", refused}, {"C3", "[Blue]0", refused},
		{"A3", "0;[Red]-0;0;@", accepted}, {"A3", "[Red]0", accepted}, {"C3", "0;0;0;[Red]@", accepted}, {"C3", "[Black]0", accepted},
	} {
		requireResult(t, test.cell+test.format, reviseWorkbook(t, buildColouredList(t, "....", "A", "C", ""), func(file *excelize.File) error {
			style, err := file.NewStyle(&excelize.Style{CustomNumFmt: &test.format})
			return errors.Join(err, file.SetCellStyle("Week 1", test.cell, test.cell, style))
		}), testOptions, test.expected)
	}
	var redStyle int
	data := reviseWorkbook(t, buildColouredList(t, "....", "A", "C", ""), func(file *excelize.File) (err error) {
		redStyle, err = file.NewStyle(buildFillStyle("FF0000"))
		return err
	})
	requireResult(t, "row style", replaceInWorksheet(t, data, `<row r="3"`, fmt.Sprintf(`<row r="3" s="%d" customFormat="1"`, redStyle)), testOptions, refused)
}

func TestPinkSideNoteMarksNoRow(t *testing.T) {
	const refused = "row 3: the row's colour differs"
	const pink, red = "FFC7CE", "FF0000"
	for _, test := range []struct{ first, last, fill, text, expected string }{
		{"F3", "H4", pink, "Bring your ID", "total 20.00."}, {"F3", "H4", pink, "Do not pay", "row 3: the remark"},
		{"F3", "H3", pink, "moved away", refused}, {"D3", "F4", pink, "moved away", refused}, {"F3", "H4", red, "moved away", refused},
	} {
		requireResult(t, test.first+test.last, reviseWorkbook(t, buildColouredList(t, "....", "A", "C", ""), func(file *excelize.File) error {
			style, err := file.NewStyle(buildFillStyle(test.fill))
			return errors.Join(err, file.SetCellStr("Week 1", test.first, test.text), file.MergeCell("Week 1", test.first, test.last),
				file.SetCellStyle("Week 1", test.first, test.last, style))
		}), testOptions, test.expected)
	}
}

func TestSpellingOfARemarkDoesNotMatter(t *testing.T) {
	for _, remark := range []string{
		"don´t pay", "don‘t pay", "donʼt pay", "don`t pay", "dont pay", "Nao pagar", "Annulee", "ANNULÉE", "Do not\u200bpay", "can\u00adcelled", "DoNotPay",
		"PaymentCancelled", "cANCELLED", "on–hold", "ＶＯＩＤ", "وملغى", "مُلغـــى", "отменен",
	} {
		requireResult(t, remark, []byte(fillAccounts("account;amount;note\n$A;50;"+remark)), testOptions, "row 2: the remark")
	}
	for header, value := range map[string]string{"Annulee ?": "oui", "Don‘t pay": "x"} {
		requireResult(t, header, []byte(fillAccounts("account;amount;"+header+"\n$A;50;"+value)), testOptions, "row 2: the remark")
	}
	requireResult(t, "negation", []byte(fillAccounts("account;amount;Cancelado\n$A;50;NÃO\n$B;50;nao")), testOptions, "total 100.00.")
}

// buildFooterWithFill returns a list with pattern from column A to lastColumn, and two cells in the footer's row 7.
func buildFooterWithFill(t *testing.T, pattern, lastColumn, textCell, text, filledCell, fill string) []byte {
	return reviseWorkbook(t, buildColouredList(t, pattern, "A", lastColumn, ""), func(file *excelize.File) error {
		return errors.Join(file.SetCellStr("Week 1", textCell, text), setCellFill(file, filledCell, fill))
	})
}

func TestFilledCellBesideACancellationWordIsASampleOfEveryDistinctFill(t *testing.T) {
	const yellow, blue = "FFFF99", "DDEBF7"
	for _, test := range []struct{ textCell, text, filledCell, fill string }{
		{"A7", "Rows without a photo are cancelled and marked like this:", "B7", yellow},
		{"A7", "Rows without a signature are cancelled and marked like this:", "B7", yellow}, {"A7", "Do not pay the marked rows until signed:", "B7", yellow},
		{"A7", "Void unless signed:", "B7", blue}, {"B7", "Void if unsigned", "A7", yellow}, {"E7", "Void if unsigned", "D7", yellow},
		{"A7", "Cancelled:", "B7", yellow}, {"A7", "Cancelled for a missing signature:", "B7", yellow},
	} {
		for _, marks := range [][2]string{{".y..", "A"}, {".b.b", "A"}, {".y.y", "C"}} {
			data := buildFooterWithFill(t, marks[0], marks[1], test.textCell, test.text, test.filledCell, test.fill)
			requireResult(t, fmt.Sprint(test, marks), data, testOptions, "row 3: the row has a colour, and row 7 says")
		}
	}
}

// The list has blue bands, and the footer's yellow cell is a field to fill in.
func TestKnownIssueFilledFieldInAFooterIsTakenForALegend(t *testing.T) {
	for _, footer := range []string{"Void unless signed:", "Void if unsigned", "Cancelled rows were deleted. Signature:", "Void without a stamp and a date",
		"This list is void unless signed by the manager:"} {
		for _, lastColumn := range []string{"A", "C"} {
			t.Run(footer+lastColumn, func(t *testing.T) {
				requireResult(t, "no field", buildColouredList(t, ".b.b", "A", lastColumn, footer), testOptions, "total 20.00.")
				list, err := ReadList(buildFooterWithFill(t, ".b.b", lastColumn, "A7", footer, "B7", "FFF2CC"), testOptions)
				if err != nil {
					t.Fatal(err)
				}
				knownissue.ExpectFailure(t, list.Validate())
			})
		}
	}
}

func TestFilledColumnBeforeAFooterIsNoLegend(t *testing.T) {
	for _, footer := range []string{"All cancelled rows were deleted", "Cancelled rows were deleted"} {
		requireResult(t, footer, buildFooterWithFill(t, "bbbb", "A", "B7", footer, "A7", "DDEBF7"), testOptions, "total 20.00.")
	}
}
