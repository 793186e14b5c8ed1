package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestScheduledUpgradeEndsTheVotesOfItsFormat(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.changeRoster(chain.RosterChange{Upgrade: &chain.Upgrade{Version: "9", Format: chain.CurrentFormat + 1, Binaries: []chain.Hash{{1}}}})
	n.requireHalted()
	for slot := range n.votes {
		if slot.vote.Height > n.getHeight() {
			t.Fatalf("validator %d signed %+v after the last block of its format", slot.signer, slot.vote)
		}
	}
	if err := n.nodes[0].ApproveRestart(n.now, n.getHeight()+1); err == nil {
		t.Fatal("the old program accepts a restart, which would cancel the upgrade")
	}
}

// An approval holds for three heights, and the first may be that of the upgrade's block.
func TestEarlierApprovalOfARestartCancelsNoUpgrade(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.changeRoster(chain.RosterChange{Upgrade: &chain.Upgrade{Version: "9", Format: chain.CurrentFormat + 1, Binaries: []chain.Hash{{1}}}})
	for _, node := range n.nodes {
		node.guard.signer.ApproveRestart(n.getHeight())
		n.requireNoError(node.Advance(n.now))
	}
	n.requireHalted()
}
