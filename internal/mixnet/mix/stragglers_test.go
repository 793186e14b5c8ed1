package mix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// measureBundleDelay delays the bundles of validator late by getDelay of the slot. It returns the mean delay that this
// adds to a phone's frames from the fourth slot on, and the number of slots in which a payment through late was
// answered.
func measureBundleDelay(
	t *testing.T, late chain.ValidatorID, getDelay func(slot uint32) time.Duration,
) (added time.Duration, answerCount int) {
	return measureDistantBundleDelay(t, late, 0, getDelay)
}

// measureDistantBundleDelay is measureBundleDelay for a validator whose round trips are longer by extraRoundTrip.
func measureDistantBundleDelay(
	t *testing.T, late chain.ValidatorID, extraRoundTrip time.Duration, getDelay func(slot uint32) time.Duration,
) (added time.Duration, answerCount int) {
	const firstSlot, warmUpSlots, slotCount = 2, 3, 12
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 12, chain.ScheduleSlotted, nil)
		if extraRoundTrip > 0 {
			network.extraRoundTrips = map[chain.ValidatorID]time.Duration{late: extraRoundTrip}
			network.silentSince = map[chain.ValidatorID]time.Time{}
			for id := range chain.ValidatorID(12) {
				network.startMixer(id)
			}
		}
		network.getExtraDelay = func(sent sentMessage) time.Duration {
			if replies, isReplies := sent.content.(message.Replies); isReplies && sent.from == late {
				return getDelay(replies.Label.Slot)
			}
			return 0
		}
		phone := network.connectPhone(entryID)
		for slot := uint32(firstSlot); slot < firstSlot+warmUpSlots+slotCount; slot++ {
			start := time.Duration(slot) * 10 * time.Second
			network.advanceTo(start - time.Second)
			phone.takeFrames()
			keys := phone.sendPayload(slot, requestBody)
			network.advanceTo(start + 3*time.Second)
			network.commitBlock()
			network.advanceTo(start + 8*time.Second)
			if frames := phone.takeFrames(); slot >= firstSlot+warmUpSlots {
				added += (frames[0].at - start - 3*time.Second - 2*linkDelay) / slotCount
				if hasAnswer(frames, keys) {
					answerCount++
				}
			}
		}
	})
	return added, answerCount
}

func TestOneMixThatWithholdsBundlesAddsLessThanHalfASecond(t *testing.T) {
	for name, test := range map[string]struct {
		late     chain.ValidatorID
		getDelay func(slot uint32) time.Duration
	}{
		"exit withholds":      {exitID, func(uint32) time.Duration { return time.Hour }},
		"middle withholds":    {middleID, func(uint32) time.Duration { return time.Hour }},
		"exit just in time":   {exitID, func(uint32) time.Duration { return 1450 * millisecond }},
		"middle just in time": {middleID, func(uint32) time.Duration { return 2200 * millisecond }},
		"middle 1 s late":     {middleID, func(uint32) time.Duration { return time.Second }},
		"exit every 2nd slot": {exitID, func(slot uint32) time.Duration { return time.Duration(slot%2) * time.Hour }},
	} {
		if added, _ := measureBundleDelay(t, test.late, test.getDelay); added > 500*millisecond {
			t.Errorf("%s: %v is added to each slot, expected at most 0.5 s", name, added)
		}
	}
}

