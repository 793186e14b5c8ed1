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
			if c.buildPath(c.getEnvelopeInputs(slot), true, new(route.ExitSelector)).Route.Middle.Node == suspect {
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

// An overloaded network loses packets and misses blocks together, and a longer lead would not have helped.
func TestLossDuringAHaltDoesNotExtendTheLead(t *testing.T) {
	for name, isHalted := range map[string]bool{"control": false, "halted": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, disableLoops, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				time.Sleep(3 * slotLength)
				shortLead := phone.GetStatus().Lead
				n.AdvanceToOffset(slotLength / 2)
				n.Update(func() {
					n.IsHalted = isHalted
					phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
						return 0, isUplink && size > 100
					}
				})
				time.Sleep(slotLength)
				n.Update(func() { n.IsHalted, phone.socket.Impair = false, nil })
				time.Sleep(3 * slotLength)
				if lead := phone.GetStatus().Lead; (lead > shortLead+50*time.Millisecond) == isHalted {
					n.t.Errorf("the lead was %v and is %v", shortLead, lead)
				}
			})
		})
	}
}

// Each outage starts with the payload packet and outlasts the attempts that the short lead has room for.
func TestPhoneThatHasSeenLossBurstsMissesNoSlotInTheNext(t *testing.T) {
	for link, outage := range map[string]time.Duration{lossless: 700 * time.Millisecond, lossless2G: time.Second} {
		t.Run(link, func(t *testing.T) {
			runNetwork(t, 1, disableLoops, func(n *testNetwork) {
				const slotCount = 10
				phone := n.connectPhone(0, link)
				time.Sleep(3*slotLength + slotLength/2)
				var outageAt time.Time
				n.Update(func() {
					phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
						if isUplink && size > 100 && time.Since(outageAt) > slotLength/2 {
							outageAt = time.Now()
						}
						return 0, time.Since(outageAt) < outage
					}
				})
				time.Sleep(3 * slotLength)
				accepted := n.recordAcceptedFrames()
				time.Sleep(slotCount * slotLength)
				n.Update(func() {
					if missCount := slotCount - *accepted; missCount != 0 {
						n.t.Errorf("%d of %d packets missed their slot, expected none", missCount, slotCount)
					}
				})
			})
		})
	}
}
