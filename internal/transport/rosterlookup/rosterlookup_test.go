package rosterlookup

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// buildTransition returns a stand-in that takes three chunks.
func buildTransition(epoch uint32) []byte { return bytes.Repeat([]byte{byte(epoch)}, 2000) }

type testHost struct {
	address                                      netip.AddrPort
	epoch, checkCount, sentBytes, comparedEpochs atomic.Uint32
	isLying, isHalted                            atomic.Bool
	finder                                       *Finder
	server                                       *phonelink.Server
}

// startHost joins hosts, whose links take 20 ms and lose a tenth of the datagrams.
func startHost(t *testing.T, hosts *sync.Map, address string, epoch uint32, targets ...netip.AddrPort) *testHost {
	h := &testHost{address: netip.MustParseAddrPort(address)}
	h.epoch.Store(epoch)
	send := func(datagram udp.Datagram) {
		h.sentBytes.Add(uint32(len(datagram.Data)))
		if peer, found := hosts.Load(datagram.Address); found && rand.IntN(10) > 0 {
			time.AfterFunc(20*time.Millisecond, func() { peer.(*testHost).receive(udp.Datagram{Address: h.address, Data: datagram.Data}) })
		}
	}
	h.server = phonelink.NewServer(phonelink.Config{
		Now: time.Now, Send: send, SendLowPriority: send,
		ReadTransition: func(epoch uint32) []byte {
			if h.isLying.Load() {
				return []byte("false")
			} else if epoch < h.epoch.Load() {
				return buildTransition(epoch)
			}
			return nil
		},
	})
	t.Cleanup(h.server.Close)
	h.finder = New(Config{
		GetMissingEpoch: h.epoch.Load, Send: send, IsHalted: h.isHalted.Load,
		CompareTransition: func(_ context.Context, transition []byte) { h.comparedEpochs.Or(1 << transition[0]) },
		ListTargets:       func() ([]netip.AddrPort, int) { return append([]netip.AddrPort(nil), targets...), 4 },
		AddTransition: func(_ context.Context, transition []byte) bool {
			h.checkCount.Add(1)
			return bytes.Equal(transition, buildTransition(h.epoch.Load())) && h.epoch.Add(1) > 0
		},
	})
	hosts.Store(h.address, h)
	go func() { _ = h.finder.Run(t.Context()) }()
	return h
}

func (h *testHost) receive(datagram udp.Datagram) {
	if !h.finder.HandleDatagram(datagram) {
		h.server.HandleDatagram(datagram)
	}
}

func TestTransitionsArriveWhicheverEndKnowsTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hosts sync.Map
		polled := startHost(t, &hosts, "192.0.2.1:1", 0)
		current := startHost(t, &hosts, "192.0.2.2:1", 5, polled.address)
		polling := startHost(t, &hosts, "192.0.2.3:1", 0, current.address)
		const liarCount, duration = 20, time.Minute
		for port := range uint16(liarCount) {
			address := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.4"), 1+port)
			startHost(t, &hosts, address.String(), 99, polled.address).isLying.Store(true)
		}
		time.Sleep(duration)
		if polled.epoch.Load() != 5 || polling.epoch.Load() != 5 {
			t.Errorf("epochs are %d and %d, expected 5", polled.epoch.Load(), polling.epoch.Load())
		}
		if count, limit := polled.checkCount.Load(), uint32(duration/rejectionDelay)+6; count > limit {
			t.Errorf("%d transitions were verified, expected at most %d", count, limit)
		}
	})
}

func TestForgedRequestsAreNotAmplifiedAndTakeBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, request := startHost(t, new(sync.Map), "192.0.2.1:1", 0), phonelink.NewLookup(1).BuildRequest()
		const requestCount = 4 * maxDownloadCount
		for index := range requestCount {
			source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 1)
			h.finder.HandleDatagram(udp.Datagram{Address: source, Data: request})
		}
		h.finder.mutex.Lock()
		defer h.finder.mutex.Unlock()
		if sent := int(h.sentBytes.Load()); sent > requestCount*len(request) || len(h.finder.downloads) > maxDownloadCount {
			t.Errorf("%d requests caused %d bytes and %d downloads", requestCount, sent, len(h.finder.downloads))
		}
	})
}

func TestOnlyAHaltedValidatorComparesItsTransitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hosts sync.Map
		h := startHost(t, &hosts, "192.0.2.1:1", 3, startHost(t, &hosts, "192.0.2.2:1", 3).address)
		for _, expected := range []uint32{0, 0b111} {
			time.Sleep(2 * time.Minute)
			if compared := h.comparedEpochs.Load(); compared != expected {
				t.Errorf("compared epochs are %03b, expected %03b", compared, expected)
			}
			h.isHalted.Store(true)
		}
	})
}