// measureFrameOffset returns the mean time from the boundary to a phone's frame, from the fourth slot on. Validators
// execute and commit at the offsets of replica.BenchmarkPeakBlock, and the bundles of one exit are delayed by getDelay.
func measureFrameOffset(t *testing.T, getDelay func(slot uint32) time.Duration) (mean time.Duration) {
	const validatorCount, firstSlot, warmUpSlots, slotCount = 48, 2, 3, 12
	executionOffsets := [chain.LayerCount]time.Duration{1975 * millisecond, 2185 * millisecond, 1715 * millisecond}
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, validatorCount, chain.ScheduleSlotted, nil)
		network.getExtraDelay = func(sent sentMessage) time.Duration {
			if replies, isReplies := sent.content.(message.Replies); isReplies && sent.from == exitID {
				return getDelay(replies.Label.Slot)
			}
			return 0
		}
		phone := network.connectPhone(entryID)
		for slot := time.Duration(firstSlot); slot < firstSlot+warmUpSlots+slotCount; slot++ {
			network.advanceTo(slot * slotLength)
			phone.takeFrames()
			network.Commit(t, chain.Actions{})
			for id := range chain.ValidatorID(validatorCount) {
				mixer, state := network.getMixer(id), network.buildChainState(id)
				time.AfterFunc(executionOffsets[id%chain.LayerCount], func() {
					mixer.SetExecution(state.Proof.Header, answerAll)
				})
				time.AfterFunc(2240*millisecond, func() { mixer.SetChainState(state) })
			}
			network.advanceTo(slot*slotLength + 8*time.Second)
			if slot >= firstSlot+warmUpSlots {
				mean += phone.takeFrames()[0].at - slot*slotLength
			}
		}
	})
	return mean / slotCount
}

// Middles execute a block after the exits, and their wait for a bundle starts only then.
func TestOneLateExitAddsLessThanHalfASecondAtTheDesignPoint(t *testing.T) {
	healthy := measureFrameOffset(t, func(uint32) time.Duration { return 0 })
	expectNear(t, "the frame of a healthy network", healthy, 2240*millisecond)
	for name, getDelay := range map[string]func(slot uint32) time.Duration{
		"withholds":      func(uint32) time.Duration { return time.Hour },
		"every 2nd slot": func(slot uint32) time.Duration { return time.Duration(slot%2) * time.Hour },
		"0.9 s late":     func(uint32) time.Duration { return 900 * millisecond },
		"1.7 s late":     func(uint32) time.Duration { return 1700 * millisecond },
	} {
		if added := measureFrameOffset(t, getDelay) - healthy; added > 500*millisecond {
			t.Errorf("%s: %v is added to each slot, expected at most 0.5 s", name, added)
		}
	}
}

// At 5 Mbit/s the bundles of 750 packets take 0.6 s longer than at 20, in random order.
func TestRepliesOfOneSlowMixAreNotLost(t *testing.T) {
	for _, slow := range []chain.ValidatorID{middleID, exitID} {
		getDelay := func(slot uint32) time.Duration { return 70*millisecond + time.Duration(slot*3%7)*100*millisecond }
		if _, answerCount := measureBundleDelay(t, slow, getDelay); answerCount != 12 {
			t.Errorf("%d of 12 payments through validator %d were answered", answerCount, slow)
		}
	}
}

// A round trip of up to 0.8 s excludes no mix, and makes its bundles that much later than the others.
func TestRepliesOfADistantMixAreNotLost(t *testing.T) {
	for _, distant := range []chain.ValidatorID{middleID, exitID} {
		for _, roundTrip := range []time.Duration{600 * millisecond, 750 * millisecond} {
			for _, missedSlot := range []uint32{0, 2} {
				_, answerCount := measureDistantBundleDelay(t, distant, roundTrip, func(slot uint32) time.Duration {
					if slot == missedSlot {
						return time.Hour
					}
					return roundTrip
				})
				if answerCount != 12 {
					t.Errorf("round trip %v, missed slot %d: %d of 12 payments through validator %d were answered",
						roundTrip, missedSlot, answerCount, distant)
				}
			}
		}
	}
}

func TestMixThatInflatesItsRoundTripAddsABoundedDelay(t *testing.T) {
	for _, faulty := range []chain.ValidatorID{middleID, exitID} {
		added, _ := measureDistantBundleDelay(t, faulty, time.Minute, func(uint32) time.Duration { return time.Hour })
		if added > 1050*millisecond {
			t.Errorf("validator %d adds %v to each slot, expected at most 1.05 s", faulty, added)
		}
	}
}

