package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func (f *fixture) signChecked(sequence uint64, check ledger.Check, knownCount uint64, tag byte, rows ...ledger.Output) ledger.Transaction {
	return f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Sequence: sequence, Outputs: rows,
		Parts: []ledger.Part{{Tag: ledger.OrderTag{tag}, RowCount: len(rows)}}, Check: check, KnownCount: uint8(knownCount),
	})
}

func TestOrderIDPaysOneRow(t *testing.T) {
	f, tag, id := newFormat4Fixture(t, 3, 100), ledger.OrderTag{1}, ledger.OrderID{1}
	for sequence, step := range []struct {
		part      ledger.Part
		recipient uint32
		amount    uint64
		expected  ledger.Outcome
	}{
		{ledger.Part{Tag: tag, ID: id}, 1, 1000, ledger.OutcomeInsufficientFunds},
		{ledger.Part{Tag: tag, ID: id}, 1, 1000, ledger.OutcomeRejectedBefore},
		{ledger.Part{Tag: tag, ID: id}, 1, 5, ledger.OutcomeConfirmed},
		{ledger.Part{ID: id}, 1, 5, ledger.OutcomePaidBefore},
		{ledger.Part{Tag: tag, ID: id}, 1, 6, ledger.OutcomeOrderConflict},
		{ledger.Part{Tag: tag, ID: id}, 2, 5, ledger.OutcomeOrderConflict},
		{ledger.Part{Tag: tag, ID: id, IsForced: true}, 1, 6, ledger.OutcomeConfirmed},
		{ledger.Part{Tag: tag, ID: id, IsForced: true}, 1, 6, ledger.OutcomePaidBefore},
		{ledger.Part{Tag: tag, ID: id, IsCancelled: true}, 1, 7, ledger.OutcomeCancelled},
		{ledger.Part{Tag: tag, ID: id, IsForced: true}, 1, 7, ledger.OutcomeCancelled},
		{ledger.Part{Tag: tag, ID: ledger.OrderID{2}}, 1, 5, ledger.OutcomeConfirmed},
		// Version 0.3.0 signs no ID. Its part follows one with an ID, and then precedes one.
		{ledger.Part{Tag: tag}, 1, 5, ledger.OutcomeStaleCheck},
		{ledger.Part{Tag: tag, IsCancelled: true}, 1, 5, ledger.OutcomeStaleCheck},
		{ledger.Part{Tag: ledger.OrderTag{3}}, 1, 5, ledger.OutcomeConfirmed},
		{ledger.Part{Tag: ledger.OrderTag{3}, ID: ledger.OrderID{3}}, 1, 5, ledger.OutcomePaidBefore},
		{ledger.Part{Tag: ledger.OrderTag{3}, ID: ledger.OrderID{3}}, 1, 6, ledger.OutcomeOrderConflict},
		{ledger.Part{Tag: ledger.OrderTag{4}, ID: ledger.OrderID{4}, IsCancelled: true}, 1, 5, ledger.OutcomeCancelled},
		{ledger.Part{Tag: ledger.OrderTag{4}}, 1, 5, ledger.OutcomeStaleCheck},
	} {
		f.requireOutcomes(f.signPart(0, uint64(sequence), step.part, ledger.Output{Recipient: step.recipient, Amount: step.amount}), step.expected)
		f.reloadSnapshot()
	}
}

