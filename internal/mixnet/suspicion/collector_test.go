package suspicion

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

// Every honest validator suspects the dead one. The 7 faulty ones of 22 make each also suspect another set of them,
// support a larger set, and then ignore requests or answer with invalid signatures.
func TestMinorityCannotPreventTheCertificateOfADeadMix(t *testing.T) {
	const slot, faultyCount, deadID = 5, 7, 21
	network := chaintest.NewNetwork(t, 22, chain.GetDefaultParameters(""))
	roster, chainID := network.Directory.Roster, network.Genesis.ID()
	sign := func(id chain.ValidatorID, suspects chain.Bitmap) Certificate {
		return Sign(network.GetValidator(roster.Members[id].Name).VoteKey, chainID, roster, id, slot, suspects)
	}
	for _, forges := range []bool{false, true} {
		collector := NewCollector(chainID, network.Scheme, roster, slot)
		for id := range chain.ValidatorID(deadID) {
			suspects := chaintest.NewBitmap(deadID)
			suspects[0] = byte(id*9) & (1<<faultyCount - 1)
			if id < faultyCount {
				suspects[0] = 1<<faultyCount - 1
			}
			collector.Add(id, sign(id, suspects))
		}
		var certificate Certificate
		for isComplete := false; !isComplete; certificate, isComplete = collector.TakeCertificate() {
			request, recipients, ok := collector.SelectSuspects()
			if !ok {
				t.Fatalf("forges %v: no certificate after %d attempts", forges, MaxAttempts)
			}
			for id := range recipients.All() {
				if id >= faultyCount {
					collector.Add(id, sign(id, request.Suspects))
				} else if forges {
					collector.Add(id, sign(id+1, request.Suspects))
				}
			}
		}
		verifier := Verifier{ChainID: chainID, Scheme: network.Scheme}
		if err := verifier.Verify(roster, certificate); err != nil || !certificate.Suspects.Has(deadID) {
			t.Fatalf("forges %v: the certificate has error %v, or omits the dead mix", forges, err)
		}
	}
}
