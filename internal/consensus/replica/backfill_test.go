package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func (node *testNode) hasBlocks(first, last uint64) bool {
	missing, err := node.Blocks().FindMissing(first, last, 1)
	return err == nil && len(missing) == 0
}

func TestBackfillPassesBlocksThatNoPeerHolds(t *testing.T) {
	const lastUnavailable, blockCount = 9, 24
	n := startNetwork(t, 4)
	n.runBlocks(blockCount)
	isUnavailable := true
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		chunk, isChunk := message.(*protocol.Chunk)
		if !isUnavailable || !isChunk || chunk.Size == 0 || chunk.Object.Kind != protocol.ObjectBlock ||
			chunk.Object.Number > lastUnavailable {
			return true
		}
		n.sendForged(from, to, &protocol.Chunk{ChunkRequest: chunk.ChunkRequest})
		return false
	}
	node := n.nodes[0]
	node.restartWith(vfs.NewMemory())
	n.runUntil(
		60*slotLength,
		"the blocks that peers hold",
		func() bool { return node.hasBlocks(lastUnavailable+1, blockCount) },
	)
	if !node.GetStatus().Backfilling {
		t.Fatal("the status does not report the missing blocks")
	}
	isUnavailable = false
	n.runFor(7 * slotLength)
	n.runUntilRecovered(node)
}

func TestBackfillFetchesOnlyNeededSegments(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(24)
	node, isNeeded := n.nodes[0], false
	node.restartWith(vfs.NewMemory())
	node.SetBackfillFilter(func(uint64) bool { return isNeeded })
	n.runBlocks(4)
	if status := node.GetStatus(); status.Abstaining || status.Backfilling || node.hasBlocks(1, 1) {
		t.Fatalf("expected a voter without block 1; status %+v", status)
	}
	isNeeded = true
	node.RequestBackfill(1)
	n.runFor(7 * slotLength)
	n.runUntilRecovered(node)
}
