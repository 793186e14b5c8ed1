package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// minRedundancy is the number of copies of each segment that a roster change must leave.
const minRedundancy = 2

// RemovesMembers reports whether next lacks a member of current.
func RemovesMembers(current, next *chain.Roster) bool {
	return listCommonMembers(current, next) != current.Occupied()
}

// CheckRoster returns an error if a change to the roster next removes members that may hold a part of a segment, and
// the remaining ones do not claim minRedundancy copies of it, and one copy if a third of the members lie.
//
// It surveys the members anew, and they claim only what they have read back intact after scrubbedSince. An unreachable
// member that stays counts as lost. One that leaves may hold anything, unless it is in absent.
func (s *Service) CheckRoster(ctx context.Context, next *chain.Roster, absent chain.Bitmap, scrubbedSince time.Time) error {
	t := s.tip.Load()
	if !RemovesMembers(t.roster, next) {
		return nil
	}
	remaining := listCommonMembers(t.roster, next)
	available := s.getAvailableMembers(t)
	if stake := t.roster.SumStake(available); !t.roster.IsQuorum(stake) {
		return fmt.Errorf("this validator reaches members with %d of %d stake, expected more than two-thirds", stake, t.roster.TotalStake())
	}
	removed := t.roster.Occupied().Subtract(absent).Union(available).Subtract(remaining)
	if removed.Count() == 0 {
		return nil
	}
	// The incomplete segment counts too, once the peers have reached it.
	segmentCount := (t.height-min(t.height, maxLagBlocks))/store.HeightsPerSegment + 1
	for first := uint64(0); first < segmentCount; first += surveySegmentCount {
		checkGroup := func(survey []claims) error {
			for index, claimed := range survey[:min(surveySegmentCount, segmentCount-first)] {
				start := (first + uint64(index)) * store.HeightsPerSegment
				if err := s.checkRemoval(t, start, claimed, remaining, removed); err != nil {
					return err
				}
			}
			return nil
		}
		isSufficient := func(survey []claims) bool { return checkGroup(survey) == nil }
		err := errScrubIncomplete
		for errors.Is(err, errScrubIncomplete) {
			err = s.scrubGroup(ctx, first*store.HeightsPerSegment, scrubbedSince, time.Now())
		}
		if err != nil {
			return err
		}
		ageSlots := int(min(time.Since(scrubbedSince)/t.getSlotLength(), maxRowCount))
		survey := s.collectClaims(ctx, t, request{kind: kindScrubbedSurvey, rowID: rowID{first * store.HeightsPerSegment, ageSlots}}, isSufficient)
		if err := cmp.Or(ctx.Err(), checkGroup(survey[:])); err != nil {
			return err
		}
	}
	return nil
}

// checkRemoval is CheckRoster for the segment start. It adds this validator's holding to claimed.
func (s *Service) checkRemoval(t *tip, start uint64, claimed claims, remaining, removed chain.Bitmap) error {
	if _, found := claimed[t.self]; !found && t.roster.Has(t.self) {
		claimed[t.self] = s.readHolding(start)
	}
	before := s.computeAvailability(t, claimed)
	after := before.selectMembers(remaining)
	holders := claimed.selectPeers(func(_ chain.ValidatorID, held holding) bool {
		return held.isWhole || !held.columns.isEmpty()
	})
	if t.isSpread && getLastHeight(start) <= t.height {
		// Even a recent segment may become deletable, and be deleted, before a block holds the change.
		after = after.replaceWholeCopies(t.plan)
	}
	liarCount := t.roster.Occupied().Count() / 3
	redundancy, worstRedundancy := after.computeRedundancy(), after.removeLargestClaims(liarCount).computeRedundancy()
	switch {
	case redundancy >= minRedundancy && worstRedundancy >= 1:
		return nil
	case removed.Intersect(holders).Count() > 0:
		return fmt.Errorf("the remaining validators keep %.2f copies of blocks %d to %d, and %.2f if %d of them "+
			"lie, expected at least %d and 1; remove fewer at once, and wait until new ones hold their share "+
			"of the history",
			redundancy, getFirstHeight(start), getLastHeight(start), worstRedundancy, liarCount, minRedundancy)
	case removed.Subtract(before.respondents).Count() > 0:
		return fmt.Errorf("a validator that the change removes has not reported what it holds of blocks %d to %d, of which the "+
			"remaining ones keep %.2f copies; if its disk is lost, propose its removal with --skip-history-check",
			getFirstHeight(start), getLastHeight(start), redundancy)
	}
	return nil
}
