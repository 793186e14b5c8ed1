package orderbook

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// Invariant: an attempt keeps every row that an earlier one may have paid. An active wallet sends no Since, so it must
// know its own payments for longer than the ledger does.

// PrepareFirstAttempt completes an order that has Key, ID, Rows from NewRows, and the caller's fields. isRepeat says that
// the user knows a list to pay accounts of earlier ones.
func (b *Book) PrepareFirstAttempt(order *Order, isRepeat bool) {
	order.HasOldID = parseListKey(order.Key) != nil
	order.IsKeyNew = (order.IsKeyNew || b.AreKeysNew) && !order.HasOldID
	order.Since = b.computeSince(order)
	order.NeedsProof = order.IsList && !isRepeat && !b.hasNewProof
	if order.IsList && !order.NeedsProof && len(order.PayoutID) == 0 && b.endsWithCode {
		order.NeedsProof, order.proofPacket = true, noPacket
	}
}

// FinishPacket follows the building of packet. Only later packets ask for the proof that a new order needs, so none
// depends on whether a reply preceded the order.
func (b *Book) FinishPacket(packet uint64) {
	for _, order := range b.Orders {
		if order.proofPacket == noPacket {
			order.proofPacket = packet + 1
		}
	}
}

// hasSequenceGap reports whether an open code has the account's next sequence number. A list would then not compete for
// that number with the list of another copy.
func (b *Book) hasSequenceGap() bool {
	return slices.ContainsFunc(b.Transactions, func(transaction *Transaction) bool {
		return transaction.Sequence >= b.BaseSequenceEnd && !b.IsSending(transaction.Sequence)
	})
}

// PrepareLaterAttempt is PrepareFirstAttempt for an order that succeeds previous, which has no pending row. Unless
// isRetry is set, the rows that the ledger has refused stay so.
func (b *Book) PrepareLaterAttempt(order, previous *Order, isRetry bool) {
	order.ID, order.OutcomeEnd, order.IsKeyNew = previous.ID, previous.OutcomeEnd, b.AreKeysNew
	order.HasOldID, order.FirstDistance = previous.IsKnownToOtherWallet(), order.Number-previous.GetFirstNumber()
	order.NeedsProof = false // The ledger judges the rows under the inherited ID.
	if len(order.PayoutID) == 0 {
		order.PayoutID = previous.PayoutID // Own money must not pay the rows of a payout.
	}
	// A paid single payment overlaps every row of its ID.
	order.IsList = previous.IsList || order.IsList && !slices.ContainsFunc(previous.Rows, Row.MayBePaid)
	switch {
	case previous.HasRow(StatusHeld): // The user has decided that no other wallet has paid those rows.
		order.Since = b.Base.Count
	case slices.ContainsFunc(previous.Rows, Row.hasUnknownConflict):
		order.Since = 0
	case previous.HasForgottenRow() && !order.HasOldID:
		order.Since = max(previous.Since, b.computeSince(order))
	default:
		order.Since = previous.Since
	}
	order.inheritRows(order.selectBindingRows(previous.ListRowsWithSource(), isRetry), isRetry)
	if isRetry {
		order.overrideRefusals(previous)
	}
}

// overrideRefusals sets After in each queued row that previous shows as refused. Any other row may have a refusal that
// the user has not seen, so the ledger must show that first.
func (o *Order) overrideRefusals(previous *Order) {
	refusedRows := map[uint32][]Row{}
	for _, row := range previous.Rows {
		if (row.Status == StatusRejected || row.Status == StatusCancelled) && !row.isForgotten() && row.Outcome != ledger.OutcomeOrderConflict {
			refusedRows[o.getGroup(row)] = append(refusedRows[o.getGroup(row)], row)
		}
	}
	// The refusal of a single payment includes every row of its ID.
	isWhollyRefused := !previous.IsList && len(refusedRows) > 0
	for index, row := range o.Rows {
		isRefused := isWhollyRefused || slices.ContainsFunc(refusedRows[o.getGroup(row)], func(old Row) bool { return o.overlaps(row, old) })
		if row.Status == StatusQueued && isRefused {
			o.Rows[index].After = previous.OutcomeEnd
		}
	}
}

