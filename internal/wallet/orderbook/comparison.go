package orderbook

import (
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The ledger recognises an order only within ledger.OrderSpan, and only a sale under another account key. So an order
// that another copy may have entered is compared with all foreign entries, of any age, before it is signed.

const (
	// maxAwaitedEntries is the number of unread entries beyond which an order is held at once. Reading that many single
	// payments takes about 64 slots.
	maxAwaitedEntries = 256
	// minFullPartRows is at most the row count of any part that another one follows.
	minFullPartRows = 24
	// recentEntryCount is the number of a replaced key's latest entries that must be read for a sale.
	recentEntryCount = 32
)

// needsComparison concerns only own money for a payout: the ledger pays its rows once, unless they were paid without it.
func (o *Order) needsComparison() bool {
	return !o.IsKeyNew || o.isNewPayoutList() || len(o.PayoutID) == 0 && (o.isNewList() || o.MayBeRerun)
}

// isNewPayoutList reports whether the order must not pay an account that another copy has paid without a payout.
func (o *Order) isNewPayoutList() bool { return len(o.PayoutID) > 0 && o.isList() && !o.IsRepeat }

// isNewList reports whether the order must not pay an account that another copy has paid.
func (o *Order) isNewList() bool { return o.NeedsStart && !o.IsRepeat }

func (o *Order) isList() bool { return len(o.Rows) > 1 || o.List != nil }

// isResolvedList reports whether the user has released rows of which other copies may have paid only some.
func (o *Order) isResolvedList() bool { return o.IsResolved && o.isList() && len(o.PayoutID) == 0 }

// skipsRowsOfKey reports whether the order is a resolved payout that must not pay the rows that its key or another
// copy may have paid without a payout.
func (o *Order) skipsRowsOfKey() bool {
	return o.IsResolved && o.isList() && len(o.PayoutID) > 0 && o.needsComparison() && !o.PaysAllAccounts
}

// needsWholeHistory reports whether the order is a resolved list from which any foreign entry may remove a row.
func (o *Order) needsWholeHistory() bool {
	return o.skipsRowsOfKey() ||
		o.isResolvedList() && (!o.PaysAllAccounts || !o.IsKeyNew || !o.FinalAt.IsZero() || o.isAmendment() && o.IsSentByPhone())
}

// isAmendment reports whether the order is a retry or correction of the list with the key of o.List.
func (o *Order) isAmendment() bool { return o.List != nil && o.List.Key != o.Key }

// FindFirstCompared returns Order.FirstCompared for an amendment of list outside a payout.
func (b *Book) FindFirstCompared(list *Order) uint64 {
	if !list.IsFirstExecution() {
		return 0
	}
	firstIndex := min(list.BaseCount, b.findEarlierAttempt(list))
	if list.List != nil && len(b.Unread) > 0 { // An unread entry may be an earlier attempt.
		return min(firstIndex, b.Unread[0].First)
	}
	return firstIndex
}

func (b *Book) requireComparison(order *Order) {
	if order.needsComparison() && b.ForeignEnd > 0 {
		b.MarkChanged(order)
		order.ComparisonEnd = b.ForeignEnd
	}
}

// awaitsComparison also covers proven entries after Base that are too many to be the Book's own.
func (b *Book) awaitsComparison(order *Order) bool {
	return order.ComparisonEnd > 0 || !order.HasSeenForeign && order.needsComparison() && b.countUnexplained() > len(b.Transactions)
}

// NeedsUnread reports whether rows that the phone is to send wait for unread entries.
func (b *Book) NeedsUnread() bool {
	return slices.ContainsFunc(b.Orders, func(order *Order) bool {
		return order.ComparisonEnd > 0 && order.IsSentByPhone() && b.OnlineCount >= order.LeavesAt && order.HasRow(StatusQueued)
	})
}

// AbandonComparisons holds the orders that wait for unread entries, because no exit supplies those.
func (b *Book) AbandonComparisons() {
	for _, order := range b.Orders {
		if order.ComparisonEnd > 0 && order.HasRow(StatusQueued) {
			b.compareOrder(order)
		}
	}
	b.holdExpired()
}

// countAwaited returns the number of unread entries that order is to be compared with.
func (b *Book) countAwaited(order *Order) uint64 {
	// The cursor reaches the oldest entry before it returns to newer ones.
	areRecentNext := b.Cursor.Count == 0 || b.CountUnread(b.Cursor.Count, order.ComparisonEnd) == 0
	if areRecentNext && order.IsKeyNew && !order.isNewList() && !order.isNewPayoutList() && !order.IsResolved {
		if b.Cursor.Count > 0 && b.PreviousCursor.Height < b.RerunHeight {
			return 0
		}
		return min(b.CountUnread(0, order.ComparisonEnd), maxAwaitedEntries)
	}
	if order.needsWholeHistory() {
		return b.CountUnread(0, order.ComparisonEnd)
	}
	if order.isResolvedList() { // It pays every row, and reads only for voidForeignParts.
		return b.CountUnread(order.ComparisonEnd-min(order.ComparisonEnd, maxAwaitedEntries), order.ComparisonEnd)
	}
	return b.CountUnread(order.FirstCompared, order.ComparisonEnd)
}

func (b *Book) countRecentUnread(end uint64) uint64 {
	return b.CountUnread(end-min(end, recentEntryCount), end)
}

// compareIfReady compares order once its entries are read, or if it is not to wait for them.
func (b *Book) compareIfReady(order *Order) {
	if order.ComparisonEnd == 0 {
		return
	}
	isHeldAnyway := order.IsLimitFixed && order.Limit == 0
	awaitsAnyCount := order.isResolvedList() || order.skipsRowsOfKey()
	if count := b.countAwaited(order); count == 0 || count > maxAwaitedEntries && !awaitsAnyCount || isHeldAnyway {
		b.compareOrder(order)
	}
}

// compareOrder ends the wait of order, and limits it by what is known now. An unknown entry may have executed it.
func (b *Book) compareOrder(order *Order) {
	b.MarkChanged(order)
	isComplete := b.countAwaited(order) == 0
	order.ComparisonEnd = 0
	if b.awaitsComparison(order) && !order.IsSentByPhone() {
		isComplete, order.HasSeenForeign = false, true
	}
	if order.needsWholeHistory() && !isComplete {
		order.Limit, order.IsLimitFixed = 0, true // No exit has supplied an entry that may have paid a row.
		return
	}
	if order.IsResolved {
		b.adoptForeignOutcomes(order, true)
		b.adoptForeignRows(order) // A retry may have paid a row that the order's own part did not.
		b.adoptForeignOutcomes(order, false)
		if order.isResolvedList() && !order.PaysAllAccounts || order.skipsRowsOfKey() && b.mayRepeatOwnMoney(order) {
			b.holdPaidAccounts(order, 0)
		} else if order.isResolvedList() && order.isAmendment() {
			b.holdPaidAccounts(order, b.findListStart(order))
		}
		if isComplete && order.IsSentByPhone() && order.HasRow(StatusQueued) {
			b.voidForeignParts(order)
		}
		return
	}
	if len(order.PayoutID) > 0 {
		if !isComplete || b.mayRepeatOwnMoney(order) {
			order.Limit, order.IsLimitFixed = 0, true
		}
		return
	}
	limit := b.computeForeignLimit(order)
	if !isComplete {
		limit = min(limit, b.computeUnknownLimit(order))
	}
	if limit < math.MaxUint64 {
		order.Limit, order.IsLimitFixed = min(b.getLimit(order), limit), true
	} else if order.IsLimitFixed && order.Limit > 0 && len(b.Unread) == 0 {
		order.IsLimitFixed = false // The order had not executed at Base.
	}
}

// computeUnknownLimit returns the limit of an order that does not wait for the unknown entries. A sale fixes the row,
// so its code is signed as long as the ledger has the records of those entries, whose sequence window ended above
// their index.
func (b *Book) computeUnknownLimit(order *Order) uint64 {
	switch {
	case order.SaleID == "" || order.IsSentByPhone() || b.countRecentUnread(min(b.ReplacedEnd, b.KeyStart)) > 0:
		return 0
	case len(b.Unread) > 0:
		return b.Unread[0].First + ledger.OrderSpan
	}
	return b.Base.Count + ledger.OrderSpan
}

// computeForeignLimit returns the highest sequence number with which no entry of Foreign makes order a second
// payment: math.MaxUint64 if none concerns it, and 0 if the ledger would not recognise one that may.
func (b *Book) computeForeignLimit(order *Order) uint64 {
	identity, recipients, rows := b.buildIdentity(order), order.mapRecipients(), map[ledger.Output]bool{}
	for _, row := range order.ListOutputs(0, len(order.Rows)) {
		rows[row] = true
	}
	isKeyChosen := !order.IsKeyNew && order.SaleID == ""
	hasSaleOrderID, limit := deriveSaleOrderID(order.Key) != nil, uint64(math.MaxUint64)
	saleHeight := readSaleHeight(order.SaleID)
	for _, entry := range b.Foreign {
		if entry.Index < order.FirstCompared {
			continue
		}
		if len(entry.Parts) == 0 && (isKeyChosen || order.isNewList()) {
			return 0
		}
		mayBeSale := order.SaleID != "" && (entry.MaxHeight == 0 || entry.MaxHeight > saleHeight)
		for _, part := range entry.Parts {
			if identity.hasKey(part) {
				if identity.findPart(part) < 0 {
					return 0
				}
				limit = min(limit, entry.Sequence+ledger.OrderSpan)
				continue
			}
			mayHaveKey := isKeyChosen && !b.hasUsableTag(entry, part)
			isComparable := b.hasUsableTag(entry, part) || len(part.ID) > 0 && hasSaleOrderID
			mayHaveSale := mayBeSale && !isComparable
			for index, row := range part.Rows {
				isRepeated := order.isNewList() || order.MayBeRerun && rows[row]
				if recipients[row.Recipient] && (mayHaveKey || mayHaveSale && rows[row] || isRepeated && isPaid(part.Outcomes[index])) {
					return 0
				}
			}
		}
	}
	return limit
}

// voidForeignParts skips sequence numbers if another copy may have signed further parts of a list, which could pay the
// rows of order later. They are within maxSequenceSpan of its last executed part, so the next transaction closes their
// numbers, and that copy then holds them. No collision would show a part that has executed since the user looked, so
// the order waits for a new proof.
func (b *Book) voidForeignParts(order *Order) {
	isFull := func(part ForeignPart) bool { return len(part.Rows) >= minFullPartRows }
	for _, entry := range b.Foreign {
		mayContinue := len(entry.Parts) == 0 || slices.ContainsFunc(entry.Parts, isFull)
		if sequence := entry.Sequence + ledger.OrderSpan - 1; mayContinue && sequence >= b.BaseSequenceEnd {
			b.NextSequence, order.IsUntagged = max(b.NextSequence, sequence), true
			b.resetLimit(order)
			b.RequireCheck(order)
		}
	}
}
