package api

import (
	"hash/maphash"
	"net"
	"net/http"
	"sync"

	"github.com/bilvana/mixledger/internal/base/connlimit"
)

const (
	maxAuthenticatedCount = 256
	// Connections that have sent no request with a role key are limited per group of source addresses.
	sourceGroupCount = 8
	maxPendingCount  = 128
)

// newConnectionHook returns an http.Server.ConnState under which a new connection is always accepted. One without
// a role key can displace only others of its source group that have not yet shown one.
func newConnectionHook() func(net.Conn, http.ConnState) {
	seed, trackAuthenticated := maphash.MakeSeed(), connlimit.NewHook(maxAuthenticatedCount)
	var trackPending [sourceGroupCount]func(net.Conn, http.ConnState)
	for group := range trackPending {
		trackPending[group] = connlimit.NewHook(maxPendingCount)
	}
	var pendingGroups sync.Map // by connection
	return func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // Without a port, all share one group.
			group := maphash.String(seed, host) % sourceGroupCount
			pendingGroups.Store(conn, group)
			trackPending[group](conn, state)
			return
		}
		if group, isPending := pendingGroups.Load(conn); isPending {
			// A request follows a complete handshake.
			if state != http.StateClosed && (state != http.StateActive || !conn.(*callerConn).authenticate()) {
				return
			}
			pendingGroups.Delete(conn)
			if trackPending[group.(uint64)](conn, http.StateClosed); state == http.StateActive {
				trackAuthenticated(conn, http.StateNew)
			}
		}
		trackAuthenticated(conn, state)
	}
}
