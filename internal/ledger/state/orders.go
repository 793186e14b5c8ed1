package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// The order records of all accounts are under one leaf of the account tree, so they add no byte to an answer:
//
//	record ──chain──> orderLog.digest ──64 accounts──> orderPage.digest ──> leaf

// orderRecord is the result of up to recordRowCount rows of a part. Its high 56 bits are the part's fingerprint plus
// the index of the record within the part. Bit i of the low byte is set if row i was paid, by the part or
// earlier under its payout.
type orderRecord uint64

const (
	recordRowCount  = 7
	recordCancelled = 1 << recordRowCount
	recordStep      = 1 << 8
	orderPageSize   = 64
	// listStartMarker is a low byte that no part has. The high 56 bits are then the index of a list's sent entry.
	listStartMarker = 0xff
)

// orderLog holds an account's records of two generations, oldest first.
type orderLog struct {
	records    []orderRecord
	olderCount int // of the previous generation
	digest     chain.Hash
}

type orderPage struct {
	logs   [orderPageSize]orderLog
	digest chain.Hash
}

// orderTable has a nil page for each orderPageSize accounts without a record.
type orderTable []*orderPage

// orderEdit is an account's log within a block. Its records alias the parent state's and are followed by those from
// firstAdded on in orderChange.added, so a payment copies none.
type orderEdit struct {
	orderLog
	account    uint32
	firstAdded int
}

// orderChange is a block's effect on the orderTable.
type orderChange struct {
	edits       pagedList[orderEdit] // by account
	added       []orderRecord
	pageDigests []chain.Hash // of all pages
}

func (t orderTable) getLog(account uint32) *orderLog {
	if page := int(account / orderPageSize); page < len(t) && t[page] != nil {
		return &t[page].logs[account%orderPageSize]
	}
	return &emptyOrderLog
}

var emptyOrderLog orderLog

func (t *orderTable) editLog(account uint32) *orderLog {
	page := int(account / orderPageSize)
	*t = append(*t, make(orderTable, max(page+1-len(*t), 0))...)
	if (*t)[page] == nil {
		(*t)[page] = new(orderPage)
	}
	return &(*t)[page].logs[account%orderPageSize]
}

func appendRecords(buffer []byte, records []orderRecord) []byte {
	for _, record := range records {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(record))
	}
	return buffer
}

// hashGeneration returns the start of a log's chain. Its input never has the 40 bytes of extendDigest's.
func hashGeneration(older []orderRecord) chain.Hash {
	if len(older) == 0 {
		return chain.Hash{}
	}
	return sha256.Sum256(appendRecords([]byte{1}, older))
}

func (l *orderLog) extendDigest(records ...orderRecord) {
	var buffer [sha256.Size + 8]byte
	for _, record := range records {
		l.digest = sha256.Sum256(binary.BigEndian.AppendUint64(append(buffer[:0], l.digest[:]...), uint64(record)))
	}
}

// editOrders returns the log of the current transaction's account. Accounts execute in ascending order.
func (e *executor) editOrders() *orderEdit {
	edits, account := &e.orders.edits, e.contents.Account
	if edits.length == 0 || edits.getElement(edits.length-1).account != account {
		*edits.addElement() = orderEdit{*e.state.orders.getLog(account), account, len(e.orders.added)}
	}
	return edits.getElement(edits.length - 1)
}

// rotateOrders drops the older generation if the current transaction's sequence number starts a new one.
func (e *executor) rotateOrders(window ledger.SequenceWindow) {
	isNewGeneration := (e.contents.Sequence+1)/ledger.OrderGeneration > window.End/ledger.OrderGeneration
	if !isNewGeneration || e.summary.Format < chain.Format3 {
		return
	}
	edit := e.editOrders()
	older := slices.Concat(edit.records[edit.olderCount:], e.orders.added[edit.firstAdded:])
	edit.orderLog = orderLog{older, len(older), hashGeneration(older)}
	e.orders.added = e.orders.added[:edit.firstAdded]
}

func (e *executor) findRecord(edit *orderEdit, key orderRecord) (orderRecord, bool) {
	for _, records := range [...][]orderRecord{e.orders.added[edit.firstAdded:], edit.records} {
		for _, record := range records {
			if record^key < recordStep {
				return record, true
			}
		}
	}
	return 0, false
}

func (e *executor) addRecord(edit *orderEdit, record orderRecord) {
	e.orders.added = append(e.orders.added, record)
	edit.extendDigest(record)
}

// recordListStart records that the current transaction starts a list.
func (e *executor) recordListStart(edit *orderEdit) {
	e.addRecord(edit, orderRecord(e.peekAccount(edit.account).Sent.Count*recordStep|listStartMarker))
}

// hasUnknownList reports whether a list started after the first KnownCount sent entries of the current transaction.
func (e *executor) hasUnknownList(edit *orderEdit) bool {
	sentCount := e.peekAccount(edit.account).Sent.Count
	unknownCount := uint64(uint8(sentCount) - e.contents.KnownCount)
	isUnknownList := func(record orderRecord) bool {
		return record%recordStep == listStartMarker && sentCount-uint64(record/recordStep) <= unknownCount
	}
	return slices.ContainsFunc(e.orders.added[edit.firstAdded:], isUnknownList) ||
		slices.ContainsFunc(edit.records, isUnknownList)
}

