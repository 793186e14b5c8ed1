// Package pipelistener connects servers and clients in memory, for tests under testing/synctest.
package pipelistener

import (
	"context"
	"io"
	"net"
	"sync"
)

// Listener is an in-memory net.Listener. A goroutine that waits on a real socket would stop a bubble's clock.
type Listener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// New returns an open Listener.
func New() *Listener {
	return &Listener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// Dial joins two pipes by copying goroutines, whose buffers let both ends write at once, as TLS alerts require.
func (l *Listener) Dial(ctx context.Context) (net.Conn, error) {
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	select {
	case l.connections <- server:
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	go relayBytes(clientRelay, serverRelay)
	go relayBytes(serverRelay, clientRelay)
	return client, nil
}

func relayBytes(destination, source net.Conn) {
	_, _ = io.Copy(destination, source)
	_, _ = destination.Close(), source.Close()
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
