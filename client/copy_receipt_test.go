package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// signUncarriedCodes uses up codeCount sequence numbers.
func (p *testPhone) signUncarriedCodes(codeCount int) {
	for number := range codeCount {
		p.signCode(fmt.Sprint("uncarried-", number), newOutput(2, 1), "")
	}
}

func TestReceiptOfAnotherCopysCodeSettlesThePayment(t *testing.T) {
	// The original signs "bread" with sequence number 1, and the copy with uncarriedCount.
	for _, uncarriedCount := range []int{0, 1, 3} {
		for _, saleID := range []string{"", strings.Repeat("ab", saleIDSize)} {
			t.Run(fmt.Sprintf("sequence %d, sale %q", uncarriedCount, saleID), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
					backup := buyer.copyStore()
					buyer.acceptReceipt(seller.carry(buyer.signCode("tea", newOutput(1, 3), ""), StatusConfirmed, settleTimeout))
					paid := seller.carry(buyer.signCode("bread", newOutput(1, 5), saleID), StatusConfirmed, settleTimeout)

					buyer.restore(backup).signUncarriedCodes(uncarriedCount)
					buyer.signCode("bread", newOutput(1, 5), saleID)
					ownCode := buyer.listSigned()[uncarriedCount]
					for range 2 {
						payment, err := buyer.AcceptReceiptCode(paid.ReceiptCode)
						n.Require(err)
						isAlreadyPaid := payment.Rows[0].Reason == ReasonAlreadyPaid
						if payment.Status != StatusConfirmed || isAlreadyPaid != (uncarriedCount != 1) {
							n.t.Fatalf("the payment is %+v after its receipt, expected it to be confirmed", payment)
						}
						buyer.start()
					}
					n.execute(ownCode)
					n.ExpectSpent(0, 8)
					buyer.restoreOnline(buyer.config.Store).payAndConfirm("milk", newOutput(1, 2))
					n.ExpectSpent(0, 10)
				})
			})
		}
	}
}

func TestReceiptOfAnotherCopysCodeSettlesNothingUnlessThePaymentIsCertain(t *testing.T) {
	for name, testCase := range map[string]struct {
		amount         uint64
		status         Status
		uncarriedCount int
	}{
		"rejected":                  {openingBalance + 1, StatusRejected, 3},
		"beyond the order's record": {5, StatusConfirmed, ledger.OrderSpan + 1},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
				backup := buyer.copyStore()
				carried := seller.carry(buyer.signCode("bread", newOutput(1, testCase.amount), ""), testCase.status, settleTimeout)
				buyer.restore(backup).signUncarriedCodes(testCase.uncarriedCount)
				buyer.signCode("bread", newOutput(1, testCase.amount), "")
				if payment, err := buyer.AcceptReceiptCode(carried.ReceiptCode); err != nil || payment.Status.IsFinal() {
					n.t.Errorf("AcceptReceiptCode gave %+v and error %v, expected an open payment", payment, err)
				}
			})
		})
	}
}

func TestBackupFromBeforeARosterChangeAcceptsAReceiptAfterABalanceCheck(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		backup := buyer.copyStore()
		n.Update(func() {
			member := n.Chain.Directory.Roster.Members[2]
			member.Stake++
			n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Epoch: n.Chain.Directory.Roster.Epoch, Upsert: []chain.Member{member}})
		})
		time.Sleep(3 * slotLength)
		buyer.acceptReceipt(seller.carry(buyer.signCode("tea", newOutput(1, 3), ""), StatusConfirmed, settleTimeout))
		paid := seller.carry(buyer.signCode("bread", newOutput(1, 5), ""), StatusConfirmed, settleTimeout)

		buyer.restore(backup).signCode("bread", newOutput(1, 5), "")
		if _, err := buyer.AcceptReceiptCode(paid.ReceiptCode); !errors.Is(err, ErrNotSynchronized) {
			n.t.Fatalf("the receipt gave %v, expected ErrNotSynchronized", err)
		}
		query, err := buyer.SignBalanceCode()
		n.Require(err)
		buyer.acceptReceipt(seller.carry(query, StatusConfirmed, settleTimeout))
		buyer.acceptReceipt(paid)
		buyer.waitForStatus("bread", StatusConfirmed, 0)
		n.ExpectSpent(0, 8)
	})
}
