package replica

import (
	"container/heap"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

// linkProfile is an access link of docs/benchmark.md.
type linkProfile struct {
	uplinkBitsPerSecond, downlinkBitsPerSecond int64
	delay                                      time.Duration // mean, with jitter
	lossRate                                   float64
}

var (
	homeLink       = linkProfile{20e6, 100e6, 30 * time.Millisecond, 0.0025}
	slowLink       = linkProfile{5e6, 20e6, 70 * time.Millisecond, 0.01}
	dataCentreLink = linkProfile{1e9, 1e9, 10 * time.Millisecond, 0}
)

type queuedMessage struct {
	to         chain.ValidatorID
	isReliable bool
	hasParity  bool
	data       []byte
}

// link models a node's uplink with its priorities and its downlink with an unbounded queue. A lost datagram of a
// reliable message costs a round trip and a timeout margin.
type link struct {
	linkProfile
	queues         [PrioritySync + 1][]queuedMessage
	isSending      bool
	downlinkFreeAt time.Time
	sentBytes      int
}

// useLinks gives node id the profile getProfile(id).
func useLinks(getProfile func(id int) linkProfile) func(*testNetwork) {
	return func(n *testNetwork) { n.getLinkProfile = getProfile }
}

func (n *testNetwork) scheduleEvent(at time.Time, run func()) {
	n.sentCount++
	heap.Push(&n.deliveries, delivery{time: at, order: n.sentCount, run: run})
}

func (node *testNode) enqueueMessage(to chain.ValidatorID, priority Priority, isReliable bool, data []byte) {
	queue := &node.link.queues[priority%PriorityProtected]
	if *queue = append(*queue, queuedMessage{to, isReliable, priority == PriorityProtected, data}); !node.link.isSending {
		node.link.isSending = true
		node.network.scheduleEvent(node.network.now.Add(node.getComputationTime()), node.transmitNext)
	}
}

func (node *testNode) transmitNext() {
	const datagramPayload, datagramOverhead, pacedPercent = 1414, 66, 95
	n, l := node.network, node.link
	queue := &l.queues[0]
	for priority := 1; priority < len(l.queues) && len(*queue) == 0; priority++ {
		queue = &l.queues[priority]
	}
	if l.isSending = len(*queue) > 0; !l.isSending {
		return
	}
	message, target := (*queue)[0], n.nodes[(*queue)[0].to].link
	*queue = (*queue)[1:]
	datagramCount, size := (len(message.data)+datagramPayload-1)/datagramPayload, len(message.data)
	if message.hasParity {
		datagramCount, size = datagramCount+1, size+size/datagramCount
	}
	size += datagramCount * datagramOverhead
	l.sentBytes += size
	bitTime, delay := time.Duration(8*size)*time.Second, l.delay+target.delay
	departure := n.now.Add(bitTime / time.Duration(l.uplinkBitsPerSecond*pacedPercent/100))
	n.scheduleEvent(departure, node.transmitNext)
	lostCount := 0
	for range datagramCount {
		if n.random.Float64() < l.lossRate+target.lossRate {
			lostCount++
		}
	}
	if lostCount > 1 || lostCount == 1 && !message.hasParity {
		if !message.isReliable {
			return
		}
		delay += 2*delay + 40*time.Millisecond
	}
	n.scheduleEvent(departure.Add(delay), func() {
		target.downlinkFreeAt = gridtimer.Latest(target.downlinkFreeAt, n.now).Add(bitTime / time.Duration(target.downlinkBitsPerSecond))
		n.sentCount++
		heap.Push(&n.deliveries, delivery{time: target.downlinkFreeAt, order: n.sentCount, from: node.id, to: message.to, data: message.data})
	})
}

// getComputationTime returns how long the current call has taken, if the network charges computation.
func (node *testNode) getComputationTime() time.Duration {
	if !node.network.chargesComputation {
		return 0
	}
	return time.Since(node.callStartedAt) * time.Duration(100+node.slowdownPercent) / 100
}

func (node *testNode) runCall(call func() error) {
	if node.network.chargesComputation {
		node.callStartedAt = time.Now()
	}
	err := call()
	node.computationTime += node.getComputationTime()
	node.busyUntil = node.network.now.Add(node.getComputationTime())
	node.handleResult(err)
}
