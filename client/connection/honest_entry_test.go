package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// A phone that avoids an honest entry is apart from that entry's other phones for 60 slots.

const ackSize = 19

// startSeededPhone returns a phone of entry 0 whose send times depend only on seed.
func (n *testNetwork) startSeededPhone(link string, seed byte) *testPhone {
	phone := n.newPhoneOfEntry(0, link, 0)
	phone.settings.TimingSeed = [32]byte{1, seed}
	phone.start().seedRoutes()
	return phone
}

// seedRoutes makes the routes and Poisson intervals depend only on the timing seed. The phone has no session yet.
func (p *testPhone) seedRoutes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.random = route.NewSeededSource(p.settings.TimingSeed)
}

func (p *testPhone) expectNoAvoidance() {
	p.n.t.Helper()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if avoided := p.entries.avoided; len(avoided) > 0 {
		p.n.t.Fatalf("the phone avoids the link keys %v at %v, expected none", avoided, time.Since(p.genesis.Time))
	}
}

func TestPhoneDoesNotAvoidAnHonestEntry(t *testing.T) {
	// A fault is called once a second, with the seconds since a slot boundary.
	type fault func(n *testNetwork, phone *testPhone, second int)
	commitEvery := func(slotCount int, isHeaderOld bool) fault {
		return func(n *testNetwork, _ *testPhone, second int) {
			n.Update(func() {
				n.IsHalted = second/10%slotCount != slotCount-1
				if isHeaderOld {
					n.SlotError = uint64(1 - slotCount)
				}
			})
		}
	}
	repeatOutage := func(durationSeconds, periodSeconds int) fault {
		return func(n *testNetwork, phone *testPhone, second int) {
			n.Update(func() { phone.socket.IsOffline = second%periodSeconds < durationSeconds })
		}
	}
	for name, applyFault := range map[string]fault{
		"control":                 func(*testNetwork, *testPhone, int) {},
		"commits take four slots": commitEvery(4, true),
		"repeated halts":          commitEvery(10, false),
		"restarts in a halt": func(n *testNetwork, _ *testPhone, second int) {
			n.Update(func() { n.IsHalted = true })
			if second%133 == 0 {
				n.RelaunchServer(0)
			}
		},
		"every sixth header is skipped": func(n *testNetwork, _ *testPhone, _ int) {
			n.Update(func() {
				n.Validators[0].RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) {
					if downlink.Proof != nil && downlink.Proof.Header.Height%6 == 0 {
						downlink.Proof, downlink.HasNoNewProof = nil, true
					}
				})
			})
		},
		"every third block is late": func(n *testNetwork, _ *testPhone, _ int) {
			n.Update(func() { n.LateCommitPeriod = 3 })
		},
		"every third block is late, and datagrams are reordered": func(n *testNetwork, phone *testPhone, _ int) {
			n.Update(func() {
				// Datagrams that are sent at one instant arrive in reverse order.
				delay := 20 * time.Millisecond
				n.LateCommitPeriod, phone.socket.Impair = 3, func(bool, int) (time.Duration, bool) {
					delay = max(0, delay-time.Millisecond)
					return delay, false
				}
			})
		},
		"rare outages of 8 s":     repeatOutage(8, 133),
		"outages of 8 s":          repeatOutage(8, 61),
		"frequent outages of 8 s": repeatOutage(8, 47),
		"every third beacon follows the next": func(n *testNetwork, phone *testPhone, second int) {
			n.Update(func() {
				phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
					const singleReplySize = message.ReplySize + 21
					if !isUplink && size > ackSize && size != singleReplySize && second/10%3 == 0 {
						return slotLength + time.Second, false
					}
					return 0, false
				}
			})
		},
		"every fifth beacon is lost": func(n *testNetwork, phone *testPhone, second int) {
			n.Update(func() {
				phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
					const singleReplySize = message.ReplySize + 21
					return 0, !isUplink && size > ackSize && size != singleReplySize && second/10%5 == 0
				}
			})
		},
		"outages of 24 s": repeatOutage(24, 133),
		"lost acknowledgements": func(n *testNetwork, phone *testPhone, second int) {
			n.Update(func() {
				phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
					isNearBoundary := second%10 == 9 || second%10 == 0
					return 0, !isUplink && size == ackSize && isNearBoundary && second%200 > 170
				}
			})
		},
	} {
		for schedule, adjust := range map[string]func(*chain.Parameters){"slotted": useShortDelays, "poisson": usePoisson} {
			for _, seed := range []byte{3, 4} {
				t.Run(fmt.Sprint(name, "/", schedule, "/seed ", seed), func(t *testing.T) {
					runNetwork(t, 3, adjust, func(n *testNetwork) {
						phone := n.startSeededPhone(lossless, seed)
						time.Sleep(4 * slotLength)
						n.AdvanceToOffset(0)
						for second := range 2000 {
							applyFault(n, phone, second)
							time.Sleep(time.Second)
							phone.expectNoAvoidance()
						}
					})
				})
			}
		}
	}
}

// The entry's proof is verifiable only after the transitions, and a lookup can deliver the last of them.
func TestNewPhoneKeepsItsEntryWhileItDownloadsRosterChanges(t *testing.T) {
	for _, changeCount := range []int{0, 3, 10} {
		t.Run(fmt.Sprint(changeCount), func(t *testing.T) {
			runBalancedNetwork(t, func(n *testNetwork) {
				for range changeCount {
					n.changeParameters(func(parameters *chain.Parameters) { parameters.SnapshotBlocks++ })
				}
				for seed := range byte(10) {
					n.AdvanceToOffset(time.Duration(seed) * time.Second)
					phone := n.startSeededPhone(lossless2G, seed)
					n.WaitUntil("the phone is ready", 6*slotLength, func() bool { return phone.GetStatus().Ready })
					time.Sleep(2 * slotLength)
					phone.expectNoAvoidance()
					n.Require(phone.Close())
				}
			})
		})
	}
}

// The end of a needless search would discard the handshake that returns a phone from the fallback to UDP.
func TestExpiryOfAProbeWithItsHeadersStartsNoSearch(t *testing.T) {
	runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
		phone := n.startSeededPhone(lossless, 0)
		time.Sleep(4 * slotLength)
		for range 2 * route.MaxProbeInterval * slotLength / faultStep {
			time.Sleep(faultStep)
			phone.mutex.Lock()
			mode := phone.entries.mode
			phone.mutex.Unlock()
			if mode != searchNone {
				n.t.Fatalf("the search mode is %d at %v, expected none", mode, time.Since(phone.genesis.Time))
			}
		}
	})
}
