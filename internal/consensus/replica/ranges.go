package replica

import (
	"iter"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// loadsPerLane is the resolution at which a block's senders are recorded.
	loadsPerLane = 32
	// A transaction takes about transactionSize bytes of a block, and rowSize more for each row.
	transactionSize, rowSize = 40, 4
	// Ranges are cut as if all accounts together had also sent a fifth of the latest block, or minEvenSize.
	evenPartDivisor, minEvenSize = 5, 16 << 10
)

// accountLoad is the bytes of a block that the accounts from the previous load's end up to end have sent.
type accountLoad struct {
	end  uint32
	size int
}

// accountLoads describes the senders of a block, in order. It depends on them and not on the block's ranges, so that one
// block corrects a bad cut (journal/where-the-time-goes.md).
type accountLoads []accountLoad

// measureLoads divides the size of a lane among its senders, which yields an account and a row count for each transaction.
// An account that exceeds the resolution gets a load of its own.
func measureLoads(senders iter.Seq2[uint32, int], size int) (loads accountLoads) {
	totalWeight := 0
	for _, rowCount := range senders {
		totalWeight += transactionSize + rowSize*rowCount
	}
	// pendingWeight is that of the accounts since the last load, before current.
	var current uint32
	var currentWeight, pendingWeight int
	addLoad := func(end uint32, weight int) {
		loads = append(loads, accountLoad{end, int(int64(size) * int64(weight) / int64(totalWeight))})
	}
	finishAccount := func(isLast bool) {
		if len(loads) == 0 || currentWeight > totalWeight/loadsPerLane {
			addLoad(current, pendingWeight)
			pendingWeight = 0
		}
		if pendingWeight += currentWeight; isLast || pendingWeight > totalWeight/loadsPerLane {
			addLoad(current+1, pendingWeight)
			pendingWeight = 0
		}
		currentWeight = 0
	}
	for account, rowCount := range senders {
		if account != current && currentWeight > 0 {
			finishAccount(false)
		}
		current, currentWeight = account, currentWeight+transactionSize+rowSize*rowCount
	}
	if currentWeight > 0 {
		finishAccount(true)
	}
	return loads
}

func (l accountLoads) sumSizes() (size int) {
	for _, load := range l {
		size += load.size
	}
	return size
}

// chooseRangeCount returns the number of ranges of a block of up to blockBytes. accountRangeCount is what the number of
// accounts calls for.
func (l accountLoads) chooseRangeCount(accountRangeCount, blockBytes int) int {
	const concentratedRangeCount = 3
	bodySize := l.sumSizes()
	limit := min(protocol.MaxRangeCount, blockBytes/(2*protocol.MaxHandoffSize))
	for _, load := range l {
		// Ranges have equal limits, and one account, such as a payout's payer, cannot be divided among them. Only a single
		// account has such a load.
		if load.size > max(bodySize/2, bytesPerRange) {
			limit = min(limit, concentratedRangeCount)
		}
	}
	return max(1, min(max(accountRangeCount, bodySize/bytesPerRange), limit))
}

// splitAccounts returns the ends of rangeCount ranges that would have had equal sizes, with the even part. Whatever a
// faulty proposer has put in its block, no range thus holds more than six times its share of the accounts.
func (l accountLoads) splitAccounts(accountCount uint32, rangeCount int) (ends []uint32) {
	bodySize := float64(l.sumSizes())
	evenSize := max(bodySize/evenPartDivisor, minEvenSize)
	var start uint32
	var sizeBefore float64
	for _, load := range append(l[:len(l):len(l)], accountLoad{end: accountCount}) {
		end := min(max(load.end, start), accountCount)
		size := float64(load.size) + evenSize*float64(end-start)/float64(max(accountCount, 1))
		for size > 0 && len(ends) < rangeCount-1 {
			offset := (bodySize+evenSize)*float64(len(ends)+1)/float64(rangeCount) - sizeBefore
			if offset > size {
				break
			}
			ends = append(ends, start+uint32(float64(end-start)*offset/size+0.5))
		}
		start, sizeBefore = end, sizeBefore+size
	}
	for len(ends) < rangeCount {
		ends = append(ends, accountCount)
	}
	return ends
}
