//go:build e2e

package office_test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// TestEndToEndOfficeMistakes makes ordinary mistakes with the commands that every release has.
func TestEndToEndOfficeMistakes(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 6, 8, getFastParameters())
	account := ledger.FormatAccount
	runCase := func(name string, test func(*testing.T, *machine)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, &machine{t: t, cluster: network.cluster, directory: t.TempDir()})
		})
	}
	startPeriod := func(m *machine, names ...string) (requests []string) {
		m.runCommand("registrar start-period --period period.key --key @token-authority")
		m.writeFile("invitation.txt", m.runCommand("registrar invite --period period.key"))
		for _, name := range names {
			m.runCommand("wallet create --wallet %s", name)
			requests = append(requests, m.runCommand("wallet request invitation.txt --wallet %s", name))
		}
		return requests
	}

	runCase("correction", func(t *testing.T, m *machine) {
		kept, removed := m.createFundedWallet("kept", 0), m.createFundedWallet("removed", 1)
		m.startWallet("kept")
		m.startWallet("removed")
		m.writeFile("first.csv", fmt.Sprintf("account,amount\n%s,90\n%s,5\n", account(4), account(5)))
		m.writeFile("second.csv", fmt.Sprintf("account,amount\n%s,9\n", account(4)))
		m.approvePayout("first.csv", "corrected", kept, removed)
		m.runCommand("office submit corrected.proposal --key @payer")
		m.runCommand("payout approve second.csv --name corrected --payer %s --proposal second.proposal --key @approver-1 --yes", kept)
		description := m.runCommand("office approve second.proposal --key @approver-2 --yes")
		m.runCommand("office submit second.proposal --key @payer")
		requireText(t, description, "payer "+removed, "from 90.00 to 9.00", account(5)+", 5.00")
		requireText(t, m.runRefusedCommand("wallet pay-list first.csv --payout corrected --wallet removed"), ledger.OutcomeNotPayer.String())
		m.runCommand("wallet pay-list second.csv --payout corrected --wallet kept")
	})
	runCase("retired key", func(t *testing.T, m *machine) {
		requests := startPeriod(m, "lost", "new")
		enrol := "registrar enrol " + requests[0] + " --period period.key --key @registrar"
		number, _, _ := strings.Cut(m.runCommand("%s", enrol), " ")
		m.executeProposal("replace-key %s %s", number, requests[1])
		if output := m.runRefusedCommand("%s", enrol); strings.Contains(output, "GRANT1:") || !strings.Contains(output, "was replaced") {
			t.Errorf("the retired key got:\n%s", output)
		}
	})
	runCase("request lines", func(t *testing.T, m *machine) {
		requests := startPeriod(m, "a", "b")
		m.writeFile("plain.txt", requests[0]+"\n\n"+requests[1]+"\n")
		lines := strings.Split(m.runCommand("registrar enrol plain.txt --period period.key --key @registrar"), "\n")
		if len(lines) != 3 || lines[1] != "" {
			t.Fatalf("output is %q, expected a blank second line", lines)
		}
		m.writeFile("households.csv", "household,code\nB,"+requests[1]+"\nA,"+requests[0]+"\n")
		records := parseReport(t, m.runCommand("registrar enrol households.csv --period period.key --key @registrar"))
		requireText(t, lines[2], records[0][2]+" ")
		requireText(t, m.runCommand("wallet accept %s --wallet b", records[0][3]), records[0][2])
	})
	runCase("misspelt payout name", func(t *testing.T, m *machine) {
		m.writeFile("rows.csv", fmt.Sprintf("account,amount\n%s,77\n%s,1\n", account(5), account(9000)))
		m.approvePayout("rows.csv", "2027-w02", account(5))
		requireText(t, m.runRefusedCommand("office submit 2027-w02.proposal --key @payer"), "took effect", account(9000)+": unknown account")
		for name, expected := range map[string]string{"2027-w2": `the payout "2027-w02"`, "": "payout name is"} {
			requireText(t, m.runRefusedCommand("payout approve rows.csv --name=%s --payer %s --proposal again --key @approver-1 --yes", name, account(5)), expected)
		}
	})
	runCase("unknown payout", func(t *testing.T, m *machine) {
		m.runCommand("office close-payout mistyped --proposal close.proposal --key @approver-1 --yes")
		m.runCommand("office approve close.proposal --key @approver-2 --yes")
		requireText(t, m.runRefusedCommand("office submit close.proposal --key @payer"), "no payout with this name")
	})
	runCase("registrar's report", func(t *testing.T, m *machine) {
		m.writeFile("rows.csv", fmt.Sprintf("account,amount\n%s,78\n", account(5)))
		m.approvePayout("rows.csv", "private", account(4))
		m.runCommand("office submit private.proposal --key @registrar")
		requireText(t, m.runRefusedCommand("payout report rows.csv --name private --key @registrar"), "does not permit")
	})
	runCase("idle connections", func(t *testing.T, m *machine) {
		address := m.cluster.Validators[5].APIAddress
		for range 600 {
			connection, err := net.Dial("tcp", address)
			requireNoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
		requireText(t, m.runCommand("office account %s --key @registrar --api %s", account(0), address), "Frozen:  false")
	})
}
