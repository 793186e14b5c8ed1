package payout

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

const (
	// maxListedColumns bounds the column names in an error.
	maxListedColumns = 60
	// maxHeaderSize bounds the column names with a delimiter each.
	maxHeaderSize = 131072
)

// layout locates the columns in a table.
type layout struct {
	table                      sheet.Table
	headerRow                  int
	names                      []string // of the columns, as written
	account, amount, reference int      // column indexes; reference is -1 if absent
	source                     Source
}

// ChoiceError reports a file that can be read once the user has chosen a worksheet or columns.
type ChoiceError struct {
	Message string
	// Worksheets holds the values for Options.Worksheet, and Columns those for the column options. One is empty.
	Worksheets, Columns []string
}

func (e *ChoiceError) Error() string { return e.Message }

// listNames returns the cells of a row that may be a header. A cell that is too long for a name becomes empty.
func listNames(row sheet.Row) []string {
	names := make([]string, len(row.Cells))
	for index, cell := range row.Cells {
		if len(cell.Value) <= maxCellSize {
			names[index] = strings.TrimSpace(cell.Value)
		}
	}
	return names
}

// qualifiedName matches NAME@C, which selects the column C among several with one name.
var qualifiedName = regexp.MustCompile(`^(.*)@([A-Za-z]{1,3})$`)

