// Package walletweb serves the wallet page: server-rendered HTML for a browser on the same device. Its script adds the
// camera, live updates and a guard against double taps; every action also works without it.
//
// Three checks protect it. The path starts with a secret, which excludes other users of the device; a cookie would
// not, since browsers send cookies to every port of a host. The Host header must be the listener's, which excludes DNS
// rebinding. Cross-origin form posts are refused.
//
// Every post is answered with a redirect, so Back and reload never repeat one.
package walletweb

import (
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

const (
	maxRequestSize = 16 << 20

	securityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src 'self' data:; " +
		"form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

//go:embed templates static/*.css static/*.js
var assets embed.FS

// Server is the page's http.Handler.
type Server struct {
	session *wallet.Session
	host    string // address:port
	// secret lasts one run: once the wallet has stopped, a tab or a bookmark sends it to whichever program has the port.
	secret     string
	wipe       func() error
	routes     http.Handler
	drafts     draftCache
	frameCount atomic.Uint32
	assembler  wallet.Assembler
}

// NewServer returns the page for a listener at host, with a new secret. wipe stops and erases the wallet.
func NewServer(session *wallet.Session, host string, wipe func() error) *Server {
	server := &Server{session: session, host: host, secret: rand.Text(), wipe: wipe}
	routes := http.NewServeMux()
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /{$}":           server.showHistory("home", homeRowCount),
		"GET /history":       server.showHistory("history", client.DefaultMaxQueuedRows),
		"POST /refresh":      server.requestRefresh,
		"GET /balance-code":  server.showBalanceCode,
		"POST /balance-code": server.signBalanceCode,
		"POST /take-over":    server.takeOver,
		"GET /more":          server.showForm("more"),
		"GET /error":         server.showForm("error"),
		"POST /language":     server.setLanguage,
		"GET /wipe":          server.showForm("wipe"),
		"POST /wipe":         server.wipeWallet,

		"GET /scan":   server.showForm("scan"),
		"POST /scan":  server.handleScan,
		"POST /frame": server.readFrame,
		"GET /qr":     serveQRCode,

		"GET /pay":      server.showForm("pay"),
		"POST /pay":     server.submitPayment,
		"GET /list":     server.showForm("list"),
		"POST /list":    server.submitList,
		"GET /review":   server.showReview,
		"POST /confirm": server.confirmPayment,
		"GET /payment":  server.showPayment,
		"POST /payment": server.changePayment,
		"POST /retry":   server.retryPayment,

		"GET /request":        server.showForm("request"),
		"POST /request":       server.createSale,
		"GET /sale":           server.showSale,
		"POST /sale":          server.closeSale,
		"GET /further-buyer":  server.showForm("further-buyer"),
		"POST /further-buyer": server.collectFromFurtherBuyer,
		"GET /other-code":     server.showOtherCode,
		"GET /carried":        server.showCarried,
		"POST /discard":       server.discardCarried,

		"GET /receipt":      server.showReceipt,
		"GET /receipt-file": server.downloadReceipt,
		"GET /verify":       server.showForm("verify"),
		"POST /verify":      server.verifyReceipt,

		"GET /static/": http.FileServerFS(assets).ServeHTTP,
	} {
		routes.Handle(pattern, handler)
	}
	server.routes = http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(routes, maxRequestSize))
	return server
}

// GetURL returns the address of the page. Whoever knows it can spend from the running wallet.
func (s *Server) GetURL() string { return "http://" + s.host + "/" + s.secret + "/" }

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", securityPolicy)
	header.Set("Cache-Control", "no-store")
	header.Set("Referrer-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	secret, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if request.Host != s.host || !hasSlash || subtle.ConstantTimeCompare([]byte(secret), []byte(s.secret)) != 1 {
		http.Error(writer, locale.Select(request.Header.Get("Accept-Language")).Format("wrong_address"), http.StatusForbidden)
		return
	}
	http.StripPrefix("/"+secret, s.routes).ServeHTTP(writer, request)
}
