package system

import "github.com/bilvana/mixledger/internal/ledger"

// This file holds the execution rules of payouts.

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
}

// appendRowOutcomes approves each of outputs in payout.
func appendRowOutcomes(outcomes []ledger.Outcome, payout *Payout, outputs []ledger.Output, accountCount uint32) []ledger.Outcome {
	for _, output := range outputs {
		outcome := ledger.OutcomeUnknownAccount
		if output.Recipient < accountCount {
			outcome = payout.approveRow(output)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

// ApprovePayout executes KindApprovePayout and returns one outcome per row.
func (e *Editor) ApprovePayout(contents *ledger.UnsignedTransaction, accountCount uint32) []ledger.Outcome {
	payout := e.editPayout(contents.Payout)
	e.next.payoutsByPayer = nil
	switch {
	case payout.Closed:
		return contents.RepeatOutcome(ledger.OutcomePayoutClosed)
	case payout.isRevised():
		return contents.RepeatOutcome(ledger.OutcomeApprovalChanged) // It would restore withdrawn rows and payers.
	case !payout.addPayers(contents.Payers):
		return contents.RepeatOutcome(ledger.OutcomeLimitExceeded)
	}
	return appendRowOutcomes(nil, payout, contents.Outputs, accountCount)
}

// RevisePayout executes one transaction of a revision and returns one outcome per row. The last one replaces the
// payers and the unpaid rows.
func (e *Editor) RevisePayout(contents *ledger.UnsignedTransaction, accountCount uint32) []ledger.Outcome {
	if payout := e.next.Payouts[contents.Payout]; payout != nil && payout.Closed {
		return contents.RepeatOutcome(ledger.OutcomePayoutClosed)
	}
	payout, revision := e.editPayout(contents.Payout), contents.Revision
	if !payout.acceptsRevision(revision) {
		payout.takeDraft(contents)
		return contents.RepeatOutcome(ledger.OutcomeApprovalChanged)
	}
	pending := payout.takeDraft(contents)
	outcomes := appendRowOutcomes(nil, pending.rows, contents.Outputs, accountCount)
	for index, output := range contents.Outputs {
		if row := payout.GetRow(output.Recipient); row.Paid && !row.Reversed && row.Amount != output.Amount {
			outcomes[index] = ledger.OutcomeAlreadyPaid
		}
	}
	if pending.executedCount++; pending.executedCount < uint64(revision.TransactionCount) {
		payout.drafts = append(payout.drafts, pending)
	} else {
		payout.replaceApproval(pending.rows, contents)
		e.next.payoutsByPayer = nil
	}
	return outcomes
}

// ClosePayout executes KindClosePayout. Format 1 also closes a payout that does not exist.
func (e *Editor) ClosePayout(id ledger.PayoutID) ledger.Outcome {
	switch payout := e.next.Payouts[id]; {
	case e.isFormat1():
	case payout == nil:
		return ledger.OutcomeUnknownPayout
	case payout.Closed:
		return ledger.OutcomePayoutClosed
	}
	payout := e.editPayout(id)
	payout.Closed, payout.drafts, e.next.payoutsByPayer = true, nil, nil
	if e.isFormat1() {
		payout.deleteRows()
	} else if len(payout.pages) > 0 {
		payout.closeNumber = uint64(e.next.OfficeLog.count) + 1
		e.evictClosedRows()
	}
	return ledger.OutcomeConfirmed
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
