package payout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// layout locates the columns in a table.
type layout struct {
	table                      sheet.Table
	headerRow, columnCount     int
	account, amount, reference int // column indexes; reference is -1 if absent
}

func normalizeName(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(norm.NFKC.String(amount.NormalizeDigits(name))), func(character rune) bool {
		return strings.ContainsRune(" _-:*", character)
	}), " ")
}

// findColumns returns the indexes of the cells that equal name, ignoring case and spacing.
func findColumns(row sheet.Row, name string) []int {
	var indexes []int
	name = normalizeName(name)
	for index, cell := range row.Cells {
		if normalizeName(cell.Value) == name {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (o Options) getColumnNames() (account, amount, reference string) {
	return cmp.Or(o.AccountColumn, "account"), cmp.Or(o.AmountColumn, "amount"), cmp.Or(o.ReferenceColumn, "reference")
}

// findLayout returns the layout of the only table that has the account and amount columns.
func findLayout(tables []sheet.Table, options Options) (*layout, error) {
	var layouts []*layout
	var names []string
	for _, table := range tables {
		if options.Worksheet != "" && !strings.EqualFold(table.Name, options.Worksheet) {
			continue
		}
		found, err := findHeader(table, options)
		if err != nil {
			return nil, err
		}
		if found != nil {
			layouts, names = append(layouts, found), append(names, cmp.Or(table.Name, string(table.Delimiter)))
		}
	}
	accountName, amountName, _ := options.getColumnNames()
	switch {
	case len(layouts) == 1:
		return layouts[0], nil
	case len(layouts) > 1 && layouts[0].table.Delimiter == 0:
		return nil, fmt.Errorf("the worksheets %q all have the columns %q and %q; select one with --sheet", names, accountName, amountName)
	case len(layouts) > 1:
		return nil, fmt.Errorf("the file has headers with each of the delimiters %q; use one delimiter", names)
	case options.Worksheet != "" && !slices.ContainsFunc(tables, func(table sheet.Table) bool { return strings.EqualFold(table.Name, options.Worksheet) }):
		return nil, fmt.Errorf("the file has no visible worksheet %q", options.Worksheet)
	}
	return nil, fmt.Errorf("none of the first %d rows has the columns %q and %q; rename the columns, or map them with --account-column and --amount-column",
		sheet.MaxHeaderRow, accountName, amountName)
}

// findHeader returns nil if table has no header.
func findHeader(table sheet.Table, options Options) (*layout, error) {
	accountName, amountName, referenceName := options.getColumnNames()
	for row, err := range table.Rows {
		if err != nil {
			return nil, err
		}
		if row.Number > sheet.MaxHeaderRow {
			break
		}
		accounts, amounts, references := findColumns(row, accountName), findColumns(row, amountName), findColumns(row, referenceName)
		switch {
		case len(accounts) == 0 || len(amounts) == 0:
			continue
		case len(accounts) > 1 || len(amounts) > 1 || len(references) > 1:
			return nil, fmt.Errorf("row %d: one of the columns %q, %q and %q appears twice", row.Number, accountName, amountName, referenceName)
		case accounts[0] == amounts[0]:
			return nil, fmt.Errorf("column %q is mapped to both the account and the amount", accountName)
		case len(references) == 0 && options.ReferenceColumn != "":
			return nil, fmt.Errorf("row %d: the header has no column %q", row.Number, referenceName)
		}
		return &layout{
			table: table, headerRow: row.Number, columnCount: len(row.Cells),
			account: accounts[0], amount: amounts[0], reference: append(references, -1)[0],
		}, nil
	}
	return nil, nil
}
