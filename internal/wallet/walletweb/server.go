// Package walletweb serves the wallet page: server-rendered HTML with no script, for a browser on the same device.
//
// Three checks protect it. The path starts with a secret that is new at each start, which excludes other users of the
// device; a cookie would not, since browsers send cookies to every port of a host. The Host header must be the
// listener's, which excludes DNS rebinding. Cross-origin form posts are refused.
package walletweb

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"html/template"
	"net/http"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

const maxRequestSize = 8 << 20

//go:embed templates
var assets embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"formatAccount": ledger.FormatAccount,
	"formatSender":  wallet.FormatSender,
	"formatStatus":  wallet.FormatRowStatus,
	"isAlreadyPaid": wallet.IsAlreadyPaid,
}).ParseFS(assets, "templates/*.html"))

// Server is the page's http.Handler.
type Server struct {
	session *wallet.Session
	host    string
	prefix  string // "/SECRET"
	wipe    func() error
	routes  http.Handler
}

// NewServer returns the page for a listener at host, given as address:port. wipe stops and erases the wallet.
func NewServer(session *wallet.Session, host string, wipe func() error) *Server {
	server := &Server{session: session, host: host, prefix: "/" + rand.Text(), wipe: wipe}
	routes := http.NewServeMux()
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /{$}":      server.showHome,
		"POST /refresh": server.requestRefresh,
		"GET /pay":      server.showForm("pay"),
		"POST /pay":     server.reviewPayment,
		"GET /list":     server.showForm("list"),
		"POST /list":    server.reviewList,
		"POST /confirm": server.confirmPayment,
		"GET /payment":  server.showPayment,
		"POST /cancel":  server.cancelPayment,
		"GET /receipt":  server.downloadReceipt,
		"GET /request":  server.showRequest,
		"GET /wipe":     server.showForm("wipe"),
		"POST /wipe":    server.wipeWallet,
		"GET /style.css": func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(writer, request, assets, "templates/style.css")
		},
	} {
		routes.Handle(pattern, handler)
	}
	server.routes = http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(http.StripPrefix(server.prefix, routes), maxRequestSize))
	return server
}

// GetURL returns the address of the page. Whoever knows it can spend from the wallet.
func (s *Server) GetURL() string { return "http://" + s.host + s.prefix + "/" }

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'")
	header.Set("Cache-Control", "no-store")
	header.Set("Referrer-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	secret, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if request.Host != s.host || !hasSlash || subtle.ConstantTimeCompare([]byte("/"+secret), []byte(s.prefix)) != 1 {
		http.Error(writer, "Open the address that the wallet printed when it started.", http.StatusForbidden)
		return
	}
	s.routes.ServeHTTP(writer, request)
}

// page is the data of every template.
type page struct {
	wallet.Snapshot
	RefreshSeconds int // reload interval; zero on pages with input fields
	Errors         []string
	Form           form
	Summaries      []wallet.Summary
	Review         review
	Request        paymentRequest
	ReceiptIndexes []int
}

func (s *Server) newPage() *page { return &page{Snapshot: s.session.GetSnapshot()} }

func renderPage(writer http.ResponseWriter, name string, data *page) {
	var output bytes.Buffer
	if err := templates.ExecuteTemplate(&output, name+".html", data); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	if len(data.Errors) > 0 {
		writer.WriteHeader(http.StatusUnprocessableEntity)
	}
	_, _ = output.WriteTo(writer) // An error means that the browser has disconnected.
}

func (s *Server) renderError(writer http.ResponseWriter, name string, values form, err error) {
	data := s.newPage()
	data.Form, data.Errors = values, strings.Split(wallet.FormatError(err), "\n")
	renderPage(writer, name, data)
}

func (s *Server) redirect(writer http.ResponseWriter, request *http.Request, path string) {
	http.Redirect(writer, request, s.prefix+path, http.StatusSeeOther)
}
