package web

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// A double click sends a form twice, and the browser shows only the second response. So each form has a random ID, and
// a repetition with the same ID and fields gets the response of the first submission in place of a second execution.
// Only a session's latest form counts, since Back can restore an earlier page with its ID.

// submissionLifetime is how long a response is kept after it was sent.
const submissionLifetime = 30 * time.Second

// submission is the http.ResponseWriter of a form's first execution. Its response may be read once done is closed.
type submission struct {
	key    [sha256.Size]byte
	done   chan struct{}
	header http.Header
	status int
	body   bytes.Buffer
}

func (s *submission) Header() http.Header            { return s.header }
func (s *submission) WriteHeader(status int)         { s.status = status }
func (s *submission) Write(data []byte) (int, error) { return s.body.Write(data) }

// computeSubmissionKey covers the form's path, fields and file.
func (c *call) computeSubmissionKey() [sha256.Size]byte {
	values := url.Values{"path": {c.request.URL.Path}, "fields": {c.request.PostForm.Encode()}}
	if form := c.request.MultipartForm; form != nil {
		for _, header := range form.File["file"] {
			checksum := crc32.NewIEEE()
			if file, err := header.Open(); err == nil { // It is in memory.
				_, _ = io.Copy(checksum, file)
			}
			values.Add("file", fmt.Sprint(header.Size, " ", checksum.Sum32(), " ", header.Filename))
		}
	}
	return sha256.Sum256([]byte(values.Encode()))
}

// repeatResponse sends the response of the session's latest submission if that is equal, and reports whether it is.
func (c *call) repeatResponse() bool {
	latest, _ := c.submissions.Load(c.getSessionToken())
	earlier, _ := latest.(*submission)
	if earlier == nil || earlier.key != c.computeSubmissionKey() {
		return false
	}
	earlier.send(c.writer)
	return true
}

func (s *submission) send(writer http.ResponseWriter) {
	<-s.done
	maps.Copy(writer.Header(), s.header.Clone())
	writer.WriteHeader(s.status)
	_, _ = writer.Write(s.body.Bytes()) // The browser has gone.
}

// submitOnce calls respond, unless the request repeats a form that has succeeded or is under way. A freeze always
// executes, since a second one is harmless and a colleague may have lifted the first.
func (c *call) submitOnce(respond func()) {
	session, writer := c.getSessionToken(), c.writer
	if strings.HasSuffix(c.request.URL.Path, "/freeze") {
		c.submissions.Delete(session)
	} else if c.request.PostForm.Get("form_id") != "" {
		first := &submission{key: c.computeSubmissionKey(), done: make(chan struct{}), header: make(http.Header), status: http.StatusInternalServerError}
		for {
			latest, isStored := c.submissions.LoadOrStore(session, first)
			if isStored && latest.(*submission).key == first.key {
				latest.(*submission).send(writer)
				return
			} else if !isStored || c.submissions.CompareAndSwap(session, latest, first) {
				break
			}
		}
		c.recordResponse(first, respond)
		first.send(writer)
		return
	}
	respond()
}

// recordResponse runs respond with first as its writer. A refusal is not kept, since its cause may end.
func (c *call) recordResponse(first *submission, respond func()) {
	session := c.getSessionToken()
	discard := func() { c.submissions.CompareAndDelete(session, first) }
	defer func() {
		if close(first.done); first.status >= http.StatusBadRequest {
			discard()
		} else {
			time.AfterFunc(submissionLifetime, discard)
		}
	}()
	// The second click cancels the first request.
	c.writer, c.request = first, c.request.WithContext(context.WithoutCancel(c.request.Context()))
	respond()
}
