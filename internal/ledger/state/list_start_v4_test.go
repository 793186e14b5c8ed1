package state

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (f *fixture) signListStart(sequence, knownCount uint64, part ledger.Part, rows ...ledger.Output) ledger.Transaction {
	part.RowCount = len(rows)
	return f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Sequence: sequence, Outputs: rows, Parts: []ledger.Part{part},
		Check: ledger.CheckListStart, KnownCount: uint8(knownCount),
	})
}

func TestListStartIsRefusedOnlyAfterAnUnknownList(t *testing.T) {
	// The second length makes KnownCount wrap.
	for _, start := range []uint64{0, 254} {
		f, row := newFormat4Fixture(t, 3, 1000), ledger.Output{Recipient: 1, Amount: 1}
		for sequence := range start {
			f.commitBlock(f.signPart(0, sequence, ledger.Part{Tag: ledger.OrderTag{9, byte(sequence)}}, row))
		}
		first, second := ledger.Part{Tag: ledger.OrderTag{1}}, ledger.Part{Tag: ledger.OrderTag{2}}
		f.requireOutcomes(f.signPart(0, start, ledger.Part{}, ledger.Output{Recipient: 2, Amount: 1}), ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signListStart(start+1, start, first, row), ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signListStart(start+2, start+1, second, row), ledger.OutcomeStaleCheck)
		f.requireOutcomes(f.signListStart(start+3, start, first, row), ledger.OutcomePaidBefore)
		cancelled := ledger.Part{Tag: ledger.OrderTag{3}, IsCancelled: true}
		f.requireOutcomes(f.signListStart(start+4, start, cancelled, row), ledger.OutcomeCancelled)
		// A refusal, a repeat and a cancellation start no list, and a refusal does not record its part.
		f.requireOutcomes(f.signListStart(start+5, start+2, second, row), ledger.OutcomeConfirmed)
	}
}

func TestOneOfTwoListStartsInABlockIsRefused(t *testing.T) {
	f, row := newFormat4Fixture(t, 2, 100), ledger.Output{Recipient: 1, Amount: 1}
	executed := f.commitBlock(
		f.signListStart(0, 0, ledger.Part{}, row), f.signListStart(1, 0, ledger.Part{Tag: ledger.OrderTag{1}}, row),
		f.signPart(0, 2, ledger.Part{Tag: ledger.OrderTag{2}}, row))
	for index, expected := range []ledger.Outcome{ledger.OutcomeConfirmed, ledger.OutcomeStaleCheck, ledger.OutcomeConfirmed} {
		if actual := executed[index].Outcomes[0]; actual != expected {
			t.Errorf("transaction %d has outcome %q, expected %q", index, actual, expected)
		}
	}
}

func TestListOfAnEarlierReleaseCountsAsAListStart(t *testing.T) {
	f, row := newFormat4Fixture(t, 2, 100), ledger.Output{Recipient: 1, Amount: 1}
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Outputs: []ledger.Output{row, row},
	}))
	f.requireOutcomes(f.signListStart(1, 0, ledger.Part{}, row), ledger.OutcomeStaleCheck)
}

func TestCancelledListStartHasPrecedence(t *testing.T) {
	f, row := newFormat4Fixture(t, 2, 100), ledger.Output{Recipient: 1, Amount: 1}
	start := f.signListStart(0, 0, ledger.Part{}, row, row)
	executed := f.commitBlock(start, f.signListStart(0, 0, ledger.Part{IsCancelled: true}, row, row))
	if len(executed) != 1 || executed[0].Outcomes[0] != ledger.OutcomeCancelled {
		t.Errorf("block holds %+v, expected the cancellation", executed)
	}
}

// The first list has the lowest open sequence number, and the second the highest that the guarantee covers.
func TestListRecordSurvivesSnapshotsAndGenerations(t *testing.T) {
	for _, end := range []uint64{191, 192, 254, 255, 256} {
		f, row := newFormat4Fixture(t, 2, 100), ledger.Output{Recipient: 1, Amount: 1}
		f.commitBlock(f.signPart(0, end-1, ledger.Part{}, row))
		first, second := ledger.Part{Tag: ledger.OrderTag{1}}, ledger.Part{Tag: ledger.OrderTag{2}}
		f.requireOutcomes(f.signListStart(end-ledger.WindowSize, 1, first, row), ledger.OutcomeConfirmed)
		sequence := end + ledger.OrderSpan - 1
		f.commitBlock(f.signPart(0, sequence+ledger.WindowSize-1, ledger.Part{Tag: ledger.OrderTag{3}}, row))
		f.reloadSnapshot()
		f.requireOutcomes(f.signListStart(sequence, 1, second, row), ledger.OutcomeStaleCheck)
	}
}

func TestFormat2ExecutesNoListStartAndRecordsNoList(t *testing.T) {
	f, row := newFormatFixture(t, chain.Format2, 2, 100), ledger.Output{Recipient: 1, Amount: 1}
	executed := f.commitBlock(f.signPayment(0, row, row), f.signListStart(1, 1, ledger.Part{}, row))
	if len(executed) != 1 || len(f.state.orders.pages) != 0 {
		t.Errorf("%d transactions executed and %d order pages exist, expected 1 and 0", len(executed), len(f.state.orders.pages))
	}
}
