package mesh

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
)

// requireMessages fails unless node received exactly the expected messages, in any order.
func requireMessages(t *testing.T, node *testNode, expected ...[]byte) {
	t.Helper()
	counts := map[string]int{}
	for _, message := range node.getReceived() {
		counts[string(message.data)]++
	}
	for i, message := range expected {
		if count := counts[string(message)]; count != 1 {
			t.Fatalf("message %d of %d bytes arrived %d times, expected once", i, len(message), count)
		}
	}
	if len(counts) != len(expected) {
		t.Fatalf("%d distinct messages arrived, expected %d", len(counts), len(expected))
	}
}

func TestReliableMessagesArriveExactlyOnce(t *testing.T) {
	sizes := []int{1, 1024, DefaultFragmentSize, DefaultFragmentSize + 1, 3 * DefaultFragmentSize, 30000, MaxMessageSize}
	for _, lossRate := range []float64{0, 0.0025, 0.03} {
		t.Run(fmt.Sprint("loss ", lossRate), func(t *testing.T) {
			runNetwork(t, 2, lossRate, func(t *testing.T, n *testNetwork) {
				var expected [][]byte
				for class := range egress.Class(egress.ClassCount) {
					for _, size := range sizes {
						message := makeMessage(len(expected), size)
						message[0] = byte(len(expected))
						expected = append(expected, message)
						n.nodes[0].Send(1, class, true, message)
					}
				}
				advanceClock(20 * time.Second)
				requireMessages(t, n.nodes[1], expected...)
				for _, message := range n.nodes[1].getReceived() {
					if class := egress.Class(int(message.data[0]) / len(sizes)); message.from != 0 || message.class != class {
						t.Errorf("message has sender %d and class %v, expected 0 and %v", message.from, message.class, class)
					}
				}
				if count := n.nodes[0].GetStatistics().Retransmissions; lossRate == 0 && count != 0 {
					t.Errorf("%d retransmissions on a lossless link, expected none", count)
				}
			})
		})
	}
}

func TestUnreliableMessageIsNotAcknowledgedOrRetransmitted(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		datagramCounts := [2]int{}
		n.setFilter(func(from, _ int, _ []byte) bool {
			datagramCounts[from]++
			return datagramCounts[from] != 2
		})
		complete := makeMessage(2, 3*DefaultFragmentSize)
		n.nodes[0].Send(1, egress.ClassBulk, false, makeMessage(1, 3*DefaultFragmentSize))
		n.nodes[0].Send(1, egress.ClassBulk, false, complete)
		advanceClock(time.Minute)
		requireMessages(t, n.nodes[1], complete)
		if datagramCounts != [2]int{6, 0} {
			t.Errorf("datagram counts are %v, expected [6 0]", datagramCounts)
		}
	})
}

func TestLostFragmentCostsAboutOneRoundTrip(t *testing.T) {
	for _, test := range []struct {
		name            string
		class           egress.Class
		size, lostIndex int
	}{
		{"onion", egress.ClassMix, 1024, 0},
		{"middle of a hand-off", egress.ClassBulk, 20 * DefaultFragmentSize, 10},
		{"end of a hand-off", egress.ClassBulk, 20 * DefaultFragmentSize, 19},
	} {
		t.Run(test.name, func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				index := -1
				n.setFilter(func(from, _ int, _ []byte) bool {
					index += 1 - from
					return from != 0 || index != test.lostIndex
				})
				start, message := time.Now(), makeMessage(1, test.size)
				n.nodes[0].Send(1, test.class, true, message)
				advanceClock(5 * time.Second)
				requireMessages(t, n.nodes[1], message)
				// At most 70 ms one way, and a timeout of 1.5 round trips of 150 ms.
				if latency := n.nodes[1].getReceived()[0].time.Sub(start); latency > 310*time.Millisecond {
					t.Errorf("latency is %v, expected at most 310ms", latency)
				}
				if count := n.nodes[0].GetStatistics().Retransmissions; count != 1 {
					t.Errorf("%d retransmissions, expected 1", count)
				}
			})
		})
	}
}

func TestLostAcknowledgementsCauseNoDuplicate(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		n.setFilter(func(from, _ int, _ []byte) bool { return from == 0 })
		small, large := makeMessage(1, 100), makeMessage(2, 10000)
		n.nodes[0].Send(1, egress.ClassVote, true, small)
		n.nodes[0].Send(1, egress.ClassVote, true, large)
		advanceClock(2 * time.Second)
		requireMessages(t, n.nodes[1], small, large)
		if n.nodes[1].getDropCount(dropDuplicate) == 0 {
			t.Error("no duplicate was counted")
		}
	})
}

func TestMessagesOfOneClassLeaveInOrder(t *testing.T) {
	runNetwork(t, 4, 0, func(t *testing.T, n *testNetwork) {
		var recipients, expected []byte
		n.setFilter(func(_, to int, _ []byte) bool { recipients = append(recipients, byte(to)); return true })
		for _, to := range []byte{3, 1, 2, 2, 3, 1, 1} {
			n.nodes[0].Send(uint16(to), egress.ClassBulk, false, makeMessage(0, 2*DefaultFragmentSize))
			expected = append(expected, to, to)
		}
		advanceClock(time.Second)
		if !bytes.Equal(recipients, expected) {
			t.Errorf("recipients are %v, expected %v", recipients, expected)
		}
	})
}

