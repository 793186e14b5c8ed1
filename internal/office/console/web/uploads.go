package web

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// A file that would take over a second is stored, and a job then passes it to the form's handler. The transaction that
// stores the file's rows also answers the upload, so a restart neither loses nor repeats it.

const (
	// maxDirectSize is the size of about 100,000 rows as CSV.
	maxDirectSize = 3 << 20
	// workbookCost is roughly how much longer a byte of XLSX takes to read than one of CSV.
	workbookCost = 4
)

// storedUpload is the state of a call that a job makes.
type storedUpload struct {
	records.Upload
	contents       []byte
	reportProgress func(stage string, doneCount, totalCount int)
}

// deferLargeFile returns handle for a small file, and for a large one starts a job.
func deferLargeFile(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if c.upload != nil {
			return handle(c)
		}
		fileName, contents, err := c.readUpload()
		cost := len(contents)
		if bytes.HasPrefix(contents, []byte("PK")) {
			cost *= workbookCost
		}
		if err != nil || cost <= maxDirectSize {
			return handle(c)
		}
		return c.startJob(func(tx *records.Tx) (int64, error) {
			path := c.request.URL.Path
			id, err := tx.AddUpload(records.Upload{UserName: c.user.Name, FileName: fileName, Path: path, Fields: c.request.PostForm.Encode()}, contents)
			if err != nil {
				return 0, err
			}
			return tx.AddJob(records.Subject(fmt.Sprintf("%s/%d/upload", getSectionPath(path), id)), records.JobProcessUpload, id)
		})
	}
}

// getSectionPath returns the first segment of path, such as /payouts.
func getSectionPath(path string) string {
	section, _, _ := strings.Cut(path[1:], "/")
	return "/" + section
}

// reportStage shows which of the two stages of a stored upload is under way.
func (c *call) reportStage(stage string, number int) {
	if c.upload != nil {
		c.upload.reportProgress(stage, number, 2)
	}
}

// storeUpload runs change, which stores the rows of the form's file, and redirects to the path that it returns.
func (c *call) storeUpload(change func(*records.Tx) (path string, err error)) error {
	c.reportStage("Storing the rows, step", 2)
	var path string
	err := c.update(func(tx *records.Tx) (err error) {
		if path, err = change(tx); err != nil || c.upload == nil {
			return err
		}
		return tx.AnswerUpload(c.upload.ID, http.StatusSeeOther, path)
	})
	if err != nil {
		return err
	}
	return c.redirect(path)
}

// responseBuffer is the http.ResponseWriter of a job.
type responseBuffer struct {
	strings.Builder
	status int
}

func (*responseBuffer) Header() http.Header      { return make(http.Header) }
func (r *responseBuffer) WriteHeader(status int) { r.status = status }

// processUpload is jobs.Runner.ProcessUpload. The user needs the form's role still.
func (s *Server) processUpload(ctx context.Context, id int64, reportProgress func(string, int, int)) error {
	response := new(responseBuffer)
	c := &call{Server: s, writer: response, upload: &storedUpload{reportProgress: reportProgress}}
	err := s.store.View(ctx, func(tx *records.Tx) (err error) {
		if c.upload.contents, err = tx.GetUploadFile(id); err == nil {
			c.upload.Upload, err = tx.GetUpload(id)
		}
		if err == nil {
			c.user, err = tx.GetUser(c.upload.UserName)
		}
		return err
	})
	if errors.Is(err, records.ErrNotFound) { // An earlier attempt has answered it.
		return nil
	}
	fields, fieldsError := url.ParseQuery(c.upload.Fields)
	request, requestError := http.NewRequestWithContext(ctx, http.MethodPost, c.upload.Path, http.NoBody)
	if err := cmp.Or(err, fieldsError, requestError); err != nil {
		return err
	}
	request.Form, request.PostForm = fields, fields
	c.reportStage("Reading the file, step", 1)
	routes := http.NewServeMux()
	for _, route := range listRoutes() {
		routes.HandleFunc(route.pattern, func(_ http.ResponseWriter, request *http.Request) {
			err := errForbidden
			if c.request = request; c.user.Roles&route.roles != 0 {
				err = route.handle(c)
			}
			if err != nil {
				_ = c.render("error", page.Data{"Title": "That did not work", "Error": err})
			}
		})
	}
	if routes.ServeHTTP(response, request); response.status == http.StatusSeeOther || ctx.Err() != nil {
		return ctx.Err()
	}
	return s.store.Update(ctx, func(tx *records.Tx) error { return tx.AnswerUpload(id, response.status, response.String()) })
}

// showUploadResult sends the stored response to the user's upload, or else the state of its job.
func (c *call) showUploadResult() error {
	return c.view(func(tx *records.Tx) error {
		upload, err := tx.GetUpload(c.getID())
		switch {
		case err != nil || upload.UserName != c.user.Name:
			return cmp.Or(err, records.ErrNotFound)
		case upload.Status == http.StatusSeeOther:
			return c.redirect(upload.Response)
		case upload.Status != 0:
			c.writer.Header().Set("Content-Type", "text/html; charset=utf-8")
			c.writer.WriteHeader(upload.Status)
			_, _ = io.WriteString(c.writer, upload.Response) // The browser has gone.
			return nil
		}
		activity, err := c.getActivity(tx, records.Subject(c.request.URL.Path))
		if err != nil {
			return err
		}
		return c.render("stored-upload", page.Data{"Title": "Upload of " + upload.FileName, "Activity": activity})
	})
}
