package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"syscall"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A segment file holds the records of HeightsPerSegment consecutive heights:
//
//	header frame | one index entry per height | record frames in append order
//
// Invariant: an index entry is written only after its record is durable. An
// invalid frame that has an entry is therefore corruption, and one after the
// last indexed record is a torn tail. The next append's fsync makes the entry
// durable; until then loadSegmentIndex recovers it from the record.

const (
	// An index entry is the record's offset (8), its size (4) and their checksum (4).
	indexEntrySize = 16
	recordsOffset  = frameHeaderSize + HeightsPerSegment*indexEntrySize

	segmentPrefix = "blocks-"
	segmentSuffix = ".log"
)

// GetSegmentStart returns the first height of the segment that covers height.
func GetSegmentStart(height uint64) uint64 { return height - height%HeightsPerSegment }

func formatSegmentName(height uint64) string {
	return formatHeightName(segmentPrefix, GetSegmentStart(height), segmentSuffix)
}

// indexEntry locates a record frame. The zero value means that there is none.
type indexEntry struct{ offset, size int64 }

func getIndexEntryOffset(height uint64) int64 {
	return frameHeaderSize + int64(height%HeightsPerSegment)*indexEntrySize
}

func (e indexEntry) encode() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, indexEntrySize), uint64(e.offset))
	data = binary.BigEndian.AppendUint32(data, uint32(e.size))
	return binary.BigEndian.AppendUint32(data, computeChecksum(data))
}

// decodeIndexEntry returns the zero entry for unwritten or damaged data.
func decodeIndexEntry(data []byte) indexEntry {
	const maxOffset = 1 << 50
	entry := indexEntry{offset: int64(binary.BigEndian.Uint64(data)), size: int64(binary.BigEndian.Uint32(data[8:]))}
	if entry.offset < recordsOffset || entry.offset > maxOffset || entry.size < frameHeaderSize ||
		binary.BigEndian.Uint32(data[12:]) != computeChecksum(data[:12]) {
		return indexEntry{}
	}
	return entry
}

// segmentIndex is the recovered index of one segment file.
type segmentIndex struct {
	start   uint64
	entries [HeightsPerSegment]indexEntry
	// end is the offset after the last indexed or intact record.
	end      int64
	fileSize int64
	// hasUnreadRecords reports that a read error has hidden records, which may be intact.
	hasUnreadRecords bool
	// recoveredHeights lists the heights whose entry in the file is missing or outdated.
	recoveredHeights []uint64
	// table is the file up to recordsOffset, with zeros for each page that could not be read.
	table [recordsOffset]byte
	// tableError is the EIO of such a page.
	tableError error
}

// readTable fills s.table from a file of size bytes.
func (s *segmentIndex) readTable(file vfs.File, size int64) (err error) {
	if s.tableError, err = readPages(file, s.table[:min(size, recordsOffset)]); err != nil {
		return err
	}
	// The header holds only the version and start, so damage to it loses nothing.
	if _, err := readFrame(bytes.NewReader(s.table[:]), kindSegment, 0, frameHeaderSize); !errors.Is(err, ErrCorrupt) {
		return err
	}
	return nil
}

// loadSegmentIndex reads the index of the segment that starts at height start
// and completes it from the records that it does not cover. It writes nothing.
func loadSegmentIndex(file vfs.File, start uint64) (*segmentIndex, error) {
	index := &segmentIndex{start: start, end: recordsOffset}
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	if err := index.readTable(file, size); err != nil {
		return nil, err
	}
	// A concurrent append may have added entries since size was read.
	if index.fileSize, err = file.GetSize(); err != nil {
		return nil, err
	}
	var indexed []indexEntry
	for position := range uint64(HeightsPerSegment) {
		if entry := decodeIndexEntry(index.table[getIndexEntryOffset(position):]); entry.size > 0 {
			index.entries[position] = entry
			indexed = append(indexed, entry)
		}
	}
	slices.SortFunc(indexed, func(a, b indexEntry) int { return cmp.Compare(a.offset, b.offset) })
	for _, entry := range indexed {
		if err := index.scanRecords(file, min(entry.offset, size)); err != nil {
			return nil, err
		}
		index.end = max(index.end, entry.offset+entry.size)
	}
	return index, index.scanRecords(file, size)
}

// scanRecords indexes the consecutive intact records between s.end and limit.
func (s *segmentIndex) scanRecords(file vfs.File, limit int64) error {
	for s.end < limit {
		record, err := readFrame(file, kindBlock, s.end, limit)
		if errors.Is(err, ErrCorrupt) || (err == nil && GetSegmentStart(record.key) != s.start) {
			// Only an unreadable entry may locate the intact records after this one.
			s.hasUnreadRecords = s.hasUnreadRecords || s.tableError != nil
			return nil
		}
		if errors.Is(err, syscall.EIO) {
			s.hasUnreadRecords = true
			return nil
		}
		if err != nil {
			return err
		}
		// The later of two records for one height is the repair of the earlier.
		if entry := &s.entries[record.key-s.start]; entry.offset < s.end {
			*entry = indexEntry{offset: s.end, size: record.getSize()}
			s.recoveredHeights = append(s.recoveredHeights, record.key)
		}
		s.end += record.getSize()
	}
	return nil
}

