package connection

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// Faulty entries must not be able to make a phone discard a request before an honest entry's response arrives.

// startNearFaultyEntries starts the phone with an RTT of 20 ms to the first faultyCount validators, and 220 ms to others.
func (p *testPhone) startNearFaultyEntries(faultyCount byte) {
	listen := p.settings.Listen
	p.settings.TimingSeed = [32]byte{1}
	p.settings.Listen = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
		socket, err := listen(func(from netip.AddrPort, data []byte) {
			if from.Addr().As16()[15] <= faultyCount {
				receive(from, data)
				return
			}
			data = slices.Clone(data)
			time.AfterFunc(200*time.Millisecond, func() { receive(from, data) })
		})
		p.socket.Impair = func(bool, int) (time.Duration, bool) { return -110 * time.Millisecond, false }
		return socket, err
	}
	p.start().seedRoutes()
}

// The entry drops every packet, and knows from the probes when it is avoided. From then on it reports its isolation
// 100 times a second, and each report restarts the search.
func TestEntryCannotEvictStatusQueriesByRestartingTheSearch(t *testing.T) {
	for name, togglesFlag := range map[string]bool{"control": false, "toggling": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 5, usePoisson, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0)
				phone.startNearFaultyEntries(1)
				time.Sleep(4 * slotLength)
				n.Update(func() { n.Validators[0].IsCensoring = true })
				phone.sendRequest()
				n.WaitUntil("the entry is avoided", maxSlotsPerFaultyEntry*slotLength, func() bool {
					phone.mutex.Lock()
					defer phone.mutex.Unlock()
					return len(phone.entries.avoided) > 0
				})
				const stepLength = 5 * time.Millisecond
				for step := 0; step < int(3*maxSlotsPerFaultyEntry*slotLength/stepLength) && !phone.isAnswered(); step++ {
					n.GetServer(0).SetIsolated(togglesFlag && step%2 == 0)
					time.Sleep(stepLength)
				}
				phone.waitForAnswer(0)
			})
		})
	}
}

// Entry 0 is silent. Entries 1 and 2 send no new header, which pauses probes, and their clocks hide its age. Just before
// each decision, one passes the phone to the other, whose handshake ends sooner than that of an honest entry.
func TestMovesDoNotCancelTheHandshakeThatProvesAHeight(t *testing.T) {
	const faultyCount = 3
	for name, reportsIsolation := range map[string]bool{"control": false, "moves": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3*faultyCount+1, useShortDelays, func(n *testNetwork) {
				phone, faulty := n.newPhoneOfEntry(0, lossless, 0), map[chain.ValidatorID]*faultyEntry{}
				faulty[0] = &faultyEntry{faultPlan: faultPlan{Windows: map[entryFault]faultWindow{sendNothing: permanentWindow}}, n: n}
				phone.settings.Listen = n.filterListener(phone.settings.Listen, faulty)
				phone.startNearFaultyEntries(faultyCount)
				time.Sleep(4*slotLength + 5*time.Second)
				var proof chain.BlockProof
				n.Update(func() {
					proof = n.Chain.Proof
					for _, entry := range n.Validators[1:faultyCount] {
						entry.IsCensoring, entry.HandshakeProof = true, &proof
						entry.RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) {
							*downlink = message.Downlink{HasNoNewProof: true}
						})
					}
				})
				phone.sendRequest()
				for slotCount := 0; slotCount < 2*faultyCount*maxSlotsPerFaultyEntry && !phone.isAnswered(); slotCount++ {
					n.AdvanceToOffset(slotLength / 2)
					phone.mutex.Lock()
					decideAt, current := phone.getDecisionTime(time.Now()), phone.entries.current.entry
					phone.mutex.Unlock()
					time.Sleep(time.Until(decideAt) - 3*faultStep)
					for id := chain.ValidatorID(1); id < faultyCount; id++ {
						skew := -time.Since(n.Chain.Genesis.GetSlotStart(proof.Header.Slot)).Truncate(slotLength)
						n.Update(func() { n.Validators[id].PhoneClockSkew = skew })
						n.GetServer(id).SetIsolated(reportsIsolation && id == current)
					}
				}
				phone.waitForAnswer(0)
			})
		})
	}
}

