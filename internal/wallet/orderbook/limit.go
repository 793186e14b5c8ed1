package orderbook

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// An order that had not executed at a proof can afterwards execute only with a sequence number that was open then:
// from end - ledger.WindowSize on. Any number up to end + limitDistance is within ledger.OrderSpan of that.
const limitDistance = ledger.OrderSpan - ledger.WindowSize

// resetLimit counts from NextSequence, so that a wallet can sign codes for ever without a proof.
func (b *Book) resetLimit(order *Order) {
	order.Limit, order.IsLimitFixed, order.BaseCount = b.NextSequence+limitDistance, false, b.Base.Count
}

func (b *Book) getLimit(order *Order) uint64 {
	if order.IsLimitFixed {
		return order.Limit
	}
	return max(order.Limit, b.BaseSequenceEnd+limitDistance)
}

// isBlocked reports whether order cannot be signed with sequence before a further proof.
func (b *Book) isBlocked(order *Order, sequence uint64) bool {
	return !b.Synchronized || b.awaitsCheck(order) || b.awaitsComparison(order) || sequence > b.getLimit(order)
}

// needsCheck reports whether the order waits for a new proof. The ledger does not refuse a payout's list whose rows another
// copy has paid without the payout, so only a proof before its first transaction, or after ResolveHeld, shows that.
// Its cancellation pays nothing.
func (o *Order) needsCheck() bool {
	isUnstartedPayout := len(o.PayoutID) > 0 && o.isList() && o.needsComparison() && !o.IsResolved && o.IsUnstarted()
	return o.IsUntagged || !o.CancelRequested && (isUnstartedPayout || o.skipsRowsOfKey() && o.IsSentByPhone())
}

// awaitsCheck reports whether an order with needsCheck lacks a proof. Its first code needs no new one, since the phone
// may be offline, but every entry that is already proven must be explained. After its check, only the transactions
// that the phone is sending may be unexplained, so that a lost answer does not pause a list.
func (b *Book) awaitsCheck(order *Order) bool {
	if !order.needsCheck() {
		return false
	}
	unexplainedCount := b.countUnexplained()
	if b.NeedsCheck && order.Number >= b.FirstUnchecked {
		isFirstCode := !order.IsSentByPhone() && order.CodeID == "" && !order.isLoaded
		return !isFirstCode || unexplainedCount > 0
	}
	return unexplainedCount > 0 && unexplainedCount > b.countSending()
}

// awaitsExplanation reports whether an order with IsUntagged has only queued rows, and any proven entry is unexplained.
// That entry may be another copy's payment of the order, even if the phone is sending a transaction.
func (b *Book) awaitsExplanation(order *Order) bool {
	isStarted := func(row Row) bool { return row.Status != StatusQueued }
	return order.IsUntagged && b.countUnexplained() > 0 && !slices.ContainsFunc(order.Rows, isStarted)
}

// needsProof reports whether the next transaction of order waits for a further proof.
func (b *Book) needsProof(order *Order) bool {
	return b.isBlocked(order, b.NextSequence) || b.awaitsExplanation(order)
}

// countUnexplained returns the number of proven entries that are not known to be own or foreign.
func (b *Book) countUnexplained() int {
	return int(b.ProvenCount) - int(b.Base.Count) - len(b.Settled)
}

// countSending returns the number of transactions that this phone sends.
func (b *Book) countSending() (count int) {
	for _, transaction := range b.Transactions {
		if b.isSentByPhone(transaction) {
			count++
		}
	}
	return count
}

// awaitsStart reports whether order waits for the outcome of its first part, or of a list start that this phone sends
// and that would make the ledger refuse its own.
func (b *Book) awaitsStart(order *Order) bool {
	if !order.startsList() {
		return order.needsFirstOutcome() && order.HasRow(StatusSent)
	}
	return slices.ContainsFunc(b.Transactions, func(transaction *Transaction) bool {
		return transaction.Signed.IsListStart() && b.isSentByPhone(transaction)
	})
}

// fixLimit must precede the move of Base over a foreign entry, which may have executed order.
func (b *Book) fixLimit(order *Order) {
	// ResolveHeld clears IsUntagged, but confirms only the entries before it.
	isHeld := order.IsUntagged || order.getCheck() >= ledger.CheckRecipients
	if order.IsLimitFixed && (!isHeld || order.Limit == 0) {
		return
	}
	b.MarkChanged(order)
	order.Limit, order.IsLimitFixed, order.needsWindowAdvance = b.getLimit(order), true, false
	if isHeld {
		order.Limit = 0
	}
}

func (b *Book) fixLimits() {
	for _, order := range b.Orders {
		b.fixLimit(order)
	}
}

// startLimit sets the limit of an order that was just entered. It is fixed if a foreign entry may have executed it.
func (b *Book) startLimit(order *Order) {
	b.resetLimit(order)
	isNew := order.IsKeyNew && !order.IsUntagged
	if !isNew && b.ForeignEnd > 0 && b.Base.Count < b.ForeignEnd+limitDistance {
		b.fixLimit(order)
	}
}

// holdExpired holds the queued rows that no proof can unblock.
func (b *Book) holdExpired() {
	for _, order := range b.Orders {
		b.holdIfExpired(order)
	}
}

func (b *Book) holdIfExpired(order *Order) {
	b.compareIfReady(order)
	if order.ComparisonEnd > 0 || !order.IsLimitFixed || b.NextSequence <= order.Limit || !order.HasRow(StatusQueued) {
		return
	}
	// compareOrder does this for the other orders.
	if (len(order.PayoutID) > 0 || !order.needsComparison()) && order.Limit > 0 && !b.mayHaveForeignExecution(order) {
		b.MarkChanged(order)
		order.IsLimitFixed = false
		return
	}
	b.changeRows(order, StatusQueued, StatusHeld)
}

// NeedsHistory reports whether rows that the phone is to send wait for Base to reach the end of the sent history.
func (b *Book) NeedsHistory() bool {
	for _, order := range b.Orders {
		isDue := order.IsSentByPhone() && b.OnlineCount >= order.LeavesAt && order.ComparisonEnd == 0
		if isDue && !order.needsWindowAdvance && b.needsProof(order) && order.HasRow(StatusQueued) {
			return true
		}
	}
	return false
}

// CountRoundTrips returns the number of replies for which queued rows wait: those of a check and of a list start.
func (b *Book) CountRoundTrips() (count int) {
	if b.NeedsHistory() {
		count++
	}
	hasLaterParts := func(order *Order) bool {
		return order.needsFirstOutcome() && order.HasRow(StatusQueued) && len(order.listParts()) > 1
	}
	if slices.ContainsFunc(b.Orders, hasLaterParts) {
		count++
	}
	return count
}
