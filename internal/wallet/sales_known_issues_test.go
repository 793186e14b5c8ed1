package wallet

import (
	"fmt"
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
