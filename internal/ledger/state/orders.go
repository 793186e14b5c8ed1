package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// This file executes the parts of format 5, by the rules L1 to L5 of journal/one-active-wallet.md.
//
// Invariant: of two overlapping rows that an account's log has, at most one is paid, and none is paid after the other's
// refusal unless its signer had seen that. From format 6 on, two rows of payouts may both be paid, since each payout
// decides its own rows: the first may have been reversed, or be another payout's.

// executeOrders gives each row of the current transaction its outcome, and records it.
func (e *executor) executeOrders() {
	edit, matches := e.editOrders(), &e.matches
	if e.loadMatches(edit); e.startsListOutOfOrder() {
		e.outcomes = append(e.outcomes, slices.Repeat([]ledger.Outcome{ledger.OutcomeStaleCheck}, len(e.contents.Outputs))...)
		return
	}
	for index := range e.contents.Orders {
		part, first := &e.contents.Orders[index], len(e.outcomes)
		isForgotten := e.contents.HasSince && e.contents.Since < edit.horizon.start && !slices.Contains(matches.wholeLists, part.ID)
		listedPayouts := e.editor.FindListedPayouts(edit.account, e.contents.Outputs[first:][:part.RowCount])
		if e.contents.Kind == ledger.KindPayment && !part.OverridesPayout() {
			listedPayouts = append(listedPayouts, e.editor.FindFundedPayouts(edit.account, e.contents.Outputs[first:][:part.RowCount], part.IsList)...)
		}
		e.recordedRows = e.recordedRows[:0]
		for _, row := range matches.rows[first:][:part.RowCount] {
			outcome := ledger.OutcomeConfirmed
			if row.hasPayoutRecord && !row.isConflicting {
				outcome = e.editor.CheckPayoutRow(e.contents.Payout, edit.account, row.Output)
			}
			if outcome == ledger.OutcomeAlreadyPaid && row.hasEqualPayoutRecord {
				row.isPaid, row.isConflicting = true, true
			}
			switch {
			case row.isPaid:
				outcome = ledger.OutcomePaidBefore
			case row.isConflicting:
				outcome = ledger.OutcomeOrderConflict
			case outcome != ledger.OutcomeConfirmed: // The payout has refused a row that the log shows as paid.
			case isForgotten:
				outcome = ledger.OutcomeForgotten
			case part.IsCancelled || row.refusal == rowCancelled:
				outcome = ledger.OutcomeCancelled
			case row.refusal == rowRejected:
				outcome = e.repeatRejection(row.Output)
			default:
				outcome = e.executeRow(row.Output, listedPayouts)
			}
			if e.outcomes = append(e.outcomes, outcome); !row.isConflicting && !isForgotten {
				e.recordOutcome(row.orderRow, outcome)
			}
		}
		if len(e.recordedRows) > 0 {
			startsList := e.startsList(part)
			matches.noteEntry(part.ID, startsList)
			e.entryBody = appendOrderBody(e.entryBody[:0], startsList, e.recordedRows)
			e.addEntry(edit, part.ID, e.entryBody)
		}
	}
}

// startsList reports whether part is the first of its list to get a record.
func (e *executor) startsList(part *ledger.OrderPart) bool {
	return part.IsList && part.After == 0 && !part.IsContinuation && !slices.Contains(e.matches.recordedIDs, part.ID)
}

// startsListOutOfOrder reports whether the current transaction begins a list of own money after a higher sequence number
// has executed. Its signer may be a stale copy, which has taken the number of another copy's open code.
func (e *executor) startsListOutOfOrder() bool {
	contents := &e.contents
	if e.summary.Format < chain.Format6 || contents.Kind != ledger.KindPayment {
		return false
	}
	for index := range contents.Orders {
		if part := &contents.Orders[index]; !part.IsCancelled && e.startsList(part) {
			return contents.Sequence < e.peekAccount(contents.Account).Sequences.GetUsedEnd()
		}
	}
	return false
}

// recordOutcome adds row to recordedRows. What a payout has already paid the recipient counts as paid under the row's ID.
func (e *executor) recordOutcome(row orderRow, outcome ledger.Outcome) {
	paidState := rowPaid
	if e.contents.Kind == ledger.KindPayout && e.summary.Format >= chain.Format6 {
		paidState = rowPaidByPayout
	}
	switch row.state = rowRejected; outcome {
	case ledger.OutcomeConfirmed:
		row.state = paidState
	case ledger.OutcomeCancelled:
		row.state = rowCancelled
	case ledger.OutcomeAlreadyPaid, ledger.OutcomePaidOtherAmount:
		paid := row
		paid.state, paid.offset, paid.Amount = paidState, 0, e.editor.GetPayout(e.contents.Payout).GetRow(row.Recipient).Amount
		if e.recordedRows = append(e.recordedRows, paid); paid.overlaps(&row) {
			return
		}
	}
	e.recordedRows = append(e.recordedRows, row)
}
