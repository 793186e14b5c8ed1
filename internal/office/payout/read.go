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

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

const (
	maxCellSize = 256
	minRowSize  = len("100008,1\n")
)

// record holds the three mapped cells of a row.
type record struct {
	number                     int
	account, amount, reference sheet.Cell
	unitProblem                string
	cancellation               error // of sheet.Row.CheckCancellation
}

type listReader struct {
	List
	options Options
	layout  *layout
	records []record
	// trailingRows holds the rows since the last account number, without their blank cells.
	trailingRows []sheet.Row
	// outsideTextSize counts the bytes of the text outside the table.
	outsideTextSize int

	units  unitFinder
	marks  markFinder
	commas commaEvidence
	// acceptsThreeDecimals lets 1,250 be 1.25.
	acceptsThreeDecimals bool
	firstRows            map[uint32]int // by account
}

// ReadList parses a CSV or XLSX file. An error concerns the whole file, and may be a *ChoiceError; bad rows are in List.Problems.
func ReadList(data []byte, options Options) (*List, error) {
	if len(data) > MaxFileSize {
		return nil, errFileTooLarge
	}
	tables, err := sheet.ListTables(data, options.Encoding)
	if err != nil {
		return nil, err
	}
	reader := listReader{options: options}
	if tables, err = reader.selectWorksheet(tables); err != nil {
		return nil, err
	}
	if reader.layout, err = findLayout(tables, options); err != nil {
		return nil, err
	}
	reader.Source, reader.units = reader.layout.source, newUnitFinder(reader.layout, options)
	reader.quoteWorksheetName()
	if reader.layout.table.ExceedsRowCount(reader.layout.headerRow, MaxRowCount) {
		return nil, errTooManyRows
	}
	// For a CSV file the line count bounds the records. Growing the slice took 40% of the time of reading a file.
	capacity := min(bytes.Count(data, []byte("\n"))+1, len(data)/minRowSize, MaxRowCount)
	reader.records, reader.marks = make([]record, 0, capacity), newMarkFinder(reader.layout, capacity)
	if err := reader.collectRecords(); err != nil {
		return nil, err
	}
	if err := cmp.Or(reader.checkComments(), reader.noteUnreadMarks()); err != nil {
		return nil, err
	}
	reader.checkMergedRanges()
	reader.checkConditionalFormats()
	reader.parseRecords()
	if len(reader.Rows) == 0 && len(reader.Problems) == 0 {
		return nil, errors.New("the file has no rows below its header")
	}
	slices.SortStableFunc(reader.Problems, func(a, b Problem) int { return cmp.Compare(a.Row, b.Row) })
	list := reader.List // A copy, so that the result does not retain the file.
	return &list, nil
}

func (r *listReader) addProblem(row int, format string, arguments ...any) {
	r.Problems = append(r.Problems, Problem{Row: row, Message: fmt.Sprintf(format, arguments...)})
}

func (r *listReader) addNotice(format string, arguments ...any) {
	r.Notices = append(r.Notices, fmt.Sprintf(format, arguments...))
}

func isBlank(cell sheet.Cell) bool {
	return cell.Value == "" || (cell.Value[0] <= ' ' || cell.Value[0] > unicode.MaxASCII) && amount.NormalizeDigits(cell.Value) == ""
}

func hasValue(cells []sheet.Cell) bool {
	return slices.ContainsFunc(cells, func(cell sheet.Cell) bool { return !isBlank(cell) })
}

// mayHoldOtherRows reports whether a stray quote may have joined later lines of a CSV file to row.
func mayHoldOtherRows(row sheet.Row, delimiter rune) bool {
	return row.Err != nil && strings.ContainsAny(strings.TrimSpace(string(row.Source)), "\r\n") || hasQuotedPayment(row, delimiter)
}

