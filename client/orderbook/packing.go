package orderbook

import (
	"slices"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A queue that does not fit its packet is packed more densely in two ways, neither of which changes an outcome. A list
// is sorted by recipient once it is known that no row lacks money. A payout's rows leave without their amounts, until
// an exit fails to restore them.

// maxTotal is the value at which the totals of this file stop growing.
const maxTotal = 4 * ledger.MaxAmount

// addOwnMoney returns total plus the amounts of the pending rows that order pays from the balance.
func (o *Order) addOwnMoney(total uint64) uint64 {
	for _, row := range o.Rows {
		if len(o.PayoutID) == 0 && !o.IsTakeover() && (row.Status == StatusQueued || row.Status == StatusSent) {
			total = min(total+row.Amount, maxTotal)
		}
	}
	return total
}

// SetBalance records a lower bound of the balance, as known after the reply to packet, which is 0 for any other source.
func (b *Book) SetBalance(packet, balance uint64) {
	var pendingTotal uint64
	for _, order := range b.Orders {
		pendingTotal = order.addOwnMoney(pendingTotal)
	}
	var fundedTotal uint64
	if pendingTotal <= balance {
		fundedTotal = min(b.enteredTotal+balance-pendingTotal, maxTotal-1)
	}
	if fundedTotal != b.fundedTotal {
		b.fundedTotal = fundedTotal
		b.state.Set(b.getSigningState(), packet)
	}
}

// maySortRows reports whether the order in which the rows of order execute changes none of their outcomes.
func (b *Book) maySortRows(order *Order, state signingState) bool {
	return len(order.PayoutID) > 0 || b.enteredTotal <= state.fundedTotal
}

// buildItem returns the transaction as a packet holds it.
func (t *Transaction) buildItem() outbox.Item {
	return outbox.NewTransactionItem(outbox.OwnGroup, t.Sequence, t.Signed, t.Packing)
}

// NoteUnpackFailure reports whether answer, the reply to packet, is the ledger.UnpackFailure of one of sent. CancelFailed then
// withdraws that transaction.
func (b *Book) NoteUnpackFailure(packet uint64, sent []ledger.Transaction, answer []byte) bool {
	if !slices.ContainsFunc(sent, func(signed ledger.Transaction) bool { return ledger.IsUnpackFailureOf(answer, signed) }) {
		return false
	}
	for _, transaction := range b.Transactions {
		if transaction.Packing == ledger.PackingRecipients && !transaction.HasUnpackFailure && ledger.IsUnpackFailureOf(answer, transaction.Signed) {
			transaction.HasUnpackFailure, transaction.cancelPacket = true, addReplyLag(packet)
			b.markTransaction(transaction.Sequence, transaction)
		}
	}
	return true
}

// CancelFailed signs a cancel in place of each failed transaction that packet may know of. With its amounts such a
// transaction does not fit a packet, and it may still execute, so its rows wait for the outcome of its number.
func (b *Book) CancelFailed(packet uint64) {
	for _, transaction := range b.Transactions {
		if !transaction.HasUnpackFailure || transaction.cancelPacket > packet || b.IsReplaced {
			continue
		}
		transaction.HasUnpackFailure, transaction.Packing = false, ledger.PackingComplete
		b.updateRows(transaction, func(order *Order, _ *Row, _ int) { order.NeedsAmounts = true })
		b.signTransaction(transaction, &ledger.UnsignedTransaction{Kind: ledger.KindCancel, Account: b.Number, Sequence: transaction.Sequence})
		b.sendTransaction(transaction)
	}
}
