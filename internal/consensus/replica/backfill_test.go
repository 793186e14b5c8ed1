package replica

import (
	"testing"
	"time"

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

// One member claims a later height and a snapshot of a roster epoch that does not exist. A wiped validator needs a few
// seconds for an old block.
func TestFalseRosterEpochDoesNotCancelTheBackfill(t *testing.T) {
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const faultyID = 3
		n := startNetwork(t, 4)
		n.runBlocks(9)
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			if status, isStatus := message.(*protocol.Status); isStatus && from == faultyID && isFaulty {
				status.Height, status.Snapshot = 1000, protocol.SnapshotOffer{Height: 992, Size: 1, RosterEpoch: 1}
			}
			chunk, isChunk := message.(*protocol.Chunk)
			if isChunk && chunk.Object.Kind == protocol.ObjectBlock && chunk.Object.Number == 1 {
				n.scheduleDelivery(n.now.Add(1500*time.Millisecond), from, to, protocol.Encode(chunk))
				return false
			}
			return true
		}
		node := n.nodes[0]
		node.restartWith(vfs.NewMemory())
		n.runUntil(60*slotLength, "the backfill of block 1", func() bool { return node.hasBlocks(1, 1) })
	})
}
