package tunnel

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/pipelistener"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// sourceListener gives each accepted connection the current value of source as its remote address.
type sourceListener struct {
	*pipelistener.Listener
	source atomic.Pointer[net.TCPAddr]
}

type sourceConn struct {
	net.Conn
	source net.Addr
}

func (c sourceConn) RemoteAddr() net.Addr { return c.source }

func (l *sourceListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return sourceConn{conn, l.source.Load()}, nil
}

// connectFrom returns a Client whose connection is open and comes from source.
func (l *sourceListener) connectFrom(source netip.AddrPort, receive func(netip.AddrPort, []byte)) *Client {
	l.source.Store(net.TCPAddrFromAddrPort(source))
	client := NewClient(net.Dialer{}, receive)
	client.dial = func(ctx context.Context, _, _ string) (net.Conn, error) { return l.Dial(ctx) }
	client.Send(entryAddress, []byte{0})
	time.Sleep(3 * acceptInterval)
	return client
}

// The phone link serves requests in turn by host. The flood has four times the rate that it answers.
func TestRequestFloodOfOneHostDoesNotExcludeOtherHosts(t *testing.T) {
	const step, requestCount = 10 * time.Millisecond, 20
	for name, connectionCount := range map[string]int{"control": 1, "many connections": 80} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				listener := &sourceListener{Listener: pipelistener.New()}
				var server *Server
				send := func(datagram udp.Datagram) { server.Send(datagram) }
				phones := phonelink.NewServer(phonelink.Config{
					Now: time.Now, Send: send, BuildHandshakeFrame: func() []byte { return nil },
				})
				server = NewServer(phones.HandleDatagram)
				ctx, cancel := context.WithCancel(t.Context())
				go func() { _ = server.Serve(ctx, listener) }()

				var responseCount atomic.Int32
				countResponse := func(netip.AddrPort, []byte) { responseCount.Add(1) }
				clients := []*Client{listener.connectFrom(netip.MustParseAddrPort("192.0.2.2:1"), countResponse)}
				for port := range uint16(connectionCount) {
					source := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.3"), 1+port)
					clients = append(clients, listener.connectFrom(source, func(netip.AddrPort, []byte) {}))
				}
				sendFlood := func(duration time.Duration) {
					for range duration / step {
						time.Sleep(step)
						for index := range 80 {
							clients[1+index%connectionCount].Send(entryAddress, phonelink.NewStatusRequest(false))
						}
						synctest.Wait()
					}
				}
				sendFlood(2 * time.Second)
				for range requestCount {
					clients[0].Send(entryAddress, phonelink.NewStatusRequest(false))
					synctest.Wait()
					sendFlood(5 * step)
				}
				sendFlood(time.Second / 2)
				if count := responseCount.Load(); count != requestCount {
					t.Errorf("the other host got %d responses, expected %d", count, requestCount)
				}

				for _, client := range clients {
					_ = client.Close()
				}
				cancel()
				phones.Close()
				time.Sleep(time.Minute) // The clock stops when this function returns, and the server has timers.
			})
		})
	}
}
