// Package sheet streams the rows of a CSV or XLSX file and writes CSV that is safe to open in a spreadsheet.
package sheet

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
)

// MaxHeaderRow is the last row in which a header is searched; the rows above it are a title.
const MaxHeaderRow = 100

const xlsxMagic, xlsMagic = "PK\x03\x04", "\xd0\xcf\x11\xe0"

var (
	errHiddenRow = errors.New("the row is hidden or filtered out, so it may be cancelled; delete the row, or show it")
	errStruckRow = errors.New("a cell is struck through, so the row may be cancelled; delete the row, or remove that format")
)

// Kind is the type of a cell. Every CSV cell is Text.
type Kind uint8

// The cell types.
const (
	Text    Kind = iota
	Number       // Value is in plain decimal notation with a point, whatever the author's locale
	Invalid      // Value describes why the cell has no usable value, such as "a date"
)

// Cell is one value.
type Cell struct {
	Value string
	Kind  Kind
	// IsWindows1252 marks CSV text that was not valid UTF-8, and was decoded as Windows-1252.
	IsWindows1252 bool
	// HasTextEffect marks a cell that is struck through, or has characters that are struck, superscript or subscript.
	HasTextEffect bool
	// IsStruck marks a cell whose text effect includes a strike-through.
	IsStruck bool
	Colours  Colours
	// Label holds the distinct words and currency signs that the format of a Number shows beside it.
	Label string
	// display is the value as text, where Value is not that. For a Number it is a result of parseIntegerTemplate.
	display string
}

// Row is one row. Cells is valid only until the next row is read.
type Row struct {
	Number int // as a spreadsheet shows it, from 1
	Cells  []Cell
	Source []byte // CSV only: the row as written, with its quotes and delimiters
	Hidden bool
	// EmptyFills holds the fills of the cells without a value, which Cells omits or leaves zero. It is valid as long as Cells.
	EmptyFills []EmptyFill
	// HiddenColumns is indexed like Cells, and can be shorter.
	HiddenColumns []bool
	columnFills   []Colour
	Err           error // the row is malformed; later rows can still be read
}

// EmptyFill is the fill of a cell without a value. Column is an index like those of Row.Cells, or -1 for the row's own style.
type EmptyFill struct {
	Column int
	Fill   Colour
}

// GetCell returns the cell at index, or an empty one if index is out of range.
func (r Row) GetCell(index int) Cell {
	if index < 0 || index >= len(r.Cells) {
		return Cell{}
	}
	return r.Cells[index]
}

// CheckCancellation returns an error if the row's author may have cancelled it without deleting it.
func (r Row) CheckCancellation() error {
	switch {
	case r.Hidden:
		return errHiddenRow
	case slices.ContainsFunc(r.Cells, func(cell Cell) bool { return cell.IsStruck && strings.TrimSpace(cell.Value) != "" }):
		return errStruckRow
	}
	return nil
}

// IsColumnHidden reports whether a spreadsheet hides the column at index.
func (r Row) IsColumnHidden(index int) bool {
	return index < len(r.HiddenColumns) && r.HiddenColumns[index]
}

// GetColumnFill returns the fill that the whole column at index has.
func (r Row) GetColumnFill(index int) Colour { return getOrZero(r.columnFills, index) }

// FormatColumn returns the letters of the column at index: A, B, ... Z, AA.
func FormatColumn(index int) string {
	if index < 0 {
		return ""
	}
	return FormatColumn(index/26-1) + string(rune('A'+index%26))
}

// Table is one possible reading of a file: a worksheet, or the text split at one delimiter. A hidden worksheet has no
// rows, since its author does not see them.
type Table struct {
	Name           string                // worksheet name; empty for CSV
	Hidden, Active bool                  // Active marks the worksheet that a spreadsheet opens
	Delimiter      rune                  // 0 for a worksheet
	Rows           iter.Seq2[Row, error] // can be iterated more than once; an error ends the iteration
	text           []byte                // CSV only
	// ListCommentedRows returns the row number of each comment. It is nil for CSV.
	ListCommentedRows func() ([]int, error)
	// HasTextBox reports whether a drawing on the worksheet has text. It is nil for CSV.
	HasTextBox func() (bool, error)
	ranges     *worksheetRanges // worksheet only
}

type worksheetRanges struct {
	merged, conditionallyStruck []Range
	hasConditionalFormat        bool
}

// Range is a rectangle of cells. It includes both ends, and has row numbers and column indexes like Row.
type Range struct{ FirstRow, LastRow, FirstColumn, LastColumn int }

// ListMergedRanges returns the ranges that show only their first cell; the others can still have values. A worksheet
// stores them after its rows, so the result is complete only after a whole iteration of Rows.
func (t Table) ListMergedRanges() []Range {
	if t.ranges == nil {
		return nil
	}
	return t.ranges.merged
}

// ListConditionallyStruckRanges returns the ranges that a conditional format can strike through. Its condition is not
// evaluated. Like ListMergedRanges, it needs a whole iteration of Rows.
func (t Table) ListConditionallyStruckRanges() []Range {
	if t.ranges == nil {
		return nil
	}
	return t.ranges.conditionallyStruck
}

// HasConditionalFormat reports whether a condition can change the look of any cell. It needs a whole iteration of Rows.
func (t Table) HasConditionalFormat() bool { return t.ranges != nil && t.ranges.hasConditionalFormat }

// IsWorkbook reports whether data starts like an XLSX or XLS file.
func IsWorkbook(data []byte) bool {
	return bytes.HasPrefix(data, []byte(xlsxMagic)) || bytes.HasPrefix(data, []byte(xlsMagic))
}

// ListTables returns the possible readings of data, which is recognised by its contents. encodingName applies to
// text without a byte-order mark; empty means UTF-8, and Windows-1252 for a cell that is not valid UTF-8.
func ListTables(data []byte, encodingName string) ([]Table, error) {
	switch {
	case bytes.HasPrefix(data, []byte(xlsxMagic)):
		tables, err := listWorksheets(data)
		if err != nil && !errors.Is(err, errBudgetExceeded) {
			err = fmt.Errorf("file is not a readable XLSX workbook: %w", err)
		}
		return tables, err
	case bytes.HasPrefix(data, []byte(xlsMagic)):
		return nil, errors.New("file is an XLS or password-protected workbook; save it as XLSX or CSV without a password")
	}
	return listDelimitedTables(data, encodingName)
}
