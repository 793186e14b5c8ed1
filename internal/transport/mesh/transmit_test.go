package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
)

// oneWayLimit is the longest delay of two home links, with a few ticks and a short burst.
const oneWayLimit = 90 * time.Millisecond

func TestParityRepairsAnyOneLossWithoutARoundTrip(t *testing.T) {
	for size, datagramCount := range map[int]int{1: 2, DefaultFragmentSize: 2, DefaultFragmentSize + 1: 3, 5001: 5} {
		for lostIndex := range datagramCount + 1 {
			t.Run(fmt.Sprint(size, " bytes without ", lostIndex), func(t *testing.T) {
				runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
					sentCount := 0
					n.setFilter(func(from, _ int, data []byte) bool {
						if from != 0 || len(data) < datagramOverhead+messageHeaderSize {
							return true
						}
						sentCount++
						return sentCount-1 != lostIndex
					})
					message := makeMessage(1, size)
					n.nodes[0].SendWithParity(1, egress.ClassMix, message)
					advanceClock(oneWayLimit)
					requireMessages(t, n.nodes[1], message)
					advanceClock(time.Minute)
					if requireMessages(t, n.nodes[1], message); sentCount != datagramCount {
						t.Errorf("%d datagrams were sent, expected %d", sentCount, datagramCount)
					}
				})
			})
		}
	}
}

func TestMessagesWithParitySurviveHeavyLoss(t *testing.T) {
	runNetwork(t, 2, 0.1, func(t *testing.T, n *testNetwork) {
		var expected [][]byte
		for index := range 100 {
			expected = append(expected, makeMessage(index, 100+index*97))
			n.nodes[0].SendWithParity(1, egress.ClassSync, expected[index])
		}
		advanceClock(lifetimes[egress.ClassSync])
		requireMessages(t, n.nodes[1], expected...)
	})
}

func TestDueOnionsShareDatagramsAndAcknowledgements(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		const pairCount, gap = 25, 20 * time.Millisecond
		var counts [2]int
		n.setFilter(func(from, _ int, _ []byte) bool { counts[from]++; return true })
		var expected [][]byte
		start := time.Now()
		for index := range 2 * pairCount {
			expected = append(expected, makeMessage(index, 520))
			expected[index][0] = byte(index / 2)
			n.nodes[0].SendAt(start.Add(time.Duration(index/2+1)*gap), 1, expected[index])
		}
		advanceClock(time.Minute)
		requireMessages(t, n.nodes[1], expected...)
		for _, onion := range n.nodes[1].getReceived() {
			if latency := onion.time.Sub(start) - time.Duration(onion.data[0]+1)*gap; latency < 50*time.Millisecond || latency > oneWayLimit {
				t.Errorf("onion %d arrived %v after its departure time", onion.data[0], latency)
			}
		}
		if maxAckCount := int(pairCount*gap/deferredAckDelay) + 1; counts[0] != pairCount || counts[1] > maxAckCount {
			t.Errorf("%d datagrams and %d acknowledgements, expected %d and at most %d", counts[0], counts[1], pairCount, maxAckCount)
		}
	})
}

func TestLossAmongDeferredAcknowledgementsCostsAboutOneRoundTrip(t *testing.T) {
	const onionCount, gap = 10, 20 * time.Millisecond
	for lostIndex := range onionCount {
		runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
			index, start := -1, time.Now()
			n.setFilter(func(from, _ int, _ []byte) bool {
				index += 1 - from
				return from != 0 || index != lostIndex
			})
			for index := range byte(onionCount) {
				n.nodes[0].SendAt(start.Add(time.Duration(index+1)*gap), 1, []byte{index})
			}
			advanceClock(time.Minute)
			received := n.nodes[1].getReceived()
			for _, onion := range received {
				if latency := onion.time.Sub(start) - time.Duration(onion.data[0]+1)*gap; latency > 260*time.Millisecond || len(received) != onionCount {
					t.Errorf("without datagram %d, %d onions arrived and number %d took %v", lostIndex, len(received), onion.data[0], latency)
				}
			}
		})
	}
}

func TestPingPrecedesABacklogOfOnions(t *testing.T) {
	runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
		for range 1000 {
			n.nodes[0].Send(2, egress.ClassMix, false, make([]byte, 2800))
		}
		start := time.Now()
		n.nodes[0].Ping(1)
		if advanceClock(2 * oneWayLimit); !n.nodes[0].GetPeerState(1).LastHeard.After(start) {
			t.Error("the ping got no answer within one round trip")
		}
	})
}

// The first onion is lost for as long as the others fill the receiver's window of message IDs.
func TestOneLinkCarriesAllOnionsOfAnEntry(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		const firstSize = 1400
		start, expected := time.Now(), [][]byte{makeMessage(0, firstSize)}
		n.setFilter(func(_, _ int, data []byte) bool {
			return len(data) < firstSize || len(data) == DefaultDatagramSize || time.Since(start) > time.Second
		})
		for index := 1; index < 3750; index++ {
			expected = append(expected, makeMessage(index, 520))
		}
		for _, onion := range expected {
			n.nodes[0].SendAt(start, 1, onion)
		}
		advanceClock(lifetimes[egress.ClassMix])
		requireMessages(t, n.nodes[1], expected...)
	})
}

// requireReplyDelay queues shardCount shards of class, of which 600 take 1 s, and then one reply. The reply must arrive
// within 200 ms after minDelay.
func requireReplyDelay(t *testing.T, class egress.Class, shardCount int, minDelay time.Duration) {
	runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
		start := time.Now()
		for range shardCount {
			n.nodes[0].Send(2, class, false, makeMessage(0, 4000))
		}
		n.nodes[0].SendWithParity(1, egress.ClassReply, makeMessage(1, 5000))
		advanceClock(3 * time.Second)
		received := n.nodes[1].getReceived()
		if len(received) != 1 {
			t.Fatalf("class %d: %d replies arrived, expected 1", class, len(received))
		}
		if delay := received[0].time.Sub(start); delay < minDelay || delay > minDelay+200*time.Millisecond {
			t.Errorf("class %d: the reply arrived after %v, expected %v to 200 ms more", class, delay, minDelay)
		}
	})
}

// A faulty peer can fill the uplink by requesting repairs.
func TestRepliesPrecedeABacklogOfRepairs(t *testing.T) {
	requireReplyDelay(t, egress.ClassRestShard, 1000, 0)
}

func TestRepliesFollowTheShardsOfAQuorum(t *testing.T) {
	for _, class := range []egress.Class{egress.ClassBulk, egress.ClassExitShard, egress.ClassQuorumShard} {
		requireReplyDelay(t, class, 180, 280*time.Millisecond)
	}
}
