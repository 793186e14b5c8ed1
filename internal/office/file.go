package office

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/office/sheet"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// maxReportSize exceeds the report of the largest payout.
const maxReportSize = 1_000_000_000

var reportHeader = regexp.MustCompile("^(row,account,amount,reference,status|first_height,last_height|height,time,kind|account,amount_before|account,balance|payout,id),")

func isReportHeader(cells []string) bool { return reportHeader.MatchString(strings.Join(cells, ",")) }

// reportColumns holds the name of every column of every report.
var reportColumns = strings.Fields(`account amount amount_after amount_before approved_rows approved_total approvers balance closing
	currency first_height from height id issued kind last_height opening paid_rows paid_total payer payers payout reason redeemed
	reference reversed_rows reversed_total row status time to transaction funded_by`)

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
	return !slices.ContainsFunc(header, func(name string) bool { return !slices.Contains(reportColumns, name) })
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
			output = newWorkbookOutput(output)
		}
		return write(output)
	})
}
