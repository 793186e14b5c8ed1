package client

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The wallet reads the transactions of other copies only to show them, in packets that nothing else needs.

// OtherPayment is a proven transaction of the account that this wallet did not sign.
type OtherPayment struct {
	TransactionID string `json:"transaction_id"`
	Sequence      uint64 `json:"sequence"`
	// Row is nil unless the transaction is a single payment of format 2 or later.
	Row *Row `json:"row,omitempty"`
}

// unreadRange is the part of the sent history from FirstIndex to End. It is empty if End.Count is 0.
type unreadRange struct {
	FirstIndex uint64            `json:"first_index"`
	End        ledger.Checkpoint `json:"end"`
	// RequestCount counts the queries for the page before End, whose blocks the exits may lack.
	RequestCount int `json:"request_count,omitempty"`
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
		if verdict == ledger.VerdictSame && len(contents.Outputs) == 1 {
			other.Row = &Row{Output: convertOutput(contents.Outputs[0]), TransactionID: other.TransactionID}
			other.Row.Status, other.Row.Reason = convertOutcome(outcomes[0])
		}
		payments = append(payments, other)
	}
	return payments
}

// markUnread records that other copies have entries from firstIndex to end.
func (w *wallet) markUnread(firstIndex uint64, end ledger.Checkpoint) {
	if end.Height == 0 {
		return // No query can name this position.
	}
	if unread := w.account.Unread; unread.End.Count > 0 {
		firstIndex = min(firstIndex, unread.FirstIndex)
	}
	oldestShown := end.Count - min(end.Count, uint64(w.config.HistoryLimit))
	w.account.Unread = unreadRange{FirstIndex: max(firstIndex, oldestShown), End: end}
}

// applyUnreadPage consumes a page that ends the unread range. It ignores any other.
func (w *wallet) applyUnreadPage(page *ledger.Page) {
	unread := &w.account.Unread
	if len(page.Sent) == 0 || slices.ContainsFunc(page.Sent, isOpaque) || !page.Verify(unread.End) {
		return
	}
	ownIDs := listTransactionIDs(w.listOrders()...)
	for offset, entry := range page.Sent {
		isInRange := page.Start.Count+uint64(offset) >= unread.FirstIndex
		if isInRange && !slices.Contains(ownIDs, entry.ID.String()) && mayMoveMoney(entry) {
			w.others = append(w.others, entry)
		}
	}
	w.sortOthers()
	w.stage(othersKey, encodeRecord(w.others))
	unread.End, unread.RequestCount = page.Start, 0
	if unread.End.Count <= unread.FirstIndex || unread.End.Height == 0 {
		*unread = unreadRange{}
	}
	w.stageAccount()
}

func (w *wallet) sortOthers() {
	slices.SortFunc(w.others, func(a, b ledger.SentEntry) int { return cmp.Compare(b.Sequence, a.Sequence) })
	w.others = slices.CompactFunc(w.others, func(a, b ledger.SentEntry) bool { return a.Sequence == b.Sequence })
	w.others = w.others[:min(len(w.others), w.config.HistoryLimit)]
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
