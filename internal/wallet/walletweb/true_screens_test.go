package walletweb

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// requireNoGreen fails if the page's main element has a status in the colour of a payment.
func (p *testPage) requireNoGreen() {
	p.t.Helper()
	if _, main, _ := strings.Cut(p.body, "<main>"); strings.Contains(main, `success"`) {
		p.t.Fatalf("%s has a green status:\n%s", p.path, main)
	}
}

func TestCodeOfASecondBuyerDoesNotShowTheFirstOnesPayment(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		seller, second := openPage(t, n.GetPhoneConfig(1)), openPage(t, n.GetPhoneConfig(2))
		n.ConfirmPayment(second.session.Client.(*client.Client), "everything", 3, inprocess.OpeningBalance)
		request, _, scanPath := seller.startSale("2")
		code := second.signCode(request)
		seller.pasteCode(scanPath, openOfflinePage(t, n, 0).signCode(request))
		seller.waitForText(n, greenStatus)

		_, _, nextScanPath := seller.startSale("2")
		for _, path := range []string{"scan", nextScanPath} {
			seller.pasteCode(path, code, "2.00 XTS from "+ledger.FormatAccount(2))
			seller.requireNoGreen()
		}
		seller.submitForm("scan", nil, nil, "Two buyers")
		seller.submitForm("further-buyer", nil, nil)
		seller.requireNoGreen()
		seller.waitForText(n, "insufficient funds")
		seller.requireNoGreen()
	})
}

func TestSellerSeesTheDirectPaymentOfASecondBuyer(t *testing.T) {
	t.Parallel()
	for _, screen := range []string{"same sale", "next sale"} {
		t.Run(screen, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				seller, second := openPage(t, n.GetPhoneConfig(1)), openPage(t, n.GetPhoneConfig(2))
				request, _, scanPath := seller.startSale("2")
				second.signCode(request)
				seller.pasteCode(scanPath, openOfflinePage(t, n, 0).signCode(request))
				seller.waitForText(n, greenStatus)
				n.WaitUntil("the first payment is read", func() bool { return len(seller.session.Client.ListIncoming()) == 1 })
				if screen == "next sale" {
					seller.startSale("2")
				}
				second.submitForm("payment", map[string]string{"change": "send"}, nil)
				seller.waitForText(n, `value="arrival-1"`)
				if screen == "same sale" {
					return
				}

				nextPath := seller.path
				seller.requireNoGreen()
				if _, err := seller.session.CloseSale("", ledger.FormatAccount(2)); err == nil || !strings.Contains(err.Error(), "has paid, but for your sale") {
					t.Errorf("CloseSale returned %v, expected the payment of the earlier sale", err)
				}
				seller.openPath("", "Do not ask them to pay again")
				seller.openPath(nextPath, "Do not ask them to pay again", ledger.FormatAccount(2))
				seller.submitForm("sale", map[string]string{"payer": "arrival-1"}, nil, "Another sale is paid", ledger.FormatAccount(2))
				if seller.openPath(nextPath, "Not paid yet"); seller.hasText("arrival-1") {
					t.Errorf("the accepted payment is still listed:\n%s", seller.body)
				}
			})
		})
	}
}

func TestScanOutsideASaleAsksBeforeItMovesMoney(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		seller, carrier := openOfflinePage(t, n, 1), openOfflinePage(t, n, 2)
		request, _, _ := seller.startSale("2")
		code := openOfflinePage(t, n, 0).signCode(request)
		must(seller.session.CloseSale("", ""))
		for _, page := range []*testPage{seller, carrier} {
			for _, path := range []string{"scan", "scan?expect=any"} {
				page.pasteCode(path, code, "Send this payment?", "2.00 XTS from "+ledger.FormatAccount(0))
			}
			if codes := page.session.Client.ListCarried(); len(codes) > 0 {
				t.Fatalf("the wallet carries %+v before the answer", codes)
			}
			if page.submitForm("scan", nil, nil); len(page.session.Client.ListCarried()) != 1 {
				t.Errorf("the wallet carries nothing after the answer:\n%s", page.body)
			}
		}
	})
}

func TestReceiptIsGreenOnlyForItsSender(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer := n.OpenPhone(0)
		n.ConfirmPayment(payer, "rent", 1, 5)
		receipt := must(payer.ExportReceipts("rent"))[0]
		for account := range uint32(3) {
			page := openOfflinePage(t, n, account)
			page.submitForm("verify", nil, receipt, "To "+ledger.FormatAccount(1))
			if page.hasText("not for your account") != (account == 2) || page.hasText(`class="badge success"`) != (account == 0) {
				t.Errorf("account %d reads:\n%s", account, page.body)
			}
		}
	})
}
