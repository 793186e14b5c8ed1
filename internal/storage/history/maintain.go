package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// surveyIntervalSlots follows each survey that led to no progress.
const surveyIntervalSlots = 6

// segmentState is the result of the latest maintenance of a complete segment.
type segmentState struct {
	// isWhole reports that the block log has a record of every height, and isLogged that it has a file.
	isWhole, isLogged bool
	// isRepairFailing reports that this validator lacks something that the peers' shares did not supply.
	isRepairFailing bool
	// surveyed is what the members of surveyedRoster claimed.
	surveyed       availability
	surveyedRoster *chain.Roster
}

func (s *Service) getSegmentState(start uint64) segmentState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.segments[start]
}

func (s *Service) setSegmentState(start uint64, state segmentState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[start] = state
}

// maintainSegments visits the complete segments in groups, newest first, until ctx ends. Nothing is remembered on the
// disk but the files themselves, so a restart continues any interrupted work.
func (s *Service) maintainSegments(ctx context.Context) {
	var groupCount uint64
	// A scrub of all segments may take longer than a validator runs, so a fixed start would never reach some.
	scrubCursor := rand.Uint64()
	for pause := s.newIdlePause(ctx); pause() == nil; {
		t, hasProgressed := s.tip.Load(), false
		if groupCount == 0 {
			groupCount = (t.countSegments() + surveySegmentCount - 1) / surveySegmentCount
			s.isSpaceExhausted.Store(false)
		}
		s.measureLogUsage(t)
		isConnected := t.roster.Has(t.self) && s.getReachablePeers(t).Count() > 0
		if isConnected {
			scrubCursor = s.scrubSegments(ctx, t, scrubCursor)
		}
		if groupCount > 0 && isConnected {
			groupCount--
			// The first survey of a group counts as progress, so that the status is complete soon after a start.
			isSurveyed := func() bool {
				return s.getSegmentState(groupCount*surveySegmentCount*store.HeightsPerSegment).surveyedRoster != nil
			}
			wasSurveyed := isSurveyed()
			hasProgressed = s.maintainGroup(ctx, t, groupCount*surveySegmentCount) || isSurveyed() && !wasSurveyed
		}
		if !hasProgressed {
			_ = sleep(ctx, surveyIntervalSlots*t.getSlotLength()) // The loop's condition checks ctx.
		}
	}
}

func (s *Service) logFailure(ctx context.Context, start uint64, err error) {
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("history maintenance failed and will be retried", "segment", start, "error", err)
	}
}

// maintainGroup surveys and maintains the segments from firstNumber on, and reports whether a file changed.
func (s *Service) maintainGroup(ctx context.Context, t *tip, firstNumber uint64) (hasProgressed bool) {
	logged, err := s.config.Blocks.ListSegments()
	if err != nil {
		s.logFailure(ctx, firstNumber*store.HeightsPerSegment, err)
		return false
	}
	survey := s.collectClaims(ctx, t, request{kind: kindSurvey, rowID: rowID{start: firstNumber * store.HeightsPerSegment}}, nil)
	for index, claimed := range slices.Backward(survey[:min(surveySegmentCount, t.countSegments()-firstNumber)]) {
		if s.newIdlePause(ctx)() != nil || s.tip.Load().plan != t.plan {
			break
		}
		start := (firstNumber + uint64(index)) * store.HeightsPerSegment
		_, isLogged := slices.BinarySearch(logged, start)
		hasChanged, err := s.maintainSegment(ctx, t, start, isLogged, claimed)
		s.logFailure(ctx, start, err)
		hasProgressed = hasProgressed || hasChanged && err == nil
	}
	return hasProgressed
}

// isWhole ignores the last block of the chain, which may not be written yet, unless it completes the segment start.
func (s *Service) isWhole(start uint64) bool {
	lastHeight, tipHeight := getLastHeight(start), s.tip.Load().height
	if tipHeight < lastHeight {
		lastHeight = max(tipHeight, 1) - 1
	}
	missing, err := s.config.Blocks.FindMissing(getFirstHeight(start), lastHeight, 1)
	return err == nil && len(missing) == 0
}

