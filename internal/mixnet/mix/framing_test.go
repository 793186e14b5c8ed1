package mix

import (
	"fmt"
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

// listAvoided returns the mixes that some validator outside faulty names as droppers, and the entries that tell their phones to
// leave.
func (n *testNetwork) listAvoided(faulty chain.Bitmap) (avoided chain.Bitmap) {
	for id := range n.Directory.Live.All() {
		if n.getMixer(id).GetProbeVerdict().IsLosingProbes {
			avoided.Set(id)
		}
		if !faulty.Has(id) {
			avoided = avoided.Union(chaintest.NewBitmap(n.getMixer(id).GetStatistics().Droppers...))
		}
	}
	return avoided
}

// runUnframedSlots fails if an honest mix is avoided after one of the next count slots.
func (n *testNetwork) runUnframedSlots(count int, faulty chain.Bitmap) {
	n.t.Helper()
	for range count {
		n.runSlots(1)
		if framed := n.listAvoided(faulty).Subtract(faulty); framed.Count() > 0 {
			n.t.Fatalf("the honest mixes %v are avoided", slices.Collect(framed.All()))
		}
	}
}

// Three of each layer's ten drop everything that they exchange with one honest middle.
func TestLessThanAThirdCannotFrameAMix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, faulty := startProbingNetwork(t, 30), chaintest.NewBitmap(3, 4, 5, 6, 7, 8, 9, 10, 11)
		network.blockMessages(func(sent sentMessage) bool {
			isInbound := faulty.Has(sent.from) && sent.to == middleID
			isOutbound := sent.from == middleID && faulty.Has(sent.to)
			return isBatchedPacket(sent) && (isInbound || isOutbound)
		})
		network.runUnframedSlots(20, faulty)
	})
}

// Nine of ten middles drop, for each exit, the packets of three entries. Or they drop all packets.
func TestFaultyMiddlesFrameNoMix(t *testing.T) {
	for name, dropsAll := range map[string]bool{"three_entries_per_exit": false, "all_packets": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, faulty := startProbingNetwork(t, 30), chaintest.NewBitmap(4, 7, 10, 13, 16, 19, 22, 25, 28)
				exits := map[uint32]chain.ValidatorID{}
				network.blockMessages(func(sent sentMessage) bool {
					switch content := sent.content.(type) {
					case message.Probe:
						exits[onion.GetCircuitID(content.Packet)] = sent.from
					case message.Packet:
						exit, isProbe := exits[onion.GetCircuitID(content.Data)]
						return faulty.Has(sent.to) && (dropsAll || isProbe && (sent.from/3+10-exit/3)%10 < 3)
					}
					return false
				})
				network.runUnframedSlots(15, faulty)
			})
		})
	}
}

// Nine of ten exits drop the packets of half of the middles, which report them before the entries blame those middles.
func TestFaultyExitsFrameNoMiddle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, faulty := startProbingNetwork(t, 30), chaintest.NewBitmap(5, 8, 11, 14, 17, 20, 23, 26, 29)
		network.blockMessages(func(sent sentMessage) bool {
			return isBatchedPacket(sent) && faulty.Has(sent.to) && sent.from < 15
		})
		network.runUnframedSlots(20, faulty)
	})
}

