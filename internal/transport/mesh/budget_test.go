package mesh

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
)

func countSentDatagrams(node *testNode) (count uint64) {
	for _, classCount := range node.scheduler.GetStatistics().Datagrams {
		count += classCount
	}
	return count
}

func TestDatagramsTo958SilentPeersHaveABoundedRate(t *testing.T) {
	const validatorCount, seconds = 960, 30
	for name, hasSessions := range map[string]bool{"cold start": false, "halt": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				node := n.nodes[0]
				for id := len(n.roster); id < validatorCount; id++ {
					n.roster = append(n.roster, makePeer(id))
				}
				node.SetPeers(n.roster)
				node.mutex.Lock()
				for _, p := range node.peers[1:] {
					if hasSessions {
						p.current, p.handshakeDeadline = node.newSession(p), node.readClock()+rekeyInterval
						p.current.sendCipher = node.peers[0].current.sendCipher
					}
				}
				node.mutex.Unlock()
				for _, peer := range n.roster[2:] {
					node.Send(peer.ID, egress.ClassSync, true, []byte("request"))
				}
				advanceClock(2 * time.Second)
				startCount := countSentDatagrams(node)
				advanceClock(seconds * time.Second)
				rate := (countSentDatagrams(node) - startCount) / seconds
				t.Logf("%d datagrams a second", rate)
				if rate == 0 || rate > 170 {
					t.Errorf("%d datagrams a second, expected 1 to 170", rate)
				}
				n.roster = n.roster[:2]
				n.startNode(1, nil)
				advanceClock(time.Second)
				requireExchange(t, n)
			})
		})
	}
}

// Node 1 acknowledges something on every tick, but never a message, so node 0 has a timeout for it on every tick.
func TestFaultyPeerCannotDelayRetransmissionsToOthers(t *testing.T) {
	const step, stepsPerMessage, messageCount = 4 * time.Millisecond, 250, 30
	for name, isFaulty := range map[string]bool{"control": false, "faulty": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
				sender, dropsNext := n.nodes[0], false
				n.setFilter(func(from, to int, data []byte) bool {
					if from == 0 && to == 2 && len(data) > 500 && dropsNext {
						dropsNext = false
						return false
					}
					return to != 1 || !isFaulty
				})
				for index := range messageCount {
					sentAt := time.Now()
					n.mutex.Lock()
					dropsNext = true
					n.mutex.Unlock()
					sender.Send(2, egress.ClassMix, true, makeMessage(index, 510))
					for stepIndex := range stepsPerMessage {
						if stepIndex%25 == 0 {
							sender.Send(1, egress.ClassMix, true, makeMessage(stepIndex, 15_000))
						}
						if isFaulty {
							sender.mutex.Lock()
							sender.handleAck(sender.readClock(), sender.peersByID[1], &ackFrame{})
							sender.mutex.Unlock()
							sender.scheduler.Schedule(time.Now(), time.Now())
						}
						advanceClock(step)
					}
					received := n.nodes[2].getReceived()
					if len(received) != index+1 || received[index].time.Sub(sentAt) > 500*time.Millisecond {
						t.Fatalf("message %d lost one datagram and did not arrive within 500ms", index)
					}
				}
				n.setFilter(nil)
			})
		})
	}
}
