package wallet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (s *testShop) requireLabel(sale Sale, expected string) {
	s.t.Helper()
	if label := s.getLabel(sale); label != expected {
		s.t.Fatalf("the sale is %s, expected %s", label, expected)
	}
}

func TestRejectedBuyerIsNotShownWithAnotherCustomersMoney(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(0))
		s.collectCode(sale, s.signCode(2, 0, sale, "999999999"))
		payDirectly(s.Network, s.buyer, "typed", ledger.Output{Recipient: 1, Amount: 5})
		s.readIncoming()
		if s.requireLabel(sale, "Not paid"); len(s.getSale(sale).Arrivals) != 1 {
			s.t.Errorf("the sale is %+v, expected one arrival", s.getSale(sale))
		}
	})
}

func TestSaleWhoseCodeExecutedBeforeItsScanCanBecomePaid(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			runShop(t, 0, func(s *testShop) {
				sale := must(s.seller.CreateSale(5))
				code := s.payRequestDirectly(sale)
				if isRestarted {
					s.backUpSeller()()
				}
				s.readIncoming()
				s.collectCode(sale, code)
				if s.readIncoming(); isRestarted {
					s.requireLabel(sale, "Already paid")
					must(s.seller.CloseSale(sale.ID, ledger.FormatAccount(0)))
				}
				s.requireLabel(sale, "Paid")
			})
		})
	}
}

func TestPaidCodeOfAReplacedKeyIsConfirmedByTheSellersHistory(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		code := s.payRequestDirectly(sale)
		config := buildPhoneConfig(s.Network, 0)
		config.Credentials.AccountSeed[0] ^= 1
		config.Credentials.Restored, config.Credentials.IsSeedGenerated = true, true
		s.Require(s.buyer.Close())
		s.ReplaceKey(0, config.Credentials.AccountSeed)
		successor := openSession(s.t, config, false)
		for number := range 35 { // The exits then look for the code neither in memory nor in blocks.
			must(successor.Pay(Order{Key: fmt.Sprint(number), Outputs: []ledger.Output{{Recipient: 2, Amount: 1}}, IsKeyNew: true}))
			payDirectly(s.Network, successor, fmt.Sprint(number), ledger.Output{Recipient: 2, Amount: 1})
		}
		must(s.seller.Collect(sale.ID, code))
		s.WaitUntil("the sale is paid", 5*time.Minute, func() bool { return s.getLabel(sale) == "Paid" })
	})
}

func TestForgedCodeDoesNotClaimAnEarlierPayment(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		payDirectly(s.Network, s.buyer, "typed", ledger.Output{Recipient: 1, Amount: 5})
		must(s.seller.Collect(sale.ID, signSaleCode(openWithReplacedKey(s.t, buildPhoneConfig(s.Network, 0)), sale).Code))
		for range 30 {
			if time.Sleep(phonenet.SlotLength); s.getSale(sale).IsPaid {
				s.t.Fatal("the forged code has paid the sale")
			}
		}
	})
}

func TestPhoneWithAReplacedKeySaysThatItGetsNoAnswer(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		s.ReplaceKey(0, [32]byte{1})
		payment := must(s.buyer.Pay(Order{Key: "late", Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}))
		s.Require(s.buyer.Client.RequestIncoming())
		s.WaitUntil("the wallet reports the silence", 10*time.Minute, func() bool { return s.buyer.Client.GetHealth().IsUnanswered })
		if estimate := s.buyer.Client.GetHealth().Estimate; estimate != 0 || must(s.buyer.Client.GetPayment(payment.Key)).Status.IsFinal() {
			s.t.Errorf("the estimate is %v, expected none and an open payment", estimate)
		}
		for range 30 {
			if s.readIncoming(); s.seller.Client.GetHealth().IsUnanswered {
				s.t.Fatal("the seller has IsUnanswered, although it gets answers")
			}
		}
	})
}

func TestReceiptOfTheLostPhonesCodeEndsTheRestoredPhonesCode(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		receipt := s.collectCode(sale, signSaleCode(s.buyer, sale).Code).Carried.ReceiptCode
		s.Require(s.buyer.Close())
		config := buildPhoneConfig(s.Network, 0)
		config.Credentials.Restored = true
		restored := openSession(s.t, config, false)
		s.WaitUntil("the balance is known", time.Hour, func() bool { return restored.Client.GetBalance().Known })
		key := signSaleCode(restored, sale).Key
		must(restored.Scan(receipt))
		s.WaitUntil("the payment is already paid", 5*time.Minute, func() bool {
			return must(restored.Client.GetPayment(key)).Rows[0].Reason == client.ReasonAlreadyPaid
		})
	})
}

func TestWalletThatCannotSendDoesNotSayThatItResends(t *testing.T) {
	payment := client.Payment{Status: client.StatusUnconfirmed, Rows: []client.Row{{Status: client.StatusUnconfirmed}}}
	refused := Snapshot{Health: client.Health{IsTokenRefused: true}, TokenExpiry: time.Now().AddDate(1, 0, 0)}
	for _, snapshot := range []Snapshot{{IsCodesOnly: true}, refused} {
		if notice := snapshot.Summarize(payment).Notice; notice.Headline != "Cannot be sent now" {
			t.Errorf("the notice is %+v, expected that the payment cannot be sent", notice)
		}
	}
	if refused.DescribeTokenExpiry() == "" {
		t.Error("a refused token has no reminder")
	}
}

func TestCopyThatContinuesIsNotCalledReplacedAndCanPayWhatItDismissed(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		other := openPayer(t, p.network, 2)
		time.Sleep(time.Minute)
		payDirectly(p.network, other.Session, "other", ledger.Output{Recipient: 2, Amount: 10})
		requireNoError(t, other.Close())
		must(p.Pay(Order{Key: "code", Outputs: []ledger.Output{{Recipient: 8, Amount: 1}}, IsCarried: true}))
		must(p.Pay(Order{Key: "single", Outputs: []ledger.Output{{Recipient: 1, Amount: 1}}}))
		reply := must(p.enterOrder(buildListOrder("list", 2, 3)))
		time.Sleep(5 * time.Minute)
		if summary := p.waitForReply(reply).SummarizePayment(); !summary.IsAbandoned || strings.Contains(summary.Detail, "replaced") {
			t.Fatalf("the list is %+v, expected dismissed rows in an active wallet", summary)
		}
		p.requireRefusal(buildListOrder("again", 2, 3), KindRepeatedList)
		p.payOrder(buildListOrder("again", 3))
		p.expectPaid(1, 2, 3)
	})
}
