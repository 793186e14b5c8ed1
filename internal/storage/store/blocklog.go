package store

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// BlockLog stores one Record per height in append-only segment files. Heights
// may be appended in any order and may have gaps. All methods are safe for
// concurrent use, and reads never wait for an append.
type BlockLog struct {
	fs             vfs.FS
	lastHeight     atomic.Uint64
	corruptHeights sync.Map // a set of uint64; see damage.go

	writeMutex sync.Mutex
	// writers holds the open segments, most recently used last.
	writers  []*segmentWriter
	writeErr error
}

// maxOpenWriters covers the head of the chain and one segment being backfilled.
const maxOpenWriters = 2

var (
	// ErrUnwritable means that a segment cannot be opened for writing, as in a read-only or unmounted archive. Nothing
	// was written, so other segments remain writable.
	ErrUnwritable = errors.New("segment is not writable")

	errReadOnly = errors.New("block log is read-only")
	errClosed   = errors.New("block log is closed")
)

// OpenBlockLog opens or creates the block log in fs and recovers a torn tail.
// It reads only the newest segment's index and unindexed records.
func OpenBlockLog(fs vfs.FS) (*BlockLog, error) {
	log, err := OpenBlockLogReadOnly(fs)
	if err != nil {
		return nil, err
	}
	log.writeErr = nil
	if last := log.GetLastHeight(); last > 0 {
		if _, err := log.getWriter(GetSegmentStart(last)); err != nil {
			return nil, fmt.Errorf("recover block log: %w", err)
		}
	}
	return log, nil
}

// OpenBlockLogReadOnly opens the block log without modifying fs, so another
// process may be appending to it. GetLastHeight keeps its value at open time.
func OpenBlockLogReadOnly(fs vfs.FS) (*BlockLog, error) {
	log := &BlockLog{fs: fs, writeErr: errReadOnly}
	starts, err := log.ListSegments()
	if err != nil {
		return nil, err
	}
	for _, start := range slices.Backward(starts) {
		index, err := log.loadIndex(start)
		if err != nil {
			return nil, err
		}
		if last, found := index.findLastHeight(); found {
			log.lastHeight.Store(last)
			break
		}
	}
	return log, nil
}

// GetLastHeight returns the greatest stored height, or 0 for an empty log.
func (l *BlockLog) GetLastHeight() uint64 { return l.lastHeight.Load() }

// ListSegments returns the first height of each segment file in ascending order.
func (l *BlockLog) ListSegments() ([]uint64, error) {
	return listHeightNames(l.fs, segmentPrefix, segmentSuffix)
}

