package invariants

import (
	"math/bits"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// clockToleranceMs is how far two hosts' clocks, or a timer and its deadline, may differ.
const clockToleranceMs = 1000

// checkCommits checks promise 1. A reverted block appears as a fork, since commits also lists earlier disks.
func checkCommits(r *evidence, report *Report) {
	firstCommits, validators := map[uint64]record.Commit{}, map[int]bool{}
	totalStakes := map[uint32]uint64{} // by roster epoch
	var lastHeight uint64
	for _, c := range r.Commits {
		first, found := firstCommits[c.Height]
		if !found {
			first, firstCommits[c.Height] = c, c
		}
		totalStake, found := totalStakes[first.RosterEpoch]
		if !found {
			totalStake, totalStakes[first.RosterEpoch] = c.TotalStake, c.TotalStake
		}
		if c.TotalStake != totalStake || !isQuorum(c.SignedStake, c.TotalStake) {
			report.addViolationf(RuleNoQuorum, "validator %d stores height %d with stake %d of %d, expected over two-thirds of %d",
				c.Validator, c.Height, c.SignedStake, c.TotalStake, totalStake)
		}
		if first.Hash != c.Hash {
			report.addViolationf(RuleFork, "height %d is %s on validator %d and %s on validator %d", c.Height, first.Hash, first.Validator, c.Hash, c.Validator)
		}
		validators[c.Validator], lastHeight = true, max(lastHeight, c.Height)
	}
	if uint64(len(firstCommits)) != lastHeight {
		report.addViolationf(RuleUnsavedBlock, "the disks hold %d heights, expected all of 1 to %d", len(firstCommits), lastHeight)
	}
	previousHeight := uint64(0)
	for _, t := range r.Ledger {
		if _, found := firstCommits[t.Height]; !found || t.Height < previousHeight {
			report.addViolationf(RuleUnsavedBlock, "transaction %s is at height %d, which is on no disk or precedes %d", t.ID, t.Height, previousHeight)
		}
		previousHeight = t.Height
	}
	report.addNotef("promise 1: %d commits of %d heights on %d of %d validators", len(r.Commits), len(firstCommits), len(validators), r.scenario.Validators.Count)
}

// isQuorum reports whether 3 * signed > 2 * total, in 128 bits.
func isQuorum(signed, total uint64) bool {
	signedHigh, signedLow := bits.Mul64(signed, 3)
	totalHigh, totalLow := bits.Mul64(total, 2)
	return signed <= total && (signedHigh > totalHigh || signedHigh == totalHigh && signedLow > totalLow)
}

// checkOutcomes checks promise 2 and the phones' side of promise 1. It pairs payments with the ledger's
// outputs one to one, so it also finds a payment that executed twice under two transaction ids.
func checkOutcomes(r *evidence, report *Report) {
	unpaired := make(map[string]*record.Transaction, len(r.Ledger))
	for _, t := range r.Ledger {
		if unpaired[t.ID] != nil {
			report.addViolationf(RuleDuplicate, "transaction %s executed at heights %d and %d", t.ID, unpaired[t.ID].Height, t.Height)
			continue
		}
		t.Outputs = slices.Clone(t.Outputs)
		unpaired[t.ID] = &t
	}
	statusCounts := map[record.Status]int{}
	for _, p := range r.Payments {
		if statusCounts[p.Status]++; p.FinalMs == nil {
			continue
		}
		t := unpaired[p.GetTransactionID()]
		switch {
		case t == nil:
			report.addViolationf(RuleLostOutcome, "%v is %s, but its transaction is not in the ledger", p, p.Status)
		case !removeOutput(t, p, p.Status):
			report.addViolationf(RuleFalseOutcome, "%v is %s, but the transaction of sender %d has the other outputs %v", p, p.Status, t.Sender, t.Outputs)
		case *p.FinalMs < max(t.ProposedMs-clockToleranceMs, p.OfferedMs):
			report.addViolationf(RuleFalseOutcome, "%v has final_ms %d, before it was offered or its block was proposed at %d", p, *p.FinalMs, t.ProposedMs)
		}
	}
	// A payment without an outcome may have executed. These go last, so that they take no final payment's output.
	for _, p := range r.Payments {
		if t := unpaired[p.GetTransactionID()]; p.FinalMs == nil && t != nil && !removeOutput(t, p, record.StatusConfirmed) {
			removeOutput(t, p, record.StatusRejected)
		}
	}
	for _, executed := range r.Ledger {
		if t := unpaired[executed.ID]; len(t.Outputs) > 0 {
			report.addViolationf(RuleDuplicate, "transaction %s of sender %d has the outputs %v, which no payment accounts for", t.ID, t.Sender, t.Outputs)
		}
	}
	report.addNotef("promise 2: %d payments (%d confirmed, %d rejected, %d without an outcome) against %d transactions",
		len(r.Payments), statusCounts[record.StatusConfirmed], statusCounts[record.StatusRejected], statusCounts[record.StatusUnconfirmed], len(r.Ledger))
}

// removeOutput removes one output that matches p and outcome, and reports whether there was one.
func removeOutput(t *record.Transaction, p record.Payment, outcome record.Status) bool {
	index := slices.Index(t.Outputs, record.Output{Recipient: p.Recipient, Amount: p.Amount, Outcome: outcome})
	if index < 0 || t.Sender != p.Sender {
		return false
	}
	t.Outputs = slices.Delete(t.Outputs, index, index+1)
	return true
}

// checkBalances executes the ledger again: an output is rejected if and only if it exceeds the balance.
func checkBalances(r *evidence, report *Report) {
	balances := slices.Repeat([]uint64{r.scenario.Phones.InitialBalance}, len(r.Balances))
	for _, t := range r.Ledger {
		source := t.Sender
		if t.IsPayout {
			source = record.PayoutSource
		}
		for _, o := range t.Outputs {
			isFunded := o.Amount <= balances[source]
			if isFunded != (o.Outcome == record.StatusConfirmed) {
				report.addViolationf(RuleWrongBalance, "transaction %s has the output %v at a balance of %d", t.ID, o, balances[source])
			} else if isFunded {
				balances[source] -= o.Amount
				balances[o.Recipient] += o.Amount
			}
		}
	}
	for account, expected := range balances {
		if r.Balances[account] != expected {
			report.addViolationf(RuleWrongBalance, "account %d ends with %d, expected %d", account, r.Balances[account], expected)
		}
	}
}
