package mix

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// sealInner returns an inner packet without a delay, which middle has built itself.
func (n *testNetwork) sealInner(label onion.Label, middle, recipient chain.ValidatorID, body []byte) message.Packet {
	envelope := n.buildEnvelopeWithDelay(label, middle, recipient, 0)
	return message.Packet{Label: label, Data: envelope.SealInner(body)}
}

// computePacketLateness returns how long the last batched packet of id waits for an uplink that sends the messages of
// id in the order of their departure times, as the mesh does.
func (n *testNetwork) computePacketLateness(id chain.ValidatorID) (lateness time.Duration) {
	messages := append(listSent[message.Packet](n, id), listSent[message.Replies](n, id)...)
	slices.SortStableFunc(messages, func(a, b sentMessage) int { return cmp.Compare(a.departure, b.departure) })
	var busyUntil time.Duration
	for _, sent := range messages {
		busyUntil = max(busyUntil, sent.departure) + n.getMixer(id).computeUplinkTime(len(sent.data))
		if isBatchedPacket(sent) {
			lateness = busyUntil - sent.departure
		}
	}
	return lateness
}

// Faulty middles send an entry their whole quota of loops at the boundary. The replies precede phones' packets and votes.
func TestLoopsOfFaultyMiddlesCannotTakeAnEntrysUplink(t *testing.T) {
	for name, faultyCount := range map[string]int{"control": 0, "one_middle": 1, "nine_middles": 9} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 30, chain.ScheduleSlotted, nil)
				network.uplink = 2e6
				network.startMixer(entryID)
				limits, loopBody := computeQuotas(network.Directory, network.uplink), message.EncodeBody(message.BodyLoop, nil)
				sendLoops := func(middle chain.ValidatorID, count uint32) {
					for range count {
						packet := network.sealInner(onion.Label{Slot: 2}, middle, entryID, loopBody)
						network.getMixer(entryID).HandleMessage(middle, packet.Encode())
					}
				}
				network.advanceTo(2*slotLength - time.Second)
				network.connectPhone(entryID).sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + 10*millisecond)
				for _, middle := range network.Directory.Roster.Layer(chain.LayerMiddle)[1:][:faultyCount] {
					sendLoops(middle, limits.byPeer[middle])
				}
				sendLoops(middleID, 1)
				network.advanceTo(2*slotLength + 5*time.Second)
				if lateness := network.computePacketLateness(entryID); lateness > 500*millisecond {
					t.Errorf("the phone's packet leaves %v late, expected at most 0.5 s", lateness)
				}
				isForHonestMiddle := func(sent sentMessage) bool { return sent.to == middleID }
				if !slices.ContainsFunc(listSent[message.Replies](network, entryID), isForHonestMiddle) {
					t.Error("the honest middle's loop has no reply")
				}
			})
		})
	}
}

// One middle sends 100,000 packets to an exit whose uplink could answer them all.
func TestOneMiddleCannotFillAnExitsQueue(t *testing.T) {
	for name, packetCount := range map[string]int{"control": message.MaxBundleReplies, "flood": 100_000} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const faultyID = middleID + chain.LayerCount
				network := startNetwork(t, 24, chain.ScheduleSlotted, nil)
				network.uplink = 1e9
				network.startMixer(exitID)
				network.advanceTo(2*slotLength - time.Second)
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + 10*millisecond)
				packet := network.sealInner(onion.Label{Slot: 2, IsBatched: true}, faultyID, exitID, coverBody)
				network.getMixer(exitID).HandleMessage(faultyID, packet.Encode())
				for count := 0; count < packetCount; count++ {
					network.getMixer(exitID).HandleMessage(faultyID, packet.Encode())
				}
				network.runSlots(1)
				if !hasAnswer(phone.takeFrames(), keys) {
					drops := network.getMixer(exitID).GetStatistics().Drops
					t.Errorf("the honest packet has no answer; drops are %v", drops)
				}
			})
		})
	}
}

