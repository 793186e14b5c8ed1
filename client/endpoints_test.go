package client

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/resolver"
)

// addFallback gives the phone a second socket when it starts.
func (p *testPhone) addFallback() *testSocket {
	socket := &testSocket{n: p.n}
	p.config.ListenFallback = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
		p.n.update(func() {
			socket.receive = receive
			socket.assignAddress()
			socket.setLink(lossless)
		})
		return socket, nil
	}
	return socket
}

func (p *testPhone) waitForFallback(expected bool, timeout time.Duration) {
	p.n.t.Helper()
	p.n.waitUntil("the phone changes its socket", timeout, func() bool {
		health := p.GetHealth()
		return health.Ready && health.UsesFallback == expected
	})
}

// No payload packet may be lost in the return. A loop leaves at a random time, and can be in flight then.
func TestPhoneFallsBackToTheSameEntryAndReturnsToUDP(t *testing.T) {
	t.Run("without loops", func(t *testing.T) { checkFallbackAndReturn(t, disableLoops, 0) })
	t.Run("with loops", func(t *testing.T) { checkFallbackAndReturn(t, nil, 2) })
}

func checkFallbackAndReturn(t *testing.T, adjustParameters func(*chain.Parameters), maxLostCount float64) {
	runNetwork(t, 4, adjustParameters, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		fallback := phone.addFallback()
		phone.start().waitForFallback(false, slotLength)
		time.Sleep(3 * slotLength)
		n.update(func() {
			if phone.socket.isOffline = true; len(fallback.sent) != 0 {
				n.t.Error("the fallback was used while UDP worked")
			}
		})
		phone.waitForFallback(true, 4*slotLength)
		phone.pay("blocked", Output{1, 1})
		phone.waitForStatus("blocked", StatusConfirmed, 2*slotLength)

		const slotCount = 100
		before := phone.GetHealth().Usage
		time.Sleep(slotCount * slotLength)
		if health := phone.GetHealth().PathHealth; health != 1 {
			n.t.Errorf("path health is %v on the fallback, expected 1", health)
		}
		n.update(func() { phone.socket.isOffline = false })
		phone.waitForFallback(false, (maxUDPProbeSlots+2)*slotLength)
		time.Sleep(3 * slotLength)
		after := phone.GetHealth()
		if sentCount := after.Usage.PacketsSent - before.PacketsSent; sentCount < slotCount || after.Usage.LateFrames != before.LateFrames ||
			after.Usage.EntryChanges != 0 || after.PathHealth < 1-maxLostCount/healthWindow {
			n.t.Errorf("usage was %+v on the fallback, and health is %+v after the return", before, after)
		}
	})
}

func TestPhoneWithoutUDPStartsAndFailsOverOnTheFallback(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.addFallback()
		phone.start()
		n.update(func() { phone.socket.isOffline = true })
		phone.waitForFallback(true, 4*slotLength)
		home := phone.GetHealth().Entry
		n.update(func() { n.validators[home].isDead = true })
		phone.waitForEntry((home+1)%4, 2*slotLength)
	})
}

func TestDeadEntryCausesNoFallback(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		fallback := phone.addFallback()
		phone.start().waitForFallback(false, slotLength)
		home := phone.GetHealth().Entry
		n.update(func() { n.validators[home].isDead = true })
		time.Sleep(30 * slotLength)
		phone.waitForEntry((home+1)%4, 0)
		n.update(func() {
			if len(fallback.sent) != 0 {
				n.t.Errorf("%d datagrams used the fallback, expected none", len(fallback.sent))
			}
		})
	})
}

func TestEveryAddressOfANameIsTriedAndAChangeIsFollowed(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		published := "10.0.1.1:7400"
		n.network.resolver = resolver.NewCache(func(context.Context, string) (addresses []netip.AddrPort, _ error) {
			n.update(func() {
				for _, address := range []string{"192.0.2.1:7400", "192.0.2.2:7400", "[2001:db8::1]:7400", published} {
					addresses = append(addresses, netip.MustParseAddrPort(address))
				}
			})
			return addresses, nil
		})
		n.update(func() {
			member := n.chain.Directory.Roster.Members[0]
			n.unroutable, member.Address = append(n.unroutable, member.Address), "entry.test:7400"
			n.actions.Change = n.chain.Approve(n.t, chain.RosterChange{Upsert: []chain.Member{member}})
		})
		time.Sleep(2 * slotLength)
		phone := n.connectPhone(0, lossless)
		n.update(func() { n.unroutable, published = append(n.unroutable, published), "10.0.2.1:7400" })
		phone.pay("p", Output{1, 1})
		phone.waitForStatus("p", StatusConfirmed, 2*time.Minute)
	})
}
