package invariants

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// buildBacklog offers 1,000 payments in the first slot and 50 in each later one, to blocks that hold 100.
// Each block executes the oldest servedPerBlock, and each payment has a sender of its own.
func buildBacklog(servedPerBlock int) *evidence {
	r := &evidence{Record: &record.Record{}, scenario: &scenario.Scenario{
		Phones: scenario.Phones{Count: 3000}, Parameters: map[string]any{"max_block_bytes": int64(10_000)},
	}}
	for slot := range int64(40) {
		for range 50 + 950*max(1-slot, 0) {
			r.Payments = append(r.Payments, record.Payment{TransactionID: new(fmt.Sprint(len(r.Payments))), Sender: uint32(len(r.Payments)), OfferedMs: slot * slotMs})
		}
		block := record.Block{Height: uint64(slot + 1), ProposedMs: (slot+1)*slotMs + 2000}
		for ; block.TransactionCount < servedPerBlock && len(r.Ledger) < len(r.Payments); block.TransactionCount++ {
			r.Ledger = append(r.Ledger, record.Transaction{Height: block.Height, ID: fmt.Sprint(len(r.Ledger))})
		}
		block.BodyBytes = 100 * block.TransactionCount
		r.blocks = append(r.blocks, block)
	}
	return r
}

// assignCarriers has each carrier of r send the payments of payerCount payers.
func assignCarriers(r *evidence, payerCount int) *evidence {
	for index := range r.Payments {
		r.Payments[index].Carrier = new(uint32(len(r.Payments) + index/payerCount))
	}
	return r
}

// interleaveCarriers deals the payments of r to carrierCount carriers in turn.
func interleaveCarriers(r *evidence, carrierCount int) *evidence {
	for index := range r.Payments {
		r.Payments[index].Carrier = new(uint32(len(r.Payments) + index%carrierCount))
	}
	return r
}

// addOfflinePeriods keeps one of every stride phones offline for the whole run.
func addOfflinePeriods(r *evidence, stride int) *evidence {
	r.scenario.Phones.MeanOnline, r.scenario.Phones.MeanOffline, r.offlinePeriods = 1, 1, map[uint32][]outage{}
	for phone := 0; phone < r.scenario.Phones.Count; phone += stride {
		r.offlinePeriods[uint32(phone)] = []outage{{EndMs: 50 * slotMs}}
	}
	return r
}

func TestBacklogRules(t *testing.T) {
	duringFault := buildBacklog(40)
	duringFault.outages = []outage{{StartMs: 0, EndMs: neverMs}}
	for name, test := range map[string]struct {
		record   *evidence
		expected []Rule
	}{
		"full blocks":                     {buildBacklog(100), nil},
		"blocks 81% full":                 {buildBacklog(81), nil},
		"blocks 70% full":                 {buildBacklog(70), []Rule{RuleUnderfullBlock}},
		"blocks below the offered load":   {buildBacklog(40), []Rule{RuleGrowingBacklog, RuleUnderfullBlock}},
		"70% full, one payer a carrier":   {assignCarriers(buildBacklog(70), 1), []Rule{RuleUnderfullBlock}},
		"70% full, ten payers a carrier":  {assignCarriers(buildBacklog(70), 10), []Rule{RuleUnderfullBlock}},
		"40% full, two payers a carrier":  {assignCarriers(buildBacklog(40), 2), []Rule{RuleGrowingBacklog, RuleUnderfullBlock}},
		"70% full, every carrier is busy": {interleaveCarriers(buildBacklog(70), 70), nil},
		"70% full, some phones offline":   {addOfflinePeriods(buildBacklog(70), 3), []Rule{RuleUnderfullBlock}},
		"70% full, every phone offline":   {addOfflinePeriods(buildBacklog(70), 1), nil},
		"few payments during a fault":     {duringFault, nil},
	} {
		report := &Report{Violations: map[Rule]Violations{}}
		if checkBacklog(test.record, report); !slices.Equal(report.ListBrokenRules(), test.expected) {
			t.Errorf("%s: expected the rules %v to break, got:\n%v", name, test.expected, report)
		}
	}
}
