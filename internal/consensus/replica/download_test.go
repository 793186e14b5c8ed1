package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

// serveFalseChunks answers each chunk request to a member of faulty just before its timeout, with a chunk of an object
// of 100 MiB.
func (n *testNetwork) serveFalseChunks(faulty chain.Bitmap) {
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		request, isRequest := message.(*protocol.ChunkRequest)
		if !isRequest || !faulty.Has(to) {
			return true
		}
		chunk := &protocol.Chunk{ChunkRequest: *request, Size: 100 << 20, Data: make([]byte, protocol.ChunkSize)}
		n.scheduleDelivery(n.now.Add(1800*time.Millisecond), to, from, protocol.Encode(chunk))
		return false
	}
}

// The faulty members are 20 of 24 and hold 0.05% of the stake. The quorum needs validator 0, which has missed block 2.
// With two honest holders, no third one can contradict the false size.
func TestFalseSizeOfManySourcesDoesNotDelayTheNextBlock(t *testing.T) {
	for _, isLying := range []bool{false, true} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprintf("lying %v, seed %d", isLying, seed), func(t *testing.T) {
				n, faulty := startWithFaultyMajority(t, 4, 24, 1)
				n.random = rand.New(rand.NewPCG(seed, 7))
				n.runBlocks(1)
				n.nodes[0].stop()
				n.runToHeight(2, time.Minute)
				n.nodes[1].stop()
				if isLying {
					n.serveFalseChunks(faulty)
				}
				n.nodes[0].start()
				n.runUntil(slotLength, "block 2 on validator 0", func() bool { return n.nodes[0].getHeight() == 2 })
			})
		}
	}
}

// Only faulty members are reachable when the download starts, so they are all its sources and nobody contradicts them.
func TestSourcesThatAgreeOnAFalseSizeAreAbandoned(t *testing.T) {
	n, faulty := startWithFaultyMajority(t, 4, 24, 1)
	n.runBlocks(1)
	lagging := n.nodes[0]
	lagging.stop()
	n.runToHeight(2, time.Minute)
	n.nodes[1].stop()
	n.serveFalseChunks(faulty)
	serveFalseChunks, healedAt := n.filter, n.now.Add(5*time.Second)
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		isPartitioned := to == lagging.id && !faulty.Has(from) && n.now.Before(healedAt)
		return !isPartitioned && serveFalseChunks(from, to, message)
	}
	lagging.start()
	n.runUntil(3*slotLength, "block 2 on validator 0", func() bool { return lagging.getHeight() == 2 })
}

// missLargeBlock commits block 2, which has several chunks, while validator 0 is stopped.
func (n *testNetwork) missLargeBlock() {
	const minChunkCount = 6
	n.runBlocks(1)
	n.nodes[0].stop()
	n.submitPayments(testAccountCount, 3300)
	n.runToHeight(2, time.Minute)
	record, err := n.nodes[1].ReadRecord(2)
	n.requireNoError(err)
	if len(record.Body) < minChunkCount*protocol.ChunkSize {
		n.t.Fatalf("block 2 has %d bytes, expected at least %d chunks", len(record.Body), minChunkCount)
	}
}

func (n *testNetwork) requireDownloadWithin(timeout time.Duration) {
	n.t.Helper()
	startedAt := n.now
	n.runUntil(timeout, "block 2 on validator 0", func() bool { return n.nodes[0].getHeight() >= 2 })
	n.t.Logf("the download took %v", n.now.Sub(startedAt))
}

// answerChunkRequests has each member of faulty answer chunk requests with zeros, and with the size and the delay that
// getResponse returns.
func (n *testNetwork) answerChunkRequests(faulty chain.Bitmap, getResponse func() (size int, delay time.Duration)) {
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		request, isRequest := message.(*protocol.ChunkRequest)
		if !isRequest || !faulty.Has(to) {
			return true
		}
		size, delay := getResponse()
		data := make([]byte, max(0, min(protocol.ChunkSize, size-request.Index*protocol.ChunkSize)))
		chunk := &protocol.Chunk{ChunkRequest: *request, Size: size, Data: data}
		n.scheduleDelivery(n.now.Add(delay), to, from, protocol.Encode(chunk))
		return false
	}
}

// The honest holders are fewer than the sources of an attempt, so each attempt includes faulty ones.
func TestFaultySourcesCannotContradictEveryAttempt(t *testing.T) {
	t.Parallel()
	for name, isLying := range map[string]bool{"control": false, "false size": true} {
		t.Run(name, func(t *testing.T) {
			n, faulty := startWithFaultyMajority(t, 4, 8, 1)
			n.missLargeBlock()
			n.nodes[1].stop()
			if isLying {
				n.answerChunkRequests(faulty, func() (int, time.Duration) { return 1, 0 })
			}
			n.nodes[0].start()
			n.requireDownloadWithin(slotLength)
		})
	}
}