func TestOrderIDConflictsWithAListThatPaidUnderItsTag(t *testing.T) {
	for _, test := range []struct {
		check                  ledger.Check
		amount                 uint64
		listOutcome, idOutcome ledger.Outcome
	}{
		{ledger.CheckTags, 5, ledger.OutcomeConfirmed, ledger.OutcomeOrderConflict},
		{ledger.CheckListStart, 5, ledger.OutcomeConfirmed, ledger.OutcomeOrderConflict},
		{ledger.CheckListStart, 1000, ledger.OutcomeInsufficientFunds, ledger.OutcomeConfirmed},
		{ledger.CheckRecipients, 5, ledger.OutcomeConfirmed, ledger.OutcomeConfirmed},
	} {
		f, row := newFormat4Fixture(t, 4, 100), ledger.Output{Recipient: 3, Amount: 7}
		f.requireOutcomes(f.signChecked(0, test.check, 0, 1, buildRows(1, 1000, 2, test.amount)...), ledger.OutcomeInsufficientFunds, test.listOutcome)
		f.reloadSnapshot()
		f.requireOutcomes(f.signPart(0, 1, ledger.Part{Tag: ledger.OrderTag{1}, ID: ledger.OrderID{1}}, row), test.idOutcome)
		f.requireOutcomes(f.signPart(0, 2, ledger.Part{Tag: ledger.OrderTag{1}, ID: ledger.OrderID{2}, IsForced: true}, row), ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signPart(0, 3, ledger.Part{Tag: ledger.OrderTag{2}, ID: ledger.OrderID{3}}, row), ledger.OutcomeConfirmed)
	}
}

func TestCancellationOfAnOrderIDHasPrecedence(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		f, row := newFormat4Fixture(t, 2, 100), ledger.Output{Recipient: 1, Amount: 1}
		part := ledger.Part{ID: ledger.OrderID{1}, IsForced: isForced}
		payment := f.signPart(0, 0, part, row)
		part.IsCancelled = true
		if executed := f.commitBlock(payment, f.signPart(0, 0, part, row)); len(executed) != 1 || executed[0].Outcomes[0] != ledger.OutcomeCancelled {
			t.Errorf("block holds %+v, expected the cancellation", executed)
		}
	}
}

func TestCheckRefusesOnlyAfterAnUnknownConflictingRow(t *testing.T) {
	const paid, refused = ledger.OutcomeConfirmed, ledger.OutcomeStaleCheck
	// The steps cross a generation in the second run, and KnownCount wraps in the third.
	for _, start := range []uint64{0, 188, 252} {
		f := newFormat4Fixture(t, 10, 1000)
		for sequence := range start {
			f.commitBlock(f.signPart(0, sequence, ledger.Part{Tag: ledger.OrderTag{0, 1, byte(sequence)}}, buildRows(1, 1)...))
		}
		for index, step := range []struct {
			check      ledger.Check
			knownCount uint64
			tag        byte
			recipient  uint32
			expected   ledger.Outcome
		}{
			{ledger.CheckNone, 0, 1, 1, paid},
			{ledger.CheckListStart, 0, 2, 1, refused},
			{ledger.CheckRecipients, 0, 2, 1, refused},
			{ledger.CheckTags, 0, 1, 2, refused},
			{ledger.CheckTags, 0, 2, 1, paid},
			{ledger.CheckListStart, 5, 3, 1, paid},
			// Later parts of that list share a recipient.
			{ledger.CheckRecipients, 6, 4, 2, paid},
			{ledger.CheckRecipients, 6, 5, 2, paid},
			// Another copy starts a list, and each copy's later parts are checked against the other's.
			{ledger.CheckListStart, 8, 6, 3, paid},
			{ledger.CheckRecipients, 8, 7, 3, refused},
			{ledger.CheckRecipients, 8, 8, 4, paid},
			{ledger.CheckRecipients, 9, 9, 4, refused},
			{ledger.CheckRecipients, 9, 10, 5, paid},
			{ledger.CheckRecipients, 8, 11, 5, refused},
			{ledger.CheckRecipients, 8, 10, 5, ledger.OutcomePaidBefore},
		} {
			row := ledger.Output{Recipient: step.recipient, Amount: uint64(step.tag)}
			f.requireOutcomes(f.signChecked(start+uint64(index), step.check, start+step.knownCount, step.tag, row), step.expected)
			f.reloadSnapshot()
		}
	}
}

