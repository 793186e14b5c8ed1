package mix

import (
	"bytes"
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

const slotLength = 10 * time.Second

// startProbingNetwork returns a network that has sent probes for two slots.
func startProbingNetwork(t *testing.T, validatorCount int, adjustments ...func(*chain.Parameters)) *testNetwork {
	network := startNetwork(t, validatorCount, chain.ScheduleSlotted, func(parameters *chain.Parameters) {
		for _, adjust := range adjustments {
			adjust(parameters)
		}
	})
	network.startProbes()
	return network
}

// startProbes restarts the mixers with probes, and runs three slots.
func (n *testNetwork) startProbes() {
	n.sendsProbes = true
	for id := range n.Directory.Live.All() {
		n.startMixer(id)
	}
	n.runSlots(3)
}

// runSlots commits a block 5 s into each of the next slots, and returns after the probes of the following one have
// left.
func (n *testNetwork) runSlots(count int) {
	for range count {
		start := (time.Since(n.Genesis.Time) + slotLength/2).Truncate(slotLength)
		n.advanceTo(start + 5*time.Second)
		n.commitBlock()
		n.advanceTo(start + 9500*millisecond)
	}
}

// connectPhones spreads count phones over the entries outside faulty.
func (n *testNetwork) connectPhones(count int, faulty chain.Bitmap) (phones []*testPhone) {
	entries := slices.Collect(n.Directory.Roster.GetLayerSet(chain.LayerEntry).Subtract(faulty).All())
	for index := range count {
		phones = append(phones, n.connectPhone(entries[index%len(entries)]))
	}
	return phones
}

func countUnanswered(phones []*testPhone, keys []*onion.ReplyKeys) (count int) {
	for index, phone := range phones {
		if !hasAnswer(phone.takeFrames(), keys[index]) {
			count++
		}
	}
	return count
}

// runRequestSlot sends a request from each phone on a random route, and returns the number without an answer.
func (n *testNetwork) runRequestSlot(phones []*testPhone) int {
	source, view := route.NewSource(), n.Directory.GetView()
	label := onion.Label{Slot: uint32(n.Genesis.GetSlot(time.Now()) + 1), IsBatched: true}
	var keys []*onion.ReplyKeys
	for _, phone := range phones {
		middle, exit := new(route.ExitSelector).SelectPath(&view, phone.entry, source.Rand)
		envelope, err := onion.NewEnvelope(source.DrawDelays(&view, label, middle, exit), source)
		if err != nil {
			n.t.Fatal(err)
		}
		keys = append(keys, phone.sendEnvelope(message.UplinkPayload, envelope, requestBody))
	}
	n.runSlots(1)
	return countUnanswered(phones, keys)
}

func isBatchedPacket(sent sentMessage) bool {
	packet, isPacket := sent.content.(message.Packet)
	return isPacket && packet.Label.IsBatched
}

// zeroReplies keeps the sizes and times of replies, and replaces their contents.
func zeroReplies(sent sentMessage) []byte {
	replies, isReplies := sent.content.(message.Replies)
	if !isReplies || !replies.Label.IsBatched {
		return sent.data
	}
	replies.Items = slices.Clone(replies.Items)
	for index := range replies.Items {
		replies.Items[index].Data = refusedReply
	}
	return replies.Encode()
}

func TestMixesThatDropPayloadAreFoundWithinEightSlotsAndReturn(t *testing.T) {
	faulty := chaintest.NewBitmap(3, 4, 5)
	for name, setFault := range map[string]func(*testNetwork){
		"packets": func(n *testNetwork) {
			n.isBlocked = func(sent sentMessage) bool {
				return isBatchedPacket(sent) && (faulty.Has(sent.from) || sent.to == 5)
			}
		},
		"replies": func(n *testNetwork) {
			n.rewrite = func(sent sentMessage) []byte {
				if faulty.Has(sent.from) || sent.to == 3 {
					return zeroReplies(sent)
				}
				return sent.data
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startProbingNetwork(t, 30)
				phones := network.connectPhones(200, faulty)
				network.update(func() { setFault(network) })
				if network.runRequestSlot(phones) == 0 {
					t.Fatal("the droppers lose no request")
				}
				network.runSlots(7)
				for _, slotCount := range []int{0, 36} { // Droppers do not return by time alone.
					network.runSlots(slotCount)
					if avoided := network.listAvoided(faulty); avoided != faulty {
						t.Fatalf("%v are avoided, expected 3, 4 and 5", slices.Collect(avoided.All()))
					}
				}
				network.update(func() { network.isBlocked, network.rewrite = nil, nil })
				network.runSlots(8)
				if avoided := network.listAvoided(faulty); avoided.Count() > 0 {
					t.Fatalf("%v are still avoided after they recovered", slices.Collect(avoided.All()))
				}
				for _, phone := range phones {
					phone.takeFrames()
				}
				if lostCount := network.runRequestSlot(phones); lostCount > 0 {
					t.Fatalf("%d of %d requests are lost after the recovery", lostCount, len(phones))
				}
			})
		})
	}
}

func TestEntryRelaysOneProbePerExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
		network.advanceTo(19 * time.Second)
		for _, sender := range []chain.ValidatorID{exitID, exitID, 3, 4} {
			envelope := network.buildEnvelope(2, middleID, exitID)
			relayed := message.Probe{Slot: 2, Instruction: envelope.Route.GetEntryInstruction(),
				Packet: envelope.Seal(coverBody)}
			network.getMixer(entryID).HandleMessage(sender, relayed.Encode())
		}
		network.advanceTo(21 * time.Second)
		network.expectDrops(entryID, dropPeerQuota, 1)
		network.expectDrops(entryID, dropRoute, 2)
		refusals := slices.DeleteFunc(listSent[message.Replies](network, entryID), func(sent sentMessage) bool {
			return !bytes.Equal(sent.content.(message.Replies).Items[0].Data, refusedReply)
		})
		if packets := listSent[message.Packet](network, entryID); len(packets) != 1 || len(refusals) != 3 {
			t.Fatalf("the entry forwarded %d probes and refused %d, expected 1 and 3", len(packets), len(refusals))
		}
	})
}

func TestDrainTimeFollowsTheArrivalsUpToItsLimit(t *testing.T) {
	for lateness, expected := range map[time.Duration]time.Duration{
		0: 1300 * millisecond, time.Second: 2300 * millisecond, 2500 * millisecond: 3500 * millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startProbingNetwork(t, 3, func(p *chain.Parameters) { p.MeanHopDelay = hopDelay / 3 })
			network.update(func() {
				network.getExtraDelay = func(sent sentMessage) time.Duration {
					if isBatchedPacket(sent) && sent.from == entryID {
						return lateness
					}
					return 0
				}
			})
			phones := make([]*testPhone, 600) // The probes' own delays are then above the percentile.
			for index := range phones {
				phones[index] = network.connectPhone(entryID)
			}
			for slot := range uint32(24) {
				if slot >= 8 {
					for _, phone := range phones {
						phone.sendPayload(3+slot, coverBody)
					}
				}
				network.runSlots(1)
			}
			if actual := network.getMixer(exitID).GetDrainTime(); (actual - expected).Abs() > 25*millisecond {
				t.Errorf("the drain time is %v with a lateness of %v, expected %v", actual, lateness, expected)
			}
		})
	}
}

// Without probes, a sample is at most 10.5 mean delays, whatever delay the sender chooses.
func TestFirstSlotSetsTheDrainTime(t *testing.T) {
	for lateness, expected := range map[time.Duration]time.Duration{
		-200 * millisecond: 1100 * millisecond, 0: 1300 * millisecond, time.Second: 1350 * millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			setDelay := func(parameters *chain.Parameters) { parameters.MeanHopDelay = 100 * millisecond }
			network := startNetwork(t, 3, chain.ScheduleSlotted, setDelay)
			network.advanceTo(19 * time.Second)
			envelope := network.buildEnvelope(2, middleID, exitID)
			envelope.Route.EntryDelay += lateness
			network.connectPhone(entryID).sendEnvelope(message.UplinkPayload, envelope, coverBody)
			network.advanceTo(29 * time.Second)
			expectNear(t, "drain time", network.getMixer(exitID).GetDrainTime(), expected)
		})
	}
}

func TestFloodOfOneEntryRaisesTheDrainTimeByLessThanHalfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, source := startProbingNetwork(t, 24), route.NewSource()
		view := network.Directory.GetView()
		for slot := range uint32(8) {
			for index := range 8 * minPairQuota {
				label, middle := onion.Label{Slot: 3 + slot, IsBatched: true}, chain.ValidatorID(middleID+3*(index%8))
				drawn := source.DrawDelays(&view, label, middle, exitID)
				drawn.Exit.Delay = maxDelayFactor * view.Roster.Parameters.MeanHopDelay
				envelope, err := onion.NewEnvelope(drawn, source)
				if err != nil {
					t.Fatal(err)
				}
				packet := message.Packet{Label: label, Data: envelope.Seal(coverBody)}
				network.getMixer(middle).HandleMessage(entryID, packet.Encode())
			}
			network.runSlots(1)
		}
		handoffOffset, statistics := network.Genesis.Parameters.HandoffOffset, network.getMixer(exitID).GetStatistics()
		if statistics.Delivered < 8*8*minPairQuota || statistics.DrainTime > handoffOffset+500*millisecond {
			t.Fatalf("the drain time is %v after %d packets, expected the flood and at most 0.5 s beyond %v",
				statistics.DrainTime, statistics.Delivered, handoffOffset)
		}
	})
}
