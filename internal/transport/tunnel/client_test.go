package tunnel

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/bilvana/mixledger/internal/base/pipelistener"
)

// The first byte of a connection's first message selects whether serveEchoes repeats it.
const requestOne, requestMany = 1, 2

// serveEchoes answers the first message of each connection, and has no idle timeout.
func serveEchoes(ctx context.Context, t *testing.T, listener net.Listener) {
	t.Helper()
	certificate, err := createCertificate()
	if err != nil {
		t.Fatal(err)
	}
	handler := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		conn, err := websocket.Accept(response, request, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		_, data, err := conn.Read(ctx)
		for err == nil && conn.Write(ctx, websocket.MessageBinary, data) == nil && data[0] == requestMany {
			time.Sleep(idleTimeout / 2)
		}
		<-conn.CloseRead(ctx).Done()
	})
	server := &http.Server{Handler: handler, ReadHeaderTimeout: setupTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true}
	go func() { _ = server.Serve(tls.NewListener(listener, config)) }()
}

// In each slot the phone sends to three new addresses of faulty validators, and from the tenth also to an honest entry.
func TestFaultyValidatorsCannotHoldAllConnectionsOfAPhone(t *testing.T) {
	const slotLength, addressesPerRound = 10 * time.Second, 3
	for name, test := range map[string]struct {
		hostCount, faultySlotCount int
		request                    byte
	}{
		"control":              {maxClientConnections, 4, requestOne},
		"unsolicited messages": {maxClientConnections, 4, requestMany},
		"many addresses":       {1, 60, requestOne},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				listener := &countingListener{Listener: pipelistener.New()}
				serveEchoes(ctx, t, listener)
				var isAnswered atomic.Bool
				client := NewClient(net.Dialer{}, func(from netip.AddrPort, _ []byte) {
					isAnswered.CompareAndSwap(false, from == entryAddress)
				})
				client.dial = listener.dial
				for slot := 0; slot < 60 && !isAnswered.Load(); slot++ {
					for index := slot * addressesPerRound; index < min(slot+1, test.faultySlotCount)*addressesPerRound; index++ {
						address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(index)}), entryAddress.Port())
						client.SendToHost(fmt.Sprintf("faulty%d.test", index%test.hostCount), address, []byte{test.request})
					}
					if slot >= 10 {
						client.Send(entryAddress, []byte{requestOne})
					}
					time.Sleep(slotLength)
				}
				if !isAnswered.Load() {
					t.Error("the honest entry has not answered in 50 slots")
				}
				_ = client.Close()
				cancel()
				time.Sleep(time.Minute) // The clock stops when this function returns, and the server has timers.
			})
		})
	}
}
