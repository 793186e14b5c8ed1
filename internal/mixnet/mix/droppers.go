package mix

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// An entry or a middle tests each mix of the next layer with its own probes, and names those that lose them in its
// status. Probes cannot show who lost a packet, so the result excludes no mix. See journal/dropper-bypass.md.
const (
	// Screening passes through the next layer once in screeningSlots, with at least minScreeningCount per slot.
	screeningSlots, minScreeningCount = 5, 3
	// A mix with a score of 1 gets firstFollowUpCount more probes per slot, and one with more gets followUpCount.
	firstFollowUpCount, followUpCount = 4, 5
	// A loss adds 1 to the score and an answer subtracts answerWeight, so the score rises only above a loss of
	// two-thirds. If a third of the exits are faulty, an honest middle reaches dropperScore after 1 of 20,000 first
	// losses.
	answerWeight, dropperScore = 2, 10
	// At most one in dropperShareDivisor mixes of a layer is named. More losses have their cause elsewhere.
	dropperShareDivisor = 3
)

type dropScore struct {
	linkKey      chain.Key
	score        int
	screenedSlot uint64
}

// dropScores decides which mixes of the next layer drop payload packets or their replies.
type dropScores struct {
	byID     chain.ValidatorTable[dropScore]
	droppers chain.Bitmap
}

// updateDroppers adds the members of layer whose score has reached dropperScore, and removes those whose score is 0. A
// score outlasts an exclusion, which a mix can cause itself.
func (s *dropScores) updateDroppers(roster *chain.Roster, layer int) {
	s.droppers = s.droppers.Intersect(roster.GetLayerSet(layer))
	maxCount := len(roster.Layer(layer)) / dropperShareDivisor
	for _, id := range roster.Layer(layer) {
		state := s.byID.Get(id)
		if linkKey := roster.Members[id].LinkKey; state.linkKey != linkKey {
			*state = dropScore{linkKey: linkKey}
		}
		switch count := s.droppers.Count(); {
		case state.score == 0 || count > maxCount: // A roster change can shrink the layer.
			s.droppers.Clear(id)
		case state.score == dropperScore && count < maxCount:
			s.droppers.Set(id)
		}
	}
}

func (s *dropScore) recordOutcome(isAnswered bool) {
	if isAnswered {
		s.score = max(s.score-answerWeight, 0)
	} else {
		s.score = min(s.score+1, dropperScore)
	}
}

func getScreeningCount(mixCount int) int {
	return min(mixCount, max(minScreeningCount, (mixCount+screeningSlots-1)/screeningSlots))
}

// planTargets returns one of the shuffled hops for each probe of slot.
func (s *dropScores) planTargets(hops []chain.ValidatorID, slot uint64) []chain.ValidatorID {
	byAge := slices.SortedStableFunc(slices.Values(hops), func(a, b chain.ValidatorID) int {
		return cmp.Compare(s.byID.Get(a).screenedSlot, s.byID.Get(b).screenedSlot)
	})
	targets := byAge[:getScreeningCount(len(hops))]
	for _, id := range targets {
		s.byID.Get(id).screenedSlot = slot
	}
	getScore := func(id chain.ValidatorID) int { return s.byID.Get(id).score }
	undecided := slices.DeleteFunc(slices.Clone(hops), func(id chain.ValidatorID) bool {
		return getScore(id) == 0 || getScore(id) == dropperScore
	})
	slices.SortStableFunc(undecided, func(a, b chain.ValidatorID) int { return cmp.Compare(getScore(b), getScore(a)) })
	for _, id := range undecided[:min(len(undecided), (len(hops)+2)/3)] {
		count := followUpCount
		if getScore(id) == 1 {
			count = firstFollowUpCount
		}
		targets = append(targets, slices.Repeat([]chain.ValidatorID{id}, count)...)
	}
	return targets
}

func listShuffled(members chain.Bitmap, random *rand.Rand) []chain.ValidatorID {
	ids := slices.Collect(members.All())
	random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}