// The entry withholds a roster change, without which no other entry can prove that it is ahead. It restarts the search
// twice per RTT.
func TestEntryCannotCancelLookupsByRestartingTheSearch(t *testing.T) {
	for name, togglesFlag := range map[string]bool{"control": false, "toggling": true} {
		t.Run(name, func(t *testing.T) {
			phonenet.RunLayers(t, [...]int{2, 2, 2}, usePoisson, func(t *testing.T, network *phonenet.Network) {
				n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}
				phone := n.startSeededPhone(lossless, 0)
				n.Update(func() {
					phone.socket.Impair = func(bool, int) (time.Duration, bool) { return 400 * time.Millisecond, false }
				})
				time.Sleep(4 * slotLength)
				n.Update(func() {
					parameters := *n.Chain.Directory.Roster.Parameters
					parameters.SnapshotBlocks++
					n.Actions.Change = n.Chain.Approve(t, chain.RosterChange{Parameters: &parameters})
					n.Validators[0].IsPartitioned = true
				})
				phone.sendRequest()
				const stepLength = 260 * time.Millisecond
				for step := 0; step < int(3*maxSlotsPerFaultyEntry*slotLength/stepLength) && !phone.isAnswered(); step++ {
					n.GetServer(0).SetIsolated(togglesFlag && step%2 == 0)
					time.Sleep(stepLength)
				}
				phone.waitForAnswer(0)
			})
		})
	}
}

// Faulty entries start handshakes by answering earlier status requests all at once. The test starts them directly.
func TestHandshakesWithFaultyEntriesDoNotEvictARecentOne(t *testing.T) {
	for name, faultyCount := range map[string]chain.ValidatorID{"control": maxAttempts - 1, "limit": maxAttempts} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2+maxAttempts, useShortDelays, func(n *testNetwork) {
				phone := n.startSeededPhone(lossless, 0)
				time.Sleep(2 * slotLength)
				phone.mutex.Lock()
				phone.avoidCurrentEntry(time.Now())
				for id := chain.ValidatorID(1); id <= 1+faultyCount; id++ {
					phone.startHandshake(time.Now(), id, primarySocket)
				}
				phone.mutex.Unlock()
				phone.waitForEntry(1, time.Second)
			})
		})
	}
}

// All members except entry 0 and middle 2 have moved since the phone's roster, so only that middle has the roster
// change. The entry withholds it. It keeps restarting the search, or replays earlier headers with a matching clock.
func TestEntryCannotKeepAPhoneFromTheLastReachableMember(t *testing.T) {
	const timeoutSlots, stepsPerSlot = 3 * maxSlotsPerFaultyEntry, 20
	for name, test := range map[string]struct{ togglesFlag, replaysHeaders bool }{
		"control": {}, "toggling": {togglesFlag: true}, "replay": {replaysHeaders: true},
	} {
		t.Run(name, func(t *testing.T) {
			runBalancedNetwork(t, func(n *testNetwork) {
				var proofs []chain.BlockProof
				n.AdvanceToOffset(slotLength * 2 / 5)
				for len(proofs) == 0 || test.replaysHeaders && len(proofs) < timeoutSlots {
					time.Sleep(slotLength)
					n.Update(func() { proofs = append(proofs, n.Chain.Proof) })
				}
				entry, proof := n.Validators[0], proofs[0]
				n.Update(func() {
					entry.IsPartitioned, entry.IsCensoring, entry.HandshakeProof = true, true, &proof
					entry.RewriteFrame = func(*phonelink.Session, []byte) []byte {
						return message.Downlink{Proof: &proof}.Encode()
					}
				})
				n.moveMembers(1, 3, 4, 5)
				phone := n.newPhoneOfEntry(0, lossless, 0)
				phone.settings.TimingSeed = [32]byte{1}
				listen := phone.settings.Listen
				phone.settings.Listen = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
					return listen(func(from netip.AddrPort, data []byte) {
						if from.Addr().As16()[15] != 1 || data[0] != statusResponseType {
							receive(from, data)
						}
					})
				}
				phone.start().sendRequest()
				for slot := 0; slot < timeoutSlots && !phone.isAnswered(); slot++ {
					n.Update(func() {
						proof = proofs[min(slot, len(proofs)-1)]
						entry.PhoneClockSkew = -time.Since(n.Chain.Genesis.GetSlotStart(proof.Header.Slot)).Truncate(slotLength)
					})
					for step := range stepsPerSlot {
						n.GetServer(0).SetIsolated(test.togglesFlag && step%2 == 0)
						time.Sleep(slotLength / stepsPerSlot)
					}
				}
				phone.waitForAnswer(0)
			})
		})
	}
}
