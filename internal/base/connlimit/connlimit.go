// Package connlimit bounds the open connections of an HTTP server without letting idle ones lock callers out.
package connlimit

import (
	"net"
	"net/http"
	"slices"
	"sync"
)

type connection struct {
	net.Conn
	isActive bool
}

// NewHook returns an http.Server.ConnState that keeps at most limit connections open. A new connection beyond the
// limit closes the one that has been without a request for longest, or the oldest request if all others have one.
func NewHook(limit int) func(net.Conn, http.ConnState) {
	var mutex sync.Mutex
	var connections []connection // by the time of their last state change
	return func(conn net.Conn, state http.ConnState) {
		mutex.Lock()
		defer mutex.Unlock()
		index := slices.IndexFunc(connections, func(c connection) bool { return c.Conn == conn })
		if index >= 0 {
			connections = slices.Delete(connections, index, index+1)
		} else if state != http.StateNew {
			return // It has been evicted.
		}
		if state == http.StateClosed || state == http.StateHijacked {
			return
		}
		if len(connections) >= limit {
			index = max(0, slices.IndexFunc(connections, func(c connection) bool { return !c.isActive }))
			evicted := connections[index].Conn
			if wrapper, ok := evicted.(interface{ NetConn() net.Conn }); ok {
				evicted = wrapper.NetConn() // Closing a TLS connection writes to it and can block.
			}
			_ = evicted.Close()
			connections = slices.Delete(connections, index, index+1)
		}
		connections = append(connections, connection{conn, state == http.StateActive})
	}
}
