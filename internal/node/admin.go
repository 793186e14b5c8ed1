package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bilvana/mixledger/internal/base/connlimit"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node/overview"
)

const (
	adminTimeout         = 10 * time.Second
	adminIdleTimeout     = 2 * time.Minute
	maxAdminBodySize     = 1 << 20
	maxAdminHeaderSize   = 16 << 10
	maxAdminElementCount = 16 * chain.MaxValidators
	// maxAdminConnections leaves the process's file descriptors to the data directory.
	maxAdminConnections  = 64
	adminFallbackPattern = "/"
)

// serveAdmin serves the operator's endpoints.
func (n *Node) serveAdmin(ctx context.Context) error {
	listener, err := n.environment.ListenTCP(n.config.AdminAddress)
	if err != nil {
		return fmt.Errorf("admin_address: %w", err)
	}
	token, err := createAdminToken(n.directory)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(response http.ResponseWriter, _ *http.Request) {
		status := n.GetStatus()
		response.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'")
		page := map[string]any{"Title": status.formatTitle(), "Rows": status.ListReportRows()}
		_ = statusPage.Execute(response, page) // It fails only if the caller has disconnected.
	})
	routes.HandleFunc("GET /status.js", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "text/javascript")
		_, _ = response.Write(statusScript)
	})
	routes.HandleFunc("GET /status", func(response http.ResponseWriter, _ *http.Request) { writeJSON(response, n.GetStatus()) })
	routes.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { writeJSON(response, "ok") })
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if status := n.GetStatus(); !status.Ready {
			http.Error(response, status.Problem, http.StatusServiceUnavailable)
			return
		}
		writeJSON(response, "ok")
	})
	routes.Handle("GET /metrics", newMetricsHandler(n.GetStatus))
	routes.HandleFunc("GET /roster", func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, n.links.Load().Latest)
	})
	n.addProposalRoutes(routes)
	n.addRestartRoutes(routes)
	routes.HandleFunc(stagePattern, n.handleStage)
	overview.AddRoutes(routes, n.getNetworkView, true)
	if fallback := n.environment.AdminFallback; fallback != nil {
		routes.Handle(adminFallbackPattern, fallback)
	}
	server := &http.Server{
		Handler:           guardAdmin(routes, token, n.config.AdminHosts),
		ConnState:         connlimit.NewHook(maxAdminConnections),
		ReadHeaderTimeout: adminTimeout, IdleTimeout: adminIdleTimeout, MaxHeaderBytes: maxAdminHeaderSize,
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err = server.Serve(listener); ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func writeResult(response http.ResponseWriter, result any, err error) {
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(response, result)
}

func writeJSON(response http.ResponseWriter, value any) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(value) // It fails only if the caller has disconnected.
}
