package mesh

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
)

// expectVoteDelivered checks that recipient has received exactly one message, within 200 ms of voteSentAt.
func expectVoteDelivered(t *testing.T, recipient *testNode, voteSentAt time.Time) {
	t.Helper()
	votes := recipient.getReceived()
	if len(votes) != 1 || votes[0].time.Sub(voteSentAt) > 200*time.Millisecond {
		t.Errorf("%d votes arrived in %v, expected one within 200ms", len(votes), time.Since(voteSentAt))
	}
}

// Node 0 owes a faulty peer as many replies as one entry's quota allows. That peer acknowledges none of them, and
// either reports them as lost once per round trip, or restarts as often as a handshake is accepted.
func TestFaultyPeerCannotFillTheUplinkWithRetransmissions(t *testing.T) {
	const messageCount, messageSize, step, stepCount = 190, 510, 20 * time.Millisecond, 150
	for name, provoke := range map[string]func(m *Mesh, p *peer, stepIndex int, receivedCounter uint64){
		"control": func(*Mesh, *peer, int, uint64) {},
		"losses": func(m *Mesh, p *peer, _ int, receivedCounter uint64) {
			m.handleAck(time.Since(m.origin), p, &ackFrame{highest: receivedCounter})
		},
		"restarts": func(m *Mesh, p *peer, stepIndex int, _ uint64) {
			if stepIndex%int(minResponseInterval/step) == 0 {
				m.retryTransmission(p)
				m.resumeStreams(p)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
				sender, sentBytes := n.nodes[0], 0
				n.setFilter(func(from, to int, data []byte) bool {
					if from == 0 && to == 1 {
						sentBytes += len(data)
					}
					return to != 1
				})
				for index := range messageCount {
					sender.Send(1, egress.ClassMix, true, makeMessage(index, messageSize))
				}
				var receivedCounter uint64
				var voteSentAt time.Time
				for stepIndex := range stepCount {
					sender.mutex.Lock()
					faulty := sender.peersByID[1]
					provoke(sender.Mesh, faulty, stepIndex, receivedCounter)
					receivedCounter = faulty.nextCounter - 1
					sender.mutex.Unlock()
					sender.scheduler.Schedule(time.Now(), time.Now())
					if stepIndex == stepCount/5 {
						voteSentAt = time.Now()
						sender.Send(2, egress.ClassVote, true, makeMessage(0, 100))
					}
					advanceClock(step)
				}
				n.setFilter(nil)
				if factor := float64(sentBytes) / (messageCount * messageSize); factor > 8 {
					t.Errorf("the messages were sent %.1f times, expected at most 8", factor)
				}
				expectVoteDelivered(t, n.nodes[2], voteSentAt)
			})
		})
	}
}
