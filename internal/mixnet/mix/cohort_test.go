package mix

import (
	"fmt"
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
	cohortSlot  = 2
	cohortStart = cohortSlot * slotLength
	// cohortUploadTime is what each cohort's bundles take of an exit's uplink.
	cohortUploadTime = 150 * millisecond
)

func startCohortNetwork(t *testing.T, cohortCount int) *testNetwork {
	return startNetwork(t, 12, chain.ScheduleSlotted, func(parameters *chain.Parameters) { parameters.CohortCount = cohortCount })
}

func (n *testNetwork) buildCohortEnvelope(slot uint32, cohort chain.Cohort) *onion.Envelope {
	drawn := n.buildEnvelope(slot, middleID, exitID).Route
	drawn.Cohort = cohort
	envelope, err := onion.NewEnvelope(drawn, route.NewSource())
	if err != nil {
		n.t.Fatal(err)
	}
	return envelope
}

func (n *testNetwork) connectCohortPhones(cohortCount int) (phones []*testPhone) {
	for range cohortCount {
		phones = append(phones, n.connectPhone(entryID))
	}
	return phones
}

// sendCohortRequests sends a request for slot from each phone, whose index is that of its cohort.
func (n *testNetwork) sendCohortRequests(slot uint32, phones []*testPhone) (keys []*onion.ReplyKeys) {
	n.advanceTo(time.Duration(slot)*slotLength - 3*time.Second)
	for index, phone := range phones {
		phone.takeFrames()
		envelope := n.buildCohortEnvelope(slot, chain.NewCohort(index, len(phones)))
		keys = append(keys, phone.sendEnvelope(message.UplinkPayload, envelope, requestBody))
	}
	return keys
}

// delayBundles gives the exits a slow uplink, and delays the bundles of otherExitID by lateness more.
func (n *testNetwork) delayBundles(lateness time.Duration) {
	n.update(func() {
		n.getExtraDelay = func(sent sentMessage) (delay time.Duration) {
			replies, isReplies := sent.content.(message.Replies)
			if isReplies && sent.from%chain.LayerCount == exitID {
				delay = time.Duration(replies.Label.Cohort.GetIndex()) * cohortUploadTime
			}
			if isReplies && sent.from == otherExitID {
				delay += lateness
			}
			return delay
		}
	})
}

func TestCohortsLeaveAndReturnInTurnAndShareOneHandoff(t *testing.T) {
	const cohortCount, commitOffset = 16, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		network := startCohortNetwork(t, cohortCount)
		network.delayBundles(0)
		phones, idle := network.connectCohortPhones(cohortCount), network.connectPhone(entryID)
		keys := network.sendCohortRequests(cohortSlot, phones)
		network.advanceTo(cohortStart - millisecond)
		if count := len(network.getMixer(exitID).TakeRequests(time.Now())); count > 0 {
			t.Errorf("%d requests are available to a block of the slot before, expected 0", count)
		}
		network.advanceTo(cohortStart + 3*hopDelay + 3*linkDelay)
		if count := len(network.getMixer(exitID).TakeRequests(time.Now())); count != cohortCount {
			t.Errorf("the hand-off has %d requests, expected %d", count, cohortCount)
		}
		idle.takeFrames()
		network.advanceTo(cohortStart + commitOffset)
		for _, phone := range phones {
			phone.takeFrames()
		}
		network.update(func() { network.parityCount = 0 })
		network.commitBlock()
		network.advanceTo(cohortStart + 7*time.Second)
		for index, sent := range listSent[message.Packet](network, entryID) {
			boundary := cohortStart - time.Duration(cohortCount-1-index)*170*millisecond
			expectWithin(t, "a departure", sent.departure, boundary+hopDelay, 34*millisecond)
			frames := phones[index].takeFrames()
			if len(frames) != 1 || !hasAnswer(frames, keys[index]) {
				t.Fatalf("cohort %d got %d frames, expected one with its answer", index, len(frames))
			}
			expected := cohortStart + commitOffset + 2*linkDelay + time.Duration(index)*cohortUploadTime
			expectWithin(t, "a frame", frames[0].at, expected, pacedFrameMargin)
		}
		network.update(func() {
			if expected := 2 * 4 * 4 * parityCohortCount; network.parityCount != expected {
				t.Errorf("%d bundles have parity, expected %d", network.parityCount, expected)
			}
		})
		if count := len(idle.takeFrames()); count != 1 {
			t.Errorf("a phone without a packet got %d frames, expected 1", count)
		}
	})
}

