package chain

import (
	"fmt"
	"slices"
)

// verifyTransitionHeaderV1 checks the header of a verified transition to roster, which has format 1. Such a roster
// does not hold the height of its change, so the proof may be that of a later block, which roster signs. The block is
// saved in either case if the keys that signed it include a quorum of both rosters.
func verifyTransitionHeaderV1(scheme Scheme, chainID Hash, transition Transition, roster *Roster) error {
	// Follow has verified the signature under the previous roster, whose keys these members still have.
	unchanged := transition.Proof.Certificate.Signers.Intersect(roster.occupied)
	for id := range unchanged.All() {
		hasName := func(member Member) bool { return member.Name == roster.Members[id].Name }
		if slices.ContainsFunc(transition.Change.Upsert, hasName) {
			unchanged.Clear(id)
		}
	}
	if roster.IsQuorum(roster.SumStake(unchanged)) {
		return nil
	}
	// An updated member may have kept its key.
	if err := transition.Proof.Verify(scheme, chainID, roster); err != nil {
		return fmt.Errorf("format 1 cannot prove that this block holds the roster change: %w", err)
	}
	return nil
}
