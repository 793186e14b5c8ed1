package connection

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// Each group has a phone with a request in every slot, and an idle one.
func TestTurnsDoNotDependOnRequests(t *testing.T) {
	const groupCount, slotCount = 32, 12
	runNetwork(t, 1, useQuietParameters, func(n *testNetwork) {
		payers, idlePhones := n.connectGroups(groupCount, 0), n.connectGroups(groupCount, 0)
		n.AdvanceToOffset(slotLength * 55 / 100)
		n.Validators[0].PhoneCapacity.Store(groupCount)
		sentSlots := make(map[*testPhone][]uint64)
		n.Update(func() {
			for _, phone := range slices.Concat(payers, idlePhones) {
				phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
					if isUplink && size >= message.UplinkSize {
						sentSlots[phone] = append(sentSlots[phone], n.Chain.Genesis.GetSlot(time.Now().Add(slotLength/2)))
					}
					return 0, false
				}
			}
		})
		for range slotCount {
			for _, payer := range payers {
				payer.sendRequest()
			}
			time.Sleep(slotLength)
		}
		n.Update(func() {
			for group, payer := range payers {
				// A probe adds a packet to a slot.
				payerSlots, idleSlots := slices.Compact(sentSlots[payer]), slices.Compact(sentSlots[idlePhones[group]])
				if !slices.Equal(payerSlots, idleSlots) || len(idleSlots) == 0 || len(idleSlots) == slotCount {
					n.t.Errorf("group %d: the payer sent in slots %v and the idle phone in %v, expected the same part of %d",
						group, payerSlots, idleSlots, slotCount)
				}
			}
		})
	})
}
