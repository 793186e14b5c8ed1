package inprocess

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// listExcluded returns the members that validator 0 has outside its live set.
func (n *Network) listExcluded() (indexes []int) {
	for _, member := range n.GetStatus(0).Members {
		if !member.Live {
			indexes = append(indexes, int(member.ID))
		}
	}
	return indexes
}

// findLayer returns the layer of the validator at the other end of datagram, or 0 for a phone.
func (n *Network) findLayer(datagram udp.Datagram) int {
	address := datagram.Address.String()
	for _, member := range n.Genesis.Members {
		if member.Address == address {
			return int(member.Layer)
		}
	}
	return 0
}

// setLinkFaults restarts the validators of faults, and returns a function that starts or ends their faults.
func (n *Network) setLinkFaults(faults map[int]linkFault) (setActive func(isActive bool)) {
	switches := make(map[int]*atomic.Pointer[linkFault])
	for index := range faults {
		switches[index] = n.relaunchWithFaultyLink(index)
	}
	return func(isActive bool) {
		for index, fault := range faults {
			switches[index].Store(nil)
			if isActive {
				switches[index].Store(&fault)
			}
		}
	}
}

// degradation restarts the validator at index, and returns a function that starts or ends its fault.
type degradation func(n *Network, index int) (setActive func(isActive bool))

func degradeLink(create faultFactory) degradation {
	return func(n *Network, index int) func(bool) { return n.setLinkFaults(map[int]linkFault{index: create(n)}) }
}

func TestTenthOfTheValidatorsSickIsExcludedInThreeSlotsAndReturns(t *testing.T) {
	kinds := map[string]degradation{
		"delay":         degradeLink(createUplinkDelay(3 * time.Second)),
		"short_delay":   degradeLink(createUplinkDelay(1500 * time.Millisecond)),
		"loss":          degradeLink(createRandomLoss(0.3)),
		"stalls":        degradeLink(createStalls(time.Second, 3300*time.Millisecond)),
		"flapping":      degradeLink(createFlapping(6*time.Second, 17*time.Second)),
		"inbound_loss":  degradeLink(createOneWayLoss(true)),
		"outbound_loss": degradeLink(createOneWayLoss(false)),
		"hung_disk":     degradeDisk(time.Hour),
		"slow_disk":     degradeDisk(3 * time.Second),
	}
	mixtures := [][3]string{{"delay", "loss", "stalls"}}
	if *runsAllFaults {
		mixtures = append(mixtures, [3]string{"flapping", "inbound_loss", "outbound_loss"},
			[3]string{"hung_disk", "short_delay", "slow_disk"})
		for kind := range kinds {
			mixtures = append(mixtures, [3]string{kind, kind, kind})
		}
	}
	for _, mixture := range mixtures {
		t.Run(strings.Join(mixture[:], ","), func(t *testing.T) {
			t.Parallel()
			Run(t, 30, func(t *testing.T, n *Network) {
				var setters []func(bool)
				for layer, index := range []int{entryIndex, middleIndex, exitIndex} {
					setters = append(setters, kinds[mixture[layer]](n, index))
				}
				setActive := func(isActive bool) {
					for _, set := range setters {
						set(isActive)
					}
				}
				defer setActive(false) // A validator with a hung disk cannot stop.
				phones := n.openPhones(AccountCount)
				time.AfterFunc(n.Genesis.Parameters.BlockInterval, func() { setActive(true) })
				onset := n.measurePayments(phones, 2)
				sustained := n.measurePayments(phones, *slotCount)
				t.Logf("onset: %v; then: %v", onset, sustained)
				if onset.p99 > 25*time.Second || sustained.p99 > 15*time.Second {
					t.Errorf("the p99 is %v at the onset and then %v, expected at most 25 and 15 s", onset.p99,
						sustained.p99)
				}
				if excluded := n.listExcluded(); !slices.Equal(excluded, []int{entryIndex, middleIndex, exitIndex}) {
					t.Errorf("validators %v are excluded, expected the three sick ones", excluded)
				}
				setActive(false)
				healedAt := time.Now()
				n.WaitUntil("the return of the healed validators", func() bool { return n.listExcluded() == nil })
				if elapsed := time.Since(healedAt); elapsed > 8*n.Genesis.Parameters.BlockInterval {
					t.Errorf("they returned after %v, expected at most eight slots", elapsed)
				}
			})
		})
	}
}

