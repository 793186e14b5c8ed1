package connection

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

var linkSlotCount = flag.Int("link-slots", 60, "slots that TestLinkBudget simulates")
var linkLossBurst = flag.Duration("link-burst", 0, "mean length of the loss episodes on phone links")

// recordAcceptedFrames returns the count of the slots in which a phone's payload frames reached its entry, less
// the frames that came after the entry's delay had ended. The network's mutex guards it.
func (n *testNetwork) recordAcceptedFrames() *int {
	count, lastSlots := new(int), map[*phonelink.Session]uint32{}
	n.Update(func() {
		for _, validator := range n.Validators {
			validator.AcceptFrame = func(session *phonelink.Session, frame []byte) bool {
				uplink, _ := n.decodeUplink(frame)
				if uplink.Kind != message.UplinkPayload {
					return true
				}
				if lastSlots[session] != uplink.Slot {
					*count++
				}
				lastSlots[session] = uplink.Slot
				if _, inTime := mix.GetEntryDeparture(n.Chain.Genesis, onion.Label{Slot: uplink.Slot}, time.Now(), uplink.Instruction.Delay); !inTime {
					*count--
				}
				return true
			}
		}
	})
	return count
}

// countDatagrams returns the counts of the datagrams that cross the links of phones from now on, by direction and size.
// The network's mutex guards them.
func (n *testNetwork) countDatagrams(phones []*testPhone) map[string]int {
	counts, directions := map[string]int{}, map[bool]string{true: "up", false: "down"}
	n.Update(func() {
		for _, phone := range phones {
			phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
				counts[fmt.Sprintf("%s, %4d B", directions[isUplink], size)]++
				return 0, false
			}
		}
	})
	return counts
}

// Run with -v -link-slots=3600 for the figures in docs/protocol/phone-link.md.
func TestLinkBudget(t *testing.T) {
	const phoneCount = 12
	for link, limit := range map[string]struct {
		lead         time.Duration
		bytesPerHour uint64
	}{ // With 40%, 50% and 10% of the phones, the limits add up to about 0.40 MB.
		"4g": {750 * time.Millisecond, 370_000}, "3g": {850 * time.Millisecond, 378_000}, "2g": {1100 * time.Millisecond, 640_000},
	} {
		t.Run(link, func(t *testing.T) {
			runNetwork(t, 2, nil, func(n *testNetwork) {
				n.LossBurst = *linkLossBurst
				accepted := n.recordAcceptedFrames()
				var phones []*testPhone
				for account := range uint32(phoneCount) {
					phones = append(phones, n.newPhone(account, link).start())
				}
				// readTotals is called late in a slot, when no payload frame is in flight.
				readTotals := func() (sent, received, acceptedCount uint64) {
					for _, phone := range phones {
						usage := phone.GetStatus().Usage
						sent, received = sent+usage.BytesSent, received+usage.BytesReceived
					}
					n.Update(func() { acceptedCount = uint64(*accepted) })
					return sent, received, acceptedCount
				}
				time.Sleep(3*slotLength + slotLength*7/10)
				sentBefore, receivedBefore, acceptedBefore := readTotals()
				datagramCounts := n.countDatagrams(phones)
				var leadSum time.Duration
				var frameOffsets []time.Duration
				var lostCount uint64
				for range *linkSlotCount {
					time.Sleep(slotLength)
					for _, phone := range phones {
						leadSum += phone.GetStatus().Lead
						phone.mutex.Lock()
						frameOffsets = append(
							frameOffsets,
							phone.entries.current.beaconAt.Sub(n.Chain.Genesis.Time)%slotLength,
						)
						if time.Since(phone.entries.current.beaconAt) > slotLength {
							lostCount++
						}
						phone.mutex.Unlock()
					}
				}
				sent, received, acceptedCount := readTotals()
				frameCount := uint64(phoneCount * *linkSlotCount)
				lead, missedCount := leadSum/time.Duration(frameCount), frameCount-(acceptedCount-acceptedBefore)
				sent, received = (sent-sentBefore)*360/frameCount, (received-receivedBefore)*360/frameCount
				n.t.Logf("lead %v, %d of %d frames missed their slot, bytes per hour %d up + %d down = %d",
					lead.Round(time.Millisecond), missedCount, frameCount, sent, received, sent+received)
				n.Update(func() {
					for _, kind := range slices.Sorted(maps.Keys(datagramCounts)) {
						n.t.Logf("%s: %.3f per slot", kind, float64(datagramCounts[kind])/float64(frameCount))
					}
				})
				slices.Sort(frameOffsets)
				n.t.Logf(
					"slot frames arrive at T+%v (median), T+%v (p99) and T+%v (p99.9); %d had not by T+7s",
					frameOffsets[frameCount/2],
					frameOffsets[frameCount*99/100],
					frameOffsets[frameCount*999/1000],
					lostCount,
				)
				// The margins allow for the variance of a short run.
				if lead > limit.lead || missedCount+lostCount > 5+frameCount/2000 || sent+received > limit.bytesPerHour {
					n.t.Errorf("expected at most %+v, and under 0.05%% missed slots", limit)
				}
			})
		})
	}
}

func TestEachSlotHasOneFrameAndOnePerProbe(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, mixer := n.connectPhone(0, lossless), n.Validators[0].Mixer
		n.AdvanceToOffset(8 * time.Second)
		for slot := range route.MaxProbeInterval {
			phone.sendRequest()
			expectedCount := mixer.GetStatistics().PayloadFrames + 1
			phone.mutex.Lock()
			if phone.schedule.next.hasProbe {
				expectedCount++
			}
			phone.mutex.Unlock()
			time.Sleep(slotLength)
			if count := mixer.GetStatistics().PayloadFrames; count != expectedCount {
				n.t.Fatalf("slot %d: the entry has received %d payload frames, expected %d", slot, count, expectedCount)
			}
		}
	})
}

// A slot needs three wake-ups: to build the envelope, to prepare the contents and to send. Loops add a sixth of one.
func TestIdlePhoneWakesAFewTimesPerSlot(t *testing.T) {
	runNetwork(t, 4, nil, func(n *testNetwork) {
		const slotCount = 60
		phone := n.connectPhone(0, lossless)
		for _, state := range []struct {
			isOffline         bool
			maxWakeUpsPerSlot uint64
		}{{false, 4}, {true, 12}} {
			n.Update(func() { phone.socket.IsOffline = state.isOffline })
			before := phone.GetStatus().Usage.TimerWakeUps
			time.Sleep(slotCount * slotLength)
			if count := phone.GetStatus().Usage.TimerWakeUps - before; count < 3*(slotCount-1) ||
				count > state.maxWakeUpsPerSlot*slotCount {
				n.t.Errorf(
					"offline %t: %d wake-ups in %d slots, expected 3 to %d per slot",
					state.isOffline,
					count,
					slotCount,
					state.maxWakeUpsPerSlot,
				)
			}
		}
	})
}
