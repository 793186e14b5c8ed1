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

// testShop is a seller with account 1 and a connected buyer with account 0.
type testShop struct {
	*phonenet.Network
	t             *testing.T
	config        client.Config
	seller, buyer *Session
}

func runShop(t *testing.T, historyLimit int, test func(s *testShop)) {
	phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
		s := &testShop{Network: n, t: t, config: buildPhoneConfig(n, 1)}
		s.config.HistoryLimit = historyLimit
		s.seller, s.buyer = openSession(t, s.config, false), openSession(t, buildPhoneConfig(n, 0), false)
		s.readIncoming()
		test(s)
	})
}

func (s *testShop) readIncoming() {
	s.Require(s.seller.Client.RequestIncoming())
	s.WaitUntil("the incoming payments are read", time.Hour, func() bool { return !s.seller.Client.GetBalance().QueryPending })
}

func (s *testShop) getSale(sale Sale) Sale { return must(s.seller.PollSale(sale.ID)) }

func (s *testShop) getLabel(sale Sale) string {
	return s.seller.GetOverview().DescribeSale(s.getSale(sale)).Label
}

func (s *testShop) collectCode(sale Sale, code string) Sale {
	sale = must(s.seller.Collect(sale.ID, code))
	s.WaitUntil("the code has an outcome", time.Hour, func() bool { return !s.getSale(sale).IsOpen() })
	return s.getSale(sale)
}

// signCode returns the code of a new offline copy of account, which has signed skippedCount other codes.
func (s *testShop) signCode(account uint32, skippedCount int, sale Sale, amountText string) string {
	buyer := openSession(s.t, buildPhoneConfig(s.Network, account), true)
	for index := range skippedCount {
		must(buyer.Pay(Order{Key: fmt.Sprint(index), Outputs: []ledger.Output{{Recipient: 9, Amount: 1}}, IsCarried: true}))
	}
	return must(buyer.Pay(must(ParseOrder(testCurrency, sale.Request, amountText)))).Code
}

// payRequestDirectly returns the code that the buyer has sent.
func (s *testShop) payRequestDirectly(sale Sale) string {
	payment := signSaleCode(s.buyer, sale)
	must(s.buyer.SendDirectly(payment.Key))
	s.WaitUntil("the payment is confirmed", time.Hour, func() bool {
		return must(s.buyer.Client.GetPayment(payment.Key)).Status == client.StatusConfirmed
	})
	return payment.Code
}

// backUpSeller returns a function that replaces the seller by a copy of its present state.
func (s *testShop) backUpSeller() (restoreSeller func()) {
	backup := new(client.MemoryStore)
	s.Require(backup.Commit(must(s.config.Store.Load())))
	return func() {
		s.Require(s.seller.Close())
		s.config.Store = backup
		s.seller = openSession(s.t, s.config, false)
		time.Sleep(3 * phonenet.SlotLength)
	}
}

func TestSalesArePrunedInTheOrderOfTheirOutcomes(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed ", isClosed), func(t *testing.T) {
			runShop(t, 0, func(s *testShop) {
				sale := must(s.seller.CreateSale(5))
				if isClosed {
					must(s.seller.CloseSale(sale.ID, ""))
				}
				for range maxFinishedSales {
					must(s.seller.CloseSale(must(s.seller.CreateSale(1)).ID, ""))
				}
				s.collectCode(sale, s.signCode(2, 0, sale, ""))
				for range maxFinishedSales - 2 {
					must(s.seller.CloseSale(must(s.seller.CreateSale(1)).ID, ""))
				}
				if paid, err := s.seller.GetSale(sale.ID); !paid.IsPaid {
					s.t.Errorf("the paid sale has the error %v", err)
				}
			})
		})
	}
}

// The later payments are those of other sales, which leave the history with their codes.
func TestOpenSaleKeepsItsDirectPaymentWhateverFollows(t *testing.T) {
	for _, isReadFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("read first ", isReadFirst), func(t *testing.T) {
			const historyLimit = 2
			runShop(t, historyLimit, func(s *testShop) {
				sale := must(s.seller.CreateSale(5))
				if s.payRequestDirectly(sale); isReadFirst {
					s.readIncoming()
				}
				for index := range 24 { // A page ends after 16 blocks.
					later := must(s.seller.CreateSale(5))
					s.collectCode(later, s.signCode(2, index, later, ""))
				}
				pruneSales(s.seller)
				s.backUpSeller()()
				s.readIncoming()
				if arrivals := s.getSale(sale).Arrivals; len(arrivals) != 1 || arrivals[0].Index != 0 {
					s.t.Fatalf("the arrivals are %+v, expected only the direct payment", arrivals)
				}
				must(s.seller.CreateSale(1))
				if spent, incoming := s.seller.getState().Spent, s.seller.Client.ListIncoming(); len(spent) > 0 || len(incoming) > historyLimit+1 {
					s.t.Errorf("the wallet keeps %d spent codes and %d incoming payments", len(spent), len(incoming))
				}
			})
		})
	}
}

