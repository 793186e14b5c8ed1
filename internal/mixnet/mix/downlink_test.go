package mix

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

func TestOnlyAnEarlyFirstBlockAfterAHaltIsAnnounced(t *testing.T) {
	for name, testCase := range map[string]struct {
		// Each of slots has a block, and all are saved at offset into the last one.
		slots         []uint64
		offset        time.Duration
		expectedCount int
	}{
		"halt": {[]uint64{5}, 3 * time.Second, 1}, "late block": {[]uint64{5}, 7 * time.Second, 0},
		"no halt": {[]uint64{4}, 3 * time.Second, 0}, "two blocks at once": {[]uint64{5, 6}, 3 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
				phone, announcedCount := network.connectPhone(entryID), 0
				lastSlot := slices.Max(testCase.slots)
				for index, slot := range append([]uint64{1}, testCase.slots...) {
					savedSlot := lastSlot
					if index == 0 {
						savedSlot = slot
					}
					network.advanceTo(time.Duration(savedSlot)*network.Genesis.Parameters.BlockInterval + testCase.offset)
					network.Commit(t, chain.Actions{})
					state := network.buildChainState(entryID)
					state.Proof.Header.Slot = slot
					network.getMixer(entryID).SetChainState(state)
				}
				time.Sleep(time.Second)
				for _, frame := range phone.takeFrames() {
					if frame.Reply == nil && frame.Proof != nil && frame.Proof.Header.Slot == lastSlot {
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

func TestHeaderIsRepeatedOnlyIfThePhoneReportsItsLossAfterItsFrame(t *testing.T) {
	const interval = 10 * time.Second
	for name, testCase := range map[string]struct {
		// The first slot's frame leaves soon after commitOffset, and the next packet arrives at 9.5 s.
		commitOffset  time.Duration
		expectedCount int
	}{"lost frame": {3 * time.Second, 2}, "late frame": {8500 * time.Millisecond, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
				phone := network.connectPhone(entryID)
				network.advanceTo(interval + testCase.commitOffset)
				network.commitBlock()
				network.advanceTo(2*interval - 500*time.Millisecond)
				if count := len(phone.takeFrames()); count == 0 {
					t.Fatal("the first slot had no frame")
				}
				network.getMixer(entryID).HandleFrame(phone, message.Uplink{Kind: message.UplinkDirectory}.Encode())
				network.advanceTo(2*interval + 3*time.Second)
				network.commitBlock()
				network.advanceTo(2*interval + 9*time.Second)
				if count := len(phone.takeFrames()); count != testCase.expectedCount {
					t.Errorf("the phone got %d frames, expected %d", count, testCase.expectedCount)
				}
			})
		})
	}
}
