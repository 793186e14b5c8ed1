package apitest

import (
	"context"
	"io"
	"net"
	"sync"
)

// pipeListener is an in-memory net.Listener. A goroutine that waits on a real socket would stop a bubble's clock.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newPipeListener() *pipeListener {
	return &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// dial joins two pipes by copying goroutines, whose buffers let both ends write at once, as TLS alerts require.
func (l *pipeListener) dial(ctx context.Context) (net.Conn, error) {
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

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
