package mix

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// An entry or a middle tests each mix of the next layer with its own probes, and bypasses those that lose them: their
// packets go to their alternatives. Probes cannot show who lost a packet, so the result is reported to nobody and
// excludes no mix. See journal/dropper-bypass.md.
const (
	// Screening passes through the next layer once in screeningSlots, with at least minScreeningCount per slot.
	screeningSlots, minScreeningCount = 5, 3
	// A mix with a score of 1 gets firstFollowUpCount more probes per slot, and one with more gets followUpCount.
	firstFollowUpCount, followUpCount = 4, 5
	// A loss adds 1 to the score and an answer subtracts answerWeight, so the score rises only above a loss of
	// two-thirds. If a third of the exits are faulty, an honest middle reaches dropperScore after 1 of 20,000 first
	// losses.
	answerWeight, dropperScore = 2, 10
	// probationScore is where a mix starts when its bypass ends.
	probationScore = 5
	// A bypassed mix gets only probes, and could answer just those. So a bypass has a minimum length, which doubles
	// with each repetition. Faulty mixes therefore cannot time one for the slots in which they are the alternatives.
	minBypassSlots, maxBypassSlots = 18, 360
	// At most one in bypassShareDivisor mixes of a layer is bypassed, which bounds what faulty mixes can redirect.
	bypassShareDivisor = 3
)

type dropScore struct {
	linkKey      chain.Key
	score        int
	screenedSlot uint64
	// The last bypass had a minimum length of bypassSlots, which is 0 after the probation. endSlot is its earliest end,
	// or its actual end once that has passed.
	bypassSlots, endSlot uint64
}

// dropScores decides which mixes of the next layer drop payload packets or their replies.
type dropScores struct {
	byID     chain.ValidatorTable[dropScore]
	bypassed chain.Bitmap
}

// updateBypassed starts and ends the bypasses of the members of layer, as of slot. A score outlasts an exclusion, which
// a mix can cause itself.
func (s *dropScores) updateBypassed(roster *chain.Roster, layer int, tested chain.Bitmap, slot uint64) {
	members := roster.Layer(layer)
	maxBypassCount := len(members) / bypassShareDivisor
	s.bypassed = s.bypassed.Intersect(roster.GetLayerSet(layer))
	for _, id := range members {
		state := s.byID.Get(id)
		if linkKey := roster.Members[id].LinkKey; state.linkKey != linkKey {
			*state = dropScore{linkKey: linkKey}
			s.bypassed.Clear(id)
		}
		switch {
		case s.bypassed.Has(id):
			hasExpired := slot >= state.endSlot && (state.score == 0 || !tested.Has(id))
			if hasExpired || s.bypassed.Count() > maxBypassCount { // A roster change can shrink the layer.
				s.bypassed.Clear(id)
				state.score, state.endSlot = probationScore, slot
			}
		case state.score >= dropperScore && s.bypassed.Count() < maxBypassCount:
			s.bypassed.Set(id)
			state.bypassSlots = min(max(2*state.bypassSlots, minBypassSlots), maxBypassSlots)
			state.endSlot = slot + state.bypassSlots
		case state.score == 0 && slot > state.endSlot+state.bypassSlots:
			state.bypassSlots = 0
		}
	}
}

// listBypassed returns the droppers whose packets go to alternatives. Without those, droppers are only reported.
func (m *Mixer) listBypassed() chain.Bitmap {
	if m.state == nil || !m.getParameters().AlternativeMixes {
		return chain.Bitmap{}
	}
	return m.prober.scores.bypassed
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
