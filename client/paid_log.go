package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// ComparisonWindow is how long after its outcome a payment is compared with the rows of new orders.
const ComparisonWindow = 35 * 24 * time.Hour

const (
	// disclosureRequestCount is the number of requests for a page from which an answer may omit transactions. Every exit
	// omits one that is too large.
	disclosureRequestCount = 5
	// maxLoggedOrders and maxLoggedRows bound the pruned orders in a paidLog.
	maxLoggedOrders = 1000
	maxLoggedRows   = 50_000
)

// readingState tracks the queries for which no payment waits.
type readingState struct {
	// RequestCount counts the queries for a page since the last progress. The exits may lack the blocks.
	RequestCount int `json:"request_count,omitempty"`
	// IsActive allows them. It is set by each statement and by the user's call, so that they never start a session.
	IsActive bool `json:"active,omitempty"`
}

// paidLogRecord is the part of a paidLog that the accountRecord stores.
type paidLogRecord struct {
	Reading readingState            `json:"reading,omitzero"`
	Reader  orderbook.HistoryReader `json:"history_reader,omitzero"`
	// IsRequested is set once an order has asked for the entries.
	IsRequested bool `json:"history_requested,omitempty"`
	// HasPaidLog is false in the account of release 0.5.0 or earlier, which logged no pruned order. Those had numbers below
	// UnloggedNumber, and entries below the index UnloggedEnd.
	HasPaidLog     bool   `json:"paid_log,omitempty"`
	UnloggedNumber uint64 `json:"unlogged_number,omitempty"`
	UnloggedEnd    uint64 `json:"unlogged_end,omitempty"`
	// DroppedNumber is the highest number of an order that has left the log, and DroppedAt the latest FinalAt of one.
	DroppedNumber uint64    `json:"dropped_number,omitempty"`
	DroppedAt     time.Time `json:"dropped_at,omitzero"`
}

// paidLog holds the account's recent payments that paymentHistory lacks: those that it has pruned, and those that the log
// reads from the ledger because another wallet made them.
type paidLog struct {
	genesis    *chain.Genesis
	batch      *recordBatch
	book       *orderbook.Book
	blockClock *blockClock
	fork       *forkDetector
	// getProvenTime is that of paymentHistory.
	getProvenTime func() time.Time

	paidLogRecord
	pruned []*orderbook.PastOrder          // in the order of their pruning
	read   map[string]*orderbook.PastOrder // by record key
	// isAbandoned is set, for this session, once no exit has supplied the next page.
	isAbandoned bool
}

func (l *paidLog) loadOrder(key string, data []byte) error {
	order := new(orderbook.PastOrder)
	if err := decodeRecord(key, data, order); err != nil {
		return err
	}
	if len(order.Rows) == 0 {
		return fmt.Errorf("%w: record %q has no rows", ErrStoreCorrupt, key)
	}
	if order.IsRead {
		l.read[key] = order
	} else {
		l.pruned = append(l.pruned, order)
	}
	return nil
}

// startLog marks what an earlier release has pruned, which are orders with numbers below prunedEnd.
func (l *paidLog) startLog(prunedEnd uint64) {
	if !l.HasPaidLog && prunedEnd > 0 {
		l.UnloggedNumber, l.UnloggedEnd = prunedEnd, l.book.ProvenCount
		l.batch.stageAccount()
	}
	l.HasPaidLog = true
}

// addPruned logs the rows of order that a later order may repeat.
func (l *paidLog) addPruned(order *orderbook.Order) {
	if !slices.ContainsFunc(order.Rows, orderbook.Row.MayHaveSettledDebt) {
		return
	}
	past := &orderbook.PastOrder{Order: *order}
	past.Key, past.ListKey, past.Code, past.SaleID = "", "", "", ""
	l.pruned = append(l.pruned, past)
	l.batch.stage(formatRecordKey(paidPrefix, order.Number), encodeRecord(past))
}

// dropOldOrders removes the orders that are older than ComparisonWindow, and the oldest single payments or lists beyond
// the limits.
func (l *paidLog) dropOldOrders() {
	if len(l.pruned)+len(l.read) == 0 {
		return
	}
	oldest := l.getProvenTime().Add(-ComparisonWindow)
	for key, order := range l.read {
		if order.FinalAt.Before(oldest) {
			delete(l.read, key)
			l.batch.stage(key, nil)
		}
	}
	singleCount, rowCount := 0, 0
	for index, order := range slices.Backward(l.pruned) {
		if order.IsList {
			rowCount += len(order.Rows)
		} else {
			singleCount++
		}
		if order.FinalAt.Before(oldest) || order.IsList && rowCount > maxLoggedRows || !order.IsList && singleCount > maxLoggedOrders {
			l.pruned, l.DroppedNumber = slices.Delete(l.pruned, index, index+1), max(l.DroppedNumber, order.Number)
			l.DroppedAt = slices.MaxFunc([]time.Time{l.DroppedAt, order.FinalAt}, time.Time.Compare)
			l.batch.stage(formatRecordKey(paidPrefix, order.Number), nil)
			l.batch.stageAccount()
		}
	}
}

// listOrders returns the pruned orders and then those that were read, each newest first.
func (l *paidLog) listOrders() []*orderbook.PastOrder {
	orders := slices.Clone(l.pruned)
	for _, order := range l.read {
		orders = append(orders, order)
	}
	slices.SortFunc(orders, func(a, b *orderbook.PastOrder) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(b.OutcomeEnd, a.OutcomeEnd), bytes.Compare(a.ID, b.ID))
	})
	return orders
}

