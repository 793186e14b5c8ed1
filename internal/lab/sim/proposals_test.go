package sim

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestSingleSignerMovesAnotherMemberOnlyAsAQuorum(t *testing.T) {
	t.Parallel()
	// Member 0 signs. The other three hold a stake of 3, so a signerStake of 6 is exactly two-thirds.
	for _, test := range []struct {
		name        string
		signerStake uint64
		movedIDs    []int
		addedStake  uint64
		expected    bool
	}{
		{"own address", 1, []int{0}, 0, true},
		{"own address and stake", 1, []int{0}, 1, false},
		{"other address", 1, []int{1}, 0, false},
		{"other address with two-thirds", 6, []int{1}, 0, false},
		{"other address with a quorum", 7, []int{1}, 0, true},
		{"two addresses with a quorum", 7, []int{0, 1}, 0, false},
		{"address and stake with a quorum", 7, []int{1}, 1, false},
	} {
		roster := &chain.Roster{Members: []chain.Member{{Stake: test.signerStake}, {Stake: 1}, {Stake: 1}, {Stake: 1}}}
		next := &chain.Roster{Members: slices.Clone(roster.Members)}
		for _, id := range test.movedIDs {
			next.Members[id].Address = "moved.test:1"
			next.Members[id].Stake += test.addedStake
		}
		if actual := isAuthorizedMove(roster, next, chaintest.NewBitmap(0)); actual != test.expected {
			t.Errorf("%s: isAuthorizedMove is %v, expected %v", test.name, actual, test.expected)
		}
	}
}

// A member with a stake of 20 out of 29 changes another member's address in block 3.
func TestMoveSignedByASingleMemberQuorumIsNoViolation(t *testing.T) {
	t.Parallel()
	if result := Run(17247, Options{}); result.Violation != nil || result.Counters["proposals: moves"] == 0 {
		t.Fatalf("violation %v, counters %v", result.Violation, result.Counters)
	}
}
