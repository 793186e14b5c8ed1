package state

import (
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// In formats 2 to 4, the entries of an account with minBusyEntries in one block get leaves for recentBlockCount blocks.
const (
	minBusyEntries   = 4
	recentBlockCount = 4
)

// listRecentEntries returns, by account and index, those of parent that have not expired and those that log
// adds. The result is at most maxCount long, loses the highest accounts first, and reuses buffer.
func listRecentEntries(buffer, parent []ledger.RecentEntry, log *sentLog, maxCount int) []ledger.RecentEntry {
	count := len(parent)
	for _, sender := range log.busySenders {
		_, first, end := log.getSenderEntries(sender)
		count += end - first
	}
	entries := resetBuffer(buffer, count)
	keepParent := func(lastAccount uint32) {
		for ; len(parent) > 0 && parent[0].Account <= lastAccount; parent = parent[1:] {
			if parent[0].Height+recentBlockCount > log.height {
				entries = append(entries, parent[0])
			}
		}
	}
	for _, sender := range log.busySenders {
		account := log.accounts[sender]
		start, first, end := log.getSenderEntries(sender)
		keepParent(account)
		for offset := range end - first {
			entry := log.entries.getElement(first + offset)
			entries = append(entries, ledger.RecentEntry{Account: account, Height: log.height, Index: start.Count + uint64(offset), Sequence: entry.sequence, Digest: entry.digest})
		}
	}
	keepParent(ledger.MaxAccounts)
	return entries[:min(len(entries), maxCount)]
}

// appendRecentLeaves adds the leaves of entries, which follow those of accountCount accounts, to update.
func appendRecentLeaves(update *merkle.DigestUpdate, accountCount uint32, entries []ledger.RecentEntry) {
	var queue sha256batch.Queue
	var buffer [ledger.RecentEntrySize]byte
	start := len(update.Digests)
	update.Digests = append(update.Digests, make([]byte, len(entries)*merkle.DigestSize)...)
	for index := range entries {
		update.Indexes = append(update.Indexes, accountCount+uint32(index))
		queue.Add((*[32]byte)(update.Digests[start+index*merkle.DigestSize:]), entries[index].AppendTo(buffer[:0]))
	}
	queue.Flush()
}
