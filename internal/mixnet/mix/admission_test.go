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

func TestEntryAdmitsThePhonesThatFit(t *testing.T) {
	// These are over twice the costs of a datagram on the reference machine.
	slowCosts := DatagramCosts{Sending: 30 * time.Microsecond, Handling: 20 * time.Microsecond}
	for name, test := range map[string]struct {
		phoneCount, cohortCount int
		costs                   DatagramCosts
		expectedShare           chain.Share
	}{
		"a million phones, with a failed entry's cohort": {13_300, 16, slowCosts, chain.Share{}},
		"a backup of 300,000 phones":                     {5_700, 4, slowCosts, chain.Share{}},
		"twice the uplink":                               {29_000, 16, slowCosts, chain.Share{Depth: 5, GroupCount: 14}},
		"twice the CPU":                                  {1_660, 1, DatagramCosts{Sending: time.Millisecond}, chain.Share{Depth: 5, GroupCount: 16}},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := startNetwork(t, 3, chain.ScheduleSlotted, func(parameters *chain.Parameters) { parameters.CohortCount = test.cohortCount })
			config := n.getMixer(entryID).config
			config.GetDatagramCosts = func() DatagramCosts { return test.costs }
			entry := New(config)
			entry.SetChainState(n.buildChainState(entryID))
			if load := entry.GetLoad(test.phoneCount); load.Share != test.expectedShare {
				t.Errorf("%s: the load is %+v, expected the share %+v", name, load, test.expectedShare)
			}
		})
	}
}

func TestEntryAdmitsWhatMostOfTheLaterLayersCarry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetCount = 8000
		n := startNetwork(t, 9, chain.ScheduleSlotted, nil)
		floor := computeTotalQuota(minReportedUplink, &n.Genesis.Parameters) * quotaPercent / 100
		for index, step := range []struct {
			from             chain.ValidatorID
			packetCount      uint16
			expectedCapacity int
		}{{middleID, 1, 0}, {exitID, 1, 0}, {middleID + 3, packetCount, packetCount * quotaPercent / 100}, {exitID + 3, 1, floor}} {
			n.advanceTo(time.Duration(index+1) * n.Genesis.Parameters.BlockInterval)
			n.getMixer(entryID).HandleMessage(step.from, message.Capacity{PacketCount: step.packetCount}.Encode())
			time.Sleep(n.Genesis.Parameters.BlockInterval - millisecond)
			if admission := n.getMixer(entryID).GetStatistics().Admission; admission.MixCapacity != step.expectedCapacity {
				t.Fatalf("the admission is %+v after %+v", admission, step)
			}
		}
	})
}

// startLoadedNetwork returns a network with uplinks of 0.5 Mbit/s, on which a reply takes 6 ms.
func startLoadedNetwork(t *testing.T, cohortCount int) *testNetwork {
	n := startNetwork(t, 3, chain.ScheduleSlotted, func(parameters *chain.Parameters) { parameters.CohortCount = cohortCount })
	n.uplink = 0.5e6
	for id := range chain.ValidatorID(3) {
		n.startMixer(id)
	}
	return n
}

// sendInCohorts connects phoneCount phones, which send a request for slot.
func (n *testNetwork) sendInCohorts(phoneCount int, slot uint32) (phones []*testPhone, keys []*onion.ReplyKeys) {
	source, view, cohortCount := route.NewSource(), n.Directory.GetView(), n.Genesis.Parameters.GetCohortCount()
	for index := range phoneCount {
		label := onion.Label{Slot: slot, IsBatched: true, Cohort: chain.NewCohort(index%cohortCount, cohortCount)}
		envelope, err := onion.NewEnvelope(source.DrawDelays(&view, label, middleID, exitID), source)
		if err != nil {
			n.t.Fatal(err)
		}
		phones = append(phones, n.connectPhone(entryID))
		keys = append(keys, phones[index].sendEnvelope(message.UplinkPayload, envelope, requestBody))
	}
	return phones, keys
}

func TestMixesReportTheirCapacityOnlyAboveHalfOfIt(t *testing.T) {
	for phoneCount, expectedCount := range map[int]int{200: 0, 340: 1} {
		synctest.Test(t, func(t *testing.T) {
			n := startLoadedNetwork(t, 1)
			n.advanceTo(19 * time.Second)
			n.sendInCohorts(phoneCount, 2)
			n.advanceTo(31 * time.Second)
			for _, id := range []chain.ValidatorID{middleID, exitID} {
				if count := len(listSent[message.Capacity](n, id)); count != expectedCount {
					t.Errorf("validator %d sent %d reports after %d packets, expected %d", id, count, phoneCount, expectedCount)
				}
			}
		})
	}
}

func TestLoadedEntrySendsTheRepliesAheadOfALateCommit(t *testing.T) {
	const commitAt = 25 * time.Second
	// The whole frames of 320 phones take 2.6 s.
	for phoneCount, isEarly := range map[int]bool{96: false, 320: true} {
		synctest.Test(t, func(t *testing.T) {
			n := startLoadedNetwork(t, 16)
			n.advanceTo(13 * time.Second)
			n.commitBlock()
			n.advanceTo(17 * time.Second)
			phones, keys := n.sendInCohorts(phoneCount, 2)
			n.advanceTo(22 * time.Second)
			for id := range chain.ValidatorID(3) {
				n.getMixer(id).SetExecution(chain.Header{Height: 2, Slot: 2}, answerAll)
			}
			n.advanceTo(commitAt)
			n.commitBlock()
			n.advanceTo(29 * time.Second)
			for index, phone := range phones {
				frames := phone.takeFrames()
				last := frames[len(frames)-1]
				if !hasAnswer(frames, keys[index]) || !last.IsSlotFrame() || last.Proof.Header.Height != 2 || last.Tag != 1 {
					t.Fatalf("phone %d of %d got %+v, expected its answer and the header", index, phoneCount, frames)
				}
				if last.FollowsReply != isEarly || isEarly && last.at > commitAt+1600*millisecond {
					t.Fatalf("phone %d of %d got its beacon at %v, with FollowsReply %v", index, phoneCount, last.at, last.FollowsReply)
				}
			}
		})
	}
}

func TestTurnsAndTheirHeadersFillTheCapacity(t *testing.T) {
	const depth, capacity, extraCost, slotCount = 8, 10_000, 0.2, 200
	for _, demand := range []int{10_500, 14_000, 20_000, 50_000} {
		share := chain.Share{Depth: depth, GroupCount: uint8(computeTurnCapacity(demand, capacity, extraCost) << depth / demand)}
		var cost float64
		for phone := range uint64(demand) {
			for slot := uint64(1); slot <= slotCount && phone%50 == 0; slot++ {
				if seed := phone * 0x9e3779b97f4a7c15; share.Admits(seed, slot) {
					if cost += 50; !share.Admits(seed, slot-1) {
						cost += 50 * extraCost
					}
				}
			}
		}
		if used := cost / slotCount / capacity; used < 0.97 || used > 1.01 {
			t.Errorf("%d phones use %.3f of the capacity, expected about 1", demand, used)
		}
	}
}
