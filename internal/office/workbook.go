package office

import (
	"errors"
	"io"
	"regexp"
	"strconv"

	"github.com/xuri/excelize/v2"
)

// maxNumberLength is the most digits that a spreadsheet keeps exactly.
const maxNumberLength = 15

var numberColumn = regexp.MustCompile(`^(amount.*|balance|opening|issued|redeemed|closing|row|.*height|.*_rows|.*_total)$`)

// workbookOutput is a sheet.RowOutput that writes XLSX. Only a report's own figures become numbers, so a spreadsheet
// shows a reference such as 007 or 1-2 as it was typed.
type workbookOutput struct {
	io.Writer
	file     *excelize.File
	stream   *excelize.StreamWriter
	isNumber []bool // by column
	rowCount int
	err      error
}

func newWorkbookOutput(output io.Writer) *workbookOutput {
	w := &workbookOutput{Writer: output, file: excelize.NewFile()}
	w.stream, w.err = w.file.NewStreamWriter(w.file.GetSheetName(0))
	return w
}

func (w *workbookOutput) WriteRow(cells []string) {
	if w.rowCount++; w.rowCount == 1 && isReportHeader(cells) {
		for _, name := range cells {
			w.isNumber = append(w.isNumber, numberColumn.MatchString(name))
		}
	}
	values := make([]any, len(cells))
	for index, cell := range cells {
		if cell != "" {
			values[index] = cell
		}
		if index < len(w.isNumber) && w.isNumber[index] && len(cell) <= maxNumberLength {
			if number, err := strconv.ParseFloat(cell, 64); err == nil {
				values[index] = number
			}
		}
	}
	if w.err == nil && w.rowCount > excelize.TotalRows {
		w.err = errors.New("the report has more rows than a worksheet holds; write it as CSV")
	} else if w.err == nil {
		w.err = w.stream.SetRow("A"+strconv.Itoa(w.rowCount), values)
	}
}

func (w *workbookOutput) Flush() error {
	if w.err == nil {
		w.err = w.stream.Flush()
	}
	if w.err == nil {
		w.err = w.file.Write(w.Writer)
	}
	return errors.Join(w.err, w.file.Close())
}