// Faulty middles take turns, and each sends half as many packets as the one before, 100,000 in all.
func TestMiddlesInTurnCannotFillAnExitsQueue(t *testing.T) {
	for name, faultyCount := range map[string]int{"control": 1, "eighteen_middles": 18} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 60, chain.ScheduleSlotted, nil)
				network.uplink = 1e9
				network.startMixer(exitID)
				network.advanceTo(2*slotLength - time.Second)
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + 10*millisecond)
				faulty := network.Directory.Roster.Layer(chain.LayerMiddle)[1:][:faultyCount]
				packet := network.sealInner(onion.Label{Slot: 2, IsBatched: true}, faulty[0], exitID, coverBody)
				network.getMixer(exitID).HandleMessage(faulty[0], packet.Encode())
				for index, middle := range faulty {
					for count := 0; count <= 50_000>>index; count++ {
						network.getMixer(exitID).HandleMessage(middle, packet.Encode())
					}
				}
				network.runSlots(1)
				if !hasAnswer(phone.takeFrames(), keys) {
					drops := network.getMixer(exitID).GetStatistics().Drops
					t.Errorf("the honest packet has no answer; drops are %v", drops)
				}
			})
		})
	}
}

// Four entries and four exits of ten have slow uplinks and are not in use. So most of the entries and half of the exits
// in use are only 7 of 30 members. They send release requests and empty bundles at the boundary.
func TestLessThanAThirdCannotReleaseABatchBeforeTheBlock(t *testing.T) {
	for name, faulty := range map[string]chain.Bitmap{
		"control":                      chaintest.NewBitmap(3, 6, 9, 12, 5, 8),
		"four_entries_and_three_exits": chaintest.NewBitmap(3, 6, 9, 12, 5, 8, 11),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 30, chain.ScheduleSlotted, nil)
				network.blockMessages(func(sent sentMessage) bool { return faulty.Has(sent.from) })
				setSlowUplinks := func() {
					network.setMembers(middleID, func(members []chain.Member) {
						for id := 18; id < len(members); id++ {
							members[id].HasSlowUplink = members[id].Layer != chain.LayerMiddle
						}
					})
				}
				setSlowUplinks()
				network.advanceTo(2*slotLength - time.Second)
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + millisecond)
				for sender := range faulty.All() {
					data := message.ReleaseRequest{Slot: 2}.Encode()
					if network.Directory.Roster.Members[sender].Layer == chain.LayerExit {
						data = message.Replies{Label: onion.Label{Slot: 2, IsBatched: true}, MessageCount: 1}.Encode()
					}
					network.getMixer(middleID).HandleMessage(sender, data)
				}
				network.advanceTo(2*slotLength + blockOffset)
				network.commitBlock()
				setSlowUplinks()
				network.advanceTo(2*slotLength + 9*time.Second)
				if !hasAnswer(phone.takeFrames(), keys) {
					t.Error("the honest path has no answer")
				}
			})
		})
	}
}

// Faulty entries send release requests at the boundary, and faulty exits empty bundles. The bundles of the phone's exit
// take 0.1 s longer than those of the other honest exits.
func TestEarlyReleaseRequestsCannotEndTheWaitForHonestBundles(t *testing.T) {
	for name, faulty := range map[string]chain.Bitmap{
		"control":                     chaintest.NewBitmap(3, 6, 9, 12, 15),
		"six_entries":                 chaintest.NewBitmap(3, 6, 9, 12, 15, 18),
		"six_entries_and_three_exits": chaintest.NewBitmap(3, 6, 9, 12, 15, 18, 5, 8, 11),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startProbingNetwork(t, 30)
				network.blockMessages(func(sent sentMessage) bool { return faulty.Has(sent.from) })
				network.update(func() {
					network.getExtraDelay = func(sent sentMessage) time.Duration {
						if sent.from == exitID {
							return 100 * millisecond
						}
						return 0
					}
				})
				roster, phone, lostCount := network.Directory.Roster, network.connectPhone(entryID), 0
				for slot := uint32(3); slot < 15; slot++ {
					keys := phone.sendPayload(slot, requestBody)
					network.advanceTo(slotLength*time.Duration(slot) + millisecond)
					for sender := range faulty.All() {
						data := message.ReleaseRequest{Slot: slot}.Encode()
						if roster.Members[sender].Layer == chain.LayerExit {
							data = message.Replies{Label: onion.Label{Slot: slot, IsBatched: true}, MessageCount: 1}.Encode()
						}
						for _, middle := range roster.Layer(chain.LayerMiddle) {
							network.getMixer(middle).HandleMessage(sender, data)
						}
					}
					network.runSlots(1)
					if !hasAnswer(phone.takeFrames(), keys) {
						lostCount++
					}
				}
				if framed := network.listAvoided(faulty).Subtract(faulty); lostCount > 0 || framed.Count() > 0 {
					t.Fatalf("an honest path lost %d of 12 replies, and the honest mixes %v are avoided",
						lostCount, slices.Collect(framed.All()))
				}
			})
		})
	}
}

