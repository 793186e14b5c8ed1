package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/bilvana/mixledger/internal/chain"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const (
	maxConnectionCount = 256
	maxConcurrentCalls = 4
	handshakeTimeout   = 10 * time.Second
	transferTimeout    = 10 * time.Minute
)

// Config holds the arguments of Serve. Logger may be nil.
type Config struct {
	Genesis *chain.Genesis
	Signer  chain.Signer
	Backend Backend
	Logger  *slog.Logger
}

// Serve answers callers on listener until ctx is done, and closes listener. It returns nil after ctx is done.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	certificate, err := createValidatorCertificate(config.Genesis.ID(), config.Signer)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	server := &http.Server{
		Handler:           newHandler(config),
		ReadHeaderTimeout: handshakeTimeout, ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err = server.Serve(tls.NewListener(netutil.LimitListener(listener, maxConnectionCount), &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := getPeerKey(state)
			if err == nil && FindRoles(config.Genesis, key) == 0 {
				err = errors.New("caller's key has no role in genesis")
			}
			return err
		},
	}))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// call is one authorised request.
type call struct {
	ctx     context.Context
	roles   Role
	backend Backend
	state   *ledgerstate.State
}

// errInvalid marks an error that no retry or other validator can resolve.
var errInvalid = errors.New("invalid request")

type handler struct {
	Config
	*http.ServeMux
	activeCalls chan struct{}
}

func newHandler(config Config) http.Handler {
	h := &handler{Config: config, ServeMux: http.NewServeMux(), activeCalls: make(chan struct{}, maxConcurrentCalls)}
	registerMethod(h, proofMethod, call.readProof)
	registerMethod(h, submitMethod, call.submitTransactions)
	registerMethod(h, queryMethod, call.answerQuery)
	registerMethod(h, resultsMethod, call.readResults)
	registerMethod(h, findMethod, call.findAccounts)
	registerMethod(h, accountMethod, call.readAccount)
	registerMethod(h, payoutMethod, call.readPayout)
	registerMethod(h, blocksMethod, call.readBlocks)
	registerMethod(h, allocationMethod, call.readAllocation)
	return http.MaxBytesHandler(h, maxRequestSize)
}

func registerMethod[Request, Response any](h *handler, m method[Request, Response], execute func(call, Request) (Response, error)) {
	h.HandleFunc("POST "+m.path, func(writer http.ResponseWriter, request *http.Request) {
		key, _ := getPeerKey(*request.TLS) // The handshake has checked it.
		roles := FindRoles(h.Genesis, key)
		if roles&m.roles == 0 {
			http.Error(writer, fmt.Sprintf("the role of key %s does not permit %s", key, m.path), http.StatusForbidden)
			return
		}
		var arguments Request
		if err := json.NewDecoder(request.Body).Decode(&arguments); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		var response Response
		err := h.runLimited(request.Context(), func(state *ledgerstate.State) (err error) {
			response, err = execute(call{request.Context(), roles, h.Backend, state}, arguments)
			return err
		})
		switch {
		case errors.Is(err, errInvalid):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		default:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(response) // An error means that the caller has disconnected.
		}
	})
}

// runLimited bounds the CPU that the API takes from consensus and mixing. Network transfers lie outside the limit.
func (h *handler) runLimited(ctx context.Context, execute func(*ledgerstate.State) error) error {
	select {
	case h.activeCalls <- struct{}{}:
		defer func() { <-h.activeCalls }()
	case <-ctx.Done():
		return ctx.Err()
	}
	state, err := h.Backend.GetState()
	if err != nil {
		return err
	}
	return execute(state)
}
