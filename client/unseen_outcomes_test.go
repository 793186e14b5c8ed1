package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The row is rejected and paid in cash, so the corrected file drops it. Pay then continues the list with the first file.
func TestContinuedListLeavesADroppedRejectedRowRefused(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, refused := n.connectPhone(0, lossless), newOutput(11, openingBalance)
		first := []Output{newOutput(10, 5), refused}
		n.expectRows(phone.settle((*Client).Pay, Order{Key: "week", Outputs: first}), "confirmed", "rejected/insufficient_funds")
		phone.settle((*Client).Retry, Order{Key: "week", Outputs: []Output{newOutput(10, 5), newOutput(12, 6)}})
		n.connectPhone(1, lossless).payAndConfirm("gift", newOutput(0, openingBalance))
		order := Order{Key: "again", Outputs: first}
		phone.expectLatestListError(order, 1, false)
		n.Require(phone.Close())
		phone = n.restoreFromPhrase(0)
		payment := phone.settle((*Client).Pay, phone.continueList(order))
		if count := n.countCredits()[ledger.Output{Recipient: 11, Amount: openingBalance}]; count != 0 {
			n.t.Errorf("Pay has paid the rejected row %d times, expected 0: %+v", count, payment.Rows)
		}
	})
}

// The restored wallet has never shown the cancelled row, so its retry must not override that refusal.
func TestRetryDoesNotPayARowWhoseCancellationTheWalletHasNotSeen(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, rows := n.connectPhone(0, lossless), buildList(2, 5)
		lost.pay("week", rows...)
		lost.requestCancel("week")
		lost.waitForStatus("week", StatusCancelled, recoveryTimeout)
		n.Require(lost.Close())
		phone, added := n.restoreFromPhrase(0), newOutput(20, 7)
		phone.settle((*Client).Pay, Order{Key: "week", Outputs: []Output{added}, IsList: true, IsRepeat: true})
		payment := phone.settle((*Client).Retry, Order{Key: "week", Outputs: append(rows, added)})
		n.expectRows(payment, "cancelled", "cancelled", "confirmed/already_paid")
		n.ExpectSpent(0, 7)
		phone.settle((*Client).Retry, Order{Key: "week"})
		n.ExpectSpent(0, 7+rows[0].Amount+rows[1].Amount)
	})
}

// The latest list is the retry of an older one, whose first rows the ledger has forgotten. The user reuses no key.
func TestRepeatedContinuationDoesNotPayForgottenRowsAfterConfirmNewKeys(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, rows := n.connectPhone(0, lossless), []Output{newOutput(10, 5), newOutput(11, 6)}
		lost.config.KeepRepeatablePayments = true // As in the wallet command.
		lost.start().settle((*Client).Pay, Order{Key: "week", Outputs: []Output{rows[0], newOutput(unknownAccount, 6)}})
		for _, key := range []string{"second", "third"} {
			lost.settle((*Client).Pay, Order{Key: key, Outputs: []Output{newOutput(20, 1), newOutput(21, 1)}, IsRepeat: true})
		}
		for index := range orderbook.MaxReadCount {
			lost.payAndConfirm(fmt.Sprint("purchase-", index), newOutput(2, 1))
		}
		lost.settle((*Client).Retry, Order{Key: "week", Outputs: rows})
		n.Require(lost.Close())

		phone := n.restoreFromPhrase(0)
		order := phone.continueList(Order{Key: "new key", Outputs: rows})
		n.Require(phone.ConfirmNewKeys())
		order.PaysAgain = true
		for range 2 {
			_, _ = phone.enter((*Client).Pay, order)
			time.Sleep(recoveryTimeout)
			if payment, _ := phone.GetPayment(order.Key); !payment.IsKeyOld || payment.Rows[0].Reason != ReasonKeyMayBeForgotten {
				n.t.Errorf("the payment is %+v, expected IsKeyOld and a forgotten row", payment)
			}
		}
		if count := n.countCredits()[ledger.Output{Recipient: 10, Amount: 5}]; count != 1 {
			n.t.Errorf("the first row is paid %d times, expected 1", count)
		}
	})
}
