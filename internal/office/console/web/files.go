package web

import (
	"bytes"
	"errors"
	"io"
	"mime"
	"net/http"

	"github.com/bilvana/mixledger/internal/office"
)

// readUpload returns the name and the contents of the form's field "file". The name is empty if there is none.
func (c *call) readUpload() (name string, data []byte, _ error) {
	file, header, err := c.request.FormFile("file")
	if errors.Is(err, http.ErrMissingFile) || errors.Is(err, http.ErrNotMultipart) {
		return "", nil, nil
	} else if err != nil {
		return "", nil, err
	}
	defer file.Close()
	data, err = io.ReadAll(file)
	return header.Filename, data, err
}

// sendTable responds with what write passes to a sheet.Writer, as XLSX unless the query has format=csv.
func (c *call) sendTable(name string, write func(io.Writer) error) error {
	var body bytes.Buffer
	output, extension := office.NewWorkbookOutput(&body), ".xlsx"
	if c.getField("format") == "csv" {
		output, extension = &body, ".csv"
	}
	if err := write(output); err != nil {
		return err
	}
	c.writer.Header().Set("Content-Type", "application/octet-stream")
	c.writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name + extension}))
	_, _ = body.WriteTo(c.writer) // The browser has gone.
	return nil
}
