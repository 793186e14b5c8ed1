package check

import (
	"maps"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// buildRecord returns a correct record of three accounts of 100 each. Transaction "a" is a list
// with two identical rows, and "b" exceeds its sender's balance.
func buildRecord() *record.Record {
	buildPayment := func(id string, sender, recipient uint32, amount uint64, status record.Status) record.Payment {
		return record.Payment{TransactionID: &id, Sender: sender, Recipient: recipient, Amount: amount, OfferedMs: 10, FinalMs: new(int64(20)), Status: status}
	}
	row := record.Output{Recipient: 1, Amount: 10, Outcome: record.StatusConfirmed}
	return &record.Record{
		Payments: []record.Payment{
			buildPayment("a", 0, 1, 10, record.StatusConfirmed),
			buildPayment("a", 0, 1, 10, record.StatusConfirmed),
			buildPayment("b", 2, 0, 101, record.StatusRejected),
		},
		Ledger: []record.Transaction{
			{Height: 1, ID: "a", Sender: 0, Outputs: []record.Output{row, row}},
			{Height: 2, ID: "b", Sender: 2, Outputs: []record.Output{{Recipient: 0, Amount: 101, Outcome: record.StatusRejected}}},
		},
		Commits: []record.Commit{
			{Validator: 0, Height: 1, Hash: "01", SignedStake: 5, TotalStake: 6},
			{Validator: 1, Height: 1, Hash: "01", SignedStake: 6, TotalStake: 6},
			{Validator: 0, Height: 2, Hash: "02", SignedStake: 5, TotalStake: 6},
		},
		Balances: []uint64{80, 120, 100},
	}
}

func markUnconfirmed(payment *record.Payment) {
	payment.Status, payment.FinalMs = record.StatusUnconfirmed, nil
}

func executeAgain(r *record.Record, id string) {
	r.Ledger = append(r.Ledger, record.Transaction{Height: 2, ID: id, Sender: 0, Outputs: r.Ledger[0].Outputs})
	r.Balances = []uint64{60, 140, 100}
}

func TestVerifyRecordFindsEachForgery(t *testing.T) {
	tests := []struct {
		name     string
		forge    func(*record.Record, *Expectations)
		expected []Kind
	}{
		{"correct record", func(*record.Record, *Expectations) {}, nil},
		{"fork", func(r *record.Record, _ *Expectations) { r.Commits[1].Hash = "ff" }, []Kind{KindFork}},
		{"exactly two-thirds", func(r *record.Record, _ *Expectations) { r.Commits[0].SignedStake = 4 }, []Kind{KindNoQuorum}},
		{"block without a certificate", func(r *record.Record, _ *Expectations) { r.Commits = r.Commits[:2] }, []Kind{KindNoQuorum}},
		{"transaction executed twice", func(r *record.Record, _ *Expectations) { executeAgain(r, "a") }, []Kind{KindDuplicate}},
		{"payment signed and executed twice", func(r *record.Record, _ *Expectations) { executeAgain(r, "c") }, []Kind{KindDuplicate}},
		{"confirmation of a transaction that never executed", func(r *record.Record, _ *Expectations) {
			r.Ledger, r.Balances = r.Ledger[1:], []uint64{100, 100, 100}
		}, []Kind{KindWrongOutcome}},
		{"confirmation of a rejected output", func(r *record.Record, _ *Expectations) {
			r.Payments[2].Status = record.StatusConfirmed
		}, []Kind{KindDuplicate, KindWrongOutcome}},
		{"two confirmations of one output", func(r *record.Record, _ *Expectations) {
			r.Payments = append(r.Payments, r.Payments[0])
		}, []Kind{KindWrongOutcome}},
		{"outcome without a time", func(r *record.Record, _ *Expectations) { r.Payments[0].FinalMs = nil }, []Kind{KindWrongOutcome}},
		{"lost payment", func(r *record.Record, _ *Expectations) { markUnconfirmed(&r.Payments[0]) }, []Kind{KindNoOutcome}},
		{"unconfirmed payments that executed", func(r *record.Record, _ *Expectations) {
			markUnconfirmed(&r.Payments[0])
			markUnconfirmed(&r.Payments[2])
		}, []Kind{KindNoOutcome}},
		{"wrong balances with the right total", func(r *record.Record, _ *Expectations) { r.Balances = []uint64{81, 119, 100} }, []Kind{KindWrongBalance}},
		{"missing balances", func(r *record.Record, _ *Expectations) { r.Balances = nil }, []Kind{KindWrongBalance}},
		{"rejection of a covered amount", func(r *record.Record, _ *Expectations) {
			r.Payments[2].Amount, r.Ledger[1].Outputs[0].Amount = 100, 100
		}, []Kind{KindWrongBalance}},
		{"unknown account", func(r *record.Record, _ *Expectations) {
			r.Payments[2].Recipient, r.Ledger[1].Outputs[0].Recipient = 3, 3
		}, []Kind{KindWrongBalance}},
		{"lost phone host", func(r *record.Record, e *Expectations) {
			r.Payments = r.Payments[2:]
			e.IsSenderLost = func(sender uint32) bool { return sender == 0 }
		}, nil},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			forged, expectations := buildRecord(), Expectations{AccountCount: 3, InitialBalance: 100}
			test.forge(forged, &expectations)
			directory := t.TempDir()
			if err := forged.Write(directory); err != nil {
				t.Fatal(err)
			}
			stored, err := record.Read(directory)
			if err != nil {
				t.Fatal(err)
			}
			report := VerifyRecord(stored, expectations)
			if kinds := slices.Sorted(maps.Keys(report)); !slices.Equal(kinds, test.expected) || (report.Err() == nil) != (test.expected == nil) {
				t.Errorf("violations are %v, expected %v: %v", kinds, test.expected, report.Err())
			}
		})
	}
}

func TestDigestDependsOnOutcomesAndNotOnOrder(t *testing.T) {
	computeDigest := func(outputs ...record.Output) (digest Digest) {
		for _, output := range outputs {
			digest.AddOutput("a", 0, output)
		}
		return digest
	}
	confirmed := record.Output{Recipient: 1, Amount: 10, Outcome: record.StatusConfirmed}
	rejected := record.Output{Recipient: 1, Amount: 10, Outcome: record.StatusRejected}
	report := Report{}
	if report.VerifyDigest("reordered", computeDigest(confirmed, rejected), computeDigest(rejected, confirmed)); report.Err() != nil {
		t.Fatal(report.Err())
	}
	if report.VerifyDigest("changed", computeDigest(confirmed, confirmed), computeDigest(rejected, rejected)); report.Err() == nil {
		t.Fatal("digests of different outcomes are equal")
	}
}
