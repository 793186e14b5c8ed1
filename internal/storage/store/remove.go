package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// ErrNeededForReplay means that a segment is not below every snapshot, after which a restart replays the blocks.
var ErrNeededForReplay = errors.New("segment is needed for a restart")

// removedSegmentName is the name of a segment while it is deleted. The next removal replaces one that a crash left.
const removedSegmentName = "removed" + vfs.TemporarySuffix

// CheckRemovable returns the error with which RemoveSegment would refuse the segment start.
func (l *BlockLog) CheckRemovable(start uint64) error {
	snapshots, err := ListSnapshots(l.fs)
	if err == nil && (len(snapshots) == 0 || GetSegmentStart(snapshots[0]) <= start) {
		return fmt.Errorf("%s: %w", formatSegmentName(start), ErrNeededForReplay)
	}
	return err
}

// RemoveSegment deletes the segment start, whose blocks the caller knows to be stored elsewhere. Append waits only
// for a rename, since freeing a large file is slow.
func (l *BlockLog) RemoveSegment(start uint64) error {
	if err := l.CheckRemovable(start); err != nil {
		return err
	}
	if err := l.detachSegment(start); err != nil {
		return fmt.Errorf("remove %s: %w", formatSegmentName(start), err)
	}
	return errors.Join(l.fs.Remove(removedSegmentName), l.fs.SyncDirectory())
}

func (l *BlockLog) detachSegment(start uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeErr != nil {
		return l.writeErr
	}
	if index := slices.IndexFunc(l.writers, func(writer *segmentWriter) bool { return writer.start == start }); index >= 0 {
		writer := l.writers[index]
		l.writers = slices.Delete(l.writers, index, index+1)
		if err := writer.file.Close(); err != nil {
			return err
		}
	}
	return l.fs.Rename(formatSegmentName(start), removedSegmentName)
}
