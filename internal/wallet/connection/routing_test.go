package connection

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

func TestRouteAvoidsCertifiedSuspectsForOneSlot(t *testing.T) {
	const slot, suspect = 7, 4
	network := chaintest.NewNetwork(t, 9, chain.GetDefaultParameters(""))
	c, err := New(Config{Network: NewNetwork(network.Genesis, network.Scheme), Token: make([]byte, token.Size)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	usesSuspect := func(slot uint64) bool {
		for range 100 {
			if c.buildPath(c.getEnvelopeInputs(slot), true, new(route.ExitPool)).Route.Middle.Node == suspect {
				return true
			}
		}
		return false
	}
	roster := network.Directory.Roster
	collector := suspicion.NewCollector(network.Genesis.ID(), network.Scheme, roster, slot)
	for id := range chain.ValidatorID(3) {
		signer := network.GetValidator(roster.Members[id].Name).VoteKey
		collector.Add(id, suspicion.Sign(signer, network.Genesis.ID(), roster, id, slot, chaintest.NewBitmap(suspect)))
		collector.SelectSuspects()
		certificate, isComplete := collector.TakeCertificate()
		if err := c.handleSuspicion(&certificate); (err == nil) != isComplete || usesSuspect(slot+1) == isComplete {
			t.Fatalf("with %d of 9 signers: error %v; expected the suspect to be avoided from 3 on", id+1, err)
		}
	}
	if !usesSuspect(slot + 2) {
		t.Fatal("the certificate still applies two slots later")
	}
}

func TestLeadIsExtendedFromTheSecondMissedSlot(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless2G)
		time.Sleep(3 * slotLength)
		shortLead := phone.GetStatus().Lead
		expectExtended := func(expected bool) {
			t.Helper()
			if lead := phone.GetStatus().Lead; (lead > shortLead+time.Second/2) != expected {
				n.t.Fatalf("the lead was %v and is %v; expected extension: %t", shortLead, lead, expected)
			}
		}
		for _, expected := range []bool{false, true} {
			n.AdvanceToOffset(7 * time.Second)
			n.Update(func() { phone.socket.IsOffline = true })
			n.AdvanceToOffset(time.Second)
			n.Update(func() { phone.socket.IsOffline = false })
			time.Sleep(slotLength)
			expectExtended(expected)
		}
		time.Sleep(route.FirstExtensionSlots * slotLength)
		expectExtended(false)
	})
}
