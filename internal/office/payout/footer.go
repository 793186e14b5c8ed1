package payout

// The rows after the last account number are the footer. Its words are only shown. A number in its amount column must
// be the total or the row count, since any other may be a payment that lacks its account.

import (
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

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

// isPaymentRow excludes a total row that holds the sum of the account numbers.
func isPaymentRow(row sheet.Row, layout *layout) bool {
	return isAccountShaped(row.GetCell(layout.account)) && !strings.EqualFold(row.GetCell(0).Value, "total")
}

// collectTrailingRow keeps row if it may belong to the footer.
func (r *listReader) collectTrailingRow(row sheet.Row, isPayment bool) {
	const maxFooterRows = 50
	if isPayment {
		r.trailingRows = r.trailingRows[:0]
	} else if len(r.trailingRows) < maxFooterRows {
		r.trailingRows = append(r.trailingRows, sheet.Row{Number: row.Number, Cells: slices.DeleteFunc(slices.Clone(row.Cells), isBlank)})
	}
}

// hasAccount reports whether a cell holds a valid account number, alone or among words.
func hasAccount(cell sheet.Cell) bool {
	words := strings.FieldsFunc(cell.Value[:min(len(cell.Value), maxCellSize)], func(character rune) bool { return !unicode.IsDigit(character) })
	return slices.ContainsFunc(words, func(word string) bool {
		_, err := identifier.ParseAccount(word)
		return err == nil
	})
}

// findFooter returns the rows of the last records, from the one after the last payment.
func (r *listReader) findFooter() []sheet.Row {
	rowCount := 0
	for _, row := range slices.Backward(r.trailingRows) {
		if index := len(r.records) - 1 - rowCount; index < 1 || r.records[index].number != row.Number {
			break
		}
		rowCount++
	}
	return r.trailingRows[len(r.trailingRows)-rowCount:]
}

// checkFooter quotes the rows of footer, and refuses those that may be payments. No problem reveals the total.
func (r *listReader) checkFooter(footer []sheet.Row) {
	isTotalPartial := len(r.Problems) > 0
	for index, row := range footer {
		current := r.records[len(r.records)-len(footer)+index]
		value, err := r.parseAmount(current.amount)
		switch isCount := strings.TrimSpace(current.amount.Value) == strconv.Itoa(len(r.Rows)); {
		case err == nil && (value == r.Total || isTotalPartial && value > r.Total), isCount && len(row.Cells) > 1:
			r.quoteOutsideRow(row)
		case mayBeAmount(current.amount):
			r.addProblem(row.Number, "the row has no account number, and %q is not the total of the rows above", current.amount.Value)
		case slices.ContainsFunc(row.Cells, hasAccount): // The cells of a payment have shifted.
			r.parseRecord(current)
		default:
			r.quoteOutsideRow(row)
		}
	}
}

func mayBeAmount(cell sheet.Cell) bool {
	return cell.Kind != sheet.Invalid && strings.ContainsFunc(cell.Value, unicode.IsDigit) && (cell.Kind == sheet.Number || !amount.IsDateOrTime(cell.Value)) && !strings.Contains(cell.Value, ":")
}
