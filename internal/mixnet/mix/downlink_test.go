package mix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestOnlyAnEarlyFirstBlockAfterAHaltIsAnnounced(t *testing.T) {
	for name, testCase := range map[string]struct {
		slot          uint64
		offset        time.Duration
		expectedCount int
	}{"halt": {5, 3 * time.Second, 1}, "late block": {5, 7 * time.Second, 0}, "no halt": {4, 3 * time.Second, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
				phone, announcedCount := network.connectPhone(entryID), 0
				for _, slot := range []uint64{1, testCase.slot} {
					network.advanceTo(time.Duration(slot)*network.Genesis.Parameters.BlockInterval + testCase.offset)
					network.Commit(t, chain.Actions{})
					state := network.buildChainState(entryID)
					state.Proof.Header.Slot = slot
					network.getMixer(entryID).SetChainState(state)
				}
				time.Sleep(time.Second)
				for _, frame := range phone.takeFrames() {
					if frame.Reply == nil && frame.Proof != nil && frame.Proof.Header.Slot == testCase.slot {
						announcedCount++
					}
				}
				if announcedCount != testCase.expectedCount {
					t.Errorf("the phone got %d announcements, expected %d", announcedCount, testCase.expectedCount)
				}
			})
		})
	}
}
