package state

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// These are consensus rules. A confirmation has room for only a few later entries of the sent chain, so
// the entries of an account with minBusyEntries in one block get leaves for recentBlockCount blocks.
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

// recentLeaf is a RecentEntry with its proof.
type recentLeaf struct {
	entry ledger.RecentEntry
	index uint32
	path  merkle.SaltedPath
}

// findRecentLeaf returns the leaf of the last submitted sequence number that has one, or nil.
func (r stateReader) findRecentLeaf(submission *ledger.Request) *recentLeaf {
	nodes, entries := r.getTree()
	findEntry := func(height, sequence uint64) (int, bool) {
		return slices.BinarySearchFunc(entries, submission.Account, func(entry ledger.RecentEntry, account uint32) int {
			return cmp.Or(cmp.Compare(entry.Account, account), cmp.Compare(entry.Height, height), cmp.Compare(entry.Sequence, sequence))
		})
	}
	for _, sequence := range slices.Backward(submission.Sequences) {
		for first, _ := findEntry(0, 0); first < len(entries) && entries[first].Account == submission.Account; first, _ = findEntry(entries[first].Height+1, 0) {
			if offset, found := findEntry(entries[first].Height, sequence); found {
				index := r.getSummary().AccountCount + uint32(offset)
				return &recentLeaf{entries[offset], index, nodes.BuildPath(index)}
			}
		}
	}
	return nil
}

// buildConfirmation returns the confirmation that proves the leaf's entry alone.
func (l *recentLeaf) buildConfirmation(submission *ledger.Request, height uint64) *ledger.Confirmation {
	entry := discloseEntry(submission, ledger.SentEntry{Sequence: l.entry.Sequence, Digest: l.entry.Digest})
	return &ledger.Confirmation{
		Proof: &ledger.AccountProof{Height: height, Number: l.entry.Account, RecentLeaf: l.index, Path: l.path},
		Page:  ledger.Page{Start: ledger.Checkpoint{Count: l.entry.Index, Height: l.entry.Height}, Sent: []ledger.SentEntry{entry}},
	}
}
