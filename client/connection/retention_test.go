package connection

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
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
							n.RelaunchServer(chain.ValidatorID(home))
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
				n.RelaunchServer(chain.ValidatorID(home))
			}
			time.Sleep(time.Second)
		}
	})
}

// The entry sends no frame, so probes pause. It ends the session when the phone tries the fallback, and advances its
// clock so that the session seems to have been idle. Its first three backups, a third of all with it, do not answer.
func TestEntryCannotKeepAPhoneByRestartingTheFallbackTrial(t *testing.T) {
	const faultyCount = 1 + backupsPerRound
	for name, endsSessions := range map[string]bool{"control": false, "ends sessions": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3*faultyCount, useShortDelays, func(n *testNetwork) {
				phone, entry := n.newPhoneOfEntry(0, lossless, 0), n.Validators[0]
				phone.settings.TimingSeed = [32]byte{1}
				backups := map[chain.ValidatorID]*faultyEntry{}
				for id := range chain.ValidatorID(backupsPerRound) {
					plan := faultPlan{Windows: map[entryFault]faultWindow{sendNothing: permanentWindow}}
					backups[id+1] = &faultyEntry{faultPlan: plan, n: n}
				}
				phone.settings.Listen = n.filterListener(phone.settings.Listen, backups)
				fallback := phone.addFallback()
				fallback.IsOffline = true
				phone.start().waitForEntry(0, slotLength)
				time.Sleep(3 * slotLength)
				n.Update(func() {
					entry.RewriteFrame = func(*phonelink.Session, []byte) []byte { return nil }
					entry.OmitsHandshakeProof = true
				})
				n.RelaunchServer(0)
				phone.sendRequest()
				n.WaitUntil("the request is answered", faultyCount*maxSlotsPerFaultyEntry*slotLength, func() bool {
					var isInTrial bool
					n.Update(func() { isInTrial, fallback.Sent = len(fallback.Sent) > 0, nil })
					if isInTrial && endsSessions && len(n.GetServer(0).ListSessions()) > 0 {
						n.Update(func() { entry.PhoneClockSkew += 4 * slotLength })
						n.RelaunchServer(0)
					}
					return phone.isAnswered()
				})
			})
		})
	}
}

// The entry sends nothing but one handshake response in each slot, without a header, so probes pause. By then the
// slot's frame is overdue, so the session is silent again before the first round of searchHeights. Each response
// restarts the search before it has passed the backups that do not answer, which are a third of all with the entry.
func TestEntryCannotKeepAPhoneByAnsweringOneHandshakeInEachSlot(t *testing.T) {
	const faultyCount, responseType, responseOffset = 19, 0x81, 7500 * time.Millisecond
	for name, answersHandshakes := range map[string]bool{"control": false, "one response": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3*faultyCount, useShortDelays, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0)
				phone.settings.TimingSeed = [32]byte{1}
				var isFaulty, passesResponse atomic.Bool
				listen := phone.settings.Listen
				phone.settings.Listen = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
					return listen(func(from netip.AddrPort, data []byte) {
						id := from.Addr().As16()[15] - 1
						isResponse := id == 0 && data[0] == responseType
						if !isFaulty.Load() || id >= faultyCount || isResponse && passesResponse.Swap(false) {
							receive(from, data)
						}
					})
				}
				phone.start().waitForEntry(0, slotLength)
				time.Sleep(3 * slotLength)
				n.AdvanceToOffset(5 * time.Second)
				n.Update(func() { n.Validators[0].OmitsHandshakeProof = true })
				isFaulty.Store(true)
				phone.sendRequest()
				for slot := 0; !phone.isAnswered(); slot++ {
					if slot > 4*maxSlotsPerFaultyEntry {
						n.t.Fatalf("no answer in %d slots", slot)
					}
					n.AdvanceToOffset(responseOffset)
					// A repeat at this instant has the effect of a held response that reports its hold time.
					phone.mutex.Lock()
					state := &phone.entries
					isLateRound := state.mode == searchBackups && state.searchRound > promptRoundCount
					if answersHandshakes && isLateRound && state.ranking[0] == 0 {
						passesResponse.Store(true)
						phone.startHandshake(time.Now(), 0, primarySocket)
					}
					phone.mutex.Unlock()
					time.Sleep(time.Second)
				}
			})
		})
	}
}
