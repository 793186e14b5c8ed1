package state

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The order records of all accounts are under one leaf of the account tree, so they add no byte to an answer:
//
//	record ──chain──> log digest ──64 accounts──> page digest ──> leaf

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

// orderEdit is a block's effect on an account's log. It holds none of the parent state's records. The log is the
// parent's generations from index rotationCount on, followed by orderChange.added from firstAdded on.
type orderEdit struct {
	account          uint32
	olderFilterIndex uint32 // in orderChange.olderFilters, after a rotation
	rotationCount    int    // at most 2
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
	// olderFilters holds the filter of the generation that remains after each rotation.
	olderFilters []recordFilter
	// hashedEditCount counts the edits that pageDigests covers.
	hashedEditCount int
	// chains holds the entries that their edits' digests lack, of which unhashedCount are the last edit's.
	chains        chainExtender
	unhashedCount uint32
	// dropsParent marks the first block after format 4, whose records answer for no later order.
	dropsParent bool
}

// reuseBuffers makes c, which is new, use the memory of spare.
func (c *orderChange) reuseBuffers(spare *orderChange) {
	*c = orderChange{edits: spare.edits, added: spare.added[:0], pageDigests: spare.pageDigests[:0], olderFilters: spare.olderFilters[:0], chains: spare.chains}
	c.edits.length = 0
}

func (t *orderTable) findRecord(account uint32, generationIndex int, query recordQuery) (orderRecord, bool) {
	if !t.mayHaveRecord(account, query.pattern.getFilterKey()) {
		return 0, false
	}
	return t.readGeneration(account, generationIndex).findRecord(query)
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

// entryHashTag starts the input of each step of a log's chain in format 5. hashGeneration's input never starts with it.
const entryHashTag = 2

// hashEntries brings the digests of all edits up to date.
func (c *orderChange) hashEntries() {
	c.chains.computeAccumulators(entryHashTag)
	c.unhashedCount = 0
}

// hashPages updates pageDigests for the pages below that of endAccount, which get no further edit.
func (c *orderChange) hashPages(parent *orderTable, endAccount uint32) {
	if c.hashEntries(); c.hashedEditCount == 0 {
		c.pageDigests = parent.appendPageDigests(c.pageDigests[:0])
	}
	getPageIndex := func(editIndex int) uint32 { return c.edits.getElement(editIndex).account / orderPageSize }
	for index := c.hashedEditCount; index < c.edits.length && getPageIndex(index) < endAccount/orderPageSize; c.hashedEditCount = index {
		page := getPageIndex(index)
		digests := parent.getPage(page * orderPageSize).digests
		for ; index < c.edits.length && getPageIndex(index) == page; index++ {
			edit := c.edits.getElement(index)
			*digests.getDigest(edit.account) = edit.digest
		}
		if index < c.edits.length {
			prefetch.RequestValue(&parent.getPage(c.edits.getElement(index).account).digests)
		}
		c.pageDigests = append(c.pageDigests, make([]chain.Hash, max(int(page)+1-len(c.pageDigests), 0))...)
		c.pageDigests[page] = digests.computeDigest()
	}
}

// finish returns the leaf of parent after the change, which is zero if no account has a record.
func (c *orderChange) finish(parent *orderTable) chain.Hash {
	c.hashPages(parent, ledger.MaxAccounts)
	return computeOrdersLeaf(c.pageDigests)
}

type logDigests [orderPageSize * sha256.Size]byte

func (d *logDigests) getDigest(account uint32) *chain.Hash {
	return (*chain.Hash)(d[account%orderPageSize*sha256.Size:])
}

func (d *logDigests) computeDigest() chain.Hash {
	if *d == (logDigests{}) {
		return chain.Hash{}
	}
	return sha256.Sum256(d[:])
}

func (t *orderTable) appendPageDigests(digests []chain.Hash) []chain.Hash {
	return append(digests, t.pageDigests...)
}

// computeOrdersLeaf hashes a multiple of 36 bytes, which is never the size of a ledger.RecentEntry.
func computeOrdersLeaf(pageDigests []chain.Hash) chain.Hash {
	hash, buffer := sha256.New(), make([]byte, 0, 64*36)
	for page, digest := range pageDigests {
		if digest == (chain.Hash{}) {
			continue
		}
		if len(buffer) == cap(buffer) {
			hash.Write(buffer)
			buffer = buffer[:0]
		}
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(page)), digest[:]...)
	}
	if len(buffer) == 0 {
		return chain.Hash{}
	}
	hash.Write(buffer)
	return chain.Hash(hash.Sum(nil))
}
