package connection

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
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
