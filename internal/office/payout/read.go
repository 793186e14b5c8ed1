package payout

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

const maxCellSize = 256

// record holds the three mapped cells of a row. No other cell is retained.
type record struct {
	number                     int
	account, amount, reference sheet.Cell
}

type listReader struct {
	List
	options Options
	layout  *layout
	records []record
}

// ReadList parses a CSV or XLSX file. An error concerns the whole file; bad rows are in List.Problems.
func ReadList(data []byte, options Options) (*List, error) {
	if len(data) > MaxFileSize {
		return nil, errFileTooLarge
	}
	tables, err := sheet.ListTables(data, options.Encoding)
	if err != nil {
		return nil, err
	}
	reader := listReader{options: options}
	if reader.layout, err = findLayout(tables, options); err != nil {
		return nil, err
	}
	if reader.layout.table.ExceedsRowCount(reader.layout.headerRow, MaxRowCount) {
		return nil, errTooManyRows
	}
	if err := reader.collectRecords(); err != nil {
		return nil, err
	}
	reader.parseRecords()
	if len(reader.Rows) == 0 && len(reader.Problems) == 0 {
		return nil, errors.New("the file has no rows below its header")
	}
	slices.SortStableFunc(reader.Problems, func(a, b Problem) int { return cmp.Compare(a.Row, b.Row) })
	list := reader.List // A copy, so that the result does not retain the file.
	return &list, nil
}

// groupedDigits matches an account number that a spreadsheet formatted with thousands separators.
var groupedDigits = regexp.MustCompile(`^\d{1,3}([.,'٬]\d{3})+$`)

// ParseAccount reads an account number typed in any script.
func ParseAccount(text string) (uint32, error) {
	// A leading apostrophe marks text in a spreadsheet, and ".0" comes from an export that treats the column as numbers.
	digits := strings.TrimPrefix(amount.NormalizeDigits(text), "'")
	if index := strings.LastIndexAny(digits, ".,"); index >= 0 && slices.Contains([]string{"0", "00"}, digits[index+1:]) {
		digits = digits[:index]
	}
	if digits == "" {
		return 0, errors.New("account is empty")
	}
	if strings.Contains(digits, "E+") {
		return 0, fmt.Errorf("account %q is in scientific notation, which may have lost digits; format the column as text", digits)
	}
	if !amount.IsDigits(digits) && groupedDigits.MatchString(digits) {
		digits = strings.NewReplacer(",", "", ".", "", "'", "", "٬", "").Replace(digits)
	}
	account, err := ledger.ParseAccount(digits)
	if err != nil {
		return 0, fmt.Errorf("%q: %w", strings.TrimSpace(text), err)
	}
	return account, nil
}

func (r *listReader) addProblem(row int, format string, arguments ...any) {
	r.Problems = append(r.Problems, Problem{Row: row, Message: fmt.Sprintf(format, arguments...)})
}

func isBlank(cell sheet.Cell) bool { return amount.NormalizeDigits(cell.Value) == "" }

func (r *listReader) collectRecords() error {
	accountName, amountName, _ := r.options.getColumnNames()
	var hiddenRows []int
	for row, err := range r.layout.table.Rows {
		if err != nil {
			return err
		}
		current := record{row.Number, row.GetCell(r.layout.account), row.GetCell(r.layout.amount), row.GetCell(r.layout.reference)}
		switch {
		case row.Number <= r.layout.headerRow:
		case row.Err != nil:
			r.addProblem(row.Number, "%v; enclose the cell in quotes and double the quotes inside it", row.Err)
		case !slices.ContainsFunc(row.Cells, func(cell sheet.Cell) bool { return !isBlank(cell) }):
		case strings.EqualFold(strings.Trim(current.account.Value, " \ufeff"), accountName) && strings.EqualFold(strings.TrimSpace(current.amount.Value), amountName):
			// The header is repeated where two files were concatenated.
		case r.hasSurplusCell(row):
			r.addProblem(row.Number, "%d cells, but the header has %d; enclose a value that contains %q in quotes", len(row.Cells), r.layout.columnCount, r.layout.table.Delimiter)
		case max(len(current.account.Value), len(current.amount.Value), len(current.reference.Value)) > maxCellSize:
			r.addProblem(row.Number, "account, amount or reference is longer than %d bytes", maxCellSize)
		case r.isAmountSplit(row):
			r.addProblem(row.Number, "%[1]q is ambiguous: it can be one amount, or the amount %[2]q and the next column; write one amount in quotes, and "+
				"for two columns write %[3]q or pass --commas-separate-columns", r.joinAmountCells(row), current.amount.Value, current.amount.Value+".00")
		default:
			// Fields of a CSV record share one allocation with the ignored columns.
			current.reference.Value = strings.Clone(strings.TrimSpace(current.reference.Value))
			r.records = append(r.records, current)
			if row.Hidden {
				hiddenRows = append(hiddenRows, row.Number)
			}
		}
		if len(r.records)+len(r.Problems) > MaxRowCount {
			return errTooManyRows
		}
	}
	if len(hiddenRows) > 0 {
		r.Notices = append(r.Notices, fmt.Sprintf("hidden or filtered rows are included: %d, from row %d", len(hiddenRows), hiddenRows[0]))
	}
	return nil
}

