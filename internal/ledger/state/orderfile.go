package state

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
)

// A page's region of the file holds the first maxRegionShare bytes of each of its slots, end to end. A flush rewrites
// the region with one read and one write. Further bytes of a slot are appended to extents of its own.
//
// Invariant: the file affects only speed. A record is used only after its checksum has matched, and no execution or
// snapshot completes after a failure.

const (
	// maxRegionShare holds a generation of single payments. Each extent is twice the size of the one before.
	maxRegionShare = 4096
	regionSize     = pageSlotCount * maxRegionShare
	// meanPendingSize trades memory for disk traffic: a flush of a full region moves 320 kB each way for twice these bytes.
	meanPendingSize = 4 << 10
	// maxPendingSize bounds the bytes that a read scans.
	maxPendingSize = 4 * meanPendingSize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ScratchFile holds data that need not outlast the process.
type ScratchFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Prefetch may start to load a range into the cache, and does not wait for it.
	Prefetch(offset, size int64)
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

// orderFile is the file of an orderTable. A slot keeps the extents that it has ever needed.
type orderFile struct {
	storage Storage
	file    ScratchFile // nil until the first write
	size    int64
	extents map[slotID][]int64 // offsets
	// rebuildTable returns an equal table with another file.
	rebuildTable func(cause error) (*orderTable, error)
	err          error
	// nextFlushIndex is the page at which the next flush starts.
	nextFlushIndex int
	// loaded caches the last read of each generation index, since an account's transactions execute together.
	loaded [2]struct {
		account uint32
		isValid bool
		records recordList
	}
	image  pageImage
	buffer recordList
}

type slotID struct{ pageIndex, slot int }

// pageImage holds a page's records, except for those in extents.
type pageImage struct {
	region, pending []byte
	// The parts of slot i are from offset i to offset i + 1.
	regionOffsets, pendingOffsets [pageSlotCount + 1]int
}

// getParts returns the records of a slot that are in the region and pending, and the size of all that are not pending.
func (i *pageImage) getParts(page *orderPage, slot int) (inRegion, pending recordList, storedSize int) {
	pending = i.pending[i.pendingOffsets[slot]:i.pendingOffsets[slot+1]]
	storedSize = int(page.getSlot(slot).size) - len(pending)
	return i.region[i.regionOffsets[slot]:][:min(storedSize, maxRegionShare)], pending, storedSize
}

// loadImage sets f.image to the unverified records of page.
func (f *orderFile) loadImage(page *orderPage) error {
	image := &f.image
	var cursors [pageSlotCount]int
	for slot, records := range page.pending.listRuns() {
		cursors[slot] += len(records)
	}
	for slot, size := range cursors {
		image.regionOffsets[slot+1] = image.regionOffsets[slot] + int(page.regionSizes[slot])
		image.pendingOffsets[slot+1], cursors[slot] = image.pendingOffsets[slot]+size, image.pendingOffsets[slot]
	}
	image.pending = resetBuffer(image.pending, len(page.pending))[:len(page.pending)]
	for slot, records := range page.pending.listRuns() {
		cursors[slot] += copy(image.pending[cursors[slot]:], records)
	}
	size := image.regionOffsets[pageSlotCount]
	image.region = resetBuffer(image.region, size)[:size]
	return f.readBytes(image.region, page.regionEnd-regionSize)
}

func (f *orderFile) readBytes(data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	if count, err := f.file.ReadAt(data, offset); count < len(data) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(data), offset, err)
	}
	return nil
}

// splitByExtent yields the file offset of each part of data, whose first byte is at position of the slot's extents. It
// allocates the extents that are missing.
func (f *orderFile) splitByExtent(id slotID, position int, data []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for index := 0; len(data) > 0; index++ {
			extentSize := 2 * maxRegionShare << index
			if index == len(f.extents[id]) {
				f.extents[id], f.size = append(f.extents[id], f.size), f.size+int64(extentSize)
			}
			if size := min(len(data), extentSize-position); size > 0 {
				if !yield(f.extents[id][index]+int64(position), data[:size]) {
					return
				}
				data = data[size:]
			}
			position = max(position-extentSize, 0)
		}
	}
}

// completeStored extends records, the part of a slot in the region, to storedSize bytes, and verifies them.
func (t *orderTable) completeStored(id slotID, records recordList, storedSize int) (recordList, error) {
	if start := len(records); start < storedSize {
		records = slices.Grow(records, storedSize-start)[:storedSize]
		for offset, part := range t.splitByExtent(id, 0, records[start:]) {
			if err := t.readBytes(part, offset); err != nil {
				return nil, err
			}
		}
	}
	if crc32.Checksum(records, checksumTable) != t.pages[id.pageIndex].getSlot(id.slot).checksum {
		return nil, fmt.Errorf("checksum mismatch in slot %d of page %d", id.slot, id.pageIndex)
	}
	return records, nil
}

// readGeneration returns all records of a generation, which are valid until the next call with that index. It returns
// none if it has set t.err.
func (t *orderTable) readGeneration(account uint32, generationIndex int) recordList {
	if t.getGeneration(account, generationIndex).size == 0 {
		return nil
	}
	loaded := &t.loaded[generationIndex]
	if !loaded.isValid || loaded.account != account {
		var records recordList
		isValid := t.runRead(func() (err error) {
			records, err = t.loadGeneration(account, generationIndex, loaded.records[:0])
			return err
		})
		loaded.account, loaded.isValid, loaded.records = account, isValid, records
	}
	return loaded.records
}

