package web

import (
	"cmp"
	"errors"
	"io"
	"net/http"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// readUpload returns the name and the contents of the form's field "file". The name is empty if there is none.
func (c *call) readUpload() (name string, data []byte, _ error) {
	if c.upload != nil {
		return c.upload.FileName, c.upload.contents, nil
	}
	file, header, err := c.request.FormFile("file")
	if errors.Is(err, http.ErrMissingFile) || errors.Is(err, http.ErrNotMultipart) {
		return "", nil, nil
	} else if err != nil {
		return "", nil, err
	}
	defer file.Close()
	data = make([]byte, header.Size)
	_, err = io.ReadFull(file, data)
	return header.Filename, data, err
}

func (c *call) getListOptions() payout.Options {
	return payout.Options{
		Currency: c.currency, IsForm: true, Worksheet: c.getField("worksheet"), Encoding: c.getField("encoding"), Ignored: c.request.PostForm["ignore"],
		AccountColumn: c.getField("account_column"), AmountColumn: c.getField("amount_column"), ReferenceColumn: c.getField("reference_column"),
		Separator: amount.ParseSeparator(c.getField("separator")),
	}
}

// readStatedList returns the form's payout file, and an error unless that is valid and has the stated figures. The list is never nil.
func (c *call) readStatedList() (list *payout.List, contents []byte, err error) {
	if _, contents, err = c.readUpload(); err == nil {
		list, err = payout.ReadList(contents, c.getListOptions())
	}
	if err != nil {
		return new(payout.List), nil, err
	}
	statement, err := payout.ParseStatement(c.currency, c.getField("rows"), c.getField("total"))
	return list, contents, cmp.Or(list.Validate(), err, statement.Check(list.ListOutputs()))
}

func (c *call) sendTable(name string, write func(io.Writer) error) error {
	return page.SendTable(c.writer, c.request, name, write)
}
