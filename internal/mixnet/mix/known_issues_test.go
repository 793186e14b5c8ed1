package mix

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// measureFrameDelay returns how long after its commit the last of an entry's phones gets a block's header. The entry is
// near its capacity, and other traffic has filled its uplink during the busySlotCount slots before that block's.
func measureFrameDelay(t *testing.T, busySlotCount int) (delay time.Duration) {
	const phoneCount, firstSlot, interval, commitOffset = 260, 2, 10 * time.Second, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		n := startLoadedNetwork(t, 1)
		var phones []*testPhone
		for range phoneCount {
			phones = append(phones, n.connectPhone(entryID))
		}
		lastSlot := firstSlot + busySlotCount
		var height uint64
		for slot := 1; slot <= lastSlot+busySlotCount; slot++ {
			n.advanceTo(time.Duration(slot)*interval - time.Second)
			for _, phone := range phones {
				phone.sendPayload(uint32(slot), coverBody)
			}
			n.advanceTo(time.Duration(slot) * interval)
			n.update(func() {
				if n.phoneBacklog = 0; slot >= firstSlot && slot < lastSlot {
					n.phoneBacklog = 1 << 20
				}
			})
			time.Sleep(commitOffset)
			if n.commitBlock(); slot == lastSlot {
				height = n.Proof.Header.Height
			}
		}
		time.Sleep(interval)
		for index, phone := range phones {
			frames := phone.takeFrames()
			first := slices.IndexFunc(frames, func(frame receivedFrame) bool { return frame.Proof != nil && frame.Proof.Header.Height >= height })
			if first < 0 {
				t.Fatalf("phone %d has no header of height %d", index, height)
			}
			delay = max(delay, frames[first].at-time.Duration(lastSlot)*interval-commitOffset)
		}
	})
	return delay
}

// The blocks of a backlog fill the uplink. The entry then sends the frames of all those slots before the current one.
func TestKnownIssueOutdatedFramesDelayTheCurrentSlot(t *testing.T) {
	const maxDelay, busySlotCount = 7 * time.Second, 6
	if delay := measureFrameDelay(t, 0); delay > maxDelay {
		t.Fatalf("without a backlog the last frame leaves after %v, expected at most %v", delay, maxDelay)
	}
	var violation error
	if delay := measureFrameDelay(t, busySlotCount); delay > maxDelay {
		violation = fmt.Errorf("after %d busy slots the last frame leaves %v after its commit, expected at most %v", busySlotCount, delay, maxDelay)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueMixThatDropsInOneSlotOfEightStaysInUse(t *testing.T) {
	const slotCount = 50 * lossWindowLength
	network, _, exits := newModelNetwork(t, 24)
	m := newHopModel(t, network, 1)
	var lostShare float64
	for range slotCount / lossWindowLength {
		m.getLoss = dropAt(1, exits[0])
		lostShare, _ = m.measureLoss()
		m.runSlots(1)
		m.getLoss = dropAt(0)
		m.runSlots(lossWindowLength - 1)
	}
	var violation error
	if lostShare > 0.01 {
		violation = fmt.Errorf("after %d slots the exit still drops %.3f of a slot's packets, expected at most 0.01", slotCount, lostShare)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueMixWithoutItsUsedSlotsAdmitsAReplayAfterAClockStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 3, chain.SchedulePoisson, nil)
		n.advanceTo(21 * time.Second)
		n.connectPhone(entryID).sendPayload(2, coverBody)
		n.advanceTo(22 * time.Second)
		recorded := listSent[message.Packet](n, entryID)[0].data
		n.advanceTo(200 * time.Second)
		n.getMixer(middleID).config.Clock.SetOffset(-195 * time.Second)
		n.startMixer(middleID)
		n.advanceTo(216 * time.Second)
		n.getMixer(middleID).HandleMessage(entryID, bytes.Clone(recorded))
		time.Sleep(time.Second)
		var violation error
		if count := len(listSent[message.Packet](n, middleID)); count > 1 {
			violation = fmt.Errorf("the middle forwarded the packet %d times, expected once", count)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
