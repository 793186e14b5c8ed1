package mix

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

func TestSlottedRoundTripHidesSendTimeAndContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
		payer, idle, silent := network.connectPhone(entryID), network.connectPhone(entryID), network.connectPhone(entryID)
		network.advanceTo(17 * time.Second)
		keys := payer.sendPayload(2, requestBody)
		network.advanceTo(20200 * millisecond) // after the boundary, but before its own departure
		coverKeys := idle.sendPayload(2, coverBody)
		network.advanceTo(20990 * millisecond)
		if early := network.getMixer(exitID).TakeRequests(time.Now()); len(early) > 0 {
			t.Fatal("the exit released a request before its delay ended")
		}
		network.advanceTo(21010 * millisecond)
		if taken := network.getMixer(exitID).TakeRequests(time.Now()); len(taken) != 1 || !bytes.Equal(taken[0], requestBody[1:]) {
			t.Fatalf("the exit released %x, expected the request", taken)
		}
		network.advanceTo(23 * time.Second)
		network.commitBlock()
		network.advanceTo(29 * time.Second)
		for _, sent := range listSent[message.Packet](network, entryID) {
			expectNear(t, "entry departure", sent.departure, 20*time.Second+hopDelay)
		}
		var last []receivedFrame
		for index, phone := range []*testPhone{payer, idle, silent} {
			frames := phone.takeFrames() // of slots 1 and 2
			if last = append(last, frames[len(frames)-1]); len(frames) != 2 || last[index].size != last[0].size || last[index].Proof.Header.Slot != 2 {
				t.Fatalf("phone %d got %+v, expected one frame per slot, of one size for all phones", index, frames)
			}
			expectWithin(t, "slot frame", last[index].at, 23*time.Second+2*linkDelay, pacedFrameMargin)
		}
		if answer, isAuthentic := message.OpenAnswer(coverKeys, last[1].Reply); !hasAnswer(last[:1], keys) || answer != nil || !isAuthentic || last[2].Tag != 0 {
			t.Fatal("expected an answer for the payer, an empty reply for the cover packet and a dummy for the silent phone")
		}
	})
}

func TestRepliesAndBeaconsContinueWhileTheChainIsHalted(t *testing.T) {
	for _, schedule := range []chain.Schedule{chain.ScheduleSlotted, chain.SchedulePoisson} {
		synctest.Test(t, func(t *testing.T) {
			network := startNetwork(t, 3, schedule, nil)
			phone := network.connectPhone(entryID)
			var keys []*onion.ReplyKeys
			for slot := uint32(2); slot < 12; slot++ {
				network.advanceTo(time.Duration(slot)*10*time.Second - 400*millisecond)
				keys = append(keys, phone.sendPayload(slot, requestBody))
			}
			network.advanceTo(125 * time.Second)
			frames := phone.takeFrames()
			keys = slices.DeleteFunc(keys, func(keys *onion.ReplyKeys) bool { return hasAnswer(frames, keys) })
			if beacons := slices.DeleteFunc(frames, func(frame receivedFrame) bool { return frame.Proof == nil }); len(keys) > 0 || len(beacons) != 11 {
				t.Fatalf("%s: %d packets without an answer and %d beacons, expected 0 and 11", schedule, len(keys), len(beacons))
			}
		})
	}
}

func TestPoissonBeaconWaitsForTheCertificateOfAnExecutedBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.SchedulePoisson, nil)
		phone := network.connectPhone(entryID)
		network.advanceTo(22 * time.Second)
		phone.takeFrames()
		network.getMixer(entryID).SetExecution(chain.Header{Height: 1, Slot: 2}, answerAll)
		network.advanceTo(23 * time.Second)
		network.commitBlock()
		network.advanceTo(24 * time.Second)
		if frames := phone.takeFrames(); len(frames) != 1 || frames[0].Proof.Header.Slot != 2 {
			t.Fatalf("the phone got %+v, expected one beacon with the header of slot 2", frames)
		}
	})
}

func TestEntryDropsLateAndSurplusPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
		phone := network.connectPhone(entryID)
		network.advanceTo(19 * time.Second)
		for range maxPayloadPackets + 1 {
			phone.sendPayload(2, coverBody)
		}
		phone.sendPayload(3, coverBody)
		network.connectPhone(entryID).sendEnvelope(message.UplinkPayload, network.buildEnvelope(2, exitID, exitID), coverBody)
		network.getMixer(entryID).HandleFrame(phone, []byte{1, 2, 3})
		for range maxImmediatePackets + 1 {
			phone.sendEnvelope(message.UplinkImmediate, network.buildEnvelope(1, middleID, exitID), coverBody)
		}
		network.advanceTo(20*time.Second + hopDelay + millisecond)
		network.connectPhone(entryID).sendPayload(2, coverBody)
		network.advanceTo(21 * time.Second)
		for _, reason := range []dropReason{dropExcessPayload, dropSlotOutsideWindow, dropRoute, dropMalformed, dropPhoneQuota, dropLateFrame} {
			network.expectDrops(entryID, reason, 1)
		}
	})
}

func TestReplayIsDroppedAlsoAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.SchedulePoisson, nil)
		network.advanceTo(19550 * millisecond)
		network.connectPhone(entryID).sendPayload(2, coverBody) // the newest slot that is accepted
		network.advanceTo(19920 * millisecond)
		recorded := listSent[message.Packet](network, entryID)[0].data
		replay := func() {
			network.getMixer(middleID).HandleMessage(entryID, bytes.Clone(recorded))
			time.Sleep(10 * millisecond)
		}
		replay()
		network.expectDrops(middleID, dropReplay, 1)
		network.startMixer(middleID)
		for range 60 {
			replay()
			time.Sleep(time.Second)
		}
		statistics := network.getMixer(middleID).GetStatistics()
		if drops := statistics.Drops; statistics.Forwarded > 0 || drops[string(dropSlotBeforeStart)]+drops[string(dropSlotOutsideWindow)] != 60 {
			t.Fatalf("the restarted mix forwarded %d packets and has drops %v, expected 60 replays", statistics.Forwarded, drops)
		}
	})
}

func TestRestartedMixesCarryTheNextSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
		phone := network.connectPhone(entryID)
		network.advanceTo(19400 * millisecond)
		for id := range chain.ValidatorID(3) {
			network.startMixer(id)
		}
		keys := phone.sendPayload(2, requestBody)
		network.advanceTo(23 * time.Second)
		network.commitBlock()
		network.advanceTo(24 * time.Second)
		if !hasAnswer(phone.takeFrames(), keys) {
			t.Fatal("the first packet after the restart got no answer")
		}
	})
}

func TestLoopsMeasureTheLossOfPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const droppingMix = 4
		network := startNetwork(t, 15, chain.ScheduleSlotted, func(parameters *chain.Parameters) { parameters.NodeLoopInterval = time.Second })
		network.advanceTo(40 * time.Second)
		for id := range network.Directory.Live.All() {
			if loops := network.getMixer(id).GetStatistics().Loops; loops.Sent == 0 || loops.Lost+loops.Late > 0 {
				t.Fatalf("validator %d in an honest network: %+v", id, loops)
			}
		}
		network.blockMessages(func(sent sentMessage) bool { return sent.from == droppingMix })
		getLoops := func() LoopStatistics { return network.getMixer(entryID).GetStatistics().Loops }
		// Loops take random paths, so the checks follow the count of losses and not the time. A fifth of them is lost.
		waitForLosses := func(count uint64) LoopStatistics {
			for deadline := time.Now().Add(1000 * time.Second); getLoops().Lost < count; time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					t.Fatalf("loop statistics are %+v, expected %d losses", getLoops(), count)
				}
			}
			return getLoops()
		}
		startedAt, sentBefore := time.Now(), getLoops().Sent
		// The ratio covers the last minute, which holds about 12 losses.
		loops := waitForLosses(8)
		if minRatio := 0.08 * math.Pow(0.99, float64(loops.Sent)); loops.FailureRatio < minRatio {
			t.Fatalf("loop statistics are %+v, expected a failure ratio of at least %.3f", loops, minRatio)
		}
		if loops := waitForLosses(40); loops.FailureRatio < 0.05 {
			t.Fatalf("loop statistics are %+v, expected a failure ratio of at least 0.05", loops)
		}
		// The time to detection follows from the timeout of a loop and the rate of loops, which are checked separately.
		network.blockMessages(func(sentMessage) bool { return false })
		time.Sleep(time.Minute)
		lostCount := getLoops().Lost
		time.Sleep(2 * time.Minute)
		if loops, elapsed := getLoops(), time.Since(startedAt); loops.Lost != lostCount || loops.FailureRatio > 0 || float64(loops.Sent-sentBefore) < 0.7*elapsed.Seconds() {
			t.Fatalf("loop statistics are %+v, expected %d losses as a minute after the fault, and a loop per second for %v", loops, lostCount, elapsed)
		}
	})
}