func (t *orderTable) loadGeneration(account uint32, generationIndex int, buffer recordList) (recordList, error) {
	page := t.getPage(account)
	id := slotID{int(account / orderPageSize), page.findSlot(account, generationIndex)}
	t.buffer = t.buffer[:0]
	for slot, records := range page.pending.listRuns() {
		if slot == id.slot {
			t.buffer = append(t.buffer, records...)
		}
	}
	storedSize := int(page.getSlot(id.slot).size) - len(t.buffer)
	records := slices.Grow(buffer, storedSize+len(t.buffer))[:min(storedSize, maxRegionShare)]
	if err := t.readBytes(records, page.findOffset(id.slot)); err != nil {
		return nil, err
	}
	records, err := t.completeStored(id, records, storedSize)
	if err != nil {
		return nil, err
	}
	return append(records, t.buffer...), nil
}

// findOffset returns the file offset of a slot's part of the region.
func (p *orderPage) findOffset(slot int) int64 {
	offset := p.regionEnd - regionSize
	for _, size := range p.regionSizes[:slot] {
		offset += int64(size)
	}
	return offset
}

// prefetchRecords starts the read of account's part of the region, so that the disk serves many reads at once.
func (t *orderTable) prefetchRecords(account uint32) {
	page, slot := t.getPage(account), 2*int(account%orderPageSize)
	if size := int64(page.regionSizes[slot]) + int64(page.regionSizes[slot+1]); size > 0 {
		t.file.Prefetch(page.findOffset(slot), size)
	}
}

// runRead reports whether read has succeeded. After a failure it replaces the table and calls read again, and sets
// t.err if that fails too.
func (t *orderTable) runRead(read func() error) bool {
	if t.err != nil {
		return false
	}
	err := read()
	if err == nil {
		return true
	}
	rebuilt, rebuildError := t.rebuildTable(err)
	if rebuildError == nil {
		_ = t.closeFile() // Its contents are no longer needed.
		rebuilt.storage, rebuilt.rebuildTable = t.storage, t.rebuildTable
		*t = *rebuilt
		rebuildError = read()
	}
	if rebuildError != nil {
		t.recordFailure(fmt.Errorf("ledger: read the order records: %w", errors.Join(err, rebuildError)))
	}
	return rebuildError == nil
}

// FlushOrders moves recent order records from memory to the file. Commit does that first if it is still due, so a call
// between two blocks shortens the next Commit. Only the writer calls it.
func (s *State) FlushOrders() {
	// Pages take turns, or under an even load they would all fill and be flushed in the same few blocks.
	t := &s.orders
	start := t.nextFlushIndex
	for step := range t.pages {
		index := (start + step) % len(t.pages)
		size := len(t.pages[index].pending)
		isTurn := size > meanPendingSize && t.pendingSize > t.usedPageCount*meanPendingSize
		if (isTurn || size > maxPendingSize) && t.runRead(func() error { return t.loadImage(&t.pages[index]) }) {
			t.storeImage(index)
		}
		if isTurn {
			t.nextFlushIndex = index + 1
		}
	}
	if cap(t.image.pending) > regionSize {
		t.image.pending = nil // Only a block of long lists needs so much.
	}
}

// storeImage moves the pending records of a page, which t.image holds, to the file. It sets t.err if that fails.
func (t *orderTable) storeImage(pageIndex int) {
	if err := t.writeImage(pageIndex); err != nil {
		t.recordFailure(fmt.Errorf("ledger: write the order records of the accounts from %d on: %w", pageIndex*orderPageSize, err))
		return
	}
	t.replacePending(&t.pages[pageIndex], nil)
}

// writeImage copies the stored records unverified. Their checksums still expose any damage.
func (t *orderTable) writeImage(pageIndex int) error {
	page := &t.pages[pageIndex]
	if page.regionEnd == 0 {
		if err := t.openFile(); err != nil {
			return err
		}
		t.size += regionSize
		page.regionEnd = t.size
	}
	t.buffer = t.buffer[:0]
	for slot := range pageSlotCount {
		inRegion, pending, storedSize := t.image.getParts(page, slot)
		fittingSize := min(len(pending), maxRegionShare-len(inRegion))
		t.buffer = append(append(t.buffer, inRegion...), pending[:fittingSize]...)
		for offset, part := range t.splitByExtent(slotID{pageIndex, slot}, storedSize-len(inRegion), pending[fittingSize:]) {
			if _, err := t.file.WriteAt(part, offset); err != nil {
				return err
			}
		}
		generation := page.getSlot(slot)
		generation.checksum, page.regionSizes[slot] = crc32.Update(generation.checksum, checksumTable, pending), uint16(len(inRegion)+fittingSize)
	}
	_, err := t.file.WriteAt(t.buffer, page.regionEnd-regionSize)
	return err
}

func (f *orderFile) openFile() (err error) {
	if f.extents == nil {
		f.extents = map[slotID][]int64{}
	}
	if f.file == nil && f.storage == nil {
		f.file = memoryFile{}
	} else if f.file == nil {
		f.file, err = f.storage.CreateFile()
	}
	return err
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

// SetStorage makes the state keep its order records in a file of storage. Call it at most once, before the first Commit.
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

// Close aborts any running snapshot, and releases the file of a state with a Storage. Only the writer calls it, and the methods of other goroutines
// remain usable.
func (s *State) Close() error {
	s.abortSnapshot()
	return s.orders.closeFile()
}
