package mesh

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
)

// A faulty peer reports every datagram as lost.
func TestFalseLossReportsDoNotMultiplyReplies(t *testing.T) {
	const messageSize, step, stepCount, maxFactor = 4000, 20 * time.Millisecond, 300, 2
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		sender, sentBytes := n.nodes[0], 0
		n.setFilter(func(_, to int, data []byte) bool {
			if to == 1 {
				sentBytes += len(data)
			}
			return to != 1
		})
		var receivedCounter uint64
		for index := range stepCount {
			sender.Send(1, egress.ClassReply, true, makeMessage(index, messageSize))
			sender.mutex.Lock()
			faulty := sender.peersByID[1]
			sender.handleAck(sender.readClock(), faulty, &ackFrame{highest: receivedCounter})
			receivedCounter = faulty.nextCounter - 1
			sender.mutex.Unlock()
			sender.scheduler.Schedule(time.Now(), time.Now())
			advanceClock(step)
		}
		n.setFilter(nil)
		if factor := float64(sentBytes) / (stepCount * messageSize); factor == 0 || factor > maxFactor {
			t.Errorf("the replies were sent %.1f times, expected over 0 and at most %d", factor, maxFactor)
		}
	})
}
