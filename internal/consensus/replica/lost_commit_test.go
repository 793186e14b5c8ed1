package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Validator 0 alone commits block 3, votes at height 4 and is wiped. Validator 3 is down, so a second certificate of
// block 3 needs the vote of validator 0, whose witness is of height 4.
func TestRestartCertifiesABlockAgainBelowAWitness(t *testing.T) {
	n := startWithoutCollectors(t, 4)
	n.runLoadedBlocks(2)
	wiped := n.nodes[0]
	n.nodes[3].stop()
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		return to == wiped.id || message.GetKind() != protocol.KindChunk && dropPrecommits(message)
	}
	n.runUntil(6*slotLength, "a vote at height 4", func() bool { return wiped.highestVoteHeight == 4 })
	n.runFor(slotLength)
	wiped.restartWith(vfs.NewMemory())
	n.filter, n.deliveries = nil, nil
	n.runFor(time.Minute)
	if height := n.nodes[1].getHeight(); height != 2 {
		t.Fatalf("validator 1 is at height %d, expected 2", height)
	}
	n.approveRestart(n.listRunning()...)
	n.runUntil(2*time.Minute, "the restart", func() bool { return wiped.store.roster.RestartHeight == 4 })
	n.requireResumed()
	n.requireOneChain()
}

// Validator 3 alone commits block 8, serves its snapshot but not the block, and stops. The others have precommitted
// the block, so theirs are the only remaining copies.
func TestSnapshotOfAHeldCandidateKeepsTheBlock(t *testing.T) {
	const committerID, snapshotHeight = 3, 8
	n := startWithoutCollectors(t, 4)
	n.runToHeight(snapshotHeight-1, 10*slotLength)
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		chunk, isChunk := message.(*protocol.Chunk)
		isBlock := isChunk && chunk.Object.Kind == protocol.ObjectBlock
		return to == committerID || !isBlock && dropPrecommits(message)
	}
	n.runUntil(5*time.Minute, "height 8 on every validator", func() bool {
		return min(n.nodes[0].getHeight(), n.nodes[1].getHeight(), n.nodes[2].getHeight()) >= snapshotHeight
	})
	n.nodes[committerID].stop()
	n.filter, n.deliveries = nil, nil
	n.requireResumed()
}
