package mempool

import (
	"slices"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
)

// fragmentSize keeps a fragment small enough for one parity datagram to protect it.
const fragmentSize = 4*protocol.HandoffAlignment - protocol.HandoffHeaderSize

// findRangeIndex returns the range that takes a transaction, or len(ranges) if there is none.
func findRangeIndex(ranges []protocol.Range, contents *ledger.UnsignedTransaction) int {
	if contents.Kind.GetClass() != ledger.ClassAccount {
		return 0
	}
	if index := slices.IndexFunc(ranges, func(r protocol.Range) bool { return contents.Account < r.End }); index >= 0 {
		return index
	}
	return len(ranges)
}

// cutFragments returns at least one fragment for each range, without its position. One is above fragmentSize only
// if it holds a single transaction.
func cutFragments(transactions []ledger.Transaction, ranges []protocol.Range) [][]*protocol.Handoff {
	handoffs := make([][]*protocol.Handoff, len(ranges))
	for index := range handoffs {
		handoffs[index] = []*protocol.Handoff{{RangeIndex: index}}
	}
	var contents ledger.UnsignedTransaction
	for _, transaction := range transactions {
		_, _ = ledger.ReadTransaction(transaction, &contents) // The pool holds only well-formed transactions.
		index := findRangeIndex(ranges, &contents)
		if index == len(ranges) {
			continue
		}
		last := handoffs[index][len(handoffs[index])-1]
		if size := len(last.Transactions); size > 0 && size+len(transaction) > fragmentSize {
			last = &protocol.Handoff{RangeIndex: index, Offset: last.Offset + size}
			handoffs[index] = append(handoffs[index], last)
		}
		last.Transactions = append(last.Transactions, transaction...)
	}
	for _, fragments := range handoffs {
		last := fragments[len(fragments)-1]
		for _, fragment := range fragments {
			fragment.Size = last.Offset + len(last.Transactions)
		}
	}
	return handoffs
}