// hasQuotedPayment reports whether a CSV cell of several lines has a line with an account and an amount. Two stray
// quotes are valid CSV, and turn the rows between them into one cell.
func hasQuotedPayment(row sheet.Row, delimiter rune) bool {
	for _, cell := range row.Cells {
		if delimiter == 0 || !strings.Contains(cell.Value, "\n") {
			continue
		}
		for line := range strings.Lines(cell.Value) {
			accountCount, numberCount := 0, 0
			for field := range strings.SplitSeq(line, string(delimiter)) {
				if len(field) > maxCellSize || !mayBeAmount(sheet.Cell{Value: field}) {
					continue
				}
				if _, err := identifier.ParseAccount(field); err == nil {
					accountCount++
				}
				numberCount++
			}
			if accountCount > 0 && numberCount > 1 {
				return true
			}
		}
	}
	return false
}

func (r *listReader) collectRecords() error {
	layout := r.layout
	alternatives := r.listAlternativeAmountColumns()
	hasWindows1252 := false
	for row, err := range layout.table.Rows {
		if err != nil {
			return err
		}
		if r.options.EditRow != nil && row.Number > layout.headerRow && !mayHoldOtherRows(row, layout.table.Delimiter) {
			row = r.options.EditRow(row, layout.account, layout.amount)
		}
		current := record{number: row.Number, account: row.GetCell(layout.account), amount: row.GetCell(layout.amount), reference: row.GetCell(layout.reference)}
		switch {
		case row.Number < layout.headerRow && hasAccount(current.account) && mayBeAmount(current.amount):
			r.addProblem(row.Number, "a payment is above the header in row %d; move or delete it", layout.headerRow)
		case row.Number < layout.headerRow:
			r.quoteOutsideRow(row)
		case row.Number == layout.headerRow:
		case row.Err != nil:
			r.addProblem(row.Number, "%v; enclose the cell in quotes and double the quotes inside it", row.Err)
		case !hasValue(row.Cells):
		case row.Number == layout.headerRow+1 && r.isUnitRow(row):
			r.units.headerUnits = append(r.units.headerUnits, strings.TrimSpace(current.amount.Value))
			r.quoteOutsideRow(row)
		case hasQuotedPayment(row, layout.table.Delimiter):
			r.addProblem(row.Number, "a quoted cell spans several lines and contains a payment; remove the stray quotes, such as ditto marks")
		case strings.EqualFold(strings.Trim(current.account.Value, " \ufeff"), layout.names[layout.account]) && strings.EqualFold(strings.TrimSpace(current.amount.Value), layout.names[layout.amount]):
			// The header is repeated where two files were concatenated.
		case layout.table.Delimiter != 0 && hasValue(row.Cells[min(len(layout.names), len(row.Cells)):]):
			r.addProblem(row.Number, "%d cells, but the header has %d; enclose a value that contains %q in quotes", len(row.Cells), len(layout.names), layout.table.Delimiter)
		case max(len(current.account.Value), len(current.amount.Value), len(current.reference.Value)) > maxCellSize:
			r.addProblem(row.Number, "account, amount or reference is longer than %d bytes", maxCellSize)
		default:
			isPayment := isPaymentRow(row, layout)
			if isPayment {
				current.unitProblem = r.checkUnits(row)
				if err := r.checkAlternativeAmounts(row, alternatives); err != nil {
					return err
				}
				r.collectMarks(row)
			}
			current.cancellation = row.CheckCancellation()
			r.collectCommaEvidence(row)
			r.collectTrailingRow(row, isPayment)
			// Fields of a CSV record share one allocation with the ignored columns.
			current.reference.Value = strings.Clone(strings.TrimSpace(current.reference.Value))
			r.records, hasWindows1252 = append(r.records, current), hasWindows1252 || current.reference.IsWindows1252
		}
		if len(r.records)+len(r.Problems) > MaxRowCount {
			return errTooManyRows
		}
	}
	if hasWindows1252 {
		r.addNotice("references that are not UTF-8 are read as Windows-1252%s", r.options.selectRemedy("; for another encoding pass --encoding", ""))
	}
	return nil
}

