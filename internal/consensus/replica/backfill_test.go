package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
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
	node.relaunchWith(vfs.NewMemory())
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
	node.relaunchWith(vfs.NewMemory())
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
		node.relaunchWith(vfs.NewMemory())
		n.runUntil(60*slotLength, "the backfill of block 1", func() bool { return node.hasBlocks(1, 1) })
	})
}

// Eight small members claim the next block during a halt, and send a false one slowly. They withdraw the claim for a
// moment before each timeout, which starts a new download.
func TestFalseNextBlockDoesNotSuspendTheBackfill(t *testing.T) {
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const blockCount = 41
		n, faulty := startWithFaultyMajority(t, 4, 12, 1)
		n.runBlocks(blockCount)
		node := n.nodes[0]
		n.nodes[1].stop()
		node.relaunchWith(vfs.NewMemory())
		node.SetBackfillFilter(func(uint64) bool { return false })
		n.runFor(slotLength)
		n.serveFalseChunks(faulty)
		serveFalseChunks := n.filter
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			request, isRequest := message.(*protocol.ChunkRequest)
			switch {
			case !isRequest || request.Object.Number <= blockCount:
				return !faulty.Has(from) || message.GetKind() != protocol.KindStatus
			case request.Index == 0:
				n.sendForged(to, from,
					&protocol.Chunk{ChunkRequest: *request, Size: 100 << 20, Data: make([]byte, protocol.ChunkSize)})
				return false
			}
			return serveFalseChunks(from, to, message)
		}
		claimHeight := func(height uint64) {
			for id := range faulty.All() {
				n.sendForged(id, node.id, &protocol.Status{Position: protocol.Position{Height: height + 1}, Reply: true})
			}
		}
		for cycle := 0; isFaulty && cycle < 10; cycle++ {
			at := n.now.Add(time.Duration(cycle) * 19 * time.Second)
			n.scheduleEvent(at, func() { claimHeight(blockCount) })
			n.scheduleEvent(at.Add(linkDelay), func() { claimHeight(blockCount + 1) })
		}
		node.SetBackfillFilter(nil)
		node.RequestBackfill(1)
		n.runUntil(2*time.Minute, "the first old block", func() bool { return node.hasBlocks(1, 1) })
		n.runUntil(slotLength, "the other old blocks", func() bool { return node.hasBlocks(1, blockCount-1) })
	})
}

// The faulty member contradicts the size of each old block that an honest one has begun to send, and serves it if it is
// then asked for the whole block. If it is the first source of a block, it sends a false one of 100 MiB slowly.
func TestFaultySourceCannotExcludeHonestOnesFromTheBackfill(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const faultyID, blockCount = 3, 24
		n := startNetwork(t, 4)
		for range blockCount {
			n.submitPayments(24, 3200)
			n.runBlocks(1)
		}
		n.serveFalseChunks(chain.Bitmap{1 << faultyID})
		node, serveFalseChunks := n.nodes[0], n.filter
		firstSources, isFalse := make(map[uint64]chain.ValidatorID), make(map[uint64]bool)
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			request, isRequest := message.(*protocol.ChunkRequest)
			if !isFaulty || !isRequest || request.Object.Kind != protocol.ObjectBlock {
				return true
			}
			height := request.Object.Number
			if request.Index == 0 {
				firstSources[height] = to
			}
			if to == faultyID && firstSources[height] != faultyID {
				n.sendForged(to, from, &protocol.Chunk{ChunkRequest: *request, Size: 1})
				return false
			}
			_, isKnown := isFalse[height]
			isFalse[height] = isFalse[height] || !isKnown && to == faultyID
			return !isFalse[height] || serveFalseChunks(from, to, message)
		}
		node.relaunchWith(vfs.NewMemory())
		n.runUntil(5*time.Minute, "the backfill", func() bool { return node.hasBlocks(1, blockCount) })
	})
}
