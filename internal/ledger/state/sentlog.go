package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Bounds on the logs that a State keeps, so that answering a submission reads no block. A phone repeats a
// transaction in its next packet, and later resends are rare.
const (
	minSentLogCount   = maxItemAge
	maxSentLogCount   = 30
	maxSentLogEntries = 100_000
)

// sentLog holds the sent entries of one block, by account. Readers hold State.mutex, because an expired log is reused.
type sentLog struct {
	height   uint64
	accounts []uint32 // ascending
	senders  pagedList[loggedSender]
	entries  pagedList[loggedEntry]
	// busySenders holds the indexes of the senders with at least minBusyEntries entries.
	busySenders []int
	// summaries holds the outcomes of the entries with a rejected row, by index.
	summaries map[int]ledger.OutcomeSummary
	outcomes  outcomeTree
}

type loggedSender struct {
	start      ledger.Checkpoint // before the block
	firstEntry int
}

type loggedEntry struct {
	sequence uint64
	digest   chain.Hash
}

// newSentLog returns an empty log. It reuses the memory of spare, which may be nil.
func newSentLog(height uint64, spare *sentLog) *sentLog {
	log := &sentLog{height: height}
	if spare != nil {
		log.accounts, log.senders.pages, log.entries.pages = spare.accounts[:0], spare.senders.pages, spare.entries.pages
		log.outcomes.credited, log.outcomes.payees = spare.outcomes.credited[:0], spare.outcomes.payees[:0]
		log.outcomes.nodes, log.outcomes.sealedBalances = spare.outcomes.nodes, spare.outcomes.sealedBalances[:0]
	}
	return log
}

// addEntry takes the account's position before the entry. Its accumulator is current only for the block's first entry.
func (l *sentLog) addEntry(account uint32, position *ledger.Checkpoint, entry *ledger.SentEntry) {
	if last := len(l.accounts) - 1; last < 0 || l.accounts[last] != account {
		l.accounts, *l.senders.addElement() = append(growBuffer(l.accounts, 1), account), loggedSender{*position, l.entries.length}
	}
	if len(entry.Outcomes) > 0 {
		if l.summaries == nil {
			l.summaries = map[int]ledger.OutcomeSummary{}
		}
		l.summaries[l.entries.length] = entry.Outcomes
	}
	*l.entries.addElement() = loggedEntry{entry.Sequence, entry.Digest}
	if sender := l.senders.length - 1; l.entries.length-l.senders.getElement(sender).firstEntry == minBusyEntries {
		l.busySenders = append(l.busySenders, sender)
	}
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
	if end = l.entries.length; index+1 < l.senders.length {
		end = l.senders.getElement(index + 1).firstEntry
	}
	return l.senders.getElement(index).start, l.senders.getElement(index).firstEntry, end
}

func (l *sentLog) getEntry(index int) ledger.SentEntry {
	entry := l.entries.getElement(index)
	return ledger.SentEntry{Sequence: entry.sequence, Digest: entry.digest, Outcomes: l.summaries[index]}
}

// countEntries returns the number of sent entries and credited accounts.
func (l *sentLog) countEntries() int { return l.entries.length + len(l.outcomes.credited) }

// appendSentLog returns logs with latest and without those that exceed the bounds, and one of those or nil.
func appendSentLog(logs []*sentLog, latest *sentLog) (kept []*sentLog, expired *sentLog) {
	latest.senders.releasePages()
	latest.entries.releasePages()
	if latest.outcomes.countItems() == 0 {
		latest.outcomes = outcomeTree{}
	}
	first, entryCount := len(logs), latest.countEntries()
	for ; first > 0; first-- {
		keptCount := len(logs) - first + 1
		entryCount += logs[first-1].countEntries()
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

func hasSequence(entries []ledger.SentEntry, sequence uint64) bool {
	return slices.ContainsFunc(entries, func(entry ledger.SentEntry) bool { return entry.Sequence == sequence })
}

// findOmitted returns ledger.Confirmation.Omitted for a page with entries. Bit i of closed is set if transaction i can no longer execute.
func findOmitted(submission *ledger.Request, closed uint8, entries []ledger.SentEntry) uint8 {
	for index, sequence := range submission.Sequences {
		if hasSequence(entries, sequence) {
			closed &^= 1 << index
		}
	}
	return closed
}

// buildRecentPage returns the longest page that ends with the account's last entry in logs, starts with a submitted sequence
// number, and has at most maxSize bytes of entries. It is zero if logs hold no such page.
func buildRecentPage(logs []*sentLog, submission *ledger.Request, maxSize int, computeSize func(*ledger.SentEntry) int) (page ledger.Page) {
	var newestFirst []ledger.SentEntry
	entryCount, foundCount := 0, 0
	// The page starts at entry firstIndex of firstLog.
	var firstLog *sentLog
	var firstIndex int
	for logIndex := len(logs) - 1; logIndex >= 0 && maxSize > 0 && foundCount < len(submission.Sequences); logIndex-- {
		log := logs[logIndex]
		_, first, end := log.findEntries(submission.Account)
		for index := end - 1; index >= first; index-- {
			entry := discloseEntry(submission, log.getEntry(index))
			if maxSize -= computeSize(&entry); maxSize < 0 {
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
