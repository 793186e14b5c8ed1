package wallet

import (
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// reason identifies why a row moved no money. Its message has the key "reason." followed by it.
type reason = client.Reason

const (
	reasonInsufficientFunds = client.ReasonInsufficientFunds
	reasonAlreadyPaid       = client.ReasonAlreadyPaidInPayout
	reasonUnknownPayout     = client.ReasonUnknownPayout
	reasonPayoutClosed      = client.ReasonPayoutClosed
)

func convertOutput(output client.Output) ledger.Output {
	return ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount}
}

func getSender(incoming client.IncomingPayment) uint32 { return incoming.Sender.GetIndex() }

func getOutcomeTime(payment client.Payment) time.Time {
	if payment.FinalAt.IsZero() {
		return payment.CreatedAt
	}
	return payment.FinalAt
}

func wasSpentBeforeScan(carried client.Carried) bool { return carried.AlreadyPaid }
