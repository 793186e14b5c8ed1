package store

import (
	"context"
	"errors"
	"fmt"
	"io"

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

// ArchiveSegments calls ArchiveSegment for each segment in source that covers
// only heights less than belowHeight, and returns how many it moved.
func ArchiveSegments(ctx context.Context, source, destination vfs.FS, belowHeight uint64) (int, error) {
	starts, err := (&BlockLog{fs: source}).ListSegments()
	if err != nil {
		return 0, err
	}
	for count, start := range starts {
		if start >= getSegmentStart(belowHeight) || ctx.Err() != nil {
			return count, ctx.Err()
		}
		if err := ArchiveSegment(source, destination, start); err != nil {
			return count, err
		}
	}
	return len(starts), nil
}

// VerifySegment checks the checksums of the segment that covers height. Height
// 0, the genesis block, has no record and is not counted as missing.
func (l *BlockLog) VerifySegment(height uint64) (SegmentReport, error) {
	report := SegmentReport{Start: getSegmentStart(height)}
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

// ArchiveSegment moves the segment that covers height from source to
// destination, which OpenBlockLogReadOnly can then read. It leaves a marker in
// source, so that FindMissing does not request the blocks again.
//
// The segment must be complete and lie below every snapshot in source, since a
// restart replays the blocks after a snapshot. The original is removed only
// after the copy is durable and verified, so an interrupted call loses nothing.
func ArchiveSegment(source, destination vfs.FS, height uint64) error {
	name := formatSegmentName(height)
	snapshots, err := ListSnapshots(source)
	if err != nil {
		return err
	}
	if len(snapshots) == 0 || getSegmentStart(snapshots[0]) <= getSegmentStart(height) {
		return fmt.Errorf("%s is not below the oldest snapshot and is needed for a restart", name)
	}
	if err := checkSegmentComplete(source, height); err != nil {
		return err
	}
	if err := copySegment(source, destination, name); err != nil {
		return fmt.Errorf("copy %s: %w", name, err)
	}
	if err := checkSegmentComplete(destination, height); err != nil {
		return fmt.Errorf("verify the copy: %w", err)
	}
	start := getSegmentStart(height)
	if err := vfs.WriteFileAtomic(source, formatHeightName(segmentPrefix, start, archivedSuffix), encodeFrame(kindSegment, start, nil)); err != nil {
		return err
	}
	if err := source.Remove(name); err != nil {
		return err
	}
	return source.SyncDirectory()
}

func checkSegmentComplete(fs vfs.FS, height uint64) error {
	report, err := (&BlockLog{fs: fs}).VerifySegment(height)
	if err == nil && report.MissingCount+len(report.CorruptHeights) > 0 {
		err = fmt.Errorf("%s has %d missing and %d corrupt blocks", formatSegmentName(height), report.MissingCount, len(report.CorruptHeights))
	}
	return err
}

func copySegment(source, destination vfs.FS, name string) error {
	// Refusing an existing file also protects against source and destination being one directory.
	if existing, err := destination.OpenReadOnly(name); err == nil {
		closeReadOnly(existing)
		return errors.New("the destination already has this file; remove it to archive again")
	}
	file, err := source.OpenReadOnly(name)
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	return vfs.CopyFileAtomic(destination, name, io.NewSectionReader(file, 0, size))
}
