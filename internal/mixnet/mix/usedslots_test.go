package mix

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

func TestStepBackOfNetworkTimeAdmitsNoReplay(t *testing.T) {
	for _, relaunches := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := startNetwork(t, 3, chain.SchedulePoisson, nil)
			network.keepsUsedSlots = true
			network.advanceTo(21 * time.Second)
			network.connectPhone(entryID).sendPayload(2, coverBody)
			network.advanceTo(22 * time.Second)
			recorded := listSent[message.Packet](network, entryID)[0].data
			network.advanceTo(200 * time.Second)
			network.getMixer(middleID).config.Clock.SetOffset(-195 * time.Second)
			if relaunches {
				network.startMixer(middleID)
			}
			network.advanceTo(216 * time.Second)
			network.getMixer(middleID).HandleMessage(entryID, bytes.Clone(recorded))
			time.Sleep(time.Second)
			network.expectDrops(middleID, dropSlotRepeated, 1)
			if count := len(listSent[message.Packet](network, middleID)); count != 1 {
				t.Fatalf("the middle forwarded the packet %d times, with restarts = %v", count, relaunches)
			}
		})
	}
}

func TestUsedSlotsOmitSkippedSlotsAndRetiredKeysAndAreBounded(t *testing.T) {
	oldKey, newKey := chain.Key{1}, chain.Key{2}
	keys := []onion.KeyPair{{Public: oldKey}, {Public: newKey}}
	var used UsedSlots
	for _, slot := range []uint64{5, 6, 9000} {
		used = used.addSlot(oldKey, slot, keys)
	}
	if len(used) != 2 || !used.contains(oldKey, 6) || used.contains(oldKey, 7) || used.contains(newKey, 6) {
		t.Fatalf("ranges are %v, expected 5 to 6 and 9000 under one key", used)
	}
	for slot := uint64(0); slot < 4*maxSlotRanges; slot += 2 {
		if used = used.addSlot(newKey, slot, keys[1:]); !used.contains(newKey, slot) {
			t.Fatalf("slot %d is not recorded", slot)
		}
	}
	if len(used) != maxSlotRanges || used.contains(oldKey, 6) {
		t.Fatalf("%d ranges remain, expected %d and none of the retired key", len(used), maxSlotRanges)
	}
}
