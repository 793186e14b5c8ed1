package mix

import (
	"fmt"
	"slices"
	"sync/atomic"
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
	test := &failoverTest{testNetwork: startNetwork(t, 24, chain.ScheduleSlotted, enableAlternatives)}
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

func (f *failoverTest) sumStatistic(getValue func(Statistics) uint64) (sum uint64) {
	for _, mixer := range f.mixers {
		sum += getValue(mixer.GetStatistics())
	}
	return sum
}

func TestHealthySlotResendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startFailoverTest(t)
		unansweredCount, lastOffset := test.finish()
		resentCount := test.sumStatistic(func(s Statistics) uint64 { return s.ResentPackets })
		if unansweredCount > 0 || resentCount > 0 || lastOffset > blockOffset+200*millisecond {
			t.Fatalf("%d unanswered, %d resent, last frame at %v", unansweredCount, resentCount, lastOffset)
		}
	})
}

func TestAlternativesAnswerForFailedMixesAtEveryInstant(t *testing.T) {
	for _, offset := range []time.Duration{-500, 100, 400, 1100, 2000, 2490} {
		for _, failed := range []string{"middle and its alternative", "exit and its alternative", "both"} {
			t.Run(fmt.Sprint(failed, " at ", offset*millisecond), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					test := startFailoverTest(t)
					listPair := func(id chain.ValidatorID) []chain.ValidatorID {
						return []chain.ValidatorID{
							id,
							route.ListAlternatives(test.Directory.Roster, id, failoverSlot)[0],
						}
					}
					ids := slices.Concat(listPair(middleID), listPair(exitID))
					test.silence(
						offset*millisecond,
						map[byte][]chain.ValidatorID{'m': ids[:2], 'e': ids[2:], 'b': ids}[failed[0]]...)
					if unansweredCount, lastOffset := test.finish(); unansweredCount > 0 ||
						lastOffset > 4700*millisecond {
						t.Fatalf("%d phones have no answer, and the last frame left at %v", unansweredCount, lastOffset)
					}
				})
			})
		}
	}
}

// The stalled middle's packets reach the exits twice. A second ciphertext under one reply key would disclose both
// answers.
func TestStalledMiddleAndItsAlternativeGetTheSameReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startFailoverTest(t)
		test.update(func() {
			test.silentSince[middleID] = test.Genesis.Time.Add(failoverStart - time.Second)
			test.getExtraDelay = func(sent sentMessage) time.Duration {
				if sent.to == middleID && isBatchedPacket(sent) {
					return time.Second
				}
				return 0
			}
		})
		unansweredCount, _ := test.finish()
		var bundled, resent []string
		requestCount := 0
		for _, exit := range test.Directory.Roster.Layer(chain.LayerExit) {
			requestCount += len(test.getMixer(exit).TakeRequests(time.Now()))
			for _, sent := range listSent[message.Replies](test.testNetwork, exit) {
				for _, item := range sent.content.(message.Replies).Items {
					if sent.to == middleID {
						bundled = append(bundled, string(item.Data))
					}
				}
			}
			for _, sent := range listSent[message.ResendReplies](test.testNetwork, exit) {
				for _, item := range sent.content.(message.ResendReplies).Items {
					resent = append(resent, string(item))
				}
			}
		}
		slices.Sort(bundled)
		slices.Sort(resent)
		if unansweredCount > 0 || requestCount != len(test.phones) || len(resent) == 0 ||
			!slices.Equal(bundled, resent) {
			t.Fatalf(
				"%d unanswered, %d requests, %d and %d replies",
				unansweredCount,
				requestCount,
				len(bundled),
				len(resent),
			)
		}
	})
}

