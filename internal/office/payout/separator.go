package payout

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// groupSize is the number of digits after a thousands separator.
const groupSize = 3

// countHeader matches the name of a column of small integers.
var countHeader = regexp.MustCompile(`\b(members|size|people|persons|adults|children|depend[ae]nts|count|quantity|qty|age|days|weeks?|months?|round|cycle|number of)\b`)

// commaEvidence decides whether, in a comma-delimited file, an unquoted 12,50 is two cells. It is one amount in a row
// that omits its last column (journal/payout-files.md).
type commaEvidence struct {
	doubtful []Problem // the rows with two readings

	rowCount  int
	isRagged  bool // a row has fewer cells than the header
	hasText   bool // in the column after the amount
	hasBlank  bool
	hasNumber bool // as short as decimals, that cannot continue the amount
	// digitRowCount is the number of rows in which it holds a digit that is unusual as the only decimal.
	digitRowCount int
	// hasFixedDecimals marks an amount such as 12.50, beside which a whole one is unusual.
	hasFixedDecimals bool

	lastNumber int
	isUnsorted bool // the column after the amount does not count upwards
}

func (r *listReader) collectCommaEvidence(row sheet.Row) {
	delimiter, evidence := r.layout.table.Delimiter, &r.commas
	if delimiter != ',' && delimiter != '،' || r.options.CommasSeparateColumns {
		return
	}
	amountText, nextText := row.GetCell(r.layout.amount).Value, row.GetCell(r.layout.amount+1).Value
	next := amount.NormalizeDigits(nextText)
	isSplit := r.canBeOneAmount(row, amountText, nextText)
	if isSplit {
		evidence.doubtful = append(evidence.doubtful, Problem{Row: row.Number, Message: strconv.Quote(amountText+","+nextText) + " is ambiguous: it can be one amount, or " +
			"an amount and the next column; write one amount in quotes, and for two columns write " + strconv.Quote(amountText+".00") +
			r.options.selectRemedy(" or pass --commas-separate-columns", "")})
	}
	if !isAccountShaped(row.GetCell(r.layout.account)) {
		return
	}
	number, err := strconv.Atoi(next)
	evidence.isUnsorted = evidence.isUnsorted || err != nil || evidence.rowCount > 0 && number != evidence.lastNumber+1
	evidence.rowCount, evidence.lastNumber = evidence.rowCount+1, number
	evidence.isRagged = evidence.isRagged || len(row.Cells) != len(r.layout.names)
	evidence.hasText = evidence.hasText || strings.ContainsFunc(next, unicode.IsLetter)
	evidence.hasBlank = evidence.hasBlank || next == ""
	if len(next) == 1 && number%5 != 0 {
		evidence.digitRowCount++
	}
	evidence.hasFixedDecimals = evidence.hasFixedDecimals || strings.HasSuffix(amountText, "0") && r.options.Currency.CountDecimals(amountText, amount.Point) > 0
	whole, fraction, _ := strings.Cut(next, ".")
	isShortNumber := whole != "" && len(whole) <= groupSize && amount.IsDigits(whole+fraction)
	evidence.hasNumber = evidence.hasNumber || isShortNumber && (!isSplit || len(next) == groupSize && len(amountText) > groupSize && r.options.Currency.Decimals < groupSize)
}

// canBeOneAmount reports whether the delimiter between two cells can also be a decimal comma, as in 12,50, or a
// thousands separator, as in 1,250.00.
func (r *listReader) canBeOneAmount(row sheet.Row, amountText, nextText string) bool {
	currency := r.options.Currency
	currency.Decimals = max(currency.Decimals, groupSize)
	next := amount.NormalizeDigits(nextText)
	if digitCount := len(next) - len(strings.TrimLeft(next, "0123456789")); digitCount == 0 || digitCount > currency.Decimals {
		return false
	}
	joined := amountText + string(r.layout.table.Delimiter) + nextText
	if currency.Code == "" {
		_, currency.Code = amount.SplitUnit(joined)
	}
	isAmount := slices.ContainsFunc([]amount.Separator{amount.Comma, amount.Point}, func(separator amount.Separator) bool {
		_, err := currency.Parse(joined, separator)
		return err == nil
	})
	// A quote or a space between the two cells makes the comma a delimiter.
	return isAmount && bytes.Contains(row.Source, []byte(joined))
}

