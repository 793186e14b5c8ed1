package tendermint

import (
	"cmp"
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// Tally is the stake-weighted vote accounting of one height. It merges single
// votes and aggregates, which may overlap, and reports each Threshold once.
//
// Memory is bounded whatever less than a third of stake sends: values are
// recorded only up to one round past the highest round that an honest validator
// is known to have reached, and each validator can introduce one value per
// round and vote type.
type Tally struct {
	stakes     []uint64
	totalStake uint64

	// positions holds each validator's furthest known position, and
	// stakeByPosition is its histogram.
	positions       []position
	stakeByPosition map[position]uint64
	skipRound       Round
	quorumPosition  position

	currentRound Round
	ballots      map[ballotKey]*ballot
}

// position orders (round, step) pairs. The zero value is (0, StepPropose).
type position int64

const stepsPerRound = 3

func makePosition(round Round, step Step) position {
	return position(round)*stepsPerRound + position(step)
}

func (p position) getRound() Round { return Round(p / stepsPerRound) }
func (p position) getStep() Step   { return Step(p % stepsPerRound) }

type ballotKey struct {
	voteType VoteType
	round    Round
}

// ballot holds the votes of one type in one round.
type ballot struct {
	voters  voterSet
	byValue map[ValueID]*voterSet
}

// voterSet is a set of validators and the sum of their stakes. The zero value is empty.
type voterSet struct {
	words []uint64
	stake uint64
}

func (s *voterSet) contains(validator int) bool {
	return validator/64 < len(s.words) && s.words[validator/64]>>(validator%64)&1 == 1
}

func (s *voterSet) add(validator int, stake uint64) {
	if s.contains(validator) {
		return
	}
	for len(s.words) <= validator/64 {
		s.words = append(s.words, 0)
	}
	s.words[validator/64] |= 1 << (validator % 64)
	s.stake += stake
}

// NewTally returns an empty tally. stakes is indexed by validator, is retained,
// and must sum to less than 2^64.
func NewTally(stakes []uint64) *Tally {
	tally := &Tally{
		stakes:    stakes,
		positions: make([]position, len(stakes)),
		ballots:   make(map[ballotKey]*ballot),
	}
	for _, stake := range stakes {
		tally.totalStake += stake
	}
	tally.stakeByPosition = map[position]uint64{0: tally.totalStake}
	return tally
}

// exceedsThirds reports whether stake is more than numerator/3 of the total.
func (t *Tally) exceedsThirds(stake, numerator uint64) bool {
	high, low := bits.Mul64(t.totalStake, numerator)
	limit, _ := bits.Div64(high, low, 3)
	return stake > limit
}

// SetCurrentRound tells the tally the round that the local machine has entered.
func (t *Tally) SetCurrentRound(round Round) { t.currentRound = max(t.currentRound, round) }

// AddAggregate records the verified votes of validators for one value and
// returns the thresholds that they complete. Unknown validators are ignored. An
// equivocating validator counts for each recorded value that it voted for.
func (t *Tally) AddAggregate(voteType VoteType, round Round, value ValueID, validators iter.Seq[int]) []Threshold {
	if round < 0 || (voteType != Prevote && voteType != Precommit) {
		return nil
	}
	var signers []int
	for validator := range validators {
		if t.isMember(validator) {
			signers = append(signers, validator)
			t.advancePosition(validator, makePosition(round, Step(voteType)))
		}
	}
	thresholds := t.collectProgressThresholds()
	if t.recordValue(ballotKey{voteType, round}, value, signers) {
		// The value comes first, so that the machine schedules no needless timeout.
		quorum := Threshold{Kind: QuorumForValue, VoteType: voteType, Round: round, Value: value}
		thresholds = slices.Insert(thresholds, 0, quorum)
	}
	return thresholds
}

// AddProgress records that validator has reached step of round and returns the
// thresholds that this completes. The claim needs authentication but no
// signature, since it counts only towards QuorumForAny and SkipRound.
func (t *Tally) AddProgress(round Round, step Step, validator int) []Threshold {
	if round < 0 || step > StepPrecommit || !t.isMember(validator) {
		return nil
	}
	t.advancePosition(validator, makePosition(round, step))
	return t.collectProgressThresholds()
}

func (t *Tally) isMember(validator int) bool {
	return validator >= 0 && validator < len(t.stakes) && t.stakes[validator] > 0
}

func (t *Tally) advancePosition(validator int, reached position) {
	previous := t.positions[validator]
	if reached <= previous {
		return
	}
	t.positions[validator] = reached
	t.stakeByPosition[reached] += t.stakes[validator]
	t.stakeByPosition[previous] -= t.stakes[validator]
	if t.stakeByPosition[previous] == 0 {
		delete(t.stakeByPosition, previous)
	}
}

// collectProgressThresholds counts a validator in every position up to its
// furthest one. The paper counts only votes of the round itself and relies on
// gossip to deliver them all. This form needs only each validator's latest
// vote, which is all that survives a power loss of the whole network.
func (t *Tally) collectProgressThresholds() []Threshold {
	var thresholds []Threshold
	var stake uint64
	descending := slices.SortedFunc(maps.Keys(t.stakeByPosition), func(a, b position) int { return cmp.Compare(b, a) })
	for _, reached := range descending {
		stake += t.stakeByPosition[reached]
		if t.exceedsThirds(stake, 1) && reached.getRound() > t.skipRound {
			t.skipRound = reached.getRound()
			thresholds = append(thresholds, Threshold{Kind: SkipRound, Round: t.skipRound})
		}
		if t.exceedsThirds(stake, 2) && reached > t.quorumPosition {
			t.quorumPosition = reached
			if step := reached.getStep(); step != StepPropose {
				thresholds = append(thresholds, Threshold{Kind: QuorumForAny, VoteType: VoteType(step), Round: reached.getRound()})
			}
		}
	}
	return thresholds
}

// recordValue reports whether signers complete the quorum for value.
func (t *Tally) recordValue(key ballotKey, value ValueID, signers []int) bool {
	if len(signers) == 0 || key.round-1 > max(t.currentRound, t.skipRound) {
		return false
	}
	votes := t.ballots[key]
	if votes == nil {
		votes = &ballot{byValue: make(map[ValueID]*voterSet)}
		t.ballots[key] = votes
	}
	previousStake := votes.voters.stake
	var aggregate voterSet
	for _, validator := range signers {
		votes.voters.add(validator, t.stakes[validator])
		aggregate.add(validator, t.stakes[validator])
	}
	supporters := votes.byValue[value]
	if supporters == nil {
		if votes.voters.stake == previousStake && !t.exceedsThirds(aggregate.stake, 1) {
			return false
		}
		supporters = new(voterSet)
		votes.byValue[value] = supporters
	}
	hadQuorum := t.exceedsThirds(supporters.stake, 2)
	for _, validator := range signers {
		supporters.add(validator, t.stakes[validator])
	}
	return !hadQuorum && t.exceedsThirds(supporters.stake, 2)
}
