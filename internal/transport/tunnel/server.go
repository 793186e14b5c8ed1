package tunnel

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/bilvana/mixledger/internal/base/connlimit"
	"github.com/bilvana/mixledger/internal/transport/fairqueue"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	// maxConnections holds an entry's phones at five times the design load.
	maxConnections = 4096
	// minSessionlessConnections is the room that connections without a session keep while the limit is reached.
	minSessionlessConnections = 256
	// maxSessionlessConnections bounds the memory that hosts without a device token can take.
	maxSessionlessConnections = 1024
)

// virtualPrefix holds the addresses that stand for connections. The IETF reserves it, so no UDP peer has one. It is
// followed by a keyed hash of the remote host, which therefore has its own /48 and its own turn in the phone link's
// request queue. The low 64 bits are the connection's number.
var virtualPrefix = netip.MustParsePrefix("100::/8")

// IsAddress reports whether address stands for a connection of a Server and not for a UDP peer.
func IsAddress(address netip.AddrPort) bool { return virtualPrefix.Contains(address.Addr()) }

// Server is a validator's side. It is safe for concurrent use.
type Server struct {
	// BlockInterval, if set before the first connection, extends the idle timeout on a network with long slots.
	BlockInterval time.Duration
	// WaitForUplink, if set before Serve, returns a number of bytes once the uplink has them to spare. The setup of each
	// connection waits for its share.
	WaitForUplink func() (grantedBytes int)

	receive  func(udp.Datagram)
	hostSeed maphash.Seed

	mutex       sync.Mutex
	connections map[netip.AddrPort]*serverConnection
	// sessionless holds the connections that have carried no datagram of a session.
	sessionless    fairqueue.Queue[netip.AddrPort]
	acceptedCount  uint64
	evictedCount   uint64
	queueFullCount uint64
}

type serverConnection struct {
	stream
	cancel context.CancelFunc
	// usedAt is when it was accepted or last carried a datagram of a session, which needs a device token.
	usedAt      time.Time
	writeCredit *atomic.Int64 // of its limitedConn
}

// NewServer returns a Server that passes each datagram to receive, under an address for which IsAddress is true.
func NewServer(receive func(udp.Datagram)) *Server {
	return &Server{
		receive: receive, hostSeed: maphash.MakeSeed(), connections: make(map[netip.AddrPort]*serverConnection),
	}
}

// Serve accepts connections on listener until ctx ends, and then closes them all.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	certificate, err := createCertificate()
	if err != nil {
		_ = listener.Close()
		return fmt.Errorf("tunnel: create TLS certificate: %w", err)
	}
	var settingUp connectionSet
	server := &http.Server{
		Handler:     http.HandlerFunc(s.handleConnection), // The redirects of a ServeMux would repeat the path.
		ReadTimeout: setupTimeout, WriteTimeout: setupTimeout, MaxHeaderBytes: 4096, ConnContext: attachLimitedConn,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateActive { // The request's header has been parsed.
				getLimitedConn(conn).SetReadLimit(connlimit.Unlimited)
			}
			settingUp.trackState(conn, state)
		},
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(slog.DiscardHandler, slog.LevelError), // Its messages name phones' addresses.
	}
	// HTTP responses and pongs bypass the egress scheduler, so a connection gets one response and no pong.
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	// Without session tickets, TLS links no two connections of a phone.
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, CurvePreferences: keyExchanges, SessionTicketsDisabled: true}
	err = server.Serve(tls.NewListener(&limitedListener{Listener: newPacedListener(listener, s.WaitForUplink)}, config))
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("tunnel: %w", err)
}

func createCertificate() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(10, 0, 0)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}

func (s *Server) handleConnection(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path != urlPath {
		response.WriteHeader(http.StatusNotFound)
		return
	}
	limited, _ := request.Context().Value(limitedConnKey{}).(*limitedConn)
	options := &websocket.AcceptOptions{OnPingReceived: func(context.Context, []byte) bool { return false }}
	conn, err := websocket.Accept(meteredResponse{response, limited.chargeFrame}, request, options)
	if err != nil {
		return // Accept has answered.
	}
	request.Header = nil // net/http keeps the request for as long as the connection.
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	connection := &serverConnection{make(stream, queueLength), cancel, time.Now(), &limited.writeCredit}
	address := s.addConnection(connection, parseSource(request.RemoteAddr))
	connection.run(ctx, conn, s.BlockInterval, func(data []byte) {
		s.receive(udp.Datagram{Address: address, Data: data})
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeConnection(address)
}

func (s *Server) removeConnection(address netip.AddrPort) {
	delete(s.connections, address)
	s.removeSessionless(address)
}

func (s *Server) removeSessionless(address netip.AddrPort) {
	s.sessionless.Remove(address, func(netip.AddrPort) bool { return true })
}

// selectEviction returns a connection without a session, of the host that has the most. If those are few, it returns the
// least recently used of all, so that idle ones lock nobody out.
func (s *Server) selectEviction() (oldest netip.AddrPort) {
	if s.sessionless.Len() >= minSessionlessConnections {
		return s.sessionless.Evict()
	}
	for address, connection := range s.connections {
		if !oldest.IsValid() || connection.usedAt.Before(s.connections[oldest].usedAt) {
			oldest = address
		}
	}
	return oldest
}

func (s *Server) addConnection(added *serverConnection, remote netip.AddrPort) netip.AddrPort {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= maxConnections || s.sessionless.Len() >= maxSessionlessConnections {
		evicted := s.selectEviction()
		s.connections[evicted].cancel()
		s.removeConnection(evicted)
		s.evictedCount++
	}
	s.acceptedCount++
	host := virtualPrefix.Addr().As16()
	hostHash := binary.BigEndian.AppendUint64(nil, maphash.Comparable(s.hostSeed, fairqueue.GetHost(remote)))
	copy(host[1:6], hostHash)
	binary.BigEndian.PutUint64(host[8:], s.acceptedCount)
	address := netip.AddrPortFrom(netip.AddrFrom16(host), 0)
	s.connections[address] = added
	s.sessionless.Push(address, address, maxConnections)
	return address
}

// Send queues a copy of a datagram whose address came from the Server. It does not block.
func (s *Server) Send(datagram udp.Datagram) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection := s.connections[datagram.Address]
	if connection == nil {
		return // The session outlives its connection, as it would a NAT mapping.
	}
	if phonelink.IsSessionDatagram(datagram.Data) {
		connection.usedAt = time.Now()
		s.removeSessionless(datagram.Address)
	}
	creditBytes := int64(len(datagram.Data) + messageOverheadBytes)
	connection.writeCredit.Add(creditBytes)
	if !connection.send(bytes.Clone(datagram.Data)) {
		connection.writeCredit.Add(-creditBytes)
		s.queueFullCount++
	}
}

// GetStatistics returns the number of open connections and the drops by reason.
func (s *Server) GetStatistics() (connectionCount int, drops map[string]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections), map[string]uint64{"evicted": s.evictedCount, "queue_full": s.queueFullCount}
}

// Wrap returns conn with the datagrams for the Server's addresses diverted to it, so that one scheduler paces both.
func (s *Server) Wrap(conn udp.Conn) udp.Conn { return divertingConn{conn, s} }

type divertingConn struct {
	udp.Conn
	server *Server
}

func (c divertingConn) Send(batch []udp.Datagram) {
	start := 0
	for index, datagram := range batch {
		if IsAddress(datagram.Address) {
			c.Conn.Send(batch[start:index])
			c.server.Send(datagram)
			start = index + 1
		}
	}
	c.Conn.Send(batch[start:])
}
