package tunnel

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/pipelistener"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

var entryAddress = netip.MustParseAddrPort("192.0.2.1:7400")

// countingListener connects a Client to a Server in memory.
type countingListener struct {
	*pipelistener.Listener
	dialCount atomic.Int32
	// blockedDial is the number of the connection whose writes vanish, as after a change of address.
	blockedDial atomic.Int32
}

type blockableConn struct {
	net.Conn
	isBlocked func() bool
}

func (c blockableConn) Write(data []byte) (int, error) {
	if c.isBlocked() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (l *countingListener) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	number := l.dialCount.Add(1)
	conn, err := l.Dial(ctx)
	return blockableConn{conn, func() bool { return l.blockedDial.Load() == number }}, err
}

// runEcho calls test with a function that sends a datagram and reports whether it came back.
func runEcho(t *testing.T, test func(t *testing.T, server *Server, listener *countingListener, echo func(size int) bool)) {
	synctest.Test(t, func(t *testing.T) {
		listener := &countingListener{Listener: pipelistener.New()}
		var server *Server
		server = NewServer(func(datagram udp.Datagram) {
			if IsAddress(datagram.Address) {
				server.Send(datagram)
			}
		})
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = server.Serve(ctx, listener) }()
		received := make(chan []byte, 1)
		client := NewClient(net.Dialer{}, func(_ netip.AddrPort, data []byte) { received <- data })
		client.dial = listener.dial
		test(t, server, listener, func(size int) bool {
			data := bytes.Repeat([]byte{byte(size)}, size)
			client.Send(entryAddress, data)
			time.Sleep(time.Second)
			return len(received) > 0 && bytes.Equal(<-received, data)
		})
		_ = client.Close()
		cancel()
		time.Sleep(time.Minute) // The clock stops when this function returns, and the server has timers.
	})
}

func TestDatagramsShareOneConnectionUntilItIsIdle(t *testing.T) {
	runEcho(t, func(t *testing.T, server *Server, listener *countingListener, echo func(int) bool) {
		for size := 1; size <= maxMessageSize; size += 25 {
			if !echo(size) {
				t.Fatalf("datagram of %d bytes did not return", size)
			}
		}
		if time.Sleep((chain.MaxSkippedSlots + 1) * minBlockInterval); !echo(10) || listener.dialCount.Load() != 1 {
			t.Fatalf("the longest gap between two turns took %d dials, expected 1", listener.dialCount.Load())
		}
		time.Sleep(computeSilenceTimeout(0) + 15*time.Second)
		if count, _ := server.GetStatistics(); count != 0 || listener.dialCount.Load() != 1 || !echo(10) {
			t.Errorf("%d connections are open after %d dials, expected 0, 1 and then a new one", count, listener.dialCount.Load())
		}
	})
}

func TestOversizedMessageEndsOnlyItsConnection(t *testing.T) {
	runEcho(t, func(t *testing.T, _ *Server, _ *countingListener, echo func(int) bool) {
		isEchoed := echo(maxMessageSize + 2)
		if time.Sleep(setupTimeout); isEchoed || !echo(10) {
			t.Error("expected no answer to the oversized message and one to the next")
		}
	})
}

func TestStalledConnectionIsReplaced(t *testing.T) {
	runEcho(t, func(t *testing.T, _ *Server, listener *countingListener, echo func(int) bool) {
		echo(10)
		listener.blockedDial.Store(1)
		for start := time.Now(); !echo(10); {
			if time.Since(start) > stallTimeout+2*time.Second {
				t.Fatalf("no answer within %v", time.Since(start))
			}
		}
	})
}

func TestConnectionWithoutASessionIsEvictedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(nil)
		var evicted []int
		addConnection := func(index int) netip.AddrPort {
			time.Sleep(acceptInterval)
			cancel := func() { evicted = append(evicted, index) }
			added := &serverConnection{make(stream, 1), cancel, time.Now(), new(atomic.Int64)}
			return server.addConnection(added, netip.AddrPort{})
		}
		first := addConnection(0)
		for index := 1; index < maxSessionlessConnections; index++ {
			addConnection(index)
		}
		server.Send(udp.Datagram{Address: first, Data: []byte{0x82}})
		addConnection(maxSessionlessConnections)
		if addConnection(maxSessionlessConnections + 1); len(evicted) != 1 || evicted[0] != 1 {
			t.Errorf("evicted connections are %v, expected [1]", evicted)
		}
	})
}

func TestClientDialsTheAddressAndNamesTheHost(t *testing.T) {
	for host, expected := range map[string]string{"entry.test": "entry.test", entryAddress.Addr().String(): ""} {
		synctest.Test(t, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			defer serverEnd.Close()
			client := NewClient(net.Dialer{}, nil)
			defer client.Close()
			client.dial = func(_ context.Context, _, address string) (net.Conn, error) {
				if address != entryAddress.String() {
					t.Errorf("the client dialled %s, expected %v", address, entryAddress)
				}
				return clientEnd, nil
			}
			client.SendToHost(host, entryAddress, []byte{1})
			serverName := "no ClientHello"
			_ = tls.Server(serverEnd, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				serverName = hello.ServerName
				return nil, net.ErrClosed
			}}).Handshake()
			if serverName != expected {
				t.Errorf("the server name is %q, expected %q", serverName, expected)
			}
		})
	}
}
