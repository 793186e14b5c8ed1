package connection

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

// certifySuspect returns the certificate that results if suspect is not ready at the evaluation of slot.
func (n *testNetwork) certifySuspect(slot uint64, suspect chain.ValidatorID) suspicion.Certificate {
	genesis, suspects := n.Chain.Genesis, chaintest.NewBitmap(suspect)
	roster := genesis.Directory().Roster
	collector := suspicion.NewCollector(genesis.ID(), n.Chain.Scheme, roster, slot)
	for id := range roster.Occupied().Subtract(suspects).All() {
		key := n.Chain.GetValidator(roster.Members[id].Name).VoteKey
		collector.Add(id, suspicion.Sign(key, genesis.ID(), roster, id, slot, suspects))
	}
	collector.SelectSuspects()
	certificate, isComplete := collector.TakeCertificate()
	if !isComplete {
		n.t.Fatalf("slot %d has no certificate for suspect %d", slot, suspect)
	}
	return certificate
}

// sendCertificate sends certificate to the phones of entry.
func (n *testNetwork) sendCertificate(entry chain.ValidatorID, certificate suspicion.Certificate) {
	for _, session := range n.GetServer(entry).ListSessions() {
		n.Require(session.Send(message.Downlink{Suspicion: &certificate}.Encode(), slotLength))
	}
}

// The entry drops every packet. After each slot frame it sends a certificate that names itself, and then another.
func TestEntryCannotEndItsAvoidanceByExcludingItself(t *testing.T) {
	for name, slotOffsets := range map[string][]int{"control": nil, "certificates": {0, -3}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 4, useShortDelays, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0).start()
				time.Sleep(6 * slotLength)
				n.Update(func() { n.Validators[0].IsCensoring = true })
				phone.sendRequest()
				for slotCount := 0; slotCount < 100 && !phone.isAnswered(); slotCount++ {
					n.AdvanceToOffset(4200 * time.Millisecond)
					for _, offset := range slotOffsets {
						slot := int(n.Chain.Genesis.GetSlot(time.Now())) + offset
						n.sendCertificate(0, n.certifySuspect(uint64(slot), 0))
					}
					time.Sleep(time.Second)
				}
				phone.waitForAnswer(0)
			})
		})
	}
}

// The entry sends no headers, and its three backups report their isolation. It does so too, except for 40 ms in each
// 0.4 s, so the phone's search keeps restarting from its first round.
func TestEntryCannotHideOldHeadersByRestartingTheSearch(t *testing.T) {
	for name, togglesFlag := range map[string]bool{"control": false, "toggling": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 12, useShortDelays, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0).start()
				time.Sleep(6 * slotLength)
				n.Update(func() {
					n.Validators[0].RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) {
						downlink.Proof = nil
						clear(downlink.Reply)
					})
				})
				n.GetServer(2).SetIsolated(true)
				n.GetServer(3).SetIsolated(true)
				phone.sendRequest()
				getFlags := func(step int) [2]bool { return [2]bool{!togglesFlag || step%10 > 0, true} }
				n.runIsolationReports(60, getFlags, phone.isAnswered)
				phone.waitForAnswer(0)
			})
		})
	}
}

// The entry drops every packet. Its first backups stay in the directory, but either accept no phone, or report their
// isolation and drop every packet too.
func TestBackupsCannotKeepAPhoneAtAnAvoidedEntry(t *testing.T) {
	for name, test := range map[string]struct {
		faultyBackupCount chain.ValidatorID
		acceptsPhones     bool
	}{"control": {}, "one": {1, false}, "four": {4, false}, "one isolated": {1, true}, "four isolated": {4, true}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 8, useShortDelays, func(n *testNetwork) {
				phone, backups := n.newPhoneOfEntry(0, lossless, 0), map[chain.ValidatorID]*faultyEntry{}
				phone.settings.Listen = n.filterListener(phone.settings.Listen, backups)
				phone.start()
				time.Sleep(6 * slotLength)
				n.Update(func() { n.Validators[0].IsCensoring = true })
				plan := faultPlan{Windows: map[entryFault]faultWindow{ignoreHandshakes: permanentWindow}}
				for id := chain.ValidatorID(1); id <= test.faultyBackupCount; id++ {
					if test.acceptsPhones {
						n.GetServer(id).SetIsolated(true)
						n.Update(func() { n.Validators[id].IsCensoring = true })
					} else {
						n.Update(func() { backups[id] = &faultyEntry{faultPlan: plan, n: n} })
					}
				}
				phone.sendRequest()
				phone.waitForAnswer(60 * slotLength)
				phone.waitForEntry(int(1+test.faultyBackupCount), 0)
			})
		})
	}
}

// The home entry loses probes until it is avoided, and then recovers. A disruption is called once in each later slot.
func TestPhoneReturnsToARecoveredEntry(t *testing.T) {
	for name, disrupt := range map[string]func(n *testNetwork, phone *testPhone, slot int){
		"control": func(*testNetwork, *testPhone, int) {},
		"halt":    func(n *testNetwork, _ *testPhone, slot int) { n.Update(func() { n.IsHalted = slot < 70 }) },
		"outage": func(n *testNetwork, phone *testPhone, slot int) {
			n.Update(func() { phone.socket.IsOffline = slot < 70 })
		},
		"roster changes": func(n *testNetwork, _ *testPhone, slot int) {
			if slot%20 == 0 {
				n.changeParameters(func(parameters *chain.Parameters) { parameters.SnapshotBlocks++ })
			}
		},
		"frequent suspensions": func(_ *testNetwork, phone *testPhone, slot int) {
			phone.mutex.Lock()
			defer phone.mutex.Unlock()
			if slot%3 == 0 {
				phone.excludeLocalPause(slotLength * 6 / 10)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			phonenet.RunLayers(t, [...]int{3, 3, 3}, useShortDelays, func(t *testing.T, network *phonenet.Network) {
				n := &testNetwork{network, t, NewNetwork(network.Chain.Genesis, network.Chain.CachedScheme)}
				phone := n.startSeededPhone(lossless, 0)
				time.Sleep(4 * slotLength)
				eraseReply := n.rewriteDownlink(func(downlink *message.Downlink) { clear(downlink.Reply) })
				n.Update(func() { n.Validators[0].RewriteFrame = eraseReply })
				phone.waitForEntry(1, maxSlotsPerFaultyEntry*slotLength)
				n.Update(func() { n.Validators[0].RewriteFrame = nil })
				for slot := range 2 * avoidanceSlots {
					disrupt(n, phone, slot)
					time.Sleep(slotLength)
				}
				phone.expectNoAvoidance()
				if count := phone.GetStatus().Usage.EntryChanges; count != 2 {
					n.t.Fatalf("the phone has changed its entry %d times, expected 2", count)
				}
			})
		})
	}
}
