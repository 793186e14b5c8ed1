package payout

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// Source says which cells of a file were read.
type Source struct {
	Worksheet string `json:"worksheet,omitempty"` // empty for CSV
	HeaderRow int    `json:"header_row"`
	Account   Column `json:"account"`
	Amount    Column `json:"amount"`
	Reference Column `json:"reference,omitzero"`
}

// Column is one column of a Source.
type Column struct {
	Letter string `json:"letter"`
	Name   string `json:"name"`
	Hidden bool   `json:"hidden,omitempty"`
}

func (c Column) String() string {
	if c.Hidden {
		return fmt.Sprintf("hidden column %s %q", c.Letter, c.Name)
	}
	return fmt.Sprintf("column %s %q", c.Letter, c.Name)
}

func (s Source) String() string {
	text := "CSV"
	if s.Worksheet != "" {
		text = fmt.Sprintf("sheet %q", s.Worksheet)
	}
	text += fmt.Sprintf(", header in row %d, accounts from %s, amounts from %s", s.HeaderRow, s.Account, s.Amount)
	if s.Reference.Letter != "" {
		text += fmt.Sprintf(", references from %s", s.Reference)
	}
	return text
}

func quoteNames(names []string) string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = strconv.Quote(name)
	}
	return strings.Join(quoted, ", ")
}

// hasData reports whether a worksheet holds a number, which an empty one or one with instructions does not.
func hasData(table sheet.Table) (bool, error) {
	for row, err := range table.Rows {
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(row.Cells, func(cell sheet.Cell) bool {
			return cell.Kind == sheet.Number || isAccountShaped(cell) || !isBlank(cell) && strings.Trim(amount.NormalizeDigits(cell.Value), "0123456789") == ""
		}) {
			return true, nil
		}
	}
	return false, nil
}

// selectWorksheet returns the chosen worksheet, or else the only visible one with data. The readings of a CSV file
// are returned as they are.
func (r *listReader) selectWorksheet(tables []sheet.Table) ([]sheet.Table, error) {
	var candidates []sheet.Table
	var names, skippedNames []string
	visible := slices.DeleteFunc(slices.Clone(tables), func(table sheet.Table) bool { return table.Hidden })
	switch chosen := r.options.Worksheet; {
	case len(visible) == 0:
		return nil, errors.New("the workbook has no visible worksheet")
	case chosen != "":
		index := slices.IndexFunc(visible, func(table sheet.Table) bool {
			return strings.EqualFold(strings.TrimSpace(table.Name), strings.TrimSpace(chosen))
		})
		if index < 0 {
			return nil, fmt.Errorf("the file has no visible worksheet %q", chosen)
		}
		candidates = visible[index : index+1]
	case visible[0].Delimiter != 0:
		return tables, nil
	case len(visible) == 1:
		candidates = visible
	default:
		for _, table := range visible {
			isCandidate, err := hasData(table)
			if err != nil {
				return nil, err
			}
			if !isCandidate && table.Active {
				// The list that the author sees can be an empty one, and another sheet is then an old list.
				header, _, err := findHeader(table, r.options)
				isCandidate = header != nil || err != nil
			}
			if isCandidate {
				candidates, names = append(candidates, table), append(names, table.Name)
			}
		}
	}
	switch {
	case len(candidates) == 0:
		return nil, errors.New("no worksheet has rows with numbers")
	case len(candidates) > 1:
		return nil, &ChoiceError{Worksheets: names, Message: fmt.Sprintf("the worksheets %s all have rows, and only one is paid; ", quoteNames(names)) +
			r.options.selectRemedy("select it with --sheet", "choose it")}
	}
	for _, table := range tables {
		if table.Name != candidates[0].Name {
			skippedNames = append(skippedNames, table.Name)
		}
	}
	if len(skippedNames) > 0 {
		r.addNotice("these worksheets are not read: %s", quoteNames(skippedNames))
	}
	return candidates, nil
}
