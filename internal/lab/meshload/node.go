//go:build unix

package main

import (
	"crypto/sha512"
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/mesh"
)

const slotDuration = 10 * time.Second

// A message starts with its index in messageKinds and the Unix time at which it was due.
const (
	kindOnion = iota
	kindShard
	kindHandOff
	kindHeartbeat
)

var messageKinds = []string{"onion", "shard", "hand-off", "heartbeat"}

type loadNode struct {
	*mesh.Mesh
	work   chan int // megabytes to hash
	mutex  sync.Mutex
	report nodeReport
}

func runNode() (err error) {
	node := &loadNode{report: nodeReport{SentCounts: map[string]int{}, LatenciesMs: map[string][]float32{}}}
	if node.Mesh, err = openTransport(node.recordMessage); err != nil {
		return err
	}
	node.work = make(chan int, 3**slotCount**workerCount)
	for range *workerCount {
		go runWorker(node.work)
	}
	start := time.Now().Add(time.Until(time.UnixMilli(*startUnixMs)))
	time.Sleep(time.Until(start))
	startupCPU, startupUsage := readUsage()
	startupRetransmissions := node.GetStatistics().Retransmissions
	for slot := range *slotCount {
		node.runSlot(slot, start.Add(time.Duration(slot)*slotDuration))
	}
	totalCPU, usage := readUsage()
	node.report.RetransmissionCount = node.GetStatistics().Retransmissions - startupRetransmissions
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.report.StartupCPU, node.report.LoadCPU = startupCPU, totalCPU-startupCPU
	node.report.MaxRSSKB, node.report.ContextSwitchCount = int64(usage.Maxrss), int64(usage.Nvcsw-startupUsage.Nvcsw) //nolint:unconvert // 32 bits on some systems
	return json.NewEncoder(os.Stdout).Encode(node.report)
}

func readUsage() (cpu time.Duration, usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage
}

func (n *loadNode) newMessage(kind byte, due time.Time, size, recipientCount int) []byte {
	n.report.SentCounts[messageKinds[kind]] += recipientCount
	message := make([]byte, size)
	message[0] = kind
	binary.BigEndian.PutUint64(message[1:], uint64(due.UnixNano()))
	return message
}

func (n *loadNode) recordMessage(_ uint16, _ egress.Class, message []byte) {
	latency := time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(message[1:]))))
	kind := messageKinds[message[0]]
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.report.LatenciesMs[kind] = append(n.report.LatenciesMs[kind], float32(latency.Seconds()*1000))
}

// runSlot sends the traffic of a peak slot: onions forward and back, three
// hand-offs from each exit, four relayed shards and a heartbeat.
func (n *loadNode) runSlot(slot int, start time.Time) {
	layer, proposer := *nodeIndex%3, uint16(3*slot%*nodeCount)
	if layer < 2 {
		n.scheduleOnions(start, layer, layer+1)
	}
	for stripe, offsetMs := range []time.Duration{800, 1400, 2450} {
		handOffTime := start.Add(offsetMs * time.Millisecond)
		time.Sleep(time.Until(handOffTime))
		if layer == 2 {
			n.Send(proposer, egress.ClassBulk, true, n.newMessage(kindHandOff, handOffTime, 12288**scale, 1))
		}
		time.Sleep(time.Until(handOffTime.Add(200*time.Millisecond + rand.N(200*time.Millisecond))))
		for range []int{1, 2, 1}[stripe] * *scale {
			n.sendToAll(kindShard, egress.ClassBulk, 4096)
		}
		for range *workerCount {
			n.work <- *busyWork / *workerCount
		}
	}
	if layer > 0 {
		n.scheduleOnions(start.Add(3500*time.Millisecond), 2-layer, layer-1)
	}
	time.Sleep(time.Until(start.Add(7 * time.Second)))
	n.sendToAll(kindHeartbeat, egress.ClassVote, 64)
	time.Sleep(time.Until(start.Add(slotDuration)))
}

// scheduleOnions sends 750 onions that have had earlierHopCount hops and now take one more delay.
func (n *loadNode) scheduleOnions(start time.Time, earlierHopCount, toLayer int) {
	for range 750 * *scale {
		departure := start.Add(time.Duration(earlierHopCount) * 60 * time.Millisecond)
		for range earlierHopCount + 1 {
			departure = departure.Add(time.Duration(rand.ExpFloat64() * float64(200*time.Millisecond)))
		}
		n.SendAt(departure, uint16(3*rand.N(*nodeCount/3)+toLayer), n.newMessage(kindOnion, departure, 1025, 1))
	}
}

func (n *loadNode) sendToAll(kind byte, class egress.Class, size int) {
	message := n.newMessage(kind, time.Now(), size, *nodeCount-1)
	for offset := 1; offset < *nodeCount; offset++ {
		n.Send(uint16((*nodeIndex+offset)%*nodeCount), class, false, message)
	}
}

func runWorker(work chan int) {
	var block [1 << 10]byte
	for megabyteCount := range work {
		for range megabyteCount << 10 {
			digest := sha512.Sum512(block[:])
			copy(block[:], digest[:])
		}
	}
}
