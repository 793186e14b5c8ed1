package orderbook

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// maxInferenceHashes bounds the search of inferEntries, and maxExpiryHashes that of skipExpired.
const maxInferenceHashes, maxExpiryHashes = 4096, 1 << 16

// entrySearch looks for the order and the outcomes of own transactions that give a proven accumulator.
type entrySearch struct {
	book            *Book
	endCount        uint64
	isEnd           func(ledger.Checkpoint) bool
	entries         []ledger.SentEntry
	transactions    []*Transaction // nil while in entries
	candidates      [][]ledger.SentEntry
	remainingHashes int
}

// extendPage prepends the entries from Base on, if they are all the Book's own. It tries the likely outcomes in the
// likely order first, and so needs no history to prove any number of confirmed transactions of any age.
func (b *Book) extendPage(page ledger.Page, window *ledger.SequenceWindow) ledger.Page {
	if page.Start.Count <= b.Base.Count {
		return page
	}
	entries, isFound := b.inferEntries(&page, window, func(end ledger.Checkpoint) bool { return end.Accumulator == page.Start.Accumulator })
	if !isFound {
		return page
	}
	return ledger.Page{Start: b.Base, Sent: slices.Concat(entries, page.Sent)}
}

// InferStart returns page, which ends after Base and lacks its accumulator, as one from Base on whose end matchesEnd accepts. It
// reports false unless the entries in between are all the Book's own.
func (b *Book) InferStart(page ledger.Page, matchesEnd func(ledger.Checkpoint) bool) (ledger.Page, bool) {
	if page.Start.Count < b.Base.Count {
		page = ledger.Page{Start: b.Base, Sent: page.Sent[b.Base.Count-page.Start.Count:]}
	}
	entries, isFound := b.inferEntries(&page, nil, func(start ledger.Checkpoint) bool {
		return matchesEnd((&ledger.Page{Start: start, Sent: page.Sent}).ComputeEnd())
	})
	return ledger.Page{Start: b.Base, Sent: slices.Concat(entries, page.Sent)}, isFound
}

// inferEntries returns the own entries from Base to the start of page that lead to a position which isEnd accepts.
func (b *Book) inferEntries(page *ledger.Page, window *ledger.SequenceWindow, isEnd func(ledger.Checkpoint) bool) ([]ledger.SentEntry, bool) {
	transactions := slices.DeleteFunc(slices.Clone(b.Transactions), func(transaction *Transaction) bool {
		return transaction.isInPage(page) || !transaction.mayBeClosed(window)
	})
	count := page.Start.Count - b.Base.Count
	if count > uint64(len(transactions)+len(b.Settled)) {
		return nil, false
	}
	search := entrySearch{
		book: b, endCount: page.Start.Count, isEnd: isEnd, entries: make([]ledger.SentEntry, count), transactions: transactions,
		candidates: make([][]ledger.SentEntry, len(transactions)), remainingHashes: maxInferenceHashes + int(count),
	}
	return search.entries, search.continueFrom(b.Base) || search.skipExpired()
}

// skipExpired tries the likely order without one transaction that later ones may have moved out of the window, oldest
// first. continueFrom would use up its hashes on the orders that have it.
func (s *entrySearch) skipExpired() bool {
	for index, transaction := range s.transactions {
		mayBeExpired := transaction.Sequence+ledger.WindowSize <= s.transactions[len(s.transactions)-1].Sequence
		if !mayBeExpired || index*len(s.entries) > maxExpiryHashes {
			break
		}
		s.transactions[index], s.remainingHashes = nil, len(s.entries)
		if s.continueFrom(s.book.Base) {
			return true
		}
		s.transactions[index] = transaction
	}
	return false
}

func (s *entrySearch) tryEntry(position ledger.Checkpoint, entry ledger.SentEntry) bool {
	s.entries[position.Count-s.book.Base.Count] = entry
	position.AppendSent(&entry, 0)
	s.remainingHashes--
	return s.continueFrom(position)
}

func (s *entrySearch) continueFrom(position ledger.Checkpoint) bool {
	if position.Count == s.endCount {
		return s.isEnd(position)
	}
	if index, found := s.book.findSettled(position.Count); found {
		settled := s.book.Settled[index]
		return s.tryEntry(position, ledger.SentEntry{Sequence: settled.Sequence, Digest: settled.Digest})
	}
	for index, transaction := range s.transactions {
		if transaction == nil || s.remainingHashes <= 0 {
			continue
		}
		if s.candidates[index] == nil {
			s.candidates[index] = transaction.listLikelyEntries()
		}
		s.transactions[index] = nil
		for _, entry := range s.candidates[index] {
			if s.tryEntry(position, entry) {
				return true
			}
		}
		s.transactions[index] = transaction
	}
	return false
}

// listLikelyEntries returns the entries that the transaction's versions have if every row is confirmed or cancelled
// as signed, and that of a single payment that exceeds the balance.
func (t *Transaction) listLikelyEntries() (entries []ledger.SentEntry) {
	for _, version := range t.listVersions() {
		contents, _ := version.Decode() // checkTransaction has decoded every version.
		var outcomes []ledger.Outcome
		addPart := func(rowCount int, isCancelled bool) {
			outcome := ledger.OutcomeConfirmed
			if isCancelled {
				outcome = ledger.OutcomeCancelled
			}
			outcomes = append(outcomes, slices.Repeat([]ledger.Outcome{outcome}, rowCount)...)
		}
		for _, part := range contents.Orders {
			addPart(part.RowCount, part.IsCancelled)
		}
		for _, part := range contents.Parts {
			addPart(part.RowCount, part.IsCancelled)
		}
		entry, _ := ledger.NewSentEntry(version, ledger.SummarizeOutcomes(outcomes))
		entries = append(entries, entry)
		if !version.IsPacked() {
			entries = append(entries, ledger.SentEntry{Sequence: t.Sequence, ID: entry.ID, IsFormat1: true})
		}
	}
	if t.CountRows() == 1 {
		summary := ledger.SummarizeOutcomes([]ledger.Outcome{ledger.OutcomeInsufficientFunds})
		rejected, _ := ledger.NewSentEntry(t.Signed, summary)
		entries = append(entries, rejected)
	}
	return entries
}
