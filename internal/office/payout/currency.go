package payout

// Every currency that a file attaches to an amount must be the network's. A foreign currency anywhere around the list
// makes the amounts ambiguous, unless each states a currency that cannot be that one (journal/bug-foreign-currency.md).

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// mention is a currency in a title, a footer or a worksheet's name, or one that fills an unmapped column.
type mention struct {
	row           int
	unit          string
	isDeclaration bool // it applies also to amounts that state their own currency
}

// statedUnit holds the currencies that are attached to an amount. Rows with equal ones share it.
type statedUnit struct {
	spellings []string
	problem   string // set by checkUnits
}

// unmappedColumn is what the payment rows hold in a column other than the account and the amount.
type unmappedColumn struct {
	mentions      []mention
	hasOtherValue bool
}

// unitFinder collects the currencies that a file states.
type unitFinder struct {
	headerUnits   []string     // in the name of the amount column
	columns       []int        // the currency columns
	isLabelColumn map[int]bool // for the currency columns that cannot hold amounts or rates
	unmapped      []unmappedColumn
	mentions      []mention
	stated        map[string]*statedUnit // by joined spellings
	// sheetMentionCount is the number of leading mentions that are in the worksheet's name.
	sheetMentionCount int
}

func newUnitFinder(layout *layout, options Options) unitFinder {
	finder := unitFinder{
		headerUnits: listHeaderUnits(layout.names[layout.amount], options.Currency),
		unmapped:    make([]unmappedColumn, len(layout.names)), stated: make(map[string]*statedUnit), isLabelColumn: make(map[int]bool),
	}
	finder.addMentions(layout.headerRow, layout.table.Name, options.Currency)
	finder.addUnnamedCurrency(layout.headerRow, layout.table.Name, options.Currency)
	finder.sheetMentionCount = len(finder.mentions)
	// A currency column can say which currency "Amount (local currency)" means. A rate in the same name cannot.
	if unit := findUnnamedCurrency(layout.names[layout.amount], options.Currency); unit != "" {
		finder.mentions = append(finder.mentions, mention{layout.headerRow, unit, len(finder.headerUnits) > 0})
	}
	for index, name := range layout.names {
		finder.unmapped[index].hasOtherValue = properNameHeader.MatchString(normalizeName(name))
	}
	// If the user chose "amount in USD", a currency column describes another amount column.
	if len(finder.headerUnits) > 0 && options.AmountColumn != "" {
		return finder
	}
	for index, name := range layout.names {
		if index != layout.account && index != layout.amount && currencyHeader.MatchString(normalizeName(name)) {
			finder.columns, finder.isLabelColumn[index] = append(finder.columns, index), labelHeader.MatchString(normalizeName(name))
		}
	}
	return finder
}

// collectMentions records the currencies and the legend in a row above or below the list.
func (r *listReader) collectMentions(row sheet.Row) {
	const maxFieldCount = 20
	var texts []string
	if row.Err != nil {
		texts = append(texts, string(row.Source))
	}
	for _, cell := range row.Cells {
		if !isBlank(cell) && cell.Kind != sheet.Invalid {
			texts = append(texts, strings.TrimSpace(cell.Value+" "+getLabel(cell)))
		}
	}
	rowText := strings.Join(texts, ", ")
	if row.Number != r.layout.headerRow && !r.reserveSurroundingText(row.Number, len(rowText)) {
		return
	}
	r.describeSurroundingText(row.Number, rowText)
	r.units.addMentions(row.Number, rowText, r.options.Currency)
	if row.Number != r.layout.headerRow || !labelHeader.MatchString(normalizeName(rowText)) {
		r.units.addUnnamedCurrency(row.Number, rowText, r.options.Currency)
	}
	r.marks.collectLegend(row, rowText)
	// A field can start in any cell or line of the row.
	lines := strings.Split(strings.Join(texts, "\n"), "\n")
	for index := 1; index < min(len(lines), maxFieldCount); index++ {
		text := amount.NormalizeDigits(strings.Join(lines[index:min(index+2, len(lines))], ", "))
		if label := findDeclaredLabel(text[:min(len(text), maxMentionTextSize)], r.options.Currency); label != "" {
			r.units.mentions = append(r.units.mentions, mention{row.Number, label, true})
		}
	}
}

