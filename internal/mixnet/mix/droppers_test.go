package mix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// A dropping middle tells only one entry that it is not ready. It stays live, so phones still route through it.
func TestDropperCannotAvoidItsReportByClaimingAFault(t *testing.T) {
	for name, claimsFault := range map[string]func(slot int) bool{
		"control":          func(int) bool { return false },
		"always":           func(int) bool { return true },
		"every_third_slot": func(slot int) bool { return slot%3 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startProbingNetwork(t, 30)
				network.blockMessages(func(sent sentMessage) bool { return isBatchedPacket(sent) && sent.to == middleID })
				for slot := range 9 {
					var suspects chain.Bitmap
					if claimsFault(slot) {
						suspects.Set(middleID)
					}
					network.getMixer(entryID).SetSuspects(suspects)
					network.runSlots(1)
				}
				if droppers := network.getMixer(entryID).GetStatistics().Droppers; chaintest.NewBitmap(droppers...) != chaintest.NewBitmap(middleID) {
					t.Fatalf("the entry reports the droppers %v in the tenth slot, expected %d", droppers, middleID)
				}
			})
		})
	}
}

// The bundles of a mix on a slow link are within a straggler's allowance.
func TestRecoveredMixOnASlowLinkReturns(t *testing.T) {
	for _, lateness := range []time.Duration{0, 300 * millisecond} {
		t.Run(lateness.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startProbingNetwork(t, 12)
				network.update(func() {
					network.getExtraDelay = func(sent sentMessage) time.Duration {
						if _, isReplies := sent.content.(message.Replies); isReplies && sent.from == exitID {
							return lateness
						}
						return 0
					}
				})
				network.runUnframedSlots(8, chain.Bitmap{})
				network.blockMessages(func(sent sentMessage) bool { return isBatchedPacket(sent) && sent.to == exitID })
				network.runSlots(8)
				if network.listAvoided(chain.Bitmap{}) != chaintest.NewBitmap(exitID) {
					t.Fatal("expected a report of the dropping exit only")
				}
				network.blockMessages(nil)
				network.runSlots(8)
				network.runUnframedSlots(1, chain.Bitmap{})
			})
		})
	}
}
