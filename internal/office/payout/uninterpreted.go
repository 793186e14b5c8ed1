package payout

// No program can tell a remark that cancels a row, or slang for a currency, from other text. So a person who approves
// the list is shown what the reader did not interpret (journal/bug-cancelled-rows.md).

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/office/sheet"
)

// UninterpretedHeading introduces List.Uninterpreted.
const UninterpretedHeading = "Every row is paid as written, whatever this text or colour means"

const (
	// maxDistinctTextCount bounds the texts of one column that are counted, and maxShownTextCount those that are quoted.
	maxDistinctTextCount, maxShownTextCount = 200, 10
	// maxShownColumnCount bounds the columns whose texts are quoted.
	maxShownColumnCount = 50
	// maxShownTextLength is in characters.
	maxShownTextLength = 80
)

// FormatUninterpreted returns lines, a List.Uninterpreted, under their heading for a terminal.
func FormatUninterpreted(lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	return UninterpretedHeading + ":\n  " + strings.Join(lines, "\n  ") + "\n"
}

// textUse says which payment rows hold one text in a column.
type textUse struct {
	text               string
	firstRow, rowCount int
}

// columnTexts collects the texts of a column other than the account and the amount.
type columnTexts struct {
	uses     map[string]*textUse
	rowCount int
	hasWord  bool // or a symbol, in any row
}

func formatRows(firstRow, rowCount int) string {
	if rowCount == 1 {
		return fmt.Sprintf("row %d", firstRow)
	}
	return fmt.Sprintf("%d rows from row %d", rowCount, firstRow)
}

// describeSurroundingText takes a row above or below the list, or a column's name above no values, and its text.
func (r *listReader) describeSurroundingText(row int, text string) {
	if text != "" {
		r.Uninterpreted = append(r.Uninterpreted, fmt.Sprintf("row %d: %q", row, text))
	}
}

// collectCellText takes a cell of a payment that is not blank.
func (r *listReader) collectCellText(row, column int, cell sheet.Cell) {
	text, _ := cell.FormatText() // An unreadable value gives "".
	if column >= len(r.texts) {
		r.texts = append(r.texts, make([]columnTexts, column+1-len(r.texts))...)
	}
	texts := &r.texts[column]
	if texts.rowCount++; texts.uses == nil {
		texts.uses = make(map[string]*textUse)
	}
	text = strings.TrimSpace(text[:min(len(text), maxCellSize)])
	texts.hasWord = texts.hasWord || strings.ContainsFunc(text, func(character rune) bool {
		return !unicode.IsDigit(character) && !strings.ContainsRune(" +-/.,:()", character)
	})
	if use := texts.uses[text]; use != nil {
		use.rowCount++
	} else if len(texts.uses) < maxDistinctTextCount {
		text = strings.Clone(text)
		texts.uses[text] = &textUse{text: text, firstRow: row, rowCount: 1}
	}
}

// describeColumnTexts quotes the rarest texts of each column, the longest first, and counts the rows that it omits.
func (r *listReader) describeColumnTexts() {
	columnCount := 0
	for index, texts := range r.texts {
		// Numbers are marks only in a column of flags.
		const maxFlagValueCount = 2
		if texts.rowCount == 0 || !texts.hasWord && len(texts.uses) > maxFlagValueCount {
			continue
		}
		if columnCount++; columnCount > maxShownColumnCount {
			continue
		}
		uses := slices.SortedFunc(maps.Values(texts.uses), func(a, b *textUse) int {
			return cmp.Or(a.rowCount-b.rowCount, len(b.text)-len(a.text), a.firstRow-b.firstRow)
		})
		var parts []string
		omittedCount := texts.rowCount
		for _, use := range uses[:min(len(uses), maxShownTextCount)] {
			omittedCount -= use.rowCount
			parts = append(parts, fmt.Sprintf("%s in %s", quoteExcerpt(use.text), formatRows(use.firstRow, use.rowCount)))
		}
		if omittedCount > 0 {
			parts = append(parts, fmt.Sprintf("other text in %d rows, to be read in the file", omittedCount))
		}
		column := Column{Letter: sheet.FormatColumn(index)}
		if index < len(r.layout.names) {
			column.Name = r.layout.names[index]
		}
		r.Uninterpreted = append(r.Uninterpreted, fmt.Sprintf("%s: %s", column, strings.Join(parts, "; ")))
	}
	if columnCount > maxShownColumnCount {
		r.Uninterpreted = append(r.Uninterpreted, fmt.Sprintf("text in %d more columns, to be read in the file", columnCount-maxShownColumnCount))
	}
}

func quoteExcerpt(text string) string {
	if characters := []rune(text); len(characters) > maxShownTextLength {
		return fmt.Sprintf("%q…", string(characters[:maxShownTextLength]))
	}
	return fmt.Sprintf("%q", text)
}

// describeColours names the colours that are accepted: bands, which are the second of usual, and those of cellRows in
// columns other than the account and the amount.
func (r *listReader) describeColours(usual []rowColours, cellRows []int) {
	if len(usual) > 1 {
		r.Uninterpreted = append(r.Uninterpreted, "the rows have two fills, which are taken for bands")
	}
	if rows := slices.Compact(slices.Sorted(slices.Values(cellRows))); len(rows) > 0 {
		line := "a cell's colour stands out in the rows " + strings.Trim(strings.ReplaceAll(fmt.Sprint(rows[:min(len(rows), maxShownTextCount)]), " ", ", "), "[]")
		if len(rows) > maxShownTextCount {
			line += fmt.Sprintf(" and %d more", len(rows)-maxShownTextCount)
		}
		r.Uninterpreted = append(r.Uninterpreted, line)
	}
}
