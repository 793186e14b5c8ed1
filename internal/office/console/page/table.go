package page

import (
	"bytes"
	"io"
	"mime"
	"net/http"

	"github.com/bilvana/mixledger/internal/office"
)

// SendTable responds with a download of what write passes to a sheet.Writer, as XLSX unless the form has format=csv.
// After an error it has sent nothing.
func SendTable(writer http.ResponseWriter, request *http.Request, name string, write func(io.Writer) error) error {
	var body bytes.Buffer
	output, extension := io.Writer(&body), ".csv"
	if request.FormValue("format") != "csv" {
		output, extension = office.NewWorkbookOutput(&body), ".xlsx"
	}
	if err := write(output); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name + extension}))
	_, _ = body.WriteTo(writer) // The browser has gone.
	return nil
}
