package state

import (
	"encoding/binary"
	"iter"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
)

// The order records of an account take 4.9 kB once it has made a few hundred payments, so they are in a file. Memory
// holds 76 B for each account of a page with records, a recordFilter for each payer, and the latest records:
//
//	commit ──append──> orderPage.pending ──flush──> the page's region of the file

const (
	orderPageSize = 64
	// An account's two generations alternate between its two slots, so that a rotation moves no record.
	pageSlotCount = 2 * orderPageSize
)

// The indexes of an account's generations.
const olderGeneration, newerGeneration = 0, 1

// orderGeneration describes the records in one slot: those in the file, followed by those in orderPage.pending.
type orderGeneration struct {
	size     uint32 // in bytes, of all of them
	checksum uint32 // of those in the file
}

// orderLog describes an account's records.
type orderLog struct {
	slots        [2]orderGeneration
	horizon      orderHorizon // that of the last such entry
	filterNumber uint32       // 1 + the index in orderTable.filters, or 0
}

// getSize returns the bytes of both generations.
func (l *orderLog) getSize() int { return int(l.slots[0].size + l.slots[1].size) }

// pageLogs has no pointer, and exactly fills a size class of the allocator.
type pageLogs struct {
	digests logDigests
	logs    [orderPageSize]orderLog
	// regionSizes holds the bytes that each slot takes in the region, also if a rotation has dropped them since.
	regionSizes [pageSlotCount]uint16
}

func (p *pageLogs) getSlot(slot int) *orderGeneration { return &p.logs[slot/2].slots[slot%2] }

// orderPage holds the logs of orderPageSize consecutive accounts.
type orderPage struct {
	*pageLogs // nil without a record
	pending   pendingList
	// rotationParities has the bit of each account whose older generation is in its second slot.
	rotationParities uint64
	// regionEnd is the end of the page's region of the file, or 0 if it has none.
	regionEnd int64
}

func (p *orderPage) findSlot(account uint32, generationIndex int) int {
	offset := account % orderPageSize
	return int(2*offset) + (int(p.rotationParities>>offset&1) ^ generationIndex)
}

// pendingList is a concatenation of a slot's index (1 B) and sized records, oldest first.
type pendingList []byte

func (l pendingList) appendRun(slot int, records recordList) pendingList {
	return append(binary.AppendUvarint(append(l, byte(slot)), uint64(len(records))), records...)
}

func (l pendingList) listRuns() iter.Seq2[int, recordList] {
	return func(yield func(int, recordList) bool) {
		for offset := 0; offset < len(l); {
			slot, size, sizeLength := int(l[offset]), uint64(l[offset+1]), 1
			if size >= 0x80 {
				size, sizeLength = binary.Uvarint(l[offset+1:])
			}
			start := offset + 1 + sizeLength
			if offset = start + int(size); !yield(slot, recordList(l[start:offset])) {
				return
			}
		}
	}
}

// orderTable holds the records of all accounts. Only the writer uses it.
type orderTable struct {
	pages       []orderPage
	pageDigests []chain.Hash // parallel to pages
	filters     pagedList[recordFilter]
	// hasEntries is set from format 5 on.
	hasEntries bool
	// listEnds holds findListEnd of an account's generations, before format 5.
	listEnds map[uint32][2]uint64
	// usedPageCount counts the pages with logs, and pendingSize the bytes of their pending lists.
	usedPageCount, pendingSize int
	totalSize                  int64 // of all generations
	orderFile
}

var emptyOrderPage = orderPage{pageLogs: new(pageLogs)}

// getPage returns the page of account, for reading.
func (t *orderTable) getPage(account uint32) *orderPage {
	if index := int(account / orderPageSize); index < len(t.pages) && t.pages[index].pageLogs != nil {
		return &t.pages[index]
	}
	return &emptyOrderPage
}

func (t *orderTable) editPage(account uint32) *orderPage {
	index := int(account / orderPageSize)
	for index >= len(t.pages) {
		t.pages, t.pageDigests = append(t.pages, orderPage{}), append(t.pageDigests, chain.Hash{})
	}
	page := &t.pages[index]
	if page.pageLogs == nil {
		page.pageLogs = new(pageLogs)
		t.usedPageCount++
	}
	return page
}

func (t *orderTable) getLog(account uint32) *orderLog {
	return &t.getPage(account).logs[account%orderPageSize]
}

