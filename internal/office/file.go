package office

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/office/sheet"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// maxReportSize exceeds the report of the largest payout.
const maxReportSize = 1_000_000_000

// reportHeader matches the whole header of each report, also as earlier releases wrote it.
var reportHeader = regexp.MustCompile("^(" + strings.Join([]string{
	"row,account,amount,reference,status,reason(,height,payer,transaction(,payout,approvers)?)?",
	"first_height,last_height,currency,opening,issued,redeemed,closing",
	"height,time,kind,from,to,amount,status,reason,transaction(,balance,payout,approvers(,payer)?)?",
	"account,amount_before,amount_after",
	"account,balance,currency",
	"payout,id,status,height,time,approved_rows,approved_total,paid_rows,paid_total,reversed_rows,reversed_total,payers,approvers(,funded_by,balance)?",
}, "|") + ")$")

func isReportHeader(cells []string) bool { return reportHeader.MatchString(strings.Join(cells, ",")) }

var errNoTable = errors.New("the file is not one table")

// readExistingTable returns the only table of a file that replaceTable can have written, or nil if path can be created.
func readExistingTable(path string) (*sheet.Table, error) {
	data, err := textfile.ReadFile(path, maxReportSize)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(path))
		return nil, err
	} else if err != nil {
		return nil, err
	}
	tables, err := sheet.ListTables(data, "")
	if err != nil || sheet.IsWorkbook(data) && len(tables) != 1 {
		return nil, errNoTable
	}
	return &tables[0], nil
}

func listValues(row sheet.Row) (values []string) {
	for _, cell := range row.Cells {
		values = append(values, cell.Value)
	}
	return values
}

// isReport reports whether table is a report to which nobody has added a column.
func isReport(table sheet.Table) bool {
	var header []string
	for row, err := range table.Rows {
		if header == nil {
			if header = listValues(row); !isReportHeader(header) {
				return false
			}
		}
		if err != nil || len(row.Cells) > len(header) {
			return false
		}
	}
	return true
}

// CheckReportPath returns an error if WriteReport would refuse path.
func CheckReportPath(path string) error {
	table, err := readExistingTable(path)
	if table != nil && !isReport(*table) || errors.Is(err, errNoTable) {
		return fmt.Errorf("%s exists and is not a report, or has added columns, so it is never replaced; choose another file", path)
	}
	return err
}

// WriteReport is vfs.ReplaceFile for what write passes to a sheet.Writer: XLSX if path has that extension, and otherwise
// CSV. It replaces only an earlier report, so that a mistyped argument cannot destroy a payout file or a key.
func WriteReport(path string, write func(io.Writer) error) error {
	if err := CheckReportPath(path); err != nil {
		return err
	}
	return replaceTable(path, write)
}

func replaceTable(path string, write func(io.Writer) error) error {
	return vfs.ReplaceFile(path, func(output io.Writer) error {
		if strings.EqualFold(filepath.Ext(path), ".xlsx") {
			output = NewWorkbookOutput(output)
		}
		return write(output)
	})
}
