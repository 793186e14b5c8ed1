package sheet

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"encoding/xml"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
)

// These limits are Excel's.
const (
	maxWorksheetRows  = 1 << 20
	maxCellUTF16Units = 32767
)

const (
	packageNamespace      = "http://schemas.openxmlformats.org/package/2006/"
	relationshipNamespace = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
	spreadsheetNamespace  = "http://schemas.openxmlformats.org/spreadsheetml/2006/main"
	spreadsheetMediaType  = "application/vnd.openxmlformats-officedocument.spreadsheetml."
	relationshipsFormat   = `<Relationships xmlns="` + packageNamespace + `relationships">` +
		`<Relationship Id="rId1" Type="` + relationshipNamespace + `/%s" Target="%s"/></Relationships>`
)

// workbookParts are the entries of a workbook with one worksheet. The rows continue the last entry.
var workbookParts = []struct{ name, contents string }{
	{"[Content_Types].xml", `<Types xmlns="` + packageNamespace + `content-types">` +
		`<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
		`<Default Extension="xml" ContentType="application/xml"/>` +
		`<Override PartName="/xl/workbook.xml" ContentType="` + spreadsheetMediaType + `sheet.main+xml"/>` +
		`<Override PartName="/xl/worksheets/sheet1.xml" ContentType="` + spreadsheetMediaType + `worksheet+xml"/>` +
		`</Types>`},
	{"_rels/.rels", fmt.Sprintf(relationshipsFormat, "officeDocument", "xl/workbook.xml")},
	{"xl/_rels/workbook.xml.rels", fmt.Sprintf(relationshipsFormat, "worksheet", "worksheets/sheet1.xml")},
	{"xl/workbook.xml", `<workbook xmlns="` + spreadsheetNamespace + `" xmlns:r="` + relationshipNamespace + `">` +
		`<sheets><sheet name="Sheet1" sheetId="1" r:id="rId1"/></sheets></workbook>`},
	{"xl/worksheets/sheet1.xml", `<worksheet xmlns="` + spreadsheetNamespace + `"><sheetData>`},
}

var (
	decimalNumber = regexp.MustCompile(`^-?[0-9]+(\.[0-9]+)?$`)
	// escapedTextPrefix starts _xHHHH_, which a spreadsheet reads as the character U+HHHH. It omits the final
	// underscore, which can start the next match.
	escapedTextPrefix = regexp.MustCompile(`_x[0-9A-Fa-f]{4}`)
)

// WorkbookWriter streams one worksheet as XLSX, in constant memory and without a temporary file.
// journal/payout-files.md compares it with excelize.
type WorkbookWriter struct {
	archive   *zip.Writer
	worksheet io.Writer
	row       bytes.Buffer
	rowCount  int
	err       error
}

// NewWorkbookWriter starts a workbook in output. Close reports any error.
func NewWorkbookWriter(output io.Writer) *WorkbookWriter {
	w := &WorkbookWriter{archive: zip.NewWriter(output)}
	w.archive.RegisterCompressor(zip.Deflate, func(entry io.Writer) (io.WriteCloser, error) {
		return flate.NewWriter(entry, flate.BestSpeed)
	})
	for _, part := range workbookParts {
		if w.err == nil {
			w.worksheet, w.err = w.archive.Create(part.name)
		}
		w.write([]byte(xml.Header + part.contents))
	}
	return w
}

// WriteRow appends a row. A cell is text, unless it is a decimal number and isNumber accepts its column.
func (w *WorkbookWriter) WriteRow(cells []string, isNumber func(column int) bool) {
	w.rowCount++
	if w.err == nil && w.rowCount > maxWorksheetRows {
		w.err = fmt.Errorf("the report exceeds a worksheet's %d rows; write it as CSV", maxWorksheetRows)
	}
	rowNumber := strconv.Itoa(w.rowCount)
	w.row.Reset()
	w.appendMarkup(`<row r="`, rowNumber, `">`)
	for column, cell := range cells {
		if cell == "" {
			continue
		}
		w.appendMarkup(`<c r="`, FormatColumn(column), rowNumber)
		if isNumber(column) && decimalNumber.MatchString(cell) {
			w.appendMarkup(`"><v>`, cell, `</v></c>`)
		} else {
			w.appendMarkup(`" t="inlineStr"><is><t xml:space="preserve">`)
			w.appendText(cell)
			w.appendMarkup(`</t></is></c>`)
		}
	}
	w.appendMarkup(`</row>`)
	w.write(w.row.Bytes())
}

// Close completes the workbook, and returns the first error.
func (w *WorkbookWriter) Close() error {
	w.write([]byte(`</sheetData></worksheet>`))
	if w.err != nil {
		return w.err
	}
	return w.archive.Close()
}

func (w *WorkbookWriter) write(data []byte) {
	if w.err == nil {
		_, w.err = w.worksheet.Write(data)
	}
}

func (w *WorkbookWriter) appendMarkup(parts ...string) {
	for _, part := range parts {
		w.row.WriteString(part)
	}
}

// appendText escapes text, and truncates it to what a cell holds.
func (w *WorkbookWriter) appendText(text string) {
	if len(text) > maxCellUTF16Units {
		units := utf16.Encode([]rune(text))
		text = string(utf16.Decode(units[:min(len(units), maxCellUTF16Units)]))
	}
	if !strings.ContainsFunc(text, mayNeedEscape) {
		w.row.WriteString(text)
		return
	}
	_ = xml.EscapeText(&w.row, []byte(escapedTextPrefix.ReplaceAllString(text, "_x005F$0"))) // A Buffer never fails.
}

func mayNeedEscape(character rune) bool {
	return character < ' ' || character > '~' || character == '<' || character == '>' || character == '&' ||
		character == '_'
}
