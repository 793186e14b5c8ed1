package walletweb

import (
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// The seller rescans a spent code, and collects another code of its buyer. Only a new payment releases the goods.
func TestRescanURLAfterEachOutcome(t *testing.T) {
	t.Parallel()
	for _, outcome := range []string{"paid", "rejected", "discarded", "void"} {
		t.Run(outcome, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openPage(t, n.GetPhoneConfig(0)), openPage(t, n.GetPhoneConfig(1))
				config := n.GetPhoneConfig(0)
				config.Offline, config.Store = true, new(client.MemoryStore)
				backup := openPage(t, config)
				signCode := func(page *testPage, request, amount string) client.Payment {
					return must(page.session.Pay(must(wallet.ParseOrder(page.session.Currency, request, amount))))
				}
				request, salePath, scanPath := seller.startSale("")
				id := must(seller.session.GetSale("")).ID
				other := must(seller.session.CreateSale(5))
				n.WaitUntil("the connection", func() bool { return buyer.session.Client.GetHealth().Ready })
				spent := signCode(buyer, request, "0.05")
				must(buyer.session.SendDirectly(spent.Key))
				n.WaitUntil("the arrival", func() bool {
					must(0, seller.session.Client.RequestIncoming())
					return len(must(seller.session.GetSale(other.ID)).Arrivals) > 0
				})
				must(seller.session.CloseSale(other.ID, ledger.FormatAccount(0)))
				seller.pasteCode(scanPath, spent.Code)
				seller.waitForText(n, "give no new goods")
				seller.pasteCode(scanPath, spent.Code, "give no new goods")
				rescanPath := seller.path
				if outcome != "void" {
					// This takes the sequence number of spent.
					signCode(backup, must(seller.session.CreateSale(1)).Request, "0.01")
				}
				amount := "0.07"
				if outcome == "rejected" {
					amount = "1000000"
				}
				seller.pasteCode(scanPath, signCode(backup, request, amount).Code)
				seller.pasteCode(scanPath, spent.Code, "Keep the goods")
				if outcome == "discarded" {
					must(0, seller.session.DiscardCarried(must(seller.session.GetSale(id)).Carried.ID))
				}
				n.WaitUntil("the outcome", func() bool { return !must(seller.session.GetSale(id)).IsOpen() })
				for _, path := range []string{salePath, rescanPath} {
					seller.openPath(path)
					givesGoods := seller.hasText("Give its goods") || seller.hasText("The money is yours")
					if givesGoods != (outcome == "paid") || !givesGoods && !seller.hasText("give no new goods") {
						t.Errorf("%s has the wrong notice for outcome %q:\n%s", path, outcome, seller.body)
					}
				}
			})
		})
	}
}
