package mix

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// A lost probe implicates two mixes. Follow-up probes, each with another second mix, then run a sequential test of
// each.
const (
	// Screening passes through every mix of the other layers once in screeningSlots, with at least minScreeningCount
	// per slot.
	screeningSlots, minScreeningCount = 5, 3
	// A mix with one loss gets firstFollowUpCount probes, and one with more gets followUpCount per slot.
	firstFollowUpCount, followUpCount = 4, 5
	// A loss adds 1 to the score and an answer subtracts answerWeight, so the score rises only above a loss of
	// two-thirds. If a third of the second mixes are faulty, an honest one reaches dropperScore after 1 of 20,000 first
	// losses.
	answerWeight, dropperScore = 2, 10
	// probationScore is where a former dropper starts.
	probationScore = 5
	// An excluded mix cannot be probed, so it returns after a time, which doubles if it still drops.
	minDropperSlots, maxDropperSlots = 18, 360
)

type dropScore struct {
	linkKey chain.Key
	score   int
	// The mix counts as a dropper before excludedUntil. excludedSlots is the length of that period, or 0 after its
	// probation.
	excludedUntil, excludedSlots uint64
}

// dropScores decides which mixes drop payload packets or their replies, from this validator's probes alone.
type dropScores struct {
	byID chain.ValidatorTable[dropScore]
	// unscreened holds, by layer, the mixes that the current pass has not reached.
	unscreened [chain.LayerCount + 1][]chain.ValidatorID
}

// update counts the finished probes and returns the droppers as of slot. They are at most a third of a layer, since
// no more can be excluded.
func (s *dropScores) update(
	roster *chain.Roster, usable chain.Bitmap, finished []*probe, slot uint64,
) (droppers chain.Bitmap) {
	// If every probe is lost, the cause is this validator or the whole network.
	if slices.ContainsFunc(finished, func(p *probe) bool { return p.outcome == probeAnswered }) {
		for _, p := range finished {
			for _, id := range p.targets {
				s.byID.Get(id).recordOutcome(p.outcome == probeAnswered)
			}
		}
	}
	for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
		members, dropperCount := roster.Layer(layer), 0
		for _, id := range members {
			state := s.byID.Get(id)
			if linkKey := roster.Members[id].LinkKey; state.linkKey != linkKey {
				*state = dropScore{linkKey: linkKey}
			}
			if slot < state.excludedUntil {
				droppers.Set(id)
				dropperCount++
			}
		}
		for _, id := range members {
			switch state := s.byID.Get(id); {
			case !usable.Has(id) || droppers.Has(id):
				state.score = min(int(state.excludedSlots), probationScore)
			case state.score >= dropperScore && dropperCount < len(members)/3:
				state.excludedSlots = min(max(2*state.excludedSlots, minDropperSlots), maxDropperSlots)
				state.excludedUntil = slot + state.excludedSlots
				droppers.Set(id)
				dropperCount++
			case state.score == 0 && slot > state.excludedUntil+state.excludedSlots:
				state.excludedSlots = 0
			}
		}
	}
	return droppers
}

func (s *dropScore) recordOutcome(isAnswered bool) {
	if isAnswered {
		s.score = max(s.score-answerWeight, 0)
	} else {
		s.score = min(s.score+1, dropperScore)
	}
}

// planProbes returns the paths and targets of one slot's probes of member self.
func (s *dropScores) planProbes(
	roster *chain.Roster, usable chain.Bitmap, self chain.ValidatorID, random *rand.Rand,
) (probes []*probe) {
	listShuffled := func(layer int) []chain.ValidatorID {
		ids := slices.DeleteFunc(slices.Clone(roster.Layer(layer)),
			func(id chain.ValidatorID) bool { return !usable.Has(id) })
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		return ids
	}
	plannedPaths := make(map[probePath]bool)
	addProbe := func(first, second chain.ValidatorID, targets ...chain.ValidatorID) {
		p := &probe{targets: targets}
		for _, id := range [...]chain.ValidatorID{self, first, second} {
			p.path[roster.Members[id].Layer-1] = id
		}
		if !plannedPaths[p.path] { // An entry would refuse the second one.
			plannedPaths[p.path] = true
			probes = append(probes, p)
		}
	}
	ownLayer := int(roster.Members[self].Layer)
	layers := [2]int{ownLayer%chain.LayerCount + 1, (ownLayer+1)%chain.LayerCount + 1}
	mixes := [2][]chain.ValidatorID{listShuffled(layers[0]), listShuffled(layers[1])}
	if len(mixes[0]) == 0 || len(mixes[1]) == 0 {
		return nil
	}
	takeUnscreened := func(layer int) chain.ValidatorID {
		queue := slices.DeleteFunc(s.unscreened[layer], func(id chain.ValidatorID) bool {
			return !usable.Has(id) || int(roster.Members[id].Layer) != layer
		})
		if len(queue) == 0 {
			queue = listShuffled(layer)
		}
		s.unscreened[layer] = queue[1:]
		return queue[0]
	}
	for range max(minScreeningCount, (max(len(mixes[0]), len(mixes[1]))+screeningSlots-1)/screeningSlots) {
		first, second := takeUnscreened(layers[0]), takeUnscreened(layers[1])
		addProbe(first, second, first, second)
	}
	getScore := func(id chain.ValidatorID) int { return s.byID.Get(id).score }
	for side, candidates := range mixes {
		partners := slices.DeleteFunc(slices.Clone(mixes[1-side]),
			func(id chain.ValidatorID) bool { return getScore(id) > 1 })
		byScore := slices.SortedStableFunc(slices.Values(candidates), func(a, b chain.ValidatorID) int {
			return cmp.Compare(getScore(b), getScore(a))
		})
		nextPartner := 0
		for _, id := range byScore[:(len(byScore)+2)/3] {
			count := followUpCount
			if getScore(id) <= 1 {
				count = getScore(id) * firstFollowUpCount
			}
			for range min(count, len(partners)) {
				addProbe(id, partners[nextPartner%len(partners)], id)
				nextPartner++
			}
		}
	}
	return probes
}