func TestMinorityOfEntriesCannotStartAWave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		test := startFailoverTest(t)
		test.advanceTo(failoverStart + 500*millisecond)
		alternative := route.ListAlternatives(test.Directory.Roster, middleID, failoverSlot)[0]
		sendResend := func(entry chain.ValidatorID) (waveCount uint64) {
			parcel := test.buildEnvelope(failoverSlot, middleID, exitID).Seal(requestBody)
			items := []message.WrappedPacket{{Wrap: parcel.GetWrap(1), Packet: parcel.GetPacket()}}
			test.getMixer(alternative).
				HandleMessage(entry, message.Resend{Slot: failoverSlot, Failed: middleID, Items: items}.Encode())
			time.Sleep(2 * waveWindow)
			return test.getMixer(alternative).GetStatistics().Waves
		}
		for index, entry := range test.Directory.Roster.Layer(chain.LayerEntry)[:5] {
			if waveCount := sendResend(entry); waveCount != uint64(index/4) {
				t.Fatalf("%d of 8 entries caused %d waves", index+1, waveCount)
			}
		}
	})
}

func TestOneMixThatFakesAFailureAddsAtMostHalfASecond(t *testing.T) {
	for _, faulty := range []chain.ValidatorID{middleID, exitID} {
		for _, offset := range []time.Duration{-500 * millisecond, 400 * millisecond, blockOffset - 100*millisecond} {
			synctest.Test(t, func(t *testing.T) {
				test := startFailoverTest(t)
				test.silence(offset, faulty)
				test.advanceTo(failoverStart + test.Genesis.Parameters.HandoffOffset + 510*millisecond)
				if test.getMixer(exitID + chain.LayerCount).GetHandoffState().IsHeld {
					t.Errorf("mix %d, silent from %v, holds a hand-off for over 0.5 s", faulty, offset)
				}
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

// countingLinks hears nobody.
type countingLinks struct{ pingCount atomic.Int64 }

func (l *countingLinks) Ping(chain.ValidatorID)                 { l.pingCount.Add(1) }
func (*countingLinks) GetRTT(chain.ValidatorID) time.Duration   { return 0 }
func (*countingLinks) GetLastHeard(chain.ValidatorID) time.Time { return time.Time{} }

func TestMixThatHearsNoHopNeitherRepeatsPingsNorResends(t *testing.T) {
	const layerSize = 20
	synctest.Test(t, func(t *testing.T) {
		network, links := startNetwork(t, chain.LayerCount*layerSize, chain.ScheduleSlotted, enableAlternatives), new(countingLinks)
		network.advanceTo(slotLength)
		config := network.getMixer(middleID).config
		config.Links = links
		mixer := New(config)
		mixer.SetChainState(network.buildChainState(middleID))
		go mixer.Run()
		defer mixer.Stop()
		network.advanceTo(slotLength + 3*time.Second)
		if count, resends := links.pingCount.Load(), listSent[message.Resend](
			network,
			middleID,
		); count != layerSize ||
			len(resends) > 0 {
			t.Fatalf("it sent %d pings and %d resends, expected %d and 0", count, len(resends), layerSize)
		}
	})
}

// Every wave is a message to each exit, which precedes the alternative's own bundles.
func TestOneEntryCannotMultiplyTheWavesOfAFailedMiddle(t *testing.T) {
	const step, duration = 5 * millisecond, time.Second
	for name, isFaulty := range map[string]bool{"control": false, "faulty": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test := startFailoverTest(t)
				test.silence(-500*millisecond, middleID)
				test.advanceTo(failoverStart + 1200*millisecond)
				alternative := test.getMixer(route.ListAlternatives(test.Directory.Roster, middleID, failoverSlot)[0])
				for range duration / step {
					if isFaulty {
						alternative.HandleMessage(entryID, message.Resend{Slot: failoverSlot, Failed: middleID}.Encode())
					}
					time.Sleep(step)
				}
				unansweredCount, _ := test.finish()
				waveCount, maxCount := alternative.GetStatistics().Waves, uint64(duration/waveWindow+2)
				if unansweredCount > 0 || waveCount == 0 || waveCount > maxCount {
					t.Errorf("%d unanswered and %d waves, expected 0 and 1 to %d", unansweredCount, waveCount, maxCount)
				}
			})
		})
	}
}
