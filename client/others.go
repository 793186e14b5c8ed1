package client

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The wallet reads all transactions of other copies, so that the book can compare orders with them. Unless an order
// waits for them, it uses packets that nothing else needs.

const (
	// disclosureRequestCount is the number of requests for a page from which an answer may omit transactions. Exits of
	// earlier releases omit those of several rows, and all omit one that is too large.
	disclosureRequestCount = 5
	// maxUnreadForCode is the number of unread entries, about 32 slots' worth, for which a new code waits.
	maxUnreadForCode = ledger.OrderSpan
)

// OtherPayment is a proven transaction of the account that this wallet did not sign.
type OtherPayment struct {
	TransactionID string `json:"transaction_id"`
	Sequence      uint64 `json:"sequence"`
	// Row is nil unless the transaction is a single payment of format 2 or later.
	Row *Row `json:"row,omitempty"`
	// IsPayout is set if the transaction is known to be under a payout, whose money then paid it.
	IsPayout bool `json:"is_payout,omitempty"`
}

// readingState tracks the queries for the book's unread entries.
type readingState struct {
	// RequestCount counts the queries since the last progress. The exits may lack the blocks.
	RequestCount int `json:"request_count,omitempty"`
	// IsActive lets the wallet query although no order waits. It is set by each statement, so such queries only follow
	// others of the account.
	IsActive bool `json:"active,omitempty"`
}

// HasOtherPayment reports whether another phone or copy of this wallet has paid output, alone or in a list and however
// long ago, as far as the wallet has read.
func (c *Client) HasOtherPayment(output Output) bool {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return c.wallet.book.HasForeignPayment(ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount})
}

// ListOtherPayments returns the latest Config.HistoryLimit payments that other phones or copies of this wallet made,
// newest first, as far as the wallet has read them.
func (c *Client) ListOtherPayments() (payments []OtherPayment) {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	for _, entry := range c.wallet.others {
		other := OtherPayment{TransactionID: entry.ID.String(), Sequence: entry.Sequence}
		contents, _ := entry.Transaction.Decode()
		outcomes, verdict := entry.Match(entry.Transaction)
		other.IsPayout = contents.Kind == ledger.KindPayout
		if verdict == ledger.VerdictSame && len(contents.Outputs) == 1 {
			other.Row = &Row{Output: convertOutput(contents.Outputs[0]), TransactionID: other.TransactionID}
			other.Row.Status, other.Row.Reason = convertOutcome(outcomes[0])
		}
		payments = append(payments, other)
	}
	return payments
}

func (w *wallet) countUnread() uint64 { return w.book.CountUnread(0, w.book.ForeignEnd) }

// isAboutToReadUnread reports whether a code should wait for the unread entries, and not be held because of them.
// One for a sale is not held because of so few, and waits only for those that may have the tags of an earlier key.
func (w *wallet) isAboutToReadUnread(saleID string) bool {
	count := w.countUnread()
	if saleID != "" && w.book.CountUnread(0, w.book.KeyStart) == 0 {
		return false
	}
	return count > 0 && count <= maxUnreadForCode && w.account.Reading.IsActive && w.link.IsConnected()
}

// countUnreadRequest counts a query for unread entries. After one timeout it drops the last exit's hint, and after two
// it ends the reading.
func (w *wallet) countUnreadRequest() {
	reading := &w.account.Reading
	w.stageAccount()
	switch reading.RequestCount++; reading.RequestCount {
	case pageTimeoutPackets:
		w.book.Cursor = w.book.PreviousCursor
	case 2 * pageTimeoutPackets:
		*reading = readingState{}
		w.book.AbandonComparisons()
	}
}

// applyUnreadPage consumes a page that ends at the book's cursor. It ignores any other.
func (w *wallet) applyUnreadPage(packet uint64, page *ledger.Page) {
	if len(page.Sent) > 0 && !slices.ContainsFunc(page.Sent, isOpaque) && page.Verify(w.book.Cursor) && w.holdSentPage(page) == nil {
		w.readVerifiedPage(packet, page, w.account.Reading.RequestCount >= disclosureRequestCount)
	}
}

func (w *wallet) readVerifiedPage(packet uint64, page *ledger.Page, acceptsUndisclosed bool) {
	cursorCount, unreadCount, isRetry := w.book.Cursor.Count, w.countUnread(), w.account.Reading.RequestCount >= pageTimeoutPackets
	read := w.book.ReadPage(packet, page, acceptsUndisclosed)
	if w.countUnread() < unreadCount || w.book.Cursor.Count < cursorCount && !isRetry {
		w.account.Reading.RequestCount = 0
	}
	w.stageAccount()
	if read = slices.DeleteFunc(read, func(entry ledger.SentEntry) bool { return !mayMoveMoney(entry) }); len(read) > 0 {
		w.others = append(w.others, read...)
		w.sortOthers()
		w.stage(othersKey, encodeRecord(w.others))
	}
}

func (w *wallet) sortOthers() {
	slices.SortFunc(w.others, func(a, b ledger.SentEntry) int { return cmp.Compare(b.Sequence, a.Sequence) })
	w.others = slices.CompactFunc(w.others, func(a, b ledger.SentEntry) bool { return a.Sequence == b.Sequence })
	w.others = w.others[:min(len(w.others), w.config.HistoryLimit)]
}

// isOwnEntry reports whether entry is the transaction of a final payment of this wallet. An earlier release did not
// store which entries are its own, so the book reads those too.
func (w *wallet) isOwnEntry(entry *ledger.SentEntry) bool {
	if slices.Contains(listTransactionIDs(w.history.final...), entry.ID.String()) {
		return true
	}
	contents, _ := entry.Transaction.Decode() // An undisclosed one has no parts.
	rows := contents.Outputs
	for _, part := range contents.Parts {
		if !w.history.prunedFingerprints[ledger.ComputeFingerprint(part.Tag, contents.Payout, rows[:part.RowCount])] {
			return false
		}
		rows = rows[part.RowCount:]
	}
	return len(contents.Parts) > 0
}

func isOpaque(entry ledger.SentEntry) bool { return entry.ID == [32]byte{} }

// mayMoveMoney is false for a disclosed cancellation, repeat or refused list start.
func mayMoveMoney(entry ledger.SentEntry) bool {
	contents, err := entry.Transaction.Decode()
	if err != nil {
		return true
	}
	outcomes, _ := entry.Match(entry.Transaction)
	return contents.Kind != ledger.KindCancel && slices.ContainsFunc(outcomes, ledger.Outcome.IsFirstExecution)
}
