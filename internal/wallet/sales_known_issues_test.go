package wallet

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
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

func TestPaymentOfAnUnknownSaleIsNotSaidToBeMissing(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		payDirectly(s.Network, s.buyer, must(s.seller.Client.NewSale(5)).ID, ledger.Output{Recipient: 1, Amount: 5})
		s.readIncoming()
		if _, err := s.seller.CloseSale(sale.ID, ledger.FormatAccount(0)); err == nil || !strings.Contains(FormatError(err), "other phone") {
			s.t.Errorf("CloseSale returned %v, expected the payment of another sale", err)
		}
	})
}

// The key's order ID passes the seller's MAC by chance, as one in 65,536 does.
func TestKnownIssueTypedPaymentThatPassesTheSaleMACIsNotAccepted(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		sale := must(s.seller.CreateSale(5))
		buyerSeed, sellerSeed, number := phonenet.GetAccountSeed(0), phonenet.GetAccountSeed(1), 0
		buyerKey, sellerKey := ed25519.NewKeyFromSeed(buyerSeed[:]), ed25519.NewKeyFromSeed(sellerSeed[:])
		for !orderbook.IsSaleOf(sellerKey, ledger.OrderID(orderbook.DeriveOrderID(buyerKey, fmt.Sprint("invoice-", number)))) {
			number++
		}
		payDirectly(s.Network, s.buyer, fmt.Sprint("invoice-", number), ledger.Output{Recipient: 1, Amount: 5})
		s.readIncoming()
		if incoming := s.seller.Client.ListIncoming(); len(incoming) != 1 || !incoming[0].IsForSale {
			s.t.Fatalf("the incoming payments are %+v, expected one that passes the MAC", incoming)
		}
		_, err := s.seller.CloseSale(sale.ID, ledger.FormatAccount(0))
		knownissue.ExpectFailure(s.t, err)
	})
}
