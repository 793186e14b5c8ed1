package replica

import (
	"slices"
	"testing"
)

// simulateLoads returns the loads of a block with the given ranges, in which each account has a transaction of
// getRowCount rows, or none for 0. It also returns the size of the largest range.
func simulateLoads(ends []uint32, getRowCount func(account uint32) int) (loads accountLoads, largestSize int) {
	for index, end := range ends {
		start, size := slices.Concat([]uint32{0}, ends)[index], 0
		senders := func(yield func(uint32, int) bool) {
			for account := start; account < end; account++ {
				if rowCount := getRowCount(account); rowCount > 0 && !yield(account, rowCount) {
					return
				}
			}
		}
		for _, rowCount := range senders {
			size += transactionSize + rowSize*rowCount
		}
		loads, largestSize = append(loads, measureLoads(senders, size)...), max(largestSize, size)
	}
	return loads, largestSize
}

// The first block is cut without any history, and has a tenth of the next one's payments.
func TestOneBlockMakesTheRangesFollowTheLoad(t *testing.T) {
	for name, c := range map[string]struct{ accountCount, firstSender, senderCount, stride uint32 }{
		"few busy accounts":       {60_000, 0, 3000, 1},
		"a fifth of the accounts": {1_500_000, 0, 300_000, 4},
		"the newest twentieth":    {1_500_000, 1_425_000, 75_000, 1},
		"all accounts":            {1_000_000, 0, 1_000_000, 10},
	} {
		selectSenders := func(stride uint32) func(uint32) int {
			return func(account uint32) int {
				if account < c.firstSender || account >= c.firstSender+c.senderCount || account%stride != 0 {
					return 0
				}
				return 20
			}
		}
		var loads accountLoads
		var largestSize, rangeCount int
		for _, stride := range []uint32{10 * c.stride, c.stride} {
			rangeCount = loads.chooseRangeCount(int(c.accountCount)/defaultAccountsPerRange, 10<<20)
			ends := loads.splitAccounts(c.accountCount, rangeCount)
			if !slices.IsSorted(ends) || len(ends) != rangeCount || ends[rangeCount-1] != c.accountCount {
				t.Fatalf("%s: ranges end at %v, expected %d up to %d", name, ends, rangeCount, c.accountCount)
			}
			loads, largestSize = simulateLoads(ends, selectSenders(stride))
		}
		if expected := min(int(c.accountCount)/defaultAccountsPerRange, 16); rangeCount != expected || 2*largestSize*rangeCount > 3*loads.sumSizes() {
			t.Errorf("%s: the largest of %d ranges has %d of %d bytes, expected at most 1.5 shares of %d", name, rangeCount, largestSize, loads.sumSizes(), expected)
		}
	}
}

func TestOneBusyAccountGetsAThirdOfTheBlock(t *testing.T) {
	for expected, sizes := range map[int][3]int{3: {1000, 600 << 10, 1000}, 16: {3 << 20, 3 << 20, 3 << 20}} {
		loads, _ := simulateLoads([]uint32{3}, func(account uint32) int { return sizes[account] / rowSize })
		if count := loads.chooseRangeCount(60, 10<<20); count != expected {
			t.Errorf("accounts with %v bytes are followed by %d ranges, expected %d", sizes, count, expected)
		}
	}
}
