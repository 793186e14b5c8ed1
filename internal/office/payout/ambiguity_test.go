package payout

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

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

func setCellFill(file *excelize.File, cell, rgb string) error {
	style, err := file.NewStyle(buildFillStyle(rgb))
	return errors.Join(err, file.SetCellStyle("Week 1", cell, cell, style))
}

// requireAmbiguity requires that only key singles out rows, and that the list is valid only if key is ignored.
func requireAmbiguity(t *testing.T, name string, data []byte, key string, expectedRows ...int) {
	t.Helper()
	list, err := ReadList(data, testOptions)
	if err != nil || len(list.Problems) > 0 {
		t.Fatalf("%s: list = %+v, %v", name, list, err)
	}
	if len(expectedRows) == 0 {
		if len(list.Ambiguities) > 0 {
			t.Errorf("%s gave %+v, expected no ambiguity", name, list.Ambiguities)
		}
		return
	}
	if len(list.Ambiguities) != 1 || list.Ambiguities[0].Key != key || !slices.Equal(list.Ambiguities[0].Rows, expectedRows) {
		t.Fatalf("%s gave %+v, expected %s in the rows %v", name, list.Ambiguities, key, expectedRows)
	}
	options := testOptions
	options.Ignored = []string{"column-ZZ"}
	requireResult(t, name, data, options, "--ignore "+key)
	options.Ignored = []string{key}
	requireResult(t, name, data, options, "total "+options.Currency.Format(list.Total)+".")
}

func TestColourThatSinglesOutRowsNeedsAChoice(t *testing.T) {
	for _, test := range []struct {
		pattern, firstColumn, lastColumn string
		expectedRows                     []int
	}{
		{"....", "A", "C", nil}, {"bbbb", "A", "C", nil}, {".wK.", "A", "C", nil}, {"RRR", "C", "C", nil}, {"RRR", "A", "A", nil}, {"bbbb", "D", "D", nil},
		{".b.b", "A", "C", []int{3, 5}}, {".y..y.y.", "A", "C", []int{3, 6, 8}}, {"p.p.p.", "A", "C", []int{2, 4, 6}}, {"..y.", "A", "A", []int{4}},
		{".y.", "A", "C", []int{3}}, {"r.", "A", "C", []int{2}}, {"rr.", "B", "B", []int{4}}, {".G.G", "A", "C", []int{3, 5}}, {"..T", "A", "C", []int{4}},
		{"bbyb", "A", "C", []int{4}}, {"..R.", "A", "A", []int{4}}, {".y..", "E", "E", []int{3}}, {"prpp", "E", "E", []int{3}},
	} {
		// No legend changes the result.
		for _, footer := range []string{"", "Yellow rows are cancelled", "Void unless signed:"} {
			data := reviseWorkbook(t, buildColouredList(t, test.pattern, test.firstColumn, test.lastColumn, footer), func(file *excelize.File) error {
				return setCellFill(file, fmt.Sprint("B", len(test.pattern)+3), "FFF2CC")
			})
			requireAmbiguity(t, fmt.Sprint(test, footer), data, KeyColours, test.expectedRows...)
		}
	}
}

func TestColourIsSeenInEveryForm(t *testing.T) {
	setStyle := func(cell string, style excelize.Style) func(*excelize.File) error {
		return func(file *excelize.File) error {
			id, err := file.NewStyle(&style)
			return errors.Join(err, file.SetCellStyle("Week 1", cell, cell, id))
		}
	}
	setFormat := func(cell, format string) func(*excelize.File) error {
		return setStyle(cell, excelize.Style{CustomNumFmt: &format})
	}
	plain := buildColouredList(t, "....", "A", "C", "")
	for index, edit := range []func(*excelize.File) error{
		func(file *excelize.File) error {
			return file.SetCellRichText("Week 1", "A3", []excelize.RichTextRun{{Text: "Am"}, {Text: "al", Font: &excelize.Font{Color: "0000FF"}}})
		},
		setStyle("A3", excelize.Style{Fill: excelize.Fill{Type: "pattern", Pattern: 8, Color: []string{"FF0000"}}}),
		setFormat("A3", "[Red]@"), setFormat("A3", "0;-0;0;[RED]General"), setFormat("B3", "[Blue]@"), setFormat("C3", "[Color3]0.00"), setFormat("C3", "[Blue]0"),
	} {
		requireAmbiguity(t, fmt.Sprint("mark ", index), reviseWorkbook(t, plain, edit), KeyColours, 3)
	}
	for index, edit := range []func(*excelize.File) error{
		setFormat("A3", "0;[Red]-0;0;@"), setFormat("A3", "[Red]0"), setFormat("C3", "0;0;0;[Red]@"), setFormat("C3", "[Black]0"),
		func(file *excelize.File) error {
			style, err := file.NewStyle(buildFillStyle("F4CCCC"))
			return errors.Join(err, file.SetColStyle("Week 1", "E", style), file.SetSheetRow("Week 1", "A6", &[]any{"Amal", ledger.FormatAccount(9), 5}))
		},
	} {
		requireAmbiguity(t, fmt.Sprint("no mark ", index), reviseWorkbook(t, plain, edit), "")
	}
	var redStyle int
	data := reviseWorkbook(t, plain, func(file *excelize.File) (err error) {
		redStyle, err = file.NewStyle(buildFillStyle("FF0000"))
		return err
	})
	requireAmbiguity(t, "row style", replaceInWorksheet(t, data, `<row r="3"`, fmt.Sprintf(`<row r="3" s="%d" customFormat="1"`, redStyle)), KeyColours, 3)
}

