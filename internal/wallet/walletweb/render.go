package walletweb

import (
	"bytes"
	"crypto/rand"
	"html/template"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

const rowsPerPage = 100

// getTemplates returns the pages in each language. The function T returns a message of that language. They are parsed
// at the first call, because most commands show no page.
var getTemplates = sync.OnceValue(func() map[*locale.Catalogue]*template.Template {
	parsed := make(map[*locale.Catalogue]*template.Template)
	for _, catalogue := range locale.Catalogues {
		parsed[catalogue] = template.Must(template.New("").Funcs(template.FuncMap{
			"T":              catalogue.Format,
			"describeError":  func(err error) errorView { return describeError(catalogue, err) },
			"listCatalogues": func() []*locale.Catalogue { return locale.Catalogues },
			"formatAccount":  ledger.FormatAccount,
			"formatTime":     wallet.FormatTime,
			"formatRFC3339":  func(instant time.Time) string { return instant.UTC().Format(time.RFC3339) },
			"splitCode":      wallet.SplitCode,
			"generateKey":    rand.Text,
		}).ParseFS(assets, "templates/*.html"))
	}
	return parsed
})

type errorView struct {
	Message string
	Details []string // in English
}

func describeError(catalogue *locale.Catalogue, err error) (view errorView) {
	view.Message, view.Details = wallet.DescribeError(catalogue, err)
	return view
}

// getOverview returns the wallet's state in the language that the user chose, or else in the browser's.
func (s *Server) getOverview(request *http.Request) wallet.Snapshot {
	var overview wallet.Snapshot
	if s.session != nil {
		overview = s.session.GetOverview()
	}
	overview.Catalogue = s.selectCatalogue(request)
	return overview
}

// getSettings returns nil while no wallet is unlocked.
func (s *Server) getSettings() *wallet.Settings {
	if s.session != nil {
		return s.session.Settings
	}
	if unlocked := s.process.GetWallet(); unlocked != nil {
		return unlocked.Settings
	}
	return nil
}

func (s *Server) selectCatalogue(request *http.Request) *locale.Catalogue {
	language := s.language
	if settings := s.getSettings(); settings != nil {
		language = settings.GetLanguage()
	}
	return locale.Select(language, request.Header.Get("Accept-Language"))
}

// page is the data of every template.
type page struct {
	wallet.Snapshot
	draft
	Settings *wallet.Settings // nil while no wallet is unlocked
	RunID    string
	Query    url.Values
	View     any // the template's own data
}

// renderPage shows the named template with the request's draft. A form's fields start as the draft's, or else as the
// request's parameters.
func (s *Server) renderPage(writer http.ResponseWriter, request *http.Request, name string, view any) {
	data := page{
		Snapshot: s.getOverview(request), draft: s.drafts.find(request),
		Query: request.URL.Query(), View: view,
	}
	if data.Form == nil {
		data.Form = data.Query
	}
	s.writePage(writer, name, data)
}

func (s *Server) renderError(writer http.ResponseWriter, request *http.Request, err error) {
	s.writePage(writer, "error", page{Snapshot: s.getOverview(request), draft: draft{Err: err}})
}

func (s *Server) writePage(writer http.ResponseWriter, name string, data page) {
	data.Settings, data.RunID = s.getSettings(), s.runID
	var output bytes.Buffer
	if err := getTemplates()[data.Catalogue].ExecuteTemplate(&output, name+".html", data); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	if data.Err != nil {
		writer.WriteHeader(http.StatusUnprocessableEntity)
	}
	_, _ = output.WriteTo(writer) // An error means that the browser has disconnected.
}

func (s *Server) showForm(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) { s.renderPage(writer, request, name, nil) }
}

// rowPage is the part of a long list that one page shows.
type rowPage[T any] struct {
	Rows               []T
	First, Last, Count int    // First and Last count from 1
	Previous, Next     string // links, empty at the ends
}

func selectRowPage[T any](request *http.Request, rows []T) rowPage[T] {
	start, _ := strconv.Atoi(request.FormValue("start")) // A missing or malformed value selects the first page.
	start = max(0, min(start, len(rows)-1))
	end := min(start+rowsPerPage, len(rows))
	formatLink := func(start int) string {
		query := request.URL.Query()
		query.Set("start", strconv.Itoa(start))
		return "?" + query.Encode()
	}
	selected := rowPage[T]{Rows: rows[start:end], First: start + 1, Last: end, Count: len(rows)}
	if start > 0 {
		selected.Previous = formatLink(max(0, start-rowsPerPage))
	}
	if end < len(rows) {
		selected.Next = formatLink(end)
	}
	return selected
}
