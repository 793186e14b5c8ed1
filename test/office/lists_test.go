//go:build e2e

package office_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bilvana/mixledger/internal/ledger"
)

// uploadList opens the review of a file that pays 1 to each account.
func (p *phone) uploadList(m *machine, url string, accounts ...uint32) {
	p.t.Helper()
	var file strings.Builder
	file.WriteString("account,amount\n")
	for _, account := range accounts {
		fmt.Fprintf(&file, "%s,1\n", ledger.FormatAccount(account))
	}
	p.submitSteps(chromedp.Navigate(url + "list"))
	p.chooseFile(m.writeFile("list.csv", file.String()))
	p.tapOnce("main form button")
	p.findCentre("#confirm")
}

func TestEndToEndPageCorrectsEachRowOnce(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 5, getFastParameters())
	m.createFundedWallet("payer", 0)
	process, url := m.startWallet("payer --offline")
	p := startPhone(t, url)
	p.uploadList(m, url, 4, 1, 2)
	p.tapTwice("#confirm")
	p.tapOnce("#ask-cancel")
	p.tapOnce("#cancel")
	p.waitForText("list-cancelling", "Cancelling")
	listURL := p.waitForValue("location.href")
	m.killCommand(process)
	m.startWallet("payer")
	p.submitSteps(chromedp.Navigate(listURL))
	p.waitForText("list-cancelled", "Try the unpaid rows again (3)")

	p.tapTwice(".correct")
	p.typeText("recipient", ledger.FormatAccount(3))
	p.tapTwice("#next")
	p.tapTwice("#confirm")
	p.waitForText("row-paid", "Paid, and verified by proof")
	p.submitSteps(chromedp.Navigate(listURL))
	p.waitForText("row-replaced", "See the later payment for this row", "Try the unpaid rows again (2)")
	p.tapTwice("#retry")
	p.tapTwice("#confirm")
	p.waitForText("rest-paid", "Paid, and verified by proof", "2.00 XTS")

	p.uploadList(m, url, 1, 2, 900)
	p.tapOnce(".check")
	p.tapTwice("#confirm")
	p.waitForText("second-week", "Partly paid")
	p.uploadList(m, url, 1, 2, 3)
	p.waitForText("second-week-fixed", "You have already paid 2 of these 3 accounts")
	p.tapTwice("#correct")
	p.waitForText("second-week-missing", "To account "+ledger.FormatAccount(3))
	p.tapTwice("#confirm")
	p.waitForText("second-week-paid", "Paid, and verified by proof", "1.00 XTS")
	requireText(t, m.runCommand("wallet balance --wallet payer"), "994.00 XTS")
}

func TestEndToEndBackShowsNoErrorAboveAPaidPayment(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 5, getFastParameters())
	m.createFundedWallet("payer", 0)
	_, url := m.startWallet("payer")
	p, shop := startPhone(t, url), ledger.FormatAccount(1)
	p.enterPayment(shop, "5")
	p.findCentre("#confirm")
	m.runCommand("wallet pay %s 5 --wallet payer", shop)
	p.tapOnce("#confirm")
	p.waitForText("repeat-refused", "tick the box first")
	p.tapOnce(".check")
	p.tapOnce("#confirm")
	p.waitForText("repeat-paid", "Paid, and verified by proof")
	p.goBack()
	if text := p.waitForText("repeat-back", "already made this payment"); strings.Contains(text, "tick the box") {
		t.Errorf("the page says that nothing was paid:\n%s", text)
	}
}
