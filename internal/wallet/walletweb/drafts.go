package walletweb

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet"
)

const maxDrafts = 16

// draft carries a post's input and result to the page that it redirects to. It never changes once stored, so a
// confirmation pays exactly what its review showed.
type draft struct {
	ID   string
	Form url.Values
	Err  error

	Order  wallet.Order
	Source string   // the cells that a list was read from
	Notes  []string // from reading a list

	Names rowNames

	EditableRows        []fileRow
	File                upload
	Worksheets, Columns []string // to choose from
	Ambiguities         []payout.Ambiguity
	NeedsTotal          bool

	// RestoreID names the credentials in secretSlots.restored.
	RestoreID string

	// PaymentStatus is that of the payment when Err refused a change of it.
	PaymentStatus client.Status

	Code    string
	Receipt *client.Receipt
}

type upload struct {
	Name string
	data []byte
}

// draftCache holds the latest drafts in memory.
type draftCache struct {
	mutex  sync.Mutex
	drafts []draft
}

func (c *draftCache) add(added draft) (id string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added.ID = rand.Text()
	c.drafts = append(slices.Delete(c.drafts, 0, max(0, len(c.drafts)+1-maxDrafts)), added)
	return added.ID
}

func (c *draftCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drafts = nil
}

// find returns the draft that request names, or the zero value.
func (c *draftCache) find(request *http.Request) draft {
	id := request.FormValue("draft")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.drafts, func(stored draft) bool { return stored.ID == id }); index >= 0 {
		return c.drafts[index]
	}
	return draft{}
}

// readUpload parses a multipart form, and returns its file, if it has one.
func readUpload(request *http.Request) (upload, error) {
	if err := request.ParseMultipartForm(maxRequestSize); err != nil && !errors.Is(err, http.ErrNotMultipart) {
		return upload{}, newPageError("error.unreadable_file", maxRequestSize>>20)
	}
	file, header, err := request.FormFile("file")
	if errors.Is(err, http.ErrMissingFile) || errors.Is(err, http.ErrNotMultipart) {
		return upload{}, nil
	}
	if err != nil {
		return upload{}, err
	}
	defer func() { _ = file.Close() }()
	data, err := io.ReadAll(file)
	return upload{Name: header.Filename, data: data}, err
}

// redirect sends the browser to a page, with parameters given as names and values. The location is relative, so it
// holds no secret.
func redirect(writer http.ResponseWriter, name string, parameters ...string) {
	query := url.Values{}
	for pair := range slices.Chunk(parameters, 2) {
		if pair[1] != "" {
			query.Set(pair[0], pair[1])
		}
	}
	writer.Header().Set("Location", strings.TrimSuffix("./"+name+"?"+query.Encode(), "?"))
	writer.WriteHeader(http.StatusSeeOther)
}

func newPageError(key string, arguments ...any) error {
	return wallet.NewError(wallet.KindInvalidArgument, key, arguments...)
}

// redirectToDraft shows stored on the named page, with err above it if that is not nil.
func (s *Server) redirectToDraft(writer http.ResponseWriter, name string, stored draft, err error) {
	stored.Err = err
	redirect(writer, name, "draft", s.drafts.add(stored))
}

// redirectOrFail is redirect if err is nil, and otherwise shows err.
func (s *Server) redirectOrFail(writer http.ResponseWriter, err error, name string, parameters ...string) {
	if err != nil {
		s.redirectToDraft(writer, "error", draft{}, err)
		return
	}
	redirect(writer, name, parameters...)
}
