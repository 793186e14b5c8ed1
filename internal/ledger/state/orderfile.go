package state

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
)

// An account has up to 2 MB of order records, so a validator keeps them in a file. Memory holds, for each generation,
// the latest few records, a checksum of the others, and a Bloom filter that saves 98% of single payments a read.
//
// Invariant: the file affects only speed. A record is used only after its checksum has matched, and no execution or
// snapshot completes after a failure.

const (
	maxPendingRecords = 32
	// maxUnstoredRecords take as much memory as storedRecords and maxPendingRecords, so an earlier write would save none.
	maxUnstoredRecords = 2 * maxPendingRecords
	// firstExtentSize holds a generation of single payments. Each further extent is twice the size of the one before.
	firstExtentSize = 400 * recordSize
	// filterWordCount gives 9 bits to each of ledger.RememberedCount orders, and makes storedRecords 256 bytes.
	filterWordCount = 28
	filterHashCount = 5
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ScratchFile holds data that need not outlast the process.
type ScratchFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Storage lets a State keep its order records on disk. A State with a nil Storage keeps them in memory.
type Storage interface {
	// CreateFile returns a file with arbitrary contents, which State.Close closes.
	CreateFile() (ScratchFile, error)
	// RebuildState computes the state at height anew, after the file has failed with cause.
	RebuildState(height uint64, cause error) (*State, error)
	// ReportFailure receives the error of a failed write or rebuild. Every later execution and snapshot fails with it.
	ReportFailure(err error)
}

// recordFilter is a Bloom filter of the keys of listFilterKeys.
type recordFilter [filterWordCount]uint64

func listFilterBits(key uint64) (bits [filterHashCount]uint64) {
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := key
	for index := range bits {
		hash *= goldenRatio
		bits[index] = hash >> 32 * (64 * filterWordCount) >> 32
	}
	return bits
}

func (f *recordFilter) addKeys(keys iter.Seq[uint64]) {
	for key := range keys {
		for _, bit := range listFilterBits(key) {
			f[bit/64] |= 1 << (bit % 64)
		}
	}
}

func (f *recordFilter) mayContain(key uint64) bool {
	for _, bit := range listFilterBits(key) {
		if f[bit/64]>>(bit%64)&1 == 0 {
			return false
		}
	}
	return true
}

// storedRecords describes the records of one generation that are in the file.
type storedRecords struct {
	extents  []int64 // offsets
	size     int32   // in bytes
	checksum uint32
	filter   recordFilter
}

// splitByExtent yields the file offset of each part of data, whose first byte is at position of the records.
func (s *storedRecords) splitByExtent(position int, data []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for index := 0; len(data) > 0; index++ {
			extentSize := firstExtentSize << index
			if size := min(len(data), extentSize-position); size > 0 {
				if !yield(s.extents[index]+int64(position), data[:size]) {
					return
				}
				data = data[size:]
			}
			position = max(position-extentSize, 0)
		}
	}
}

// orderFile is the file of an orderTable. An account keeps the extents that it has ever needed.
type orderFile struct {
	storage Storage
	file    ScratchFile // nil until the first write
	size    int64
	// rebuildTable returns an equal table with another file.
	rebuildTable func(cause error) (*orderTable, error)
	err          error
	// loaded caches the last read of each generation index, since an account's transactions execute together.
	loaded [2]struct {
		source  *storedRecords
		records recordList
	}
}

// storePending moves a generation's pending records to the file. They stay in memory if that fails.
func (t *orderTable) storePending(account uint32, generationIndex int) {
	if t.storage == nil || t.err != nil {
		return
	}
	generation := &t.editLog(account).generations[generationIndex]
	if generation.stored == nil {
		generation.stored = &storedRecords{extents: []int64{t.allocateFirstExtent(account, generationIndex)}}
	}
	if err := t.writeRecords(generation.stored, generation.pending); err != nil {
		t.recordFailure(fmt.Errorf("ledger: write the order records of account %d: %w", account, err))
		return
	}
	generation.stored.filter.addKeys(t.listFilterKeys(generation.pending))
	generation.pending = nil
}

