package connection

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/resolver"
)

// addFallback gives the phone a second socket when it starts.
func (p *testPhone) addFallback() *phonenet.Socket {
	var deliver func(netip.AddrPort, []byte)
	socket := p.n.OpenSocket(lossless, func(from netip.AddrPort, data []byte) { deliver(from, data) })
	p.settings.ListenFallback = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
		deliver = receive
		return socket, nil
	}
	return socket
}

func (p *testPhone) waitForFallback(expected bool, timeout time.Duration) {
	p.n.t.Helper()
	p.n.WaitUntil("the phone changes its socket", timeout, func() bool {
		health := p.GetStatus()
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
		n.Update(func() {
			if phone.socket.IsOffline = true; len(fallback.Sent) != 0 {
				n.t.Error("the fallback was used while UDP worked")
			}
		})
		phone.waitForFallback(true, 4*slotLength)
		phone.sendRequest()
		phone.waitForAnswer(2 * slotLength)

		const slotCount = 100
		before := phone.GetStatus().Usage
		time.Sleep(slotCount * slotLength)
		if health := phone.GetStatus().PathHealth; health != 1 {
			n.t.Errorf("path health is %v on the fallback, expected 1", health)
		}
		n.Update(func() { phone.socket.IsOffline = false })
		phone.waitForFallback(false, (maxUDPRetrySlots+2)*slotLength)
		time.Sleep(3 * slotLength)
		after := phone.GetStatus()
		if sentCount := after.Usage.PacketsSent - before.PacketsSent; sentCount < slotCount || after.Usage.LateFrames != before.LateFrames ||
			after.Usage.EntryChanges != 0 ||
			after.PathHealth < 1-maxLostCount/healthWindow {
			n.t.Errorf("usage was %+v on the fallback, and health is %+v after the return", before, after)
		}
	})
}

func TestPhoneWithoutUDPStartsAndFailsOverOnTheFallback(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.addFallback()
		phone.start()
		n.Update(func() { phone.socket.IsOffline = true })
		phone.waitForFallback(true, 4*slotLength)
		home := phone.GetStatus().Entry
		n.Update(func() { n.Validators[home].IsDead = true })
		phone.waitForEntry((home+1)%4, 2*slotLength)
	})
}

func TestDeadEntryCausesNoFallback(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		fallback := phone.addFallback()
		phone.start().waitForFallback(false, slotLength)
		home := phone.GetStatus().Entry
		n.Update(func() { n.Validators[home].IsDead = true })
		time.Sleep(30 * slotLength)
		phone.waitForEntry((home+1)%4, 0)
		n.Update(func() {
			if len(fallback.Sent) != 0 {
				n.t.Errorf("%d datagrams used the fallback, expected none", len(fallback.Sent))
			}
		})
	})
}

func TestEveryAddressOfANameIsTriedAndAChangeIsFollowed(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		published := "10.0.1.1:7400"
		n.network.Resolver = resolver.NewCache(func(context.Context, string) (addresses []netip.AddrPort, _ error) {
			n.Update(func() {
				for _, address := range []string{"192.0.2.1:7400", "192.0.2.2:7400", "[2001:db8::1]:7400", published} {
					addresses = append(addresses, netip.MustParseAddrPort(address))
				}
			})
			return addresses, nil
		})
		n.Update(func() {
			member := n.Chain.Directory.Roster.Members[0]
			n.Unroutable, member.Address = append(n.Unroutable, member.Address), "entry.test:7400"
			n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Upsert: []chain.Member{member}})
		})
		time.Sleep(2 * slotLength)
		phone := n.connectPhone(0, lossless)
		n.Update(func() { n.Unroutable, published = append(n.Unroutable, published), "10.0.2.1:7400" })
		phone.sendRequest()
		phone.waitForAnswer(2 * time.Minute)
	})
}

func TestPhoneFallsBackIfOnlyItsHandshakesPassOverUDP(t *testing.T) {
	const slotCount = 100
	requestSizes := []int{14, 685, 800, 1232}
	for schedule, adjust := range map[string]func(*chain.Parameters){"slotted": useShortDelays, "poisson": usePoisson} {
		t.Run(schedule, func(t *testing.T) {
			runNetwork(t, 2, adjust, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0)
				phone.addFallback()
				phone.settings.TimingSeed = [32]byte{1}
				phone.start().seedRoutes()
				n.Update(func() {
					phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
						return 0, isUplink && !slices.Contains(requestSizes, size)
					}
				})
				phone.waitForFallback(true, 4*slotLength)
				phone.sendRequest()
				phone.waitForAnswer(8 * slotLength)
				for range slotCount {
					time.Sleep(slotLength)
					if !phone.GetStatus().UsesFallback {
						n.t.Fatal("the phone has returned to UDP, where it has no session")
					}
				}
				n.Update(func() { phone.socket.Impair = nil })
				phone.waitForFallback(false, blockedUDPRetrySlots*slotLength)
				phone.waitForEntry(0, slotLength)
			})
		})
	}
}

func TestRetriesOfBlockedUDPStayRare(t *testing.T) {
	runNetwork(t, 1, useQuietParameters, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.addFallback()
		phone.start()
		n.Update(func() {
			phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
				return 0, isUplink && size != phonelink.InitiationSize
			}
		})
		phone.waitForFallback(true, 8*slotLength)
		countSent := func() (count int) {
			n.Update(func() { count = len(phone.socket.Sent) })
			return count
		}
		time.Sleep(blockedUDPRetrySlots * slotLength)
		sentCount := countSent()
		time.Sleep(maxUDPRetrySlots * slotLength)
		if count := countSent() - sentCount; count == 0 || count > 2 {
			n.t.Errorf("the phone tried UDP %d times in %d slots, expected once or twice", count, maxUDPRetrySlots)
		}
	})
}
