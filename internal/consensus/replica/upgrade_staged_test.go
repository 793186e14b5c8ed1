package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestScheduledUpgradeEndsTheVotesOfItsFormatUntilARestart(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.changeRoster(chain.RosterChange{Upgrade: &chain.Upgrade{Version: "9", Format: chain.CurrentFormat + 1, Binaries: []chain.Hash{{1}}}})
	n.requireHalted()
	for slot := range n.votes {
		if slot.vote.Height > n.getHeight() {
			t.Fatalf("validator %d signed %+v after the last block of its format", slot.signer, slot.vote)
		}
	}
	// The operators can still abandon a release that none of them has started.
	n.approveRestart(n.nodes...)
	n.requireResumed()
}
