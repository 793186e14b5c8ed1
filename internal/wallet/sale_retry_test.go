package wallet

import (
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

// runWithRejectedSale calls test once the ledger has rejected order for lack of funds, and the buyer has got them.
func runWithRejectedSale(t *testing.T, test func(t *testing.T, n *inprocess.Network, buyer, seller *Session, order Order)) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSession(t, n.GetPhoneConfig(1), false)
		order := must(ParseOrder(testCurrency, must(seller.CreateSale(inprocess.OpeningBalance+1)).Request, ""))
		order.IsCarried = false
		n.WaitUntil("the buyer's connection", func() bool { return buyer.Client.GetHealth().Ready })
		if summary := waitForOutcome(n, buyer, must(buyer.Pay(order)).Key); summary.Status != client.StatusRejected {
			t.Fatalf("the payment is %s, expected rejected", summary.Status)
		}
		n.ConfirmPayment(n.OpenPhone(2), "funds", 0, 10)
		test(t, n, buyer, seller, order)
	})
}

func TestRejectedSaleIsPaidOnlyByANewRequest(t *testing.T) {
	runWithRejectedSale(t, func(t *testing.T, n *inprocess.Network, buyer, seller *Session, order Order) {
		_, err := buyer.PrepareRetry(order.GetKey(), nil)
		requireError(t, err, "new request")
		order.IsRetry = true
		if payment := must(buyer.Pay(order)); payment.Status != client.StatusRejected {
			t.Fatalf("the repeated request is %s, expected rejected", payment.Status)
		}

		sale := must(seller.CreateSale(order.Outputs[0].Amount))
		order = must(ParseOrder(testCurrency, sale.Request, ""))
		order.IsCarried = false
		waitForOutcome(n, buyer, must(buyer.Pay(order)).Key)
		n.WaitUntil("the incoming payment", func() bool { return must(seller.WatchSale(sale)) && len(seller.Client.ListIncoming()) == 1 })
		if summary := buyer.GetOverview().SummarizeRepeat(must(buyer.Pay(order))); !summary.IsSettled {
			t.Errorf("the paid request reads %q", FormatNotice(summary.Notice))
		}
		if arrivals := must(seller.GetSale(sale.ID)).Arrivals; len(arrivals) != 1 || !arrivals[0].NamesSale {
			t.Errorf("the arrivals are %+v, expected one that names the sale", arrivals)
		}
	})
}

// amendedClient lists its newest payment as an earlier version's retry of amendedKey.
type amendedClient struct {
	Client
	amendedKey string
}

func (c amendedClient) ListRetainedPayments() []client.Payment {
	payments := c.Client.ListRetainedPayments()
	payments[len(payments)-1].AmendedKey = c.amendedKey
	return payments
}

func TestRequestThatVersion3RetriedReadsAlreadyPaid(t *testing.T) {
	runWithRejectedSale(t, func(t *testing.T, n *inprocess.Network, buyer, _ *Session, order Order) {
		retry := must(buyer.Client.Pay(client.Order{Key: "retry", Outputs: order.convert().Outputs}))
		waitForOutcome(n, buyer, retry.Key)
		buyer.Client = amendedClient{buyer.Client, order.GetKey()}
		buyer.loadLaterKeys()
		for _, payment := range []client.Payment{must(buyer.Pay(order)), *must(buyer.PlanOrder(order)).Previous} {
			if summary := buyer.GetOverview().SummarizeRepeat(payment); summary.Label != noticeAlreadyPaid.label {
				t.Errorf("the paid request reads %q", FormatNotice(summary.Notice))
			}
		}
	})
}
