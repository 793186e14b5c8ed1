package tunnel

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/bilvana/mixledger/internal/base/pipelistener"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

var phoneHost, floodHost = netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")

// backlogListener has a bounded backlog in the order of arrival, like a kernel.
type backlogListener struct {
	*pipelistener.Listener
	backlog chan net.Conn
	closed  <-chan struct{}
}

func (l backlogListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.backlog:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// dial returns a connection that gets no answer if the backlog is full.
func (l backlogListener) dial(source netip.AddrPort) net.Conn {
	client, server := net.Pipe()
	select {
	case l.backlog <- sourceConn{server, net.TCPAddrFromAddrPort(source)}:
	default:
	}
	return client
}

func runBacklogServer(t *testing.T, test func(t *testing.T, listener backlogListener)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		listener := backlogListener{pipelistener.New(), make(chan net.Conn, 4096), ctx.Done()}
		var server *Server
		server = NewServer(func(datagram udp.Datagram) { server.Send(datagram) })
		go func() { _ = server.Serve(ctx, listener) }()
		test(t, listener)
		cancel()
		time.Sleep(time.Minute) // The clock stops when this function returns, and the server has timers.
	})
}

// The other host opens connections and sends nothing. The phone needs setupTime for its handshakes, as on 2G.
func TestConnectionsOfOneHostDoNotExcludeOtherHosts(t *testing.T) {
	for name, test := range map[string]struct{ floodInterval, setupTime time.Duration }{
		"control":     {time.Second, 5 * time.Second},
		"accept rate": {acceptInterval / 4, 0},
		"slow setup":  {acceptInterval, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runBacklogServer(t, func(t *testing.T, listener backlogListener) {
				var port uint16
				sendFlood := func(duration time.Duration) {
					for range duration / test.floodInterval {
						time.Sleep(test.floodInterval)
						port++
						listener.dial(netip.AddrPortFrom(floodHost, port))
					}
				}
				var isEchoed atomic.Bool
				client := NewClient(net.Dialer{}, func(netip.AddrPort, []byte) { isEchoed.Store(true) })
				defer client.Close()
				client.dial = func(context.Context, string, string) (net.Conn, error) {
					defer time.Sleep(test.setupTime)
					return listener.dial(netip.AddrPortFrom(phoneHost, 1)), nil
				}
				sendFlood(6 * time.Second)
				client.Send(entryAddress, []byte{1})
				sendFlood(test.setupTime)
				sendFlood(time.Second / 2)
				time.Sleep(time.Millisecond)
				synctest.Wait()
				if !isEchoed.Load() {
					t.Error("the phone got no answer within 0.5 s")
				}
			})
		})
	}
}

// The phones, five times an entry's design load, share one address and use their sessions once per slot.
func TestNewConnectionsOfOneHostEvictNoSession(t *testing.T) {
	for name, floodCount := range map[string]int{"control": 100, "flood": 2500} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, evictedCount := NewServer(nil), 0
				addConnection := func(host netip.Addr, cancel func()) netip.AddrPort {
					time.Sleep(acceptInterval)
					added := &serverConnection{make(stream, 1), cancel, time.Now(), new(atomic.Int64)}
					return server.addConnection(added, netip.AddrPortFrom(host, 1))
				}
				for range 3750 {
					server.Send(udp.Datagram{Address: addConnection(phoneHost, func() { evictedCount++ }), Data: []byte{0x82}})
				}
				addConnection(phoneHost, func() { evictedCount++ }) // Its handshake is in progress.
				for range floodCount {
					addConnection(floodHost, func() {})
				}
				if evictedCount != 0 {
					t.Errorf("%d phones were evicted, expected none", evictedCount)
				}
			})
		})
	}
}

// Pongs would bypass the egress scheduler.
func TestWebSocketPingsAreNotAnswered(t *testing.T) {
	runBacklogServer(t, func(t *testing.T, listener backlogListener) {
		transport := &http.Transport{
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				return listener.dial(netip.AddrPortFrom(floodHost, 1)), nil
			},
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec
		}
		options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}
		//nolint:bodyclose // Dial closes the body.
		conn, _, err := websocket.Dial(t.Context(), "wss://"+entryAddress.String()+urlPath, options)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.CloseNow() }()
		ctx, cancel := context.WithTimeout(conn.CloseRead(t.Context()), time.Second)
		defer cancel()
		if conn.Ping(ctx) == nil {
			t.Error("the server answered a ping")
		}
	})
}

// HTTP responses bypass the egress scheduler, and 250 a second of 10 kB would fill an uplink.
func TestResponseToAnInvalidRequestHasABoundedSize(t *testing.T) {
	const maxResponseSize = 400
	const upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\n"
	const key = "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	longValue := strings.Repeat("\xff", 2200) // A longer request is not read.
	for name, test := range map[string]struct{ path, headers string }{
		"control":    {urlPath, ""},
		"path":       {"//" + longValue, ""},
		"connection": {urlPath, "Connection: " + longValue + "\r\n"},
		"version":    {urlPath, upgrade + "Sec-WebSocket-Version: " + longValue + "\r\n"},
		"origin":     {urlPath, upgrade + key + "Origin: :" + longValue + "\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			runBacklogServer(t, func(t *testing.T, listener backlogListener) {
				config := &tls.Config{InsecureSkipVerify: true} //nolint:gosec
				conn := tls.Client(listener.dial(netip.AddrPortFrom(floodHost, 1)), config)
				request := "GET " + test.path + " HTTP/1.1\r\nHost: entry\r\n" + test.headers + "\r\n"
				if _, err := io.WriteString(conn, request); err != nil {
					t.Fatal(err)
				}
				response, err := io.ReadAll(conn)
				if err != nil || len(response) == 0 || len(response) > maxResponseSize {
					t.Errorf("a request of %d B got %d B and error %v, expected 1 to %d B",
						len(request), len(response), err, maxResponseSize)
				}
			})
		})
	}
}

func TestConnectionsWaitForTheUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const grantInterval, connectionsPerGrant, grantCount = 100 * time.Millisecond, 2, 10
		closed := make(chan struct{})
		backlog := backlogListener{pipelistener.New(), make(chan net.Conn, 4096), closed}
		listener := newPacedListener(backlog, func() int {
			time.Sleep(grantInterval)
			return connectionsPerGrant * setupWriteBytes
		})
		startTime := time.Now()
		for port := range uint16(grantCount * connectionsPerGrant) {
			backlog.dial(netip.AddrPortFrom(floodHost, port+1))
			_ = requireValue(listener.Accept()).Close()
		}
		expected := grantCount * (grantInterval + connectionsPerGrant*acceptInterval)
		if elapsed := time.Since(startTime); elapsed != expected {
			t.Errorf("the connections took %v, expected %v", elapsed, expected)
		}
		close(closed)
		_ = listener.Close()
	})
}