// getEnd returns the number of sent entries that may hold payments which the wallet has neither kept nor logged.
func (l *paidLog) getEnd() uint64 { return max(l.book.UnknownEnd, l.UnloggedEnd) }

// getLatestTime returns the latest time that the block at height can have.
func (l *paidLog) getLatestTime(height uint64) time.Time {
	if _, slot := l.blockClock.findSlots(height); slot > 0 && height > 0 {
		return l.genesis.GetSlotStart(slot)
	}
	return l.getProvenTime()
}

func (l *paidLog) isWithin(height uint64, window time.Duration) bool {
	return l.getProvenTime().Sub(l.getLatestTime(height)) < window
}

// countUnread returns the number of entries that are not read, or 0 if none of them can be younger than window.
func (l *paidLog) countUnread(window time.Duration) uint64 {
	// What an earlier release pruned was older than RepeatWindow, if the caller compared single payments at all.
	hasUnlogged := l.UnloggedEnd > l.book.UnknownEnd && window > RepeatWindow
	switch {
	case !hasUnlogged && (l.book.UnknownEnd == 0 || !l.isWithin(l.book.UnknownHeight, window)):
		return 0
	case l.Reader.End < l.getEnd():
		return l.getEnd()
	case !l.isWithin(l.Reader.Cursor.Height, window):
		return 0
	}
	return l.Reader.Cursor.Count
}

// canReadFurther reports whether the log lacks recent entries that an exit may still supply.
func (l *paidLog) canReadFurther() bool {
	return l.countUnread(ComparisonWindow) > 0 && !l.isAbandoned && !l.Reader.IsAtLimit()
}

// findGapEnd returns 1 + the index of the newest entry within window that the log lacks, or 0.
func (l *paidLog) findGapEnd(window time.Duration) uint64 {
	if l.Reader.GapEnd > 0 && l.isWithin(l.Reader.GapHeight, window) {
		return max(l.Reader.GapEnd, l.countUnread(window))
	}
	return l.countUnread(window)
}

// needsReading reports whether the log is not yet as complete as it can be. It is not while an earlier wallet can still
// pay. With needsStatement, it is not before a new wallet knows whether its account has a history either.
func (l *paidLog) needsReading(needsStatement bool) bool {
	return l.canReadFurther() || l.book.IsTakingOver() || needsStatement && !l.book.Synchronized
}

// requestReading starts or resumes the reading for which needsReading has returned true.
func (l *paidLog) requestReading() {
	l.IsRequested, l.Reading.IsActive = true, true
	l.batch.stageAccount()
}

func (l *paidLog) isReading() bool {
	return l.IsRequested && l.needsReading(true) && !l.book.IsReplaced
}

// canRequestPage reports whether the next page, or the statement before the first, can be requested.
func (l *paidLog) canRequestPage() bool {
	return l.IsRequested && l.canReadFurther() && !l.book.IsReplaced
}

// getCursor returns ledger.Query.End for the next page, which is zero if a statement must come first.
func (l *paidLog) getCursor() ledger.Checkpoint {
	if l.Reader.End < l.getEnd() {
		return ledger.Checkpoint{}
	}
	return l.Reader.Cursor
}

// advanceReading takes a page of the sent history. end is that of a verified statement, or nil. The first statement
// after the unknown entries fixes the start of the reading, so that it need not pass the wallet's own later entries.
func (l *paidLog) advanceReading(page *ledger.Page, end *ledger.Checkpoint) {
	if end != nil && l.Reader.End < l.getEnd() && end.Count >= l.getEnd() {
		l.Reader, l.Reading.RequestCount, l.isAbandoned = orderbook.NewHistoryReader(*end), 0, false
		l.batch.stageAccount()
	}
	isWithheld := func(entry ledger.SentEntry) bool { return entry.Transaction == nil && !entry.IsFormat1 }
	isDisclosed := l.Reading.RequestCount >= disclosureRequestCount || !slices.ContainsFunc(page.Sent, isWithheld)
	if !l.canRequestPage() || len(page.Sent) == 0 || !isDisclosed || !page.Verify(l.getCursor()) || l.fork.holdSentPage(page) != nil {
		return
	}
	if page.Start.Count < l.Reader.UnreadCount { // A repeated page may only lead to the same false hint.
		l.Reading.RequestCount = 0
	}
	latestTime := l.getLatestTime(l.Reader.Cursor.Height)
	for _, order := range l.Reader.ReadPage(page, l.getEnd(), l.book) {
		key := fmt.Sprintf("%s-%d", formatRecordKey(paidPrefix, order.OutcomeEnd), order.Rows[0].OutputIndex)
		order.CreatedAt, order.FinalAt, l.read[key] = latestTime, latestTime, order
		l.batch.stage(key, encodeRecord(order))
	}
	l.batch.stageAccount()
}

// countPageRequest counts a query for the next page. After one timeout it drops the last exit's hint, and after two it
// ends the reading.
func (l *paidLog) countPageRequest() {
	switch l.Reading.RequestCount++; {
	case l.Reading.RequestCount == pageTimeoutPackets:
		l.Reader.Cursor = l.Reader.PreviousCursor
	case l.Reading.RequestCount >= 2*pageTimeoutPackets:
		l.Reading.RequestCount, l.IsRequested, l.isAbandoned = 0, false, true
	}
	l.batch.stageAccount()
}
