package payout

// A label is what a file attaches to an amount: in its cell, number format or header, or in a currency column. An ISO
// code or a currency sign in it must be the network's. Its other words are only shown.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// maxShownLabelCount bounds the distinct labels that are quoted.
const maxShownLabelCount = 20

var currencyHeader = regexp.MustCompile(`^((payout|payment|transfer) )?currency( code| name)?$`)

// unitFinder collects the labels of a file.
type unitFinder struct {
	headerUnits []string // in the name of the amount column, or in the row below it
	columns     []int    // the currency columns
	// hasNetwork is false without a genesis file. The file's first currency then becomes Options.Currency.
	hasNetwork bool
	// problems caches checkLabel for the first labels.
	problems map[string]string
}

func newUnitFinder(layout *layout, options Options) unitFinder {
	finder := unitFinder{
		headerUnits: options.listHeaderUnits(layout.names[layout.amount]), hasNetwork: options.Currency.Code != "", problems: make(map[string]string),
	}
	// If the user chose "amount in USD", a currency column describes another amount column.
	if len(finder.headerUnits) > 0 && options.AmountColumn != "" {
		return finder
	}
	for index, name := range layout.names {
		if currencyHeader.MatchString(identifier.NormalizeName(name)) {
			finder.columns = append(finder.columns, index)
		}
	}
	return finder
}

func splitLabel(label string) []string {
	return strings.FieldsFunc(amount.NormalizeDigits(label), func(character rune) bool { return strings.ContainsRune(" ()[],/_-:*", character) })
}

// isUnit reports whether word is an ISO code in any letter case, a currency sign, or a symbol of the network's currency.
func (o Options) isUnit(word string) bool {
	return amount.IsUnit(strings.ToUpper(word)) || o.Currency.HasUnit(word)
}

// listHeaderUnits returns the currencies in a column's name. In a longer name, words such as "all" and "top" are codes
// only at its end or in brackets.
func (o Options) listHeaderUnits(name string) (units []string) {
	words := splitLabel(name)
	for index, word := range words {
		if o.isUnit(word) && (index == len(words)-1 || strings.Contains(name, "("+word) || o.isAmountHeader(name)) {
			units = append(units, word)
		}
	}
	return units
}

// isUnitRow reports whether row, the one below the header, gives the currency of the amount column and has no account.
func (r *listReader) isUnitRow(row sheet.Row) bool {
	words := splitLabel(row.GetCell(r.layout.amount).Value)
	return len(words) == 1 && r.options.isUnit(words[0]) && !slices.ContainsFunc(row.Cells, mayBeAmount)
}

// checkUnits returns the problem of the first label of row that names another currency, or "".
func (r *listReader) checkUnits(row sheet.Row) string {
	cell := row.GetCell(r.layout.amount)
	labels := append(make([]string, 0, 4), cell.Label)
	labels = append(labels, r.units.headerUnits...)
	for _, index := range r.units.columns {
		labels = append(labels, formatCell(row.GetCell(index)))
	}
	// Another unit in the cell makes the amount unreadable.
	if _, unit := amount.SplitUnit(cell.Value); cell.Kind == sheet.Text && amount.IsUnit(strings.ToUpper(unit)) {
		labels = append(labels, unit)
	}
	for _, label := range labels {
		if label == "" {
			continue
		}
		problem, isKnown := r.units.problems[label]
		if !isKnown {
			problem = r.checkLabel(row.Number, label[:min(len(label), maxCellSize)])
		}
		if !isKnown && len(r.units.problems) < maxShownLabelCount {
			r.units.problems[strings.Clone(label)] = problem
		}
		if problem != "" {
			return problem
		}
	}
	return ""
}

// checkLabel returns the problem of a label that names another currency, or "". It quotes an unknown label.
func (r *listReader) checkLabel(row int, label string) string {
	currency, owner, words := &r.options.Currency, "the network's currency is", splitLabel(label)
	for _, word := range words {
		code := strings.ToUpper(word)
		if !amount.IsUnit(word) && (len(words) > 1 || !amount.IsCode(code)) {
			continue
		}
		if !r.units.hasNetwork {
			// A code replaces a sign that it has.
			if owner = "other rows are in"; currency.Code == "" || (amount.Currency{Code: code}).HasUnit(currency.Code) {
				currency.Code = code
			}
		}
		if !currency.HasUnit(word) {
			return fmt.Sprintf("the currency is %q, but %s %q; a file has one currency, and nothing is converted, "+
				"so if the amount is in %[3]s, write only that code", word, owner, currency.Code)
		}
	}
	if !currency.HasUnit(label) && len(r.units.problems) < maxShownLabelCount {
		r.addOutsideText("label of amounts, first in row %d: %q", row, label)
	}
	return ""
}

func (r *listReader) describeUnits() {
	if !r.units.hasNetwork && r.options.Currency.Code != "" {
		r.addNotice("the file's currency is %q; without a genesis file it is not compared with the network's", r.options.Currency.Code)
	}
}
