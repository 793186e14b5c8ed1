package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// checkPayoutRowHeld returns an error if the wallet has sent the row at index of the payment "week". No payout is
// approved, so a row that is sent is rejected.
func (p *testPhone) checkPayoutRowHeld(index int) error {
	time.Sleep(recoveryTimeout)
	payment, err := p.GetPayment("week")
	p.n.Require(err)
	switch row := payment.Rows[index]; row.Status {
	case StatusRejected:
		return fmt.Errorf("the payout has sent row %d, whose account another copy had paid from own money", index)
	case StatusQueued, StatusSent:
		p.n.t.Fatalf("row %d is %s, expected held or an outcome", index, row.Status)
	}
	return nil
}

// The check reveals an unrelated purchase. The first phone's next payment collides with the payout's transaction.
func TestKnownIssuePayoutMissesOwnMoneyAfterItsCheck(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		rows, second := buildList(2, 5), n.restoreFromPhrase(0).checkBalance()
		n.Require(second.Close())
		first := n.connectPhone(0, lossless)
		first.payAndConfirm("purchase", newOutput(1, 1))
		n.Require(first.Close())
		second.start().enterPayout(rows).waitForCheck()
		n.Require(second.Close())
		first.start().payAndConfirm("second row", rows[1])
		n.Require(first.Close())
		knownissue.ExpectFailure(n.t, second.start().checkPayoutRowHeld(1))
	})
}

func TestKnownIssueCodeOfAPayoutCorrectionMissesOwnMoney(t *testing.T) {
	row := newOutput(10, 5)
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("own money", row) }, func(phone *testPhone) {
		order := Order{Key: "week", Outputs: []Output{row}, PayoutID: DerivePayoutID("week"), IsKeyNew: true, List: &ListLink{Key: "list"}}
		payment, err := phone.SignCode(order, "")
		phone.n.Require(err)
		var violation error
		if payment.Code != "" {
			phone.n.connectPhone(1, lossless).carry(payment.Code, StatusRejected, recoveryTimeout) // No payout is approved.
			violation = errors.New("the ledger has executed a code for a row that another copy had paid from own money")
		}
		knownissue.ExpectFailure(phone.n.t, violation)
	})
}

// The queue exceeds a packet, so the purchase shares a transaction with a list that has no account of the payout.
func TestKnownIssuePurchaseMergedWithAListHoldsAPayout(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.newPhone(0, lossless).start()
		lost.pay("list", buildList(2, 4)...)
		lost.pay("purchase", newOutput(1, 1))
		for index := range 10 {
			lost.pay(fmt.Sprint("other ", index), newOutput(3, 1))
		}
		list, _ := lost.waitForStatus("list", StatusConfirmed, recoveryTimeout)
		purchase, _ := lost.waitForStatus("purchase", StatusConfirmed, recoveryTimeout)
		if purchase.Rows[0].TransactionID != list.Rows[0].TransactionID {
			n.t.Fatal("the purchase does not share the list's transaction")
		}
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0).enterPayout([]Output{newOutput(1, 5), newOutput(2, 5)})
		var violation error
		if phone.checkPayoutRowHeld(0) == nil {
			violation = errors.New("a single payment of another amount holds the payout")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
