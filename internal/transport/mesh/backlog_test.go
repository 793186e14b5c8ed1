package mesh

import (
	"bytes"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Node 1 suddenly reads a datagram in readDuration, and so falls a second behind node 0's burst.
func TestBacklogAtAPeerCausesFewRetransmissionsAndAcknowledgements(t *testing.T) {
	const messageCount, sendInterval, readDuration = 100, 12 * time.Millisecond, 24 * time.Millisecond
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		sender, receiver := n.nodes[0], n.nodes[1]
		socketQueue, ackCount := make(chan udp.Datagram, 8192), 0
		go func() {
			for datagram := range socketQueue {
				time.Sleep(readDuration)
				receiver.HandleDatagrams([]udp.Datagram{datagram})
			}
		}()
		n.setFilter(func(from, _ int, data []byte) bool {
			if ackCount += from; from == 0 {
				socketQueue <- udp.Datagram{Address: n.roster[0].Address, Data: bytes.Clone(data), ArrivedAt: time.Now()}
			}
			return from == 1
		})
		var messages [][]byte
		for index := range messageCount {
			messages = append(messages, makeMessage(index, 100))
			sender.Send(1, egress.ClassVote, true, messages[index])
			advanceClock(sendInterval)
		}
		advanceClock(10 * time.Second)
		n.setFilter(nil)
		close(socketQueue)
		requireMessages(t, receiver, messages...)
		if count := sender.GetStatistics().Retransmissions; count > messageCount/10 || ackCount > messageCount/2 {
			t.Errorf("%d messages caused %d retransmissions and %d acknowledgements, expected at most %d and %d",
				messageCount, count, ackCount, messageCount/10, messageCount/2)
		}
	})
}