// False chunks make the download use one source at a time. The honest holders are then unreachable for a while, and
// each faulty member sends a huge object slowly.
func TestSlowSourcesDoNotExcludeHonestOnesAfterAPartition(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, duration := range []time.Duration{0, 10 * time.Second, 10 * time.Minute} {
		t.Run(fmt.Sprint("partition of ", duration), func(t *testing.T) {
			n, faulty := startWithFaultyMajority(t, 4, 24, 1)
			n.missLargeBlock()
			record, err := n.nodes[1].ReadRecord(2)
			n.requireNoError(err)
			n.nodes[1].stop()
			lagging, trueSize := n.nodes[0], len(blocksync.EncodeContent(&record))
			var healedAt time.Time
			n.answerChunkRequests(faulty, func() (int, time.Duration) {
				if healedAt.IsZero() {
					return trueSize, 0
				}
				return 100 << 20, 1800 * time.Millisecond
			})
			answerRequest := n.filter
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				if healedAt.IsZero() && lagging.drops["false sync data"] > 0 {
					healedAt = n.now.Add(duration)
				}
				isPartitioned := to == lagging.id && !faulty.Has(from) && n.now.Before(healedAt)
				return !isPartitioned && answerRequest(from, to, message)
			}
			lagging.start()
			n.runUntil(slotLength, "a false download", func() bool { return !healedAt.IsZero() })
			n.runFor(duration)
			n.requireDownloadWithin(15 * time.Second)
		})
	}
}

// One faulty member with just under a third of the stake requests chunks, sends false ones and does not vote. The
// quorum needs validator 0, whose share of each source's uplink is then too small for any chunk timeout.
func TestDownloadFinishesAtASmallShareOfTheUplink(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const faultyID = 3
	for name, isFlooding := range map[string]bool{"control": false, "flood": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 40, useLinks(func(int) linkProfile { return slowLink }), func(n *testNetwork) {
				for id, stake := range []uint64{100, 10_000, 10_000, 10_000} {
					n.genesis.Members[id].Stake = stake
				}
			})
			n.missLargeBlock()
			for _, node := range n.nodes[faultyID+1:] {
				node.stop()
			}
			n.runFor(time.Second)
			n.nodes[0].start()
			n.nodes[0].pause(time.Second) // The flood fills the queues first.
			if isFlooding {
				var faulty chain.Bitmap
				faulty.Set(faultyID)
				record, err := n.nodes[faultyID].ReadRecord(2)
				n.requireNoError(err)
				trueSize := len(blocksync.EncodeContent(&record))
				n.answerChunkRequests(faulty, func() (int, time.Duration) { return trueSize, 0 })
				answerRequest := n.filter
				n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
					request, isRequest := message.(*protocol.ChunkRequest)
					return isRequest && request.Index == 0 || answerRequest(from, to, message) &&
						(from != faultyID || to == 0 && message.GetKind() != protocol.KindVote)
				}
				n.floodChunkRequests(faulty, 2, 50*time.Millisecond)
			}
			n.requireDownloadWithin(time.Minute)
		})
	}
}

// delayChunks delivers each chunk of kind later than any chunk timeout. Other objects are unavailable.
func (n *testNetwork) delayChunks(kind protocol.ObjectKind) {
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		chunk, isChunk := message.(*protocol.Chunk)
		if isChunk && chunk.Object.Kind == kind {
			n.scheduleDelivery(n.now.Add(25*time.Second), from, to, protocol.Encode(chunk))
		}
		return !isChunk
	}
}

// The chain is halted, and validator 0 needs block 2 or the snapshot after it.
func TestDownloadOutlastsEveryChunkTimeout(t *testing.T) {
	kinds := map[string]protocol.ObjectKind{"block": protocol.ObjectCandidate, "snapshot": protocol.ObjectSnapshot}
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			n.missLargeBlock()
			n.nodes[1].stop()
			n.nodes[2].store.writeSnapshot()
			n.delayChunks(kind)
			n.nodes[0].start()
			n.requireDownloadWithin(2 * time.Minute)
		})
	}
}

// Every source sends chunk 0 and then nothing. After 40 timeouts one recovers, which has almost no stake.
func TestSourcesThatFallSilentDoNotExcludeTheOnlyHolder(t *testing.T) {
	const holderID = 7
	n, _ := startWithFaultyMajority(t, holderID, holderID+1, 1)
	n.missLargeBlock()
	n.nodes[1].stop()
	n.nodes[2].stop()
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		chunk, isChunk := message.(*protocol.Chunk)
		return !isChunk || chunk.Index == 0 || from == holderID && n.nodes[0].slowPaths["chunk timeout"] > 40
	}
	n.nodes[0].start()
	n.requireDownloadWithin(5 * time.Minute)
}
