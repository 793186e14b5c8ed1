package state

import (
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestEntryCacheIsBoundedAndKeepsTheLatestPage(t *testing.T) {
	const addedCount = 200
	for _, entryCount := range []int{10_000, maxEntryCacheBytes / receivedEntryBytes} {
		var cache EntryCache
		entries, key := make([]ledger.ReceivedEntry, entryCount), ledger.GetReceivedKey(1)
		for height := range uint64(addedCount) {
			cache.addSegment(segmentID{height, key}, &segment{height: height, received: entries})
		}
		keptCount := max(minBatchReads, maxEntryCacheBytes/(segmentBytes+entryCount*receivedEntryBytes))
		for height := range addedCount {
			isKept := cache.getSegment(segmentID{uint64(height), key}) != nil
			if isKept != (height >= addedCount-keptCount) {
				t.Fatalf("with %d entries in a block, height %d is kept: %t", entryCount, height, isKept)
			}
		}
	}
}
