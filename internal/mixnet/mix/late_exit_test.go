package mix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// Two faulty exits delay their bundles to one honest middle, and three faulty entries of six never ask that middle to release.
func TestLateExitsAndSilentEntriesCostAnHonestPathNoReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstSlot, slotCount = 2, 10
		lateExits := chaintest.NewBitmap(5, 8)
		network, faultyEntries := startNetwork(t, 18, chain.ScheduleSlotted, nil), chaintest.NewBitmap(3, 6, 9)
		network.blockMessages(func(sent sentMessage) bool {
			_, isRequest := sent.content.(message.ReleaseRequest)
			return isRequest && faultyEntries.Has(sent.from)
		})
		network.update(func() {
			network.getExtraDelay = func(sent sentMessage) time.Duration {
				if _, isReply := sent.content.(message.Replies); isReply && lateExits.Has(sent.from) && sent.to == middleID {
					return 1300 * millisecond
				}
				return 0
			}
		})
		phone, answerCount := network.connectPhone(entryID), 0
		for slot := uint32(firstSlot); slot < firstSlot+slotCount; slot++ {
			start := time.Duration(slot) * slotLength
			network.advanceTo(start - 500*millisecond)
			keys := phone.sendPayload(slot, requestBody)
			network.advanceTo(start + blockOffset)
			network.commitBlock()
			network.advanceTo(start + 9*time.Second)
			if hasAnswer(phone.takeFrames(), keys) {
				answerCount++
			}
		}
		if answerCount < slotCount {
			t.Errorf("the honest path has %d answers in %d slots", answerCount, slotCount)
		}
	})
}