// buildNotedList returns rowCount payments with distinct names and phones, and in column E what getNote gives for each row number.
func buildNotedList(rowCount int, header string, getNote func(row int) string) []byte {
	var text strings.Builder
	fmt.Fprintf(&text, "name;account;amount;phone;%s\n", header)
	for row := 2; row < rowCount+2; row++ {
		fmt.Fprintf(&text, "Amal %d;%s;5;+254 7%08d;%s\n", row, ledger.FormatAccount(uint32(row)), row, getNote(row))
	}
	return []byte(text.String())
}

func TestColumnThatSinglesOutRowsNeedsAChoice(t *testing.T) {
	for _, values := range [][2]string{
		{"", "CANCELLED"}, {"", "left the camp"}, {"", "Card cancelled"}, {"", "Mother deceased"}, {"", "ملغى"}, {"", "x"}, {"", "new phone, checked"},
		{"ok", "left the camp"}, {"yes", ""}, {"0", "1"}, {"No", "Yes"},
	} {
		for _, rowCount := range []int{3, 4, 2 * maxGroupCount} {
			data := buildNotedList(rowCount, "note", func(row int) string { return map[bool]string{false: values[0], true: values[1]}[row == 3] })
			requireAmbiguity(t, fmt.Sprint(values, rowCount), data, "column-E", 3)
		}
	}
	requireAmbiguity(t, "two rows", []byte(fillAccounts("account;amount;reference\n$A;5;void\n$B;5;")), "column-C", 2)
	requireAmbiguity(t, "uniform", buildNotedList(5, "district", func(int) string { return "Lira" }), "")
	requireAmbiguity(t, "three districts", buildNotedList(9, "district", func(row int) string { return fmt.Sprint(row % 3) }), "")
	requireAmbiguity(t, "two names", buildNotedList(2, "note", func(int) string { return "" }), "")
	requireAmbiguity(t, "side note", reviseWorkbook(t, buildColouredList(t, "....", "A", "C", ""), func(file *excelize.File) error {
		return file.SetCellStr("Week 1", "H4", "moved away")
	}), "column-H", 4)
}

func TestAmbiguityNamesTheFirstRowsAndQuotesTheirValues(t *testing.T) {
	list, err := ReadList(buildNotedList(100, "note", func(row int) string { return map[bool]string{true: "\x1b[2Jgone"}[row > 70] }), testOptions)
	const expected = `column E "note" singles out rows 71, 72, 73, 74, 75, 76, 77, 78, 79, 80, 81, 82, 83, 84, 85, 86, 87, 88, 89, 90 and 11 more: "\x1b[2Jgone"`
	if check := NewCheck(testOptions.Currency, list, err); check.Valid || !strings.Contains(check.String(), expected) || list.ValidateRows() != nil {
		t.Errorf("expected valid rows and %s in:\n%s", expected, check)
	}
}

func TestColumnWithOneValueIsShown(t *testing.T) {
	list, err := ReadList(buildNotedList(3, "unit", func(int) string { return "thousands" }), testOptions)
	if err != nil || !slices.Equal(list.Uninterpreted, []string{`column E "unit", in every row: "thousands"`}) {
		t.Errorf("list = %+v, %v", list, err)
	}
}

func TestRepeatedReferenceNamesBothRows(t *testing.T) {
	for _, header := range []string{"reference", "Household ID"} {
		data := buildNotedList(500, header, func(row int) string { return cmp.Or(map[int]string{401: " hh-138"}[row], fmt.Sprint("HH-", row)) })
		requireAmbiguity(t, header, data, KeyRepeatedReferences, 138, 401)
		requireResult(t, header, data, testOptions, `"hh-138" is in rows 138 and 401`)
	}
	requireAmbiguity(t, "no references", buildNotedList(5, "reference", func(int) string { return "" }), "")
}