func (s *segmentIndex) isTruncated(entry indexEntry) bool {
	return entry.offset+entry.size > s.fileSize
}

func (s *segmentIndex) findLastHeight() (uint64, bool) {
	for position := HeightsPerSegment - 1; position >= 0; position-- {
		if s.entries[position].size > 0 {
			return s.start + uint64(position), true
		}
	}
	return 0, false
}

// readRecord reads the record of height that entry locates. One on an unreadable sector counts as corrupt.
func readRecord(file vfs.File, height uint64, entry indexEntry) (Record, error) {
	if entry.size == 0 {
		return Record{}, ErrNotFound
	}
	size, err := file.GetSize()
	if err != nil {
		return Record{}, err
	}
	source, err := readFrame(file, kindBlock, entry.offset, min(size, entry.offset+entry.size))
	if errors.Is(err, syscall.EIO) {
		return Record{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return Record{}, err
	}
	if source.key != height {
		return Record{}, fmt.Errorf("record has height %d: %w", source.key, ErrCorrupt)
	}
	return decodeRecord(source)
}

// segmentWriter appends to one segment file.
type segmentWriter struct {
	file  vfs.File
	start uint64
	end   int64
	// hasGap means that unreadable bytes precede end, so that only its index entry locates the next record.
	hasGap bool
}

// openSegmentWriter opens or creates a segment, removes a torn tail and
// rewrites missing index entries. Every step is idempotent, so recovery may be
// interrupted at any point.
func (l *BlockLog) openSegmentWriter(start uint64) (*segmentWriter, error) {
	file, err := l.fs.OpenReadWrite(formatSegmentName(start))
	if errors.Is(err, syscall.EROFS) || errors.Is(err, iofs.ErrPermission) || errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrUnwritable, err)
	}
	if err != nil {
		return nil, err
	}
	writer := &segmentWriter{file: pageClearingFile{file}, start: start}
	index, err := loadSegmentIndex(file, start)
	if err == nil {
		l.recordTruncation(index)
		err = writer.recoverTail(index)
	}
	if err == nil {
		err = l.fs.SyncDirectory()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

func (w *segmentWriter) recoverTail(index *segmentIndex) error {
	w.end = index.end
	if index.hasUnreadRecords { // They count as missing, but the read error may pass, so they are not truncated.
		w.end = max(w.end, index.fileSize)
		if w.hasGap = w.end > index.end; index.tableError != nil {
			return nil //nolint:nilerr // The unreadable index stays as it is.
		}
	}
	if err := w.file.Truncate(w.end); err != nil {
		return err
	}
	// Index entries and unindexed records may be readable but not durable. After a failed
	// fsync, Linux marks their pages clean, so only writing them again lets an fsync cover them.
	copy(index.table[:], encodeFrame(kindSegment, w.start, nil))
	if _, err := w.file.WriteAt(index.table[:], 0); err != nil {
		return err
	}
	for _, height := range index.recoveredHeights {
		entry := index.entries[height-w.start]
		if err := w.rewriteRange(entry.offset, entry.size); err != nil {
			return err
		}
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	for _, height := range index.recoveredHeights {
		if err := w.writeIndexEntry(height, index.entries[height-w.start]); err != nil {
			return err
		}
	}
	return nil
}

func (w *segmentWriter) rewriteRange(offset, size int64) error {
	data := make([]byte, size)
	if err := readFull(w.file, data, offset); err != nil {
		return err
	}
	_, err := w.file.WriteAt(data, offset)
	return err
}

// appendRecords makes records durable with one fsync and then indexes them. After a gap it also syncs the index.
func (w *segmentWriter) appendRecords(records []Record) error {
	entries := make([]indexEntry, len(records))
	for position := range records {
		end, err := writeParts(w.file, w.end, records[position].encodeParts()...)
		if err != nil {
			return err
		}
		entries[position] = indexEntry{offset: w.end, size: end - w.end}
		w.end = end
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	for position, entry := range entries {
		if err := w.writeIndexEntry(records[position].Height, entry); err != nil {
			return err
		}
	}
	if w.hasGap {
		w.hasGap = false
		return w.file.Sync()
	}
	return nil
}

func (w *segmentWriter) writeIndexEntry(height uint64, entry indexEntry) error {
	_, err := w.file.WriteAt(entry.encode(), getIndexEntryOffset(height))
	return err
}
