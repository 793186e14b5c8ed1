package mix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

const (
	capacitySlot  = 2
	capacityStart = capacitySlot * slotLength
)

// sendFullQuota sends middleID one quota of valid packets from each of entries.
func (n *testNetwork) sendFullQuota(entries []chain.ValidatorID) {
	exits, limits := n.Directory.Roster.Layer(chain.LayerExit), computeQuotas(n.Directory, n.uplink)
	for _, entry := range entries {
		for index := range int(limits.byPeer[entry]) {
			envelope := n.buildEnvelope(capacitySlot, middleID, exits[index%len(exits)])
			data := message.Packet{Label: envelope.Route.Label, Data: envelope.Seal(coverBody)}.Encode()
			n.getMixer(middleID).HandleMessage(entry, data)
		}
	}
}

// Message quotas restart at the boundary, but all packets of a slot share one capacity.
// An entry that is not live raises the quota of the others, and must not get that quota too.
func TestFaultyEntriesCannotTakeAMiddlesCapacity(t *testing.T) {
	for name, row := range map[string]struct {
		layerSize, faultyCount int
		sendsEarly             bool
		excludedCount          int
	}{
		"control":                     {3, 1, false, 0},
		"two of four send early":      {4, 2, true, 0},
		"two of eight send early":     {8, 2, true, 0},
		"control with one of two":     {2, 1, false, 0},
		"one of two is excluded":      {2, 1, false, 1},
		"four of eight are excluded":  {8, 4, false, 4},
		"control with eight of ten":   {10, 8, false, 0},
		"eight of ten, five excluded": {10, 8, false, 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, chain.LayerCount*row.layerSize, chain.ScheduleSlotted, nil)
				network.uplink = 1e6
				roster := network.Directory.Roster
				faulty := roster.Layer(chain.LayerEntry)[1 : 1+row.faultyCount]
				if row.excludedCount > 0 {
					directory := *network.Directory
					for _, id := range faulty[:row.excludedCount] {
						directory.Live.Clear(id)
					}
					network.Directory = &directory
				}
				for id := range roster.Occupied().All() {
					network.startMixer(id)
				}

				network.advanceTo(capacityStart - time.Second)
				keys := make(map[*testPhone]*onion.ReplyKeys)
				for range minPairQuota {
					phone := network.connectPhone(entryID)
					keys[phone] = phone.sendPayload(capacitySlot, requestBody)
				}
				network.advanceTo(capacityStart - 400*millisecond)
				if row.sendsEarly {
					network.sendFullQuota(faulty)
				}
				network.advanceTo(capacityStart + 10*millisecond)
				network.sendFullQuota(faulty)
				network.advanceTo(capacityStart + 3*time.Second)
				network.commitBlock()
				network.advanceTo(capacityStart + 9*time.Second)
				unansweredCount := 0
				for phone, replyKeys := range keys {
					if !hasAnswer(phone.takeFrames(), replyKeys) {
						unansweredCount++
					}
				}
				if unansweredCount > 0 {
					drops := network.getMixer(middleID).GetStatistics().Drops
					t.Errorf("%d of %d honest packets got no answer; drops are %v", unansweredCount, len(keys), drops)
				}
			})
		})
	}
}

func TestPhoneCannotResetItsPayloadCountWithAnOldSlot(t *testing.T) {
	const slot = 5
	for name, sendsOldSlot := range map[string]bool{"control": false, "alternating": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, chain.LayerCount, chain.ScheduleSlotted, nil)
				phone := network.connectPhone(entryID)
				network.advanceTo(slot*slotLength - time.Second)
				for range 3 * maxPayloadPackets {
					phone.sendPayload(slot, coverBody)
					if sendsOldSlot {
						phone.sendPayload(slot-1-pastSlotCount, coverBody)
					}
				}
				network.advanceTo(slot*slotLength + time.Second)
				if count := len(listSent[message.Packet](network, entryID)); count == 0 || count > maxPayloadPackets {
					t.Errorf("the entry forwarded %d packets, expected 1 to %d", count, maxPayloadPackets)
				}
			})
		})
	}
}
