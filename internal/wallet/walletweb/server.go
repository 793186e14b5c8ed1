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
	"slices"
	"strings"
	"sync"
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
	host string // address:port
	// secret lasts one run: once the wallet has stopped, a tab or a bookmark sends it to whichever program has the port.
	// runID is in every page and in no request, so the tab can tell that program's pages from the wallet's.
	secret, runID string
	routes        http.Handler
	drafts        draftCache
	names         nameCache
	frameCount    atomic.Uint32
	assembler     wallet.Assembler
	secretSlots

	// mutex is held by every handler, and exclusively by those of changeProcess.
	mutex   sync.RWMutex
	process *wallet.Process
	session *wallet.Session // that of process
	// language is the user's choice while there is no wallet to store it.
	language string
}

// newServer returns the page for a listener at host, with a new secret.
func newServer(process *wallet.Process, host string) *Server {
	server := &Server{process: process, session: process.GetSession(), host: host, secret: rand.Text(), runID: rand.Text()}
	routes := http.NewServeMux()
	server.addSetupRoutes(routes)
	routes.HandleFunc("POST /frame", server.readFrame)
	routes.HandleFunc("GET /qr", serveQRCode)
	routes.Handle("GET /static/", http.FileServerFS(assets))
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /history":       server.showHistory("history", client.DefaultMaxQueuedRows),
		"POST /refresh":      server.requestRefresh,
		"GET /balance-code":  server.showBalanceCode,
		"POST /balance-code": server.signBalanceCode,
		"POST /take-over":    server.takeOver,
		"GET /more":          server.showForm("more"),

		"GET /settings":    server.showForm("settings"),
		"GET /mode":        server.showForm("mode"),
		"GET /pin":         server.showPhraseForm("pin"),
		"POST /pin":        server.changePIN,
		"GET /see-phrase":  server.showForm("see-phrase"),
		"POST /see-phrase": server.authorizePhrase,
		"GET /phrase":      server.showPhraseOnce,

		"GET /scan":  server.showForm("scan"),
		"POST /scan": server.handleScan,

		"GET /pay":       server.showPaymentForm,
		"POST /pay":      server.submitPayment,
		"GET /list":      server.showForm("list"),
		"POST /list":     server.submitList,
		"GET /review":    server.showReview,
		"POST /confirm":  server.confirmPayment,
		"GET /waiting":   server.showWaiting,
		"POST /continue": server.continuePayment,
		"GET /payment":   server.showPayment,
		"POST /payment":  server.changePayment,
		"POST /retry":    server.retryPayment,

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
	} {
		routes.Handle(pattern, server.readProcess(handler, wallet.StepReady))
	}
	server.routes = http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(routes, maxRequestSize))
	return server
}

func (s *Server) getStep() wallet.Step {
	if s.session != nil {
		return wallet.StepReady
	}
	return s.process.GetStep()
}

// callAtSteps calls handler if the process is at one of steps, or steps is empty. Otherwise it leads to the present step.
func (s *Server) callAtSteps(handler http.HandlerFunc, steps []wallet.Step, writer http.ResponseWriter, request *http.Request) {
	s.clearOnNavigation(request)
	if len(steps) > 0 && !slices.Contains(steps, s.getStep()) {
		redirect(writer, "")
		return
	}
	handler(writer, request)
}

// readProcess wraps a handler that leaves the process and its session in place.
func (s *Server) readProcess(handler http.HandlerFunc, steps ...wallet.Step) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		s.callAtSteps(handler, steps, writer, request)
	}
}

// changeProcess wraps a handler that may replace the session.
func (s *Server) changeProcess(handler http.HandlerFunc, steps ...wallet.Step) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		previous := s.process.GetSession()
		s.callAtSteps(handler, steps, writer, request)
		if current := s.process.GetSession(); current != previous {
			s.session = current
		}
	}
}

func (s *Server) closeProcess() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.session = nil
	return s.process.Close()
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
