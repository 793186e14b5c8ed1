package system

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// This file holds the rules by which an approved payout is paid, reversed and closed.

// Limits on the closed payouts that keep their rows. The first bounds the time of FindRepeats, and the second the
// memory to 38 MB, which holds two payouts to every account.
const (
	maxRetainedPayouts = 256
	maxRetainedPages   = 2 * ledger.MaxAccounts / payoutPageSize
)

// Limits on the paid rows that remain of the other closed payouts.
const (
	// maxKeptBytes holds 22 payouts to 1.5 million accounts if each has up to 64 amounts, and any maxKeptRowsV4 rows.
	maxKeptBytes  = 32 << 20
	maxKeptRowsV4 = ledger.MaxAccounts
	// A payout is packed and hashed again only to lose more than one in maxUnremovedShare of its kept rows.
	maxUnremovedShare = 16
)

// CheckPayoutRow returns OutcomeConfirmed if payer may pay output under the payout with id now.
func (e *Editor) CheckPayoutRow(id ledger.PayoutID, payer uint32, output ledger.Output) ledger.Outcome {
	payout := e.next.Payouts[id]
	switch {
	case payout == nil && e.isFormat1():
		return ledger.OutcomeNotApproved
	case payout != nil && payout.Closed:
		return ledger.OutcomePayoutClosed
	case !payout.IsApproved():
		return ledger.OutcomeUnknownPayout
	}
	if !payout.hasPayer(payer) {
		return ledger.OutcomeNotPayer
	}
	switch row := payout.GetRow(output.Recipient); {
	case row.Reversed:
		return ledger.OutcomeNotApproved
	case row.Paid && row.Amount != output.Amount && e.protocol.Format >= chain.Format4:
		return ledger.OutcomePaidOtherAmount
	case row.Paid:
		return ledger.OutcomeAlreadyPaid
	case row.Amount != output.Amount:
		return ledger.OutcomeNotApproved
	}
	return ledger.OutcomeConfirmed
}

// MarkPaid records the payment of a row that CheckPayoutRow has confirmed.
func (e *Editor) MarkPaid(id ledger.PayoutID, output ledger.Output) {
	payout := e.editPayout(id)
	payout.setRow(output.Recipient, PayoutRow{Amount: output.Amount, Paid: true})
	payout.PaidCount++
	payout.PaidTotal += output.Amount
	payout.PaymentSlot = e.getSlot()
	if payout.IsFunded() {
		payout.Balance -= output.Amount
	}
}

// ClosePayout executes KindClosePayout, and returns the payout's balance to its source. Format 1 also closes a payout
// that does not exist. log is the office log of the earlier blocks.
func (e *Editor) ClosePayout(id ledger.PayoutID, log []Record) (ledger.Outcome, Transfer) {
	switch payout := e.next.Payouts[id]; {
	case e.isFormat1():
	case payout == nil:
		return ledger.OutcomeUnknownPayout, Transfer{}
	case payout.Closed:
		return ledger.OutcomePayoutClosed, Transfer{}
	}
	payout := e.editPayout(id)
	refund := Transfer{payout.Source, int64(payout.Balance)}
	payout.Closed, payout.CloseSlot, payout.Balance, payout.drafts = true, e.getSlot(), 0, nil
	e.next.payoutsByPayer = nil
	if e.isFormat1() {
		payout.deleteRows()
	} else if len(payout.pages) > 0 {
		payout.closeNumber = uint64(e.next.OfficeLog.count) + 1
		e.evictClosedRows(log)
	}
	return ledger.OutcomeConfirmed, refund
}

