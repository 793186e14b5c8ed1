package mobile

import (
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestCorrectedListAndFurtherBuyer(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		first, second, seller := openFundedWallet(t, n, 0), openFundedWallet(t, n, 2), openFundedWallet(t, n, 1)
		sale := decodeJSON[wallet.Sale](seller.CreateSale(5))
		signCode := func(buyer *Wallet) string {
			return decodeJSON[client.Payment](buyer.Pay(must(buyer.NewOrderForRequest("", sale.Request, "")))).Code
		}
		must(seller.Collect(sale.ID, signCode(first)))
		requireKind(t, getError(seller.Collect(sale.ID, signCode(second))), "sale_closed")
		if further := decodeJSON[wallet.Sale](seller.CollectFromFurtherBuyer(signCode(second))); further.ID == sale.ID {
			t.Errorf("the further buyer's sale is %+v", further)
		}
		requireKind(t, getError(seller.CloseSale(sale.ID, "")), "sale_finished")

		must(0, seller.Start(nil))
		buildList := func(key string, lastAmount int64) *Order {
			order := NewOrder(key)
			must(0, order.AddRow(ledger.FormatAccount(0), 5))
			must(0, order.AddRow(ledger.FormatAccount(2), lastAmount))
			return order
		}
		must(seller.Pay(buildList("first", 5)))
		corrected := buildList("second", 8)
		requireKind(t, getError(seller.Pay(corrected)), "repeated_list")
		requireKind(t, getError(seller.PrepareCorrection(corrected, "first")), "undecided_rows")
		must(0, corrected.AddRow(ledger.FormatAccount(3), 3))
		correction := must(seller.PrepareCorrection(corrected, "first"))
		rows := decodeJSON[client.Payment](seller.Pay(correction.GetOrder())).Rows
		undecided := decodeJSON[[]client.Output](correction.ListUndecided())
		if len(rows) != 1 || rows[0].Amount != 3 || len(undecided) != 1 || undecided[0].Amount != 8 {
			t.Errorf("the correction has the rows %+v and omits %+v, expected one of 3 and one of 8", rows, undecided)
		}
	})
}