// A roster change makes a middle an entry while its batch waits for a bundle.
func TestMiddleThatBecomesAnEntrySendsNoUnmaskedReply(t *testing.T) {
	for name, changesLayer := range map[string]bool{"control": false, "layer_change": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
				network.blockMessages(func(sent sentMessage) bool { return sent.from == otherExitID })
				network.advanceTo(2*slotLength - time.Second)
				view, source := network.Directory.GetView(), route.NewSource()
				drawn := source.DrawDelays(&view, onion.Label{Slot: 2, IsBatched: true}, middleID, exitID)
				envelope, err := onion.NewEnvelope(drawn, source)
				if err != nil {
					t.Fatal(err)
				}
				keys := network.connectPhone(entryID).sendEnvelope(message.UplinkPayload, envelope, requestBody)
				network.advanceTo(2*slotLength + 3*time.Second)
				network.commitBlock()
				time.Sleep(2 * linkDelay)
				if changesLayer {
					state, directory := network.buildChainState(middleID), *network.Directory
					members := slices.Clone(directory.Roster.Members)
					members[middleID].Layer = chain.LayerEntry
					if directory.Roster, err = chain.NewRoster(1, members, directory.Roster.Protocol); err != nil {
						t.Fatal(err)
					}
					state.Directory = &directory
					network.getMixer(middleID).SetChainState(state)
				}
				network.advanceTo(3*slotLength + 5*time.Second)
				for _, sent := range listSent[message.Replies](network, middleID) {
					for _, reply := range sent.content.(message.Replies).Items {
						if _, isUnmasked := keys.OpenInner(reply.Data); isUnmasked {
							t.Errorf("validator %d gets the exit's reply without the middle's layer", sent.to)
						}
					}
				}
			})
		})
	}
}

// Four middles and four exits of ten have slow uplinks and are not in use. Half of the other middles start the entry's
// timeout with early bundles, while most of the other exits keep the honest middles from starting theirs.
func TestLessThanAThirdCannotMakeAllHonestMiddlesMissTheirBatches(t *testing.T) {
	for name, row := range map[string]struct {
		faultyExits chain.Bitmap
		bundleDelay time.Duration
	}{
		"control":  {chaintest.NewBitmap(5, 8, 11), slotLength},
		"withheld": {chaintest.NewBitmap(5, 8, 11, 14), slotLength},
		"one_late": {chaintest.NewBitmap(5, 8, 11, 14), 1400 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, faultyMiddles := startNetwork(t, 30, chain.ScheduleSlotted, nil), chaintest.NewBitmap(4, 7, 10)
				network.blockMessages(func(sent sentMessage) bool {
					return faultyMiddles.Has(sent.from) || row.faultyExits.Has(sent.from)
				})
				setSlowUplinks := func(id chain.ValidatorID) {
					network.setMembers(id, func(members []chain.Member) {
						for id := 18; id < len(members); id++ {
							members[id].HasSlowUplink = members[id].Layer != chain.LayerEntry
						}
					})
				}
				setSlowUplinks(entryID)
				setSlowUplinks(middleID)
				network.advanceTo(2*slotLength - time.Second)
				phone := network.connectPhone(entryID)
				keys := phone.sendPayload(2, requestBody)
				network.advanceTo(2*slotLength + blockOffset)
				bundle := message.Replies{Label: onion.Label{Slot: 2, IsBatched: true}, MessageCount: 1}
				for sender := range faultyMiddles.All() {
					network.getMixer(entryID).HandleMessage(sender, bundle.Encode())
				}
				network.commitBlock()
				setSlowUplinks(entryID)
				setSlowUplinks(middleID)
				time.Sleep(row.bundleDelay)
				network.getMixer(middleID).HandleMessage(5, bundle.Encode())
				network.advanceTo(3*slotLength + 5*time.Second)
				if !hasAnswer(phone.takeFrames(), keys) {
					t.Error("the honest path has no answer")
				}
			})
		})
	}
}