// The faulty mixes lose the datagrams that are large enough for an onion or a reply, on the links to one layer.
func TestTenthOfTheMixesDroppingPayloadCostsNoPaymentAfterTenSlots(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const minOnionSize = message.InnerPacketSize
	for _, dropsReplies := range []bool{false, true} {
		if dropsReplies && !*runsAllFaults {
			continue
		}
		t.Run(map[bool]string{false: "packets", true: "replies"}[dropsReplies], func(t *testing.T) {
			t.Parallel()
			Run(t, 30, func(t *testing.T, n *Network) {
				createFault := func(layer int, dropsInbound bool) linkFault {
					return func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
						return 0, isInbound == dropsInbound && len(datagram.Data) >= minOnionSize &&
							n.findLayer(datagram) == layer
					}
				}
				setActive := n.setLinkFaults(map[int]linkFault{
					entryIndex:  createFault(chain.LayerMiddle, dropsReplies),
					middleIndex: createFault(chain.LayerEntry, !dropsReplies),
					exitIndex:   createFault(chain.LayerMiddle, !dropsReplies),
				})
				phones := n.openPhones(AccountCount)
				setActive(true)
				n.sleepUntilSlot(8) // The measurement starts a slot later, and its first packets belong to the tenth.
				if result := n.measurePayments(phones, 4); result.lostSlotShare > 0 {
					t.Errorf("the result is %v, expected no lost slot", result)
				}
				if excluded := n.listExcluded(); excluded != nil {
					t.Errorf("validators %v are excluded, expected none", excluded)
				}
				droppersRow := node.ReportRow{Label: "Droppers", Value: n.Genesis.Members[middleIndex].Name, Warning: true}
				if status := n.GetStatus(0); !slices.Contains(status.ListReportRows(), droppersRow) {
					t.Errorf("entry 0 reports %v, expected the row %v", status.ListReportRows(), droppersRow)
				}
				if problem := n.GetStatus(entryIndex).Problem; !strings.Contains(problem, "loses mix packets") {
					t.Errorf("the dropping entry reports the problem %q, expected its loss of packets", problem)
				}
			})
		})
	}
}

// A slow link adds 60 to 80 ms and loses 1%, in each direction. Here a third of the validators have one, and a large
// block fills the queue of its downlink for half of each slot.
func TestSlowLinksAreNotExcluded(t *testing.T) {
	t.Parallel()
	Run(t, 12, func(t *testing.T, n *Network) {
		slowLink := func(isInbound bool, _ udp.Datagram) (time.Duration, bool) {
			delay := 60*time.Millisecond + rand.N(20*time.Millisecond)
			if offset := n.getSlotOffset(); isInbound && offset > 1500*time.Millisecond &&
				offset < 6500*time.Millisecond {
				delay += 250 * time.Millisecond
			}
			return delay, rand.Float64() < 0.01
		}
		setActive := n.setLinkFaults(map[int]linkFault{3: slowLink, 4: slowLink, 5: slowLink, 7: slowLink})
		n.sleepUntilSlot(3)
		setActive(true)
		for range 3 * *slotCount {
			n.sleepUntilSlot(1)
			if excluded, count := n.listExcluded(), n.GetStatus(0).Mix.SuspicionCertificates; excluded != nil ||
				count > 0 {
				t.Fatalf("validators %v are excluded, with %d certificates", excluded, count)
			}
		}
		setActive(false)
		time.Sleep(time.Second) // Delivers the delayed datagrams.
	})
}