// maintainSegment completes this validator's share of a segment, and then restores or deletes its whole copy.
func (s *Service) maintainSegment(
	ctx context.Context, t *tip, start uint64, isLogged bool, claimed claims,
) (hasChanged bool, err error) {
	state := segmentState{isLogged: isLogged, isWhole: isLogged && s.isWhole(start), surveyedRoster: t.roster}
	hasChanged, err = s.completeShare(ctx, t, start, state.isWhole, claimed)
	if err == nil && s.keepsAllBlocks(t) && !state.isWhole && s.share.getFiles(start).hasIndex() {
		hasChanged, err = true, s.restoreSegment(ctx, start)
		state.isLogged, state.isWhole = true, err == nil
	}
	state.isRepairFailing = err != nil && !errors.Is(err, errLowDiskSpace) // A backfill would need more space.

	own := s.getHolding(start)
	own.isWhole = state.isWhole
	claimed[t.self] = own
	state.surveyed = s.computeAvailability(t, claimed)
	isSurplus := isLogged && !s.config.KeepsFullCopy && s.isDeletable(t, start)
	if err == nil && isSurplus && t.isDurable(claimed.listHolders(t.plan, own.manifestID)) {
		hasChanged, err = true, s.deleteSegment(ctx, t, start)
		if err == nil {
			state.isLogged, state.isWhole = false, false
			state.surveyed.wholeHolders.Clear(t.self)
		}
	}
	s.setSegmentState(start, state)
	if !state.isWhole && s.NeedsBackfill(start) {
		s.config.RequestBackfill(getFirstHeight(start))
	}
	if errors.Is(err, errLowDiskSpace) || errors.Is(err, errUnconfirmed) || errors.Is(err, store.ErrNeededForReplay) {
		return false, nil
	}
	return hasChanged, err
}

// completeShare converts the whole copy if there is one, and otherwise asks the peers.
func (s *Service) completeShare(
	ctx context.Context, t *tip, start uint64, isWhole bool, claimed claims,
) (hasChanged bool, err error) {
	files := s.share.getFiles(start)
	missing := t.getColumns(t.self).subtract(files.columns)
	isCoded := files.hasManifest || claimed.selectPeers(hasManifest).Count() > 0
	switch {
	case files.hasIndex() && missing.isEmpty():
		return false, nil
	case !t.isSpread && (isWhole || !isCoded):
		return false, nil // A small network needs a share only to restore what a larger roster has spread.
	case !isWhole && !isCoded && s.isRecent(t, start):
		return false, nil // The backfill is under way.
	}
	if err := s.checkDiskSpace(start); err != nil {
		return false, err
	}
	if isWhole {
		err = s.convertSegment(ctx, start, missing, s.readLoggedBlock, nil)
		if err == nil || !isCoded || errors.Is(err, errLowDiskSpace) {
			return true, err
		}
	}
	return true, s.repairShare(ctx, t, start, missing, claimed)
}

var errUnconfirmed = errors.New("too few members confirmed their columns")

// deleteSegment removes the segment start from the block log, if members confirm now that they have read back
// enough columns.
func (s *Service) deleteSegment(ctx context.Context, t *tip, start uint64) error {
	if err := s.config.Blocks.CheckRemovable(start); err != nil {
		return err
	}
	pause := s.newIdlePause(ctx)
	if _, err := s.share.scrubSegment(start, pause); err != nil {
		return err
	}
	own := s.getHolding(start)
	isSufficient := func(confirmed []claims) bool {
		confirmed[0][t.self] = own
		holders := confirmed[0].listHolders(t.plan, own.manifestID)
		return holders.Has(t.self) && t.isDurable(holders)
	}
	confirmed := s.collectClaims(ctx, t, request{kind: kindConfirm, rowID: rowID{start: start}}, isSufficient)
	if !isSufficient(confirmed[:]) || s.tip.Load().plan != t.plan {
		return errUnconfirmed
	}
	return s.config.Blocks.RemoveSegment(start)
}
