//go:build e2e

package office_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// carryBalance has the shop carry a balance code of an offline wallet.
func (m *machine) carryBalance(walletName string) {
	m.t.Helper()
	answer := m.runCommand("wallet scan %s --wallet shop", m.runCommand("wallet balance --carry --wallet %s", walletName))
	m.runCommand("wallet scan %s --wallet %s", answer, walletName)
}

// signSale returns the buyer's code for a new sale of the shop.
func (m *machine) signSale(walletName string, amount int) string {
	m.t.Helper()
	return m.runCommand("wallet pay %s --wallet %s", m.runCommand("wallet sell %d --wallet shop", amount), walletName)
}

// startShop returns a network with the running wallet "shop" and the stopped wallet "buyer", which has 50.00.
func startShop(t *testing.T) *machine {
	m := startNetwork(t, 3, 1, getFastParameters())
	m.createFundedWallet("shop", 0)
	m.executeProposal("issue %s 50", m.enrolNewWallet("buyer"))
	m.startWallet("shop")
	return m
}

func TestEndToEndCopiedWalletPaysOffline(t *testing.T) {
	t.Parallel()
	m := startShop(t)
	requireNoError(t, os.CopyFS(filepath.Join(m.directory, "copy"), os.DirFS(filepath.Join(m.directory, "buyer"))))
	m.startWallet("copy --offline")
	m.carryBalance("copy")
	receipt := m.runCommand("wallet collect %s --wallet shop", m.signSale("copy", 1))
	requireText(t, m.runCommand("wallet scan %s --wallet copy", receipt), "Confirmed")
	requireText(t, m.runCommand("wallet status --wallet copy"), "Balance:   49.00 XTS", "Data used: 0 kB")
}

func TestEndToEndPaidCodesDoNotStaySigned(t *testing.T) {
	t.Parallel()
	m := startShop(t)
	m.startWallet("buyer --offline")
	m.carryBalance("buyer")
	m.signSale("buyer", 1) // No seller scans this one.
	for amount := 1; amount <= 6; amount++ {
		m.runCommand("wallet collect %s --wallet shop", m.signSale("buyer", amount))
	}
	for range 3 {
		m.carryBalance("buyer")
	}
	status := m.runCommand("wallet status --wallet buyer")
	if strings.Count(status, ". Signed.") != 1 || strings.Count(status, ". Confirmed.") != 6 {
		t.Errorf("expected 1 signed and 6 confirmed payments:\n%s", status)
	}
}

func TestEndToEndWalletListsRedemptionsAndReversals(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 2, getFastParameters())
	shop, payer := m.createFundedWallet("shop", 0), m.createFundedWallet("payer", 1)
	m.startWallet("shop")
	m.startWallet("payer")
	m.writeFile("week.csv", "account,amount\n"+shop+",21.37\n")
	m.approvePayout("week.csv", "week", payer)
	m.runCommand("office submit week.proposal --key @approver-1")
	m.runCommand("wallet pay-list week.csv --payout week --wallet payer")
	m.executeProposal("reverse-payout week %s", shop)
	m.executeProposal("redeem %s 43.21", shop)
	requireText(t, m.runCommand("wallet balance --wallet shop"),
		"Balance:   956.79 XTS", "Received:  21.37 XTS", "Reversed:  21.37 XTS", "Redeemed:  43.21 XTS")
}
