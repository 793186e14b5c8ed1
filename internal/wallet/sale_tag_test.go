package wallet

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestRestoredSellerAcceptsADirectPaymentOnlyForItsSale(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		first, second := must(s.seller.CreateSale(5)), must(s.seller.CreateSale(5))
		restoreSeller := s.backUpSeller()
		s.payRequestDirectly(first)
		for range 2 {
			s.readIncoming()
			_, err := s.seller.CloseSale(second.ID, "arrival-0")
			requireKind(s.t, err, KindNoArrival)
			must(s.seller.CloseSale(first.ID, "arrival-0"))
			restoreSeller()
		}
	})
}

func TestSaleSelectsThePaymentThatNamesItWhateverTheClocksShow(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		s.Require(s.seller.updateSale(sale.ID, func(_ *localState, record *saleRecord) {
			record.CreatedAt, record.PhoneTime = record.CreatedAt.Add(time.Hour), record.PhoneTime.Add(time.Hour)
		}))
		s.payRequestDirectly(sale)
		payDirectly(s.Network, s.buyer, "typed", ledger.Output{Recipient: 1, Amount: 5})
		s.readIncoming()
		label := s.getLabel(sale)
		if accepted := must(s.seller.CloseSale(sale.ID, ledger.FormatAccount(0))).Accepted; label != "Arrived" || accepted.Index != 0 {
			s.t.Errorf("the sale had the label %q and took %+v, expected the first payment", label, accepted)
		}
	})
}

// Another phone carries the code of a buyer's offline copy, and the seller is shown a second. A third copy pays another
// amount directly. The ledger refuses that, unless it has forgotten the sale.
func TestSaleListsEveryPaymentThatNamesIt(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(0))
		must(s.buyer.Carry(s.signCode(2, 0, sale, "0.10")))
		time.Sleep(time.Minute)
		s.readIncoming()
		_, err := s.seller.Collect(sale.ID, s.signCode(2, 1, sale, "0.30"))
		requireKind(s.t, err, KindSaleFinished)
		must(s.seller.CloseSale(sale.ID, "arrival-0"))
		third, order := openSession(s.t, buildPhoneConfig(s.Network, 2), false), must(ParseOrder(testCurrency, sale.Request, "0.20"))
		time.Sleep(time.Minute)
		must(third.SendDirectly(must(third.Pay(order)).Key))
		s.WaitUntil("the outcome", time.Hour, func() bool {
			return must(third.Client.GetPayment(order.GetKey())).Status.IsFinal() || third.Client.GetHealth().IsReplaced
		})
		if s.readIncoming(); len(s.seller.Client.ListIncoming()) != 1 {
			s.t.Errorf("the seller has %+v, expected only the first payment", s.seller.Client.ListIncoming())
		}
		paid := []Sale{s.getSale(sale)}
		assignArrival(paid, Arrival{NamesSale: true, IncomingPayment: client.IncomingPayment{Sender: paid[0].GetPayer(), Amount: 20}})
		if text := s.seller.GetOverview().FormatSale(paid[0]); !strings.Contains(text, "again, with 0.20 XTS") {
			s.t.Errorf("the sale reads %q, expected its second payment", text)
		}
	})
}

func TestSaleHasTheSameTagUnderEveryKey(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		rekeyed := openWithReplacedKey(s.t, buildPhoneConfig(s.Network, 0))
		for _, id := range []string{must(s.seller.CreateSale(5)).ID, strings.Repeat("ab", 16)} {
			getTag := func(buyer *Session) string {
				sale := Sale{Request: Request{Recipient: 1, Amount: 5, SaleID: id}.Format(testCurrency)}
				return must(s.seller.Client.InspectCode(signSaleCode(buyer, sale).Code)).Tag
			}
			if tag := getTag(s.buyer); tag != getTag(rekeyed) || tag != client.DeriveSaleTag(id) {
				s.t.Errorf("sale %s has the tags %s and %s", id, tag, getTag(rekeyed))
			}
		}
	})
}

func TestSecondPhoneDoesNotAcceptThePaymentOfTheFirstOnesSale(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		second, switchPhone := must(s.seller.CreateSale(5)), s.backUpSeller()
		first := must(s.seller.CreateSale(5))
		s.collectCode(first, s.signCode(2, 0, first, ""))
		switchPhone()
		s.readIncoming()
		var violation error
		if _, err := s.seller.CloseSale(second.ID, ledger.FormatAccount(2)); err == nil {
			violation = errors.New("the payment of the first sale has also paid the second")
		}
		s.Require(violation)
	})
}

func TestRequestIsPaidOnceThroughAnotherCarrier(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(0))
		s.collectCode(sale, s.signCode(2, 0, sale, "0.10"))
		must(s.buyer.Scan(s.signCode(2, 1, sale, "0.20")))
		time.Sleep(time.Minute)
		s.readIncoming()
		var violation error
		if count := len(s.seller.Client.ListIncoming()); count == 2 {
			violation = fmt.Errorf("two offline copies of one buyer paid the request %d times", count)
		} else if count != 1 {
			s.t.Fatalf("the seller has %d payments, expected 1 or 2", count)
		}
		s.Require(violation)
	})
}

// The collect command prints FormatSale, and adds "the code moved no money" for a failed code.
func TestRepeatedCodeIsNotSaidToHaveMovedMoney(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		s.payRequestDirectly(sale)
		sale = s.collectCode(sale, s.signCode(0, 1, sale, ""))
		s.ExpectSpent(0, 5)
		var violation error
		if text := s.seller.GetOverview().FormatSale(sale); sale.hasFailedCode() && strings.Contains(text, "has moved its money") {
			violation = fmt.Errorf("the code is %s, but the sale's text is %q", sale.Carried.Status, text)
		}
		s.Require(violation)
	})
}

func TestUnderpaymentWithTheTagOfASaleLeavesItOpen(t *testing.T) {
	sale := Sale{Amount: 500, Arrivals: []Arrival{{IncomingPayment: client.IncomingPayment{Amount: 1}, NamesSale: true}}}
	if label := (Snapshot{}).DescribeSale(sale).Label; label != "Open" {
		t.Errorf("the sale is %q, expected it open", label)
	}
}

func TestSaleRetainsItsPaymentAfterManyOthers(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale, other := must(s.seller.CreateSale(5)), must(s.seller.CreateSale(5))
		for _, earlierTag := range []string{client.DeriveSaleTag(other.ID), "typed"} {
			older := make([]client.IncomingPayment, maxRetainedArrivals+1) // newest first
			for position := range older {
				older[position] = client.IncomingPayment{
					Index: uint64(len(older) - position), Kind: client.IncomingTransfer, Amount: 5, Height: 1 << 20, Tag: earlierTag,
				}
			}
			older[0].Tag = client.DeriveSaleTag(sale.ID)
			if kept := s.seller.getRetention(nil).Select(older); kept[0].Tag != client.DeriveSaleTag(sale.ID) {
				s.t.Errorf("after payments with the tag %s, the sale's own is pruned", earlierTag)
			}
		}
	})
}
