package web

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

var registerColumns = []string{"household", "name", "code", "account"}

// importedRow is a row of a register file. It has the request code of a phone, or an existing account, or both.
type importedRow struct {
	records.Household
	number  int
	code    string
	request enrolment.Request
	problem error
}

// readRegister returns the rows of the only visible worksheet of data that has a register, or of a CSV file.
func readRegister(data []byte, encodingName string) (rows []*importedRow, _ error) {
	tables, err := sheet.ListTables(data, encodingName)
	if err != nil {
		return nil, err
	}
	var worksheetName string
	for _, table := range tables {
		tableRows, err := readRegisterTable(table)
		switch {
		case err != nil:
			return nil, err
		case len(tableRows) == 0:
		case table.Delimiter != 0:
			return tableRows, nil
		case rows != nil:
			return nil, fmt.Errorf("the worksheets %q and %q both have households; import each from a file of its own", worksheetName, table.Name)
		default:
			rows, worksheetName = tableRows, table.Name
		}
	}
	if rows == nil {
		return nil, errors.New("the file needs a first row with the columns household and name, and code or account, and rows below it; hidden worksheets are not read")
	}
	return rows, nil
}

// readRegisterTable returns the rows below the header, which may follow a title.
func readRegisterTable(table sheet.Table) (rows []*importedRow, _ error) {
	var header []string
	var aboveHeader *importedRow
	for row, err := range table.Rows {
		switch {
		case err != nil:
			return nil, err
		case header == nil && row.Number > sheet.MaxHeaderRow:
			return nil, nil
		case header == nil:
			if header, err = parseRegisterHeader(row); err != nil {
				return nil, err
			} else if header == nil && slices.ContainsFunc(row.Cells, isAccountOrCode) {
				aboveHeader = &importedRow{number: row.Number, problem: errors.New("a household is above the header; move or delete it")}
			} else if header != nil && aboveHeader != nil {
				rows = append(rows, aboveHeader)
			}
		case table.Delimiter != 0 && slices.ContainsFunc(row.Cells, hasQuotedRow(table.Delimiter)):
			rows = append(rows, &importedRow{number: row.Number, problem: errors.New(
				"a quoted cell spans several lines and contains another row; remove the stray quotes, such as ditto marks")})
		case row.Err != nil || slices.ContainsFunc(row.Cells, func(cell sheet.Cell) bool { return strings.TrimSpace(cell.Value) != "" }):
			rows = append(rows, parseRegisterRow(header, row))
		}
	}
	if len(rows) == 0 {
		return nil, nil
	}
	return rows, markRanges(table, header, rows)
}

func isAccountOrCode(cell sheet.Cell) bool {
	_, code := enrolment.CutRequest(cell.Value)
	_, err := identifier.ParseAccount(cell.Value)
	return code != "" || err == nil
}

// hasQuotedRow returns a test for a cell of several lines with an account or a code in it, which two stray quotes produce.
func hasQuotedRow(delimiter rune) func(sheet.Cell) bool {
	isSeparator := func(character rune) bool { return character == delimiter || character == '\n' }
	return func(cell sheet.Cell) bool {
		return strings.Contains(cell.Value, "\n") && strings.ContainsRune(cell.Value, delimiter) &&
			slices.ContainsFunc(strings.FieldsFunc(cell.Value, isSeparator), func(field string) bool { return isAccountOrCode(sheet.Cell{Value: field}) })
	}
}

// markRanges gives a problem to the first of rows in each range of table that may cancel it or hide one of its values.
func markRanges(table sheet.Table, header []string, rows []*importedRow) error {
	markFirst := func(firstRow, lastRow int, message string) {
		index, _ := slices.BinarySearchFunc(rows, firstRow, func(row *importedRow, number int) int { return cmp.Compare(row.number, number) })
		if index < len(rows) && rows[index].number <= lastRow {
			rows[index].problem = errors.New(message)
		}
	}
	for _, struck := range table.ListConditionallyStruckRanges() {
		markFirst(struck.FirstRow, struck.LastRow, "a conditional format can strike rows through, so some may be cancelled; delete those, and remove the format")
	}
	for _, merged := range table.ListMergedRanges() {
		names := header[min(merged.FirstColumn, len(header)):min(merged.LastColumn+1, len(header))]
		if slices.ContainsFunc(names, func(name string) bool { return slices.Contains(registerColumns, name) }) {
			markFirst(merged.FirstRow, merged.LastRow, "a merged cell can hide a value; unmerge the cells")
		}
	}
	if table.ListCommentedRows == nil {
		return nil
	}
	numbers, err := table.ListCommentedRows()
	for _, number := range numbers {
		markFirst(number, number, "a cell has a comment, which may cancel or change the row; delete the row, or the comment")
	}
	return err
}

// parseRegisterHeader returns the names of the columns, or nil if row is not the header.
func parseRegisterHeader(row sheet.Row) (header []string, _ error) {
	for _, cell := range row.Cells {
		header = append(header, strings.ToLower(strings.TrimSpace(cell.Value)))
	}
	if !slices.Contains(header, "household") || !slices.Contains(header, "name") {
		return nil, nil
	}
	for index, name := range header {
		switch {
		case !slices.Contains(registerColumns, name):
		case slices.Index(header, name) < index:
			return nil, fmt.Errorf("row %d has two columns named %s; delete or rename one", row.Number, name)
		case row.IsColumnHidden(index):
			return nil, fmt.Errorf("the column %s is hidden; show it, or delete it", name)
		}
	}
	return header, nil
}

func parseRegisterRow(header []string, row sheet.Row) *importedRow {
	result := &importedRow{number: row.Number, problem: cmp.Or(row.Err, row.CheckCancellation())}
	getText := func(column string) string {
		cell := row.GetCell(slices.Index(header, column))
		text, err := cell.FormatText()
		if cell.IsWindows1252 {
			err = errors.New("the text is not UTF-8; save the file as CSV UTF-8 or XLSX, or name its encoding")
		}
		result.problem = cmp.Or(result.problem, err)
		return strings.TrimSpace(text)
	}
	result.Reference, result.Name, result.code = getText("household"), getText("name"), getText("code")
	if text := getText("account"); text != "" {
		account, err := identifier.ParseAccount(text)
		result.Account, result.problem = &account, cmp.Or(result.problem, err)
	} else if result.code == "" {
		result.problem = cmp.Or(result.problem, errors.New("the row has neither a code nor an account"))
	}
	result.problem = cmp.Or(result.problem, checkHousehold(&result.Household))
	return result
}
