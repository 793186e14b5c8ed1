package web

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"time"
)

// A double click sends a form twice, and the browser shows only the second response. So each form has a random ID, and
// a repetition with the same ID and fields gets the response of the first submission in place of a second execution.

// submissionLifetime is how long a response is kept after it was sent.
const submissionLifetime = 30 * time.Second

// submission is the http.ResponseWriter of a form's first execution. Its other fields may be read once done is closed.
type submission struct {
	done   chan struct{}
	header http.Header
	status int
	body   bytes.Buffer
}

func (s *submission) Header() http.Header            { return s.header }
func (s *submission) WriteHeader(status int)         { s.status = status }
func (s *submission) Write(data []byte) (int, error) { return s.body.Write(data) }

// computeSubmissionKey covers the session, so that nobody else gets the response, and the name and size of any file.
func (c *call) computeSubmissionKey() [sha256.Size]byte {
	values := url.Values{"session": {c.getSessionToken()}, "path": {c.request.URL.Path}, "fields": {c.request.PostForm.Encode()}}
	if form := c.request.MultipartForm; form != nil {
		for _, file := range form.File["file"] {
			values.Add("file", fmt.Sprint(file.Size, " ", file.Filename))
		}
	}
	return sha256.Sum256([]byte(values.Encode()))
}

// repeatResponse sends the response of an equal submission, if there is one, and reports whether there was.
func (c *call) repeatResponse() bool {
	earlier, isRepeated := c.submissions.Load(c.computeSubmissionKey())
	if isRepeated {
		earlier.(*submission).send(c.writer)
	}
	return isRepeated
}

func (s *submission) send(writer http.ResponseWriter) {
	<-s.done
	maps.Copy(writer.Header(), s.header.Clone())
	writer.WriteHeader(s.status)
	_, _ = writer.Write(s.body.Bytes()) // The browser has gone.
}

// submitOnce calls respond, unless the request repeats a form that has succeeded or is under way.
func (c *call) submitOnce(respond func()) {
	if c.request.PostForm.Get("form_id") == "" {
		respond()
		return
	}
	key, writer := c.computeSubmissionKey(), c.writer
	stored, isRepeated := c.submissions.LoadOrStore(key, &submission{done: make(chan struct{}), header: make(http.Header), status: http.StatusInternalServerError})
	first := stored.(*submission)
	if !isRepeated {
		func() {
			defer func() {
				if close(first.done); first.status >= http.StatusBadRequest {
					c.submissions.Delete(key)
				} else {
					time.AfterFunc(submissionLifetime, func() { c.submissions.Delete(key) })
				}
			}()
			// The second click cancels the first request.
			c.writer, c.request = first, c.request.WithContext(context.WithoutCancel(c.request.Context()))
			respond()
		}()
	}
	first.send(writer)
}
