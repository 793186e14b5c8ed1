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