func TestLayerWithoutALiveMixStillReturnsItsRepliesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 6, chain.ScheduleSlotted, nil)
		directory := *network.Directory
		directory.Live = chaintest.NewBitmap(entryID, exitID, otherExitID)
		network.Directory = &directory
		network.advanceTo(13 * time.Second)
		publishState := func() {
			network.Commit(t, chain.Actions{})
			for id := range chain.ValidatorID(6) {
				network.getMixer(id).SetChainState(network.buildChainState(id))
			}
		}
		publishState()
		network.advanceTo(19 * time.Second)
		phone := network.connectPhone(entryID)
		keys := phone.sendPayload(2, requestBody)
		network.advanceTo(23 * time.Second)
		publishState()
		network.advanceTo(23200 * millisecond)
		if !hasAnswer(phone.takeFrames(), keys) {
			t.Fatal("the phone has no answer 0.2 s after the block")
		}
	})
}

// Two faulty exits of six are late towards one middle only, so neither is its only straggler.
func TestFaultyExitsCannotMakeAnHonestMiddleMissItsBatches(t *testing.T) {
	const slotCount = 16
	synctest.Test(t, func(t *testing.T) {
		network, faulty := startNetwork(t, 18, chain.ScheduleSlotted, nil), chaintest.NewBitmap(5, 8)
		network.getExtraDelay = func(sent sentMessage) time.Duration {
			if faulty.Has(sent.from) && sent.to == middleID {
				return 1450 * millisecond
			}
			return 0
		}
		phone, added := network.connectPhone(entryID), time.Duration(0)
		for slot := uint32(2); slot < 2+slotCount; slot++ {
			start := time.Duration(slot) * 10 * time.Second
			network.advanceTo(start - time.Second)
			phone.takeFrames()
			keys := phone.sendPayload(slot, requestBody)
			network.advanceTo(start + 3*time.Second)
			network.commitBlock()
			network.advanceTo(start + 8*time.Second)
			frames := phone.takeFrames()
			if !hasAnswer(frames, keys) {
				t.Fatalf("the payment through the honest middle has no answer in slot %d", slot)
			}
			added += (frames[0].at - start - 3*time.Second - 2*linkDelay) / slotCount
		}
		if added > 600*millisecond {
			t.Errorf("%v is added to each slot, expected at most 0.6 s", added)
		}
	})
}

// With large blocks a third of the middles get theirs only after the replies.
func TestWaitForALateExitStartsAtThePrevoteQuorumAndOmitsACutLink(t *testing.T) {
	const prevoteAt, executionAt = 24 * time.Second, 26 * time.Second
	for name, test := range map[string]struct {
		isPrevoted, isCut bool
		expected          time.Duration
	}{
		"own execution":  {false, false, executionAt + 1500*millisecond},
		"prevote quorum": {true, false, prevoteAt + 1500*millisecond},
		"cut link":       {true, true, 23*time.Second + linkDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startNetwork(t, 12, chain.ScheduleSlotted, nil)
			network.advanceTo(13 * time.Second)
			var actions chain.Actions
			if test.isCut {
				var hops chain.Bitmap
				hops.Set(exitID)
				actions.HopReports = append(actions.HopReports, network.ReportHops(t, middleID, hops))
			}
			network.Commit(t, actions)
			for id := range chain.ValidatorID(12) {
				network.getMixer(id).SetChainState(network.buildChainState(id))
			}
			network.advanceTo(23 * time.Second)
			executed := chain.Header{Height: 2, Slot: 2}
			for _, id := range network.Directory.Roster.Layer(chain.LayerExit) {
				if id != exitID {
					network.getMixer(id).SetExecution(executed, answerAll)
				}
			}
			if network.advanceTo(prevoteAt); test.isPrevoted {
				network.getMixer(middleID).SetPrevotedSlot(2)
			}
			network.advanceTo(executionAt)
			network.getMixer(middleID).SetExecution(executed, answerAll)
			network.advanceTo(29 * time.Second)
			expectNear(t, name, listBundles(network, middleID, entryID, 2)[0].departure, test.expected)
		})
	}
}
