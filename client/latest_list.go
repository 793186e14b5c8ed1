package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// disclosureRequestCount is the number of requests for a page from which an answer may omit transactions. Every exit
// omits one that is too large.
const disclosureRequestCount = 5

// LatestListError reports a list under a new key that may repeat the account's latest list. For a new list, repeat
// the order with IsRepeat. For the same list, use Key, or ContinuesLatestList if Key is empty. It matches ErrRepeatsLatestList.
type LatestListError struct {
	// Key and CreatedAt are those of the latest list. If the wallet has read it from the ledger, CreatedAt is zero, and Key
	// spells the list's ID, which every wallet of the account understands. A list of 0.4.0 or earlier then has no Key.
	Key       string
	CreatedAt time.Time
	// RowCount is the number of the order's rows whose account the latest list has, whatever its outcome there.
	RowCount int
	// IsIncomplete says that the wallet could not read the latest list, or not all of it. RowCount may then be 0.
	IsIncomplete bool
}

func (e *LatestListError) Error() string {
	if e.RowCount == 0 {
		return fmt.Sprintf("%v: the wallet could not read that list", ErrRepeatsLatestList)
	}
	return fmt.Sprintf("%v: it has the accounts of %d rows", ErrRepeatsLatestList, e.RowCount)
}

// Unwrap returns ErrRepeatsLatestList.
func (e *LatestListError) Unwrap() error { return ErrRepeatsLatestList }

// OtherKeyError reports a list that has another key. Nothing was queued: use Key with Client.Retry.
type OtherKeyError struct {
	Key string
	// cause is nil, or the error for a key that has left the history.
	cause error
}

func (e *OtherKeyError) Error() string {
	return fmt.Sprintf("client: this list has the key %q", e.Key)
}

// Unwrap returns ErrPruned or ErrAlreadyFinal if the list had the caller's key before, and otherwise nil.
func (e *OtherKeyError) Unwrap() error { return e.cause }

// readingState tracks the queries for which no payment waits.
type readingState struct {
	// RequestCount counts the queries for the latest list since the last progress. The exits may lack the blocks.
	RequestCount int `json:"request_count,omitempty"`
	// IsActive allows them. It is set by each statement and by the user's call, so that they never start a session.
	IsActive bool `json:"active,omitempty"`
}

// latestListRecord is the part of a latestListTracker that the accountRecord stores.
type latestListRecord struct {
	Reading readingState `json:"reading,omitzero"`
	// NeedsLatestList is set while the account may have a later list than the wallet's own.
	NeedsLatestList bool `json:"needs_latest_list,omitempty"`
}

// latestListTracker reads the account's latest list from the ledger, if another wallet may have paid it.
type latestListTracker struct {
	batch *recordBatch
	book  *orderbook.Book
	fork  *forkDetector

	latestListRecord
	// listReader is nil unless the wallet is reading the account's latest list, or has read it and entered none since.
	listReader *orderbook.ListReader
}

// setListReading stores reader. nil means that the wallet's own latest list is the account's.
func (l *latestListTracker) setListReading(reader *orderbook.ListReader) {
	if reader != nil {
		l.batch.stage(latestListKey, encodeRecord(reader))
	} else if l.listReader != nil {
		l.batch.stage(latestListKey, nil)
	}
	l.listReader, l.NeedsLatestList = reader, reader != nil
}

func (l *latestListTracker) isReadingList() bool {
	return l.listReader != nil && !l.listReader.IsFinished && !l.book.IsReplaced
}

// canReadList reports whether the next page of the latest list can be requested.
func (l *latestListTracker) canReadList() bool {
	return l.isReadingList() && l.book.Synchronized && !l.book.IsTakingOver()
}

// advanceListReading takes a verified page of the sent history. end is that of a new statement, or nil.
func (l *latestListTracker) advanceListReading(page *ledger.Page, end *ledger.Checkpoint) {
	reader, reading := l.listReader, &l.Reading
	if !l.canReadList() {
		return
	}
	if end != nil {
		reader.Start(*end)
	}
	isWithheld := func(entry ledger.SentEntry) bool { return entry.Transaction == nil && !entry.IsFormat1 }
	isDisclosed := reading.RequestCount >= disclosureRequestCount || !slices.ContainsFunc(page.Sent, isWithheld)
	if len(page.Sent) > 0 && isDisclosed && page.Verify(reader.Cursor) && l.fork.holdSentPage(page) == nil {
		if page.Start.Count < reader.UnreadCount { // A repeated page may only lead to the same false hint.
			reading.RequestCount = 0
		}
		reader.ReadPage(page)
	}
	l.batch.stageAccount()
	l.setListReading(reader)
}

// countListRequest counts a query for the latest list. After one timeout it drops the last exit's hint, and after two
// it ends the reading.
func (l *latestListTracker) countListRequest() {
	reader, reading := l.listReader, &l.Reading
	switch reading.RequestCount++; reading.RequestCount {
	case pageTimeoutPackets:
		reader.Cursor = reader.PreviousCursor
	case 2 * pageTimeoutPackets:
		reader.Abandon()
	}
	l.batch.stageAccount()
	l.setListReading(reader)
}
