package walletweb

import (
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

func (p *testPage) signRequest(request, amount string) client.Payment {
	return must(p.session.Pay(must(wallet.ParseOrder(p.session.Currency, request, amount))))
}

// rescannedSale is a sale whose code, spent, has paid another sale. backup is an offline copy of its buyer's wallet.
type rescannedSale struct {
	seller, backup                 *testPage
	spent                          client.Payment
	saleID, request                string
	salePath, scanPath, rescanPath string
}

func rescanSpentCode(t *testing.T, n *inprocess.Network) rescannedSale {
	buyer, seller := openPage(t, n.GetPhoneConfig(0)), openPage(t, n.GetPhoneConfig(1))
	config := n.GetPhoneConfig(0)
	config.Offline, config.Store = true, new(client.MemoryStore)
	backup := openPage(t, config)
	request, salePath, scanPath := seller.startSale("")
	saleID := must(seller.session.GetSale("")).ID
	other := must(seller.session.CreateSale(5))
	n.WaitUntil("the connection", func() bool { return buyer.session.Client.GetHealth().Ready })
	// As with an earlier release, the tag does not name the sale.
	order := client.Order{Key: "old", Outputs: []client.Output{{Recipient: client.AccountFromIndex(1), Amount: 5}}}
	spent := must(buyer.session.Client.SignCode(order, saleID))
	must(buyer.session.SendDirectly(spent.Key))
	n.WaitUntil("the arrival", func() bool {
		must(0, seller.session.Client.RequestIncoming())
		return len(must(seller.session.GetSale(other.ID)).Arrivals) > 0
	})
	must(seller.session.CloseSale(other.ID, ledger.FormatAccount(0)))
	seller.pasteCode(scanPath, spent.Code)
	seller.waitForText(n, "give no new goods")
	seller.pasteCode(scanPath, spent.Code, "give no new goods")
	return rescannedSale{
		seller: seller, backup: backup, spent: spent,
		saleID: saleID, request: request, salePath: salePath, scanPath: scanPath, rescanPath: seller.path,
	}
}

// The seller rescans a code whose payment another sale has accepted, and then collects a code that its buyer cannot
// cover. The browser's history still has the URL of the rescan.
func TestRescanURLDoesNotShowAnOpenSaleAsPaid(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		shop := rescanSpentCode(t, n)
		seller := shop.seller

		// This takes the sequence number of spent.
		shop.backup.signRequest(must(seller.session.CreateSale(1)).Request, "0.01")
		seller.pasteCode(shop.scanPath, shop.backup.signRequest(shop.request, "1000000").Code)
		for _, path := range []string{shop.salePath, shop.rescanPath} {
			seller.openPath(path)
			if seller.hasText("Already paid") || !seller.hasText("Keep the goods") {
				t.Errorf("%s does not show the sale as unpaid:\n%s", path, seller.body)
			}
		}
	})
}
