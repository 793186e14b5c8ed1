package tunnel

import (
	"bytes"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/bilvana/mixledger/internal/transport/timedio"
)

const (
	maxClientConnections = 12
	// maxConnectionsPerHost applies to one host and port, whose name can resolve to any number of addresses.
	maxConnectionsPerHost = 4
	// stallTimeout replaces a connection that leaves datagrams unanswered. After a change of the
	// phone's address, TCP would retransmit into it for minutes.
	stallTimeout = 8 * time.Second
	ackWindow    = 250 * time.Millisecond
)

// keyExchanges excludes the post-quantum shares, which add 2 KB to each handshake and protect only ciphertext.
var keyExchanges = []tls.CurveID{tls.X25519, tls.CurveP256}

// Client is a phone's side. It opens a connection to each address that it sends to. It is safe for concurrent use.
type Client struct {
	// BlockInterval, if set before the first connection, extends the idle timeout on a network with long slots.
	BlockInterval time.Duration

	receive timedio.ReceiveFunc
	// sendDelay is 0 if writes are not timed.
	sendDelay time.Duration
	dial      func(ctx context.Context, network, address string) (net.Conn, error)

	mutex       sync.Mutex
	connections map[netip.AddrPort]*clientConnection // nil after Close
}

type clientConnection struct {
	stream
	// timed is set before the first message is written, unless the Client has no sendDelay.
	timed  *timedio.Stream
	cancel context.CancelFunc
	// stalledAt is the deadline for the next incoming datagram, or zero. The Client's mutex guards it.
	stalledAt time.Time
	heardAt   time.Time

	host             string
	openedAt, sentAt time.Time
}

// NewClient returns a Client without connections that passes each datagram to receive.
func NewClient(dialer net.Dialer, receive func(from netip.AddrPort, data []byte)) *Client {
	return NewTimedClient(dialer, 0, func(_ time.Time, from netip.AddrPort, data []byte) { receive(from, data) })
}

// NewTimedClient is NewClient for connections that are a [timedio.Stream] with sendDelay, unless that is 0.
func NewTimedClient(dialer net.Dialer, sendDelay time.Duration, receive timedio.ReceiveFunc) *Client {
	dialer.KeepAlive = -1 // The link's own packets keep the connection alive.
	return &Client{
		receive: receive, sendDelay: sendDelay, dial: dialer.DialContext,
		connections: make(map[netip.AddrPort]*clientConnection),
	}
}

// Send queues a copy of data for the TCP address to. It does not block.
func (c *Client) Send(to netip.AddrPort, data []byte) { c.SendToHost(to.Addr().String(), to, data) }

// SendToHost is Send for an address that was resolved from host. A new connection gives host as its TLS server name
// and HTTP host, by which firewalls and reverse proxies select.
func (c *Client) SendToHost(host string, to netip.AddrPort, data []byte) {
	c.SendAfter(time.Now(), host, to, data)
}

// SendAfter is SendToHost for data that must leave sendDelay after eventTime.
func (c *Client) SendAfter(eventTime time.Time, host string, to netip.AddrPort, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, connection := time.Now(), c.connections[to]
	if connection != nil && !connection.stalledAt.IsZero() && now.After(connection.stalledAt) {
		connection.cancel()
		delete(c.connections, to)
		connection = nil
	}
	if connection == nil {
		if c.connections == nil || !c.freeConnection(now, host, to.Port()) {
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		connection = &clientConnection{stream: make(stream, queueLength), cancel: cancel, stalledAt: now.Add(setupTimeout)}
		connection.host, connection.openedAt = host, now
		c.connections[to] = connection
		go c.runConnection(ctx, host, to, connection)
	}
	connection.queueMessage(queuedMessage{bytes.Clone(data), func() {
		if connection.timed != nil {
			connection.timed.SetEventTime(eventTime)
		}
	}})
	connection.sentAt = now
	// A datagram just after an incoming one is an acknowledgement, which gets no answer.
	if connection.stalledAt.IsZero() && now.Sub(connection.heardAt) > ackWindow {
		connection.stalledAt = now.Add(stallTimeout)
	}
}

// freeConnection reports whether another connection to host and port is within the limits. A faulty validator can keep
// one open for ever, so at a limit it closes the least recently used of those that are older than idleTimeout.
func (c *Client) freeConnection(now time.Time, host string, port uint16) bool {
	var candidates []netip.AddrPort
	for address, connection := range c.connections {
		if connection.host == host && address.Port() == port {
			candidates = append(candidates, address)
		}
	}
	if len(candidates) < maxConnectionsPerHost {
		if len(c.connections) < maxClientConnections {
			return true
		}
		candidates = slices.Collect(maps.Keys(c.connections))
	}
	candidates = slices.DeleteFunc(candidates, func(address netip.AddrPort) bool {
		return now.Sub(c.connections[address].openedAt) < idleTimeout
	})
	if len(candidates) == 0 {
		return false
	}
	evicted := slices.MinFunc(candidates, func(a, b netip.AddrPort) int {
		return c.connections[a].sentAt.Compare(c.connections[b].sentAt)
	})
	c.connections[evicted].cancel()
	delete(c.connections, evicted)
	return true
}

func (c *Client) runConnection(ctx context.Context, host string, to netip.AddrPort, connection *clientConnection) {
	defer connection.cancel()
	setupContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	transport := &http.Transport{
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			conn, err := c.dial(ctx, network, to.String())
			if tcp, isTCP := conn.(*net.TCPConn); isTCP && c.sendDelay > 0 {
				connection.timed = timedio.NewStream(tcp, c.sendDelay)
				return connection.timed, nil
			}
			return conn, err
		},
		// The certificate identifies nobody; see the package comment.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, CurvePreferences: keyExchanges}, //nolint:gosec
	}
	defer transport.CloseIdleConnections()
	httpClient := &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	target := url.URL{Scheme: "wss", Host: net.JoinHostPort(host, strconv.Itoa(int(to.Port()))), Path: urlPath}
	//nolint:bodyclose // Dial closes the body.
	if conn, _, err := websocket.Dial(setupContext, target.String(), &websocket.DialOptions{HTTPClient: httpClient}); err == nil {
		connection.run(ctx, conn, c.BlockInterval, func(data []byte) {
			c.mutex.Lock()
			connection.stalledAt, connection.heardAt = time.Time{}, time.Now()
			c.mutex.Unlock()
			arrivalTime := time.Now()
			if connection.timed != nil {
				arrivalTime = connection.timed.GetArrivalTime()
			}
			c.receive(arrivalTime, to, data)
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections[to] == connection {
		delete(c.connections, to)
	}
}

// Close ends every connection. It does not wait for a running receive callback.
func (c *Client) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		connection.cancel()
	}
	c.connections = nil
	return nil
}
