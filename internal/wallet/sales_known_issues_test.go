package wallet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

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
