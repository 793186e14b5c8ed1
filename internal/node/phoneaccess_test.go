package node_test

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

func findEntry(n *inprocess.Network, phone *client.Client) int {
	n.WaitUntil("a connection", func() bool { return phone.GetHealth().Ready })
	return phone.GetHealth().Entry
}

func TestEntryBehindAClosedPortWarnsAndLeavesTheDirectory(t *testing.T) {
	inprocess.Run(t, 6, func(t *testing.T, n *inprocess.Network) {
		phone := n.OpenPhone(0)
		home := findEntry(n, phone)
		isLive := func(status node.Status) bool { return status.Members[home].Live }
		n.SetPortClosed(home, true)
		status := n.WaitForStatus(home, "removal from the directory", func(status node.Status) bool { return !isLive(status) })
		requireResponse(t, n, home, "/", "phones cannot reach this entry")
		requireResponse(t, n, home, "/metrics", "mixledger_phone_port_closed 1")
		if n.ConfirmPayment(phone, "elsewhere", 1, 1); status.VotingStake != status.TotalStake {
			t.Errorf("stake %d of %d votes, expected all", status.VotingStake, status.TotalStake)
		}
		for range 20 {
			time.Sleep(time.Second)
			if own, other := n.GetStatus(home), n.GetStatus((home+1)%6); own.Ready || other.VotingStake != other.TotalStake {
				t.Fatalf("the entry is ready: %v; another validator counts stake %d of %d as voting", own.Ready, other.VotingStake, other.TotalStake)
			}
		}
		n.SetPortClosed(home, false)
		n.WaitForStatus(home, "its return", func(status node.Status) bool { return isLive(status) && !status.PhoneAccess.PortClosed })
		n.WaitUntil("the phone's return", func() bool { return phone.GetHealth().Entry == home })
	})
}

// The payment is offered just after a payload packet has left, and the fault strikes at each instant
// of the slot of the next one.
func TestFailedEntryCostsItsPhonesOneSlot(t *testing.T) {
	// With the default delays one packet in 1,000 misses the hand-off and takes another slot, with or without a
	// fault. With these it is 3 in 10^10. The hand-off offset, and so every other latency, is unchanged.
	parameters := chain.GetDefaultParameters("")
	parameters.MeanHopDelay = parameters.HandoffOffset / 29
	offsetStep := longtest.Choose(4*1300*time.Millisecond, 1300*time.Millisecond)
	faults := map[string]func(*inprocess.Network, int, bool){
		"silent": (*inprocess.Network).SetIsolated, "partitioned": (*inprocess.Network).SetPartitioned,
	}
	for name, setFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inprocess.RunWithParameters(t, 9, parameters, func(t *testing.T, n *inprocess.Network) {
				const slot = 10 * time.Second
				phone := n.OpenPhone(0)
				home := findEntry(n, phone)
				for offset := 250 * time.Millisecond; offset < slot+4*time.Second; offset += offsetStep {
					n.WaitUntil("the phone's return", func() bool { return phone.GetHealth().Entry == home })
					time.Sleep(2*slot - time.Since(n.Genesis.Time)%slot)
					start := time.Now()
					time.AfterFunc(offset, func() { setFault(n, home, true) })
					n.ConfirmPayment(phone, fmt.Sprint(offset), 1, 1)
					if latency := time.Since(start); latency > 2*slot+slot/2+slot/10 {
						t.Errorf("a fault %v after the payment was offered gave a latency of %v", offset, latency)
					}
					time.Sleep(slot)
					setFault(n, home, false)
				}
			})
		})
	}
}

// Anybody can send lookups, so their responses must not take the uplink from packets, votes and blocks.
func TestLookupResponsesHaveTheLowestPriority(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		const lookupCount = 1000
		var receivedBytes atomic.Uint64
		socket, err := n.GetPhoneConfig(0).Listen(func(_ netip.AddrPort, data []byte) { receivedBytes.Add(uint64(len(data))) })
		n.RequireNoError(err)
		defer socket.Close()
		before := n.GetStatus(0).EgressBytes[egress.ClassSync]
		for range lookupCount {
			socket.Send(netip.MustParseAddrPort(n.Genesis.Members[0].Address), phonelink.NewLookup(0).BuildRequest())
		}
		time.Sleep(time.Second)
		if sent, received := n.GetStatus(0).EgressBytes[egress.ClassSync]-before, receivedBytes.Load(); received < lookupCount || sent < received {
			t.Errorf("%d bytes of responses arrived, and %d bytes were sent in the lowest class", received, sent)
		}
	})
}
