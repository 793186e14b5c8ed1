package client

import (
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// Reason says why a transaction moved no money for a row. The values are stable identifiers.
type Reason string

// The values of Reason. The empty Reason means none.
const (
	ReasonInsufficientFunds Reason = "insufficient_funds"
	ReasonUnknownAccount    Reason = "unknown_account"
	ReasonRecipientFrozen   Reason = "recipient_frozen"
	ReasonSenderFrozen      Reason = "sender_frozen"

	ReasonUnknownPayout       Reason = "unknown_payout"
	ReasonPayoutClosed        Reason = "payout_closed"
	ReasonNotPayer            Reason = "not_payer"
	ReasonNotApproved         Reason = "not_approved"
	ReasonAlreadyPaidInPayout Reason = "already_paid_in_payout"
	// ReasonPaidOtherAmount means that the payout has paid the recipient, at an amount other than the row's.
	ReasonPaidOtherAmount Reason = "paid_other_amount"
	// ReasonNeedsPayout means that the row belongs to a payout that was approved before format 3.
	ReasonNeedsPayout Reason = "needs_payout"

	// ReasonAlreadyPaid means that an earlier transaction paid the same order. The payer's row is StatusConfirmed.
	// For a carrier or a receipt it is StatusRejected, because no new money arrived.
	ReasonAlreadyPaid Reason = "already_paid"
	// ReasonAlreadyRejected means that an earlier transaction for the same order was rejected.
	ReasonAlreadyRejected Reason = "already_rejected"
	// ReasonOrderConflict means that an earlier transaction paid the same order with another amount or recipient.
	ReasonOrderConflict Reason = "order_conflict"
	// ReasonKeyMayBeForgotten means that another wallet of the account may have paid the order, too long ago for the ledger
	// to know. After Client.ConfirmNewKeys the order can be entered again, unless it has Payment.IsKeyOld.
	ReasonKeyMayBeForgotten Reason = "key_may_be_forgotten"
	// ReasonCodeVoid means that the payer cancelled a carried code, or used its sequence number for another payment.
	// A code is also void if another wallet has taken the account over, or if an earlier release signed it.
	ReasonCodeVoid Reason = "code_void"
	// ReasonWalletReplaced comes with StatusDismissed. This wallet has not paid the row and never will, because it is
	// replaced. The ledger has not refused the row: another wallet that has or enters the same key can pay it, or have paid it.
	ReasonWalletReplaced Reason = "wallet_replaced"
	// ReasonOther stands for a reason that this version does not know.
	ReasonOther Reason = "other"
)

var outcomesByReason = map[Reason]ledger.Outcome{
	ReasonInsufficientFunds:   ledger.OutcomeInsufficientFunds,
	ReasonUnknownAccount:      ledger.OutcomeUnknownAccount,
	ReasonRecipientFrozen:     ledger.OutcomeRecipientFrozen,
	ReasonSenderFrozen:        ledger.OutcomeSenderFrozen,
	ReasonUnknownPayout:       ledger.OutcomeUnknownPayout,
	ReasonPayoutClosed:        ledger.OutcomePayoutClosed,
	ReasonNotPayer:            ledger.OutcomeNotPayer,
	ReasonNotApproved:         ledger.OutcomeNotApproved,
	ReasonAlreadyPaidInPayout: ledger.OutcomeAlreadyPaid,
	ReasonPaidOtherAmount:     ledger.OutcomePaidOtherAmount,
	ReasonNeedsPayout:         ledger.OutcomeNeedsPayout,
	ReasonAlreadyPaid:         ledger.OutcomePaidBefore,
	ReasonAlreadyRejected:     ledger.OutcomeRejectedBefore,
	ReasonKeyMayBeForgotten:   ledger.OutcomeForgotten,
	ReasonOrderConflict:       ledger.OutcomeOrderConflict,
}

// ListReasons returns every Reason, sorted.
func ListReasons() []Reason {
	reasons := append(slices.Collect(maps.Keys(outcomesByReason)), ReasonCodeVoid, ReasonWalletReplaced, ReasonOther)
	slices.Sort(reasons)
	return reasons
}

// Describe returns the reason in English.
func (r Reason) Describe() string {
	if outcome, found := outcomesByReason[r]; found {
		return outcome.String()
	}
	switch r {
	case "":
		return ""
	case ReasonCodeVoid:
		return "the code was cancelled or has expired, and can no longer pay"
	case ReasonWalletReplaced:
		return "this wallet is replaced; only another one that has or enters the same ID can pay it, or have paid it"
	}
	return "the ledger rejected it"
}

// convertOutcome returns what outcome says about its own transaction.
func convertOutcome(outcome ledger.Outcome) (Status, Reason) {
	switch outcome {
	case ledger.OutcomeConfirmed:
		return StatusConfirmed, ""
	case ledger.OutcomeCancelled:
		return StatusCancelled, ""
	case ledger.OutcomeStaleCheck:
		return StatusRejected, ReasonCodeVoid
	case ledger.OutcomeListNeedsPayout:
		return StatusRejected, ReasonNeedsPayout
	}
	for reason, candidate := range outcomesByReason {
		if candidate == outcome {
			return StatusRejected, reason
		}
	}
	return StatusRejected, ReasonOther
}