// checkCommas refuses the rows with two readings, unless every row has the header's width, no amount has fixed decimals, and the file shows that the
// column after the amount holds short numbers: by one that cannot be decimals, by numbering the rows, or as a count.
func (r *listReader) checkCommas() {
	evidence, next := &r.commas, r.layout.amount+1
	if len(evidence.doubtful) == 0 {
		return
	}
	if !evidence.isRagged && !evidence.hasText && !evidence.hasFixedDecimals && next < len(r.layout.names) {
		isNumbering := !evidence.isUnsorted && (evidence.rowCount > 2 || evidence.rowCount == 2 && evidence.lastNumber == 2)
		// One row is no evidence for its own reading. Another shows the column by an empty cell, or by a further digit.
		const minCountRowCount = 3
		hasOtherRow := evidence.digitRowCount > 0 && evidence.hasBlank || evidence.digitRowCount > 1 && evidence.rowCount >= minCountRowCount
		isCount := hasOtherRow && countHeader.MatchString(identifier.NormalizeName(r.layout.names[next]))
		if isNumbering || isCount || evidence.hasNumber && !evidence.hasBlank {
			r.needsTotal = true
			r.addNotice("the comma after the amount is read as the start of the column %q, and not as a decimal comma, first in row %d",
				r.layout.names[next], evidence.doubtful[0].Row)
			return
		}
	}
	r.Problems = append(r.Problems, evidence.doubtful...)
	r.records = slices.DeleteFunc(r.records, func(current record) bool {
		_, found := slices.BinarySearchFunc(evidence.doubtful, current.number, func(problem Problem, number int) int { return problem.Row - number })
		return found
	})
}

// inferSeparator sets the decimal separator to the one that the unambiguous amounts use. If they disagree, it reports
// one row of each kind. The result does not depend on the order of the rows.
func (r *listReader) inferSeparator(records []record) {
	currency, chosen := r.options.Currency, r.options.Separator
	examples := make(map[amount.Separator]record)
	r.acceptsThreeDecimals = chosen != amount.Unknown
	for _, current := range records {
		if current.amount.Kind != sheet.Text || amount.IsDigits(current.amount.Value) {
			continue
		}
		separator := currency.DetectSeparator(current.amount.Value)
		if _, isKnown := examples[separator]; !isKnown {
			examples[separator] = current
		}
		if r.acceptsThreeDecimals {
			decimalCount := currency.CountDecimals(current.amount.Value, chosen)
			r.acceptsThreeDecimals = decimalCount == 0 || decimalCount == groupSize
		}
	}
	r.acceptsThreeDecimals = r.acceptsThreeDecimals || currency.Decimals >= groupSize
	point, hasPoint := examples[amount.Point]
	comma, hasComma := examples[amount.Comma]
	switch {
	case chosen != amount.Unknown:
	case hasPoint && hasComma:
		r.addProblem(comma.number, "amount %q has a decimal comma, but %q in row %d has a decimal point; use one separator", comma.amount.Value, point.amount.Value, point.number)
	case hasPoint:
		r.options.Separator = amount.Point
	case hasComma:
		r.options.Separator = amount.Comma
	}
}

// mayBeThousands reports whether text, such as 1,250 in a file with decimal commas, has its separator where a
// thousands separator would be, and more decimals than the currency.
func (r *listReader) mayBeThousands(text string) bool {
	currency := r.options.Currency
	return !r.acceptsThreeDecimals && r.options.Separator != amount.Unknown && currency.CountDecimals(text, r.options.Separator) == groupSize &&
		currency.DetectSeparator(text) == amount.Unknown && strings.ContainsAny(amount.NormalizeDigits(text), ".,")
}
