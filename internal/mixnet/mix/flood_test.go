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

const floodValidatorCount = 240

func (n *testNetwork) buildEnvelopeWithDelay(
	label onion.Label,
	middle, exit chain.ValidatorID,
	middleDelay time.Duration,
) *onion.Envelope {
	source, view := route.NewSource(), n.Directory.GetView()
	drawn := source.DrawDelays(&view, label, middle, exit)
	drawn.EntryDelay, drawn.Middle.Delay, drawn.Exit.Delay = 0, middleDelay, 0
	envelope, err := onion.NewEnvelope(drawn, source)
	if err != nil {
		n.t.Fatal(err)
	}
	return envelope
}

// One token has one session at each of 80 entries, and sends the permitted four loops on each.
func TestLoopsOfOneTokenDoNotDelayOtherPhones(t *testing.T) {
	for name, usesOnePath := range map[string]bool{"control_random_paths": false, "one_path": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, floodValidatorCount, chain.ScheduleSlotted, nil)
				view, source := network.Directory.GetView(), route.NewSource()
				var honest []*testPhone
				network.advanceTo(20020 * millisecond)
				for _, entry := range view.Roster.Layer(chain.LayerEntry) {
					honest = append(honest, network.connectPhone(entry))
					faulty := network.connectPhone(entry)
					for range maxImmediatePackets {
						middle, exit := chain.ValidatorID(middleID), chain.ValidatorID(exitID)
						if !usesOnePath {
							middle, exit = view.DrawMix(
								chain.LayerMiddle,
								source.Rand,
							), view.DrawMix(
								chain.LayerExit,
								source.Rand,
							)
						}
						faulty.sendEnvelope(
							message.UplinkImmediate,
							network.buildEnvelopeWithDelay(onion.Label{Slot: 2}, middle, exit, 0),
							message.EncodeBody(message.BodyLoop, nil),
						)
					}
				}
				for _, phone := range honest {
					phone.takeFrames()
				}
				network.advanceTo(22 * time.Second)
				network.commitBlock()
				network.advanceTo(29 * time.Second)
				var lateCount int
				var frameAt time.Duration
				for _, phone := range honest {
					frameAt = phone.takeFrames()[0].at - 20*time.Second
					if frameAt > 2500*millisecond {
						lateCount++
					}
				}
				t.Logf(
					"slot frames at T+%v, late at %d of %d entries; the middle's drops are %v",
					frameAt,
					lateCount,
					len(honest),
					network.getMixer(middleID).GetStatistics().Drops,
				)
				if lateCount > 0 {
					t.Errorf("%d entries sent their frames over 0.5 s after the commit", lateCount)
				}
			})
		})
	}
}

// Faulty middles keep within their own quotas at one honest entry, which forwards their packets to honest middles
// just after the boundary. They can do the same at every entry in the same slot.
func TestFaultyValidatorsCannotSpendAnHonestEntrysQuota(t *testing.T) {
	const phoneCount = 750
	for _, variant := range []struct {
		name                     string
		faultyCount, targetCount int
	}{{"control_none", 0, 1}, {"2_faulty", 2, 3}, {"8_faulty", 8, 15}, {"23_faulty", 23, 44}} {
		t.Run(variant.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startNetwork(t, floodValidatorCount, chain.ScheduleSlotted, nil)
				view, source := network.Directory.GetView(), route.NewSource()
				middles, limits := view.Roster.Layer(
					chain.LayerMiddle,
				), computeQuotas(
					network.Directory,
					network.uplink,
				)
				network.advanceTo(38 * time.Second)
				for _, faulty := range middles[len(middles)-variant.faultyCount:] {
					for index := range int(limits.byPeer[faulty]) {
						label, target := onion.Label{
							Slot: uint32(2 + index/variant.targetCount%2),
						}, middles[index%variant.targetCount]
						envelope := network.buildEnvelopeWithDelay(
							label,
							entryID,
							target,
							2*time.Second-linkDelay+5*millisecond,
						)
						network.getMixer(entryID).
							HandleMessage(faulty, message.Packet{Label: label, Data: envelope.Seal(message.EncodeBody(message.BodyDrop, nil))}.Encode())
					}
				}
				network.advanceTo(39300 * millisecond)
				phones := make(map[*testPhone]*onion.ReplyKeys)
				for range phoneCount {
					envelope, err := onion.NewEnvelope(
						source.DrawRoute(&view, onion.Label{Slot: 4, IsBatched: true}),
						source,
					)
					if err != nil {
						t.Fatal(err)
					}
					phone := network.connectPhone(entryID)
					phones[phone] = phone.sendEnvelope(message.UplinkPayload, envelope, requestBody)
				}
				network.advanceTo(42 * time.Second)
				network.commitBlock()
				network.advanceTo(49 * time.Second)
				var lostCount int
				for phone, keys := range phones {
					if !hasAnswer(phone.takeFrames(), keys) {
						lostCount++
					}
				}
				t.Logf(
					"%d of %d packets got no answer (%.1f%%); the entry's drops are %v",
					lostCount,
					phoneCount,
					100*float64(lostCount)/phoneCount,
					network.getMixer(entryID).GetStatistics().Drops,
				)
				if lostCount > 2 {
					t.Errorf("%d packets were lost, although no mix drops any on purpose", lostCount)
				}
			})
		})
	}
}