func TestSickMixIsCertifiedDuringAHalt(t *testing.T) {
	t.Parallel()
	Run(t, 12, func(t *testing.T, n *Network) {
		setActive := n.setLinkFaults(map[int]linkFault{middleIndex: createOneWayLoss(true)(n)})
		n.sleepUntilSlot(3)
		n.StopValidators(8, 9, 10, 11)
		n.sleepUntilSlot(2)
		setActive(true)
		n.sleepUntilSlot(2)
		status := n.GetStatus(0)
		expected := []chain.ValidatorID{middleIndex, 8, 9, 10, 11}
		if !slices.Equal(status.Mix.CertifiedSuspects, expected) || !strings.HasPrefix(status.Problem, "halted") {
			t.Fatalf("the certificate names %v with the problem %q, expected %v and a halt",
				status.Mix.CertifiedSuspects, status.Problem, expected)
		}
	})
}

func TestLastMixOfALayerIsNotSafeToStop(t *testing.T) {
	t.Parallel()
	Run(t, 7, func(t *testing.T, n *Network) {
		n.WaitForStatus(middleIndex, "a safe stop", func(status node.Status) bool { return status.MayStop() })
		n.StopValidators(1)
		n.sleepUntilSlot(2)
		if last, other := n.GetStatus(middleIndex), n.GetStatus(0); last.MayStop() || !other.MayStop() {
			t.Fatalf("MayStop is %v for the last middle and %v for one of three entries", last.MayStop(),
				other.MayStop())
		}
		n.StopValidators(middleIndex)
		n.sleepUntilSlot(2)
		if status := n.GetStatus(0); status.Ready || !strings.Contains(status.Problem, "layer 2") {
			t.Fatalf("the problem is %q without a middle", status.Problem)
		}
	})
}

func TestPeersThatCannotReceiveDoNotMakeAStopSafe(t *testing.T) {
	t.Parallel()
	Run(t, 12, func(t *testing.T, n *Network) {
		deaf := createOneWayLoss(true)(n)
		setActive := n.setLinkFaults(map[int]linkFault{0: deaf, 1: deaf, 2: deaf})
		n.sleepUntilSlot(2)
		n.WaitForStatus(11, "a safe stop", func(status node.Status) bool { return status.MayStop() })
		setActive(true)
		n.sleepUntilSlot(2)
		if status := n.GetStatus(11); status.MayStop() || !status.Ready {
			t.Fatalf("MayStop is %v with the problem %q, expected a ready validator that the quorum needs",
				status.MayStop(), status.Problem)
		}
	})
}

// Three of 36 validators each withhold their heartbeats from another quarter of the members, and so stay live.
// A quarter of the middles then die at T+7.5s.
func TestThreeValidatorsCannotPreventSuspicionCertificates(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, withholdsHeartbeats := range map[string]bool{"control": false, "withheld_heartbeats": true} {
		t.Run(name, func(t *testing.T) {
			if !withholdsHeartbeats && !*runsAllFaults {
				t.Skip("the control needs -all-faults")
			}
			t.Parallel()
			Run(t, 36, func(t *testing.T, n *Network) {
				var faults []*atomic.Pointer[linkFault]
				for _, index := range []int{11, 23, 35} {
					faults = append(faults, n.relaunchWithFaultyLink(index))
				}
				phones := n.openPhones(AccountCount)
				for quarter, fault := range faults {
					fault.Store(new(linkFault(func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
						isInQuarter := slices.IndexFunc(n.Genesis.Members,
							func(member chain.Member) bool { return member.Address == datagram.Address.String() })%4 == quarter
						return 0, withholdsHeartbeats && !isInbound && isInQuarter &&
							n.getSlotOffset() > 4400*time.Millisecond
					})))
				}
				n.sleepUntilSlot(2)
				time.AfterFunc(17500*time.Millisecond, func() { n.StopValidators(4, 13, 22) })
				result := n.measurePayments(phones, 4)
				certificateCount := n.GetStatus(0).Mix.SuspicionCertificates
				if t.Logf("%v; %d certificates", result, certificateCount); certificateCount == 0 {
					t.Error("entry 0 made no certificate, expected one after three middles died")
				}
			})
		})
	}
}
