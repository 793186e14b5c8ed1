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

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const (
	maxConcurrentCalls = 4
	maxHeaderSize      = 4 << 10
	handshakeTimeout   = 10 * time.Second
	transferTimeout    = 10 * time.Minute
)

// Config holds the arguments of Serve. Logger may be nil.
type Config struct {
	Genesis *chain.Genesis
	Signer  chain.Signer
	Backend Backend
	Logger  *slog.Logger
	// Middleware, if set, wraps the handler of all methods.
	Middleware func(http.Handler) http.Handler
}

// findRoles returns the roles of the peer of a complete handshake, with an error while the validator is not ready.
func (c *Config) findRoles(connection tls.ConnectionState) (ledger.RoleSet, error) {
	state, err := c.Backend.GetState()
	key, keyError := getPeerKey(connection)
	if state == nil || keyError != nil {
		return 0, err
	}
	return state.GetSystem().Roles.FindRoles(key), err
}

// Serve answers callers on listener until ctx is done, and closes listener. It returns nil after ctx is done.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	certificate, err := createValidatorCertificate(config.Genesis.ID(), config.Signer)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	handler := newHandler(config)
	if config.Middleware != nil {
		handler = config.Middleware(handler)
	}
	server := &http.Server{
		Handler: handler, ConnState: newConnectionHook(), ConnContext: attachCallerConn, MaxHeaderBytes: maxHeaderSize,
		ReadHeaderTimeout: handshakeTimeout, ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err = server.Serve(callerListener{listener, &config, &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
	}})
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// call is one authorised request.
type call struct {
	ctx          context.Context
	roles        ledger.RoleSet
	replacements *format1Replacements
	backend      Backend
	state        *ledgerstate.State
}

// errInvalid marks an error that no retry or other validator can resolve.
var errInvalid = errors.New("invalid request")

type handler struct {
	Config
	*http.ServeMux
	activeCalls  chan struct{}
	replacements format1Replacements

	transfers transferBudget
}

func newHandler(config Config) http.Handler {
	h := &handler{Config: config, ServeMux: http.NewServeMux(), activeCalls: make(chan struct{}, maxConcurrentCalls)}
	registerMethod(h, proofMethod, call.readProof)
	registerMethod(h, submitMethod, call.submitTransactions)
	registerMethod(h, queryMethod, call.answerQuery)
	registerMethod(h, rolesMethod, proveResult(call.openRoles))
	registerMethod(h, resultsMethod, proveResult(call.openRecords))
	registerMethod(h, findMethod, proveResult(call.openKeys))
	registerMethod(h, accountMethod, proveResult(call.openAccount))
	registerMethod(h, payoutMethod, proveResult(call.openPayout))
	registerMethod(h, logMethod, proveResult(call.openLog))
	registerMethod(h, repeatsMethod, call.findRepeats)
	registerMethod(h, previousPayoutMethod, call.findPreviousPayout)
	registerMethod(h, equalRecordMethod, call.findEqualRecord)
	registerMethod(h, networkMethod, call.readNetworkReport)
	registerMethod(h, blocksMethod, call.readBlocks)
	registerMethod(h, allocationMethod, call.readAllocation)
	return http.MaxBytesHandler(h, maxRequestSize)
}

func registerMethod[Request, Response any](h *handler, m method[Request, Response], execute func(call, Request) (Response, error)) {
	h.HandleFunc("POST "+m.path, func(writer http.ResponseWriter, request *http.Request) {
		roles := h.authorize(writer, request, m.roles)
		if roles == 0 {
			return
		}
		err := serveCall(h, writer, request, roles, execute)
		switch {
		case errors.Is(err, errInvalid):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

// serveCall answers an authorised request, unless it returns an error.
func serveCall[Request, Response any](h *handler, writer http.ResponseWriter, request *http.Request, roles ledger.RoleSet,
	execute func(call, Request) (Response, error),
) error {
	conn := getCallerConn(request)
	callerKey, _ := getPeerKey(conn.ConnectionState()) // The caller has a role.
	current := &transfer{budget: &h.transfers, callerKey: callerKey, connection: conn.NetConn()}
	defer current.release()
	body, err := current.readBody(request)
	if err != nil {
		return err
	}
	err = h.runLimited(request, func(state *ledgerstate.State) error {
		// A validator that is catching up may have executed a revocation while the body arrived.
		if current, _ := h.findRoles(getConnectionState(request)); current&roles != roles {
			return ErrNoRole
		}
		var arguments Request
		if err := decodeArguments(body, &arguments); err != nil {
			return err
		}
		response, err := execute(call{request.Context(), roles, &h.replacements, h.Backend, state}, arguments)
		if err == nil {
			body, err = json.Marshal(response)
		}
		if err == nil {
			_, err = current.Write(body)
		}
		return err
	})
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(body) // An error means that the caller has disconnected.
	return nil
}

func getConnectionState(request *http.Request) tls.ConnectionState {
	return getCallerConn(request).ConnectionState()
}

// authorize returns the caller's roles at the time of the request. Without one of required, it answers and returns 0.
func (h *handler) authorize(writer http.ResponseWriter, request *http.Request, required ledger.RoleSet) ledger.RoleSet {
	roles, err := h.findRoles(getConnectionState(request))
	if roles&required != 0 && (err == nil || isServedWhileBehind(request.URL.Path)) {
		return roles
	}
	switch writer.Header().Set("Connection", "close"); {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case roles == 0:
		http.Error(writer, ErrNoRole.Error(), http.StatusUnauthorized)
	default:
		message := fmt.Sprintf("the key's role (%v) does not permit %s, which needs one of: %v", roles, request.URL.Path, required)
		http.Error(writer, message, http.StatusForbidden)
	}
	return 0
}

// runLimited bounds the CPU that the API takes from consensus and mixing. Network transfers lie outside the limit.
func (h *handler) runLimited(request *http.Request, execute func(*ledgerstate.State) error) error {
	select {
	case h.activeCalls <- struct{}{}:
		defer func() { <-h.activeCalls }()
	case <-request.Context().Done():
		return request.Context().Err()
	}
	state, err := h.Backend.GetState()
	if state == nil || err != nil && !isServedWhileBehind(request.URL.Path) {
		return err
	}
	return execute(state)
}
