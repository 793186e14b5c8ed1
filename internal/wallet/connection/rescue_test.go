package connection

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var falseRescueSlotCount = flag.Int("false-rescue-slots", 40, "slots in TestFalseRescuerRarelyGetsAPacket")

// Every successor claims that the phone's entry has failed, so only the phone's own evidence keeps it there.
func TestFalseRescuerRarelyGetsAPacket(t *testing.T) {
	const phoneCount, maxMoveShare = 10, 0.005
	for _, link := range []string{"4g", "3g", "2g"} {
		for _, burst := range []time.Duration{0, 150 * time.Millisecond} {
			t.Run(fmt.Sprint(link, "/", burst), func(t *testing.T) {
				runNetwork(t, 4, nil, func(n *testNetwork) {
					n.LossBurst = burst
					var phones []*testPhone
					for account := range uint32(phoneCount) {
						phones = append(phones, n.newPhoneOfEntry(account, link, 0).start())
					}
					time.Sleep(6 * slotLength)
					countMoves := func() (count uint64) {
						for _, phone := range phones {
							count += phone.GetStatus().Usage.EntryChanges
						}
						return count
					}
					n.Update(func() { n.Validators[1].ClaimsRescue, n.Validators[3].ClaimsRescue = true, true })
					initialCount := countMoves()
					time.Sleep(time.Duration(*falseRescueSlotCount) * slotLength)
					moveCount, packetCount := (countMoves()-initialCount+1)/2, phoneCount**falseRescueSlotCount
					n.t.Logf("%d moves to a successor in %d packets", moveCount, packetCount)
					if float64(moveCount) > 1+maxMoveShare*float64(packetCount) {
						n.t.Errorf("expected at most one and a share of %v", maxMoveShare)
					}
				})
			})
		}
	}
}
