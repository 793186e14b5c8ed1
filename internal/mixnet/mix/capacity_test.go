package mix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

const (
	capacitySlot  = 2
	capacityStart = capacitySlot * slotLength
)

// sendFullQuota sends middleID one quota of valid packets from each of entries, as resends if hop is another mix.
func (n *testNetwork) sendFullQuota(entries []chain.ValidatorID, hop chain.ValidatorID) {
	exits, limits := n.Directory.Roster.Layer(chain.LayerExit), computeQuotas(n.Directory, n.uplink)
	for _, entry := range entries {
		resend, quota := message.Resend{Slot: capacitySlot, Failed: hop}, int(limits.byPeer[entry])
		for index := range quota {
			envelope := n.buildEnvelope(capacitySlot, hop, exits[index%len(exits)])
			parcel := envelope.Seal(coverBody)
			data := message.Packet{Label: envelope.Route.Label, Data: parcel.GetPacket()}.Encode()
			if hop != middleID {
				item := message.WrappedPacket{Wrap: parcel.GetWrap(1), Packet: parcel.GetPacket()}
				resend.Items = append(resend.Items, item)
				if len(resend.Items) < 16 && index+1 < quota {
					continue
				}
				data, resend.Items = resend.Encode(), nil
			}
			n.getMixer(middleID).HandleMessage(entry, data)
		}
	}
}

// Message quotas restart at the boundary and resends have their own, but all packets of a slot share one capacity.
// An entry that is not live raises the quota of the others, and must not get that quota too.
func TestFaultyEntriesCannotTakeAMiddlesCapacity(t *testing.T) {
	for name, row := range map[string]struct {
		layerSize, faultyCount int
		sendsEarly, resends    bool
		excludedCount          int
	}{
		"control":                     {3, 1, false, false, 0},
		"one of three resends":        {3, 1, false, true, 0},
		"two of four send early":      {4, 2, true, false, 0},
		"two of eight do both":        {8, 2, true, true, 0},
		"control with one of two":     {2, 1, false, false, 0},
		"one of two is excluded":      {2, 1, false, false, 1},
		"four of eight are excluded":  {8, 4, false, false, 4},
		"control with eight of ten":   {10, 8, false, false, 0},
		"eight of ten, five excluded": {10, 8, false, false, 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, chain.LayerCount*row.layerSize, chain.ScheduleSlotted, enableAlternatives)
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
					network.sendFullQuota(faulty, middleID)
				}
				network.advanceTo(capacityStart + 10*millisecond)
				network.sendFullQuota(faulty, middleID)
				for _, failed := range roster.Layer(chain.LayerMiddle) {
					if row.resends && route.ListAlternatives(roster, failed, capacitySlot)[0] == middleID {
						network.sendFullQuota(faulty, failed)
						network.sendFullQuota(faulty, failed)
					}
				}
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
