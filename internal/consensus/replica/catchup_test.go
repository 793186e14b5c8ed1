package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

func runWithControl(t *testing.T, run func(t *testing.T, isFaulty bool)) {
	t.Run("control", func(t *testing.T) { run(t, false) })
	t.Run("faulty", func(t *testing.T) { run(t, true) })
}

func (n *testNetwork) requireCatchUpWithin(timeout time.Duration) {
	n.t.Helper()
	startedAt, height := n.now, n.getHeight()
	n.runUntil(timeout, "catch-up of validator 0", func() bool { return n.nodes[0].getHeight() >= height })
	n.t.Logf("the catch-up took %v", n.now.Sub(startedAt))
}

// Validator 1 has a newer snapshot than validator 2. The faulty member does not vote, and decides with each Status
// which of the two a third of the stake offers.
func TestAlternatingOffersDoNotCancelEveryDownload(t *testing.T) {
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const faultyID = 3
		n := startNetwork(t, 4, useLargeSnapshot)
		n.runBlocks(1)
		n.nodes[0].stop()
		n.runToHeight(10, 3*time.Minute)
		n.nodes[1].store.writeSnapshot()
		n.nodes[faultyID].stop()
		var sendOffer func(index int)
		sendOffer = func(index int) {
			offer := n.nodes[1+index%2].store.snapshots.GetOffer()
			status := &protocol.Status{Position: protocol.Position{Height: 11}, Reply: true, Snapshot: offer}
			n.sendForged(faultyID, 0, status)
			n.scheduleEvent(n.now.Add(40*time.Millisecond), func() { sendOffer(index + 1) })
		}
		if isFaulty {
			sendOffer(0)
		}
		n.nodes[0].start()
		n.requireCatchUpWithin(slotLength)
	})
}

// The only honest holder of the snapshot stops after its offer. Two other honest members hold every block.
// The faulty members together send one chunk of the snapshot in each chunkInterval.
func TestSlowSnapshotDoesNotExcludeBlocks(t *testing.T) {
	t.Parallel()
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const holderID, chunkInterval = 3, 20 * time.Second
		n := startNetwork(t, 24, useLargeSnapshot, func(n *testNetwork) {
			for id, stake := range []uint64{22, 22, 22, 22} {
				n.genesis.Members[id].Stake = stake
			}
		})
		n.runBlocks(1)
		n.nodes[0].stop()
		n.runToHeight(6, 2*time.Minute)
		n.nodes[0].start()
		for _, node := range n.nodes[holderID:] {
			node.store.writeSnapshot()
			n.sendForged(node.id, 0, node.current.gossip.buildStatus(node.current.round))
		}
		n.nodes[holderID].stop()
		n.nodes[1].pause(time.Second)
		n.nodes[2].pause(time.Second)
		var nextChunkAt time.Time
		n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
			if !isFaulty || from < holderID || message.GetKind() != protocol.KindChunk {
				return true
			}
			if n.now.Before(nextChunkAt) {
				return false
			}
			nextChunkAt = n.now.Add(chunkInterval)
			return true
		}
		n.requireCatchUpWithin(15 * time.Second)
	})
}

// useLargeSnapshot gives a snapshot several chunks.
func useLargeSnapshot(n *testNetwork) { n.addAccounts(10_000) }

// Only a member with little stake holds the snapshot and the transition before it. The faulty member does not vote,
// and contradicts its own size of the transition.
func TestFailedTransitionDoesNotCancelTheOnlySnapshot(t *testing.T) {
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const faultyID, holderID = 3, 4
		n, _ := startWithFaultyMajority(t, holderID, holderID+1, 1)
		n.runBlocks(2)
		n.changeRoster(chain.RosterChange{Upsert: []chain.Member{createMember(holderID)}})
		n.runToHeight(8, 2*time.Minute)
		n.deliveries = nil
		for _, node := range n.nodes[:holderID] {
			node.relaunchWithFiles("signing")
		}
		n.nodes[holderID].relaunchWithFiles("signing", "snapshot", "transitions")
		n.nodes[faultyID].stop()
		if isFaulty {
			var faulty chain.Bitmap
			faulty.Set(faultyID)
			size := protocol.ChunkSize
			n.answerChunkRequests(faulty, func() (int, time.Duration) {
				size++
				return size, 0
			})
			for id := range chain.ValidatorID(faultyID) {
				n.sendForged(faultyID, id, &protocol.Status{Position: protocol.Position{Height: 9}, Reply: true})
			}
		}
		n.requireCatchUpWithin(15 * time.Second)
	})
}

// One honest member serves block 2, too slowly for an ordinary download. A faulty one with more stake is silent.
func TestSilentSourceDoesNotStarveASlowHolder(t *testing.T) {
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const faultyID, holderID = 3, 4
		n, _ := startWithFaultyMajority(t, holderID, holderID+1, 1)
		n.missLargeBlock()
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			chunk, isChunk := message.(*protocol.Chunk)
			switch {
			case !isChunk:
				return from != faultyID
			case from == holderID:
				n.scheduleDelivery(n.now.Add(7*time.Second), from, to, protocol.Encode(chunk))
				return false
			}
			chunk.Size, chunk.Data = 0, nil
			return from != faultyID || !isFaulty
		}
		n.nodes[0].start()
		n.sendForged(faultyID, 0, &protocol.Status{Position: protocol.Position{Height: 3}, Reply: true})
		n.requireCatchUpWithin(10 * time.Minute)
	})
}

// While the chain runs, a faulty member offers a snapshot that it never sends. Validator 0 then misses two blocks and
// can get only the snapshot of one peer.
func TestSilentOfferDoesNotLengthenItsTurns(t *testing.T) {
	runWithControl(t, func(t *testing.T, isFaulty bool) {
		const holderID, faultyID = 1, 3
		n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Parameters.SnapshotBlocks = 1000 })
		filter := func(from, _ chain.ValidatorID, message protocol.Message) bool {
			if status, isStatus := message.(*protocol.Status); isStatus && isFaulty && from == faultyID {
				status.Height, status.Snapshot = 1001, protocol.SnapshotOffer{Height: 1000, Size: 1}
			}
			chunk, isChunk := message.(*protocol.Chunk)
			return !isChunk || from == holderID && chunk.Object.Kind == protocol.ObjectSnapshot
		}
		n.filter = filter
		n.runFor(9 * time.Minute)
		n.isolateNode(0)
		n.runFor(2 * slotLength)
		n.nodes[holderID].store.writeSnapshot()
		n.filter = filter
		n.requireCatchUpWithin(75 * time.Second)
	})
}
