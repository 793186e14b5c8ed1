package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/bilvana/mixledger/internal/base/textfile"
)

// maxLineSize bounds the cell slices that one line can allocate.
const maxLineSize = 1 << 20

// DecodeText returns data as UTF-8 without a byte-order mark. UTF-8 input is not copied.
func DecodeText(data []byte, encodingName string) ([]byte, error) {
	if encodingName == "" {
		return textfile.Decode(data), nil
	}
	named, err := htmlindex.Get(encodingName)
	if err != nil {
		return nil, fmt.Errorf("encoding %q: %w", encodingName, err)
	}
	if textfile.HasByteOrderMark(data) {
		return textfile.Decode(data), nil
	}
	return named.NewDecoder().Bytes(data)
}

func decodeField(field string) Cell {
	if utf8.ValidString(field) {
		return Cell{Value: field}
	}
	decoded, _ := charmap.Windows1252.NewDecoder().String(field) // Every byte has a mapping.
	return Cell{Value: decoded, IsWindows1252: true}
}

func listDelimitedTables(data []byte, encodingName string) ([]Table, error) {
	text, err := DecodeText(data, encodingName)
	if err != nil {
		return nil, err
	}
	text = bytes.TrimRight(text, "\x00\x1a")
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("file is neither XLSX nor UTF-8 text; save it as CSV UTF-8, or name its encoding, such as utf-16le")
	}
	if bytes.IndexByte(text, '\r') >= 0 {
		text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	for line := range bytes.Lines(text) {
		if len(line) > maxLineSize {
			return nil, fmt.Errorf("file has a line of %d bytes; the limit is %d", len(line), maxLineSize)
		}
	}
	var tables []Table
	for _, delimiter := range ",;\t|،؛" {
		tables = append(tables, Table{Delimiter: delimiter, Rows: iterateRecords(text, delimiter), text: text})
	}
	return tables, nil
}

// ExceedsRowCount reports, without splitting rows into cells, whether more than limit rows below headerRow contain an
// ASCII digit. It is false for a worksheet, whose declared dimension includes empty rows.
func (t Table) ExceedsRowCount(headerRow, limit int) bool {
	if bytes.Count(t.text, []byte("\n")) < limit {
		return false
	}
	rowNumber, rowCount, isQuoted := 0, 0, false
	for line := range bytes.Lines(t.text) {
		if !isQuoted {
			if rowNumber++; rowNumber > headerRow && bytes.ContainsAny(line, "0123456789") {
				rowCount++
			}
		}
		if rowCount > limit {
			return true
		}
		isQuoted = isQuoted != (bytes.Count(line, []byte(`"`))%2 == 1)
	}
	return false
}

// iterateRecords keeps quoting strict: with lazy quotes, one unclosed quote would silently absorb the rows after it.
func iterateRecords(text []byte, delimiter rune) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		reader := csv.NewReader(bytes.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
		reader.TrimLeadingSpace = delimiter != '\t'
		var cells []Cell
		embeddedLineCount := 0
		for {
			start := reader.InputOffset()
			record, err := reader.Read()
			var row Row
			var parseError *csv.ParseError
			switch {
			case errors.As(err, &parseError):
				row = Row{Number: parseError.StartLine - embeddedLineCount, Source: text[start:reader.InputOffset()], Err: parseError.Err}
			case err != nil: // The source is in memory, so this is io.EOF.
				return
			case len(record) > maxColumnCount:
				yield(Row{}, fmt.Errorf("a row has %d cells; the limit is %d", len(record), maxColumnCount))
				return
			default:
				line, _ := reader.FieldPos(0)
				row.Number = line - embeddedLineCount
				cells = cells[:0]
				for _, field := range record {
					cells = append(cells, decodeField(field))
					embeddedLineCount += strings.Count(field, "\n")
				}
				row.Cells, row.Source = cells, text[start:reader.InputOffset()]
			}
			if !yield(row, nil) {
				return
			}
		}
	}
}

// RowOutput is an output with a format of its own. A Writer passes it the rows unchanged, and writes no CSV.
type RowOutput interface {
	io.Writer
	WriteRow(cells []string)
	Flush() error
}

// Writer writes UTF-8 CSV in which no cell is evaluated as a formula.
type Writer struct {
	writer *csv.Writer
	rows   RowOutput
}

// NewWriter writes the byte-order mark by which Excel recognises UTF-8, and the header.
func NewWriter(output io.Writer, header ...string) (*Writer, error) {
	if rows, hasFormat := output.(RowOutput); hasFormat {
		rows.WriteRow(header)
		return &Writer{rows: rows}, nil
	}
	if _, err := io.WriteString(output, "\ufeff"); err != nil {
		return nil, err
	}
	writer := &Writer{writer: csv.NewWriter(output)}
	writer.WriteRow(header...)
	return writer, nil
}

// WriteRow buffers one row. Flush reports any write error.
func (w *Writer) WriteRow(cells ...string) {
	if w.rows != nil {
		w.rows.WriteRow(cells)
		return
	}
	escaped := make([]string, len(cells))
	for index, cell := range cells {
		escaped[index] = escapeFormula(cell)
	}
	_ = w.writer.Write(escaped) // csv.Writer keeps the error for Flush.
}

// Flush writes the buffered rows and returns the first write error.
func (w *Writer) Flush() error {
	if w.rows != nil {
		return w.rows.Flush()
	}
	w.writer.Flush()
	return w.writer.Error()
}

// escapeFormula puts an apostrophe before a formula character at the start of cell, and also after a semicolon, tab
// or line break, where a spreadsheet with another list separator would start a new cell.
func escapeFormula(cell string) string {
	const formulaCharacters = "=+-@＝＋－＠"
	// ContainsAny is much slower with a set that is not ASCII. Every full-width form starts with the byte 0xef.
	if !strings.ContainsAny(cell, "=+-@") && strings.IndexByte(cell, 0xef) < 0 {
		return cell
	}
	var escaped strings.Builder
	atCellStart := true
	for _, character := range cell {
		if atCellStart && strings.ContainsRune(formulaCharacters, character) {
			escaped.WriteByte('\'')
		}
		escaped.WriteRune(character)
		atCellStart = strings.ContainsRune(";\t\r\n", character) || atCellStart && (character == ' ' || character == '"')
	}
	return escaped.String()
}
