//go:build e2e

package office_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bilvana/mixledger/internal/ledger"
)

// uploadList opens the review of a file that pays 1 to each account. An empty name leaves that of the file.
func (p *phone) uploadList(m *machine, url, name string, accounts ...uint32) {
	p.t.Helper()
	var file strings.Builder
	file.WriteString("account,amount\n")
	for _, account := range accounts {
		fmt.Fprintf(&file, "%s,1\n", ledger.FormatAccount(account))
	}
	p.submitSteps(chromedp.Navigate(url + "list"))
	p.chooseFile(m.writeFile("list.csv", file.String()))
	p.typeText("name", name)
	p.tapOnce("#next")
}

func TestEndToEndPageCorrectsEachRowOnce(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 5, getFastParameters())
	m.createFundedWallet("payer", 0)
	process, url := m.startWallet("payer --offline")
	p := startPhone(t, url)
	p.uploadList(m, url, "", 4, 1, 2)
	p.tapTwice("#confirm")
	p.tapOnce("#ask-cancel")
	p.tapOnce("#cancel")
	p.waitForText("list-cancelling", "Cancelling")
	m.killCommand(process)
	_, url = m.startWallet("payer")
	p.submitSteps(chromedp.Navigate(url + "payment?key=list"))
	p.waitForText("list-cancelled", "Try the unpaid rows again (3)")

	p.tapTwice(".correct")
	p.typeText("recipient", ledger.FormatAccount(3))
	p.tapTwice("#next")
	p.waitForText("row-review", "Cancelled earlier: 2", "3.00 XTS")
	p.tapOnce(".check")
	p.tapTwice("#confirm")
	p.waitForText("rows-paid", "Paid, and verified by proof", "3.00 XTS", "no longer in the list")

	p.uploadList(m, url, "", 1, 2, 900)
	p.waitForText("name-in-use", "You already have a list named “list”", "Rows to pay now: 1")
	p.tapTwice("#rename")
	p.typeText("name", "week-2")
	p.waitForText("list-form", "Name of this list")
	p.tapTwice("#next")
	p.waitForText("latest-list", "This is a new list", "rows in question: 2")
	p.tapOnce("#new-list")
	p.tapTwice("#confirm")
	p.waitForText("second-week", "Partly paid")
	p.uploadList(m, url, "week-2", 1, 2, 3)
	p.waitForText("second-week-fixed", "Rows to pay now: 1", "To account "+ledger.FormatAccount(3), "may be for the same thing")
	p.tapOnce(".check")
	p.tapTwice("#confirm")
	p.waitForText("second-week-paid", "1 of 3 rows paid now (1.00 XTS)", "2 paid earlier")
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
	p.waitForText("repeat-refused", "no longer do what you saw", "the same payment before")
	p.tapOnce(".check")
	p.tapOnce("#confirm")
	p.waitForText("repeat-paid", "Paid, and verified by proof")
	p.goBack()
	if text := p.waitForText("repeat-back", "already made this payment"); strings.Contains(text, "Nothing was paid") {
		t.Errorf("the page says that nothing was paid:\n%s", text)
	}
}
