package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const maxHeartbeatSize = 130

// Five of 16 validators send one honest validator nothing, or only the datagrams up to maxSize, such as heartbeats.
func TestLessThanAThirdCannotRemoveAValidatorByWithholdingFromIt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, victim := range []int{entryIndex, middleIndex, exitIndex} {
		for _, maxSize := range []int{0, maxHeartbeatSize} {
			if !*runsAllFaults && (victim != exitIndex || maxSize == 0) {
				continue
			}
			t.Run(fmt.Sprint(victim, "/", maxSize), func(t *testing.T) {
				t.Parallel()
				Run(t, 16, func(t *testing.T, n *Network) {
					withhold := func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
						return 0, !isInbound && datagram.Address == n.getAddress(victim) && len(datagram.Data) > maxSize
					}
					faults := map[int]linkFault{6: withhold, 7: withhold, 8: withhold, 9: withhold, 10: withhold}
					setActive := n.setLinkFaults(faults)
					phones := n.openPhones(30)
					setActive(true)
					for round := range *slotCount {
						n.measurePayments(phones, 2)
						if member := n.GetStatus(0).Members[victim]; !member.Live || member.Condition != "" {
							t.Fatalf("the victim is %+v in round %d, expected it to be live and healthy", member, round)
						}
					}
				})
			})
		}
	}
}

// Four of 7 validators, with 32% of the stake, relay more shards than a stripe can spare. One after the other, they
// release what they withheld from an entry, which postpones its download. The honest ones repair its stripes in time,
// unless every validator's shards are delayed until T+3.5s.
func TestEntryWhoseShardsAreWithheldIsNotExcluded(t *testing.T) {
	faultyIndexes := []int{2, 4, 5, 6}
	stakes := []uint64{7, 7, 2, 3, 2, 2, 2}
	for name, c := range map[string]struct {
		spacing       time.Duration
		delaysRepairs bool
	}{"control": {}, "withheld": {1100 * time.Millisecond, false}, "withheld with late repairs": {1100 * time.Millisecond, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStoppedWithStakes(t, stakes, chain.GetDefaultParameters(""), func(t *testing.T, n *Network) {
				n.startAllValidators()
				faults := make(map[int]linkFault)
				isForEntry := func(isInbound bool, datagram udp.Datagram) bool {
					return !isInbound && datagram.Address == n.getAddress(entryIndex) && len(datagram.Data) > maxHeartbeatSize
				}
				for _, index := range []int{0, 1, 2, 4, 5, 6} {
					rank := slices.Index(faultyIndexes, index) + 1
					faults[index] = func(isInbound bool, datagram udp.Datagram) (delay time.Duration, _ bool) {
						if offset := n.getSlotOffset(); isForEntry(isInbound, datagram) {
							if offset <= 2*time.Second {
								delay = time.Duration(rank) * c.spacing
							}
							if c.delaysRepairs {
								delay = max(delay, 3500*time.Millisecond-offset)
							}
						}
						return delay, false
					}
				}
				setActive := n.setLinkFaults(faults)
				phones := n.openPhones(24) // A block with fewer payments may have no shards.
				setActive(true)
				lateCounts := make(chan int, 1)
				go func() { lateCounts <- n.countLateBlocksOfHealthyMember(entryIndex, *slotCount) }()
				result := n.measurePayments(phones, *slotCount)
				lateCount := <-lateCounts
				t.Logf("%d late blocks; %v", lateCount, result)
				if (lateCount >= 2) != c.delaysRepairs {
					t.Errorf("%d late blocks, expected at least two if and only if the repairs are late", lateCount)
				}
				setActive(false)
				n.sleepUntilSlot(1) // Delivers the delayed datagrams.
			})
		})
	}
}

// countLateBlocksOfHealthyMember counts the slots in which validator index lacks validator 0's block at T+3s. It fails
// the test if validator 0 suspects or excludes it.
func (n *Network) countLateBlocksOfHealthyMember(index, slotCount int) (lateCount int) {
	for slot := range slotCount {
		n.sleepUntilSlot(1)
		time.Sleep(3 * time.Second)
		status := n.GetStatus(0)
		if n.GetStatus(index).Height < status.Height {
			lateCount++
		}
		if member := status.Members[index]; !member.Live || member.Condition != "" {
			n.t.Errorf("slot %d: Live is %v and Condition is %q, expected a live and healthy member", slot, member.Live,
				member.Condition)
		}
	}
	return lateCount
}

// A validator with 30% of the stake suspects an entry. Another, with 5%, loses its downlink during the heartbeats.
func TestBriefOutageDoesNotHelpToExcludeAnotherValidator(t *testing.T) {
	const faultyIndex = 1
	for name, outage := range map[string]time.Duration{"control": 0, "outage": 1700 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stakes := []uint64{30, 30, 26, 1, 8, 5}
			runStoppedWithStakes(t, stakes, chain.GetDefaultParameters(""), func(t *testing.T, n *Network) {
				n.startAllValidators()
				ignoreEntry := func(_ bool, datagram udp.Datagram) (time.Duration, bool) {
					return 0, datagram.Address == n.getAddress(entryIndex)
				}
				dropInbound := func(isInbound bool, _ udp.Datagram) (time.Duration, bool) { return 0, isInbound }
				setOutage := n.setLinkFaults(map[int]linkFault{exitIndex: dropInbound})
				setFaulty := n.setLinkFaults(map[int]linkFault{faultyIndex: ignoreEntry})
				setFaulty(true)
				n.sleepUntilSlot(2)
				time.Sleep(5400 * time.Millisecond)
				setOutage(true)
				time.Sleep(outage)
				setOutage(false)
				n.sleepUntilSlot(1)
				if statistics := n.GetStatus(0).Mix; slices.Contains(statistics.CertifiedSuspects, entryIndex) {
					t.Errorf("the certificate of slot %d excludes the entry", statistics.CertifiedSlot)
				}
			})
		})
	}
}
