package wallet

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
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
