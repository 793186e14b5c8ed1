package mix

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// countReplies returns the number of batched replies that middleID has sent to entry.
func (n *testNetwork) countReplies(entry chain.ValidatorID) (count int) {
	for _, sent := range listSent[message.Replies](n, middleID) {
		if sent.to == entry {
			count += len(sent.content.(message.Replies).Items)
		}
	}
	return count
}

// Faulty relays can make the exits execute a block 2.4 s after the middles. One entry asks at the boundary.
func TestReleaseRequestOfOneEntryDropsNoReplyOfAnother(t *testing.T) {
	for name, sendsRequest := range map[string]bool{"control": false, "request": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const faultyID = entryID + chain.LayerCount
				network := startNetwork(t, 12, chain.ScheduleSlotted, nil)
				network.advanceTo(2*slotLength - time.Second)
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(2, requestBody)
				network.connectPhone(faultyID).sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + millisecond)
				if sendsRequest {
					network.getMixer(middleID).HandleMessage(faultyID, message.ReleaseRequest{Slot: 2}.Encode())
				}
				network.advanceTo(2*slotLength + 1400*millisecond)
				network.Commit(t, chain.Actions{})
				for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
					if layer == chain.LayerExit {
						time.Sleep(2400 * millisecond)
					}
					for _, id := range network.Directory.Roster.Layer(layer) {
						network.getMixer(id).SetChainState(network.buildChainState(id))
					}
				}
				if isServed := network.countReplies(faultyID) > 0; isServed != sendsRequest {
					t.Errorf("the other entry's bundle is early: %t, expected %t", isServed, sendsRequest)
				}
				network.advanceTo(3*slotLength + 5*time.Second)
				if !hasAnswer(phone.takeFrames(), keys) {
					t.Error("the honest path has no answer")
				}
				for _, entry := range []chain.ValidatorID{entryID, faultyID} {
					if count := network.countReplies(entry); count != 1 {
						t.Errorf("entry %d gets %d replies for one packet", entry, count)
					}
				}
			})
		})
	}
}

// The entry colludes with the exit, and knows its reply. Two replies under one mask would reveal their difference, and
// so link the exit's circuit to the entry's.
func TestEarlyBundleDoesNotRevealWhetherTheExitHasAnswered(t *testing.T) {
	for name, exitDelay := range map[string]time.Duration{"before_the_bundle": 0, "after_the_bundle": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 12, chain.ScheduleSlotted, nil)
				exits := network.Directory.Roster.GetLayerSet(chain.LayerExit)
				network.update(func() {
					network.getExtraDelay = func(sent sentMessage) time.Duration {
						switch {
						case sent.from == exitID:
							return exitDelay
						case exits.Has(sent.from):
							return 3 * time.Second
						}
						return 0
					}
				})
				network.advanceTo(2*slotLength - time.Second)
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + 1400*millisecond)
				request := message.ReleaseRequest{Slot: 2}.Encode()
				network.getMixer(middleID).HandleMessage(entryID, request)
				network.commitBlock()
				time.Sleep(2500 * millisecond)
				network.getMixer(middleID).HandleMessage(entryID, request)
				network.advanceTo(3*slotLength + 5*time.Second)

				if isAnswered := hasAnswer(phone.takeFrames(), keys); isAnswered != (exitDelay == 0) {
					t.Errorf("the phone has an answer: %t, expected %t", isAnswered, exitDelay == 0)
				}
				if count := network.countReplies(entryID); count != 1 {
					t.Fatalf("the entry gets %d replies for one packet", count)
				}
				exitReply, _ := network.findReply(exitID, middleID)
				reply, departure := network.findReply(middleID, entryID)
				expectNear(t, "the early bundle", departure, 2*slotLength+2900*millisecond)
				if bytes.Equal(reply, exitReply) || bytes.Equal(reply, dummyReply) {
					t.Error("the early bundle has a reply without the middle's mask")
				}
			})
		})
	}
}

// findReply returns the first reply on a link, and its departure.
func (n *testNetwork) findReply(from, to chain.ValidatorID) (reply []byte, departure time.Duration) {
	for _, sent := range listSent[message.Replies](n, from) {
		if items := sent.content.(message.Replies).Items; sent.to == to && len(items) > 0 {
			return items[0].Data, sent.departure
		}
	}
	n.t.Fatalf("validator %d has sent no reply to %d", from, to)
	return nil, 0
}

// Four members of each layer have slow uplinks and are not in use, so the faulty members are 9 of 30. They are all
// other middles, which send empty bundles at the boundary, and most of the exits or one exit and half of the entries.
func TestFaultyMixesCannotMakeTheOnlyHonestMiddleMissEveryBatch(t *testing.T) {
	const firstSlot, warmUpSlots, slotCount = 3, 22, 12
	faultyMiddles := chaintest.NewBitmap(4, 7, 10, 13, 16)
	for name, row := range map[string]struct {
		silentEntries, lateExits chain.Bitmap
		replyDelay               time.Duration
	}{
		"control":    {silentEntries: chaintest.NewBitmap(3, 6, 9)},
		"one_exit":   {chaintest.NewBitmap(3, 6, 9), chaintest.NewBitmap(5), 415 * millisecond},
		"four_exits": {lateExits: chaintest.NewBitmap(5, 8, 11, 14), replyDelay: 1300 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, blocked := startProbingNetwork(t, 30), faultyMiddles.Union(row.silentEntries)
				network.blockMessages(func(sent sentMessage) bool { return blocked.Has(sent.from) })
				network.update(func() {
					network.getExtraDelay = func(sent sentMessage) time.Duration {
						if _, isReply := sent.content.(message.Replies); isReply && row.lateExits.Has(sent.from) {
							return row.replyDelay
						}
						return 0
					}
				})
				phone, answerCount := network.connectPhone(entryID), 0
				for slot := uint32(firstSlot); slot < firstSlot+warmUpSlots+slotCount; slot++ {
					start := time.Duration(slot) * slotLength
					keys := phone.sendPayload(slot, requestBody)
					network.advanceTo(start + millisecond)
					bundle := message.Replies{Label: onion.Label{Slot: slot, IsBatched: true}, MessageCount: 1}
					for middle := range faultyMiddles.All() {
						for _, entry := range network.Directory.Roster.Layer(chain.LayerEntry) {
							network.getMixer(entry).HandleMessage(middle, bundle.Encode())
						}
					}
					network.advanceTo(start + blockOffset)
					network.commitWithSlowUplinks(18)
					network.advanceTo(start + 9500*millisecond)
					if hasAnswer(phone.takeFrames(), keys) && slot >= firstSlot+warmUpSlots {
						answerCount++
					}
				}
				if answerCount < slotCount/3 {
					t.Errorf("the honest path has %d answers in %d slots, expected a third", answerCount, slotCount)
				}
			})
		})
	}
}

// commitWithSlowUplinks commits a block in whose roster the members from firstSlowID on have slow uplinks.
func (n *testNetwork) commitWithSlowUplinks(firstSlowID int) {
	n.Commit(n.t, chain.Actions{})
	for id := range n.Directory.Live.All() {
		n.setMembers(id, func(members []chain.Member) {
			for index := firstSlowID; index < len(members); index++ {
				members[index].HasSlowUplink = true
			}
		})
	}
}
