package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// The entry passes every check of the validators, so only the phone can find that it does not deliver. It forgets its
// sessions once in sessionSlotCount slots, and answers the next handshake. The control keeps them.
func TestEntryCannotKeepAPhoneByEndingItsSessions(t *testing.T) {
	const timeoutSlots, controlSlotCount = 2 * (route.MaxProbeInterval + route.MaxLostProbes + 6), 1000
	for name, change := range map[string]func(*message.Downlink){
		"no replies":       func(downlink *message.Downlink) { clear(downlink.Reply) },
		"forwards nothing": func(downlink *message.Downlink) { downlink.Tag = 0 },
	} {
		for _, sessionSlotCount := range []int{controlSlotCount, 8, 3} {
			t.Run(fmt.Sprint(name, "/", sessionSlotCount), func(t *testing.T) {
				runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
					phone := n.connectPhone(0, lossless)
					home := phone.GetStatus().Entry
					n.Update(func() { n.Validators[home].RewriteFrame = n.rewriteDownlink(change) })
					n.AdvanceToOffset(time.Second)
					for slot := 1; phone.GetStatus().Entry == home; slot++ {
						if slot > timeoutSlots {
							n.t.Fatalf("the phone has kept its entry for %d slots", timeoutSlots)
						}
						if slot%sessionSlotCount == 0 {
							n.RestartServer(chain.ValidatorID(home))
						}
						time.Sleep(slotLength)
					}
				})
			})
		}
	}
}

// The entry ends a session as soon as a packet with a probe is due, so it never acknowledges one.
func TestEntryCannotKeepAPhoneByIgnoringTheSlotsWithProbes(t *testing.T) {
	const timeoutSlots = 3 * (route.MaxProbeInterval + route.MaxLostProbes + 6)
	runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := phone.GetStatus().Entry
		n.Update(func() {
			n.Validators[home].RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) { clear(downlink.Reply) })
		})
		for slot := 1; phone.GetStatus().Entry == home; slot++ {
			if slot > timeoutSlots {
				n.t.Fatalf("the phone has kept its entry for %d slots", timeoutSlots)
			}
			n.AdvanceToOffset(8500 * time.Millisecond)
			phone.mutex.Lock()
			hasProbe := phone.schedule.next.hasProbe
			phone.mutex.Unlock()
			if hasProbe {
				n.RestartServer(chain.ValidatorID(home))
			}
			time.Sleep(time.Second)
		}
	})
}
