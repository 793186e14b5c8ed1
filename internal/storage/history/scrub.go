package history

import (
	"context"
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// defaultScrubBytes are read before each survey, which covers the share of a year in about a day.
	defaultScrubBytes = 16 << 20
	// scrubbedSurveySlots bounds the time for which one kindScrubbedSurvey request reads.
	scrubbedSurveySlots = 1
)

// logScrub reports that the records of a segment below endHeight have been read since startedAt.
type logScrub struct {
	startedAt time.Time
	endHeight uint64
}

// scrubSegments reads the new blocks of the incomplete segment, and the files of the segments from number on. It returns
// the number to continue with.
func (s *Service) scrubSegments(ctx context.Context, t *tip, number uint64) uint64 {
	pause, dayStart := s.newIdlePause(ctx), time.Now().Add(-confirmedSlots*t.getSlotLength())
	incompleteStart := t.countSegments() * store.HeightsPerSegment
	_, err := s.scrubWholeCopy(incompleteStart, dayStart, pause)
	s.logFailure(ctx, incompleteStart, err)
	var totalSize int64
	for count := min(t.countSegments(), surveySegmentCount); count > 0 && totalSize < s.config.scrubBytes; count-- {
		number %= t.countSegments()
		start, since := number*store.HeightsPerSegment, dayStart
		if s.keepsAllBlocks(t) {
			since = time.Now()
		}
		shareSize, shareError := s.share.scrubSegment(start, pause)
		loggedSize, logError := s.scrubWholeCopy(start, since, pause)
		if loggedSize > 0 {
			s.logFailure(ctx, start, s.config.Blocks.RepairIndex(start))
		}
		s.logFailure(ctx, start, errors.Join(shareError, logError))
		totalSize += shareSize + loggedSize
		number++
	}
	return number
}

// scrubWholeCopy reads the records of the segment start that it has not read since then, after which isWhole knows of
// every damaged one. It returns the size of the segment's records if it has read any.
func (s *Service) scrubWholeCopy(start uint64, since time.Time, pause pauseFunc) (size int64, err error) {
	s.mutex.Lock()
	scrub := s.logScrubs[start]
	s.mutex.Unlock()
	if scrub.startedAt.Before(since) {
		scrub = logScrub{time.Now(), getFirstHeight(start)}
	}
	lastHeight := min(getLastHeight(start), s.tip.Load().height)
	if size, _ = s.config.Blocks.MeasureRecords(start, start); size == 0 || scrub.endHeight > lastHeight {
		return 0, nil
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.logScrubs[start] = scrub
	}()
	for ; scrub.endHeight <= lastHeight; scrub.endHeight++ {
		if err := pause(); err != nil {
			return size, err
		}
		if _, err := s.config.Blocks.Read(scrub.endHeight); errors.Is(err, store.ErrCorrupt) {
			s.config.RequestBackfill(scrub.endHeight)
		} else if err != nil && !errors.Is(err, store.ErrNotFound) {
			return size, err
		}
	}
	return size, nil
}

var errScrubIncomplete = errors.New("the scrub continues with the next call")

// scrubGroup reads back whatever this validator has not read since then of the surveyed segments from start. It returns
// errScrubIncomplete scrubbedSurveySlots after requestedAt.
func (s *Service) scrubGroup(ctx context.Context, start uint64, since, requestedAt time.Time) error {
	t, pause := s.tip.Load(), s.newIdlePause(ctx)
	deadline := requestedAt.Add(scrubbedSurveySlots * t.getSlotLength())
	pauseUntilDeadline := func() error {
		if time.Now().After(deadline) {
			return errScrubIncomplete
		}
		return pause()
	}
	for end := start + surveySegmentCount*store.HeightsPerSegment; start < end && start <= t.height; start += store.HeightsPerSegment {
		if files := s.share.getFiles(start); files.hasIndex() && files.scrubbedAt.Before(since) {
			if err := pauseUntilDeadline(); err != nil {
				return err
			}
			if _, err := s.share.scrubSegment(start, pause); err != nil {
				return err
			}
		}
		if _, err := s.scrubWholeCopy(start, since, pauseUntilDeadline); err != nil {
			return err
		}
	}
	return nil
}
