package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// carryQuery has carrier fetch the reply to the code that sign returns, and reports whether there was a code.
func (p *testPhone) carryQuery(carrier *testPhone, sign func() (string, error)) bool {
	p.n.t.Helper()
	code, err := sign()
	p.n.Require(err)
	if code != "" {
		p.acceptReceipt(carrier.carry(code, StatusConfirmed, settleTimeout))
	}
	return code != ""
}

func TestCopiedOrRestoredWalletPaysByCodesWithoutEverConnecting(t *testing.T) {
	for _, origin := range []string{"copy", "phrase"} {
		t.Run(origin, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				earlier := n.connectPhone(0, lossless)
				earlier.payAndConfirm("earlier", newOutput(2, 100))
				buyer, seller := n.newPhone(0, lossless), n.connectPhone(1, lossless)
				if origin == "copy" {
					buyer.config.Store = earlier.copyStore()
				}
				credentials := &buyer.config.Credentials
				buyer.config.Offline, credentials.Restored, credentials.Enrolled = true, origin == "phrase", origin == "copy"
				buyer.start().carryQuery(seller, buyer.SignBalanceCode)
				n.Require(buyer.ConfirmNewKeys())
				const codeCount = 2*ledger.RememberedCount + 10
				for first := 0; first < codeCount; first += 2 {
					// Only every other receipt is scanned.
					_, err := seller.Carry(buyer.signCode(fmt.Sprint(first), newOutput(1, 1), ""))
					n.Require(err)
					buyer.acceptReceipt(seller.carry(buyer.signCode(fmt.Sprint(first+1), newOutput(1, 1), ""), StatusConfirmed, settleTimeout))
				}
				repeated := seller.carry(buyer.signCode("later", newOutput(1, 1), ""), StatusConfirmed, settleTimeout)
				buyer.acceptReceipt(repeated)
				if rowCount := buyer.GetHealth().QueuedRows; rowCount != 0 || buyer.socket != nil {
					n.t.Errorf("the buyer has %d open rows and socket %v, expected neither", rowCount, buyer.socket)
				}
				n.ExpectSpent(0, 101+codeCount)
			})
		})
	}
}

func TestReceiptOfAVoidCodeGivesTheBuyerANewCodeForTheSale(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		sale, err := seller.NewSale(5)
		n.Require(err)
		code := buyer.signCode(sale.ID, newOutput(1, 5), sale.ID)
		buyer.executeLaterCodes(seller, 1)
		void := seller.carry(code, StatusCancelled, time.Hour)
		renewed, err := buyer.AcceptReceiptCode(void.ReceiptCode)
		if err != nil || void.Reason != ReasonCodeVoid || renewed.Status.IsFinal() || renewed.Code == code {
			n.t.Fatalf("the seller has %+v; the buyer has %+v and error %v", void, renewed, err)
		}
		_, err = seller.CarryForSale(sale, renewed.Code)
		n.Require(err)
		buyer.acceptReceipt(seller.carry(renewed.Code, StatusConfirmed, settleTimeout))
		if payment, err := buyer.AcceptReceiptCode(void.ReceiptCode); err != nil || payment.Status != StatusConfirmed {
			n.t.Errorf("the first receipt code now gives %+v and error %v, expected the confirmed payment", payment, err)
		}
		n.ExpectSpent(0, 5+ledger.WindowSize+4)
	})
}

func TestCarriedCancellationIsFinalAndPaysNoSale(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		sale, err := seller.NewSale(5)
		n.Require(err)
		paymentCode := buyer.signCode("sale", newOutput(1, 5), sale.ID)
		buyer.pay("queued", newOutput(2, 7))
		for _, key := range []string{"sale", "queued"} {
			code, err := buyer.start().SignCancelCode(key)
			n.Require(err)
			if _, err := seller.CarryForSale(sale, code); !errors.Is(err, ErrWrongSale) {
				n.t.Errorf("CarryForSale gave %v for a cancellation, expected ErrWrongSale", err)
			}
			buyer.acceptReceipt(seller.carry(code, StatusCancelled, settleTimeout))
		}
		seller.carry(paymentCode, StatusCancelled, settleTimeout)
		n.ExpectSpent(0, 0)
	})
}

func TestBalanceCodeSettlesPaidCodesBehindAnAbandonedOne(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		buyer.signCode("abandoned", newOutput(1, 1), "")
		for amount := range uint64(12) {
			seller.carry(buyer.signCode(fmt.Sprint(amount), newOutput(1, 1+amount), ""), StatusConfirmed, settleTimeout)
		}
		buyer.carryQuery(seller, buyer.SignBalanceCode)
		if rowCount := buyer.GetHealth().QueuedRows; rowCount != 1 {
			n.t.Errorf("%d rows are open, expected only the abandoned one", rowCount)
		}
	})
}

