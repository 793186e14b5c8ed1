package payout

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

var (
	currencyHeader = regexp.MustCompile(`currency|^(ccy|curr?\.?|devise|monnaie|moneda|moeda|währung|valuta|валюта|(ال)?عملة|para birimi)$`)
	// titleCurrency matches a code or symbol where a title states one: "Amounts in EUR", "Week 2 (EUR)", "Currency: EUR".
	titleCurrency = regexp.MustCompile(`(?:\b(?i:in|en|em)\s|[(:]|^)\s*([A-Z]{3}|\p{Sc})\s*(?:[).,;]|$)`)
	// wordLikeCodes are currency codes that are also words or names. They count only where a currency is expected.
	wordLikeCodes = strings.Fields("ALL BAM BOB COP CUP GEL MAD MOP PEN RON RUB SOS TOP TRY")
)

// findUnit returns the first currency code or symbol in text, which has other words too.
func findUnit(text string) string {
	for word := range strings.FieldsFuncSeq(strings.ToUpper(text), func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.Is(unicode.Sc, character)
	}) {
		if amount.IsUnit(word) && (!slices.Contains(wordLikeCodes, word) || word == text || strings.Contains(text, "("+word+")")) {
			return word
		}
	}
	return ""
}

// unitFinder finds the currency that a file states for each amount.
type unitFinder struct {
	headerUnit string            // in the name of the amount column; it overrides a currency column
	titleUnit  string            // above the header; it applies to rows that state no currency
	column     int               // the currency column, or -1
	neighbours []int             // without one, the unmapped columns beside the amount
	labelUnits map[string]string // by sheet.Cell.Label
}

func newUnitFinder(layout *layout) unitFinder {
	finder := unitFinder{headerUnit: findUnit(layout.names[layout.amount]), column: -1, labelUnits: make(map[string]string)}
	if finder.headerUnit != "" {
		return finder
	}
	getDistance := func(index int) int { return max(index-layout.amount, layout.amount-index) }
	for index, name := range layout.names {
		switch {
		case index == layout.account || index == layout.amount || index == layout.reference:
		case currencyHeader.MatchString(normalizeName(name)) && (finder.column < 0 || getDistance(index) <= getDistance(finder.column)):
			finder.column = index
		case getDistance(index) == 1:
			finder.neighbours = append(finder.neighbours, index)
		}
	}
	return finder
}

// readTitle records the currency that a row above the header states.
func (f *unitFinder) readTitle(row sheet.Row) {
	for _, text := range listNames(row) {
		if match := titleCurrency.FindStringSubmatch(text); match != nil && amount.IsUnit(match[1]) && !slices.Contains(wordLikeCodes, match[1]) {
			f.titleUnit = match[1]
		}
	}
}

// findColumnUnit returns the currency that the header or another cell of row states.
func (f *unitFinder) findColumnUnit(row sheet.Row) string {
	// A column such as "amount in local currency" holds numbers, and no currency.
	if text := strings.TrimSpace(row.GetCell(f.column).Value); text != "" && len(text) <= maxCellSize && !strings.ContainsFunc(text, unicode.IsDigit) {
		return text
	}
	for _, index := range f.neighbours {
		if text := strings.TrimSpace(row.GetCell(index).Value); len(text) <= len("US$ ") && !slices.Contains(wordLikeCodes, text) && amount.IsUnit(text) {
			return text
		}
	}
	return f.headerUnit
}

// findCellUnit returns the currency in an amount's text or number format.
func (f *unitFinder) findCellUnit(cell sheet.Cell) string {
	if cell.Label == "" {
		if _, unit := amount.SplitUnit(cell.Value); cell.Kind == sheet.Text && unit != "" && amount.IsUnit(strings.ToUpper(unit)) {
			return unit
		}
		return ""
	}
	unit, isKnown := f.labelUnits[cell.Label]
	if !isKnown {
		unit = findUnit(cell.Label)
		f.labelUnits[cell.Label] = unit
	}
	return unit
}

// statedUnit is one spelling of a currency in a file.
type statedUnit struct {
	problem string // set by checkUnits
}

// findUnits returns the currencies that row states; a missing one is nil.
func (r *listReader) findUnits(row sheet.Row) (units [2]*statedUnit) {
	texts := [...]string{r.units.findColumnUnit(row), r.units.findCellUnit(row.GetCell(r.layout.amount))}
	if texts[0] == "" && texts[1] == "" {
		texts[0] = r.units.titleUnit
	}
	for index, text := range texts {
		if units[index] = r.statedUnits[text]; units[index] == nil && text != "" {
			units[index] = new(statedUnit)
			r.statedUnits[strings.Clone(text)] = units[index]
		}
	}
	return units
}

func (r record) getUnitProblem() string {
	for _, unit := range r.units {
		if unit != nil && unit.problem != "" {
			return unit.problem
		}
	}
	return ""
}

// checkUnits marks each currency other than the network's. Without a network, any one currency is
// accepted.
func (r *listReader) checkUnits() {
	currency := &r.options.Currency
	units := slices.Sorted(maps.Keys(r.statedUnits))
	owner := "the network's currency is"
	if currency.Code == "" && len(units) > 0 {
		owner, currency.Code = "other rows are in", units[max(0, slices.IndexFunc(units, func(unit string) bool { return amount.IsCode(strings.ToUpper(unit)) }))]
		r.addNotice("the file's currency is %q; without a genesis file it is not compared with the network's", currency.Code)
	}
	for _, unit := range units {
		if !currency.HasUnit(unit) && !currency.HasUnit(findUnit(unit)) {
			r.statedUnits[unit].problem = fmt.Sprintf("the currency is %q, but %s %q; a file has one currency, and nothing is converted", unit, owner, currency.Code)
		}
	}
}
