package client

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// Invariant: each end of the received history that the user asks for is linked, page by page, to the previous one and to
// the entry of every sale that was paid in between. A reading of the incoming payments ends after Config.HistoryLimit
// entries, so a receivedSearch fetches the remaining pages in packets that nothing else needs.

const (
	// maxSearches bounds the searches that no exit answers.
	maxSearches = 32
	// searchBackoffBlocks is the pause of a search whose page no exit supplies.
	searchBackoffBlocks = 360
)

// saleEntry identifies the received entry of a carried sale. The sale's proof does not show its index or its block.
type saleEntry struct {
	Sender   uint32 `json:"sender"`
	Sequence uint64 `json:"sequence"`
}

// receivedSearch pages the received history back from End, until it has passed Earlier and found Sales.
type receivedSearch struct {
	End     ledger.Checkpoint `json:"end"`
	Earlier ledger.Checkpoint `json:"earlier,omitzero"`
	Sales   []saleEntry       `json:"sales,omitempty"`
	// Cursor is the end of the next page. Its height is an exit's hint, and so is that of PreviousCursor.
	Cursor         ledger.Checkpoint `json:"cursor"`
	PreviousCursor ledger.Checkpoint `json:"previous_cursor"`
	// RequestCount counts the queries since the last page.
	RequestCount int `json:"request_count,omitempty"`
	// ResumeHeight is the least height of the balance at which the search continues.
	ResumeHeight uint64 `json:"resume_height,omitempty"`
}

func (s *receivedSearch) isFinished() bool {
	return len(s.Sales) == 0 && (s.Earlier.Count == 0 || s.Cursor.Count <= s.Earlier.Count)
}

// applyPage consumes a verified page that ends at Cursor, and reports whether it is consistent with Earlier.
func (s *receivedSearch) applyPage(page *ledger.Page) (isConsistent bool) {
	s.Sales = slices.DeleteFunc(s.Sales, func(sale saleEntry) bool {
		return slices.ContainsFunc(page.Received, func(entry ledger.ReceivedEntry) bool {
			return sale == saleEntry{entry.Sender, entry.Sequence}
		})
	})
	s.Cursor, s.PreviousCursor, s.RequestCount, s.ResumeHeight = page.Start, s.Cursor, 0, 0
	return isConsistentWithPage(s.Earlier, page)
}

// startSearch requires the received history, which ends at end after the block at height, to extend forkRecord.Read, and to have the sales
// that were paid since the last reading.
func (f *forkDetector) startSearch(end ledger.Checkpoint, height uint64) {
	search := &receivedSearch{End: end, Earlier: f.Read, Cursor: end, PreviousCursor: end}
	for _, code := range f.carrier.codes {
		if f.carrier.isUnreadSale(code) && code.ProofHeight <= height {
			search.Sales = append(search.Sales, saleEntry{code.Sender.GetIndex(), code.Sequence})
		}
	}
	if f.Read = end; !search.isFinished() {
		f.Searches = append(f.Searches[max(len(f.Searches)+1-maxSearches, 0):], search)
	}
	f.stageSearches()
}

// advanceSearches gives page to each search that it continues.
func (f *forkDetector) advanceSearches(page *ledger.Page) {
	hasAdvanced := false
	for _, search := range f.Searches {
		if len(page.Received) == 0 || !page.Verify(search.Cursor) {
			continue
		}
		if hasAdvanced = true; !search.applyPage(page) {
			_ = f.stageFork("the incoming payments contradict those that were read earlier") // Recorded in f.err.
			return
		}
	}
	if hasAdvanced {
		f.stageSearches()
	}
}

// stageSearches removes the finished searches, and stops the wallet if one has read the whole history without its sales.
func (f *forkDetector) stageSearches() {
	f.Searches = slices.DeleteFunc(f.Searches, (*receivedSearch).isFinished)
	if slices.ContainsFunc(f.Searches, func(search *receivedSearch) bool { return search.Cursor.Count == 0 }) {
		_ = f.stageFork("the incoming payments lack a paid sale") // Recorded in f.err.
	}
	f.batch.stage(forkKey, encodeRecord(f.forkRecord))
}

// findActiveSearch returns the newest search that is not paused, or nil.
func (f *forkDetector) findActiveSearch() *receivedSearch {
	for _, search := range slices.Backward(f.Searches) {
		if search.ResumeHeight <= f.balance.Proven.Height {
			return search
		}
	}
	return nil
}

// countSearchRequest counts a query for the page that ends at end. After one timeout the search drops the last exit's
// hint. After two it drops all hints, and pauses.
func (f *forkDetector) countSearchRequest(end ledger.Checkpoint) {
	search := f.findActiveSearch()
	if search == nil || search.Cursor != end {
		return
	}
	switch search.RequestCount++; search.RequestCount {
	case pageTimeoutPackets:
		search.Cursor = search.PreviousCursor
	case 2 * pageTimeoutPackets:
		search.Cursor, search.PreviousCursor, search.RequestCount = search.End, search.End, 0
		search.ResumeHeight = f.balance.Proven.Height + searchBackoffBlocks
	}
	f.stageSearches()
}
