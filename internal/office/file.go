package office

import (
	"bytes"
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

var reportHeader = regexp.MustCompile("^(row,account,amount,reference,status|first_height,last_height|height,time,kind|account,amount_before|account,balance|payout,id),")

func isReportHeader(cells []string) bool { return reportHeader.MatchString(strings.Join(cells, ",")) }

// CheckReportPath returns an error if WriteReport would refuse path.
func CheckReportPath(path string) error {
	data, err := textfile.ReadFile(path, maxReportSize)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(filepath.Dir(path))
		return err
	} else if err != nil {
		return err
	}
	if text, isMarked := bytes.CutPrefix(data, []byte("\ufeff")); isMarked && reportHeader.Match(text) {
		return nil
	}
	if tables, _ := sheet.ListTables(data, ""); len(tables) == 1 { // An unreadable file has none.
		for row := range tables[0].Rows {
			var cells []string
			for _, cell := range row.Cells {
				cells = append(cells, cell.Value)
			}
			if isReportHeader(cells) {
				return nil
			}
			break
		}
	}
	return fmt.Errorf("%s exists and is not a report, so it is never replaced; choose another file", path)
}

// WriteReport is vfs.ReplaceFile for what write passes to a sheet.Writer: XLSX if path has that extension, and otherwise
// CSV. It replaces only an earlier report, so that a mistyped argument cannot destroy a payout file or a key.
func WriteReport(path string, write func(io.Writer) error) error {
	if err := CheckReportPath(path); err != nil {
		return err
	}
	return vfs.ReplaceFile(path, func(output io.Writer) error {
		if strings.EqualFold(filepath.Ext(path), ".xlsx") {
			output = newWorkbookOutput(output)
		}
		return write(output)
	})
}