// evictClosedRows deletes the rows of the payouts that were closed first, until the others are within the limits.
func (e *Editor) evictClosedRows(log []Record) {
	var ids []ledger.PayoutID
	payouts, pageCount := e.next.Payouts, 0
	for id, payout := range payouts {
		if payout.closeNumber != 0 {
			ids, pageCount = append(ids, id), pageCount+len(payout.pages)
		}
	}
	slices.SortFunc(ids, func(a, b ledger.PayoutID) int {
		return cmp.Compare(payouts[a].closeNumber, payouts[b].closeNumber)
	})
	for ; len(ids) > maxRetainedPayouts || pageCount > maxRetainedPages; ids = ids[1:] {
		oldest := e.editPayout(ids[0])
		pageCount -= len(oldest.pages)
		if e.protocol.Format >= chain.Format4 {
			order := e.next.newApprovalOrder(log)
			e.storeInferredNames(ids[0], order)
			e.keepPaidRows(ids[0], order)
		}
		oldest.deleteRows()
	}
}

// keepPaidRows stores the paid rows of the payout with evictedID, which is editable and about to lose its pages. The payouts that it
// covers lose their equal kept rows, since an approval that repeats such a row must cover it anyway. The earliest
// payouts then lose all theirs, until the others are within the limit.
func (e *Editor) keepPaidRows(evictedID ledger.PayoutID, order *approvalOrder) {
	evicted, acknowledged := e.next.Payouts[evictedID], newAcknowledgement(order)
	acknowledged.addNamed(evictedID, 0)
	isKeptAgain := func(row ledger.Output) bool {
		return evicted.GetRow(row.Recipient) == PayoutRow{Amount: row.Amount, Paid: true}
	}
	isFormat4 := e.protocol.Format == chain.Format4
	for id := range acknowledged.heights {
		rows, equalCount := e.next.Payouts[id].keptRows, 0
		for row := range rows.listRows {
			if isKeptAgain(row) {
				equalCount++
			}
		}
		if equalCount > rows.count/maxUnremovedShare || isFormat4 && equalCount > 0 {
			e.editPayout(id).keptRows = rows.removeRows(isKeptAgain)
		}
	}
	evicted.keptRows = packRows(func(yield func(ledger.Output) bool) {
		for recipient, row := range evicted.ListRows() {
			if row.Paid && !row.Reversed && !yield(ledger.Output{Recipient: recipient, Amount: row.Amount}) {
				return
			}
		}
	})
	rowCount, size := 0, 0
	for _, id := range order.latestFirst {
		rows := e.next.Payouts[id].keptRows
		if rowCount, size = rowCount+rows.count, size+len(rows.packed); rows.count > 0 && (size > maxKeptBytes && !isFormat4 || rowCount > maxKeptRowsV4 && isFormat4) {
			e.editPayout(id).keptRows = keptRows{}
		}
	}
}

func (p *Payout) deleteRows() {
	p.pages, p.rowSources, p.rowHeights, p.removedPayers, p.closeNumber = nil, nil, nil, nil, 0
}

// CheckReversal returns OutcomeConfirmed if the payout with id has paid exactly row, and has not reversed it.
func (e *Editor) CheckReversal(id ledger.PayoutID, row ledger.Output) ledger.Outcome {
	payout := e.next.Payouts[id]
	switch {
	case payout == nil:
		return ledger.OutcomeUnknownPayout
	case payout.Closed:
		return ledger.OutcomePayoutClosed
	case payout.GetRow(row.Recipient) != PayoutRow{Amount: row.Amount, Paid: true}:
		return ledger.OutcomeNotPaid
	}
	return ledger.OutcomeConfirmed
}

// MarkReversed records the reversal of a row that CheckReversal has confirmed.
func (e *Editor) MarkReversed(id ledger.PayoutID, row ledger.Output) {
	payout := e.editPayout(id)
	payout.setRow(row.Recipient, PayoutRow{Amount: row.Amount, Paid: true, Reversed: true})
	payout.PaidCount, payout.PaidTotal = payout.PaidCount-1, payout.PaidTotal-row.Amount
	payout.ReversedCount, payout.ReversedTotal = payout.ReversedCount+1, payout.ReversedTotal+row.Amount
}
