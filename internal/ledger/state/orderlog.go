package state

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"iter"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// The order records of all accounts are under one leaf of the account tree, so they add no byte to an answer:
//
//	record ──chain──> orderLog.digest ──64 accounts──> orderPage.digest ──> leaf

const orderPageSize = 64

// recordList is a concatenation of entries or, before format 5, of big-endian records, as in snapshots and in the order file.
type recordList []byte

func (l recordList) getRecord(offset int) orderRecord {
	return orderRecord(binary.BigEndian.Uint64(l[offset:]))
}

func (l recordList) findRecord(query recordQuery) (orderRecord, bool) {
	for offset := 0; offset < len(l); offset += recordSize {
		if record := l.getRecord(offset); query.matchRecord(record) {
			return record, true
		}
	}
	return 0, false
}

// findListEnd returns 1 + the sent entry's index in the last list record, or 0.
func (l recordList) findListEnd() uint64 {
	for offset := len(l) - recordSize; offset >= 0; offset -= recordSize {
		if record := l.getRecord(offset); record%recordStep == listStartMarker {
			return uint64(record/recordStep) + 1
		}
	}
	return 0
}

// orderGeneration holds the records of stored, which is nil until some are in the order file, followed by pending.
type orderGeneration struct {
	stored  *storedRecords
	pending recordList
	listEnd uint64 // findListEnd of all of them, before format 5
}

// mayHaveStored reports false only if no stored record has filterKey.
func (g *orderGeneration) mayHaveStored(filterKey uint64) bool {
	return g.stored != nil && g.stored.filter.mayContain(filterKey)
}

// The indexes of orderLog.generations.
const olderGeneration, newerGeneration = 0, 1

// orderLog holds an account's records.
type orderLog struct {
	generations [2]orderGeneration
	digest      chain.Hash
	horizon     orderHorizon // that of the last such entry
}

// getSize returns the bytes of both generations, wherever they are kept.
func (l *orderLog) getSize() (size int) {
	for _, generation := range l.generations {
		if size += len(generation.pending); generation.stored != nil {
			size += int(generation.stored.size)
		}
	}
	return size
}

type orderPage struct {
	logs   [orderPageSize]orderLog
	digest chain.Hash
	// extentsEnd is the end of the page's first extents in the order file, or 0 if it has none.
	extentsEnd int64
}

// orderTable holds the records of all accounts. Only the writer uses it.
type orderTable struct {
	pages []*orderPage // nil for each orderPageSize accounts without a record
	// hasEntries is set from format 5 on.
	hasEntries bool
	orderFile
}

// orderEdit is a block's effect on an account's log. It holds none of the parent state's records. The log is the
// parent's generations from index rotationCount on, followed by orderChange.added from firstAdded on.
type orderEdit struct {
	account       uint32
	rotationCount int // at most 2
	// firstNewer is the offset in orderChange.added of the last rotation, or else firstAdded.
	firstAdded, firstNewer int
	digest                 chain.Hash
	horizon                orderHorizon
}

// orderChange is a block's effect on the orderTable.
type orderChange struct {
	edits       pagedList[orderEdit] // by account
	added       recordList
	pageDigests []chain.Hash // of all pages
	// dropsParent marks the first block after format 4, whose records answer for no later order.
	dropsParent bool
}

func (t *orderTable) getLog(account uint32) *orderLog {
	if page := int(account / orderPageSize); page < len(t.pages) && t.pages[page] != nil {
		return &t.pages[page].logs[account%orderPageSize]
	}
	return &emptyOrderLog
}

var emptyOrderLog orderLog

func (t *orderTable) editLog(account uint32) *orderLog {
	page := int(account / orderPageSize)
	t.pages = append(t.pages, make([]*orderPage, max(page+1-len(t.pages), 0))...)
	if t.pages[page] == nil {
		t.pages[page] = new(orderPage)
	}
	return &t.pages[page].logs[account%orderPageSize]
}

func (t *orderTable) findRecord(account uint32, generationIndex int, query recordQuery) (orderRecord, bool) {
	generation := &t.getLog(account).generations[generationIndex]
	if generation.mayHaveStored(query.pattern.getFilterKey()) {
		return t.readGeneration(account, generationIndex).findRecord(query)
	}
	return generation.pending.findRecord(query)
}

// hashGeneration returns the start of a log's chain. Its input never has the 40 bytes of extendDigest's.
func hashGeneration(older recordList) chain.Hash {
	if len(older) == 0 {
		return chain.Hash{}
	}
	hash := sha256.New()
	hash.Write([]byte{1})
	hash.Write(older)
	return chain.Hash(hash.Sum(nil))
}

func extendDigest(digest chain.Hash, records recordList) chain.Hash {
	var buffer [sha256.Size + recordSize]byte
	for ; len(records) > 0; records = records[recordSize:] {
		digest = sha256.Sum256(append(append(buffer[:0], digest[:]...), records[:recordSize]...))
	}
	return digest
}

// finish returns the leaf of parent after the change, which is zero if no account has a record.
func (c *orderChange) finish(parent *orderTable) chain.Hash {
	c.pageDigests = parent.appendPageDigests(c.pageDigests[:0])
	for index := 0; index < c.edits.length; {
		page := c.edits.getElement(index).account / orderPageSize
		digests := parent.listLogDigests(page)
		for ; index < c.edits.length && c.edits.getElement(index).account/orderPageSize == page; index++ {
			edit := c.edits.getElement(index)
			copy(digests[edit.account%orderPageSize*sha256.Size:], edit.digest[:])
		}
		c.pageDigests = append(c.pageDigests, make([]chain.Hash, max(int(page)+1-len(c.pageDigests), 0))...)
		c.pageDigests[page] = digests.computeDigest()
	}
	return computeOrdersLeaf(c.pageDigests)
}

