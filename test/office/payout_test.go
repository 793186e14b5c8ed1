//go:build e2e

package office_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/reconcile"
)

const (
	recipientCount = 60_000
	payoutTarget   = 60 * time.Second
)

func getRowAmount(account int) uint64 { return 100 + uint64(account*7919%10_000) }

// formatPayoutFile lists every recipient in the given order. rowFormat takes the account, the whole and the
// fractional part of the amount, and the recipient's index.
func formatPayoutFile(header, rowFormat string, order []int) string {
	var text strings.Builder
	text.WriteString(header)
	for _, account := range order {
		value := getRowAmount(account)
		fmt.Fprintf(&text, rowFormat, ledger.FormatAccount(uint32(account)), value/100, value%100, account)
	}
	return text.String()
}

// waitForPendingTransactions returns once a validator whose API the office uses holds unexecuted transactions.
func (m *machine) waitForPendingTransactions() {
	for deadline, ticks := time.Now().Add(stepTimeout), time.Tick(20*time.Millisecond); time.Now().Before(deadline); <-ticks {
		for _, validator := range m.cluster.Validators[:3] {
			if status, _, err := validator.FetchStatus(m.t.Context()); err == nil && status.Replica.PoolSize > 0 {
				return
			}
		}
	}
	m.t.Fatal("no transaction reached a validator's pool")
}

// TestEndToEndPayoutPaysExactlyOnce uses the default parameters. It runs one payout undisturbed, and a second through the
// death of the paying process and of a quarter of the exit layer.
func TestEndToEndPayoutPaysExactlyOnce(t *testing.T) {
	t.Parallel()
	office := startNetwork(t, 12, recipientCount, nil)
	random := rand.New(rand.NewPCG(1, 2))
	office.writeFile("rows.csv", formatPayoutFile("account,amount,reference\n", "%s,%d.%02d,R%d\n", random.Perm(recipientCount)))
	var total uint64
	for account := range recipientCount {
		total += getRowAmount(account)
	}
	payer := office.runCommand("registrar enrol-key %s --key @registrar", office.runCommand("key show @payer"))
	office.executeProposal("issue %s %d.%02d", payer, 2*total/100, 2*total%100)
	office.approvePayout("rows.csv", "undisturbed", payer)

	start := time.Now()
	requireText(t, office.runCommand("payout run rows.csv --name undisturbed --proposal undisturbed.proposal --key @payer"), "60000 rows")
	elapsed := time.Since(start)
	if t.Logf("60,000 rows were approved on the ledger, paid and proven in %v", elapsed); elapsed > payoutTarget {
		t.Errorf("the payout took more than %v", payoutTarget)
	}

	office.approvePayoutWith("--repeats undisturbed", "rows.csv", "disturbed", payer)
	// The process dies with a third of the rows proven and a third pending in a validator's pool.
	interrupted, _ := office.startUntilLine("payout run rows.csv --name disturbed --proposal disturbed.proposal --rows-per-block 20000 --key @payer", "Paying: 20000 of")
	office.waitForPendingTransactions()
	office.killCommand(interrupted)
	// One of the four exits; it is also one of the three validators whose API the office uses.
	if victim := office.cluster.Validators[2]; victim.Layer == chain.LayerExit {
		victim.Kill()
	} else {
		t.Fatalf("validator 2 is in layer %d", victim.Layer)
	}

	fresh := &machine{t: t, cluster: office.cluster, directory: t.TempDir()}
	fresh.writeFile("sorted.csv", formatPayoutFile("\ufeffWeek 2\r\nReference;Account;Amount\r\n", "R%[4]d;%[1]s;%[2]d,%02[3]d\r\n", random.Perm(recipientCount)))
	output := fresh.runCommand("payout run sorted.csv --name disturbed --key @payer --api %s,%s", office.cluster.Validators[2].APIAddress, office.cluster.Validators[4].APIAddress)
	t.Logf("second run:\n%s", output)
	requireText(t, "\n"+output, "\npaid:", "\nalready paid:")

	fresh.runCommand("export chain chain.export --key @auditor")
	requireText(t, fresh.runCommand("verify chain.export"), "Valid chain")
	records := parseReport(t, fresh.runCommand("export payout sorted.csv --name disturbed --chain chain.export"))
	if len(records) != recipientCount {
		t.Fatalf("the export has %d rows, expected %d", len(records), recipientCount)
	}
	export, err := os.ReadFile(filepath.Join(fresh.directory, "chain.export"))
	requireNoError(t, err)
	final, err := (&reconcile.Replay{Genesis: office.cluster.Genesis}).Run(t.Context(), bytes.NewReader(export))
	requireNoError(t, err)
	for _, record := range records {
		number, err := ledger.ParseAccount(record[1])
		requireNoError(t, err)
		account, _ := final.State.GetAccount(number)
		if expected := openingBalance + 2*getRowAmount(int(number)); account.Balance != expected || account.Received.Count != 2 || record[3] != fmt.Sprint("R", number) || record[4] != "paid" {
			t.Fatalf("row %q: balance %d after %d payments, expected %d after one from each payout", record, account.Balance, account.Received.Count, expected)
		}
	}
}