// reserveSurroundingText reports whether a title or footer row of size bytes is within the limits. It refuses the file at
// the first row that is not, since text that is not searched could name a currency.
func (r *listReader) reserveSurroundingText(row, size int) bool {
	if r.hasExcessText {
		return false
	}
	r.surroundingTextSize += size
	if r.hasExcessText = size > maxMentionTextSize || r.surroundingTextSize > maxSurroundingTextSize; r.hasExcessText {
		r.addProblem(row, "the text above and below the list exceeds %d bytes in one row or %d in all; shorten or delete it",
			maxMentionTextSize, maxSurroundingTextSize)
	}
	return !r.hasExcessText
}

func (f *unitFinder) addMentions(row int, text string, network amount.Currency) {
	for index, unit := range listMentions(text, network) {
		f.mentions = append(f.mentions, mention{row, unit, index == 0 && declaration.MatchString(text) && !signOff.MatchString(text)})
	}
	if unit := findScale(totalFigure.ReplaceAllString(text, "$1"), network); unit != "" {
		f.mentions = append(f.mentions, mention{row, unit, true})
	}
}

func (f *unitFinder) addUnnamedCurrency(row int, text string, network amount.Currency) {
	if unit := findUnnamedCurrency(text, network); unit != "" {
		f.mentions = append(f.mentions, mention{row: row, unit: unit})
	}
}

// isUnitRow reports whether row, the one below the header, only gives the currency of the amount column.
func isUnitRow(row sheet.Row, mapped record) bool {
	return amount.IsSpelling(mapped.amount.Value) && !slices.ContainsFunc(row.Cells, func(cell sheet.Cell) bool { return strings.ContainsFunc(cell.Value, unicode.IsDigit) })
}

// collectColumnUnits finds the columns that hold nothing but currencies.
func (r *listReader) collectColumnUnits(row sheet.Row) {
	const maxSpellingCount = 20
	for index, cell := range row.Cells[:min(len(row.Cells), len(r.units.unmapped))] {
		column, text := &r.units.unmapped[index], strings.TrimSpace(cell.Value)
		switch {
		case column.hasOtherValue, text == "", slices.ContainsFunc(column.mentions, func(known mention) bool { return known.unit == text }):
		case len(column.mentions) < maxSpellingCount && amount.IsSpelling(text) && len(listMentions("("+text+")", r.options.Currency)) > 0:
			column.mentions = append(column.mentions, mention{row: row.Number, unit: text})
		default:
			*column = unmappedColumn{hasOtherValue: true}
		}
	}
}

// findUnits returns the currencies in the header, text and number format of row's amount, and in the cells about it.
func (r *listReader) findUnits(row sheet.Row) *statedUnit {
	cell := row.GetCell(r.layout.amount)
	spellings := slices.Clone(r.units.headerUnits)
	if _, unit := amount.SplitUnit(cell.Value); cell.Kind == sheet.Text && unit != "" && amount.IsUnit(strings.ToUpper(unit)) {
		spellings = append(spellings, unit)
	}
	if cell.Label != "" {
		spellings = append(spellings, getLabel(cell))
	}
	for _, index := range r.units.columns {
		// A column such as "amount in local currency" holds numbers, and no currency.
		text := strings.TrimSpace(row.GetCell(index).Value)
		if r.units.isLabelColumn[index] && strings.ContainsFunc(text, unicode.IsDigit) && r.options.Currency.HasNumericUnit(text) {
			text = r.options.Currency.Code
		}
		if isNumber := strings.ContainsFunc(text, unicode.IsDigit) && !r.units.isLabelColumn[index]; text != "" && !isNumber {
			spellings = append(spellings, text[:min(len(text), maxCellSize)])
		}
	}
	if len(r.units.columns)+len(r.units.headerUnits) == 0 {
		for _, index := range []int{r.layout.amount - 1, r.layout.amount + 1} {
			if text := strings.TrimSpace(row.GetCell(index).Value); index != r.layout.reference && amount.IsUnit(text) && !slices.Contains(wordLikeCodes, text) {
				spellings = append(spellings, text)
			}
		}
	}
	key := strings.Join(spellings, "\x00")
	if r.units.stated[key] == nil {
		r.units.stated[key] = &statedUnit{spellings: spellings}
	}
	return r.units.stated[key]
}

