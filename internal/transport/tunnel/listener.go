package tunnel

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/transport/fairqueue"
)

const (
	// maxSetupConnections bounds the connections that wait for their TLS handshake, and those that have begun it.
	maxSetupConnections = 1024
	// acceptInterval limits TLS handshakes to about a fifth of a core.
	acceptInterval = 4 * time.Millisecond
)

// connectionSet holds maxSetupConnections, and closes one of the host that has the most to make room.
type connectionSet struct {
	mutex       sync.Mutex
	connections fairqueue.Queue[net.Conn]
}

// parseSource returns the zero address, one host for all, for a connection that is not TCP.
func parseSource(remoteAddress string) netip.AddrPort {
	source, _ := netip.ParseAddrPort(remoteAddress)
	return source
}

func (s *connectionSet) add(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	evicted, isEvicted := s.connections.Push(parseSource(conn.RemoteAddr().String()), conn, maxSetupConnections)
	if !isEvicted {
		return
	}
	if wrapper, ok := evicted.(interface{ NetConn() net.Conn }); ok {
		evicted = wrapper.NetConn() // Closing a TLS connection writes to it and can block.
	}
	_ = evicted.Close()
}

func (s *connectionSet) pop() (net.Conn, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connections.Pop()
}

// trackState is an http.Server.ConnState that holds the connections that are not yet WebSockets.
func (s *connectionSet) trackState(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		s.add(conn)
	}
	if state == http.StateHijacked || state == http.StateClosed {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.connections.Remove(parseSource(conn.RemoteAddr().String()), func(other net.Conn) bool { return other == conn })
	}
}

// pacedListener returns one connection per acceptInterval, in turn by host. It empties the kernel's backlog at once,
// because that is served in the order of arrival.
type pacedListener struct {
	net.Listener
	waiting   connectionSet
	arrivals  chan struct{}
	failures  chan error
	closed    chan struct{}
	closeOnce sync.Once
	// waitForUplink is Server.WaitForUplink, and creditBytes the unused part of its results.
	waitForUplink func() int
	creditBytes   int
}

func newPacedListener(listener net.Listener, waitForUplink func() int) *pacedListener {
	paced := &pacedListener{
		Listener: listener, arrivals: make(chan struct{}, 1), failures: make(chan error), closed: make(chan struct{}),
		waitForUplink: waitForUplink,
	}
	go paced.queueConnections()
	return paced
}

func (l *pacedListener) queueConnections() {
	for {
		conn, err := l.Listener.Accept()
		if err == nil {
			l.waiting.add(conn)
			select {
			case l.arrivals <- struct{}{}:
			default:
			}
			continue
		}
		select {
		case l.failures <- err: // The caller of Accept decides whether to go on.
		case <-l.closed:
			for conn, found := l.waiting.pop(); found; conn, found = l.waiting.pop() {
				_ = conn.Close()
			}
			return
		}
	}
}

func (l *pacedListener) Accept() (net.Conn, error) {
	time.Sleep(acceptInterval)
	for {
		if conn, found := l.waiting.pop(); found {
			l.reserveSetupBytes()
			return conn, nil
		}
		select {
		case <-l.arrivals:
		case err := <-l.failures:
			return nil, err
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
}

func (l *pacedListener) reserveSetupBytes() {
	if l.waitForUplink == nil {
		return
	}
	for l.creditBytes < setupWriteBytes {
		l.creditBytes += l.waitForUplink()
	}
	l.creditBytes -= setupWriteBytes
}

func (l *pacedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
