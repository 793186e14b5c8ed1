package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// Five of six middles are less than a third of the 16 validators.
func TestMostOfALayerCannotMoveAPhoneOffItsEntry(t *testing.T) {
	runWithFaultyThird(t, func(n *testNetwork) {
		n.StartProbes()
		n.dropPackets(4, 5, 6, 7, 8)
		n.Require(n.startSeededPhone(lossless, 0).watchAvoidance(maxCensoredSlots, func(int) {}))
	})
}

// The entry acknowledges every frame, and discards those of one slot in each period.
func TestPhoneLeavesAnEntryThatDiscardsThreePacketsInThirtySlots(t *testing.T) {
	for period, expectsAvoidance := range map[int]bool{2: true, 5: true, refusalWindowSlots / 2: false} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				home := phone.GetStatus().Entry
				n.Update(func() {
					n.Validators[home].AcceptFrame = func(*phonelink.Session, []byte) bool {
						return n.Chain.Genesis.GetSlot(time.Now())%uint64(period) != 0
					}
				})
				if err := phone.watchAvoidance(3*period+3, func(int) {}); (err != nil) != expectsAvoidance {
					t.Errorf("the result is %v, expected avoidance to be %v", err, expectsAvoidance)
				}
			})
		})
	}
}