func TestExitTakesPacketsOnlyFromMiddles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
		network.blockMessages(func(sent sentMessage) bool { return sent.to == exitID })
		network.advanceTo(19 * time.Second)
		senders := []chain.ValidatorID{entryID, exitID + 3, middleID}
		for range senders {
			network.connectPhone(entryID).sendPayload(2, requestBody)
		}
		network.advanceTo(20900 * millisecond)
		for index, sent := range listSent[message.Packet](network, middleID) {
			network.getMixer(exitID).HandleMessage(senders[index], sent.data)
		}
		network.advanceTo(22 * time.Second)
		network.expectDrops(exitID, dropRoute, 2)
		if count := len(network.getMixer(exitID).TakeRequests(time.Now())); count != 1 {
			t.Errorf("the exit holds %d requests, expected only the one from the middle", count)
		}
	})
}

// One token has a session at each entry, and sends every packet that it may to one exit, with the longest delays.
func TestDelaysOfOneTokenAddUnderHalfASecondToTheHandoff(t *testing.T) {
	const layerSize = 8
	measureDrainTime := func(honestCount, faultyCount int) (drainTime time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			network := startNetwork(t, 3*layerSize, chain.ScheduleSlotted, nil)
			view, source := network.Directory.GetView(), route.NewSeededSource([32]byte{1})
			entries := view.Roster.Layer(chain.LayerEntry)
			for slot := range uint32(8) {
				boundary := time.Duration(slot+2) * 10 * time.Second
				network.advanceTo(boundary - time.Second)
				for index := range honestCount + faultyCount {
					middle := view.DrawMix(chain.LayerMiddle, source.Rand)
					drawn := source.DrawDelays(&view, onion.Label{Slot: slot + 2, IsBatched: true}, middle, exitID)
					if index >= honestCount {
						drawn.Exit.Delay = maxDelayFactor * view.Roster.Parameters.MeanHopDelay
					}
					envelope, err := onion.NewEnvelope(drawn, source)
					if err != nil {
						t.Fatal(err)
					}
					network.connectPhone(entries[index%layerSize]).
						sendEnvelope(message.UplinkPayload, envelope, coverBody)
				}
				network.advanceTo(boundary + 4*time.Second)
				network.commitBlock()
			}
			drainTime = max(network.getMixer(exitID).GetDrainTime(), view.Roster.Parameters.HandoffOffset)
		})
		return drainTime
	}
	// 75 packets have the design point's ratio to the number of entries.
	for _, honestCount := range []int{2, 20, 50, 75, 300} {
		control, attacked := measureDrainTime(honestCount, 0), measureDrainTime(honestCount, 2*layerSize)
		t.Logf("%d honest packets: hand-off at %v, and %v with the token's", honestCount, control, attacked)
		if attacked > control+500*millisecond {
			t.Error("expected at most 500ms more")
		}
	}
}