func (r record) getUnitProblem() string {
	if r.units == nil {
		return ""
	}
	return r.units.problem
}

// getLabel returns what the number format of cell shows beside it, with the currency that its locale implies.
func getLabel(cell sheet.Cell) string { return amount.QualifySymbol(cell.Label, cell.LabelLocale) }

// checkUnits refuses each currency other than the network's, for the records that are payments. Without a network, any
// one currency is accepted.
func (r *listReader) checkUnits(payments []record) {
	stated, mentions := make(map[*statedUnit]bool), r.listSurroundingMentions()
	for _, payment := range payments {
		if payment.units != nil {
			stated[payment.units] = true
		}
	}
	units, currency, owner := slices.Collect(maps.Keys(stated)), &r.options.Currency, "the network's currency is"
	if currency.Code == "" {
		if owner, currency.Code = "other rows are in", selectFileCurrency(units, mentions); currency.Code != "" {
			r.addNotice("the file's currency is %q; without a genesis file it is not compared with the network's", currency.Code)
		}
	}
	for _, unit := range units {
		if index := slices.IndexFunc(unit.spellings, func(text string) bool { return !currency.HasUnit(text) }); index >= 0 {
			unit.problem = fmt.Sprintf("the currency is %q, but %s %q; a file has one currency, and nothing is converted, so if the amount is in %[3]s, write only that code", unit.spellings[index], owner, currency.Code)
		}
	}
	// A row has one problem. That of a declaration takes precedence, since no column name is a remedy for it.
	refusedRows, declarationRows := make(map[int]bool), make(map[int]bool)
	for _, other := range mentions {
		declarationRows[other.row] = declarationRows[other.row] || other.isDeclaration && !currency.HasUnit(other.unit)
	}
	for index, other := range mentions {
		mayBeOther := func(unit *statedUnit) bool {
			return !slices.ContainsFunc(unit.spellings, func(text string) bool { return !amount.CanBeOneCurrency(text, other.unit) })
		}
		if !refusedRows[other.row] && !currency.HasUnit(other.unit) && (other.isDeclaration || !declarationRows[other.row] && slices.ContainsFunc(units, mayBeOther)) {
			refusedRows[other.row] = true
			remedy := "delete that text"
			if index < r.units.sheetMentionCount {
				remedy = "rename the worksheet"
			}
			if !other.isDeclaration {
				remedy += fmt.Sprintf(`, or name the column "amount (%s)"`, currency.Code)
			}
			r.addProblem(other.row, "the file names the currency %q, but %s %q; nothing is converted, so if the amounts are in %[3]s, %s", other.unit, owner, currency.Code, remedy)
		}
	}
}

// listSurroundingMentions adds to the titles and footers each column of currencies, and each note in the header row.
func (r *listReader) listSurroundingMentions() []mention {
	for index, column := range r.units.unmapped {
		if r.units.mentions = append(r.units.mentions, column.mentions...); !column.hasOtherValue && len(column.mentions) == 0 {
			r.collectMentions(sheet.Row{Number: r.layout.headerRow, Cells: []sheet.Cell{{Value: r.layout.names[index]}}})
		}
	}
	return r.units.mentions
}

// selectFileCurrency returns one of a file's spellings, a code if there is one.
func selectFileCurrency(units []*statedUnit, mentions []mention) string {
	var spellings []string
	for _, unit := range units {
		spellings = append(spellings, unit.spellings...)
	}
	slices.Sort(spellings)
	for _, other := range mentions {
		if len(spellings) == 0 || amount.CanBeOneCurrency(spellings[0], other.unit) {
			spellings = append(spellings, other.unit)
		}
	}
	index := slices.IndexFunc(spellings, func(unit string) bool { return amount.IsCode(strings.ToUpper(unit)) })
	return append(spellings, "")[max(index, 0)]
}
