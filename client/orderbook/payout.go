package orderbook

import (
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A payout pays each recipient once, whoever sends the row, and the office can reverse and correct it. So what a payout
// has said about one row does not decide another: the wallet sends that, and reports the ledger's answer.

// ownSource is Row.Source for the account's own money.
const ownSource = "own"

func (o *Order) getSource() string { return cmp.Or(hex.EncodeToString(o.PayoutID), ownSource) }

// ListRowsWithSource returns a copy of the rows in which each has a Source, and an AttemptEnd if that is known.
func (o *Order) ListRowsWithSource() []Row {
	rows, source := slices.Clone(o.Rows), o.getSource()
	for index := range rows {
		row := &rows[index]
		if row.Source == "" && !row.IsInherited && o.Key != "" { // A PastOrder has no Key, and may have no Number.
			row.AttemptEnd = o.Number + 1
		}
		row.Source = cmp.Or(row.Source, source)
	}
	return rows
}

// IsUnderPayout reports whether row, one of the order's, was or will be sent under a payout.
func (o *Order) IsUnderPayout(row Row) bool {
	return row.Source != ownSource && (row.Source != "" || len(o.PayoutID) > 0)
}

// isLeftToPayout reports whether the order's payout decides about the rows that overlap old, an inherited row.
func (o *Order) isLeftToPayout(old Row) bool {
	return len(o.PayoutID) > 0 && o.IsUnderPayout(old) && old.Status != StatusDismissed
}

func (o *Order) isPaidByOtherPayout(old Row) bool {
	return o.isLeftToPayout(old) && old.MayBePaid() && old.Source != o.getSource()
}

// selectBindingRows removes the earlier rows that say nothing about the order's: those that the ledger had forgotten, and
// a payout's answers about another payout or another amount. A retry also asks again whether another amount is paid.
func (o *Order) selectBindingRows(earlier []Row, isRetry bool) []Row {
	isListed := make(map[ledger.Output]bool, len(o.Rows))
	for _, row := range o.Rows {
		isListed[row.GetOutput()] = true
	}
	return slices.DeleteFunc(earlier, func(old Row) bool {
		isAnswer := o.isLeftToPayout(old) && (old.Outcome == ledger.OutcomeAlreadyPaid || old.Outcome == ledger.OutcomePaidOtherAmount)
		isStale := !isListed[old.GetOutput()] || isRetry && old.Outcome == ledger.OutcomePaidOtherAmount
		return old.isForgotten() || old.IsReversed || isAnswer && isStale || o.isPaidByOtherPayout(old) && !old.hasMovedMoney()
	})
}

// markReversedRows sets Row.IsReversed.
func (o *Order) markReversedRows() {
	if len(o.PayoutID) == 0 || len(o.Rows) == 0 || !o.Rows[len(o.Rows)-1].IsDropped {
		return
	}
	paidAmounts, source := map[uint32]uint64{}, o.getSource()
	for index, row := range o.Rows { // The dropped rows come last.
		switch {
		case cmp.Or(row.Source, source) != source || row.Status != StatusConfirmed && row.Outcome != ledger.OutcomeAlreadyPaid:
		case !row.IsDropped:
			paidAmounts[row.Recipient] = row.Amount
		case paidAmounts[row.Recipient] != 0 && paidAmounts[row.Recipient] != row.Amount:
			o.Rows[index].IsReversed = true
		}
	}
}
