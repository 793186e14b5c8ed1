package connection

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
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

// paddedLookupSocket imitates a validator at address that serves a transition of the maximum size, which starts with prefix.
type paddedLookupSocket struct {
	slowLookupSocket
	servedBytes *atomic.Int64
}

func (s paddedLookupSocket) Send(to netip.AddrPort, data []byte) {
	if to != s.address {
		s.Socket.Send(to, data)
		return
	}
	s.servedBytes.Add(int64(len(data)))
	response := s.buildResponse(data)
	time.AfterFunc(time.Millisecond, func() { s.receive(to, response) })
}

// No header holds the size of a roster change, so only the complete download fails its verification.
func TestKnownIssuePaddedTransitionIsDownloadedCompletely(t *testing.T) {
	runBalancedNetwork(t, func(n *testNetwork) {
		phone, address := n.newPhoneOfEntry(0, lossless, 0), netip.MustParseAddrPort("10.0.0.99:7400")
		var prefix []byte
		var servedBytes atomic.Int64
		listen := phone.settings.Listen
		phone.settings.Listen = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
			socket, err := listen(receive)
			return paddedLookupSocket{slowLookupSocket{Socket: socket, address: address, receive: receive, prefix: &prefix}, &servedBytes}, err
		}
		phone.start().waitForEntry(0, slotLength)
		time.Sleep(3 * slotLength)
		n.Update(func() { n.Validators[0].IsPartitioned = true })
		n.changeParameters(func(parameters *chain.Parameters) { parameters.SnapshotBlocks++ })
		n.Update(func() { prefix = n.Chain.Transitions[0].Proof.Append(nil) })
		phone.mutex.Lock()
		phone.startLookup(time.Now(), endpoint{address: address})
		phone.mutex.Unlock()
		time.Sleep(time.Second)
		const maxBytes = 8000 // several times the true transition
		var violation error
		if count := servedBytes.Load(); count > maxBytes {
			violation = fmt.Errorf("the phone downloaded %d bytes, expected at most %d", count, maxBytes)
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

// A middle's key shows the pinned exit, and so which packet of a pair is the probe. About one seed in eight exceeds the bound.
func TestKnownIssueEntryWithMiddleKeysHoldsAPhoneBeyondItsBound(t *testing.T) {
	runWithFaultyThird(t, func(n *testNetwork) {
		n.forwardOnlyProbes(faultyMiddles, nil)
		var violation error
		for seed := byte(1); seed < 200 && violation == nil; seed++ {
			phone := n.startSeededPhone(lossless, seed)
			if phone.sendRequest(); !phone.pollAnswer(maxSlotsPerFaultyEntry) {
				violation = fmt.Errorf("phone %d has no answer after %d slots", seed, maxSlotsPerFaultyEntry)
			}
			if !phone.pollAnswer(maxCensoredSlots - maxSlotsPerFaultyEntry) {
				n.t.Fatalf("phone %d has no answer after %d slots", seed, maxCensoredSlots)
			}
			n.Require(phone.Close())
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssuePhonesOfAnOverloadedEntrySkipSlots(t *testing.T) {
	const phoneCount, slotCount = 4, 8
	runNetwork(t, 1, useQuietParameters, func(n *testNetwork) {
		phones := n.connectGroups(phoneCount, 0)
		n.Validators[0].PhoneCapacity.Store(phoneCount / 2)
		time.Sleep(2 * slotLength)
		var counts []uint64
		for _, usage := range n.measureUsage(phones, slotCount) {
			counts = append(counts, usage.PacketsSent)
		}
		var violation error
		if slices.Min(counts) < slotCount {
			violation = fmt.Errorf("the phones sent %v packets in %d slots", counts, slotCount)
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssuePhoneLeavesAnOverloadedEntryForAFullOne(t *testing.T) {
	runNetwork(t, 3, useQuietParameters, func(n *testNetwork) {
		phones := n.connectGroups(2, 0)
		phones[0].mutex.Lock()
		firstBackup := phones[0].entries.ranking[1]
		phones[0].mutex.Unlock()
		n.connectGroups(2, firstBackup)
		n.Validators[0].PhoneCapacity.Store(1)
		n.Validators[firstBackup].PhoneCapacity.Store(2)
		timeout := (minOverloadedPeriods + 4) * overloadPeriodSlots * slotLength
		getNewEntry := func() int { return max(phones[0].GetStatus().Entry, phones[1].GetStatus().Entry) }
		n.WaitUntil("a phone leaves its entry", timeout, func() bool { return getNewEntry() > 0 })
		var violation error
		if getNewEntry() == int(firstBackup) {
			violation = fmt.Errorf("a phone has moved to entry %d, which has no room, although another has", firstBackup)
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueFirstMinuteWithoutAnEntryRaisesTheUpload(t *testing.T) {
	runNetwork(t, 8, disableLoops, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(3 * slotLength)
		measureUpload := func() uint64 { return n.measureUsage([]*testPhone{phone}, 6)[0].BytesSent }
		usual := measureUpload()
		n.setDead(len(n.Validators), true)
		var violation error
		if size := measureUpload(); size > usual*5/4 {
			violation = fmt.Errorf("the phone sent %d B in the first minute, and usually %d B", size, usual)
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
