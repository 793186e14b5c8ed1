package wallet

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openSession(t *testing.T, config client.Config, isOffline bool) *Session {
	config.Offline = isOffline
	session := must(OpenSession(config, testCurrency))
	t.Cleanup(func() { _ = session.Client.Close() })
	return session
}

func requireKind(t *testing.T, err error, expected ErrorKind) {
	t.Helper()
	if err == nil || GetErrorKind(err) != expected {
		t.Fatalf("error = %v; expected the kind %s", err, expected)
	}
}

func waitForOutcome(n *inprocess.Network, session *Session, key string) Summary {
	n.WaitUntil("the outcome of "+key, func() bool { return must(session.Client.GetPayment(key)).Status.IsFinal() })
	return session.GetOverview().Summarize(must(session.Client.GetPayment(key)))
}

func TestSaleIsPaidOnlyByItsOwnCode(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		sellerConfig := n.GetPhoneConfig(1)
		buyer, other, seller := openSession(t, n.GetPhoneConfig(0), true), openSession(t, n.GetPhoneConfig(2), true), openSession(t, sellerConfig, true)
		sale := must(seller.CreateSale(250))
		order := must(ParseOrder(testCurrency, sale.Request, ""))
		payment := must(buyer.Pay(order))
		if again := must(buyer.Pay(order)); again.Code != payment.Code || len(buyer.Client.ListPayments()) != 1 {
			t.Fatal("a request that was scanned twice made two payments")
		}
		if must(seller.Collect(sale.ID, payment.Code)).IsPaid {
			t.Fatal("the sale is paid without a proof")
		}
		_, err := seller.Collect(sale.ID, must(other.Pay(order)).Code)
		requireKind(t, err, KindSaleClosed)

		requireNoError(t, seller.Client.Close())
		seller = openSession(t, sellerConfig, false)
		n.WaitUntil("the sale's proof", func() bool { return must(seller.GetSale(sale.ID)).IsPaid })
		receipt := must(seller.Collect(sale.ID, payment.Code)).Carried.ReceiptCode
		if settled := must(buyer.Scan("Receipt: " + receipt)).Payment; settled.Status != client.StatusConfirmed || buyer.Client.GetHealth().Usage.BytesSent != 0 {
			t.Fatalf("the buyer has %+v after sending %+v", settled, buyer.Client.GetHealth().Usage)
		}

		next := must(seller.CreateSale(250))
		_, err = seller.Collect("", payment.Code)
		requireKind(t, err, KindWrongSale)
		result := must(seller.Carry(payment.Code))
		if text := seller.GetOverview().FormatCarried(*result.Carried); result.Sale != nil || !strings.Contains(text, "Already paid, by "+FormatTime(result.Carried.Time)) || must(seller.GetSale(next.ID)).IsPaid {
			t.Errorf("an old code gave %+v: %s", result, text)
		}
		if balance := n.QueryBalance(seller.Client.(*client.Client)); balance != inprocess.OpeningBalance+250 {
			t.Errorf("the seller's balance is %d", balance)
		}
	})
}

func TestArrivalsAreNewDirectPayments(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, carriedBuyer, seller := n.OpenPhone(0), openSession(t, n.GetPhoneConfig(2), true), openSession(t, n.GetPhoneConfig(1), false)
		n.ConfirmPayment(buyer, "yesterday", 1, 5)
		previous, sale := must(seller.CreateSale(5)), must(seller.CreateSale(5))
		if result := must(seller.Carry(must(carriedBuyer.Pay(must(ParseOrder(testCurrency, previous.Request, "")))).Code)); result.Sale.ID != previous.ID {
			t.Fatalf("the code was matched with %+v", result.Sale)
		}
		n.ConfirmPayment(buyer, "today", 1, 5)
		n.WaitUntil("three incoming payments", func() bool { return must(seller.WatchSale(sale)) && len(seller.Client.ListIncoming()) == 3 })
		if arrivals := must(seller.GetSale(sale.ID)).Arrivals; len(arrivals) != 1 || arrivals[0].Sender.GetIndex() != 0 || arrivals[0].Index == 0 || must(seller.GetSale(sale.ID)).IsPaid {
			t.Errorf("arrivals = %+v; expected only today's direct payment", arrivals)
		}
	})
}

func TestListIsPaidOnceAndItsRejectedRowsRetriedOnce(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer := openSession(t, n.GetPhoneConfig(0), false)
		first, second := ledger.Output{Recipient: 1, Amount: 600}, ledger.Output{Recipient: 2, Amount: 600}

		must(payer.Pay(Order{Key: "typo", Outputs: []ledger.Output{first, second}, Payout: "wek 2"}))
		if summary := waitForOutcome(n, payer, "typo"); !strings.Contains(summary.Detail, `spelling of the payout name "wek 2"`) || summary.Total != "0.00 XTS" {
			t.Errorf("a mistyped payout reads %q with the total %s", summary.Detail, summary.Total)
		}
		if retry := must(payer.PrepareRetry("typo", "")); retry.Payout != "wek 2" {
			t.Errorf("the retry has the payout %q", retry.Payout)
		}
		retryKey := must(payer.Pay(must(payer.PrepareRetry("typo", "weak 2")))).Key
		if _, err := payer.PrepareRetry("typo", "week 2"); err == nil || !strings.Contains(err.Error(), "retry "+retryKey+" instead") {
			t.Errorf("a second retry under another name gave %v", err)
		}
		waitForOutcome(n, payer, retryKey)

		for range 2 {
			must(payer.Pay(Order{Key: "list", Outputs: []ledger.Output{first, second}}))
		}
		_, err := payer.Pay(Order{Key: "again", Outputs: []ledger.Output{second, first}})
		requireKind(t, err, KindRepeatedList)
		_, err = payer.PrepareRetry("list", "")
		requireKind(t, err, KindNothingToRetry)
		if summary := waitForOutcome(n, payer, "list"); summary.FormatTotal() != "6.00 XTS of 12.00 XTS" {
			t.Errorf("the total is %s", summary.FormatTotal())
		}

		n.ConfirmPayment(n.OpenPhone(3), "funds", 0, 1000)
		for range 2 {
			waitForOutcome(n, payer, must(payer.Pay(must(payer.PrepareRetry("list", "")))).Key)
		}
		if balance := payer.Client.GetBalance().Amount; balance != 800 {
			t.Errorf("the balance is %d, expected 800 after paying each row once", balance)
		}
		must(payer.Pay(Order{Key: "again", Outputs: []ledger.Output{second, first}, IsRepeat: true}))
	})
}
