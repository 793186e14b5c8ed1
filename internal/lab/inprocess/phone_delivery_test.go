package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// countLostSlots pays from each phone 8 s into each of slotCount slots, and returns for each phone the number of
// payments that were not confirmed one slot later.
func (n *Network) countLostSlots(phones []*client.Client, slotCount int) []int {
	interval, lostCounts := n.Genesis.Parameters.BlockInterval, make([]int, len(phones))
	time.Sleep((interval*8/10 - n.getSlotOffset() + interval) % interval)
	for slot := range slotCount {
		for _, phone := range phones {
			_, err := phone.Pay(
				client.Order{
					Key:     fmt.Sprint(slot),
					Outputs: []client.Output{{Recipient: client.AccountFromIndex(0), Amount: uint64(slot + 1)}},
				},
			)
			n.RequireNoError(err)
		}
		time.Sleep(interval)
		for index, phone := range phones {
			payment, err := phone.GetPayment(fmt.Sprint(slot))
			n.RequireNoError(err)
			if payment.Status != client.StatusConfirmed {
				lostCounts[index]++
			}
		}
	}
	return lostCounts
}

// createFewMiddles lets a validator exchange datagrams with only one middle.
func createFewMiddles(n *Network) linkFault {
	return func(_ bool, datagram udp.Datagram) (time.Duration, bool) {
		return 0, n.findLayer(datagram) == chain.LayerMiddle && datagram.Address != n.getAddress(middleIndex)
	}
}

func TestPhonesOfASickEntryLoseAtMostThreeSlots(t *testing.T) {
	for name, create := range map[string]faultFactory{
		"bufferbloat_1500ms":  createUplinkDelay(1500 * time.Millisecond),
		"bufferbloat_3s":      createUplinkDelay(3 * time.Second),
		"few_middles":         createFewMiddles,
		"inbound_loss":        createOneWayLoss(true),
		"outbound_loss":       createOneWayLoss(false),
		"loss_30":             createRandomLoss(0.3),
		"stall_1s_per_3300ms": createStalls(time.Second, 3300*time.Millisecond),
		"flap_6s_per_17s":     createFlapping(6*time.Second, 17*time.Second),
	} {
		for _, onset := range []time.Duration{9 * time.Second, 3 * time.Second, 6 * time.Second} {
			if !*runsAllFaults && (name != "bufferbloat_3s" && name != "few_middles" || onset != 9*time.Second) {
				continue
			}
			t.Run(fmt.Sprint(name, "/", onset), func(t *testing.T) {
				if name != "bufferbloat_3s" && !*runsAllFaults {
					longtest.SkipUnlessEnabled(t)
				}
				t.Parallel()
				Run(t, *validatorCount, func(t *testing.T, n *Network) {
					setActive := n.setLinkFaults(map[int]linkFault{entryIndex: create(n)})
					phones := n.selectPhonesOfEntry(n.openPhones(AccountCount)[1:], entryIndex)
					time.AfterFunc(onset, func() { setActive(true) })
					lostCounts := n.countLostSlots(phones, *slotCount)
					t.Logf("the phones lost %v slots", lostCounts)
					if slices.Max(lostCounts) > 3 {
						t.Error("expected at most 3")
					}
					setActive(false)
					time.Sleep(3 * time.Second) // Delivers the delayed datagrams.
				})
			})
		}
	}
}

// The phones of the stopped entries are included, with their handshakes at the backup.
func TestHaltOfWholeValidatorsAddsAtMostATenthToPhoneData(t *testing.T) {
	const validatorCount, slotCount = 12, 10
	// haltStartSize is each phone's share of the handshakes with backups, whose size does not follow that of a frame.
	const haltStartSize = 500
	for name, halt := range map[string]func(n *Network){
		"a third stops": func(n *Network) { n.StopValidators(8, 9, 10, 11) },
		"half are cut off": func(n *Network) {
			for index := range validatorCount / 2 {
				n.SetPartitioned(index, true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "a third stops" {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			Run(t, validatorCount, func(t *testing.T, n *Network) {
				phones := n.openPhones(AccountCount)
				sumBytes := func() (sum uint64) {
					for _, phone := range phones {
						usage := phone.GetHealth().Usage
						sum += usage.BytesSent + usage.BytesReceived
					}
					return sum
				}
				measureBytes := func() float64 {
					before := sumBytes()
					time.Sleep(slotCount * n.Genesis.Parameters.BlockInterval)
					return float64(sumBytes() - before)
				}
				time.Sleep(6 * time.Second)
				control := measureBytes()
				halt(n)
				ratio := measureBytes() / control
				t.Logf(
					"%.0f B per phone and slot, and %.3f times that in the halt",
					control/float64(slotCount*len(phones)),
					ratio,
				)
				if limit := 1.1 + haltStartSize*float64(len(phones))/control; ratio > limit {
					t.Errorf("expected at most %.3f times", limit)
				}
			})
		})
	}
}
