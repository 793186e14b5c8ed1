package office

import (
	"io"
	"regexp"

	"github.com/bilvana/mixledger/internal/office/sheet"
)

// maxNumberLength is the most digits that a spreadsheet keeps exactly.
const maxNumberLength = 15

var numberColumn = regexp.MustCompile(
	`^(amount.*|balance|opening|issued|redeemed|closing|row|.*height|.*_rows|.*_total)$`)

// workbookOutput is a sheet.RowOutput that writes XLSX. Only a report's own figures become numbers, so a spreadsheet
// shows a reference such as 007 or 1-2 as it was typed.
type workbookOutput struct {
	io.Writer
	workbook  *sheet.WorkbookWriter
	hasHeader bool
	isNumber  []bool // by column
}

// NewWorkbookOutput returns a writer that makes a sheet.Writer write XLSX to output.
func NewWorkbookOutput(output io.Writer) io.Writer {
	return &workbookOutput{Writer: output, workbook: sheet.NewWorkbookWriter(output)}
}

func (w *workbookOutput) WriteRow(cells []string) {
	if !w.hasHeader && isReportHeader(cells) {
		for _, name := range cells {
			w.isNumber = append(w.isNumber, numberColumn.MatchString(name))
		}
	}
	w.hasHeader = true
	w.workbook.WriteRow(cells, func(column int) bool {
		return column < len(w.isNumber) && w.isNumber[column] && len(cells[column]) <= maxNumberLength
	})
}

func (w *workbookOutput) Flush() error { return w.workbook.Close() }