// hasSurplusCell reports whether a CSV row has a value past the header's last column.
func (r *listReader) hasSurplusCell(row sheet.Row) bool {
	surplus := row.Cells[min(r.layout.columnCount, len(row.Cells)):]
	return r.layout.table.Delimiter != 0 && slices.ContainsFunc(surplus, func(cell sheet.Cell) bool { return !isBlank(cell) })
}

func (r *listReader) joinAmountCells(row sheet.Row) string {
	return row.GetCell(r.layout.amount).Value + "," + row.GetCell(r.layout.amount+1).Value
}

// isAmountSplit reports whether the delimiter after the amount can also be a decimal comma, as in 12,50, or a
// thousands separator, as in 1,250.00. The cell count cannot decide, because a row may omit its last columns.
func (r *listReader) isAmountSplit(row sheet.Row) bool {
	if r.layout.table.Delimiter != ',' || r.options.CommasSeparateColumns {
		return false
	}
	const groupSize = 3
	currency := r.options.Currency
	currency.Decimals = max(currency.Decimals, groupSize)
	next := amount.NormalizeDigits(row.GetCell(r.layout.amount + 1).Value)
	if digitCount := len(next) - len(strings.TrimLeft(next, "0123456789")); digitCount == 0 || digitCount > currency.Decimals {
		return false
	}
	joined := r.joinAmountCells(row)
	_, pointError := currency.Parse(joined, amount.Point)
	_, commaError := currency.Parse(joined, amount.Comma)
	// A quote or a space between the two cells makes the comma a delimiter.
	return (pointError == nil || commaError == nil) && bytes.Contains(row.Source, []byte(joined))
}

// inferSeparator returns the decimal separator that the file's unambiguous amounts use. If they disagree, it reports
// one row of each kind. The result does not depend on the order of the rows.
func (r *listReader) inferSeparator() amount.Separator {
	examples := make(map[amount.Separator]record)
	for _, current := range r.records {
		if current.amount.Kind != sheet.Text {
			continue
		}
		separator := r.options.Currency.DetectSeparator(current.amount.Value)
		if _, isKnown := examples[separator]; !isKnown {
			examples[separator] = current
		}
	}
	point, hasPoint := examples[amount.Point]
	comma, hasComma := examples[amount.Comma]
	switch {
	case hasPoint && hasComma:
		r.addProblem(comma.number, "amount %q has a decimal comma, but %q in row %d has a decimal point; use one separator", comma.amount.Value, point.amount.Value, point.number)
	case hasPoint:
		return amount.Point
	case hasComma:
		return amount.Comma
	}
	return amount.Unknown
}

func (r *listReader) parseAmount(cell sheet.Cell) (uint64, error) {
	separator := r.options.Separator
	switch cell.Kind {
	case sheet.Invalid:
		return 0, fmt.Errorf("amount is %s", cell.Value)
	case sheet.Number:
		separator = amount.Point
	case sheet.Text:
	}
	value, err := r.options.Currency.Parse(cell.Value, separator)
	if errors.Is(err, amount.ErrAmbiguous) {
		err = fmt.Errorf("%w; remove it, or select the decimal separator (--decimal-separator)", err)
	}
	return value, err
}

func (r *listReader) parseRecords() {
	if r.options.Separator == amount.Unknown {
		r.options.Separator = r.inferSeparator()
	}
	r.Rows = make([]Row, 0, len(r.records))
	firstRows := make(map[uint32]int, len(r.records))
	for index, current := range r.records {
		value, amountError := r.parseAmount(current.amount)
		if index == len(r.records)-1 && index > 1 && amountError == nil && value == r.Total && !strings.ContainsFunc(current.account.Value, unicode.IsDigit) {
			r.Notices = append(r.Notices, fmt.Sprintf("row %d is skipped: it has no account and holds the total", current.number))
			break
		}
		problemCount := len(r.Problems)
		account, err := ParseAccount(current.account.Value)
		firstRow, isDuplicate := firstRows[account]
		switch {
		case current.account.Kind == sheet.Invalid:
			r.addProblem(current.number, "account is %s", current.account.Value)
		case err != nil:
			r.addProblem(current.number, "%v", err)
		case isDuplicate:
			r.addProblem(current.number, "account %s is also in row %d; a payout pays each account once", ledger.FormatAccount(account), firstRow)
		default:
			firstRows[account] = current.number
		}
		switch {
		case amountError != nil:
			r.addProblem(current.number, "%v", amountError)
		case value > ledger.MaxAmount-r.Total:
			r.addProblem(current.number, "amount %q takes the total past the limit of %s", current.amount.Value, r.options.Currency.Format(ledger.MaxAmount))
		}
		switch {
		case current.reference.Kind == sheet.Invalid:
			r.addProblem(current.number, "reference is %s; format the column as text", current.reference.Value)
		case !utf8.ValidString(current.reference.Value):
			r.addProblem(current.number, "reference %q is not UTF-8; save the file as CSV UTF-8, or pass --encoding", current.reference.Value)
		}
		if len(r.Problems) == problemCount {
			r.Rows = append(r.Rows, Row{Number: current.number, Output: ledger.Output{Recipient: account, Amount: value}, Reference: current.reference.Value})
			r.Total += value
		}
	}
}
