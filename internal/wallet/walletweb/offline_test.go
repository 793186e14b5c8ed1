package walletweb

import (
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// carryQuery has p carry the code on owner's page, and shows the answer to owner's camera at scanPath.
func (p *testPage) carryQuery(n *inprocess.Network, owner *testPage, scanPath string, expected ...string) {
	p.t.Helper()
	p.pasteCode("scan", owner.getCode())
	p.waitForText(n, "Answer is here")
	owner.pasteCode(scanPath, p.getCode(), expected...)
}

// openRestoredPage restores account 0 on a phone without signal, and has carrier carry its balance check.
func openRestoredPage(t *testing.T, n *inprocess.Network, carrier *testPage) *testPage {
	config := n.GetPhoneConfig(0)
	config.Offline, config.Credentials.Restored = true, true
	restored := openPage(t, config)
	restored.submitForm("balance-code", nil, nil)
	carrier.carryQuery(n, restored, "scan?expect=receipt")
	return restored
}

func TestOfflineHistoryAddsUpToTheBalance(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openOfflinePage(t, n, 0), openPage(t, n.GetPhoneConfig(1))
		n.ConfirmPayment(n.OpenPhone(2), "gift", 0, 300)
		request, _, scanPath := seller.startSale("2")
		seller.pasteCode(scanPath, buyer.signCode(request))
		seller.waitForText(n, greenStatus)
		buyer.submitForm("balance-code", nil, nil)
		for queryCount := 0; strings.HasPrefix(buyer.path, "balance-code"); queryCount++ {
			if queryCount == 3 {
				t.Fatal("the wallet asks for a fourth query")
			}
			seller.carryQuery(n, buyer, "scan?expect=receipt", "11.00 XTS")
		}
		buyer.openPath("history", "+3.00 XTS", "<b>2.00 XTS", "Earlier, or not checked yet</span><b>+10.00 XTS")
	})
}

func TestCodeIsCancelledThroughAnotherPhone(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openOfflinePage(t, n, 0), openPage(t, n.GetPhoneConfig(1))
		request, _, scanPath := seller.startSale("2")
		code := buyer.signCode(request)
		receiptPath := strings.Replace(buyer.path, "payment?", "scan?expect=receipt&", 1)
		buyer.submitForm("payment", map[string]string{"change": "cancel"}, nil, "Cancel with another phone")
		buyer.submitForm("payment", map[string]string{"change": "cancel-code"}, nil, "only cancels")
		seller.carryQuery(n, buyer, receiptPath, "and never will")
		seller.pasteCode(scanPath, code)
		seller.waitForText(n, "This code moved no money")
	})
}

func TestVoidCodeIsReplacedWithinItsSale(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openOfflinePage(t, n, 0), openPage(t, n.GetPhoneConfig(1))
		request, salePath, scanPath := seller.startSale("2")
		code := buyer.signCode(request)
		n.ConfirmPayment(n.OpenPhone(0), "from the other copy", 2, 1)
		seller.pasteCode(scanPath, code)
		seller.waitForText(n, "let them scan the receipt")
		buyer.pasteCode("scan", seller.getCode(), "Another phone")

		restored := openRestoredPage(t, n, seller)
		seller.pasteCode(scanPath, restored.signCode(request), "Keep the goods until")
		seller.openPath(salePath)
		seller.waitForText(n, greenStatus)
	})
}

func TestCodeThatWasSentBeforeItsScanPaysItsSale(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		seller, carrier := openPage(t, n.GetPhoneConfig(1)), openPage(t, n.GetPhoneConfig(2))
		request, _, scanPath := seller.startSale("2")
		code := openOfflinePage(t, n, 0).signCode(request)
		carrier.pasteCode("scan", code)
		carrier.submitForm("scan", nil, nil)
		seller.waitForText(n, "Money arrived")
		seller.pasteCode(scanPath, code)
		seller.waitForText(n, "Show this receipt")
		seller.openPath(seller.path, greenStatus)
		seller.pasteCode(scanPath, code)
		seller.requireAlreadyPaid()
	})
}

func TestRestoredWalletSaysWhyItWaits(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		config := n.GetPhoneConfig(0)
		config.Credentials.Restored = true
		page := openPage(t, config)
		page.reviewPayment(ledger.FormatAccount(1), "1")
		page.submitForm("confirm", nil, nil, "first reads your account")
		page.waitForText(n, "data-continue")
		page.submitForm("continue", nil, nil)
		page.waitForText(n, "Paid, and verified")
	})
}

func TestDelayedPaymentCanBeSentNow(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		config := n.GetPhoneConfig(0)
		config.Offline = true
		page := openPage(t, config)
		for _, amount := range []string{"1", "2", "3", "4"} {
			page.reviewPayment(ledger.FormatAccount(1), amount)
			page.submitForm("confirm", nil, nil)
		}
		must(0, page.session.Client.Close())

		// The phone's clock says that an hour has passed. Each delay is random, so one of several is long.
		config.Offline, config.WallClock = false, func() time.Time { return time.Now().Add(time.Hour) }
		page = openPage(t, config)
		page.openPath("history")
		page.waitForText(n, "Leaves later")
		for _, payment := range page.session.Client.ListPayments() {
			page.openPath("payment?key=" + payment.Key)
			page.submitForm("payment", map[string]string{"key": payment.Key, "change": "send"}, nil)
			page.waitForText(n, "Paid, and verified")
		}
	})
}
