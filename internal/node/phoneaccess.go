package node

import (
	"context"
	"fmt"
	"net"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/reachability"
)

// PhoneAccess describes how phones can reach the validator.
type PhoneAccess struct {
	// PortClosed reports an entry whose UDP port admits only hosts that it has sent to, which phones are not.
	PortClosed bool `json:"port_closed"`
	// WebSocketProblem says why the TCP fallback is off, or is empty.
	WebSocketProblem string `json:"websocket_problem,omitempty"`
	WebSocketCount   int    `json:"websocket_count"`
}

const (
	portClosedAdvice = "phones cannot reach this entry: forward its UDP and TCP port in the router and firewall"
	// apiOwnsPort is the operator's choice and so not a warning.
	apiOwnsPort = "api_address has the port of listen"
)

func (a PhoneAccess) buildReportRow(layer uint8) ReportRow {
	const label = "Phone access"
	switch {
	case a.PortClosed:
		return ReportRow{label, portClosedAdvice, true}
	case a.WebSocketProblem != "":
		return ReportRow{label, "UDP only: " + a.WebSocketProblem, layer == chain.LayerEntry && a.WebSocketProblem != apiOwnsPort}
	}
	return ReportRow{label, fmt.Sprintf("UDP and WebSocket (%d connections)", a.WebSocketCount), false}
}

func (n *Node) getPhoneAccess() (access PhoneAccess, webSocketDrops map[string]uint64) {
	access.PortClosed = n.transport.monitor.IsPortClosed()
	if problem := n.transport.webSocketProblem.Load(); problem != nil {
		access.WebSocketProblem = *problem
	}
	access.WebSocketCount, webSocketDrops = n.transport.tunnel.GetStatistics()
	return access, webSocketDrops
}

func (n *Node) createMonitor() *reachability.Monitor {
	return &reachability.Monitor{
		Links: n.transport.mesh, HasBacklogSince: n.transport.phones.HasBacklogSince,
		GetRoster: func() (*chain.Roster, chain.ValidatorID) {
			state := n.chainState.Load()
			return state.Directory.Roster, state.Self
		},
		OnIsolationChange: func(isIsolated bool) {
			n.isIsolated.Store(isIsolated)
			n.signalVerdictChange()
		},
		OnPortChange: func(isClosed bool) {
			if isClosed {
				n.logger.Warn(portClosedAdvice, "listen", n.config.Listen)
			} else {
				n.logger.Info("phones can reach this entry again")
			}
		},
	}
}

// isMixing is what heartbeats report. An entry that no phone can reach says no, so that the
// directory assigns its phones a backup.
func (n *Node) isMixing() bool {
	return n.serving.Load() && (!n.transport.monitor.IsPortClosed() || n.transport.phones.GetStatistics().SessionCount > 0)
}

// serveWebSocket serves the phones whose networks block UDP. The validator runs without it if its port is taken.
func (n *Node) serveWebSocket(ctx context.Context) error {
	_, listenPort, _ := net.SplitHostPort(n.config.Listen)
	problem := apiOwnsPort
	if _, apiPort, _ := net.SplitHostPort(n.config.APIAddress); apiPort != listenPort {
		listener, err := n.environment.ListenTCP(n.config.Listen)
		if err == nil {
			err = n.transport.tunnel.Serve(ctx, listener)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		n.logger.Warn("phones whose networks block UDP cannot connect", "error", err)
		problem = err.Error()
	}
	n.transport.webSocketProblem.Store(&problem)
	return nil
}
