package mobile

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestSaleAcceptsAnArrivalByItsID(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openFundedWallet(t, n, 0), openFundedWallet(t, n, 1)
		sale, other := decodeJSON[wallet.Sale](seller.CreateSale(5)), decodeJSON[wallet.Sale](seller.CreateSale(5))
		must(0, seller.Start(nil))
		must(0, buyer.Start(nil))
		order := NewOrder("direct")
		must(0, order.AddRow(ledger.FormatAccount(1), 5))
		must(buyer.Pay(order))
		n.WaitUntil("the arrival", func() bool {
			must(0, seller.RequestRefresh())
			sale = decodeJSON[wallet.Sale](seller.GetSale(sale.ID))
			return len(sale.Arrivals) == 1
		})
		if !decodeJSON[wallet.Sale](seller.CloseSale(sale.ID, sale.Arrivals[0].ID)).IsPaid {
			t.Error("the sale is not paid after it accepted its arrival")
		}
		requireKind(t, getError(seller.CloseSale(other.ID, sale.Arrivals[0].ID)), "no_arrival")
	})
}
