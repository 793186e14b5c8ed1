package page

import (
	"bytes"
	"io"
	"mime"
	"net/http"

	"github.com/bilvana/mixledger/internal/office"
)

// Table is a file for a download.
type Table struct {
	fileName string
	body     bytes.Buffer
}

// BuildTable returns what write passes to a sheet.Writer, as XLSX unless the form of request has format=csv.
func BuildTable(request *http.Request, name string, write func(io.Writer) error) (*Table, error) {
	table := &Table{fileName: name + ".csv"}
	output := io.Writer(&table.body)
	if request.FormValue("format") != "csv" {
		output, table.fileName = office.NewWorkbookOutput(&table.body), name+".xlsx"
	}
	return table, write(output)
}

// Send responds with the table.
func (t *Table) Send(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": t.fileName}))
	_, _ = t.body.WriteTo(writer) // The browser has gone.
}

// SendTable responds with the result of BuildTable. After an error it has sent nothing.
func SendTable(writer http.ResponseWriter, request *http.Request, name string, write func(io.Writer) error) error {
	table, err := BuildTable(request, name, write)
	if err == nil {
		table.Send(writer)
	}
	return err
}
