package mesh

import (
	"runtime"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// sealFrames returns a datagram with counter from node to its peer 0.
func (node *testNode) sealFrames(counter uint64, frames ...byte) []udp.Datagram {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	p := node.peersByID[0]
	p.nextCounter = counter
	buffer := p.appendTransportHeader(make([]byte, 0, datagramOverhead+len(frames)))
	return []udp.Datagram{node.sealDatagram(p, egress.ClassMix, append(buffer, frames...))}
}

// A ping of 55 B with an old counter causes an acknowledgement of the whole window. Each peer sends 110 kbit/s, so 79 of
// 240 validators could do this to all others.
func TestFaultyPeersCannotFillTheUplinkWithAcknowledgements(t *testing.T) {
	const faultyCount, step, stepCount, highestCounter = 40, 4 * time.Millisecond, 750, 10_000
	for name, pingCount := range map[string]int{"control": 0, "faulty": faultyCount} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2+faultyCount, 0, func(t *testing.T, n *testNetwork) {
				n.setFilter(func(from, to int, _ []byte) bool { return from < 2 && to < 2 })
				var voteSentAt time.Time
				for stepIndex := range uint64(stepCount) {
					for index, faulty := range n.nodes[2:][:pingCount] {
						counter := highestCounter + stepIndex
						if stepIndex > 0 && (stepIndex+uint64(index))%32 != 0 {
							counter -= 1950
						}
						n.nodes[0].HandleDatagrams(faulty.sealFrames(counter, kindSignals|byte(signalPing)))
					}
					if stepIndex == stepCount/8 {
						voteSentAt = time.Now()
						n.nodes[0].Send(1, egress.ClassVote, true, makeMessage(0, 100))
					}
					advanceClock(step)
				}
				expectVoteDelivered(t, n.nodes[1], voteSentAt)
			})
		})
	}
}

// The peer repeats its handshake twice a second, and acknowledges no size probe. Probes precede shards.
func TestFaultyPeerCannotFillTheUplinkWithSizeProbes(t *testing.T) {
	const step, duration, maxBitsPerSecond = 20 * time.Millisecond, time.Minute, 25_000
	for name, isFaulty := range map[string]bool{"control": false, "faulty": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				probeBytes := 0
				n.setFilter(func(from, _ int, data []byte) bool {
					if from == 0 && len(data) > minDatagramSize {
						probeBytes += len(data)
					}
					return len(data) <= minDatagramSize
				})
				sender, faulty := n.nodes[0], n.nodes[1]
				for stepIndex := range int(duration / step) {
					if stepIndex == 0 || isFaulty && stepIndex%25 == 0 {
						faulty.mutex.Lock()
						faulty.sendInitiation(faulty.readClock(), faulty.peersByID[0])
						faulty.mutex.Unlock()
					}
					sender.mutex.Lock()
					if p := sender.peersByID[1]; isFaulty {
						sender.handleAck(sender.readClock(), p, &ackFrame{highest: p.nextCounter - 1})
					}
					sender.mutex.Unlock()
					sender.scheduler.Schedule(time.Now(), time.Now())
					faulty.scheduler.Schedule(time.Now(), time.Now())
					advanceClock(step)
				}
				n.setFilter(nil)
				if rate := 8 * probeBytes / int(duration.Seconds()); rate == 0 || rate > maxBitsPerSecond {
					t.Errorf("size probes took %d bit/s, expected 1 to %d", rate, maxBitsPerSecond)
				}
			})
		})
	}
}

// Each frame of 13 B is the last fragment of another message.
func TestFragmentsCostMemoryInProportionToTheirSize(t *testing.T) {
	const datagramCount, framesPerDatagram, maxBytesPerFrame = 100, 100, 1000
	for name, fragmentCount := range map[string]int{"control": 1, "faulty": 200} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				frame := fragmentFrame{class: egress.ClassSync, fragmentSize: 100, index: fragmentCount, data: []byte{1}}
				if fragmentCount > 1 {
					frame.fragmentSize = 1300
				}
				frame.messageSize = fragmentCount*frame.fragmentSize + 1
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				for counter := range uint64(datagramCount) {
					var frames []byte
					for range framesPerDatagram {
						frame.messageID++
						frames = frame.append(frames)
					}
					n.nodes[0].HandleDatagrams(n.nodes[1].sealFrames(1000+counter, frames...))
				}
				runtime.ReadMemStats(&after)
				size := (after.TotalAlloc - before.TotalAlloc) / (datagramCount * framesPerDatagram)
				if size > maxBytesPerFrame || n.nodes[0].getDropCount(dropIncomplete) == 0 {
					t.Errorf("a frame allocated %d B, expected at most %d and evicted messages", size, maxBytesPerFrame)
				}
			})
		})
	}
}
