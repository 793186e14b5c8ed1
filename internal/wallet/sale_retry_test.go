package wallet

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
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
		key, row := order.GetKey(), ledger.Output{Recipient: 1, Amount: 1}
		_, retryErr := buyer.PrepareRetry(key, "")
		_, rowErr := buyer.PrepareRowCorrection(key, 0, row)
		_, _, fileErr := buyer.PrepareCorrection(Order{Outputs: []ledger.Output{row}, Corrects: key})
		_, payErr := buyer.Pay(Order{Key: "amendment", Outputs: order.Outputs, IsList: true, Corrects: key, Revision: 1, RowIDs: []int{0}})
		for name, err := range map[string]error{"retry": retryErr, "row correction": rowErr, "corrected file": fileErr, "Pay": payErr} {
			if GetErrorKind(err) != KindNothingToRetry || !strings.Contains(FormatError(err), "new request") {
				t.Fatalf("%s returned %v, expected the advice to ask for a new request", name, err)
			}
		}
		if view := buyer.GetListView(key); len(view.IsPayable) > 0 {
			t.Errorf("the payable rows are %v, expected none", view.IsPayable)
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

func TestRequestThatVersion3RetriedReadsAlreadyPaid(t *testing.T) {
	runWithRejectedSale(t, func(t *testing.T, n *inprocess.Network, buyer, _ *Session, order Order) {
		retry := must(buyer.Client.Pay(client.Order{Key: GetRetryKey(order.GetKey()), Outputs: order.convert().Outputs}))
		waitForOutcome(n, buyer, retry.Key)
		for _, payment := range []client.Payment{must(buyer.Pay(order)), must(buyer.FindPayment(order))} {
			if summary := buyer.GetOverview().SummarizeRepeat(payment); summary.Label != noticeAlreadyPaid.label {
				t.Errorf("the paid request reads %q", FormatNotice(summary.Notice))
			}
		}
	})
}
