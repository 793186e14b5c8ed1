package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// SegmentReport is the result of reading every record of one segment.
type SegmentReport struct {
	// Start is the first height that the segment covers.
	Start          uint64
	IntactCount    int
	MissingCount   int
	CorruptHeights []uint64
}

func (r SegmentReport) String() string {
	return fmt.Sprintf("%s: %d intact, %d not stored, %d corrupt %v",
		formatSegmentName(r.Start), r.IntactCount, r.MissingCount, len(r.CorruptHeights), r.CorruptHeights)
}

// VerifySegments passes a report on each segment in fs to handleReport. The
// error matches ErrCorrupt if any record is corrupt and ErrNotFound if fs has no segment.
func VerifySegments(ctx context.Context, fs vfs.FS, handleReport func(SegmentReport)) error {
	log := &BlockLog{fs: fs}
	starts, err := log.ListSegments()
	if err != nil {
		return err
	}
	if len(starts) == 0 {
		return fmt.Errorf("block log segments: %w in this directory", ErrNotFound)
	}
	corruptCount := 0
	for _, start := range starts {
		report, err := log.VerifySegment(start)
		if err != nil {
			if current, listError := log.ListSegments(); listError == nil && !slices.Contains(current, start) {
				continue // A running validator has deleted it.
			}
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		handleReport(report)
		corruptCount += len(report.CorruptHeights)
	}
	if corruptCount > 0 {
		return fmt.Errorf("%d blocks: %w", corruptCount, ErrCorrupt)
	}
	return nil
}

// VerifySegment checks the checksums of the segment that covers height. Height
// 0, the genesis block, has no record and is not counted as missing.
func (l *BlockLog) VerifySegment(height uint64) (SegmentReport, error) {
	report := SegmentReport{Start: GetSegmentStart(height)}
	file, err := l.fs.OpenReadOnly(formatSegmentName(height))
	if err != nil {
		return report, err
	}
	defer closeReadOnly(file)
	index, err := loadSegmentIndex(file, report.Start)
	if err != nil {
		return report, err
	}
	for position, entry := range &index.entries {
		current := report.Start + uint64(position)
		switch _, err := readRecord(file, current, entry); {
		case err == nil:
			report.IntactCount++
		case errors.Is(err, ErrCorrupt):
			report.CorruptHeights = append(report.CorruptHeights, current)
		case !errors.Is(err, ErrNotFound):
			return report, err
		case current > 0:
			report.MissingCount++
		}
	}
	return report, nil
}