// allocateFirstExtent keeps a page's accounts in order, so that a snapshot reads the file almost sequentially.
func (t *orderTable) allocateFirstExtent(account uint32, generationIndex int) int64 {
	const accountSize = 2 * firstExtentSize
	page := t.pages[account/orderPageSize]
	if page.extentsEnd == 0 {
		t.size += orderPageSize * accountSize
		page.extentsEnd = t.size
	}
	offset := page.extentsEnd - int64(orderPageSize-account%orderPageSize)*accountSize
	if other := t.getLog(account).generations[1-generationIndex]; other.stored != nil {
		offset += firstExtentSize
	}
	return offset
}

func (f *orderFile) writeRecords(stored *storedRecords, records recordList) (err error) {
	if f.file == nil {
		if f.file, err = f.storage.CreateFile(); err != nil {
			return err
		}
	}
	for firstExtentSize<<len(stored.extents)-firstExtentSize < int(stored.size)+len(records) {
		stored.extents, f.size = append(stored.extents, f.size), f.size+firstExtentSize<<len(stored.extents)
	}
	for offset, part := range stored.splitByExtent(int(stored.size), records) {
		if _, err := f.file.WriteAt(part, offset); err != nil {
			return err
		}
	}
	stored.size, stored.checksum = stored.size+int32(len(records)), crc32.Update(stored.checksum, checksumTable, records)
	return nil
}

func (f *orderFile) readRecords(stored *storedRecords, buffer recordList) (recordList, error) {
	records := slices.Grow(buffer[:0], int(stored.size)+maxPendingRecords*recordSize)[:stored.size]
	for offset, part := range stored.splitByExtent(0, records) {
		if count, err := f.file.ReadAt(part, offset); count < len(part) {
			return nil, fmt.Errorf("read %d bytes at offset %d: %w", len(part), offset, err)
		}
	}
	if crc32.Checksum(records, checksumTable) != stored.checksum {
		return nil, fmt.Errorf("checksum mismatch at offset %d", stored.extents[0])
	}
	return records, nil
}

// readGeneration returns all records of a generation, which are valid until the next call. It replaces the table if
// the file is damaged, and sets t.err if that fails.
func (t *orderTable) readGeneration(account uint32, generationIndex int) recordList {
	records, err := t.loadGeneration(account, generationIndex)
	if err == nil || t.err != nil {
		return records
	}
	rebuilt, rebuildError := t.rebuildTable(err)
	if rebuildError == nil {
		_ = t.closeFile() // Its contents are no longer needed.
		rebuilt.storage, rebuilt.rebuildTable = t.storage, t.rebuildTable
		*t = *rebuilt
		records, rebuildError = t.loadGeneration(account, generationIndex)
	}
	if rebuildError != nil {
		t.recordFailure(fmt.Errorf("ledger: read the order records of account %d: %w", account, errors.Join(err, rebuildError)))
	}
	return records
}

func (t *orderTable) loadGeneration(account uint32, generationIndex int) (_ recordList, err error) {
	generation, loaded := &t.getLog(account).generations[generationIndex], &t.loaded[generationIndex]
	if generation.stored == nil {
		return generation.pending, nil
	}
	if loaded.source != generation.stored || len(loaded.records) != int(generation.stored.size) {
		loaded.source = generation.stored
		if loaded.records, err = t.readRecords(generation.stored, loaded.records); err != nil {
			return nil, err
		}
	}
	return append(loaded.records, generation.pending...), nil
}

func (f *orderFile) recordFailure(err error) {
	f.err = err
	f.storage.ReportFailure(err)
}

func (f *orderFile) closeFile() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// SetStorage makes the state keep further order records in a file of storage. Call it at most once.
func (s *State) SetStorage(storage Storage) {
	s.orders.storage = storage
	s.orders.rebuildTable = func(cause error) (*orderTable, error) {
		rebuilt, err := storage.RebuildState(s.summary.Height, cause)
		if err != nil {
			return nil, err
		}
		if rebuilt.summary != s.summary {
			return nil, errors.Join(fmt.Errorf("the state was rebuilt up to height %d, and differs from that at height %d",
				rebuilt.summary.Height, s.summary.Height), rebuilt.Close())
		}
		return &rebuilt.orders, nil
	}
}

// Close releases the file of a state with a Storage. Only the writer calls it, and the methods of other goroutines
// remain usable.
func (s *State) Close() error { return s.orders.closeFile() }
