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
func TestDropperCannotAvoidItsBypassByClaimingAFault(t *testing.T) {
	for name, claimsFault := range map[string]func(slot int) bool{
		"control":          func(int) bool { return false },
		"always":           func(int) bool { return true },
		"every_third_slot": func(slot int) bool { return slot%3 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startProbingNetwork(t, 30, enableAlternatives)
				network.blockMessages(func(sent sentMessage) bool { return isBatchedPacket(sent) && sent.to == middleID })
				for slot := range 9 {
					var suspects chain.Bitmap
					if claimsFault(slot) {
						suspects.Set(middleID)
					}
					network.getMixer(entryID).SetSuspects(suspects)
					network.runSlots(1)
				}
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(12, requestBody)
				network.runSlots(1)
				if !hasAnswer(phone.takeFrames(), keys) {
					t.Fatal("a request for the dropper is lost in the tenth slot")
				}
			})
		})
	}
}

// The bundles of a mix on a slow link are later than the wait for a bypassed one, but within a straggler's allowance.
func TestRecoveredMixOnASlowLinkReturns(t *testing.T) {
	for _, lateness := range []time.Duration{0, 300 * millisecond} {
		t.Run(lateness.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startProbingNetwork(t, 12, enableAlternatives)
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
					t.Fatal("expected a bypass of the dropping exit only")
				}
				network.blockMessages(nil)
				network.runSlots(minBypassSlots + 2)
				network.runUnframedSlots(1, chain.Bitmap{})
			})
		})
	}
}

// Three of nine exits are bypassed when a block removes others. Every exit loses its probes.
func TestBypassesStayWithinAThirdOfAShrunkLayer(t *testing.T) {
	roster := chaintest.NewNetwork(t, 27, chain.GetDefaultParameters("")).Directory.Roster
	for exitCount, expectedCount := range map[int]int{9: 3, 6: 2, 3: 1, 2: 0} {
		var scores dropScores
		for slot := range uint64(dropperScore + 1) {
			scores.updateBypassed(roster, chain.LayerExit, roster.Occupied(), slot)
			for _, id := range roster.Layer(chain.LayerExit) {
				scores.byID.Get(id).recordOutcome(false)
			}
		}
		shrunk, err := chain.NewRoster(1, roster.Members[:exitCount*chain.LayerCount], roster.Protocol)
		if err != nil {
			t.Fatal(err)
		}
		scores.updateBypassed(shrunk, chain.LayerExit, shrunk.Occupied(), dropperScore+1)
		if count := scores.bypassed.Count(); count != expectedCount {
			t.Errorf("%d of %d exits are bypassed, expected %d", count, exitCount, expectedCount)
		}
	}
}
