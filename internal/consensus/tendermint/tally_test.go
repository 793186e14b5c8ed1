package tendermint

import (
	"math"
	"slices"
	"testing"
)

func addVote(tally *Tally, voteType VoteType, round Round, value ValueID, validator int) []Threshold {
	return tally.AddAggregate(voteType, round, value, slices.Values([]int{validator}))
}

func requireThresholds(t *testing.T, actual []Threshold, expected ...Threshold) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("thresholds are %+v, expected %+v", actual, expected)
	}
}

func TestExactlyTwoThirdsIsNoQuorum(t *testing.T) {
	for _, unit := range []uint64{1, math.MaxUint64 / 6} {
		tally := NewTally([]uint64{3 * unit, unit, 0, unit, unit})
		requireThresholds(t, tally.AddAggregate(Prevote, 0, valueA, slices.Values([]int{0, 1, 2, 9, -1})))
		requireThresholds(t, addVote(tally, Prevote, 0, valueA, 1))
		requireThresholds(t, tally.AddAggregate(Prevote, 0, valueA, slices.Values([]int{1, 3})),
			makeQuorum(Prevote, 0, valueA), Threshold{Kind: QuorumForAny, VoteType: Prevote})
		requireThresholds(t, addVote(tally, Prevote, 0, valueA, 4))
	}
}

func TestLaterVotesCountTowardsAnyQuorum(t *testing.T) {
	tally := NewTally([]uint64{1, 1, 1, 1})
	requireThresholds(t, addVote(tally, Prevote, 5, NilValue, 0))
	requireThresholds(t, addVote(tally, Precommit, 0, valueA, 1))
	requireThresholds(t, tally.AddProgress(0, StepPrecommit, 2), Threshold{Kind: QuorumForAny, VoteType: Precommit})
	requireThresholds(t, tally.AddProgress(3, StepPropose, 3), Threshold{Kind: SkipRound, Round: 3})
}

func TestEquivocatorCountsInQuorumCertificate(t *testing.T) {
	tally := NewTally([]uint64{1, 1, 1, 1})
	addVote(tally, Precommit, 0, valueB, 0)
	requireThresholds(t, tally.AddAggregate(Precommit, 0, valueA, slices.Values([]int{0, 1, 2})),
		makeQuorum(Precommit, 0, valueA), Threshold{Kind: QuorumForAny, VoteType: Precommit})
}

func TestCertificateOfDistantRoundIsRecorded(t *testing.T) {
	thresholds := NewTally([]uint64{1, 1, 1, 1}).AddAggregate(Precommit, 900, valueA, slices.Values([]int{0, 1, 2}))
	if len(thresholds) == 0 || thresholds[0] != makeQuorum(Precommit, 900, valueA) {
		t.Fatalf("thresholds are %+v, expected the quorum first", thresholds)
	}
}

func TestFloodFromOneValidatorUsesBoundedMemory(t *testing.T) {
	tally := NewTally([]uint64{1, 1, 1, 1})
	for index := range 1000 {
		requireThresholds(t, addVote(tally, Prevote, Round(index), valueA, 0))
		requireThresholds(t, addVote(tally, Prevote, 0, ValueID{byte(index), byte(index >> 8)}, 0))
	}
	requireThresholds(t, addVote(tally, Precommit, math.MaxInt32, valueA, 0))
	if len(tally.ballots) != 2 || len(tally.ballots[ballotKey{Prevote, 0}].byValue) != 1 || len(tally.stakeByPosition) != 2 {
		t.Fatalf("tally holds %d ballots and %d positions, expected 2 and 2", len(tally.ballots), len(tally.stakeByPosition))
	}
}
