package office

import (
	"math"
	"reflect"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestPackedProposalRoundTripsAndRefusesEveryPrefix(t *testing.T) {
	proposal := Proposal{Format: proposalFormat, Salt: [8]byte{1}, Action: Action{
		Kind: ledger.KindFundPayout, PayoutName: "week", Outputs: []ledger.Output{{Recipient: math.MaxUint32, Amount: ledger.MaxAmount}, {Recipient: 3, Amount: 1}},
		Replaces: &ReplacedApproval{Source: new(uint32(0)), Outputs: []ledger.Output{{Amount: 7}}},
	}}
	packed, err := proposal.MarshalBinary()
	requireNoError(t, err)
	var decoded Proposal
	requireNoError(t, decoded.UnmarshalBinary(packed))
	if !reflect.DeepEqual(decoded, proposal) || len(proposal.Replaces.Outputs) != 1 {
		t.Fatalf("decoded = %+v, expected the unchanged %+v", decoded, proposal)
	}
	for size := range packed {
		if new(Proposal).UnmarshalBinary(packed[:size]) == nil {
			t.Errorf("the first %d of %d bytes are accepted", size, len(packed))
		}
	}
}
