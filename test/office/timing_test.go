//go:build e2e

package office_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

var timedRowCount = flag.Int("rows", 0, "accounts and payout rows of TestCommandTimes")

// TestCommandTimes prints the figures of docs/office.md.
func TestCommandTimes(t *testing.T) {
	rowCount := *timedRowCount
	if rowCount == 0 {
		t.Skip("pass -rows")
	}
	m := startNetwork(t, 3, rowCount, nil)
	timeCommand := func(format string, arguments ...any) string {
		commandLine, start := fmt.Sprintf(format, arguments...), time.Now()
		command := m.buildCommand(commandLine)
		var diagnostics strings.Builder
		command.Stderr = &diagnostics
		output, err := command.Output()
		if err != nil {
			t.Fatalf("%s: %v\n%s", commandLine, err, &diagnostics)
		}
		t.Logf("%6.2f s wall %6.2f s CPU  %.90s", time.Since(start).Seconds(), (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), commandLine)
		return strings.TrimSpace(string(output))
	}
	execute := func(name, format string, arguments ...any) {
		timeCommand("%s --proposal %s --key @approver-1 --yes", fmt.Sprintf(format, arguments...), name)
		timeCommand("office approve %s --key @approver-2 --yes", name)
		timeCommand("office submit %s --key @payer", name)
	}
	order := rand.New(rand.NewPCG(1, 2)).Perm(rowCount)
	m.writeFile("wrong.csv", formatPayoutFile("account,amount,reference\n", "%s,1%d.%02d,R%d\n", order))
	m.writeFile("rows.csv", formatPayoutFile("account,amount,reference\n", "%s,%d.%02d,R%d\n", order))
	payer, recipient := timeCommand("registrar enrol-key %s --key @registrar", m.runCommand("key show @payer")), ledger.FormatAccount(7)
	execute("roles", "office role add auditor %s", timeCommand("key create auditor.key"))
	timeCommand("office role list --key auditor.key")
	timeCommand("office account %s --key @auditor", recipient)
	execute("issue", "office issue %s %d", payer, 300*rowCount)
	execute("first", "payout approve wrong.csv --name week --payer %s", payer)
	execute("correction", "payout approve rows.csv --name week --payer %s", payer)
	timeCommand("payout diff correction")
	requireText(t, timeCommand("payout run rows.csv --name week --key @payer"), fmt.Sprint(rowCount, " rows"))
	requireText(t, timeCommand("payout run rows.csv --name week --key @payer"), "already paid")
	timeCommand("payout approve rows.csv --name next --repeats week --payer %s --proposal next --key @approver-1 --yes", payer)
	timeCommand("payout report rows.csv --name week --key @payer")
	execute("reversal", "office reverse-payout week %s", recipient)
	execute("redemption", "office redeem %s 1", payer)
	execute("closure", "office close-payout week")
	timeCommand("export chain chain --key @auditor")
	timeCommand("export chain chain --key @auditor")
	for _, report := range []string{
		"supply", "payouts", "balances", "balances --last-height 1", "balances --out balances.xlsx", "account " + recipient, "account " + payer,
		"payout rows.csv --name week", "payout rows.csv --name week --out rows.xlsx",
	} {
		if !strings.HasSuffix(report, ".xlsx") || rowCount < 1_000_000 { // A worksheet has 1,048,576 rows.
			timeCommand("export %s --chain chain", report)
		}
	}
	requireNoError(t, os.RemoveAll(filepath.Join(m.directory, "chain.cache")))
	t.Log("without the cache:")
	timeCommand("export supply --chain chain")
	timeCommand("verify chain")
}

// TestEnrolmentTime prints the time to enrol -rows phones from a file with a household column.
func TestEnrolmentTime(t *testing.T) {
	if *timedRowCount == 0 {
		t.Skip("pass -rows")
	}
	m := startNetwork(t, 3, 1, nil)
	m.runCommand("registrar start-period --period period.key --key @token-authority")
	certificate, decodeError := enrolment.DecodeInvitation(m.runCommand("registrar invite --period period.key"))
	request, requestError := token.NewRequest(m.cluster.Genesis.Roles.TokenAuthority, certificate, [32]byte{1}, [32]byte{2})
	requireNoError(t, errors.Join(decodeError, requestError))
	var text strings.Builder
	for index := range *timedRowCount {
		fmt.Fprintf(&text, "H%d,%s\n", index, enrolment.EncodeRequest(apitest.DeriveKey(index), enrolment.ComputePeriodID(certificate), request.Blinded()))
	}
	m.writeFile("requests.csv", "household,code\n"+text.String())
	start := time.Now()
	if records := parseReport(t, m.runCommand("registrar enrol requests.csv --period period.key --key @registrar")); len(records) != *timedRowCount {
		t.Fatalf("output has %d rows, expected %d", len(records), *timedRowCount)
	}
	t.Logf("%.1f s wall", time.Since(start).Seconds())
}
