package payout

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

var (
	totalLabel   = regexp.MustCompile(`(?i)\b(totale?s?|sum|sum[am]a|s[ou]mme|gesamt\w*|jumla|toplam)\b|итого|всего|разом|مجموع|[إا]جمالي|جمع`)
	signOffLabel = regexp.MustCompile(`(?i):|___|\x60{3}|\.\.\.|\b(by|par|por|von|sign\w*|approved|date|stamp)\b|توقيع`)
)

// footerHints describe a row without an account number, which may belong to the totals and signatures below a list.
type footerHints struct {
	isCandidate, isTotal, isLabelled bool
}

// isAccountShaped reports whether a cell holds what may be an account number, also a mistyped one.
func isAccountShaped(cell sheet.Cell) bool {
	const minDigitCount, maxLetterCount = 5, 2
	digitCount, letterCount := 0, 0
	for _, character := range cell.Value {
		if unicode.IsDigit(character) {
			digitCount++
		} else if unicode.IsLetter(character) {
			letterCount++
		}
	}
	return digitCount >= minDigitCount && letterCount <= maxLetterCount && (digitCount == len(cell.Value) || !amount.IsDateOrTime(cell.Value))
}

// collectTrailingRow keeps row if it may belong to the footer.
func (r *listReader) collectTrailingRow(row sheet.Row) {
	const maxFooterRows, maxFooterCells = 50, 100
	// A total row can hold the sum of the account numbers.
	if isAccountShaped(row.GetCell(r.layout.account)) && !strings.EqualFold(row.GetCell(0).Value, "total") {
		r.trailingRows = r.trailingRows[:0]
	} else if len(r.trailingRows) < maxFooterRows {
		cells := slices.DeleteFunc(slices.Clone(row.Cells), isBlank)
		r.trailingRows = append(r.trailingRows, sheet.Row{
			Number: row.Number, Cells: cells[:min(len(cells), maxFooterCells)], EmptyFills: slices.Clone(row.EmptyFills),
		})
	}
}

func getFooterHints(row sheet.Row) (hints footerHints) {
	for _, cell := range row.Cells {
		if cell.Kind == sheet.Invalid {
			continue
		}
		text := cell.Value[:min(len(cell.Value), maxCellSize)]
		hints.isTotal, hints.isLabelled = hints.isTotal || totalLabel.MatchString(text), hints.isLabelled || signOffLabel.MatchString(text)
	}
	// An account number in another column marks a payment whose cells have shifted.
	hints.isCandidate = hints.isTotal || !slices.ContainsFunc(row.Cells, hasAccount)
	return hints
}

// hasAccount reports whether a cell holds a valid account number, alone or among words.
func hasAccount(cell sheet.Cell) bool {
	words := strings.FieldsFunc(cell.Value[:min(len(cell.Value), maxCellSize)], func(character rune) bool { return !unicode.IsDigit(character) })
	return slices.ContainsFunc(words, func(word string) bool {
		_, err := ParseAccount(word)
		return err == nil
	})
}

// findFooter returns the hints of the records after the last one that can be a payment.
func (r *listReader) findFooter() (footer []footerHints) {
	for _, row := range slices.Backward(r.trailingRows) {
		index, hints := len(r.records)-1-len(footer), getFooterHints(row)
		if index < 1 || r.records[index].number != row.Number || !hints.isCandidate {
			break
		}
		footer = slices.Insert(footer, 0, hints)
	}
	return footer
}

// skipFooter skips the correct total and the rows without an amount from it, a label or an empty row on. It parses
// the others as payments, which gives their problems.
func (r *listReader) skipFooter(footer []footerHints) {
	var skippedRows []int
	total, rowCount, hasProblems := r.Total, len(r.Rows), len(r.Problems) > 0
	for offset, hints := range footer {
		index := len(r.records) - len(footer) + offset
		current := r.records[index]
		value, err := r.parseAmount(current.amount)
		isSeparated := len(skippedRows) > 0 || hints.isTotal || hints.isLabelled || current.number > r.records[index-1].number+1
		isCount := err == nil && (hints.isTotal || hints.isLabelled) && strings.TrimSpace(current.amount.Value) == formatNonZero(uint64(rowCount))
		switch {
		case err == nil && value == total && (hints.isTotal || rowCount > 1 && isBlank(current.reference)), isCount, isSeparated && !mayBeAmount(current.amount):
			skippedRows = append(skippedRows, current.number)
		case err == nil && hints.isTotal && hasProblems: // The sum lacks the rows with problems.
		case err == nil && hints.isTotal:
			r.addProblem(current.number, "the total is %s, but the rows above add up to %s", r.options.Currency.Format(value), r.options.Currency.Format(total))
		default:
			r.parseRecord(current)
		}
	}
	if len(skippedRows) > 0 {
		r.addNotice("rows below the list that hold no account, such as a total or a signature, are skipped: %d, from row %d", len(skippedRows), skippedRows[0])
	}
}

func mayBeAmount(cell sheet.Cell) bool {
	return cell.Kind != sheet.Invalid && strings.ContainsFunc(cell.Value, unicode.IsDigit) && (cell.Kind == sheet.Number || !amount.IsDateOrTime(cell.Value)) && !strings.Contains(cell.Value, ":")
}
