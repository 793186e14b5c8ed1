//go:build e2e

package office_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// enrolWallets answers the invitation from each wallet, handles the requests in bulk with the registrar's verb, and
// returns the account numbers.
func (m *machine) enrolWallets(verb string, names ...string) (accounts []string) {
	m.t.Helper()
	var requests []string
	for _, name := range names {
		requests = append(requests, m.runCommand("wallet request invitation.txt --wallet %s", name))
	}
	m.writeFile("requests.txt", strings.Join(requests, "\n"))
	for index, line := range strings.Split(m.runCommand("registrar %s requests.txt --period period.key --key @registrar --qr-directory grants", verb), "\n") {
		account, grant, _ := strings.Cut(line, " ")
		requireText(m.t, m.runCommand("wallet accept %s --wallet %s", grant, names[index]), account)
		accounts = append(accounts, account)
	}
	return accounts
}

// TestEndToEndWeek follows docs/office.md and docs/wallet.md.
func TestEndToEndWeek(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 6, 3, getFastParameters())

	m.runCommand("registrar start-period --period period.key --key @token-authority")
	m.writeFile("invitation.txt", m.runCommand("registrar invite --period period.key"))
	names := []string{"north", "south", "amal"}
	for _, name := range names {
		m.runCommand("wallet create --wallet %s", name)
	}
	accounts := m.enrolWallets("enrol", names...)
	north, south, amal := accounts[0], accounts[1], accounts[2]
	shop, other, unknown := ledger.FormatAccount(0), ledger.FormatAccount(1), ledger.FormatAccount(5000)
	phrase := m.runCommand("wallet phrase --wallet amal")
	m.startWallet("north")
	m.startWallet("south")
	phone, _ := m.startWallet("amal")

	t.Log("two field workers pay overlapping lists")
	m.executeProposal("issue %s 500", north)
	m.writeFile("all.csv", fmt.Sprintf("account,amount,reference\n%s,100,=A1\n%s,20,b\n%s,30,c\n", amal, shop, other))
	m.writeFile("north.csv", fmt.Sprintf("account,amount\n%s,100\n%s,20\n", amal, shop))
	m.writeFile("south.csv", fmt.Sprintf("account;amount\n%s;30,00\n%s;100,00\n", other, amal))
	m.approvePayout("all.csv", "week-2", north, south)
	m.runCommand("office submit week-2.proposal --key @payer")
	m.runCommand("wallet pay-list north.csv --payout week-2 --wallet north")
	requireText(t, m.runCommand("wallet pay-list south.csv --payout Week-2 --wallet south"), "1 of 2 rows paid", "100.00  Already paid")
	requireText(t, m.runCommand("wallet balance --wallet amal"), "Balance:   100.00 XTS", "100.00 XTS from "+north)

	t.Log("a closed payout pays nobody else, and its export still shows the paid rows")
	m.writeFile("late.csv", fmt.Sprintf("account,amount\n%s,1\n", south))
	const correct = "payout approve %s --name week-2 --correct --payer %s --proposal late.proposal --key @approver-1 --yes"
	requireText(t, m.runRefusedCommand(correct, "late.csv", north), "has been paid")
	m.runCommand(correct, m.writeFile("corrected.csv", fmt.Sprintf("account,amount\n%s,100\n%s,20\n%s,30\n%s,1\n", amal, shop, other, south)), north)
	m.runCommand("office approve late.proposal --key @approver-2 --yes")
	m.runCommand("office submit late.proposal --key @payer")
	m.executeProposal("close-payout week-2")
	requireText(t, m.runRefusedCommand("wallet pay-list late.csv --payout week-2 --wallet north"), ledger.OutcomePayoutClosed.String())
	requireText(t, m.runCommand("payout report corrected.csv --name week-2 --key @payer"), amal+",100.00,,paid,", south+",1.00,,unpaid,payout is closed")

	t.Log("spending, and refusals with their reasons")
	for range 2 {
		requireText(t, m.runCommand("wallet pay %s 12,50 --id bread --wallet amal", shop), "Confirmed")
	}
	m.runCommand("wallet receipt bread bread.receipt --wallet amal")
	requireText(t, m.runCommand("verify bread.receipt"), "Valid receipt", amal, shop, "12.50 XTS")
	receipt, err := os.ReadFile(filepath.Join(m.directory, "bread.receipt"))
	requireNoError(t, err)
	receipt[len(receipt)/2] ^= 1
	requireText(t, m.runRefusedCommand("verify %s", m.writeFile("modified.receipt", string(receipt))), "not valid")
	requireText(t, m.runRefusedCommand("wallet pay 2%s 1 --wallet amal", shop[1:]), "mistyped")
	requireText(t, m.runRefusedCommand("wallet pay %s 1 --wallet amal", unknown), ledger.OutcomeUnknownAccount.String())

	t.Log("a lost phone is restored from its phrase")
	m.killCommand(phone)
	m.runCommand("wallet wipe --yes --wallet amal")
	m.runWithInput(phrase, "wallet restore --wallet restored")
	m.enrolWallets("renew", "restored")
	m.startWallet("restored")
	m.runCommand("wallet pay %s 7.50 --wallet restored", shop)

	t.Log("a seized phone is frozen with a payment in flight, and its account moves to a new key")
	m.runCommand("wallet pay %s 5 --wait 0 --wallet restored", other)
	m.runCommand("office freeze %s --key @registrar", amal)
	requireText(t, m.runRefusedCommand("wallet pay %s 1 --wallet restored", shop), ledger.OutcomeSenderFrozen.String())
	requireText(t, m.runRefusedCommand("wallet pay %s 1 --wallet north", amal), ledger.OutcomeRecipientFrozen.String())
	m.runCommand("wallet create --wallet new")
	m.executeProposal("replace-key %s %s", amal, m.runCommand("wallet request invitation.txt --wallet new"))
	m.runCommand("office unfreeze %s --key @registrar", amal)
	if moved := m.enrolWallets("renew", "new"); moved[0] != amal {
		t.Fatalf("the new phone has account %s, expected %s", moved[0], amal)
	}
	requireText(t, m.runRefusedCommand("wallet pay %s 9 --wait 8s --wallet restored", shop), "do not pay again or in cash")
	m.startWallet("new")
	m.runCommand("wallet pay %s 10 --wallet new", shop)

	t.Log("reconciliation")
	m.executeProposal("redeem %s 350", north)
	requireText(t, m.runRefusedCommand("export chain chain.export --key @registrar"), "does not permit")
	m.runCommand("export chain chain.export --key @auditor")
	requireText(t, m.runCommand("export supply --chain chain.export"), ",XTS,3000.00,500.00,350.00,3150.00")
	requireText(t, m.runCommand("export payout all.csv --name week-2 --chain chain.export"), amal+",100.00,'=A1,paid,", other+",30.00,c,paid,")
	history := m.runCommand("export account %s --chain chain.export", amal)
	expectedBalance := "70.00 XTS"
	if strings.Contains(history, ",5.00,confirmed") { // The payment in flight raced the freeze.
		expectedBalance = "65.00 XTS"
	}
	if strings.Count(history, ",5.00,") != 1 || strings.Count(history, ",12.50,") != 1 || strings.Contains(history, ",9.00,") {
		t.Errorf("expected 5.00 and 12.50 once each, and nothing from the replaced key:\n%s", history)
	}
	requireText(t, m.runCommand("wallet balance --wallet new"), "Balance:   "+expectedBalance)
}
