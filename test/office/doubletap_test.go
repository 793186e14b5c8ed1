//go:build e2e

package office_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/bilvana/mixledger/internal/ledger"
)

// tapTwiceAtEachHeight double-taps a button at heights from its top to its bottom, since the next page may have a
// control under only part of it. It calls openPage before each double tap, and check after it.
func (p *phone) tapTwiceAtEachHeight(selector string, openPage, check func()) {
	p.t.Helper()
	for index, offset := range []float64{-20, 0, 20} {
		openPage()
		x, y := p.aimAt(selector)
		p.tapAt(x, y+offset, doubleTapGaps[index])
		p.tapAt(x, y+offset, readingTime)
		check()
	}
}

func TestEndToEndDoubleTapDoesWhatOneTapDoes(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 5, getFastParameters())
	m.createFundedWallet("payer", 0)
	_, url := m.startWallet("payer")
	p, shop := startPhone(t, url), ledger.FormatAccount(1)
	m.runCommand("wallet pay %s 600 --wallet payer", shop)
	// The repeat exceeds the balance. On the page of version 0.1.0 that second warning moves Confirm under the finger.
	enterRepeat := func() {
		p.submitSteps(chromedp.Navigate(url + "pay"))
		p.typeText("recipient", shop)
		p.typeText("amount", "600")
	}
	p.tapTwiceAtEachHeight("main form button", enterRepeat, func() {
		if p.waitForValue(`String(!!document.querySelector("#confirm"))`) != "true" {
			t.Errorf("a double tap left the review of a repeated payment:\n%s", p.waitForValue("document.body.innerText"))
		}
	})

	// Without one of its three validators the chain has no quorum, so each list stays open.
	requireNoError(t, m.cluster.Validators[2].SetPaused(true))
	var listCount uint32
	reviewList := func() {
		listCount++
		p.submitSteps(chromedp.Navigate(url + "list"))
		first, second := ledger.FormatAccount(2*listCount), ledger.FormatAccount(2*listCount+1)
		p.chooseFile(m.writeFile("list.csv", fmt.Sprintf("account,amount\n%s,1\n%s,1\n", first, second)))
		p.typeText("name", fmt.Sprint("list-", listCount))
		p.tapOnce("main form button")
		p.findCentre("#confirm")
	}
	p.tapTwiceAtEachHeight("#confirm", reviewList, func() {
		p.waitForValue(`location.pathname.endsWith("/payment") && "open"`)
		if status := m.runCommand("wallet status --wallet payer"); strings.Contains(status, "Cancel") {
			t.Errorf("a double tap cancelled a list:\n%s", status)
		}
	})
}
