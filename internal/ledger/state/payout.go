package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// This file moves money between accounts and payouts. Package system decides which rows may be paid.

// executeRow executes one output of the current account transaction. listedPayouts is the result of
// FindListedPayouts for its list or part.
func (e *executor) executeRow(output ledger.Output, listedPayouts []*system.Payout) ledger.Outcome {
	contents := &e.contents
	if contents.Kind == ledger.KindPayout {
		return e.payPayoutRow(output)
	}
	for _, payout := range listedPayouts {
		if payout.GetRow(output.Recipient).Amount != 0 {
			return ledger.OutcomeNeedsPayout
		}
	}
	outcome := e.editor.CheckPlainRow(contents.Account, output, len(contents.Outputs))
	if outcome != ledger.OutcomeConfirmed {
		return outcome
	}
	return e.transferAmount(output)
}

func (e *executor) payPayoutRow(output ledger.Output) ledger.Outcome {
	id, payer := e.contents.Payout, e.contents.Account
	outcome := e.editor.CheckPayoutRow(id, payer, output)
	switch {
	case outcome != ledger.OutcomeConfirmed:
	case e.isRevokedPayer(payer):
		outcome = ledger.OutcomeNotPayer
	case !e.editor.GetPayout(id).IsFunded():
		outcome = e.transferAmount(output)
	case e.peekAccount(payer).Frozen:
		outcome = ledger.OutcomeSenderFrozen
	default:
		outcome = e.checkRecipient(output.Recipient)
		if outcome == ledger.OutcomeConfirmed {
			e.creditAccount(output)
		}
	}
	if outcome == ledger.OutcomeConfirmed {
		e.editor.MarkPaid(id, output)
	}
	return outcome
}

// isRevokedPayer reports, from format 4 on, whether an earlier block has taken the payer's role from the key of account.
func (e *executor) isRevokedPayer(account uint32) bool {
	if key := e.peekAccount(account).Key; key != e.lastPayer.key && e.summary.Format >= chain.Format4 {
		e.lastPayer.key, e.lastPayer.isRevoked = key, e.state.system.HasLostRole(key, ledger.RolePayer)
	}
	return e.lastPayer.isRevoked
}

// refusesRefund reports whether a revoked payer could spend the money that a payout returns to account.
func (e officeExecutor) refusesRefund(account uint32) bool {
	return e.isRevokedPayer(account) && !e.peekAccount(account).Frozen
}

func (e officeExecutor) fundPayout() (transfer, refund system.Transfer) {
	contents := &e.contents
	if contents.Account >= e.summary.AccountCount {
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeInsufficientFunds)
		return transfer, refund
	}
	accounts := system.FundingAccounts{Balance: e.peekAccount(contents.Account).Balance, RefusesRefund: e.refusesRefund(contents.Account)}
	log := e.state.officeLog
	if len(e.officeLog) > 0 {
		log = slices.Concat(log, e.officeLog)
	}
	// The money of a revoked payer's account is the office's, and passes to its successor.
	payout := e.editor.GetPayout(contents.Payout)
	accounts.RefundsSource = e.summary.Format >= chain.Format4 && payout != nil && payout.Source != contents.Account && !e.isRevokedPayer(payout.Source)
	e.outcomes, transfer, refund = e.editor.FundPayout(contents, e.summary.AccountCount, accounts, log)
	e.applyTransfer(transfer)
	e.applyTransfer(refund)
	return transfer, refund
}

func (e officeExecutor) closePayout() system.Transfer {
	if payout := e.editor.GetPayout(e.contents.Payout); payout != nil && payout.Balance > 0 && e.refusesRefund(payout.Source) {
		e.outcomes = append(e.outcomes, ledger.OutcomeRevokedPayer)
		return system.Transfer{}
	}
	outcome, refund := e.editor.ClosePayout(e.contents.Payout, e.state.officeLog)
	e.outcomes = append(e.outcomes, outcome)
	e.applyTransfer(refund)
	return refund
}

// applyTransfer also applies to a frozen account, so that a closure cannot fail.
func (e officeExecutor) applyTransfer(transfer system.Transfer) {
	if transfer.Change != 0 {
		e.editAccount(transfer.Account).Balance += uint64(transfer.Change)
	}
}

// reversePayoutRow moves what the payout with id paid to recipient into the account of refund.
func (e officeExecutor) reversePayoutRow(id ledger.PayoutID, recipient uint32, refund ledger.Output) ledger.Outcome {
	row := ledger.Output{Recipient: recipient, Amount: refund.Amount}
	outcome := e.editor.CheckReversal(id, row)
	if outcome == ledger.OutcomeConfirmed && e.summary.Format >= chain.Format4 && e.hasUnknownEvent(ledger.KindReversePayout, false) {
		outcome = ledger.OutcomeSuperseded
	}
	if outcome == ledger.OutcomeConfirmed {
		outcome = e.checkRecipient(refund.Recipient)
	}
	if outcome == ledger.OutcomeConfirmed && e.refusesRefund(refund.Recipient) {
		outcome = ledger.OutcomeRevokedPayer
	}
	if outcome == ledger.OutcomeConfirmed {
		outcome = e.debitAccount(recipient, refund.Amount)
	}
	if outcome == ledger.OutcomeConfirmed {
		e.creditAccount(refund)
		e.editor.MarkReversed(id, row)
	}
	return outcome
}

// repeatRejection returns the outcome of a row that was rejected before. A record has no room for the reason, so from
// format 4 on the payout tells whether the recipient may have money from it.
func (e *executor) repeatRejection(row ledger.Output) ledger.Outcome {
	if e.contents.Kind == ledger.KindPayout && e.summary.Format >= chain.Format4 {
		outcome := e.editor.CheckPayoutRow(e.contents.Payout, e.contents.Account, row)
		if outcome == ledger.OutcomeAlreadyPaid || outcome == ledger.OutcomePaidOtherAmount || outcome == ledger.OutcomePayoutClosed {
			return outcome
		}
	}
	return ledger.OutcomeRejectedBefore
}
