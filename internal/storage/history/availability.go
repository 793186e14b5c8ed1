package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// minRedundancy is the number of copies of each segment that a roster change must leave.
const minRedundancy = 2

// availability is what a set of members holds of a segment. It does not depend on a plan, since after a roster change
// the members hold fewer columns than they are assigned.
type availability struct {
	respondents, wholeHolders chain.Bitmap
	// columnCounts has a byte for each validator ID: how many consecutive columns it holds, from its first one.
	columnCounts string
}

// newAvailability counts the columns of the manifest id.
func newAvailability(roster *chain.Roster, claimed claims, id chain.Hash) (a availability) {
	counts := make([]byte, len(roster.Members))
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

// listAvailability returns, for each surveyed segment, what the members of roster that are in members still hold.
func listAvailability(
	segments map[uint64]segmentState, roster *chain.Roster, members chain.Bitmap,
) map[uint64]availability {
	unchanged := make(map[*chain.Roster]chain.Bitmap)
	available := make(map[uint64]availability, len(segments))
	for start, state := range segments {
		ids, found := unchanged[state.surveyedRoster]
		if !found {
			ids = listCommonMembers(roster, state.surveyedRoster).Intersect(members)
			unchanged[state.surveyedRoster] = ids
		}
		a := state.surveyed
		available[start] = availability{a.respondents.Intersect(ids), a.wholeHolders.Intersect(ids), a.columnCounts}
	}
	return available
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

// hasHolder reports whether one of members claims any part of the segment.
func (a availability) hasHolder(members chain.Bitmap) bool {
	for id := range a.respondents.Intersect(members).All() {
		if a.wholeHolders.Has(id) || a.columnCounts[id] > 0 {
			return true
		}
	}
	return false
}

// CheckRoster returns an error if a change to the roster next removes reachable members that may hold a part of a
// segment, and the remaining ones are not known to hold minRedundancy copies of it, and one copy if a third of the
// members lie.
func (s *Service) CheckRoster(next *chain.Roster) error {
	logged, err := s.config.Blocks.ListSegments()
	if err != nil {
		return err
	}
	t := s.tip.Load()
	segments, _ := s.copySegmentStates()
	members := s.getAvailableMembers(t)
	removed := members.Subtract(listCommonMembers(t.roster, next))
	liarCount := t.roster.Occupied().Count() / 3
	before, after := listAvailability(segments, t.roster, members), listAvailability(segments, next, members)
	for start := uint64(0); getLastHeight(start) <= t.height; start += store.HeightsPerSegment {
		// A conversion takes hours to reach a segment, which is whole here until then.
		_, isSurveyed := segments[start]
		_, isLogged := slices.BinarySearch(logged, start)
		awaitsConversion := isLogged && !s.share.getFiles(start).hasIndex() && !removed.Has(t.self)
		if !isSurveyed && (awaitsConversion || s.isRecent(t, start)) {
			continue
		}
		redundancy := after[start].computeRedundancy()
		worstRedundancy := after[start].removeLargestClaims(liarCount).computeRedundancy()
		if redundancy >= minRedundancy && worstRedundancy >= 1 {
			continue
		}
		if removed.Subtract(before[start].respondents).Count() > 0 {
			return fmt.Errorf("this validator has not yet learned who holds blocks %d to %d; "+
				"try again later, or submit the change to another validator", getFirstHeight(start), getLastHeight(start))
		}
		if before[start].hasHolder(removed) {
			return fmt.Errorf("the remaining validators hold %.2f copies of blocks %d to %d, and %.2f if %d of them "+
				"lie, expected at least %d and 1; remove fewer at once, and wait until new ones hold their share "+
				"of the history",
				redundancy, getFirstHeight(start), getLastHeight(start), worstRedundancy, liarCount, minRedundancy)
		}
	}
	return nil
}
