package office

import (
	"fmt"
	"io"
	"os"
	"regexp"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// WriteReport is vfs.ReplaceFile for a CSV report. It replaces only an earlier report, so that a mistyped argument cannot
// destroy a payout file or a key.
func WriteReport(path string, write func(io.Writer) error) error {
	if file, err := os.Open(path); err == nil {
		prefix := make([]byte, 64)
		size, _ := file.Read(prefix) // A read error leaves an empty prefix, which is refused below.
		if err := file.Close(); err != nil || !reportHeader.Match(prefix[:size]) {
			return fmt.Errorf("%s exists and is not a report; choose another file", path)
		}
	}
	return vfs.ReplaceFile(path, write)
}

var reportHeader = regexp.MustCompile("^\ufeff(row,account,amount,reference,status|first_height,last_height|height,time,kind|account,amount_before|account,balance|payout,id),")