func TestFormat3ExecutesNoOrderIDAndNoCheckOfRows(t *testing.T) {
	f, row := newFormatFixture(t, chain.Format3, 2, 100), ledger.Output{Recipient: 1, Amount: 1}
	executed := f.commitBlock(
		f.signPart(0, 0, ledger.Part{}, row), f.signListStart(1, 0, ledger.Part{Tag: ledger.OrderTag{1}}, row),
		f.signPart(0, 2, ledger.Part{ID: ledger.OrderID{1}}, row), f.signListStart(3, 2, ledger.Part{ID: ledger.OrderID{2}}, row),
		f.signChecked(4, ledger.CheckTags, 0, 2, row), f.signChecked(5, ledger.CheckRecipients, 0, 3, row))
	if len(executed) != 2 || executed[1].Outcomes[0] != ledger.OutcomeConfirmed || f.countRecords(0) != [...]int{0, 3} {
		t.Errorf("block holds %+v and left %d records, expected 2 payments and 3 records", executed, f.countRecords(0))
	}
}

func TestOrderFileChangesNoConflict(t *testing.T) {
	f, random := newFormat4Fixture(t, 20, 1_000_000), rand.New(rand.NewPCG(7, 8))
	stored, seen := f.copyState(f.state, &testStorage{fs: vfs.NewMemory()}), map[ledger.Outcome]bool{}
	for height := uint64(1); height <= 20; height++ {
		var transactions []ledger.Transaction
		for range 40 {
			contents := ledger.UnsignedTransaction{
				Kind: ledger.KindPayment, Check: ledger.Check(random.IntN(4) * random.IntN(2)),
				KnownCount: uint8(f.sequences[0] - random.Uint64N(60)), Sequence: f.sequences[0],
				Outputs: []ledger.Output{{Recipient: 1 + random.Uint32N(19), Amount: 1 + random.Uint64N(2)}},
				Parts: []ledger.Part{{
					Tag: ledger.OrderTag{byte(random.IntN(40))}, RowCount: 1, ID: ledger.OrderID{byte(random.IntN(200) * random.IntN(2))},
				}},
			}
			f.sequences[0]++
			transactions = append(transactions, f.signUnsigned(contents))
		}
		execution := f.executeBatches(testMaxBodyBytes, f.checkTransactions(transactions...))
		replayed, err := stored.ReplayStored(height, execution.Body)
		requireNoError(t, err)
		executed, err := ledger.DecodeBlock(execution.Body, execution.Results)
		requireNoError(t, err)
		for _, transaction := range executed {
			seen[transaction.Outcomes[0]] = true
		}
		f.commitExecution(execution)
		if stored.Commit(replayed); !bytes.Equal(stored.EncodeSnapshot(), f.state.EncodeSnapshot()) {
			t.Fatalf("the states differ at height %d", height)
		}
	}
	if len(seen) != 4 {
		t.Errorf("the outcomes are %v, expected payments, repeats and both refusals", seen)
	}
	requireNoError(t, stored.Close())
}

func TestRepeatedPayoutRowKeepsAReasonNotToPayCash(t *testing.T) {
	for format, expected := range map[chain.Format]ledger.Outcome{chain.Format3: ledger.OutcomeRejectedBefore, chain.Format4: ledger.OutcomePaidOtherAmount} {
		f := newFormatFixture(t, format, 3, 1000)
		f.requireApproval(approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 75)}, ledger.OutcomeConfirmed)
		signPart := func(sequence uint64) ledger.Transaction {
			return f.signUnsigned(ledger.UnsignedTransaction{
				Kind: ledger.KindPayout, Sequence: sequence, Payout: ledger.DerivePayoutID("week"),
				Outputs: buildRows(1, 750, 1, 75, 2, 5), Parts: []ledger.Part{{RowCount: 3}},
			})
		}
		f.requireOutcomes(signPart(0), ledger.OutcomeNotApproved, ledger.OutcomeConfirmed, ledger.OutcomeNotApproved)
		f.requireOutcomes(signPart(1), expected, ledger.OutcomePaidBefore, ledger.OutcomeRejectedBefore)
	}
}
