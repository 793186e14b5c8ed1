package walletweb

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// greenStatus is the markup of a status that tells a seller to hand over the goods.
const greenStatus = `success">
  <h1 id="status"`

func openOfflinePage(t *testing.T, n *inprocess.Network, account uint32) *testPage {
	config := n.GetPhoneConfig(account)
	config.Offline = true
	return openPage(t, config)
}

// startSale returns the request, and the paths of the sale's page and of its camera.
func (p *testPage) startSale(amount string) (request, salePath, scanPath string) {
	p.t.Helper()
	p.openPath("request")
	p.submitForm("request", map[string]string{"amount": amount}, nil)
	return p.getCode(), p.path, strings.Replace(p.path, "sale?id=", "scan?sale=", 1)
}

// signCode pays request and returns the code for the seller.
func (p *testPage) signCode(request string) string {
	p.t.Helper()
	p.pasteCode("scan", request)
	p.submitForm("confirm", map[string]string{"method": "code"}, nil, "Show this to the seller")
	return p.getCode()
}

func (p *testPage) requireAlreadyPaid() {
	p.t.Helper()
	if !p.hasText("Already paid") || !p.hasText(`id="paid-at"`) || p.hasText(greenStatus) {
		p.t.Errorf("%s does not read as already paid, with a time:\n%s", p.path, p.body)
	}
}

func TestSpentCodeIsAlreadyPaidForBoth(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openOfflinePage(t, n, 0), openPage(t, n.GetPhoneConfig(1))
		request, _, scanPath := seller.startSale("2")
		code := buyer.signCode(request)
		seller.pasteCode(scanPath, code)
		seller.waitForText(n, greenStatus)
		receipt := seller.getCode()

		_, _, nextScanPath := seller.startSale("2")
		for _, path := range []string{nextScanPath, scanPath, "scan?expect=any"} {
			seller.pasteCode(path, code)
			seller.requireAlreadyPaid()
		}
		buyer.pasteCode("scan", receipt)
		buyer.pasteCode("scan", request)
		buyer.requireAlreadyPaid()
	})
}

func TestCodeOfAnotherOpenSaleIsNotThisSalesPaid(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openOfflinePage(t, n, 0), openPage(t, n.GetPhoneConfig(1))
		request, _, _ := seller.startSale("1")
		_, salePath, scanPath := seller.startSale("9")
		seller.pasteCode(scanPath, buyer.signCode(request), "Take 1.00 XTS for that sale")
		seller.submitForm("scan", nil, nil, "does not pay the sale that you had open", "1.00 XTS")
		seller.waitForText(n, "Another sale is paid")
		if seller.hasText(greenStatus) {
			t.Errorf("the other sale is green:\n%s", seller.body)
		}
		seller.openPath(salePath, "Not paid yet")
	})
}

func TestSecondBuyerOfOneRequestCanPay(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		seller := openPage(t, n.GetPhoneConfig(1))
		request, salePath, scanPath := seller.startSale("2")
		first, second := openOfflinePage(t, n, 0).signCode(request), openOfflinePage(t, n, 2).signCode(request)
		seller.pasteCode(scanPath, first, "Keep the goods", "Next customer")
		seller.pasteCode(scanPath, second, "Two buyers")
		question := seller.body
		seller.submitForm("further-buyer", nil, nil, "Keep the goods", ledger.FormatAccount(2))
		seller.waitForText(n, greenStatus)
		seller.body = question
		seller.submitForm("further-buyer", nil, nil)
		seller.requireAlreadyPaid()
		seller.openPath(salePath, greenStatus, ledger.FormatAccount(0))
		seller.openPath("")
		seller.waitForText(n, `id="balance">14.00 XTS`)
	})
}

func TestHomeShowsAPaidSaleWithoutATap(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		seller := openPage(t, n.GetPhoneConfig(1))
		request, _, scanPath := seller.startSale("2")
		seller.pasteCode(scanPath, openOfflinePage(t, n, 0).signCode(request))
		seller.waitForText(n, greenStatus)
		seller.openPath("", "+2.00 XTS from new sales")
		seller.waitForText(n, `id="balance">12.00 XTS`)
		if seller.hasText("from new sales") {
			t.Errorf("the sale counts twice:\n%s", seller.body)
		}
	})
}

func TestDirectPaymentPaysOneSale(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openPage(t, n.GetPhoneConfig(0)), openPage(t, n.GetPhoneConfig(1))
		buyer.openPath("")
		buyer.waitForText(n, "Check my money")
		_, otherPath, _ := seller.startSale("2")
		request, _, scanPath := seller.startSale("2")
		code := buyer.signCode(request)
		buyer.submitForm("payment", map[string]string{"change": "send"}, nil)
		seller.waitForText(n, "Money arrived")
		seller.waitForText(n, `name="payer" value="arrival-0"`)
		seller.submitForm("sale", map[string]string{"payer": "arrival-0"}, nil, greenStatus)
		seller.pasteCode(scanPath, code)
		seller.requireAlreadyPaid()
		seller.openPath(otherPath, "Not paid yet")
		seller.submitForm("sale", map[string]string{"id": strings.TrimPrefix(otherPath, "sale?id="), "payer": ledger.FormatAccount(0)}, nil, "no new payment")
	})
}

func TestOwnSignalWithoutSignalKeepsTheCode(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer := openOfflinePage(t, n, 0)
		request, _, _ := openOfflinePage(t, n, 1).startSale("2")
		code := buyer.signCode(request)
		buyer.submitForm("payment", map[string]string{"change": "send"}, nil, "sent nothing", code)
	})
}

func TestOpenSaleStaysUntilItIsClosed(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	_, salePath, _ := page.startSale("7")
	page.openPath("", salePath, "7.00 XTS", "Not paid yet")
	for range 120 {
		_, path, _ := page.startSale("1")
		page.submitForm("sale", map[string]string{"id": strings.TrimPrefix(path, "sale?id=")}, nil, salePath)
	}
	if count := len(page.session.ListSales()); count > 52 {
		t.Errorf("the wallet keeps %d sales, expected the open one and at most 51 closed ones", count)
	}
}
