//go:build e2e

package office_test

import (
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestEndToEndSaleAcceptsOneOfTwoArrivals(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 2, getFastParameters())
	shop, buyer := m.createFundedWallet("shop", 0), m.createFundedWallet("buyer", 1)
	m.startWallet("shop")
	m.startWallet("buyer")
	m.runCommand("wallet sell --wallet shop")
	m.runCommand("wallet pay %s 5 --id first --wallet buyer", shop)
	m.runCommand("wallet pay %s 1 --id second --wallet buyer", shop)
	m.runCommand("wallet balance --wallet shop")
	requireText(t, m.runCommand("wallet status --wallet shop"), "arrival-0: 5.00 XTS", "arrival-1: 1.00 XTS")

	requireText(t, m.runRefusedCommand("wallet close-sale --paid-by %s --wallet shop", buyer), "arrival-0, arrival-1")
	m.runRefusedCommand("wallet close-sale --paid-by arrival-2 --wallet shop")
	m.runRefusedCommand("wallet close-sale --paid-by %s --wallet shop", ledger.FormatAccount(0))
	m.runCommand("wallet close-sale --paid-by arrival-0 --wallet shop")
	m.runRefusedCommand("wallet close-sale --paid-by arrival-1 --wallet shop")
	requireText(t, m.runCommand("wallet status --wallet shop"), "5.00 XTS from "+buyer+". Paid")
}

// A sale gets a code of another shop, a code without a sale, and a direct payment from a further buyer.
func TestEndToEndSalePageMovesMoneyOnlyWhenAsked(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 3, getFastParameters())
	shopAccount, otherAccount := m.createFundedWallet("shop", 0), m.createFundedWallet("other", 1)
	m.createFundedWallet("buyer", 2)
	_, shopURL := m.startWallet("shop")
	m.startWallet("other")
	m.startWallet("buyer")
	shop := startPhone(t, shopURL)
	pasteCode := func(code string) {
		shop.tapTwice("#scan-payment")
		shop.tapTwice("#paste summary")
		shop.typeText("code", code)
		shop.tapTwice("#continue")
		shop.waitForText("other-code", "Not for this sale", "has not sent this code")
	}
	shop.startSale("17")
	pasteCode(m.runCommand("wallet pay %s --wallet buyer", m.runCommand("wallet sell 3 --wallet other")))
	shop.tapTwice("#back-to-sale")
	pasteCode(m.runCommand("wallet pay %s 17 --carry --id typed --wallet buyer", shopAccount))
	shop.tapTwice("#take")
	shop.waitForText("code-without-sale", "Money moved")
	shop.tapTwice("#back-to-sale")
	shop.waitForText("carried-arrival", "Yes, it is this buyer")
	shop.tapTwice(".accept")
	shop.waitForText("carried-accepted", "You accepted it")

	m.runCommand("wallet pay %s 17 --id direct --wallet other", shopAccount)
	m.runCommand("wallet balance --wallet shop")
	shop.waitForText("further-arrival", "Other payments", "You accepted it", "From "+otherAccount)
	shop.tapTwice("#other-arrivals button")
	shop.waitForValue(`!document.querySelector("#other-arrivals") && "accepted"`)
	shop.waitForText("further-accepted", "You accepted it", "From "+otherAccount)
	requireText(t, m.runCommand("wallet balance --wallet buyer"), "983.00 XTS")

	// A buyer has scanned a request, and pays it when the next one is on the screen.
	shop.startSale("4")
	request := shop.waitForValue(`document.querySelector("#code")?.value`)
	shop.startSale("5")
	m.runCommand("wallet pay %s --direct --wallet other", request)
	shop.waitForText("earlier-request", "Do not ask them to pay again", "4.00 XTS", "Not paid yet")
	shop.tapTwice(".unaccepted button")
	shop.waitForText("earlier-request-accepted", "Another sale is paid")

	shop.tapTwice("#home")
	shop.tapTwice("#pay")
	shop.tapTwice("#paste summary")
	shop.typeText("code", m.runCommand("wallet pay %s 2 --carry --wallet buyer", otherAccount))
	shop.tapTwice("#continue")
	shop.waitForText("code-under-pay", "Send this payment?", "Nothing is sent yet")
}
