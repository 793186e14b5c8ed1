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
