package wallet

import (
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

// Another phone carries two amounts of one buyer's offline copies. The seller is shown a third in between.
func TestSaleListsEveryPaymentThatNamesIt(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(0))
		carryElsewhere := func(code string) {
			must(s.buyer.Scan(code))
			time.Sleep(time.Minute)
			s.readIncoming()
		}
		carryElsewhere(s.signCode(2, 0, sale, "0.10"))
		_, err := s.seller.Collect(sale.ID, s.signCode(2, 1, sale, "0.30"))
		requireKind(s.t, err, KindSaleFinished)
		must(s.seller.CloseSale(sale.ID, "arrival-0"))
		carryElsewhere(s.signCode(2, 2, sale, "0.20"))
		if text := s.seller.GetOverview().FormatSale(s.getSale(sale)); !strings.Contains(text, "again, with 0.20 XTS") {
			s.t.Errorf("the sale reads %q, expected its second payment", text)
		}
	})
}

func TestOnlyANewSaleHasTheSameTagUnderEveryKey(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		rekeyed := openWithReplacedKey(s.t, buildPhoneConfig(s.Network, 0))
		for id, isNew := range map[string]bool{must(s.seller.CreateSale(5)).ID: true, strings.Repeat("ab", 16): false} {
			getTag := func(buyer *Session) string {
				sale := Sale{Request: Request{Recipient: 1, Amount: 5, SaleID: id}.Format(testCurrency)}
				return must(s.seller.Client.InspectCode(signSaleCode(buyer, sale).Code)).Tag
			}
			if tag := getTag(s.buyer); (tag == getTag(rekeyed)) != isNew || (tag == client.DeriveSaleTag(id)) != isNew {
				s.t.Errorf("sale %s has the tags %s and %s", id, tag, getTag(rekeyed))
			}
		}
	})
}

func TestUnderpaymentWithTheTagOfASaleLeavesItOpen(t *testing.T) {
	sale := Sale{Amount: 500, Arrivals: []Arrival{{IncomingPayment: client.IncomingPayment{Amount: 1}, NamesSale: true}}}
	if label := (Snapshot{}).DescribeSale(sale).Label; label != "Open" {
		t.Errorf("the sale is %q, expected it open", label)
	}
}
