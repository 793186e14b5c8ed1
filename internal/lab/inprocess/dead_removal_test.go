package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// Most of the dead are middles, so the removal moves entries and exits to that layer while they hold packets.
func TestRemovalOfDeadValidatorsLosesNoSlot(t *testing.T) {
	t.Parallel()
	Run(t, 18, func(t *testing.T, n *Network) {
		var dead []chain.Member
		var running []int
		for index, member := range slices.Backward(n.Genesis.Members) {
			if member.Layer == chain.LayerMiddle && len(dead) < 5 {
				dead = append(dead, member)
				n.StopValidators(index)
			} else {
				running = append(running, index)
			}
		}
		n.sleepUntilSlot(2)
		var phones []*radioPhone
		for index := range 100 {
			phones = append(phones, n.openRadioPhone(index))
		}
		n.sleepUntilSlot(3)
		n.ChangeRoster(removeMembers(dead...), running...)
		boundary, interval := time.Now().Add(-n.getSlotOffset()), n.Genesis.Parameters.BlockInterval
		n.sleepUntilSlot(5)
		for slot := range 3 {
			if lostShare := measureLostShare(t, "phones", phones, boundary.Add(time.Duration(slot)*interval)); lostShare > maxLostShare {
				t.Errorf("slot %d of the new roster: lostShare is %.3f, expected at most %v", slot, lostShare, maxLostShare)
			}
		}
	})
}
