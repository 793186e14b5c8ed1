package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// selectTransactions merges batches into block order. The result depends on the
// set of transactions only, not on their order or grouping.
func (s *State) selectTransactions(height uint64, batches []*Batch, maxBodyBytes, maxReadSize int) (selected selection) {
	count := 0
	for _, batch := range batches {
		count += batch.Len()
	}
	selected[ledger.ClassAccount-1] = make([]*candidate, 0, count)
	for _, batch := range batches {
		candidates := s.refreshBatch(batch).candidates
		for index := range candidates {
			items := &selected[candidates[index].getClassIndex()]
			*items = append(*items, &candidates[index])
		}
	}
	for index, class := range classes {
		selected[index] = class.resolveConflicts(s, selected[index])
	}
	selected[ledger.ClassAccount-1] = s.limitReads(selected[ledger.ClassAccount-1], height, maxReadSize)
	selected.limitSize(height, maxBodyBytes)
	return selected
}

// limitSize gives each class an equal share of maxBodyBytes, plus what the others leave. seed breaks ties.
func (selected *selection) limitSize(seed uint64, maxBodyBytes int) {
	var shares [len(classes)]int
	available := maxBodyBytes
	for index := range classes {
		shares[index] = min(sumSizes(selected[index]), maxBodyBytes/len(classes))
		available -= shares[index]
	}
	for index, class := range classes {
		available += shares[index]
		size := sumSizes(selected[index])
		if size > available {
			selected[index] = class.limitSize(selected[index], seed, available)
			size = sumSizes(selected[index])
		}
		available -= size
	}
}

func sumSizes(items []*candidate) (size int) {
	for _, item := range items {
		size += len(item.transaction)
	}
	return size
}

// sortByAccount is a two-pass radix sort. It may overwrite items.
func sortByAccount(items []*candidate) []*candidate {
	if slices.IsSortedFunc(items, func(a, b *candidate) int { return cmp.Compare(a.account, b.account) }) {
		return items // as in a proposed block
	}
	const digitBits = 11 // two digits cover MaxAccounts
	buffer := make([]*candidate, len(items))
	for shift := 0; shift < 2*digitBits; shift += digitBits {
		var offsets [1 << digitBits]int32
		for _, item := range items {
			offsets[item.account>>shift%(1<<digitBits)]++
		}
		var total int32
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, item := range items {
			digit := item.account >> shift % (1 << digitBits)
			buffer[offsets[digit]] = item
			offsets[digit]++
		}
		items, buffer = buffer, items
	}
	return items
}

// keepExecutable keeps, for each account, one transaction per open sequence number, in ascending order, in which
// none closes another's.
func (s *State) keepExecutable(items []*candidate) []*candidate {
	var cursor blockCursor
	kept := items[:0]
	for start, end := 0, 0; start < len(items); start = end {
		if start+2*prefetch.Distance < len(items) {
			prefetch.RequestValue(items[start+2*prefetch.Distance])
			prefetch.RequestValue(&s.accounts[items[start+prefetch.Distance].account].Sequences)
		}
		account := items[start].account
		for end < len(items) && items[end].account == account {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(items[start:end], compareWithinAccount)
		}
		for _, item := range items[start:end] {
			if cursor.admit(s, item) {
				kept = append(kept, item)
			}
		}
	}
	return kept
}

// maxOrderTransactions bounds an account's transactions with orders in a block. A wallet has no more open ones.
const maxOrderTransactions = 2 * ledger.WindowSize

// blockCursor is the position after the account transactions of a block so far.
type blockCursor struct {
	account uint32
	// minSequence is 1 + the sequence number of the account's last transaction, or 0.
	minSequence uint64
	orderCount  int
}

// admit reports whether item can be the block's next transaction, and if so moves past it. Format 1 stops at an
// account's first unused number.
func (c *blockCursor) admit(s *State, item *candidate) bool {
	if item.account > c.account {
		*c = blockCursor{account: item.account}
	}
	window, format := s.accounts[item.account].Sequences, s.next.protocol.Format
	isNext := item.sequence >= c.minSequence && window.IsOpen(item.sequence)
	if format == chain.Format1 {
		isNext = item.sequence == max(c.minSequence, window.End)
	}
	if item.account < c.account || !isNext || !item.transaction.IsInFormat(format) {
		return false
	}
	if item.hasOrders && c.orderCount == maxOrderTransactions {
		return false
	}
	if c.minSequence = item.sequence + 1; item.hasOrders {
		c.orderCount++
	}
	return true
}

// compareWithinAccount breaks ties by descending bytes, which puts a cancellation first.
func compareWithinAccount(a, b *candidate) int {
	if a.sequence != b.sequence {
		return cmp.Compare(a.sequence, b.sequence)
	}
	return bytes.Compare(b.transaction, a.transaction)
}

// limitPayments keeps what fits maxBytes, with max-min fairness in bytes between
// accounts. Ties are broken in an order that changes with height.
func limitPayments(items []*candidate, height uint64, maxBytes int) []*candidate {
	ranks, breakTie := make([]rank, len(items)), newTieBreaker(height)
	for index, item := range items {
		ranks[index] = rank{tieBreak: breakTie(item.account), size: len(item.transaction), index: index}
		if index > 0 && items[index-1].account == item.account {
			ranks[index].cost = ranks[index-1].cost + len(items[index-1].transaction)
			ranks[index].needsPrevious = true
		}
	}
	return keepBestRanked(items, ranks, maxBytes)
}

// newTieBreaker returns a pseudorandom function of an account, which changes with height.
func newTieBreaker(height uint64) func(account uint32) uint64 {
	seed := sha256.Sum256(binary.BigEndian.AppendUint64(nil, height))
	multiplier, mask := binary.BigEndian.Uint64(seed[:])|1, binary.BigEndian.Uint64(seed[8:])
	return func(account uint32) uint64 { return (uint64(account) ^ mask) * multiplier }
}

// rank orders the item at index for admission to a full block, lowest first.
type rank struct {
	cost          int
	tieBreak      uint64
	index         int
	size          int  // what the item takes of the limit
	needsPrevious bool // the item can execute only after the one at index-1
}

func keepBestRanked(items []*candidate, ranks []rank, maxBytes int) []*candidate {
	slices.SortFunc(ranks, func(a, b rank) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.tieBreak, b.tieBreak), cmp.Compare(a.index, b.index))
	})
	for _, entry := range ranks {
		if entry.size > maxBytes || entry.needsPrevious && items[entry.index-1] == nil {
			items[entry.index] = nil
		} else {
			maxBytes -= entry.size
		}
	}
	return slices.DeleteFunc(items, func(item *candidate) bool { return item == nil })
}
