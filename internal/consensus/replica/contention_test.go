package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// roundRobinUplink models the mesh's class of repairs and candidate chunks, which sends one datagram to each waiting
// peer in turn.
type roundRobinUplink struct {
	network *testNetwork
	source  chain.ValidatorID
	queues  map[chain.ValidatorID][]*pendingMessage
	// recipients holds the peers whose queues are not empty, in the order of their turns.
	recipients []chain.ValidatorID
}

type pendingMessage struct {
	data          []byte
	remainingSize int
	expiry        time.Time
}

func (u *roundRobinUplink) enqueueMessage(to chain.ValidatorID, data []byte) {
	const messageLifetime = 10 * time.Second
	if len(u.recipients) == 0 {
		u.network.scheduleEvent(u.network.now, u.sendDatagram)
	}
	if len(u.queues[to]) == 0 {
		u.recipients = append(u.recipients, to)
	}
	u.queues[to] = append(u.queues[to], &pendingMessage{data, len(data), u.network.now.Add(messageLifetime)})
}

func (u *roundRobinUplink) sendDatagram() {
	const datagramSize = 1414
	n, to := u.network, u.recipients[0]
	message := u.queues[to][0]
	size := min(message.remainingSize, datagramSize)
	message.remainingSize -= size
	if message.remainingSize == 0 {
		n.scheduleDelivery(n.now, u.source, to, message.data)
	}
	for len(u.queues[to]) > 0 && (u.queues[to][0].remainingSize == 0 || n.now.After(u.queues[to][0].expiry)) {
		u.queues[to] = u.queues[to][1:]
	}
	u.recipients = u.recipients[1:]
	if len(u.queues[to]) > 0 {
		u.recipients = append(u.recipients, to)
	}
	if len(u.recipients) > 0 {
		n.scheduleEvent(n.now.Add(time.Duration(8*size)*time.Second/defaultUplinkBitsPerSecond), u.sendDatagram)
	}
}

// floodChunkRequests has each member of faulty ask each other member for a chunk of block height, as a candidate,
// once in every interval.
func (n *testNetwork) floodChunkRequests(faulty chain.Bitmap, height uint64, interval time.Duration) {
	object := protocol.ObjectID{Kind: protocol.ObjectCandidate, Number: height, Hash: n.hashes[height]}
	for from := range faulty.All() {
		for to := range n.nodes[0].store.roster.Occupied().Subtract(faulty).All() {
			n.sendForged(from, to, &protocol.ChunkRequest{Object: object})
		}
	}
	n.scheduleEvent(n.now.Add(interval), func() { n.floodChunkRequests(faulty, height, interval) })
}

// useRoundRobinUplinks drops the shards of faulty, and passes the others' repairs and chunks through their uplinks.
func (n *testNetwork) useRoundRobinUplinks(faulty chain.Bitmap) {
	var uplinks []*roundRobinUplink
	for _, node := range n.nodes {
		queues := make(map[chain.ValidatorID][]*pendingMessage)
		uplinks = append(uplinks, &roundRobinUplink{network: n, source: node.id, queues: queues})
	}
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		kind := message.GetKind()
		if !slices.Contains([]protocol.Kind{protocol.KindShard, protocol.KindChunk}, kind) {
			return true
		}
		if faulty.Has(from) {
			return false
		}
		recipient := n.nodes[to]
		if kind == protocol.KindShard && !recipient.current.round.relay.askedPeers.Has(from) {
			return true
		}
		uplinks[from].enqueueMessage(to, protocol.Encode(message))
		return false
	}
}

// The faulty members are 80 of 84 and hold 0.2% of the stake. They relay nothing, so the block of 0.6 MB reaches the
// others only as repairs.
func TestRequestsOfLittleStakeDoNotTakeTheUplinkFromRepairs(t *testing.T) {
	t.Parallel()
	for name, isFlooding := range map[string]bool{"control": false, "flood": true} {
		t.Run(name, func(t *testing.T) {
			const honestCount = 4
			n, faulty := startWithFaultyMajority(t, honestCount, 84, 1)
			for account := range 8 {
				n.nodes[0].Submit(n.now, [][]byte{n.signPayment(account, 3000)})
			}
			n.runBlocks(1)
			n.useRoundRobinUplinks(faulty)
			n.trickleShards(faulty)
			if isFlooding {
				n.floodChunkRequests(faulty, 1, time.Second)
			}
			for index := range 3 * testAccountCount {
				payment := n.signPayment(index%testAccountCount, 1500)
				for _, node := range n.nodes[:honestCount] {
					node.Submit(n.now, [][]byte{payment})
				}
			}
			start := n.now
			n.runUntil(3*slotLength, "block 2", func() bool { return n.nodes[0].getHeight() == 2 })
			t.Logf("a body of %d bytes took %v", len(n.nodes[0].store.latestRecord.Load().Body), n.now.Sub(start))
		})
	}
}