func TestHistoryCodesProveOldRejectionsAndIncomingPayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, carrier := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		buyer.executeUninferableCodes(12)
		buyer.config.Offline = true
		carrier.payAndConfirm("gift", newOutput(0, 5))
		buyer.carryQuery(carrier, buyer.SignBalanceCode)
		n.Require(buyer.start().RequestIncoming())
		for codeCount := 0; buyer.carryQuery(carrier, buyer.SignHistoryCode); codeCount++ {
			if codeCount == 5 {
				n.t.Fatal("5 history codes did not suffice")
			}
		}
		buyer.waitForStatus("0", StatusRejected, 0)
		if incoming := buyer.ListIncoming(); len(incoming) != 1 || incoming[0].Amount != 5 {
			n.t.Errorf("incoming payments are %+v, expected one of 5", incoming)
		}
	})
}

func TestSellerSeesAlreadyPaidForASpentCode(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		backup := buyer.copyStore()
		buyer.signCode("uncarried", newOutput(1, 9), "")
		code := buyer.signCode("bread", newOutput(1, 5), "")
		paid := seller.carry(code, StatusConfirmed, settleTimeout)
		time.Sleep(3 * slotLength)
		if again, err := seller.Carry(code); err != nil || paid.AlreadyPaid || !again.AlreadyPaid || !again.Time.Equal(paid.Time) {
			n.t.Errorf("the first scan gave %+v and the second %+v with error %v", paid, again, err)
		}

		// The seller's other phone has never seen the code.
		other := n.connectPhone(1, lossless)
		spent := other.carry(code, StatusConfirmed, settleTimeout)
		n.Require(other.RequestIncoming())
		n.WaitUntil("the code is dated", recoveryTimeout, func() bool {
			spent, _ = other.GetCarried(spent.ID)
			return spent.AlreadyPaid
		})
		if !spent.Time.Equal(paid.Time) {
			n.t.Errorf("the spent code has the time %v, expected %v", spent.Time, paid.Time)
		}

		// A copy signs the paid order for a new sale.
		sale, err := seller.NewSale(5)
		n.Require(err)
		code = buyer.restore(backup).signCode("bread", newOutput(1, 5), sale.ID)
		_, err = seller.CarryForSale(sale, code)
		n.Require(err)
		repeated := seller.carry(code, StatusRejected, settleTimeout)
		payment, err := buyer.AcceptReceiptCode(repeated.ReceiptCode)
		if !repeated.AlreadyPaid || repeated.Reason != ReasonAlreadyPaid || err != nil || payment.Rows[0].Reason != ReasonAlreadyPaid {
			n.t.Errorf("the seller has %+v; the buyer has %+v and error %v", repeated, payment, err)
		}
		n.ExpectSpent(0, 5)
	})
}

// The row is the seller's own approved aid payment, which the payer owed it anyway.
func TestPayoutRowDoesNotPayASale(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		payer, seller := n.openOfflinePhone(0), n.openOfflinePhone(1)
		sale, err := seller.NewSale(500)
		n.Require(err)
		sale.ID = strings.Repeat("ab", saleIDSize)
		order := Order{Key: sale.ID, PayoutID: DerivePayoutID("march"), Outputs: []Output{newOutput(1, 500)}}
		if _, err := payer.SignCode(order, sale.ID); !errors.Is(err, ErrInvalidPayment) {
			n.t.Errorf("SignCode gave %v, expected ErrInvalidPayment", err)
		}
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindPayout, Payout: ledger.PayoutID(order.PayoutID), Outputs: []ledger.Output{{Recipient: 1, Amount: 500}},
		}
		signed, opening, err := contents.SignHedged(n.Chain.Genesis.ID(), payer.wallet.key, nil, []byte(strings.Repeat("\xab", saleIDSize)))
		n.Require(err)
		code := payer.wallet.codes.encodePaymentCode(signed, opening, sale.ID)
		if _, err := seller.CarryForSale(sale, code); !errors.Is(err, ErrWrongSale) {
			n.t.Errorf("CarryForSale gave %v, expected ErrWrongSale", err)
		}
	})
}

// executeLaterCodes signs and executes enough codes to close the numbers of the phone's first uncarriedCount ones. The
// phone has a proof of only the first few.
func (p *testPhone) executeLaterCodes(carrier *testPhone, uncarriedCount int) {
	for number := range ledger.WindowSize + 4 {
		if p.signCode(fmt.Sprint(number), newOutput(2, 1), ""); number == 9 {
			p.n.execute(p.listSigned()[uncarriedCount:]...)
			p.carryQuery(carrier, p.SignBalanceCode)
		}
	}
	p.n.execute(p.listSigned()[uncarriedCount:]...)
}
