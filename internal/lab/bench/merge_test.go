package bench

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/host"
	"github.com/bilvana/mixledger/internal/lab/bench/phones"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func preparePlan(t *testing.T) *plan.Plan {
	t.Helper()
	s, err := scenario.Parse([]byte("[validators]\ncount = 3\n[phones]\ncount = 10\n[[phases]]\nduration_s = 5\ntx_per_s = 10"))
	requireNoError(t, err)
	hosts, err := plan.ParseHosts("v1 validators 127.0.0.1\nv2 validators 127.0.0.2\np1 phones\np2 phones")
	requireNoError(t, err)
	p, err := plan.Prepare(t.TempDir(), s, plan.Options{Hosts: hosts})
	requireNoError(t, err)
	return p
}

// writeResults writes the results of a correct run in which each payment is its own transaction.
func writeResults(t *testing.T, p *plan.Plan, start time.Time) (root string) {
	t.Helper()
	load, err := workload.Build(p.Scenario, nil)
	requireNoError(t, err)
	exported := host.Ledger{Height: 1, Balances: slices.Repeat([]uint64{p.Scenario.Phones.InitialBalance}, p.Scenario.Phones.Count)}
	workers := make([]phones.Result, p.WorkerCount)
	for i, payment := range load.Payments {
		output := record.Output{Recipient: payment.Recipient, Amount: payment.Amount, Outcome: record.StatusConfirmed}
		exported.Transactions = append(exported.Transactions, record.Transaction{Height: 1, ID: strconv.Itoa(i), Sender: payment.Sender, Outputs: []record.Output{output}})
		exported.Balances[payment.Sender] -= payment.Amount
		exported.Balances[payment.Recipient] += payment.Amount
		worker := &workers[p.GetWorker(payment.Sender)]
		worker.Outcomes = append(worker.Outcomes, phones.Outcome{TransactionID: strconv.Itoa(i), Final: true, LatencyMs: 9000})
	}
	root = t.TempDir()
	for _, planned := range p.Hosts {
		directory := filepath.Join(root, planned.Name)
		requireNoError(t, os.Mkdir(directory, 0o700))
		result := host.Result{Name: planned.Name, Start: start, ChainID: p.Network.BuildGenesis(start).ID().String()}
		for _, validator := range planned.Validators {
			result.Commits = append(result.Commits, record.Commit{Validator: validator, Height: 1, Hash: "01", SignedStake: 3, TotalStake: 3})
		}
		requireNoError(t, record.WritePartial(filepath.Join(directory, host.ResultFile), result))
		if planned.ExportsLedger {
			requireNoError(t, record.WritePartial(filepath.Join(directory, host.LedgerFile), exported))
		}
		for _, index := range planned.Workers {
			requireNoError(t, record.WritePartial(filepath.Join(directory, phones.FormatResultName(index)), workers[index]))
		}
	}
	return root
}

func TestMergeWithLostHosts(t *testing.T) {
	p := preparePlan(t)
	for _, test := range []struct {
		name         string
		lostPaths    []string
		warningCount int
		expected     []check.Kind
	}{
		{"no loss", nil, 0, nil},
		{"one host of each role", []string{"v1", "p2"}, 2, nil},
		{"every phone host", []string{"p1", "p2"}, 2, []check.Kind{check.KindIncomplete}},
		{"a worker of a surviving host", []string{"p1/" + phones.FormatResultName(0)}, 0, []check.Kind{check.KindIncomplete}},
		{"every ledger", []string{"v1", "v2"}, 2, []check.Kind{check.KindIncomplete, check.KindWrongBalance, check.KindWrongOutcome}},
	} {
		t.Run(test.name, func(t *testing.T) {
			root, output := writeResults(t, p, time.Unix(1_800_000_000, 0)), t.TempDir()
			for _, path := range test.lostPaths {
				requireNoError(t, os.RemoveAll(filepath.Join(root, path)))
			}
			result, err := Merge(p, []string{root}, output)
			requireNoError(t, err)
			if kinds := slices.Sorted(maps.Keys(result.Violations)); !slices.Equal(kinds, test.expected) || len(result.Warnings) != test.warningCount {
				t.Errorf("violations are %v and warnings %q, expected %v and %d warnings", kinds, result.Warnings, test.expected, test.warningCount)
			}
			if test.lostPaths == nil {
				requireNoError(t, CheckDirectory(output))
			}
		})
	}
}

func TestMergeRefusesResultsOfDifferentRuns(t *testing.T) {
	p := preparePlan(t)
	roots := []string{writeResults(t, p, time.Unix(1_800_000_000, 0)), writeResults(t, p, time.Unix(1_800_000_500, 0))}
	if _, err := Merge(p, roots, t.TempDir()); err == nil {
		t.Error("merged the results of two start times")
	}
}
