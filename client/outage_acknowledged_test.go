package client

import (
	"testing"
	"time"
)

// The resend of a payment that has executed shows nothing on the ledger, so a delayed transaction must not join it.
func TestDelayedTransactionDoesNotJoinAnAcknowledgedPayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("sent", newOutput(9, 1))
		phone.waitForStatus("sent", StatusSent, 2*slotLength)
		time.Sleep(time.Second / 2)
		phone.config.Offline = true
		phone.start().signCode("code", newOutput(9, 2), "")
		_, err := phone.SignCancelCode("code")
		n.Require(err)
		// A stored delay is not drawn again.
		readWallet(phone, func(w *wallet) any {
			order := w.history.byKey["code"]
			w.book.MarkChanged(order)
			order.LeavesAt = w.book.OnlineCount + 30
			n.Require(w.commit())
			return nil
		})
		n.Require(phone.Close())
		time.Sleep(10 * time.Minute)

		phone.config.Offline = false
		phone.start().waitForStatus("sent", StatusConfirmed, settleTimeout)
		time.Sleep(10 * slotLength)
		if count := len(n.ListExecuted(0)); count != 1 {
			n.t.Fatalf("%d transactions have executed during the delay, expected 1", count)
		}
		phone.payAndConfirm("new", newOutput(9, 4))
		phone.waitForStatus("code", StatusCancelled, 0)
		if payment, _ := phone.GetPayment("code"); !payment.LeavesAt.IsZero() {
			n.t.Errorf("the cancelled payment has LeavesAt %v, expected none", payment.LeavesAt)
		}
	})
}