// Three entries of ten send every middle packetCount packets for one exit, ahead of the honest ones.
func TestFloodWithinTheQuotasCannotFrameAnExit(t *testing.T) {
	for _, packetCount := range []int{0, 70} {
		t.Run(fmt.Sprint(packetCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, 30, chain.ScheduleSlotted, nil)
				network.uplink = 1e6
				network.startProbes()
				faulty, source, view := chaintest.NewBitmap(3, 6, 9), route.NewSource(), network.Directory.GetView()
				phones := network.connectPhones(10, faulty)
				for slot := range uint32(10) {
					label := onion.Label{Slot: 3 + slot, IsBatched: true}
					var keys []*onion.ReplyKeys
					for index, phone := range phones {
						envelope := network.buildEnvelope(label.Slot, chain.ValidatorID(middleID+3*index), exitID)
						keys = append(keys, phone.sendEnvelope(message.UplinkPayload, envelope, requestBody))
					}
					network.advanceTo(slotLength*time.Duration(label.Slot) + millisecond)
					for entry := range faulty.All() {
						for index := range 10 * packetCount {
							middle := chain.ValidatorID(middleID + 3*(index%10))
							drawn := source.DrawDelays(&view, label, middle, exitID)
							drawn.Middle.Delay = 0
							envelope, err := onion.NewEnvelope(drawn, source)
							if err != nil {
								t.Fatal(err)
							}
							packet := message.Packet{Label: label, Data: envelope.Seal(coverBody)}
							network.getMixer(middle).HandleMessage(entry, packet.Encode())
						}
					}
					network.runUnframedSlots(1, faulty)
					// A large allowance can last for the first slots.
					if lostCount := countUnanswered(phones, keys); lostCount > 0 && slot >= 3 {
						t.Fatalf("%d honest packets for the exit are lost in slot %d of the flood", lostCount, slot)
					}
				}
			})
		})
	}
}

// The exits' bundles are spread over a second, in the same order in every slot, and every block commits at T+9.9s.
func TestLateRepliesAndCommitsUnderLoadFrameNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startProbingNetwork(t, 30)
		network.update(func() {
			network.getExtraDelay = func(sent sentMessage) time.Duration {
				if _, isReplies := sent.content.(message.Replies); isReplies && sent.from%3 == exitID {
					return time.Duration(sent.from/3+1) * 100 * millisecond
				}
				return 0
			}
		})
		for slot := range time.Duration(15) {
			network.advanceTo((slot+3)*slotLength + 9900*millisecond)
			network.commitBlock()
			if avoided := network.listAvoided(chain.Bitmap{}); avoided.Count() > 0 {
				t.Fatalf("%v are avoided after %d slots", slices.Collect(avoided.All()), slot)
			}
		}
	})
}

// Half of one layer sends empty bundles at the boundary, before any honest exit can have a reply.
func TestEarlyBundlesCannotEndTheWaitForHonestOnes(t *testing.T) {
	for name, faulty := range map[string]chain.Bitmap{
		"control":              chaintest.NewBitmap(5, 8, 11, 14),
		"exits":                chaintest.NewBitmap(5, 8, 11, 14, 17),
		"nine_exits":           chaintest.NewBitmap(5, 8, 11, 14, 17, 20, 23, 26, 29),
		"nine_answering_exits": chaintest.NewBitmap(5, 8, 11, 14, 17, 20, 23, 26, 29),
		"middles":              chaintest.NewBitmap(4, 7, 10, 13, 16),
		"nine_middles":         chaintest.NewBitmap(4, 7, 10, 13, 16, 19, 22, 25, 28),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startProbingNetwork(t, 30)
				if name != "nine_answering_exits" { // These also send their real bundles, so no probe need be lost.
					network.blockMessages(func(sent sentMessage) bool { return faulty.Has(sent.from) })
				}
				roster, framed := network.Directory.Roster, chain.Bitmap{}
				phone, lostCount := network.connectPhone(entryID), 0
				for slot := uint32(3); slot < 15; slot++ {
					keys := phone.sendPayload(slot, requestBody)
					network.advanceTo(slotLength*time.Duration(slot) + millisecond)
					bundle := message.Replies{Label: onion.Label{Slot: slot, IsBatched: true}, MessageCount: 1}
					for sender := range faulty.All() {
						for _, id := range roster.Layer(int(sender % chain.LayerCount)) {
							network.getMixer(id).HandleMessage(sender, bundle.Encode())
						}
					}
					network.runSlots(1)
					if !hasAnswer(phone.takeFrames(), keys) {
						lostCount++
					}
					framed = framed.Union(network.listAvoided(faulty).Subtract(faulty))
				}
				if lostCount > 0 || framed.Count() > 0 {
					t.Fatalf("an honest path lost %d of 12 replies, and the honest mixes %v are avoided",
						lostCount, slices.Collect(framed.All()))
				}
			})
		})
	}
}
