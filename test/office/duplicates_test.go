//go:build e2e

package office_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/ledger"
)

func (m *machine) requireBalance(account, expected string) {
	m.t.Helper()
	requireText(m.t, m.runCommand("office account %s --key @auditor", account), "Balance: "+expected+" ")
}

// writeRows writes a payout file from alternating accounts and amounts.
func (m *machine) writeRows(name string, cells ...any) {
	m.writeFile(name, fmt.Sprintf("account,amount\n"+strings.Repeat("%v,%v\n", len(cells)/2), cells...))
}

var knownBlockFlag = regexp.MustCompile(`--known-block \d+-\w+`)

// getKnownBlockFlag returns the flag with which offline approvers acknowledge the current block.
func (m *machine) getKnownBlockFlag() string {
	m.t.Helper()
	output, err := m.buildCommand("office role list --key @auditor").CombinedOutput()
	requireNoError(m.t, err)
	return string(knownBlockFlag.Find(output))
}

// startEmptyWallet runs the wallet of an opening account whose balance is redeemed, like a field worker's.
func (m *machine) startEmptyWallet(name string, number uint32) string {
	account := m.createFundedWallet(name, number)
	m.executeProposal("redeem %s 1000", account)
	m.startWallet(name)
	return account
}

// TestEndToEndNothingIsPaidTwice plays mistakes that could pay twice or too little. Each case has its own accounts.
func TestEndToEndNothingIsPaidTwice(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 6, 26, getFastParameters())
	account := ledger.FormatAccount
	office := network.runCommand("registrar enrol-key %s --key @registrar", network.runCommand("key show @payer"))
	network.executeProposal("issue %s 5000", office)
	runCase := func(name string, test func(*testing.T, *machine)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, &machine{t: t, cluster: network.cluster, directory: t.TempDir()})
		})
	}
	runPayout := func(m *machine, file, name string) {
		m.runCommand("payout run %s --name %s --proposal %[2]s.proposal --key @payer", file, name)
	}
	const approve = "payout approve %s --name %s --payer %s --proposal %s --key @approver-1 --yes"

	runCase("list without its name", func(t *testing.T, m *machine) {
		worker := m.startEmptyWallet("worker", 0)
		m.writeRows("week.csv", account(1), "75.50", account(2), 11)
		m.approvePayout("week.csv", "forgotten", office, worker)
		m.runRefusedCommand("wallet pay-list week.csv --wallet worker") // before the submission
		m.runCommand("office submit forgotten.proposal --key @payer")
		m.writeRows("corrected.csv", account(1), "57.50", account(2), 11)
		m.runCommand(approve, "corrected.csv", "forgotten", worker+","+office, "corrected.proposal")
		description := m.runCommand("office approve corrected.proposal --key @approver-2 --yes")
		m.runCommand("office submit corrected.proposal --key @payer")
		m.runCommand("wallet pay-list corrected.csv --payout forgotten --repeat --wallet worker")
		m.runRefusedCommand("wallet pay-list week.csv --wallet worker") // superseded
		m.requireBalance(account(1), "1057.50")
		m.requireBalance(account(2), "1011.00")
		m.requireBalance(worker, "0.00")
		requireText(t, description, "Funded by:   "+office)
	})
	runCase("payer buys at a row's amount", func(_ *testing.T, m *machine) {
		worker := m.createFundedWallet("worker", 3)
		m.startWallet("worker")
		m.writeRows("week.csv", account(4), 20)
		m.approvePayout("week.csv", "shop", office, worker)
		runPayout(m, "week.csv", "shop")
		m.runCommand("wallet pay %s 20 --wallet worker", account(4))
		m.requireBalance(worker, "980.00")
	})
	runCase("same file under a new name", func(t *testing.T, m *machine) {
		m.writeRows("week.csv", account(5), 50)
		m.approvePayout("week.csv", "2027-w01", office)
		runPayout(m, "week.csv", "2027-w01")
		const paid = "has paid 1 of these 1 rows, last on 20"
		requireText(t, m.runRefusedCommand(approve, "week.csv", "2027-w01-final", office, "final.proposal"), `"2027-w01"`, paid)
		requireText(t, m.approvePayoutWith("--api=", "week.csv", "2027-w1", office), "offline")
		requireText(t, m.runRefusedCommand("payout run week.csv --name 2027-w1 --proposal 2027-w1.proposal --key @payer"), `"2027-w01"`, paid)
		m.requireBalance(account(5), "1050.00")

		m.runCommand(approve+" --repeats 2027-w01", "week.csv", "2027-w02", office, "2027-w02.proposal")
		requireText(t, m.runCommand("office approve 2027-w02.proposal --key @approver-2 --yes --api="), paid)
		runPayout(m, "week.csv", "2027-w02")
		m.requireBalance(account(5), "1100.00")
	})
	runCase("offline week after a correction", func(t *testing.T, m *machine) {
		m.writeRows("first.csv", account(24), 9)
		m.writeRows("both.csv", account(24), 9, account(25), 9)
		m.approvePayout("first.csv", "gained", office)
		requireText(t, m.runRefusedCommand(approve+" --api= --repeats gained", "both.csv", "delayed", office, "delayed.proposal"), "needs --known-block")
		m.runCommand("office submit gained.proposal --key @payer")
		m.approvePayoutWith("--api= --repeats gained "+m.getKnownBlockFlag(), "both.csv", "delayed", office)
		m.runCommand(approve, "both.csv", "gained", office, "correction.proposal")
		m.runCommand("office approve correction.proposal --key @approver-2 --yes")
		m.runCommand("payout run both.csv --name gained --proposal correction.proposal --key @payer")
		refusal := m.runRefusedCommand("office submit delayed.proposal --key @payer")
		requireText(t, refusal, account(25), "Those rows were approved after block", "role list")
		m.approvePayoutWith("--api= --repeats gained "+knownBlockFlag.FindString(refusal), "both.csv", "informed", office)
		runPayout(m, "both.csv", "informed")
		m.requireBalance(account(25), "1018.00")
	})
	runCase("files that share single rows", func(t *testing.T, m *machine) {
		m.writeRows("north.csv", account(20), 9, account(21), 9)
		m.writeRows("east.csv", account(22), 9)
		m.writeRows("south.csv", account(21), 9, account(22), 9, account(23), 9)
		for _, name := range []string{"north", "east", "south"} {
			m.approvePayout(name+".csv", name, office)
		}
		runPayout(m, "north.csv", "north")
		runPayout(m, "east.csv", "east")
		const run = "payout run south.csv --name %s --proposal %[1]s.proposal --key @payer"
		requireText(t, m.runRefusedCommand(run, "south"), `--repeats "east" --repeats "north"`)
		m.approvePayoutWith("--api= --repeats east "+m.getKnownBlockFlag(), "south.csv", "south-offline", office)
		requireText(t, m.runRefusedCommand(run, "south-offline"), `"north"`, "has paid 1 of these 3 rows")
		m.requireBalance(account(21), "1009.00")

		m.approvePayoutWith("--api= --repeats north --repeats east "+m.getKnownBlockFlag(), "south.csv", "both", office)
		runPayout(m, "south.csv", "both")
		m.requireBalance(account(21), "1018.00")
		m.writeRows("corrected.csv", account(21), 9, account(22), 9, account(23), 9, account(20), 9)
		correct := approve + " --api= --correct --replaces both.proposal --repeats north " + m.getKnownBlockFlag()
		m.runCommand(correct, "corrected.csv", "both", office, "corrected.proposal")
		m.runCommand("office approve corrected.proposal --key @approver-2 --yes")
		m.runCommand("payout run corrected.csv --name both --proposal corrected.proposal --key @payer")
		m.requireBalance(account(20), "1018.00")
	})
	runCase("new file under an old name", func(t *testing.T, m *machine) {
		m.writeRows("first.csv", account(6), 30)
		m.writeRows("second.csv", account(6), 30, account(7), 30)
		m.approvePayout("first.csv", "stale", office)
		runPayout(m, "first.csv", "stale")
		requireText(t, m.runRefusedCommand(approve, "second.csv", "stale", office, "second.proposal"), "already paid 1 of these")
		m.runCommand(approve+" --api=", "first.csv", "stale", office, "offline.proposal")
		m.runCommand("office approve offline.proposal --key @approver-2 --yes --api=")
		requireText(t, m.runRefusedCommand("payout run first.csv --name stale --proposal offline.proposal --key @payer"), "choose a new name")
		requireText(t, m.runCommand(approve+" --correct", "second.csv", "stale", office, "second.proposal"), "pays only 1 rows, 30.00")
	})
	runCase("truncated file", func(t *testing.T, m *machine) {
		m.writeRows("week.csv", account(8), 7, account(9), 7, account(10), 7)
		m.writeRows("truncated.csv", account(8), 7)
		m.approvePayout("week.csv", "cut", office)
		requireText(t, m.runRefusedCommand("payout run truncated.csv --name cut --proposal cut.proposal --key @payer"), "2 approved rows, 14.00")
		runPayout(m, "week.csv", "cut")
	})
	runCase("file of a payout that was closed partly paid", func(t *testing.T, m *machine) {
		m.writeRows("week.csv", account(14), 8, account(15), 8, account(16), 8)
		m.writeRows("first.csv", account(14), 8)
		m.writeRows("remainder.csv", account(15), 8, account(16), 8)
		m.approvePayout("week.csv", "ended", office)
		m.runRefusedCommand("payout run first.csv --name ended --proposal ended.proposal --key @payer")
		m.executeProposal("close-payout ended")
		refusal := m.runRefusedCommand(approve, "week.csv", "again", office, "again.proposal")
		requireText(t, refusal, "has paid 1 of these 3 rows")
		m.approvePayout("remainder.csv", "remainder", office)
		runPayout(m, "remainder.csv", "remainder")
		m.requireBalance(account(14), "1008.00")
		m.requireBalance(account(15), "1008.00")
	})
	runCase("equal redemptions", func(t *testing.T, m *machine) {
		const redeem = "office redeem %s 40 --proposal %s --key @approver-1 --yes"
		for _, clerk := range []string{"first", "second"} {
			m.runCommand(redeem, account(11), clerk)
			m.runCommand("office approve %s --key @approver-2 --yes", clerk)
		}
		m.runCommand("office submit first --key @payer")
		requireText(t, m.runRefusedCommand("office submit second --key @payer"), "--repeat")
		requireText(t, m.runRefusedCommand(redeem, account(11), "third"), "an equal redeem executed in block")
		m.requireBalance(account(11), "960.00")
		m.executeProposal("redeem %s 40 --repeat", account(11))
	})
	runCase("hidden row", func(t *testing.T, m *machine) {
		file := excelize.NewFile()
		for index, row := range [][]any{{"account", "amount"}, {account(17), 5}, {account(18), 6}} {
			requireNoError(t, file.SetSheetRow("Sheet1", fmt.Sprint("A", index+1), &row))
		}
		requireNoError(t, file.SetRowVisible("Sheet1", 3, false))
		requireNoError(t, file.SaveAs(filepath.Join(m.directory, "week.xlsx")))
		requireText(t, m.runRefusedCommand(approve, "week.xlsx", "hidden", office, "hidden.proposal"), "row 3: the row is hidden")
	})
	runCase("changed row", func(t *testing.T, m *machine) {
		m.writeRows("week.csv", account(12), 40, account(13), 40)
		m.approvePayout("week.csv", "unchanged", office)
		runPayout(m, "week.csv", "unchanged")
		m.writeRows("raised.csv", account(12), 40, account(13), 400)
		const raised = approve + " --repeats unchanged --rows 2 --total %sXTS"
		requireText(t, m.runRefusedCommand(raised, "raised.csv", "raised", office, "raised.proposal", "80"), "the total differs")
		m.runCommand(raised, "raised.csv", "raised", office, "raised.proposal", "440")
		requireText(t, m.runCommand("office approve raised.proposal --key @approver-2 --yes --api= --rows 2 --total 440XTS"),
			"has paid 1 of these 2 rows", account(13)+", from 40.00 to 400.00")
	})
}
