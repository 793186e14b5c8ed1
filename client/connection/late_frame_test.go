package connection

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// A phone's lead covers retransmissions on its link, or a stall of about 0.6 s.
func TestKnownIssueBriefDelayMakesAFrameMissItsSlot(t *testing.T) {
	const phoneCount, addedDelay = 20, time.Second
	runNetwork(t, 1, disableLoops, func(n *testNetwork) {
		var phones []*testPhone
		for seed := range byte(phoneCount) {
			phones = append(phones, n.startSeededPhone("4g", seed))
		}
		time.Sleep(10 * slotLength)
		n.AdvanceToOffset(slotLength / 2)
		n.Update(func() {
			for _, phone := range phones {
				phone.socket.Impair = func(bool, int) (time.Duration, bool) { return addedDelay, false }
			}
		})
		countLateFrames := func() uint64 { return n.Validators[0].Mixer.GetStatistics().Drops["late_frame"] }
		previousCount := countLateFrames()
		time.Sleep(slotLength)
		var violation error
		// The link's own losses can make one frame late.
		if count := countLateFrames() - previousCount; count > 1 {
			violation = fmt.Errorf("a delay of %v made %d of %d phones miss the slot", addedDelay, count, phoneCount)
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
