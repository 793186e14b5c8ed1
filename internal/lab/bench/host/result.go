package host

import (
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// The files that a host writes for the merge, beside its workers' results.
const (
	ResultFile = "host.gob.gz"
	LedgerFile = "ledger.gob.gz"
)

// Result is what a host recorded of its validators.
type Result struct {
	Name  string
	Start time.Time
	// ChainID tells the results of different runs of one plan apart.
	ChainID      string
	Commits      []record.Commit
	Samples      []record.Sample
	Observations []record.Observation
	Activities   []record.Activity
	// Counters holds totals over the host's validators and phones, from the start of the load.
	Counters map[string]uint64
	// Resumed is set if the host was started again during the run, which loses its phones.
	Resumed bool
	// Warnings do not fail the run. Failures are reasons why the record is incomplete, and do.
	Warnings, Failures []string
}

// Ledger is the chain as read from one validator's disk.
type Ledger struct {
	Height uint64
	// Transactions have the ProposedMs that their slot implies; the merge substitutes observed times.
	Transactions []record.Transaction
	Balances     []uint64
	Blocks       []record.Block

	// If the plan asks for digests, the fields below replace Transactions and Balances.
	TransactionCount int
	Digests          []check.Digest // by worker
	Violations       check.Report
}

// RemoveResults removes the files that a host and its workers wrote for the merge.
func RemoveResults(directory string) error {
	return record.RemoveMatches(directory, ResultFile, LedgerFile, "phones-*.gob.gz")
}
