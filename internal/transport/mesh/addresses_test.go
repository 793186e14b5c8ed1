package mesh

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

func (n *testNetwork) setNATAddress(id int, address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.natAddresses = map[int]netip.AddrPort{id: netip.MustParseAddrPort(address)}
}

// requireExchange has each of two nodes send the other a reliable message, which must arrive within timeout.
func (n *testNetwork) requireExchange(step string, timeout time.Duration) {
	n.t.Helper()
	counts := [2]int{len(n.nodes[0].getReceived()), len(n.nodes[1].getReceived())}
	for id, node := range n.nodes {
		node.Send(uint16(1-id), egress.ClassSync, true, []byte(step))
	}
	advanceClock(timeout)
	for id, node := range n.nodes {
		if count := len(node.getReceived()) - counts[id]; count != 1 {
			n.t.Fatalf("%s: node %d received %d messages, expected 1", step, id, count)
		}
	}
}

func TestLinkFollowsTheSourcePortOfANAT(t *testing.T) {
	// The order of the link keys decides whose initiation continues.
	for natID := range 2 {
		runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
			n.setNATAddress(natID, "127.0.0.1:40000")
			n.startNode(natID, nil)
			n.requireExchange("start", 5*time.Second)
			if !n.nodes[1-natID].GetPeerState(uint16(natID)).IsPortTranslated {
				t.Error("IsPortTranslated is false")
			}
			n.nodes[1-natID].SetPeers(n.roster)
			n.requireExchange("unchanged roster", time.Second)
			advanceClock(2 * rekeyInterval)
			n.requireExchange("rekeying", time.Second)
			n.setNATAddress(natID, "127.0.0.1:40001")
			n.requireExchange("new mapping", 10*time.Second)
			n.startNode(1-natID, nil)
			n.requireExchange("restart of the peer", 10*time.Second)
		})
	}
}

func TestNothingIsSentToAHostOutsideTheRoster(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		n.setNATAddress(1, "127.0.0.2:40000")
		n.startNode(1, nil)
		captured := n.captureDatagrams(0, 10*time.Second, func() {})
		if host := n.nodes[0].GetPeerState(1).UnlistedHost; len(captured) > 0 || host.String() != "127.0.0.2" {
			t.Errorf("%d datagrams reached the host, and UnlistedHost is %v; expected 0 and 127.0.0.2", len(captured), host)
		}
	})
}

func TestPortProbeGoesToThePublishedPort(t *testing.T) {
	runNetwork(t, 2, 0, func(t *testing.T, n *testNetwork) {
		probeAddresses := make(chan netip.AddrPort, 1)
		n.setNATAddress(1, "127.0.0.1:40000")
		n.startNode(1, nil)
		n.startNode(0, func(config *Config, _ *egress.Config) {
			config.SendFromOtherPort = func(probe udp.Datagram) { probeAddresses <- probe.Address }
		})
		n.requireExchange("start", 5*time.Second)
		n.nodes[1].RequestPortProbe(0)
		if address := <-probeAddresses; address != n.roster[1].Address {
			t.Errorf("the probe went to %v, expected %v", address, n.roster[1].Address)
		}
	})
}