func TestDelayedMessagesLeaveOnTimeDuringBulkTransfer(t *testing.T) {
	runNetwork(t, 3, 0, func(t *testing.T, n *testNetwork) {
		start := time.Now()
		for range 1200 { // 2 s of the uplink
			n.nodes[0].Send(uint16(2), egress.ClassBulk, false, makeMessage(0, 3000))
		}
		const onionCount = 200
		getDeparture := func(index byte) time.Time {
			return start.Add(time.Duration(onionCount-index) * 5300 * time.Microsecond)
		}
		var sendTimes []time.Time // at the socket, so without the wait in the link that MixLateness includes
		n.setFilter(func(from, to int, _ []byte) bool {
			if from == 0 && to == 1 {
				sendTimes = append(sendTimes, time.Now())
			}
			return true
		})
		for index := range byte(onionCount) {
			n.nodes[0].SendAt(getDeparture(index), 1, bytes.Repeat([]byte{index}, 1024))
		}
		advanceClock(5 * time.Second)
		n.setFilter(nil)
		if len(sendTimes) != onionCount {
			t.Fatalf("%d datagrams were sent, expected %d", len(sendTimes), onionCount)
		}
		for i, sendTime := range sendTimes {
			if lateness := sendTime.Sub(getDeparture(byte(onionCount - 1 - i))); lateness < 0 || lateness > 5*time.Millisecond {
				t.Fatalf("datagram %d reached the socket %v after its departure time, expected 0 to 5ms", i, lateness)
			}
		}
		received := n.nodes[1].getReceived()
		if len(received) != onionCount {
			t.Fatalf("%d onions arrived, expected %d", len(received), onionCount)
		}
		for i, onion := range received {
			// The two links take 50 to 70 ms, and a burst at most 10 ms more.
			latency := onion.time.Sub(getDeparture(onion.data[0]))
			if latency < 50*time.Millisecond || latency > 85*time.Millisecond || int(onion.data[0]) != onionCount-1-i {
				t.Errorf("onion %d arrived at position %d, %v after its departure time", onion.data[0], i, latency)
			}
		}
		lateness := n.nodes[0].scheduler.GetStatistics().MixLateness
		if lateness.Count() != onionCount || lateness.Quantile(1) > 12*time.Millisecond {
			t.Errorf("lateness has %d samples up to %v, expected %d up to 12ms", lateness.Count(), lateness.Quantile(1), onionCount)
		}
	})
}

func TestSimultaneousHandOffsIntoOneNode(t *testing.T) {
	runNetwork(t, 17, 0, func(t *testing.T, n *testNetwork) {
		var expected [][]byte
		for id := 1; id < len(n.nodes); id++ {
			for range 3 { // 12 MB in all, four times the downlink's queue
				expected = append(expected, makeMessage(len(expected), MaxMessageSize))
				n.nodes[id].Send(0, egress.ClassBulk, true, expected[len(expected)-1])
			}
		}
		advanceClock(2 * time.Second) // the downlink alone needs 1.07 s
		requireMessages(t, n.nodes[0], expected...)
	})
}

func TestNodesNeedNotAgreeOnDatagramSize(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		n.startNode(0, func(config *Config, _ *egress.Config) { config.MaxDatagramSize = minDatagramSize })
		message := makeMessage(1, MaxMessageSize)
		for _, datagram := range n.captureDatagrams(0, 5*time.Second, func() { n.nodes[0].Send(1, egress.ClassSync, true, message) }) {
			if len(datagram.Data) > minDatagramSize {
				t.Fatalf("datagram has %d bytes, expected at most %d", len(datagram.Data), minDatagramSize)
			}
		}
		requireMessages(t, n.nodes[1], message)
	})
}

func TestStatisticsAttributeAcknowledgementsToTheirClass(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		n.nodes[0].Send(1, egress.ClassBulk, true, makeMessage(1, 1000))
		advanceClock(time.Second)
		sender, receiver := n.nodes[0].GetStatistics(), n.nodes[1].GetStatistics()
		if sender.EgressBytes[egress.ClassBulk] != receiver.IngressBytes[egress.ClassBulk] ||
			sender.IngressBytes[egress.ClassBulk] != receiver.EgressBytes[egress.ClassBulk] {
			t.Errorf("counters differ: sender %+v, receiver %+v", sender, receiver)
		}
		const ipHeaderSize, ackSize = 28, datagramOverhead + 16
		if sender.EgressBytes[egress.ClassBulk] != 1000+datagramOverhead+messageHeaderSize+ipHeaderSize ||
			sender.IngressBytes[egress.ClassBulk] != ackSize+ipHeaderSize || sender.IngressBytes[egress.ClassMix] != 0 {
			t.Errorf("unexpected sender counters %+v", sender)
		}
	})
}

func TestSilentPeerGetsFewProbesAndThenEverything(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		n.setFilter(func(int, int, []byte) bool { return false })
		var expected [][]byte
		for i := range 20 {
			expected = append(expected, makeMessage(i, 1024))
			n.nodes[0].Send(1, egress.ClassMix, true, expected[i])
		}
		advanceClock(time.Second)
		if count := n.nodes[0].GetStatistics().Retransmissions; count == 0 || count > 3 {
			t.Errorf("%d retransmissions in 1 s of silence, expected 1 to 3", count)
		}
		n.setFilter(nil)
		advanceClock(maxTimeout + 300*time.Millisecond)
		requireMessages(t, n.nodes[1], expected...)
	})
}