func (t *orderTable) getGeneration(account uint32, generationIndex int) *orderGeneration {
	page := t.getPage(account)
	return page.getSlot(page.findSlot(account, generationIndex))
}

// prefetchLog precedes prefetchFilter by a memory latency.
func (t *orderTable) prefetchLog(account uint32) {
	page := t.getPage(account)
	prefetch.RequestValue(&page.logs[account%orderPageSize])
	prefetch.RequestValue(page.digests.getDigest(account))
}

func (t *orderTable) prefetchFilter(account uint32, filterKey uint64) {
	if filter := t.getFilter(account); filter != nil {
		prefetch.RequestValue(filter.getLine(hashFilterKey(filterKey)))
	}
}

// commit applies change. It does no I/O.
func (t *orderTable) commit(change *orderChange) {
	if change.dropsParent {
		// The file's contents are arbitrary to a table that has no region in it.
		*t = orderTable{hasEntries: true, orderFile: orderFile{storage: t.storage, file: t.file, rebuildTable: t.rebuildTable, err: t.err}}
	}
	for index := range change.edits.length {
		if index+2*prefetch.Distance < change.edits.length {
			t.prefetchCommit(change, index)
		}
		edit, end := change.edits.getElement(index), len(change.added)
		if index+1 < change.edits.length {
			end = change.edits.getElement(index + 1).firstAdded
		}
		page := t.editPage(edit.account)
		*page.digests.getDigest(edit.account), page.logs[edit.account%orderPageSize].horizon = edit.digest, edit.horizon
		if edit.rotationCount > 1 {
			t.rotateLog(edit.account)
		}
		if edit.rotationCount > 0 {
			t.appendRecords(edit.account, newerGeneration, change.added[edit.firstAdded:edit.firstNewer])
			t.rotateLog(edit.account)
			*t.editFilter(edit.account) = change.olderFilters[edit.olderFilterIndex]
		}
		t.appendRecords(edit.account, newerGeneration, change.added[edit.firstNewer:end])
	}
	if change.edits.length > 0 {
		copy(t.pageDigests, change.pageDigests)
	}
}

func (t *orderTable) prefetchCommit(change *orderChange, index int) {
	t.prefetchLog(change.edits.getElement(index + 2*prefetch.Distance).account)
	edit := change.edits.getElement(index + prefetch.Distance)
	if added := change.added[edit.firstNewer:]; len(added) > orderIDSize {
		t.prefetchFilter(edit.account, getFilterKey(added))
	}
	if pending := t.getPage(edit.account).pending; len(pending) < cap(pending) {
		prefetch.RequestValue(&pending[:len(pending)+1][len(pending)])
	}
}

func (t *orderTable) appendRecords(account uint32, generationIndex int, records recordList) {
	if len(records) == 0 {
		return
	}
	page := t.editPage(account)
	slot := page.findSlot(account, generationIndex)
	page.getSlot(slot).size += uint32(len(records))
	t.totalSize += int64(len(records))
	t.editFilter(account).addRecords(records, t.hasEntries)
	t.replacePending(page, page.pending.appendRun(slot, records))
	if t.hasEntries {
		return
	}
	if listEnd := records.findListEnd(); listEnd > 0 {
		if t.listEnds == nil {
			t.listEnds = map[uint32][2]uint64{}
		}
		listEnds := t.listEnds[account]
		listEnds[generationIndex] = max(listEnds[generationIndex], listEnd)
		t.listEnds[account] = listEnds
	}
}

func (t *orderTable) replacePending(page *orderPage, pending pendingList) {
	t.pendingSize += len(pending) - len(page.pending)
	page.pending, t.loaded[olderGeneration].isValid, t.loaded[newerGeneration].isValid = pending, false, false
}

// rotateLog drops the older generation, and leaves its slot to the new one.
func (t *orderTable) rotateLog(account uint32) {
	page := t.editPage(account)
	dropped, kept := page.findSlot(account, olderGeneration), page.pending[:0]
	for slot, records := range page.pending.listRuns() {
		if slot != dropped {
			kept = kept.appendRun(slot, records)
		}
	}
	t.replacePending(page, kept)
	t.totalSize -= int64(page.getSlot(dropped).size)
	page.getSlot(dropped).size, page.getSlot(dropped).checksum = 0, 0
	page.rotationParities ^= 1 << (account % orderPageSize)
	if listEnds, found := t.listEnds[account]; found {
		t.listEnds[account] = [2]uint64{olderGeneration: listEnds[newerGeneration]}
	}
}
