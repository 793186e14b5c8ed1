package mix

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

const (
	failoverSlot  = 3
	failoverStart = failoverSlot * slotLength
	// blockOffset is when the slot's block is committed.
	blockOffset = 2500 * millisecond
)

// testLinks hears every peer continuously, until either end falls silent.
type testLinks struct {
	network *testNetwork
	self    chain.ValidatorID
}

func (n *testNetwork) createLinks(id chain.ValidatorID) Links {
	if n.silentSince == nil {
		return nil
	}
	return testLinks{n, id}
}

func (testLinks) Ping(chain.ValidatorID) {}

func (l testLinks) GetRTT(id chain.ValidatorID) time.Duration {
	return 2*linkDelay + l.network.extraRoundTrips[id] + l.network.extraRoundTrips[l.self]
}

func (l testLinks) GetLastHeard(id chain.ValidatorID) time.Time {
	heardAt := time.Now()
	l.network.update(func() {
		for _, end := range []chain.ValidatorID{id, l.self} {
			if since, found := l.network.silentSince[end]; found && since.Before(heardAt) {
				heardAt = since
			}
		}
	})
	return heardAt
}

// failoverTest is one slot of a network with eight mixes in each layer, in which every phone sends a request.
type failoverTest struct {
	*testNetwork
	keys []*onion.ReplyKeys // by phone
}

func startFailoverTest(t *testing.T) *failoverTest {
	test := &failoverTest{testNetwork: startNetwork(t, 24, chain.ScheduleSlotted, nil)}
	test.update(func() { test.silentSince = map[chain.ValidatorID]time.Time{} })
	for id := range chain.ValidatorID(24) {
		test.startMixer(id)
	}
	test.advanceTo(failoverStart - 4*time.Second)
	test.commitBlock()
	test.advanceTo(failoverStart - 700*millisecond)
	source, view := route.NewSeededSource([32]byte{1}), test.Directory.GetView()
	for index := range 160 {
		envelope, err := onion.NewEnvelope(
			source.DrawRoute(&view, onion.Label{Slot: failoverSlot, IsBatched: true}),
			source,
		)
		if err != nil {
			t.Fatal(err)
		}
		phone := test.connectPhone(chain.ValidatorID(index % 8 * chain.LayerCount))
		test.keys = append(test.keys, phone.sendEnvelope(message.UplinkPayload, envelope, requestBody))
	}
	return test
}

// silence makes mixes unreachable from offset after the boundary on.
func (f *failoverTest) silence(offset time.Duration, ids ...chain.ValidatorID) {
	f.update(func() {
		for _, id := range ids {
			f.silentSince[id] = f.Genesis.Time.Add(failoverStart + offset)
		}
		f.isBlocked = func(sent sentMessage) bool {
			return slices.Contains(ids, sent.from) && sent.departure >= failoverStart+offset ||
				slices.Contains(ids, sent.to) && sent.departure+linkDelay >= failoverStart+offset
		}
	})
}

// finish commits the block, and returns the number of phones without their answer and the time of the last frame.
func (f *failoverTest) finish() (unansweredCount int, lastOffset time.Duration) {
	f.advanceTo(failoverStart + blockOffset)
	f.commitBlock()
	f.advanceTo(failoverStart + 7*time.Second)
	for index, phone := range f.phones {
		frames := phone.takeFrames()
		if !hasAnswer(frames, f.keys[index]) {
			unansweredCount++
		}
		if len(frames) != 1 {
			f.t.Fatalf("phone %d got %d frames, expected 1", index, len(frames))
		}
		lastOffset = max(lastOffset, frames[0].at-failoverStart)
	}
	return unansweredCount, lastOffset
}

func TestHealthySlotAnswersEveryPhone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startFailoverTest(t)
		unansweredCount, lastOffset := test.finish()
		if unansweredCount > 0 || lastOffset > blockOffset+200*millisecond {
			t.Fatalf("%d unanswered, last frame at %v", unansweredCount, lastOffset)
		}
	})
}

func TestOneMixThatFakesAFailureAddsAtMostHalfASecond(t *testing.T) {
	for _, faulty := range []chain.ValidatorID{middleID, exitID} {
		for _, offset := range []time.Duration{-500 * millisecond, 400 * millisecond, blockOffset - 100*millisecond} {
			synctest.Test(t, func(t *testing.T) {
				test := startFailoverTest(t)
				test.silence(offset, faulty)
				if _, lastOffset := test.finish(); lastOffset > blockOffset+(200+500)*millisecond {
					t.Errorf("mix %d, silent from %v, delays the frames until %v", faulty, offset, lastOffset)
				}
			})
		}
	}
}

// An exit could recognize a late packet by its time.
func TestLateFramesDoNotLeaveBehindASilentEntry(t *testing.T) {
	const backup, frameCount = entryID + chain.LayerCount, 20
	for arrival, expectedCount := range map[time.Duration]uint64{hopDelay / 2: 0, 800 * millisecond: frameCount} {
		synctest.Test(t, func(t *testing.T) {
			test := startFailoverTest(t)
			test.silence(-700*millisecond, entryID)
			test.advanceTo(failoverStart + arrival)
			for range frameCount {
				envelope := test.buildEnvelope(failoverSlot, middleID, exitID)
				test.connectPhone(backup).sendEnvelope(message.UplinkPayload, envelope, requestBody)
			}
			test.advanceTo(failoverStart + 1300*millisecond)
			if count := test.getMixer(backup).GetStatistics().Drops[string(dropLateFrame)]; count != expectedCount {
				t.Errorf("%d frames were dropped at %v, expected %d", count, arrival, expectedCount)
			}
		})
	}
}