func TestEarlyCohortsLeaveOnAGridAndAcceptNoLaterFrame(t *testing.T) {
	genesis := &chain.Genesis{Time: time.Unix(0, 0), Parameters: chain.GetDefaultParameters("")}
	for cohort, expectedCount := range map[chain.Cohort]int{0: 99, chain.NewCohort(3, 4): 99, chain.NewCohort(2, 4): 3} {
		label, departures := onion.Label{Slot: 1, IsBatched: true, Cohort: cohort}, make(map[time.Time]bool)
		for delay := millisecond; delay < 100*millisecond; delay += millisecond {
			end := genesis.GetSlotStart(1).Add(delay - cohort.GetOffset(slotLength))
			departure, isInTime := GetEntryDeparture(genesis, label, end, delay)
			if _, acceptsLater := GetEntryDeparture(genesis, label, end.Add(1), delay); !isInTime || acceptsLater || departure.Before(end) {
				t.Fatalf("cohort %d, delay %v: isInTime is %t, acceptsLater %t, and it leaves %v after its delay", cohort, delay, isInTime, acceptsLater, departure.Sub(end))
			}
			departures[departure] = true
		}
		if len(departures) != expectedCount {
			t.Errorf("cohort %d has %d times of departure, expected %d", cohort, len(departures), expectedCount)
		}
	}
}

func TestOneLateExitAddsLessThanHalfASecondToAllCohortsTogether(t *testing.T) {
	const cohortCount, warmUpSlots, slotCount = 16, 4, 6
	for _, lateness := range []time.Duration{400 * millisecond, 1400 * millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			network := startCohortNetwork(t, cohortCount)
			network.delayBundles(lateness)
			phones, added := network.connectCohortPhones(cohortCount), time.Duration(0)
			for index := range warmUpSlots + slotCount {
				slot := uint32(cohortSlot + index)
				keys, commitAt := network.sendCohortRequests(slot, phones), time.Duration(slot)*slotLength+2*time.Second
				network.advanceTo(commitAt)
				network.commitBlock()
				network.advanceTo(commitAt + 4900*millisecond)
				frames := phones[cohortCount-1].takeFrames()
				if !hasAnswer(frames, keys[cohortCount-1]) {
					t.Fatalf("lateness %v: the last cohort has no answer in slot %d", lateness, slot)
				}
				if index >= warmUpSlots {
					added += (frames[len(frames)-1].at - commitAt - 2*linkDelay - (cohortCount-1)*cohortUploadTime) / slotCount
				}
			}
			if added > 500*millisecond {
				t.Errorf("lateness %v delays the last cohort by %v on average, expected at most 0.5 s", lateness, added)
			}
		})
	}
}

// The entry is faulty, and gives the middle the packet of the last of four cohorts.
func TestEntryCannotMoveAPacketOutOfItsCohort(t *testing.T) {
	last := chain.NewCohort(3, 4)
	for name, row := range map[string]struct {
		sealed, claimed chain.Cohort
		earliness       time.Duration
		expected        dropReason
	}{
		"control":               {last, last, 0, ""},
		"another label":         {last, chain.NewCohort(0, 4), 0, dropUnwrap},
		"another cohort's time": {last, last, 510 * millisecond, dropSlotOutsideWindow},
		"withheld split":        {chain.NewCohort(1, 2), chain.NewCohort(1, 2), 0, dropCohort},
		"withheld merge":        {chain.NewCohort(7, 8), chain.NewCohort(7, 8), 0, dropCohort},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startCohortNetwork(t, 4)
				network.advanceTo(cohortStart - row.earliness)
				envelope := network.buildCohortEnvelope(cohortSlot, row.sealed)
				packet := message.Packet{Label: envelope.Route.Label, Data: envelope.Seal(requestBody)}
				packet.Label.Cohort = row.claimed
				network.getMixer(middleID).HandleMessage(entryID, packet.Encode())
				time.Sleep(time.Second)
				if isForwarded := len(listSent[message.Packet](network, middleID)) > 0; isForwarded != (row.expected == "") {
					t.Fatalf("isForwarded is %t, expected the drop reason %q", isForwarded, row.expected)
				}
				if row.expected != "" {
					network.expectDrops(middleID, row.expected, 1)
				}
			})
		})
	}
}

