// Package page holds what the pages of the console, an approver and an auditor share: the layout, the formatting of values, the
// security headers and the HTTP server.
package page

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"html/template"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

const (
	headerTimeout = 10 * time.Second

	securityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src 'self' data:; " +
		"form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

//go:embed layout.html static/*.css static/*.js
var assets embed.FS

// Static serves the files under /static/.
var Static = http.FileServerFS(assets)

// Data is the argument of a template. The layout reads Title, Error, Root (the path of the application's root, without
// the last slash) and RefreshSeconds.
type Data map[string]any

// Renderer executes the templates of one application, which must define "navigation".
type Renderer struct{ templates *template.Template }

// NewRenderer parses the files templates/*.html of files, which may call functions.
func NewRenderer(files fs.FS, currency amount.Currency, functions template.FuncMap) Renderer {
	templates := template.New("").Funcs(functions).Funcs(template.FuncMap{
		"formatAccount": ledger.FormatAccount,
		"formatCount":   func(count int) string { return groupDigits(strconv.Itoa(count)) },
		"formatAmount":  func(value uint64) string { return groupDigits(currency.FormatWithCode(value)) },
		"formatTime":    func(seconds int64) string { return time.Unix(seconds, 0).Format("2 Jan 2006, 15:04:05 MST") },
		"getCurrency":   func() amount.Currency { return currency },
		"splitLines":    func(text string) []string { return strings.Split(text, "\n") },
	})
	return Renderer{template.Must(template.Must(templates.ParseFS(assets, "layout.html")).ParseFS(files, "templates/*.html"))}
}

var leadingDigits = regexp.MustCompile(`^(\d+)(\d{3})`)

// groupDigits separates the thousands of the number that starts text by spaces, which no reader takes for a decimal separator.
func groupDigits(text string) string {
	for leadingDigits.MatchString(text) {
		text = leadingDigits.ReplaceAllString(text, "$1\u00a0$2")
	}
	return text
}

// Render responds with status and the template name.html.
func (r Renderer) Render(writer http.ResponseWriter, status int, name string, data Data) {
	var body bytes.Buffer
	if err := r.templates.ExecuteTemplate(&body, name+".html", data); err != nil {
		slog.Error("cannot render a page", "template", name, "error", err)
		http.Error(writer, "The page cannot be shown.", http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(status)
	_, _ = body.WriteTo(writer) // The browser has gone.
}

// Protect adds the security headers to the responses of handler, and refuses posts from other origins.
func Protect(handler http.Handler) http.Handler {
	handler = http.NewCrossOriginProtection().Handler(handler)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", securityPolicy)
		header.Set("Cache-Control", "no-store")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		handler.ServeHTTP(writer, request)
	})
}

// Serve answers on listener until ctx is done, and closes it.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout, ReadTimeout: time.Minute, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// RemoveBodyTimeout lets a request that has been authenticated take any time for its body.
func RemoveBodyTimeout(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{}) // A writer without a connection has no deadline.
}
