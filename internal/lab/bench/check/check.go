// Package check verifies a benchmark record against the system's promises. It reads only the record
// and shares no code with the ledger, so that one bug cannot hide in both.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// Kind classifies a violation.
type Kind string

// The kinds of violation.
const (
	KindFork         Kind = "fork"
	KindNoQuorum     Kind = "no_quorum"
	KindDuplicate    Kind = "duplicate"
	KindWrongOutcome Kind = "wrong_outcome"
	KindWrongBalance Kind = "wrong_balance"
	KindNoOutcome    Kind = "no_outcome"
	// KindIncomplete means that a part of the record is missing, so a promise cannot be checked.
	KindIncomplete Kind = "incomplete_record"
)

const maxExamples = 5

// Finding counts the violations of one kind and describes the first few.
type Finding struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Report holds the violations by kind. An empty report is a pass.
type Report map[Kind]Finding

// Addf records one violation.
func (r Report) Addf(kind Kind, format string, arguments ...any) {
	finding := r[kind]
	finding.Count++
	if len(finding.Examples) < maxExamples {
		finding.Examples = append(finding.Examples, fmt.Sprintf(format, arguments...))
	}
	r[kind] = finding
}

// AddReport records the violations of other.
func (r Report) AddReport(other Report) {
	for kind, finding := range other {
		examples := slices.Concat(r[kind].Examples, finding.Examples)
		r[kind] = Finding{r[kind].Count + finding.Count, examples[:min(len(examples), maxExamples)]}
	}
}

// Err returns nil for an empty report, and otherwise an error that lists the violations.
func (r Report) Err() error {
	if len(r) == 0 {
		return nil
	}
	var text strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(r)) {
		fmt.Fprintf(&text, "\n  %s: %d\n    %s", kind, r[kind].Count, strings.Join(r[kind].Examples, "\n    "))
	}
	return fmt.Errorf("the record failed its check:%s", text.String())
}

// Expectations is what the checker needs to know of the scenario.
type Expectations struct {
	AccountCount   int
	InitialBalance uint64
	// IsSenderLost, if not nil, reports senders whose payments were lost with their host.
	IsSenderLost func(sender uint32) bool
}

// VerifyRecord runs every check.
func VerifyRecord(r *record.Record, expected Expectations) Report {
	report := Report{}
	report.VerifyCommits(r.Commits, r.Ledger)
	report.VerifyLedger(r.Ledger, r.Balances, expected)
	report.VerifyCompletion(r.Payments)
	report.VerifyOutcomes(r.Payments, r.Ledger, expected)
	return report
}

// VerifyCommits checks that each height has one block, that each certificate has more than
// two-thirds of the stake, and that each transaction of the ledger is at a certified height.
func (r Report) VerifyCommits(commits []record.Commit, ledger []record.Transaction) {
	firstCommits := map[uint64]record.Commit{}
	for _, commit := range commits {
		if 3*commit.SignedStake <= 2*commit.TotalStake || commit.SignedStake > commit.TotalStake {
			r.Addf(KindNoQuorum, "validator %d, height %d: valid signatures of stake %d of %d",
				commit.Validator, commit.Height, commit.SignedStake, commit.TotalStake)
		}
		if first, found := firstCommits[commit.Height]; !found {
			firstCommits[commit.Height] = commit
		} else if first.Hash != commit.Hash {
			r.Addf(KindFork, "height %d: validator %d has %s, validator %d has %s",
				commit.Height, first.Validator, first.Hash, commit.Validator, commit.Hash)
		}
	}
	for _, transaction := range ledger {
		if _, found := firstCommits[transaction.Height]; !found {
			r.Addf(KindNoQuorum, "transaction %s is at height %d, which has no certificate", transaction.ID, transaction.Height)
		}
	}
}

// VerifyLedger checks that no transaction executed twice, and re-executes the ledger: an output is
// rejected exactly if it exceeds the sender's balance, and the result must equal finalBalances.
func (r Report) VerifyLedger(ledger []record.Transaction, finalBalances []uint64, expected Expectations) {
	balances := slices.Repeat([]uint64{expected.InitialBalance}, expected.AccountCount)
	heights := make(map[string]uint64, len(ledger))
	for _, transaction := range ledger {
		if height, found := heights[transaction.ID]; found {
			r.Addf(KindDuplicate, "transaction %s executed at heights %d and %d", transaction.ID, height, transaction.Height)
		}
		heights[transaction.ID] = transaction.Height
		for _, output := range transaction.Outputs {
			r.executeOutput(balances, transaction, output)
		}
	}
	if len(finalBalances) != len(balances) {
		r.Addf(KindWrongBalance, "the record has %d balances, expected %d", len(finalBalances), len(balances))
		return
	}
	for account, balance := range finalBalances {
		if balance != balances[account] {
			r.Addf(KindWrongBalance, "account %d has balance %d, expected %d", account, balance, balances[account])
		}
	}
}

func (r Report) executeOutput(balances []uint64, transaction record.Transaction, output record.Output) {
	source := transaction.Sender
	if transaction.IsPayout {
		source = record.PayoutSource
	}
	if int(max(source, output.Recipient)) >= len(balances) {
		r.Addf(KindWrongBalance, "transaction %s from %d to %d names an unknown account", transaction.ID, transaction.Sender, output.Recipient)
		return
	}
	balance, expected := balances[source], record.StatusRejected
	if output.Amount <= balance {
		expected = record.StatusConfirmed
		balances[source] -= output.Amount
		balances[output.Recipient] += output.Amount
	}
	if output.Outcome != expected {
		r.Addf(KindWrongBalance, "transaction %s: amount %d from balance %d is %s, expected %s",
			transaction.ID, output.Amount, balance, output.Outcome, expected)
	}
}
