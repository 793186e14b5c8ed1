//go:build e2e

package office_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (p *phone) startSale(amount string) {
	p.t.Helper()
	p.tapTwice("#home")
	p.tapTwice("#sell")
	p.typeText("amount", amount)
	p.waitForText("sale-amount", "Show my code")
	p.tapTwice("#next")
	p.waitForText("sale-request", "Show this to the buyer", "Not paid yet")
}

func (p *phone) enterPayment(recipient, amount string) {
	p.t.Helper()
	p.tapTwice("#home")
	p.tapTwice("#pay")
	p.waitForText("scan", "Point the camera")
	p.tapTwice("#type-account")
	p.typeText("recipient", recipient)
	p.typeText("amount", amount)
	p.tapTwice("#next")
}

func TestEndToEndSaleBetweenTwoCameras(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 5, getFastParameters())
	buyerAccount, shopAccount := m.createFundedWallet("buyer", 0), m.createFundedWallet("shop", 1)
	buyerProcess, buyerURL := m.startWallet("buyer --offline")
	_, shopURL := m.startWallet("shop")
	buyer, shop := startPhone(t, buyerURL), startPhone(t, shopURL)
	buyer.waitForText("buyer-home-new", "Not connected", "Not checked yet")

	shop.startSale("١٢،٥٠")
	buyer.pointCameraAt(shop)
	buyer.tapTwice("#pay")
	buyer.waitForText("buyer-review", "Do you want to pay this?", "12.50 XTS", shopAccount)
	buyer.tapTwice("#confirm")
	buyer.waitForText("buyer-code", "Show this to the seller")
	shop.pointCameraAt(buyer)
	shop.tapTwice("#scan-payment")
	shop.waitForText("sale-waiting", "From "+buyerAccount, "Next customer")
	shop.waitForText("sale-paid", "Show this receipt", "Paid", "12.50 XTS")
	buyer.tapTwice("#scan-receipt")
	buyer.waitForText("buyer-scan-too-early", "not a receipt yet")
	buyer.pointCameraAt(shop)
	buyer.tapTwice("#start-camera")
	buyer.waitForText("buyer-paid", "Paid, and verified by proof", "12.50 XTS")

	// The shop's camera still shows the first code.
	shop.startSale("12.50")
	shop.tapTwice("#scan-payment")
	shop.waitForText("sale-old-code", "Already paid", "Today", "no new goods")
	shop.tapTwice("#back-to-sale")
	request := shop.waitForValue(`document.querySelector("#code")?.value`)

	// Chromium on Linux has no BarcodeDetector, so a mock stands in for it. The camera is dark.
	buyer.writeVideo(image.NewGray(image.Rect(0, 0, 2, 2)))
	buyer.tapTwice("#done")
	buyer.tapTwice("#pay")
	buyer.tapTwice("#paste summary")
	buyer.tapTwice("#continue")
	buyer.waitForText("buyer-no-code", "not a payment request")
	buyer.waitForValue(fmt.Sprintf(`(window.BarcodeDetector = class { async detect() { return [{rawValue: %q}]; } }).name || "mock"`, request))
	buyer.tapTwice("#start-camera")
	buyer.waitForText("buyer-repeat", "the same payment before")
	buyer.tapTwice(".check")
	buyer.waitForValue(`document.querySelector("#repeat").checked && "checked"`)
	buyer.pointCameraAt(shop)

	buyer.tapTwice("#home")
	buyer.tapTwice("#balance-code")
	buyer.waitForText("buyer-balance-code", "Show this to a phone with signal")
	screenshot := buyer.takeScreenshot()
	answer := m.runCommand("wallet scan %s --wallet shop", m.writeFile("query.png", string(screenshot)))
	buyer.tapTwice("#scan-receipt")
	buyer.waitForText("buyer-wrong-answer", "not a receipt yet")
	buyer.tapTwice("#paste summary")
	buyer.typeText("code", "Your answer: "+answer+" Bye!")
	buyer.waitForText("buyer-paste", "Next")
	buyer.tapTwice("#continue")
	buyer.waitForText("buyer-home-balance", "987.50 XTS")
	requireText(t, m.runCommand("wallet status --wallet buyer"), "Data used: 0 kB")

	m.killCommand(buyerProcess)
	buyer.waitForText("buyer-stopped", "The wallet has stopped")
	_, newURL := m.startWallet("buyer")
	if path.Base(newURL) == path.Base(buyerURL) {
		t.Fatalf("the addresses %s and %s have one secret", buyerURL, newURL)
	}
	buyer.submitSteps(chromedp.Navigate(newURL))
	buyer.waitForText("buyer-restarted", "Check my money")

	m.runCommand("wallet pay %s --direct --wallet buyer", request)
	if text := shop.waitForText("sale-arrival", "Money arrived", "From "+buyerAccount, "Today"); strings.Count(text, "From ") != 1 {
		t.Errorf("the sale lists an old payment:\n%s", text)
	}
	shop.tapTwice(".accept")
	shop.waitForText("sale-accepted", "You accepted it", "Paid")
	shop.tapTwice("#home")
	shop.waitForText("shop-home", "1\u00a0025.00 XTS")
	shop.tapTwice("#history")
	shop.waitForText("shop-history", "+12.50 XTS")
}

func (m *machine) writeWorkbook(name string, worksheets map[string][][]any) string {
	file, path := excelize.NewFile(), filepath.Join(m.directory, name)
	for title, rows := range worksheets {
		_, err := file.NewSheet(title)
		for index := range rows {
			err = errors.Join(err, file.SetSheetRow(title, fmt.Sprint("A", index+1), &rows[index]))
		}
		requireNoError(m.t, err)
	}
	requireNoError(m.t, file.SaveAs(path))
	return path
}

