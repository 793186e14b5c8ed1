package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Bounds on the logs that a State keeps, so that answering a submission reads no block. A phone repeats a
// transaction in its next packet, and later resends are rare.
const (
	minSentLogCount   = 1
	maxSentLogCount   = 30
	maxSentLogEntries = 100_000
)

// sentLog holds the sent entries of one block, by account. Readers hold State.mutex, because an expired log is reused.
type sentLog struct {
	height   uint64
	accounts []uint32 // ascending
	senders  []loggedSender
	entries  []loggedEntry
	// summaries holds the outcomes of the entries with a rejected row, by index.
	summaries map[int]ledger.OutcomeSummary
}

type loggedSender struct {
	start      ledger.Checkpoint // before the block
	firstEntry int
}

type loggedEntry struct {
	sequence uint64
	digest   chain.Hash
}

// newSentLog returns an empty log with room for as many entries as the last of logs has. It reuses spare, which may be nil.
func newSentLog(height uint64, spare *sentLog, logs []*sentLog) *sentLog {
	if spare == nil {
		spare = &sentLog{}
	}
	var senderCount, entryCount int
	if last := len(logs) - 1; last >= 0 {
		senderCount, entryCount = len(logs[last].senders), len(logs[last].entries)
	}
	return &sentLog{
		height: height, accounts: resetBuffer(spare.accounts, senderCount),
		senders: resetBuffer(spare.senders, senderCount), entries: resetBuffer(spare.entries, entryCount),
	}
}

// addEntry takes the account's position before the entry. Its accumulator is current only for the block's first entry.
func (l *sentLog) addEntry(account uint32, position *ledger.Checkpoint, entry *ledger.SentEntry) {
	if last := len(l.accounts) - 1; last < 0 || l.accounts[last] != account {
		l.accounts, l.senders = append(l.accounts, account), append(l.senders, loggedSender{*position, len(l.entries)})
	}
	if len(entry.Outcomes) > 0 {
		if l.summaries == nil {
			l.summaries = map[int]ledger.OutcomeSummary{}
		}
		l.summaries[len(l.entries)] = entry.Outcomes
	}
	l.entries = append(l.entries, loggedEntry{entry.Sequence, entry.Digest})
}

// findEntries returns the account's position before the block and the range of its entries, which may be empty.
func (l *sentLog) findEntries(account uint32) (start ledger.Checkpoint, first, end int) {
	index, found := slices.BinarySearch(l.accounts, account)
	if !found {
		return ledger.Checkpoint{}, 0, 0
	}
	return l.getSenderEntries(index)
}

func (l *sentLog) getSenderEntries(index int) (start ledger.Checkpoint, first, end int) {
	if end = len(l.entries); index+1 < len(l.senders) {
		end = l.senders[index+1].firstEntry
	}
	return l.senders[index].start, l.senders[index].firstEntry, end
}

func (l *sentLog) getEntry(index int) ledger.SentEntry {
	return ledger.SentEntry{Sequence: l.entries[index].sequence, Digest: l.entries[index].digest, Outcomes: l.summaries[index]}
}

// appendSentLog returns logs with latest and without those that exceed the bounds, and one of those or nil.
func appendSentLog(logs []*sentLog, latest *sentLog) (kept []*sentLog, expired *sentLog) {
	first, entryCount := len(logs), len(latest.entries)
	for ; first > 0; first-- {
		keptCount := len(logs) - first + 1
		entryCount += len(logs[first-1].entries)
		if keptCount >= maxSentLogCount || keptCount >= minSentLogCount && entryCount > maxSentLogEntries {
			break
		}
	}
	if first > 0 {
		expired = logs[first-1]
	}
	return append(slices.Delete(logs, 0, first), latest), expired
}

// discloseEntry returns the entry with the submission's transaction if it has it, and otherwise its opaque form.
func discloseEntry(submission *ledger.Request, entry ledger.SentEntry) ledger.SentEntry {
	if index := slices.Index(submission.Sequences, entry.Sequence); index >= 0 && !entry.IsFormat1 {
		if opened, err := ledger.NewSentEntry(submission.Submission.Transactions[index], entry.Outcomes); err == nil && opened.Digest == entry.Digest {
			return opened
		}
	}
	return entry.Redact()
}

// buildRecentPage returns the longest page that ends at head, starts with a submitted sequence number, and has
// at most maxSize bytes of entries. It is empty if logs hold no such page.
func buildRecentPage(logs []*sentLog, submission *ledger.Request, head ledger.Checkpoint, maxSize int) ledger.Page {
	var newestFirst []ledger.SentEntry
	var buffer [128]byte
	page, entryCount, foundCount := ledger.Page{Start: head}, 0, 0
	// The page starts at entry firstIndex of firstLog.
	var firstLog *sentLog
	var firstIndex int
	for logIndex := len(logs) - 1; logIndex >= 0 && maxSize > 0 && foundCount < len(submission.Sequences); logIndex-- {
		log := logs[logIndex]
		_, first, end := log.findEntries(submission.Account)
		for index := end - 1; index >= first; index-- {
			entry := discloseEntry(submission, log.getEntry(index))
			if maxSize -= len(entry.AppendTo(buffer[:0], submission.Submission.Transactions)); maxSize < 0 {
				break
			}
			if newestFirst = append(newestFirst, entry); slices.Contains(submission.Sequences, entry.Sequence) {
				entryCount, foundCount, firstLog, firstIndex = len(newestFirst), foundCount+1, log, index
			}
		}
	}
	if entryCount == 0 {
		return page
	}
	var index int
	for page.Start, index, _ = firstLog.findEntries(submission.Account); index < firstIndex; index++ {
		page.Start.AppendSent(new(firstLog.getEntry(index)), firstLog.height)
	}
	page.Sent = newestFirst[:entryCount]
	slices.Reverse(page.Sent)
	return page
}
