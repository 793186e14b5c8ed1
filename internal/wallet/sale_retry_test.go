package wallet

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

func TestKnownIssueRetryOfASaleIsNotLinkedToIt(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSession(t, n.GetPhoneConfig(1), false)
		sale := must(seller.CreateSale(inprocess.OpeningBalance + 1))
		order := must(ParseOrder(testCurrency, sale.Request, ""))
		order.IsCarried = false
		n.WaitUntil("the buyer's connection", func() bool { return buyer.Client.GetHealth().Ready })
		if summary := waitForOutcome(n, buyer, must(buyer.Pay(order)).Key); summary.Status != client.StatusRejected {
			t.Fatalf("the payment is %s, expected rejected", summary.Status)
		}
		n.ConfirmPayment(n.OpenPhone(2), "funds", 0, 10)
		if summary := waitForOutcome(n, buyer, must(buyer.Pay(must(buyer.PrepareRetry(order.GetKey(), "")))).Key); !summary.IsSettled {
			t.Fatalf("the retry is %s, expected confirmed", summary.Status)
		}
		n.WaitUntil("the incoming payment", func() bool { return must(seller.WatchSale(sale)) && len(seller.Client.ListIncoming()) == 1 })

		var buyerViolation, sellerViolation error
		if payment, err := buyer.Pay(order); err == nil {
			if summary := buyer.GetOverview().SummarizeRepeat(payment); summary.Tone == ToneUnpaid {
				buyerViolation = fmt.Errorf("the paid request reads %q", FormatNotice(summary.Notice))
			}
		}
		if arrivals := must(seller.GetSale(sale.ID)).Arrivals; len(arrivals) != 1 || !arrivals[0].NamesSale {
			sellerViolation = errors.New("no incoming payment names the sale")
		}
		knownissue.ExpectFailure(t, buyerViolation)
		knownissue.ExpectFailure(t, sellerViolation)
	})
}
