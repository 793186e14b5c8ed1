package walletweb

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

// The seller rescans a spent code, and collects another code of its buyer. Only a new payment releases the goods.
func TestRescanURLAfterEachOutcome(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"paid", "rejected", "discarded", "void"} {
		t.Run(outcome, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				shop := rescanSpentCode(t, n)
				seller := shop.seller
				if outcome != "void" {
					// This takes the sequence number of spent.
					shop.backup.signRequest(must(seller.session.CreateSale(1)).Request, "0.01")
				}
				amount := "0.07"
				if outcome == "rejected" {
					amount = "1000000"
				}
				seller.pasteCode(shop.scanPath, shop.backup.signRequest(shop.request, amount).Code)
				seller.pasteCode(shop.scanPath, shop.spent.Code, "Keep the goods")
				if outcome == "discarded" {
					must(0, seller.session.DiscardCarried(must(seller.session.GetSale(shop.saleID)).Carried.ID))
				}
				n.WaitUntil("the outcome", func() bool { return !must(seller.session.GetSale(shop.saleID)).IsOpen() })
				for _, path := range []string{shop.salePath, shop.rescanPath} {
					seller.openPath(path)
					givesGoods := seller.hasText("The money is yours")
					if seller.hasText("Give its goods") || givesGoods != (outcome == "paid") || !givesGoods && !seller.hasText("give no new goods") {
						t.Errorf("%s has the wrong notice for outcome %q:\n%s", path, outcome, seller.body)
					}
				}
			})
		})
	}
}
