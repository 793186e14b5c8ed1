//go:build e2e

package office_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// TestEndToEndStaffChange replaces every role key and then works with the new ones only.
func TestEndToEndStaffChange(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 6, 2, getFastParameters())
	shop := ledger.FormatAccount(0)
	m.runCommand("registrar start-period --period old-period.key --key @token-authority")
	m.runCommand("office freeze %s --key @approver-1", shop)
	requireText(t, m.runRefusedCommand("office unfreeze %s --key @registrar", shop), ledger.OutcomeApproverNeeded.String())
	m.runCommand("office issue %s 1 --valid-for 20s --proposal late.proposal --key @approver-1 --yes", shop)
	m.runCommand("office approve late.proposal --key @approver-2 --yes")
	expiry := time.Now().Add(20 * time.Second)
	for _, role := range []string{"registrar", "auditor", "payer", "token-authority"} {
		m.executeProposal("role replace %s %s %s", role, m.runCommand("key show @%s", role), m.runCommand("key create %s.key", role))
	}
	m.executeProposal("role add approver %s", m.runCommand("key create approver.key"))
	// Each freeze takes a block, and the ledger's time is that of the third block before.
	for lateCount := 0; lateCount < 5; {
		if m.runCommand("office freeze %s --key registrar.key", shop); time.Now().After(expiry) {
			lateCount++
		}
	}
	requireText(t, m.runRefusedCommand("office submit late.proposal --key payer.key"), "expired")
	m.executeProposal("role revoke approver %s", m.runCommand("key show @approver-2"))
	for _, role := range []string{"registrar", "auditor", "payer", "approver-2"} {
		requireText(t, m.runRefusedCommand("office role list --key @%s", role), "has no role")
	}
	requireText(t, m.runCommand("office role list --key auditor.key"), "token-authority "+m.runCommand("key show token-authority.key"))
	requireText(t, m.runRefusedCommand("office role revoke approver %s --proposal last.proposal --key approver.key --yes", m.runCommand("key show approver.key")), "fewer than two")
	m.runCommand("office unfreeze %s --key approver.key", shop)

	t.Log("a phone enrols under the new token authority")
	m.runCommand("registrar start-period --period period.key --key token-authority.key")
	m.writeFile("invitation.txt", m.runCommand("registrar invite --period period.key --qr invitation.png"))
	m.runCommand("wallet create --wallet amal")
	m.writeFile("old.txt", m.runCommand("wallet request %s --wallet amal", m.runCommand("registrar invite --period old-period.key")))
	requireText(t, m.runRefusedCommand("registrar enrol old.txt --period old-period.key --key registrar.key"), "start a new period")
	m.writeFile("request.txt", m.runCommand("wallet request invitation.txt --wallet amal"))
	grant := m.runCommand("registrar enrol request.txt --period period.key --key registrar.key")
	amal, _, _ := strings.Cut(grant, " ")
	m.runCommand("wallet accept %s --wallet amal", m.writeFile("grant.txt", grant))
	m.startWallet("amal")

	t.Log("a wrong amount is paid, reversed, corrected and paid again")
	office := m.runCommand("registrar enrol-key %s --key registrar.key", m.runCommand("key show payer.key"))
	execute := func(name, format string, arguments ...any) {
		m.runCommand("%s --proposal %s --key approver.key --yes", fmt.Sprintf(format, arguments...), name)
		m.runCommand("office approve %s --key @approver-1 --yes --api=", name) // offline
		requireText(t, m.runCommand("office submit %s --key payer.key", name), "Executed in block")
	}
	m.writeFile("wrong.csv", "account,amount,reference\n"+amal+",90.00,007\n")
	m.writeFile("right.csv", "account,amount,reference\n"+amal+",9.00,007\n")
	execute("issue.proposal", "office issue %s 100", office)
	execute("wrong.proposal", "payout approve wrong.csv --name 2027-02 --payer %s", office)
	m.runCommand("payout run wrong.csv --name 2027-02 --key payer.key")
	execute("reverse.proposal", "office reverse-payout 2027-02 %s", amal)
	requireText(t, m.runRefusedCommand("payout run wrong.csv --name 2027-02 --key payer.key"), "reversed:")
	execute("right.proposal", "payout approve right.csv --name 2027-02 --payer %s --replaces wrong.proposal", office)
	requireText(t, m.runCommand("payout diff right.proposal"), amal+",90.00,9.00")
	for _, status := range []string{"paid:", "already paid:"} {
		requireText(t, m.runCommand("payout run right.csv --name 2027-02 --key payer.key --report run.xlsx"), status)
	}
	m.runCommand("wallet pay %s 2 --wallet amal", shop)

	m.runCommand("export chain chain.export --key auditor.key")
	requireText(t, m.runCommand("verify chain.export"), "Valid chain")
	approver, yesterday := m.runCommand("key show approver.key"), time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)
	var history []string
	for _, record := range parseReport(t, m.runCommand("export account %s --chain chain.export --from %s", amal, yesterday)) {
		history = append(history, fmt.Sprint(record[2], " ", record[9], " ", record[10], " ", strings.Contains(record[11], approver)))
	}
	requireText(t, strings.Join(history, ";")+".", "payout 90.00 2027-02 true;reverse-payout 0.00 2027-02 true;payout 9.00 2027-02 true;payment 7.00  false.")
	if output := m.runCommand("export account %s --chain chain.export", office); strings.Contains(output, "rejected") {
		t.Errorf("a repeated run left rejected rows:\n%s", output)
	}
	requireText(t, m.runCommand("export payouts --chain chain.export"), "2027-02,", ",1,9.00,1,9.00,1,90.00,"+office)
	requireText(t, m.runCommand("export payout right.csv --name 2027-02 --chain chain.export"), ",9.00,007,paid,", ",90.00,,reversed,")
	requireText(t, m.runCommand("export balances --chain chain.export"), shop+",1002.00", office+",91.00")
	if records := parseReport(t, m.runCommand("export balances --chain chain.export --last-height 1")); len(records) != 2 || records[0][1] != "1000.00" {
		t.Errorf("balances after block 1 are %q", records)
	}
}