// Append durably stores records, with one fsync for each run of records in the
// same segment. A record replaces any earlier one of its height, which is how a
// corrupt record is repaired.
func (l *BlockLog) Append(records ...Record) error {
	for position := range records {
		if size := records[position].getSize(); size > maxRecordSize {
			return fmt.Errorf("block %d has %d bytes, limit %d", records[position].Height, size, maxRecordSize)
		}
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	for len(records) > 0 && l.writeErr == nil {
		start := GetSegmentStart(records[0].Height)
		count := 1
		for count < len(records) && GetSegmentStart(records[count].Height) == start {
			count++
		}
		if err := l.appendToSegment(start, records[:count]); err != nil {
			err = fmt.Errorf("append block %d to %s: %w", records[0].Height, formatSegmentName(start), err)
			if errors.Is(err, ErrUnwritable) {
				return err
			}
			l.writeErr = err
		}
		records = records[count:]
	}
	return l.writeErr
}

func (l *BlockLog) appendToSegment(start uint64, records []Record) error {
	writer, err := l.getWriter(start)
	if err != nil {
		return err
	}
	if err := writer.appendRecords(records); err != nil {
		return err
	}
	for position := range records {
		l.lastHeight.Store(max(l.lastHeight.Load(), records[position].Height))
		l.corruptHeights.Delete(records[position].Height)
	}
	return nil
}

func (l *BlockLog) getWriter(start uint64) (*segmentWriter, error) {
	for position, writer := range l.writers {
		if writer.start == start {
			l.writers = append(slices.Delete(l.writers, position, position+1), writer)
			return writer, nil
		}
	}
	if len(l.writers) == maxOpenWriters {
		evicted := l.writers[0]
		l.writers = slices.Delete(l.writers, 0, 1)
		if err := evicted.file.Close(); err != nil {
			return nil, err
		}
	}
	writer, err := l.openSegmentWriter(start)
	if err != nil {
		return nil, err
	}
	l.writers = append(l.writers, writer)
	return writer, nil
}

// RepairIndex rewrites the index of the segment start if entries are damaged or unreadable, so that reads no longer
// scan the records. It skips a segment that is open for appends.
func (l *BlockLog) RepairIndex(start uint64) error {
	index, err := l.loadIndex(start)
	if err != nil || len(index.recoveredHeights) == 0 && index.tableError == nil {
		return err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeErr != nil {
		return l.writeErr
	}
	if slices.ContainsFunc(l.writers, func(writer *segmentWriter) bool { return writer.start == start }) {
		return nil
	}
	writer, err := l.openSegmentWriter(start)
	if err != nil {
		return fmt.Errorf("repair index of %s: %w", formatSegmentName(start), err)
	}
	return errors.Join(writer.file.Sync(), writer.file.Close())
}

// Read returns the record of height. The error matches ErrNotFound for a gap
// and ErrCorrupt for a damaged record; Append repairs both.
func (l *BlockLog) Read(height uint64) (Record, error) {
	record, err := l.readFromSegment(height)
	if l.recordRead(height, err); err != nil {
		return Record{}, fmt.Errorf("read block %d from %s: %w", height, formatSegmentName(height), err)
	}
	return record, nil
}

// ReadBlock returns the Body and Results fields of Read(height).
func (l *BlockLog) ReadBlock(height uint64) (body, results []byte, err error) {
	record, err := l.Read(height)
	return record.Body, record.Results, err
}

func (l *BlockLog) readFromSegment(height uint64) (Record, error) {
	file, err := l.fs.OpenReadOnly(formatSegmentName(height))
	if errors.Is(err, iofs.ErrNotExist) {
		return Record{}, ErrNotFound
	}
	if err != nil {
		return Record{}, err
	}
	defer closeReadOnly(file)
	encoded := make([]byte, indexEntrySize)
	if err := readFull(file, encoded, getIndexEntryOffset(height)); err == nil {
		if record, err := readRecord(file, height, decodeIndexEntry(encoded)); err == nil {
			return record, nil
		}
	}
	// The entry may be damaged, not yet rewritten after a crash, or being written now.
	index, err := loadSegmentIndex(file, GetSegmentStart(height))
	if err != nil {
		return Record{}, err
	}
	return readRecord(file, height, index.entries[height%HeightsPerSegment])
}

// FindMissing returns, in ascending order, at most limit heights from first to
// last inclusive that have no record, a truncated one, or one that a read has
// found corrupt. It reads only indexes.
func (l *BlockLog) FindMissing(first, last uint64, limit int) ([]uint64, error) {
	var missing []uint64
	for number := first / HeightsPerSegment; number <= last/HeightsPerSegment && len(missing) < limit; number++ {
		start := number * HeightsPerSegment
		index, err := l.loadIndex(start)
		if err != nil {
			return nil, err
		}
		for position, entry := range &index.entries {
			height := start + uint64(position)
			isMissing := entry.size == 0 || index.isTruncated(entry) || l.isKnownCorrupt(height)
			if isMissing && height >= first && height <= last && len(missing) < limit {
				missing = append(missing, height)
			}
		}
	}
	return missing, nil
}

// MeasureRecords returns the total size and the number of the records in the segments that cover first to last. It
// skips a segment whose index cannot be read.
func (l *BlockLog) MeasureRecords(first, last uint64) (size int64, count int) {
	for start := GetSegmentStart(first); start <= last; start += HeightsPerSegment {
		index, err := l.loadIndex(start)
		if err != nil {
			continue
		}
		for _, entry := range &index.entries {
			if entry.size > 0 {
				size += entry.size
				count++
			}
		}
	}
	return size, count
}

// loadIndex returns an empty index for a segment that has no file.
func (l *BlockLog) loadIndex(start uint64) (*segmentIndex, error) {
	file, err := l.fs.OpenReadOnly(formatSegmentName(start))
	if errors.Is(err, iofs.ErrNotExist) {
		return &segmentIndex{start: start}, nil
	}
	if err != nil {
		return nil, err
	}
	defer closeReadOnly(file)
	index, err := loadSegmentIndex(file, start)
	if err != nil {
		return nil, fmt.Errorf("load index of %s: %w", formatSegmentName(start), err)
	}
	return index, nil
}

// Close releases the open segment files. Reads remain possible.
func (l *BlockLog) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	var err error
	for _, writer := range l.writers {
		err = errors.Join(err, writer.file.Close())
	}
	l.writers, l.writeErr = nil, errClosed
	return err
}

// closeReadOnly discards the error, since closing a read-only file cannot lose data.
func closeReadOnly(file vfs.File) { _ = file.Close() }
