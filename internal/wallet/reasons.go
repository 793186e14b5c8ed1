package wallet

import (
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// reason identifies why a row moved no money. Its message has the key "reason." followed by it.
type reason string

const (
	reasonInsufficientFunds reason = "insufficient_funds"
	reasonAlreadyPaid       reason = "already_paid"
	reasonUnknownPayout     reason = "unknown_payout"
	reasonPayoutClosed      reason = "payout_closed"
)

var reasonsByText = map[string]reason{
	ledger.OutcomeInsufficientFunds.String(): reasonInsufficientFunds,
	ledger.OutcomeAlreadyPaid.String():       reasonAlreadyPaid,
	ledger.OutcomeUnknownPayout.String():     reasonUnknownPayout,
	ledger.OutcomePayoutClosed.String():      reasonPayoutClosed,
	ledger.OutcomeUnknownAccount.String():    "unknown_account",
	ledger.OutcomeRecipientFrozen.String():   "recipient_frozen",
	ledger.OutcomeSenderFrozen.String():      "sender_frozen",
	ledger.OutcomeNotApproved.String():       "not_approved",
	ledger.OutcomeNotPayer.String():          "not_payer",
	ledger.OutcomeLimitExceeded.String():     "limit_exceeded",
}

func convertReason(text string) reason {
	if known, found := reasonsByText[text]; found {
		return known
	}
	return reason(text)
}

func convertOutput(output client.Output) ledger.Output { return ledger.Output(output) }

func getSender(incoming client.IncomingPayment) uint32 { return incoming.Sender }

func getOutcomeTime(payment client.Payment) time.Time { return payment.CreatedAt }

func wasSpentBeforeScan(client.Carried) bool { return false }