// getGroup returns a value that is equal for all rows that overlap.
func (o *Order) getGroup(row Row) uint32 {
	if o.IsList {
		return row.Recipient
	}
	return 0
}

// overlaps takes two rows of one group.
func (o *Order) overlaps(row, other Row) bool {
	return !o.IsList || other.Offset < row.Offset+row.Amount && row.Offset < other.Offset+other.Amount
}

// IsKnownToOtherWallet returns HasOldID for the order's next attempt.
func (o *Order) IsKnownToOtherWallet() bool {
	return o.HasOldID || slices.ContainsFunc(o.Rows, Row.isRepeatOfOtherWallet)
}

// isRepeatOfOtherWallet reports whether the ledger has answered the row from a record, which an own attempt would not need.
func (r Row) isRepeatOfOtherWallet() bool {
	return r.Outcome == ledger.OutcomePaidBefore || r.hasUnknownConflict()
}

// hasUnknownConflict reports whether the ledger has shown that another wallet paid a row which this one does not know.
func (r Row) hasUnknownConflict() bool {
	return r.Outcome == ledger.OutcomeOrderConflict && r.TransactionID != ""
}

// inheritRows gives the order's rows the outcomes of the equal earlier ones, refuses those that would pay a recipient
// again, and appends the earlier rows that must stay visible.
func (o *Order) inheritRows(earlier []Row, isRetry bool) {
	isMatched, isTaken := make([]bool, len(o.Rows)), make([]bool, len(earlier))
	byOutput := make(map[ledger.Output][]int, len(earlier))
	for index, row := range earlier {
		if !o.isPaidByOtherPayout(row) {
			byOutput[row.GetOutput()] = append(byOutput[row.GetOutput()], index)
		}
	}
	matchRows := func(matches func(row, old Row) bool) {
		for index, row := range o.Rows {
			for _, oldIndex := range byOutput[row.GetOutput()] {
				if old := earlier[oldIndex]; !isMatched[index] && !isTaken[oldIndex] && matches(row, old) {
					isMatched[index], isTaken[oldIndex] = true, true
					if old.MayBePaid() || !isRetry {
						old.IsInherited, old.IsDropped = true, false
						o.Rows[index] = old
					}
				}
			}
		}
	}
	matchRows(func(row, old Row) bool { return old.MayBePaid() && old.Offset == row.Offset })
	matchRows(func(_, old Row) bool { return old.MayBePaid() })
	matchRows(func(_, _ Row) bool { return true })

	for index, old := range earlier {
		if old.Status == StatusHeld {
			old.Status = StatusDismissed
		}
		if !isTaken[index] && (old.MayBePaid() || old.Status == StatusCancelled || old.hasUnknownConflict()) {
			old.IsInherited, old.IsDropped = true, true
			o.Rows = append(o.Rows, old)
		}
	}
	o.refuseConflicts()
}

// refuseConflicts ends each queued row that overlaps a paid one, or would raise what its recipient gets above the total
// of the recipient's rows.
func (o *Order) refuseConflicts() {
	paidRows, totals, spent := map[uint32][]Row{}, map[uint32]uint64{}, map[uint32]uint64{}
	for _, row := range o.Rows {
		if !row.IsDropped {
			totals[row.Recipient] += row.Amount
		}
		if row.MayBePaid() && !o.isLeftToPayout(row) {
			paidRows[o.getGroup(row)] = append(paidRows[o.getGroup(row)], row)
			spent[row.Recipient] += row.Amount
		}
	}
	for index := range o.Rows {
		row := &o.Rows[index]
		paid := paidRows[o.getGroup(*row)]
		overlaps := func(old Row) bool { return o.overlaps(*row, old) }
		isUncertain := func(old Row) bool {
			return old.Status == StatusDismissed || old.Outcome == ledger.OutcomePaidOtherAmount
		}
		switch {
		case row.Status != StatusQueued:
		case !slices.ContainsFunc(paid, overlaps) && spent[row.Recipient]+row.Amount <= totals[row.Recipient]:
			spent[row.Recipient] += row.Amount
		case slices.ContainsFunc(paid, isUncertain):
			row.Dismiss()
		default:
			row.setOutcome(ledger.OutcomeOrderConflict)
		}
	}
}