// hasNewPart reports whether the current transaction has a part that is neither a cancellation nor a repeat.
func (e *executor) hasNewPart(edit *orderEdit) bool {
	rows := e.contents.Outputs
	for _, part := range e.contents.Parts {
		key := orderRecord(ledger.ComputeFingerprint(part.Tag, e.contents.Payout, rows[:part.RowCount]))
		if _, isRepeat := e.findRecord(edit, key); !isRepeat && !part.IsCancelled {
			return true
		}
		rows = rows[part.RowCount:]
	}
	return false
}

// executeParts gives each part its recorded result if it has one, and otherwise executes and records it.
func (e *executor) executeParts() {
	edit, rows := e.editOrders(), e.contents.Outputs
	if e.contents.IsListStart && e.hasNewPart(edit) {
		if e.hasUnknownList(edit) {
			e.outcomes = append(e.outcomes, slices.Repeat([]ledger.Outcome{ledger.OutcomeStaleCheck}, len(rows))...)
			return
		}
		e.recordListStart(edit)
	}
	for _, part := range e.contents.Parts {
		key := orderRecord(ledger.ComputeFingerprint(part.Tag, e.contents.Payout, rows[:part.RowCount]))
		listedPayouts := e.editor.FindListedPayouts(e.contents.Account, rows[:part.RowCount])
		for group := range slices.Chunk(rows[:part.RowCount], recordRowCount) {
			if record, found := e.findRecord(edit, key); found {
				e.repeatRecord(record, len(group))
			} else {
				e.addRecord(edit, key|e.executeGroup(group, part.IsCancelled, listedPayouts))
			}
			key += recordStep
		}
		rows = rows[part.RowCount:]
	}
}

// executeGroup returns the low byte of the rows' record.
func (e *executor) executeGroup(
	rows []ledger.Output, isCancelled bool, listedPayouts []*system.Payout,
) (result orderRecord) {
	if isCancelled {
		e.repeatRecord(recordCancelled, len(rows))
		return recordCancelled
	}
	for index, row := range rows {
		outcome := e.executeRow(row, listedPayouts)
		if outcome == ledger.OutcomeConfirmed || outcome == ledger.OutcomeAlreadyPaid {
			result |= 1 << index
		}
		e.outcomes = append(e.outcomes, outcome)
	}
	return result
}

func (e *executor) repeatRecord(record orderRecord, rowCount int) {
	for index := range rowCount {
		outcome := ledger.OutcomeRejectedBefore
		if record&recordCancelled != 0 {
			outcome = ledger.OutcomeCancelled
		} else if record>>index&1 == 1 {
			outcome = ledger.OutcomePaidBefore
		}
		e.outcomes = append(e.outcomes, outcome)
	}
}

// finish returns the leaf of parent after the change, which is zero if no account has a record.
func (c *orderChange) finish(parent orderTable) chain.Hash {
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

func (t orderTable) listLogDigests(page uint32) (digests logDigests) {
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

func (t orderTable) appendPageDigests(digests []chain.Hash) []chain.Hash {
	for _, page := range t {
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

// commit leaves at most a quarter of each log's memory unused.
func (t *orderTable) commit(change *orderChange) {
	end := len(change.added)
	for index := change.edits.length - 1; index >= 0; index-- {
		edit := change.edits.getElement(index)
		log, added := t.editLog(edit.account), change.added[edit.firstAdded:end]
		*log, end = edit.orderLog, edit.firstAdded
		if size := len(log.records) + len(added); size > cap(log.records) {
			log.records = append(make([]orderRecord, 0, size+size/4), log.records...)
		}
		log.records = append(log.records, added...)
		(*t)[edit.account/orderPageSize].digest = change.pageDigests[edit.account/orderPageSize]
	}
}

// appendTo appends the logs of accountCount accounts.
func (t orderTable) appendTo(buffer []byte, accountCount int) []byte {
	for account := range uint32(accountCount) {
		log := t.getLog(account)
		for _, generation := range [...][]orderRecord{log.records[:log.olderCount], log.records[log.olderCount:]} {
			buffer = appendRecords(binary.AppendUvarint(buffer, uint64(len(generation))), generation)
		}
	}
	return buffer
}

// readOrderTable inverts appendTo.
func readOrderTable(reader *wire.Reader, accountCount int) (table orderTable) {
	readGeneration := func() []orderRecord {
		records := make([]orderRecord, codec.ReadCount(reader, reader.Len(), 8))
		for index := range records {
			records[index] = orderRecord(reader.Uint64())
		}
		return records
	}
	for account := range uint32(accountCount) {
		if older, newer := readGeneration(), readGeneration(); len(older)+len(newer) > 0 {
			log := table.editLog(account)
			*log = orderLog{slices.Concat(older, newer), len(older), hashGeneration(older)}
			log.extendDigest(newer...)
		}
	}
	for index, page := range table {
		if page != nil {
			digests := table.listLogDigests(uint32(index))
			page.digest = digests.computeDigest()
		}
	}
	return table
}
