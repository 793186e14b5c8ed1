package history

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// availability is what a set of members holds of a segment. It does not depend on a plan, since after a roster change
// the members hold fewer columns than they are assigned.
type availability struct {
	respondents, wholeHolders chain.Bitmap
	// columnCounts has a byte for each validator ID: how many consecutive columns it holds, from its first one.
	columnCounts string
}

// computeAvailability counts the columns of this validator's manifest, or else of the one with the most stake.
func (s *Service) computeAvailability(t *tip, claimed claims) (a availability) {
	id := claimed[t.self].manifestID
	if id == (chain.Hash{}) {
		if candidates := s.listCandidateManifests(t, claimed); len(candidates) > 0 {
			id = candidates[0].id
		}
	}
	counts := make([]byte, len(t.roster.Members))
	for peer, held := range claimed {
		a.respondents.Set(peer)
		if held.isWhole {
			a.wholeHolders.Set(peer)
		}
		if held.manifestID == id {
			for counts[peer] < dataColumnCount && held.columns.has(getAssignedColumn(peer, int(counts[peer]))) {
				counts[peer]++
			}
		}
	}
	a.columnCounts = string(counts)
	return a
}

// countByAvailability counts the surveyed segments by what the members of roster that are in members still hold.
func countByAvailability(
	segments map[uint64]segmentState, roster *chain.Roster, members chain.Bitmap,
) map[availability]int {
	unchanged := make(map[*chain.Roster]chain.Bitmap)
	counts := make(map[availability]int)
	for _, state := range segments {
		ids, found := unchanged[state.surveyedRoster]
		if !found {
			ids = listCommonMembers(roster, state.surveyedRoster).Intersect(members)
			unchanged[state.surveyedRoster] = ids
		}
		counts[state.surveyed.selectMembers(ids)]++
	}
	return counts
}

func (a availability) selectMembers(ids chain.Bitmap) availability {
	return availability{a.respondents.Intersect(ids), a.wholeHolders.Intersect(ids), a.columnCounts}
}

// replaceWholeCopies returns a after each whole copy is coded and deleted, which leaves the columns that p assigns.
func (a availability) replaceWholeCopies(p *plan) availability {
	counts := []byte(a.columnCounts)
	for id := range a.wholeHolders.All() {
		counts[id] = max(counts[id], byte(p.getColumns(id).count()))
	}
	return availability{respondents: a.respondents, columnCounts: string(counts)}
}

// listCommonMembers returns the IDs that have the same validator in both rosters.
func listCommonMembers(first, second *chain.Roster) (ids chain.Bitmap) {
	for id := range first.Occupied().Intersect(second.Occupied()).All() {
		if first.Members[id].VoteKey == second.Members[id].VoteKey {
			ids.Set(id)
		}
	}
	return ids
}

// listShareHolders returns the members that hold all the columns that p assigns to them.
func (a availability) listShareHolders(p *plan) (holders chain.Bitmap) {
	for id := range a.respondents.All() {
		if int(a.columnCounts[id]) >= p.getColumns(id).count() {
			holders.Set(id)
		}
	}
	return holders
}

func (a availability) computeRedundancy() float64 {
	var columns columnSet
	for id := range a.respondents.All() {
		for offset := range int(a.columnCounts[id]) {
			columns.add(getAssignedColumn(id, offset))
		}
	}
	return float64(a.wholeHolders.Count()) + float64(columns.count())/dataColumnCount
}

// removeLargestClaims returns a without the count respondents that claim the most.
func (a availability) removeLargestClaims(count int) availability {
	countColumns := func(id chain.ValidatorID) int {
		if a.wholeHolders.Has(id) {
			return columnCount
		}
		return int(a.columnCounts[id])
	}
	ids := slices.SortedStableFunc(a.respondents.All(), func(first, second chain.ValidatorID) int {
		return cmp.Compare(countColumns(second), countColumns(first))
	})
	for _, id := range ids[:min(count, len(ids))] {
		a.respondents.Clear(id)
		a.wholeHolders.Clear(id)
	}
	return a
}
