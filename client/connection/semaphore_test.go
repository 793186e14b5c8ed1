package connection

import (
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
)

// blockingSocket imitates a thread that gets no CPU time until resumed is closed.
type blockingSocket struct {
	sendCount atomic.Int32
	resumed   chan struct{}
}

func (s *blockingSocket) Send(netip.AddrPort, []byte) {
	s.sendCount.Add(1)
	<-s.resumed
}

func (*blockingSocket) Close() error { return nil }

func TestNetworkHandlesAtMostOneTimerForEachThread(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		socket, threadCount := &blockingSocket{resumed: make(chan struct{})}, runtime.GOMAXPROCS(0)
		config := Config{
			Network: n.network, Token: make([]byte, token.Size),
			Listen: func(func(netip.AddrPort, []byte)) (Socket, error) { return socket, nil },
		}
		for range 2 * threadCount {
			c, err := New(config, nil)
			n.Require(err)
			n.Require(c.Start())
			n.t.Cleanup(func() { _ = c.Close() })
		}
		time.Sleep(minResponseTimeout / 2)
		if count := int(socket.sendCount.Load()); count != threadCount {
			n.t.Errorf("%d Connections have begun a handshake at once, expected %d", count, threadCount)
		}
		close(socket.resumed)
		synctest.Wait()
		if count := int(socket.sendCount.Load()); count != 2*threadCount {
			n.t.Errorf("%d Connections have sent a handshake, expected %d", count, 2*threadCount)
		}
	})
}
