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
	order.Limit, order.IsLimitFixed = b.NextSequence+limitDistance, false
}

func (b *Book) getLimit(order *Order) uint64 {
	if order.IsLimitFixed {
		return order.Limit
	}
	return max(order.Limit, b.BaseSequenceEnd+limitDistance)
}

// isBlocked reports whether order cannot be signed with sequence before a further proof.
func (b *Book) isBlocked(order *Order, sequence uint64) bool {
	return !b.Synchronized || b.awaitsCheck(order) || sequence > b.getLimit(order)
}

// awaitsCheck reports whether an order with IsUntagged needs a proof. Its first code needs no new one, since the phone
// may be offline, but every entry that is already proven must be explained.
func (b *Book) awaitsCheck(order *Order) bool {
	isFirstCode := !order.IsSentByPhone() && order.CodeID == "" && !order.isLoaded
	hasUnexplained := b.ProvenCount > b.Base.Count+uint64(len(b.Settled))
	isUnchecked := b.NeedsCheck && order.Number >= b.FirstUnchecked
	return order.IsUntagged && isUnchecked && (!isFirstCode || hasUnexplained)
}

// awaitsStart reports whether order waits for the outcome of a list start that this phone sends: its own, or one
// that would make the ledger refuse its own.
func (b *Book) awaitsStart(order *Order) bool {
	return order.startsList() && slices.ContainsFunc(b.Transactions, func(transaction *Transaction) bool {
		return transaction.Signed.IsListStart() && b.isSentByPhone(transaction)
	})
}

// fixLimit must precede the move of Base over a foreign entry, which may have executed order.
func (b *Book) fixLimit(order *Order) {
	if order.IsLimitFixed {
		return
	}
	b.MarkChanged(order)
	order.Limit, order.IsLimitFixed = b.getLimit(order), true
	if order.IsUntagged {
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
	if b.ForeignEnd > 0 && b.Base.Count < b.ForeignEnd+limitDistance {
		b.fixLimit(order)
	}
}

// holdExpired holds the queued rows that no proof can unblock.
func (b *Book) holdExpired() {
	for _, order := range b.Orders {
		if order.IsLimitFixed && b.NextSequence > order.Limit {
			b.changeRows(order, StatusQueued, StatusHeld)
		}
	}
}

// NeedsHistory reports whether rows that the phone is to send wait for Base to reach the end of the sent history.
func (b *Book) NeedsHistory() bool {
	for _, order := range b.Orders {
		if order.IsSentByPhone() && b.OnlineCount >= order.LeavesAt && b.isBlocked(order, b.NextSequence) &&
			order.HasRow(StatusQueued) {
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
		return order.startsList() && order.HasRow(StatusQueued) && len(order.listParts()) > 1
	}
	if slices.ContainsFunc(b.Orders, hasLaterParts) {
		count++
	}
	return count
}