// findColumns returns the indexes of the names that equal selector, ignoring case and spacing.
func findColumns(names []string, selector string) (indexes []int) {
	expected, qualified := identifier.NormalizeName(selector), qualifiedName.FindStringSubmatch(selector)
	for index, name := range names {
		if name == "" {
			continue
		}
		name = identifier.NormalizeName(name)
		if name == expected || qualified != nil && strings.EqualFold(qualified[2], sheet.FormatColumn(index)) && name == identifier.NormalizeName(qualified[1]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// accountHeader matches the usual extensions of the default account column's name.
var accountHeader = regexp.MustCompile(`^account ?(number|no\.?|#)$`)

// isAmountHeader reports whether name is the default amount column's with a currency, as in "Amount (USD)".
func (o Options) isAmountHeader(name string) bool {
	words := splitLabel(strings.ToLower(name))
	others := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word == "amount" || word == "in" })
	return slices.Contains(words, "amount") && len(others) > 0 && !slices.ContainsFunc(others, func(word string) bool { return !o.isUnit(word) })
}

// listAlternativeAmountColumns returns the columns that may be the one to pay, unless the user has chosen: those that
// name the network's currency, and those named like "Amount (new)" that name no other.
func (r *listReader) listAlternativeAmountColumns() (indexes []int) {
	currency := r.options.Currency
	for index, name := range r.layout.names {
		if r.options.AmountColumn != "" || index == r.layout.amount || index == r.layout.account {
			continue
		}
		units := r.options.listHeaderUnits(name)
		isAmount := strings.HasPrefix(identifier.NormalizeName(name), "amount") && (len(units) == 0 || currency.Code == "")
		if isAmount || len(r.units.headerUnits) == 0 && slices.ContainsFunc(units, currency.HasUnit) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkAlternativeAmounts returns a *ChoiceError if one of the columns at indexes holds another number than row's amount.
func (r *listReader) checkAlternativeAmounts(row sheet.Row, indexes []int) error {
	selected, names := row.GetCell(r.layout.amount), r.layout.names
	for _, index := range indexes {
		other := row.GetCell(index)
		if !mayBeAmount(other) || other.Value == selected.Value {
			continue
		}
		selectedValue, selectedError := r.parseAmount(selected)
		if otherValue, err := r.parseAmount(other); err != nil || selectedError != nil || otherValue != selectedValue {
			return r.options.newColumnError(names, "row %d: the columns %q and %q differ, and either may be the one to pay", row.Number, names[r.layout.amount], names[index])
		}
	}
	return nil
}

// findMappedColumns is findColumns, except that a default name that no column has also selects its extensions.
func (o Options) findMappedColumns(names []string, selector string) []int {
	indexes := findColumns(names, selector)
	if len(indexes) > 0 {
		return indexes
	}
	for index, name := range names {
		isAccount := selector == "account" && accountHeader.MatchString(identifier.NormalizeName(name))
		if isAccount || selector == "amount" && o.isAmountHeader(name) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listSelectors returns a value for the column options that selects each named column.
func listSelectors(names []string) (selectors []string) {
	names = names[:min(len(names), maxListedColumns)]
	for index, name := range names {
		if len(findColumns(names, name)) > 1 {
			name += "@" + sheet.FormatColumn(index)
		}
		if name != "" {
			selectors = append(selectors, name)
		}
	}
	return selectors
}

func (o Options) getColumnNames() (account, amount, reference string) {
	return cmp.Or(o.AccountColumn, "account"), cmp.Or(o.AmountColumn, "amount"), cmp.Or(o.ReferenceColumn, "reference")
}

func (o Options) newColumnError(names []string, format string, arguments ...any) error {
	err := &ChoiceError{Message: fmt.Sprintf(format, arguments...), Columns: listSelectors(names)}
	if len(err.Columns) < 2 {
		err.Columns, err.Message = nil, err.Message+o.selectRemedy("; add a header, or map its names with --account-column and --amount-column", "; add a first row with these two names")
	} else {
		err.Message += o.selectRemedy(fmt.Sprintf("; select from %s with --account-column and --amount-column", quoteNames(err.Columns)), "; choose the columns")
	}
	return err
}

// findLayout returns the layout of the only table that has the account and amount columns. tables are one worksheet,
// or the readings of a CSV file.
func findLayout(tables []sheet.Table, options Options) (*layout, error) {
	var layouts []*layout
	var delimiters, likelyHeader []string
	for _, table := range tables {
		found, names, err := findHeader(table, options)
		if err != nil {
			return nil, err
		}
		if found != nil {
			layouts, delimiters = append(layouts, found), append(delimiters, string(table.Delimiter))
		} else if len(names) > len(likelyHeader) {
			likelyHeader = names
		}
	}
	switch accountName, amountName, _ := options.getColumnNames(); len(layouts) {
	case 0:
		return nil, options.newColumnError(likelyHeader, "none of the first %d rows has the columns %q and %q", sheet.MaxHeaderRow, accountName, amountName)
	case 1:
		return layouts[0], nil
	}
	return nil, fmt.Errorf("the file has headers with each of the delimiters %q; use one delimiter", delimiters)
}

// findHeader returns the table's layout. Without a header it returns the names in the widest row above the first
// account number.
func findHeader(table sheet.Table, options Options) (_ *layout, likelyHeader []string, _ error) {
	accountName, amountName, _ := options.getColumnNames()
	hasSeenAccount := false
	for row, err := range table.Rows {
		if err != nil {
			return nil, nil, err
		}
		if row.Number > sheet.MaxHeaderRow {
			break
		}
		names := listNames(row)
		if len(options.findMappedColumns(names, accountName)) > 0 && len(options.findMappedColumns(names, amountName)) > 0 {
			found, err := newLayout(table, row, options)
			return found, nil, err
		}
		hasSeenAccount = hasSeenAccount || slices.ContainsFunc(row.Cells, isAccountShaped)
		if !hasSeenAccount && len(listSelectors(names)) >= len(listSelectors(likelyHeader)) {
			likelyHeader = names
		}
	}
	return nil, likelyHeader, nil
}

func newLayout(table sheet.Table, header sheet.Row, options Options) (*layout, error) {
	accountName, amountName, referenceName := options.getColumnNames()
	found := &layout{table: table, headerRow: header.Number, names: listNames(header), reference: -1}
	if len(strings.Join(found.names, ",")) > maxHeaderSize {
		return nil, fmt.Errorf("row %d: the header exceeds %d bytes; delete the columns that the payout does not need", header.Number, maxHeaderSize)
	}
	found.source = Source{Worksheet: table.Name, HeaderRow: header.Number}
	for _, column := range []struct {
		selector    string
		isChosen    bool
		index       *int
		description *Column
	}{
		{accountName, options.AccountColumn != "", &found.account, &found.source.Account},
		{amountName, options.AmountColumn != "", &found.amount, &found.source.Amount},
		{referenceName, options.ReferenceColumn != "", &found.reference, &found.source.Reference},
	} {
		indexes := options.findMappedColumns(found.names, column.selector)
		switch {
		case len(indexes) == 0 && column.isChosen:
			return nil, fmt.Errorf("row %d: the header has no column %q", header.Number, column.selector)
		case len(indexes) == 0:
			continue
		case len(indexes) > 1 && column.index == &found.reference:
			return nil, fmt.Errorf("row %d: the column %q appears twice; rename one", header.Number, column.selector)
		case len(indexes) > 1:
			return nil, options.newColumnError(found.names, "row %d: the column %q appears twice", header.Number, column.selector)
		case header.IsColumnHidden(indexes[0]) && !column.isChosen && column.index != &found.reference:
			return nil, options.newColumnError(found.names, "the column %q (%s) is hidden, so it may not be the one to pay", found.names[indexes[0]], sheet.FormatColumn(indexes[0]))
		}
		*column.index = indexes[0]
		*column.description = Column{Letter: sheet.FormatColumn(indexes[0]), Name: found.names[indexes[0]], Hidden: header.IsColumnHidden(indexes[0])}
	}
	if found.account == found.amount {
		return nil, options.newColumnError(found.names, "the column %q is mapped to both the account and the amount", accountName)
	}
	return found, nil
}
