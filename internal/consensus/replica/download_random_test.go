package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

var downloadSeedCount = flag.Uint64("download-seeds", longtest.Choose[uint64](2, 12), "number of seeds of the randomized download test")

// sourceFaults is a set of behaviours of one faulty source.
type sourceFaults uint

const (
	faultSilent sourceFaults = 1 << iota
	faultFirstChunkOnly
	faultSlow
	faultRefusal
	faultFalseSize
	faultFalseData
	faultFalseProof
)

// alterChunk applies faults to chunk, and returns its delay and whether to send it.
func (faults sourceFaults) alterChunk(chunk *protocol.Chunk, falseSize int) (delay time.Duration, isSent bool) {
	if faults&faultFalseSize != 0 {
		chunk.Size = falseSize
	}
	if faults&faultRefusal != 0 {
		chunk.Size = 0
	}
	if faults&(faultFalseSize|faultRefusal|faultFalseData) != 0 {
		chunk.Data = make([]byte, max(0, min(protocol.ChunkSize, chunk.Size-chunk.Index*protocol.ChunkSize)))
	}
	if faults&faultFalseProof != 0 {
		chunk.Proof.Header.Slot++
	}
	if faults&faultSlow != 0 {
		delay = 1800 * time.Millisecond
	}
	return delay, faults&faultSilent == 0 && (faults&faultFirstChunkOnly == 0 || chunk.Index == 0)
}

// injectSourceFaults makes the members of faulty withhold their votes, alternate their offers and alter their chunks.
// They draw new faults at a random interval, together or each by itself.
func (n *testNetwork) injectSourceFaults(faulty chain.Bitmap) {
	random, faults, falseSize := n.random, make(map[chain.ValidatorID]sourceFaults), 0
	isColluding, interval := random.IntN(2) == 0, 200*time.Millisecond<<random.IntN(11)
	drawSize := func() int { return []int{1, 3 * protocol.ChunkSize, 2 << 20, 100 << 20}[random.IntN(4)] }
	var drawFaults, sendOffers func()
	drawFaults = func() {
		falseSize = drawSize()
		var drawn sourceFaults
		for id := range faulty.All() {
			if drawn == 0 || !isColluding {
				drawn = sourceFaults(random.Uint()) & (sourceFaults(random.Uint()) | faultSlow | faultFalseSize)
			}
			faults[id] = drawn
		}
		n.scheduleEvent(n.now.Add(interval), drawFaults)
	}
	sendOffers = func() {
		offer := n.nodes[1+random.IntN(2)].store.snapshots.GetOffer()
		if random.IntN(3) == 0 {
			offer = protocol.SnapshotOffer{Height: random.Uint64N(20), Size: drawSize(), RosterEpoch: random.Uint32N(3)}
		}
		position := protocol.Position{Height: n.getHeight() + 1 + random.Uint64N(3)}
		for id := range faulty.All() {
			n.sendForged(id, 0, &protocol.Status{Position: position, Reply: true, Snapshot: offer})
		}
		n.scheduleEvent(n.now.Add(min(interval/5, time.Second)), sendOffers)
	}
	drawFaults()
	sendOffers()
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if chunk, isChunk := message.(*protocol.Chunk); isChunk && faulty.Has(from) {
			delay, isSent := faults[from].alterChunk(chunk, falseSize)
			if isSent {
				n.scheduleDelivery(n.now.Add(delay), from, to, protocol.Encode(chunk))
			}
		}
		return !faulty.Has(from)
	}
}

// Nine of 12 members are faulty, with a quarter of the stake, so the quorum needs validator 0. It lacks up to 11 blocks
// and possibly a roster change, and at first may reach only faulty members.
func TestRandomFaultySourcesDelayACatchUpByABoundedTime(t *testing.T) {
	const largeFaultyID, maxCatchUpTime = 3, 2 * time.Minute
	for seed := range *downloadSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, 12, func(n *testNetwork) {
				n.random = rand.New(rand.NewPCG(seed, 8))
				n.addAccounts(4000)
				for id := range largeFaultyID + 1 {
					n.genesis.Members[id].Stake = 10_000
				}
			})
			n.missLargeBlock()
			if n.random.IntN(3) == 0 {
				n.changeRoster(chain.RosterChange{Upsert: []chain.Member{createMember(largeFaultyID + 1)}})
			}
			n.runBlocks([]uint64{0, 2, 8}[n.random.IntN(3)])
			if n.random.IntN(2) == 0 {
				n.nodes[1].store.writeSnapshot()
				n.nodes[largeFaultyID].store.writeSnapshot()
			}
			var faulty chain.Bitmap
			for _, node := range n.nodes[largeFaultyID:] {
				faulty.Set(node.id)
			}
			n.injectSourceFaults(faulty)
			alterMessage := n.filter
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				return alterMessage(from, to, message) && to != 0
			}
			n.nodes[0].start()
			n.runFor([]time.Duration{0, 5 * time.Second, 2 * time.Minute}[n.random.IntN(3)])
			n.filter = alterMessage
			n.requireCatchUpWithin(maxCatchUpTime)
		})
	}
}
