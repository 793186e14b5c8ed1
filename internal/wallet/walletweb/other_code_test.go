package walletweb

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestScanInASaleCarriesNoOtherCode(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openOfflinePage(t, n, 0), openOfflinePage(t, n, 1)
		foreignRequest, _, _ := openOfflinePage(t, n, 2).startSale("1")
		closedRequest, _, _ := seller.startSale("2")
		must(seller.session.CloseSale("", ""))
		_, _, scanPath := seller.startSale("3")
		for request, canTake := range map[string]bool{foreignRequest: false, closedRequest: true} {
			seller.pasteCode(scanPath, buyer.signCode(request), "Not for this sale", "has not sent this code")
			if codes := seller.session.Client.ListCarried(); len(codes) > 0 || seller.hasText("<form") != canTake {
				t.Errorf("the wallet carries %+v and shows:\n%s", codes, seller.body)
			}
		}
	})
}

func TestCodeWithoutASaleIsAnArrivalOnceTheSellerTakesIt(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openOfflinePage(t, n, 0), openPage(t, n.GetPhoneConfig(1))
		_, salePath, scanPath := seller.startSale("2")
		order := wallet.Order{Key: "typed", Outputs: []ledger.Output{{Recipient: 1, Amount: 200}}, IsCarried: true}
		seller.pasteCode(scanPath, must(buyer.session.Pay(order)).Code, "Take 2.00 XTS")
		seller.submitForm("scan", nil, nil)
		seller.waitForText(n, "Money moved")
		seller.openPath(salePath)
		seller.waitForText(n, `value="arrival-0"`)
		seller.submitForm("sale", map[string]string{"payer": "arrival-0"}, nil, greenStatus)
	})
}
