package wallet

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestKnownIssueSecondPhoneAcceptsThePaymentOfTheFirstOnesSale(t *testing.T) {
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
		knownissue.ExpectFailure(s.t, violation)
	})
}

func TestKnownIssueCodeOfAnotherKeyGetsNoOutcome(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		must(s.seller.Collect(sale.ID, signSaleCode(openWithReplacedKey(s.t, buildPhoneConfig(s.Network, 0)), sale).Code))
		payDirectly(s.Network, s.buyer, "same sequence number", ledger.Output{Recipient: 2, Amount: 1})
		time.Sleep(5 * time.Minute)
		var violation error
		if s.getSale(sale).IsOpen() {
			violation = fmt.Errorf("the sale is %s, although its code can never execute", s.getLabel(sale))
		}
		knownissue.ExpectFailure(s.t, violation)
	})
}

func TestKnownIssueRequestIsPaidTwiceThroughAnotherCarrier(t *testing.T) {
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
		knownissue.ExpectFailure(s.t, violation)
	})
}

// The collect command prints FormatSale, and adds "the code moved no money" for a failed code.
func TestKnownIssueCollectReportsBothMovedAndUnmovedMoney(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		s.payRequestDirectly(sale)
		sale = s.collectCode(sale, s.signCode(0, 1, sale, ""))
		s.ExpectSpent(0, 5)
		var violation error
		if text := s.seller.GetOverview().FormatSale(sale); sale.hasFailedCode() && strings.Contains(text, "has moved its money") {
			violation = fmt.Errorf("the code is %s, but the sale's text is %q", sale.Carried.Status, text)
		}
		knownissue.ExpectFailure(s.t, violation)
	})
}