func TestRestartAdmitsNoReplayOfAnEarlyCohort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startCohortNetwork(t, 16)
		// The restarted middle would also drop a later cohort's packet that is in flight.
		network.update(func() {
			network.isBlocked = func(sent sentMessage) bool {
				packet, isPacket := sent.content.(message.Packet)
				return isPacket && packet.Label.Cohort.GetIndex() > 0
			}
		})
		network.sendCohortRequests(cohortSlot, network.connectCohortPhones(16))
		network.advanceTo(cohortStart - 2*time.Second)
		network.startMixer(middleID)
		network.getMixer(middleID).HandleMessage(entryID, listSent[message.Packet](network, entryID)[0].data)
		time.Sleep(10 * millisecond)
		network.expectDrops(middleID, dropSlotBeforeStart, 1)
	})
}

// One layer has begun the slot with another number of cohorts than the packets have.
func TestHopsWithDifferentCohortCountsReturnEveryReply(t *testing.T) {
	for _, count := range []int{1, 2, 16} {
		for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
			t.Run(fmt.Sprint(count, " cohorts in layer ", layer), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					network := startCohortNetwork(t, 4)
					network.delayBundles(0)
					network.advanceTo(cohortStart - 4*time.Second)
					for _, id := range network.Directory.Roster.Layer(layer) {
						network.beginSlotWithCohortCount(id, count)
					}
					phones := network.connectCohortPhones(4)
					keys := network.sendCohortRequests(cohortSlot, phones)
					network.advanceTo(cohortStart + 2*time.Second)
					network.commitBlock()
					network.advanceTo(cohortStart + 2200*millisecond + 15*cohortUploadTime)
					if lostCount := countUnanswered(phones, keys); lostCount > 0 {
						t.Errorf("%d of 4 cohorts have no answer", lostCount)
					}
				})
			})
		}
	}
}

// beginSlotWithCohortCount makes mix id create the batches of cohortSlot while its parameters have count cohorts.
func (n *testNetwork) beginSlotWithCohortCount(id chain.ValidatorID, count int) {
	state, directory, parameters := n.buildChainState(id), *n.Directory, *n.Directory.Roster.Parameters
	protocol := directory.Roster.Protocol
	parameters.CohortCount, protocol.Parameters = count, &parameters
	var err error
	if directory.Roster, err = chain.NewRoster(1, slices.Clone(directory.Roster.Members), protocol); err != nil {
		n.t.Fatal(err)
	}
	state.Directory = &directory
	mixer := n.getMixer(id)
	mixer.SetChainState(state)
	synctest.Wait()
	mixer.getSlotState(cohortSlot)
	mixer.SetChainState(n.buildChainState(id))
}

func TestProbesOfAllCohortsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startProbingNetwork(t, 12, func(parameters *chain.Parameters) { parameters.CohortCount = 16 })
		network.runUnframedSlots(8, chain.Bitmap{})
		var leaves uint64
		for id := range network.Directory.Live.All() {
			for _, sent := range listSent[message.Packet](network, id) {
				leaves |= sent.content.(message.Packet).Label.Cohort.GetLeaves()
			}
			if statistics := network.getMixer(id).GetStatistics(); statistics.Loops.FailureRatio > 0 || len(statistics.Drops) > 0 {
				t.Errorf("mix %d has the failure ratio %v and the drops %v", id, statistics.Loops.FailureRatio, statistics.Drops)
			}
		}
		if ^leaves != 0 {
			t.Errorf("the probes cover the leaves %#x, expected all", leaves)
		}
	})
}

func TestCensusReportsTheQuietestHourOfTheLastDay(t *testing.T) {
	var census phoneCensus
	for hour := range time.Duration(40) {
		peak, expected := 1000, 1000
		if hour == 3 {
			peak = 400
		}
		if hour > 3 && hour <= 3+censusHourCount {
			expected = 400
		}
		census.recordCount(hour*time.Hour, peak)
		if count := census.recordCount(hour*time.Hour+time.Minute, 0); count != expected {
			t.Fatalf("the count is %d in hour %d, expected %d", count, hour, expected)
		}
	}
}