func TestRequestListsTheDirectPaymentBesideAnotherBuyersCode(t *testing.T) {
	for name, amountText := range map[string]string{"paid code": "0.05", "rejected code": "1000000"} {
		t.Run(name, func(t *testing.T) {
			runShop(t, 0, func(s *testShop) {
				sale := must(s.seller.CreateSale(0))
				payDirectly(s.Network, s.buyer, "direct", ledger.Output{Recipient: 1, Amount: 5})
				isCodePaid := s.collectCode(sale, s.signCode(2, 0, sale, amountText)).IsPaid
				s.readIncoming()
				if text := s.seller.GetSnapshot().FormatActivity(); !strings.Contains(text, "arrival-0") {
					s.t.Errorf("the status lacks the direct payment:\n%s", text)
				}
				accepted := must(s.seller.CloseSale(sale.ID, ledger.FormatAccount(0)))
				sales := s.seller.ListSales()
				if !accepted.IsPaid || len(sales) != 2 || !sales[0].IsPaid || sales[1].IsPaid != isCodePaid {
					s.t.Errorf("the sales are %+v, expected one for each buyer", sales)
				}
				if _, err := s.seller.CloseSale(sale.ID, "arrival-0"); err == nil {
					s.t.Error("the payment was accepted twice")
				}
			})
		})
	}
}

func TestSaleTakesNoSecondAmountWhileItsCodeIsOpen(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(0))
		must(s.seller.Collect(sale.ID, s.signCode(2, 0, sale, "0.10")))
		second := s.signCode(2, 1, sale, "0.20")
		for _, action := range []Action{ActionCollect, ActionCollectFurther, ActionCarry} {
			_, err := s.seller.executeCommand(Command{Action: action, Text: second})
			requireKind(s.t, err, KindSaleFinished)
		}
		time.Sleep(time.Minute)
		s.ExpectSpent(2, 10)
	})
}

func TestSaleListsEveryCodeOfItsBuyer(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(phonenet.OpeningBalance + 1))
		must(s.seller.Collect(sale.ID, corruptSignature(s.signCode(2, 0, sale, ""))))
		must(s.seller.Collect(sale.ID, s.signCode(2, 1, sale, "")))
		time.Sleep(time.Minute)
		if text := s.seller.GetOverview().FormatSale(s.getSale(sale)); !strings.Contains(text, "insufficient funds") {
			s.t.Errorf("the sale reads %q, expected the rejection of its second code", text)
		}
	})
}

func TestCodeMovesMoneyOnlyForTheSaleThatTheSellerMeans(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		closed := must(s.seller.CreateSale(1))
		code := s.signCode(2, 0, closed, "")
		must(s.seller.CloseSale(closed.ID, ""))
		for _, id := range []string{must(s.seller.CreateSale(500)).ID, ""} {
			_, err := s.seller.executeCommand(Command{Action: ActionCollectFurther, Key: id, Text: code})
			requireKind(s.t, err, KindWrongSale)
		}
		_, err := s.seller.Carry(code)
		requireKind(s.t, err, KindSaleFinished)
		pruneSales(s.seller)
		_, err = s.seller.Carry(code)
		requireKind(s.t, err, KindUnknownSale)
		time.Sleep(time.Minute)
		s.ExpectSpent(2, 0)
	})
}

func TestSaleOfAnEarlierSessionIsNewlyPaidOnlyByANewPayment(t *testing.T) {
	for expectedLabel, wasPaid := range map[string]bool{"Paid": false, "Already paid": true} {
		t.Run(expectedLabel, func(t *testing.T) {
			runShop(t, 1, func(s *testShop) {
				sale := must(s.seller.CreateSale(5))
				code, restoreSeller := s.signCode(2, 0, sale, ""), s.backUpSeller()
				if wasPaid {
					s.collectCode(sale, code)
					payDirectly(s.Network, s.buyer, "later", ledger.Output{Recipient: 1, Amount: 1})
				}
				restoreSeller()
				if notice := s.seller.GetOverview().DescribeSale(s.collectCode(sale, code)); notice.Tone == ToneSuccess {
					s.t.Errorf("the notice is %+v before the payment has a date", notice)
				}
				s.WaitUntil("the payment has a date", time.Minute, func() bool { return !s.getSale(sale).IsUndated })
				if label := s.getLabel(sale); label != expectedLabel {
					s.t.Errorf("the sale has the label %q", label)
				}
			})
		})
	}
}

func TestCodeBehindAnotherAccountsHasNoEstimate(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		for index := range uint32(2) {
			sale := must(s.seller.CreateSale(5))
			sale = must(s.seller.Collect(sale.ID, s.signCode(2+index, 0, sale, "")))
			if text := s.seller.GetOverview().FormatSale(sale); strings.Contains(text, "Expected in") != (index == 0) {
				s.t.Errorf("the sale at index %d of the queue reads %q", index, text)
			}
		}
	})
}

// The code of the buyer's second phone fails, so the sale is not open although its direct payment awaits acceptance.
func TestSaleWithAnUnacceptedPaymentIsNotPruned(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		s.payRequestDirectly(sale)
		s.collectCode(sale, s.signCode(0, 1, sale, ""))
		s.readIncoming()
		if sale = s.getSale(sale); sale.IsOpen() || sale.IsPaid || len(sale.Arrivals) != 1 {
			s.t.Fatalf("the sale is %+v, expected a failed code and 1 arrival", sale)
		}
		pruneSales(s.seller)
		if accepted, err := s.seller.CloseSale(sale.ID, ledger.FormatAccount(0)); !accepted.IsPaid {
			s.t.Errorf("CloseSale has the error %v, expected a paid sale", err)
		}
	})
}
