package state

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A transaction may have to read its account's whole order log, which has up to 2 MB. These are consensus rules, which
// charge it for that whether or not it does, and bound the sum for a block.

const (
	// freeReadSize exceeds two generations of single payments.
	freeReadSize = 8 << 10
	// freeReadCount transactions of an account, which fill a packet, get freeReadSize each.
	freeReadCount = 3
	// chargedRowSize is the charge for each row of the account's earlier transactions in the block.
	chargedRowSize = 16
	// maxChunkReadSize exceeds the charge of any one transaction.
	maxChunkReadSize = 8 << 20
	// MaxChunkCount results of BuildChunk fit one block.
	MaxChunkCount    = 16
	maxBlockReadSize = MaxChunkCount * maxChunkReadSize
)

// readMeter computes the charges of a block's account transactions, in their order. The zero value is ready to use.
type readMeter struct {
	account uint32
	// These count the account's transactions so far, those of them that read, and their rows.
	transactionCount, readCount, rowCount int
}

func (m *readMeter) chargeTransaction(s *State, item *candidate) (size int) {
	if item.account != m.account {
		*m = readMeter{account: item.account}
	}
	if m.transactionCount++; s.next.protocol.Format < chain.Format5 {
		return 0
	}
	if !item.hasOrders && (s.accounts[item.account].Sent.Count+uint64(m.transactionCount-1))%ledger.RememberedCount != 0 {
		return 0
	}
	size = s.orders.getLog(item.account).getSize() + m.rowCount*chargedRowSize
	if m.readCount++; item.hasOrders {
		m.rowCount += int(item.rowCount)
	}
	if m.readCount <= freeReadCount {
		return max(size-freeReadSize, 0)
	}
	return size
}

func (m *readMeter) sumCharges(s *State, items []*candidate) (size int) {
	for index, item := range items {
		if index+prefetch.Distance < len(items) {
			prefetch.RequestValue(s.orders.getLog(items[index+prefetch.Distance].account))
		}
		size += m.chargeTransaction(s, item)
	}
	return size
}

func newReadSizeError(maxSize int) error {
	return fmt.Errorf("the transactions are charged more than %d bytes for reads of order logs", maxSize)
}

// limitReads keeps those of items whose charges fit maxSize. A transaction's rank is its account's charges up to it, times
// a fraction that changes with height. So accounts get equal shares on average, and a long log is not starved.
func (s *State) limitReads(items []*candidate, height uint64, maxSize int) []*candidate {
	if maxSize == math.MaxInt || new(readMeter).sumCharges(s, items) <= maxSize {
		return items
	}
	var meter readMeter
	var accountSize uint64
	ranks, drawFraction := make([]rank, len(items)), newTieBreaker(height)
	for index, item := range items {
		size := meter.chargeTransaction(s, item)
		if meter.transactionCount == 1 {
			accountSize = 0
		}
		accountSize += uint64(size)
		cost, _ := bits.Mul64(accountSize, drawFraction(item.account))
		ranks[index] = rank{tieBreak: cost, size: size, index: index, needsPrevious: meter.transactionCount > 1}
	}
	return keepBestRanked(items, ranks, maxSize)
}
