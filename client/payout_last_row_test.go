package client

import (
	"slices"
	"testing"
)

// Only the last row of the lost phone's list, which is alone in its transaction, has an account of the payout.
func TestLastRowOfAnOwnMoneyListHoldsAPayout(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		payList := func(key string, outputs []Output) []Row {
			_, err := lost.Pay(Order{Key: key, Outputs: outputs, HasRandomKey: true, IsKeyNew: true, IsRepeat: true, List: &ListLink{Key: key}})
			n.Require(err)
			lost.waitForStatus(key, StatusConfirmed, recoveryTimeout)
			payment, err := lost.GetPayment(key)
			n.Require(err)
			return payment.Rows
		}
		outputs := buildList(300, 4)
		rows := payList("probe", outputs)
		lastIndex := slices.IndexFunc(rows, func(row Row) bool { return row.TransactionID != rows[0].TransactionID })
		// Account 1 is in no other transaction.
		rows = payList("list", append(outputs[:lastIndex], newOutput(1, 4)))
		if rows[lastIndex].TransactionID == rows[lastIndex-1].TransactionID {
			n.t.Fatalf("row %d shares its transaction", lastIndex)
		}
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0).enterPayout([]Output{newOutput(1, 5), newOutput(2, 5)})
		n.Require(phone.checkPayoutRowHeld(0))
	})
}
