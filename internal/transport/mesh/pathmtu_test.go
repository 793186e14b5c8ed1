package mesh

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
)

func (n *testNetwork) limitDatagramSize(limit int) {
	n.setFilter(func(_, _ int, data []byte) bool { return len(data) <= limit })
}

func requireDatagramSize(t *testing.T, n *testNetwork, limit int) {
	t.Helper()
	if size := n.nodes[0].GetPeerState(1).DatagramSize; size > limit || size <= limit-searchResolution {
		t.Fatalf("datagram size is %d, expected just below or at %d", size, limit)
	}
}

func TestPathLimitIsFoundWithoutICMP(t *testing.T) {
	for _, limit := range []int{minDatagramSize, 1232, 1392, DefaultDatagramSize - 1, DefaultDatagramSize} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
				n.limitDatagramSize(limit)
				message := makeMessage(1, 100_000)
				n.startNode(0, nil).Send(1, egress.ClassSync, true, message)
				advanceClock(2 * time.Second)
				requireMessages(t, n.nodes[1], message)
				advanceClock(10 * time.Second)
				requireDatagramSize(t, n, limit)
			})
		})
	}
}

func TestReliableMessageSurvivesAPathThatShrinks(t *testing.T) {
	for _, size := range []int{1300, MaxMessageSize} {
		runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
			message := makeMessage(1, size)
			n.nodes[0].Send(1, egress.ClassMix, true, message)
			advanceClock(time.Duration(size) * 100) // Part of the large message passes.
			n.limitDatagramSize(1250)
			advanceClock(15 * time.Second)
			requireMessages(t, n.nodes[1], message)
			requireDatagramSize(t, n, 1250)
		})
	}
}

func TestUnreliableTrafficFollowsThePathDownAndUp(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		for _, step := range []struct {
			limit    int
			duration time.Duration
		}{{1392, confirmationInterval + 15*time.Second}, {DefaultDatagramSize, searchInterval + 15*time.Second}} {
			n.limitDatagramSize(step.limit)
			for range step.duration / time.Second {
				n.nodes[0].Send(1, egress.ClassBulk, false, make([]byte, DefaultFragmentSize))
				advanceClock(time.Second)
			}
			requireDatagramSize(t, n, step.limit)
		}
	})
}

func TestOutageLeavesTheDatagramSizeUnchanged(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		n.limitDatagramSize(0)
		n.nodes[0].Send(1, egress.ClassSync, true, makeMessage(1, 100_000))
		advanceClock(10 * time.Second)
		n.setFilter(nil)
		for range 100 {
			advanceClock(50 * time.Millisecond)
			requireDatagramSize(t, n, DefaultDatagramSize)
		}
	})
}

func TestEveryAddressOfAPeerIsTried(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		unreachable := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(n.roster[0].Address.Addr(), port) }
		for id := range n.nodes {
			roster := []Peer{n.roster[1-id]}
			roster[0].Address, roster[0].Alternatives = unreachable(100), []netip.AddrPort{unreachable(101), roster[0].Address}
			n.startNode(id, nil).SetPeers(nil)
			n.nodes[id].SetPeers(roster)
		}
		advanceClock(3 * time.Second)
		requireExchange(t, n)
	})
}