func (r *listReader) parseAmount(cell sheet.Cell) (uint64, error) {
	switch cell.Kind {
	case sheet.Invalid:
		return 0, fmt.Errorf("amount is %s", cell.Value)
	case sheet.Number:
		return r.options.Currency.Parse(cell.Value, amount.Point)
	case sheet.Text:
	}
	value, err := r.options.Currency.Parse(cell.Value, r.options.Separator)
	if err == nil && r.mayBeThousands(cell.Value) {
		return 0, fmt.Errorf("amount %q is ambiguous: %q is the file's decimal separator, but here it has three digits after it, like a thousands separator; "+
			"write the amount without one, with at most %d decimals", cell.Value, rune(r.options.Separator), r.options.Currency.Decimals)
	}
	if errors.Is(err, amount.ErrAmbiguous) {
		err = fmt.Errorf("%w; remove it, or select the decimal separator%s", err, r.options.selectRemedy(" (--decimal-separator)", ""))
	}
	return value, err
}

func (r *listReader) parseRecords() {
	r.checkCommas()
	r.quoteEmptyColumns()
	r.describeUnits()
	r.listAmbiguities()
	footer := r.findFooter()
	payments := r.records[:len(r.records)-len(footer)]
	r.inferSeparator(payments)
	r.Rows, r.firstRows = make([]Row, 0, len(payments)), make(map[uint32]int, len(payments))
	for _, current := range payments {
		r.parseRecord(current)
	}
	r.checkRepeatedAccounts()
	r.checkFooter(footer)
}

// misdecodedWord matches what another script becomes in Windows-1252: a word without an ASCII letter, or an unassigned byte.
var misdecodedWord = regexp.MustCompile(`(^|[ -@_])[^ -~]{2,}($|[ -@_])|[\x{80}-\x{9f}\x{fffd}]`)

func (r *listReader) parseRecord(current record) {
	problemCount := len(r.Problems)
	account, err := identifier.ParseAccount(current.account.Value)
	firstRow, isDuplicate := r.firstRows[account]
	switch {
	case current.account.Kind == sheet.Invalid:
		r.addProblem(current.number, "account is %s", current.account.Value)
	case err != nil:
		r.addProblem(current.number, "%v", err)
	case isDuplicate && !r.options.AllowsRepeatedAccounts:
		r.addProblem(current.number, "account %s is also in row %d; a payout pays each account once", ledger.FormatAccount(account), firstRow)
	default:
		r.firstRows[account] = current.number
	}
	value, err := r.parseAmount(current.amount)
	switch {
	case current.unitProblem != "":
		r.addProblem(current.number, "%s", current.unitProblem)
	case err != nil:
		r.addProblem(current.number, "%v", err)
	case value > ledger.MaxAmount-r.Total:
		r.addProblem(current.number, "amount %q takes the total past the limit of %s", current.amount.Value, r.options.Currency.Format(ledger.MaxAmount))
	}
	if current.account.HasTextEffect || current.amount.HasTextEffect {
		r.addProblem(current.number, "account or amount is struck through, or has a superscript or subscript; "+
			"delete the row, or remove that format to pay it")
	} else if current.cancellation != nil {
		r.addProblem(current.number, "%v to pay it", current.cancellation)
	}
	if current.reference.IsWindows1252 && misdecodedWord.MatchString(current.reference.Value) {
		r.addProblem(current.number, "reference is neither UTF-8 nor Windows-1252; save the file as CSV UTF-8%s", r.options.selectRemedy(", or pass --encoding", ""))
	}
	if current.reference.Kind == sheet.Invalid {
		r.addProblem(current.number, "reference is %s; format the column as text", current.reference.Value)
	} else if current.reference.Kind == sheet.Number && r.options.IsTextReference {
		r.addProblem(current.number, "%s is stored as a number, which can lose digits; format the column as text, and enter it again", r.options.ReferenceColumn)
	}
	if len(r.Problems) == problemCount {
		r.Rows = append(r.Rows, Row{Number: current.number, Output: ledger.Output{Recipient: account, Amount: value}, Reference: r.formatReference(current)})
		r.Total += value
	}
}

// formatReference returns the reference of current as its cell shows it.
func (r *listReader) formatReference(current record) string {
	text, _ := current.reference.FormatText() // The cell is not Invalid.
	if text = strings.TrimSpace(text); text != current.reference.Value && r.options.OnFormattedReference != nil {
		r.options.OnFormattedReference(current.number, current.reference.Value)
	}
	return text
}
