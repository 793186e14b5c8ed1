package system

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// This file holds the rules by which an approved payout is paid, reversed and closed.

// Limits on the closed payouts that keep their rows. The first bounds the time of FindRepeated, and the second the
// memory to 38 MB, which holds two payouts to every account.
const (
	maxRetainedPayouts = 256
	maxRetainedPages   = 2 * ledger.MaxAccounts / payoutPageSize
)

// maxSampledRows is the number of paid rows by which a payout is recognised after its rows are deleted.
const maxSampledRows = 32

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
// that does not exist.
func (e *Editor) ClosePayout(id ledger.PayoutID) (ledger.Outcome, Transfer) {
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
		e.evictClosedRows()
	}
	return ledger.OutcomeConfirmed, refund
}

// evictClosedRows deletes the rows of the payouts that were closed first, until the others are within the limits.
func (e *Editor) evictClosedRows() {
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
			oldest.sampledRows = oldest.samplePaidRows()
		}
		oldest.deleteRows()
	}
}

// samplePaidRows returns up to maxSampledRows evenly spaced rows that are paid and not reversed.
func (p *Payout) samplePaidRows() (sample []ledger.Output) {
	var index uint64
	for recipient, row := range p.ListRows() {
		if !row.Paid || row.Reversed {
			continue
		}
		if len(sample) < maxSampledRows && index*maxSampledRows >= uint64(len(sample))*p.PaidCount {
			sample = append(sample, ledger.Output{Recipient: recipient, Amount: row.Amount})
		}
		index++
	}
	return sample
}

func (p *Payout) deleteRows() {
	p.pages, p.rowSources, p.removedPayers, p.closeNumber = nil, nil, nil, 0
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