type logDigests [orderPageSize * sha256.Size]byte

func (t *orderTable) listLogDigests(page uint32) (digests logDigests) {
	for offset := range uint32(orderPageSize) {
		copy(digests[offset*sha256.Size:], t.getLog(page*orderPageSize + offset).digest[:])
	}
	return digests
}

func (d *logDigests) computeDigest() chain.Hash {
	if *d == (logDigests{}) {
		return chain.Hash{}
	}
	return sha256.Sum256(d[:])
}

func (t *orderTable) appendPageDigests(digests []chain.Hash) []chain.Hash {
	for _, page := range t.pages {
		digests = append(digests, chain.Hash{})
		if page != nil {
			digests[len(digests)-1] = page.digest
		}
	}
	return digests
}

// computeOrdersLeaf hashes a multiple of 36 bytes, which is never the size of a ledger.RecentEntry.
func computeOrdersLeaf(pageDigests []chain.Hash) chain.Hash {
	var buffer []byte
	for page, digest := range pageDigests {
		if digest != (chain.Hash{}) {
			buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(page)), digest[:]...)
		}
	}
	if buffer == nil {
		return chain.Hash{}
	}
	return sha256.Sum256(buffer)
}

func (t *orderTable) commit(change *orderChange) {
	if change.dropsParent {
		// The file's contents are arbitrary to a table that has no extents in it.
		t.pages, t.hasEntries, t.size = nil, true, 0
	}
	end := len(change.added)
	for index := change.edits.length - 1; index >= 0; index-- {
		edit := change.edits.getElement(index)
		log := t.editLog(edit.account)
		log.digest, log.horizon = edit.digest, edit.horizon
		if edit.rotationCount > 1 {
			t.rotateLog(edit.account)
		}
		if edit.rotationCount > 0 {
			t.appendRecords(edit.account, newerGeneration, change.added[edit.firstAdded:edit.firstNewer])
			t.rotateLog(edit.account)
		}
		t.appendRecords(edit.account, newerGeneration, change.added[edit.firstNewer:end])
		t.pages[edit.account/orderPageSize].digest, end = change.pageDigests[edit.account/orderPageSize], edit.firstAdded
	}
}

func (t *orderTable) appendRecords(account uint32, generationIndex int, records recordList) {
	generation := &t.editLog(account).generations[generationIndex]
	generation.pending = append(generation.pending, records...)
	if !t.hasEntries {
		generation.listEnd = max(generation.listEnd, records.findListEnd())
	}
	if count := len(generation.pending) / recordSize; count >= maxUnstoredRecords || generation.stored != nil && count >= maxPendingRecords {
		t.storePending(account, generationIndex)
	}
}

// rotateLog drops the older generation, and leaves its extents to the new one.
func (t *orderTable) rotateLog(account uint32) {
	generations := &t.editLog(account).generations
	if generations[newerGeneration].stored != nil {
		t.storePending(account, newerGeneration)
	}
	dropped := generations[olderGeneration].stored
	if dropped != nil {
		dropped = &storedRecords{extents: dropped.extents}
	}
	*generations = [...]orderGeneration{generations[newerGeneration], {stored: dropped}}
}

// getUnitSize returns the bytes in which a snapshot counts a generation.
func (t *orderTable) getUnitSize() int {
	if t.hasEntries {
		return 1
	}
	return recordSize
}

// listFilterKeys yields the key of each of records in a recordFilter.
func (t *orderTable) listFilterKeys(records recordList) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if t.hasEntries {
			records.listEntries()(func(entry orderEntry) bool { return yield(getFilterKey(entry.getID())) })
			return
		}
		for offset := 0; offset < len(records) && yield(records.getRecord(offset).getFilterKey()); {
			offset += recordSize
		}
	}
}

// restoreLog derives the digest and the horizon of a log. It reports whether the digest covers all of newer.
func (t *orderTable) restoreLog(log *orderLog, older, newer recordList) bool {
	if log.digest = hashGeneration(older); !t.hasEntries {
		log.digest = extendDigest(log.digest, newer)
		return true
	}
	size := 0
	for entry := range newer.listEntries() {
		if log.digest, size = extendByEntry(log.digest, entry), size+len(entry); entry.isHorizon() {
			log.horizon = entry.readHorizon()
		}
	}
	return size == len(newer)
}

// writeTo writes the logs of accountCount accounts.
func (t *orderTable) writeTo(output io.Writer, accountCount int) error {
	var buffer []byte
	for account := range uint32(accountCount) {
		buffer = buffer[:0]
		for generationIndex := range emptyOrderLog.generations {
			records := t.readGeneration(account, generationIndex)
			buffer = append(binary.AppendUvarint(buffer, uint64(len(records)/t.getUnitSize())), records...)
		}
		if _, err := output.Write(buffer); err != nil {
			return err
		}
	}
	return t.err
}

// readFrom inverts writeTo.
func (t *orderTable) readFrom(reader *wire.Reader, accountCount int) {
	readRecords := func() recordList {
		unitSize := t.getUnitSize()
		return reader.Bytes(unitSize * codec.ReadCount(reader, maxGenerationSize/unitSize, unitSize))
	}
	for account := uint32(0); int(account) < accountCount && t.err == nil; account++ {
		if older, newer := readRecords(), readRecords(); len(older)+len(newer) > 0 {
			if !t.restoreLog(t.editLog(account), older, newer) {
				reader.Fail("the order entries of account %d are malformed", account)
			}
			t.appendRecords(account, olderGeneration, older)
			t.appendRecords(account, newerGeneration, newer)
		}
	}
	for index, page := range t.pages {
		if page != nil {
			digests := t.listLogDigests(uint32(index))
			page.digest = digests.computeDigest()
		}
	}
}
