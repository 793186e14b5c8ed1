package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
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
