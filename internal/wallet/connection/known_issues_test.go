package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// dropPackets makes each of mixes drop every packet and stay live.
func (n *testNetwork) dropPackets(mixes ...chain.ValidatorID) {
	n.Update(func() {
		for _, id := range mixes {
			n.Validators[id].AcceptMessage = func(_ chain.ValidatorID, data []byte) bool {
				decoded, _ := message.DecodePeerMessage(data)
				_, isPacket := decoded.(message.Packet)
				return !isPacket
			}
		}
	})
}

// watchAvoidance calls applyFault once a second, and returns an error if the phone avoids an entry within slotCount slots.
func (p *testPhone) watchAvoidance(slotCount int, applyFault func(second int)) error {
	for second := range slotCount * int(slotLength/time.Second) {
		applyFault(second)
		time.Sleep(time.Second)
		p.mutex.Lock()
		avoidedCount := len(p.entries.avoided)
		p.mutex.Unlock()
		if avoidedCount > 0 {
			return fmt.Errorf("the phone avoids its honest entry after %d s", second)
		}
	}
	return nil
}

// Five of six middles are less than a third of the 16 validators.
func TestKnownIssueMostOfALayerMovesAPhoneOffItsEntry(t *testing.T) {
	runWithFaultyThird(t, func(n *testNetwork) {
		n.dropPackets(4, 5, 6, 7, 8)
		knownissue.ExpectFailure(n.t, n.startSeededPhone(lossless, 0).watchAvoidance(maxCensoredSlots, func(int) {}))
	})
}

func TestKnownIssueFrequentOutagesMoveAPoissonPhoneOffItsEntry(t *testing.T) {
	runNetwork(t, 3, usePoisson, func(n *testNetwork) {
		phone := n.startSeededPhone(lossless, 1)
		knownissue.ExpectFailure(n.t, phone.watchAvoidance(2000, func(second int) {
			n.Update(func() { phone.socket.IsOffline = second%31 >= 15 })
		}))
	})
}

func TestKnownIssueLossChangesTheRateOnTheWire(t *testing.T) {
	const slotCount = 2 * route.MaxProbeInterval
	for name, addLoss := range map[string]func(n *testNetwork, phone *testPhone){
		"lost probes": func(n *testNetwork, _ *testPhone) { n.dropPackets(1) },
		"retransmissions": func(n *testNetwork, phone *testPhone) {
			ackCount := 0
			n.Update(func() {
				phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
					if isUplink || size != ackSize {
						return 0, false
					}
					ackCount++
					return 0, ackCount%5 == 0
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, disableLoops, func(n *testNetwork) {
				phone := n.startSeededPhone(lossless, 0)
				countOnions := func() (count int) {
					n.AdvanceToOffset(slotLength / 2)
					n.Update(func() { phone.socket.Sent = nil })
					time.Sleep(slotCount * slotLength)
					n.Update(func() {
						for _, datagram := range phone.socket.Sent {
							if datagram.Size > message.UplinkSize {
								count++
							}
						}
					})
					return count
				}
				expected := countOnions()
				addLoss(n, phone)
				var violation error
				if actual := countOnions(); actual > expected+1 {
					violation = fmt.Errorf("the phone sent %d onions with loss and %d without", actual, expected)
				}
				knownissue.ExpectFailure(n.t, violation)
			})
		})
	}
}
