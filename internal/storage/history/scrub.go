package history

import (
	"context"
	"time"

	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// defaultScrubBytes are read before each survey, which covers the share of a year in about a day.
	defaultScrubBytes = 16 << 20
	// A scrub waits refetchTimeoutSlots for the backfill to replace a block, and reads it every refetchPollInterval.
	refetchTimeoutSlots = 2
	refetchPollInterval = 500 * time.Millisecond
)

// scrubSegments reads the files of the segments from number on, and returns the number to continue with.
func (s *Service) scrubSegments(ctx context.Context, t *tip, number uint64) uint64 {
	var totalSize int64
	for count := min(t.countSegments(), surveySegmentCount); count > 0 && totalSize < s.config.scrubBytes; count-- {
		number %= t.countSegments()
		start := number * store.HeightsPerSegment
		size, err := s.share.scrubSegment(start, s.newIdlePause(ctx))
		if err == nil && s.keepsAllBlocks(t) && s.isWhole(start) {
			s.logFailure(ctx, start, s.config.Blocks.RepairIndex(start))
			loggedSize, _ := s.config.Blocks.MeasureRecords(start, start)
			size, err = size+loggedSize, s.scrubWholeCopy(ctx, start)
		}
		s.logFailure(ctx, start, err)
		totalSize += size
		number++
	}
	return number
}

// scrubWholeCopy has the damaged blocks of a segment replaced, from the peers' shares or else from their block logs.
func (s *Service) scrubWholeCopy(ctx context.Context, start uint64) error {
	if s.share.getFiles(start).hasIndex() && s.restoreSegment(ctx, start) == nil {
		return nil
	}
	pause := s.newIdlePause(ctx)
	for height := getFirstHeight(start); height <= getLastHeight(start); height++ {
		if err := pause(); err != nil {
			return err
		}
		if err := s.scrubBlock(ctx, height); err != nil {
			return err
		}
	}
	return nil
}

// scrubBlock returns once the block log has height intact. It waits, since the backfill takes one damaged block at a
// time, and the next scrub of the segment may be days later.
func (s *Service) scrubBlock(ctx context.Context, height uint64) error {
	deadline := time.Now().Add(refetchTimeoutSlots * s.tip.Load().getSlotLength())
	for {
		_, err := s.config.Blocks.Read(height)
		if err == nil || time.Now().After(deadline) {
			return err
		}
		s.config.RequestBackfill(height)
		if err := sleep(ctx, refetchPollInterval); err != nil {
			return err
		}
	}
}
