package client

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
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

// prepareNewKey completes added, whose key the wallet has not used.
func (w *wallet) prepareNewKey(added *attempt, order Order, isRetry bool) error {
	w.book.PrepareFirstAttempt(added.Order, order.IsRepeat)
	if !added.IsList {
		return nil
	}
	for _, other := range w.listOrders() {
		if bytes.Equal(other.ID, added.ID) { // It continues an earlier wallet's list with this key.
			return w.prepareSuccessor(added, other, isRetry)
		}
	}
	if order.IsRepeat {
		return nil
	}
	own, latest, isIncomplete := w.history.findLatestList(w.book.Orders), new(orderbook.Order), false
	switch reader := w.listReader; {
	case reader == nil && (!w.book.Synchronized || w.account.NeedsLatestList), reader != nil && !reader.IsFinished:
		return w.startListReading()
	case reader != nil:
		own, latest, isIncomplete = nil, reader.GetList(w.book.Base.Count), reader.IsIncomplete
	case own != nil:
		latest, _ = w.mergeAttempts(own)
	}
	latestKey := latest.Key
	if own == nil && latest.ID != nil {
		latestKey = orderbook.FormatListKey(latest.ID)
	}
	switch rowCount := countSharedRows(added.Order, latest); {
	case !order.ContinuesLatestList && !bytes.Equal(added.ID, latest.ID):
		isUnderPayouts := len(added.PayoutID) > 0 && len(latest.PayoutID) > 0 // The ledger pays each payout's rows once.
		if isIncomplete || rowCount > 0 && !isUnderPayouts {
			return &LatestListError{latestKey, latest.CreatedAt, rowCount, isIncomplete}
		}
	case len(latest.Rows) == 0 || isIncomplete && latest.ID == nil:
		return ErrNoLatestList
	case latestKey != "" && !bytes.Equal(added.ID, latest.ID):
		// The ledger would not know a second key, so a restored wallet would pay the list again under it.
		return &OtherKeyError{Key: latestKey}
	default:
		w.book.PrepareLaterAttempt(added.Order, latest, isRetry)
	}
	return nil
}

func countSharedRows(order, latest *orderbook.Order) (count int) {
	isListed := make(map[uint32]bool, len(latest.Rows))
	for _, row := range latest.Rows {
		isListed[row.Recipient] = true
	}
	for _, row := range order.Rows {
		if isListed[row.Recipient] {
			count++
		}
	}
	return count
}

// findLatestList returns the last list that was entered, of the final and the open orders, or nil.
func (h *paymentHistory) findLatestList(open []*orderbook.Order) (latest *orderbook.Order) {
	for _, order := range slices.Concat(h.final, open) {
		if order.IsList && (latest == nil || order.Number > latest.Number) {
			latest = order
		}
	}
	return latest
}

// startListReading returns ErrReadingHistory, unless storage fails. The takeover comes first, so that no other wallet
// can start a list after the reading.
func (w *wallet) startListReading() error {
	if w.listReader == nil {
		w.setListReading(new(orderbook.ListReader))
	}
	w.stageAccount()
	w.account.Reading.IsActive = true
	w.hurryTakeover()
	if err := w.commit(); err != nil {
		return err
	}
	return ErrReadingHistory
}

// setListReading stores reader. nil means that the wallet's own latest list is the account's.
func (w *wallet) setListReading(reader *orderbook.ListReader) {
	if reader != nil {
		w.stage(latestListKey, encodeRecord(reader))
	} else if w.listReader != nil {
		w.stage(latestListKey, nil)
	}
	w.listReader, w.account.NeedsLatestList = reader, reader != nil
}

func (w *wallet) isReadingList() bool {
	return w.listReader != nil && !w.listReader.IsFinished && !w.book.IsReplaced
}

// canReadList reports whether the next page of the latest list can be requested.
func (w *wallet) canReadList() bool {
	return w.isReadingList() && w.book.Synchronized && !w.book.IsTakingOver()
}

// advanceListReading takes a verified page of the sent history. end is that of a new statement, or nil.
func (w *wallet) advanceListReading(page *ledger.Page, end *ledger.Checkpoint) {
	reader, reading := w.listReader, &w.account.Reading
	if !w.canReadList() {
		return
	}
	if end != nil {
		reader.Start(*end)
	}
	isWithheld := func(entry ledger.SentEntry) bool { return entry.Transaction == nil && !entry.IsFormat1 }
	isDisclosed := reading.RequestCount >= disclosureRequestCount || !slices.ContainsFunc(page.Sent, isWithheld)
	if len(page.Sent) > 0 && isDisclosed && page.Verify(reader.Cursor) && w.holdSentPage(page) == nil {
		if page.Start.Count < reader.UnreadCount { // A repeated page may only lead to the same false hint.
			reading.RequestCount = 0
		}
		reader.ReadPage(page)
	}
	w.stageAccount()
	w.setListReading(reader)
}

// countListRequest counts a query for the latest list. After one timeout it drops the last exit's hint, and after two
// it ends the reading.
func (w *wallet) countListRequest() {
	reader, reading := w.listReader, &w.account.Reading
	switch reading.RequestCount++; reading.RequestCount {
	case pageTimeoutPackets:
		reader.Cursor = reader.PreviousCursor
	case 2 * pageTimeoutPackets:
		reader.Abandon()
	}
	w.stageAccount()
	w.setListReading(reader)
}
