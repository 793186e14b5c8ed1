package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// fillUplinks gives the uplink of each of nodes busyPercent of a slot of traffic that precedes the catch-up, in every
// slot, as the replies of the mix do. sink is a stopped validator.
func (n *testNetwork) fillUplinks(nodes []*testNode, sink chain.ValidatorID, busyPercent int64) {
	filler := make([]byte, 4<<10)
	for _, node := range nodes {
		byteCount := node.link.uplinkBitsPerSecond / 8 * int64(slotLength/time.Second) * busyPercent / 100
		for range byteCount * 9 / 10 / int64(len(filler)) { // Headers and pacing take the other tenth.
			node.enqueueMessage(sink, PriorityRest, false, filler)
		}
	}
	n.scheduleEvent(n.now.Add(slotLength), func() { n.fillUplinks(nodes, sink, busyPercent) })
}

// Three validators have missed five blocks of about 0.6 MB. The nine sources have only the end of each slot to spare.
func TestCatchUpUsesTheTimeThatBusyUplinksSpare(t *testing.T) {
	t.Parallel()
	const lateCount, sink = 3, 12
	for name, test := range map[string]struct {
		busyPercent  int64
		maxSlotCount time.Duration
	}{"idle": {0, 1}, "70%": {70, 2}, "90%": {90, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, sink+1, useLinks(func(int) linkProfile { return slowLink }), func(n *testNetwork) {
				n.genesis.Parameters.SnapshotBlocks = 60
			})
			n.runBlocks(1)
			late, sources := n.nodes[:lateCount], n.nodes[lateCount:sink]
			for _, node := range append([]*testNode{n.nodes[sink]}, late...) {
				node.stop()
			}
			for range 5 {
				for index := range 3 * testAccountCount {
					sources[index%len(sources)].Submit(n.now, [][]byte{n.signPayment(index%testAccountCount, 1500)})
				}
				n.runBlocks(1)
			}
			height, missedBytes, sentBytes := n.getHeight(), 0, 0
			for missed := uint64(2); missed <= height; missed++ {
				record, err := sources[0].ReadRecord(missed)
				n.requireNoError(err)
				missedBytes += lateCount * (len(record.Body) + len(record.Results))
			}
			n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
				if chunk, isChunk := message.(*protocol.Chunk); isChunk {
					sentBytes += len(chunk.Data)
				}
				return true
			}
			n.fillUplinks(sources, sink, test.busyPercent)
			start := n.now
			for _, node := range late {
				node.start()
			}
			for _, node := range late {
				n.runUntil(30*slotLength, "the catch-up", func() bool { return node.getHeight() >= height })
			}
			duration := n.now.Sub(start)
			t.Logf("the catch-up of %d bytes took %v and %d bytes", missedBytes, duration, sentBytes)
			if duration > test.maxSlotCount*slotLength || sentBytes > 2*missedBytes {
				t.Errorf("expected at most %d slots and twice the bytes", test.maxSlotCount)
			}
		})
	}
}