func (m *machine) waitUntilSigned(walletName, key string) {
	m.t.Helper()
	m.waitForPayment(walletName, key, "signed", func(payment client.Payment) bool { return payment.Rows[0].TransactionID != "" })
}

func (m *machine) waitForPayment(walletName, key, description string, condition func(client.Payment) bool) {
	m.t.Helper()
	for deadline, ticks := time.Now().Add(stepTimeout), time.Tick(200*time.Millisecond); time.Now().Before(deadline); <-ticks {
		var payment client.Payment
		output, _ := m.buildCommand("wallet status --json --wallet " + walletName + " " + key).Output() // It fails without a final outcome.
		if json.Unmarshal(output, &payment) == nil && condition(payment) {
			return
		}
	}
	m.t.Fatalf("payment %s is not %s after %v", key, description, stepTimeout)
}

func TestEndToEndWalletPage(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 4, 5, getFastParameters())
	payer, shop := m.createFundedWallet("payer", 0), ledger.FormatAccount(1)
	_, url := m.startWallet("payer")
	p := startPhone(t, url)
	p.waitForText("home-balance", "1\u00a0000.00 XTS", "Verified", payer)

	p.enterPayment("2"+shop[1:], "12,50")
	p.waitForText("pay-mistyped", "mistyped")
	p.typeText("recipient", shop)
	p.tapTwice("#next")
	p.waitForText("pay-review", "Do you want to pay this?", "12.50 XTS", shop)
	p.tapTwice("#confirm")
	p.waitForText("pay-confirmed", "Paid, and verified by proof", "Today")
	p.goBack()
	p.waitForText("pay-back", "already made this payment")
	p.tapTwice("#receipt")
	p.waitForText("receipt", "To "+shop, "12.50 XTS")
	p.enterPayment(shop, "12.5")
	p.waitForText("pay-repeat", "the same payment before")

	// A second tap that lands elsewhere on the new page, here on "Pay a list", is ignored too.
	x, y := p.aimAt("#signal")
	p.tapAt(x, y, doubleTapGaps[2])
	p.tapAt(screenWidth/2, 140, readingTime)
	p.waitForText("more", "packets answered", "kB since start")
	p.tapTwice("#list")
	p.chooseFile(m.writeWorkbook("list.xlsx", map[string][][]any{
		"Week 1": {{"Account", "Amount"}, {shop, 900}},
		"Week 2": {{"No", "Sum"}, {ledger.FormatAccount(2), 1.5}, {ledger.FormatAccount(3), 20}, {ledger.FormatAccount(5000), 3}},
	}))
	p.tapTwice("#next")
	p.waitForText("list-sheet", "Which sheet?", "list.xlsx")
	p.typeText("sheet", "Week 2")
	p.tapTwice("#next")
	p.waitForText("list-columns", "Which column")
	p.typeText("account_column", "No")
	p.typeText("amount_column", "Sum")
	p.tapTwice("#next")
	p.waitForText("list-total", "state the total") // The worksheet has a name.
	p.typeText("total", "24.50 XTS")
	p.tapTwice("#next")
	p.waitForText("list-review", "24.50 XTS", `sheet "Week 2"`)
	p.tapTwice("#confirm")
	p.waitForText("list-outcome", "Partly paid", "21.50 XTS", "2 of 3 rows paid", ledger.OutcomeUnknownAccount.String())
	p.tapTwice(".correct")
	p.typeText("recipient", ledger.FormatAccount(4))
	p.tapTwice("#next")
	p.waitForText("list-correction", "Do you want to pay this?", "3.00 XTS")
	p.goBack()
	p.findCentre("[name=recipient]")
	p.goBack()
	p.tapTwice("#retry")
	p.waitForText("list-retry", "Do you want to pay this?", "3.00 XTS")

	// Without the only exit the payment cannot execute. The chain halts only after the wallet has signed it, because
	// a wallet signs nothing during a halt and cancels an unsigned payment at once.
	middle, exit := m.cluster.Validators[1], m.cluster.Validators[2]
	requireNoError(t, exit.SetPaused(true))
	p.enterPayment(shop, "100")
	p.tapTwice("#confirm")
	p.waitForText("pay-waiting", "Waiting")
	key := p.waitForValue(`new URLSearchParams(location.search).get("key")`)
	m.waitUntilSigned("payer", key)
	requireNoError(t, middle.SetPaused(true))
	p.waitForText("pay-unconfirmed", "No answer yet", "do not pay again or in cash")
	p.tapTwice("#ask-cancel")
	p.waitForText("pay-cancel", "Yes, try to cancel", "No answer yet")
	p.tapTwice("#cancel")
	p.waitForText("pay-cancelling", "Not cancelled yet")
	requireNoError(t, errors.Join(middle.SetPaused(false), exit.SetPaused(false)))
	// Either outcome is correct, provided that the balance agrees with it.
	outcome, _ := m.buildCommand("wallet cancel --wallet payer " + key).CombinedOutput()
	expectedText, balance := "and never will", "966.00 XTS"
	if !strings.Contains(string(outcome), "Cancelled.") {
		expectedText, balance = "came too late", "866.00 XTS"
	}
	p.waitForText("pay-cancel-outcome", expectedText)
	p.tapTwice("#done")
	p.waitForText("home-payments", balance)

	p.tapTwice("#more")
	p.tapTwice("a[href=wipe]")
	p.typeText("confirmation", payer)
	p.waitForText("wipe", "To erase it, type")
	p.tapTwice("form button")
	p.waitForText("wiped", "Erased")
	if _, err := os.Stat(filepath.Join(m.directory, "payer")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the wallet directory remains: %v", err)
	}
}
