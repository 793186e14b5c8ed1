package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (f *fixture) signPart(account uint32, sequence uint64, part ledger.Part, rows ...ledger.Output) ledger.Transaction {
	part.RowCount = len(rows)
	return f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Encoding: ledger.EncodingPacked, Account: account, Sequence: sequence, Outputs: rows, Parts: []ledger.Part{part},
	})
}

// countRecords returns the sizes of the older and the newer generation.
func (f *fixture) countRecords(account uint32) (counts [2]int) {
	for index := range counts {
		counts[index] = len(f.state.orders.readGeneration(account, index)) / recordSize
	}
	return counts
}

func TestRepeatedPartGetsEachRowsEarlierResult(t *testing.T) {
	f, part := newFormat4Fixture(t, 3, 100), ledger.Part{Tag: ledger.OrderTag{1}}
	var rows []ledger.Output
	var first, repeated []ledger.Outcome
	for index := range 17 {
		rows = append(rows, ledger.Output{Recipient: 1, Amount: 1})
		first, repeated = append(first, ledger.OutcomeConfirmed), append(repeated, ledger.OutcomePaidBefore)
		if index%5 == 3 {
			rows[index].Amount, first[index], repeated[index] = 1000, ledger.OutcomeInsufficientFunds, ledger.OutcomeRejectedBefore
		}
	}
	f.requireOutcomes(f.signPart(0, 0, part, rows...), first...)
	f.requireOutcomes(f.signPart(0, 1, part, rows...), repeated...)
	f.requireOutcomes(f.signPart(0, 2, ledger.Part{Tag: part.Tag, IsCancelled: true}, rows...), repeated...)
	// Another account, tag or row is another order.
	f.requireOutcomes(f.signPart(2, 0, part, rows...), first...)
	f.requireOutcomes(f.signPart(0, 3, ledger.Part{Tag: ledger.OrderTag{2}}, rows...), first...)
	f.requireOutcomes(f.signPart(0, 4, part, rows[:16]...), first[:16]...)
}

func TestCancelledPartIsNeverPaidAndHasPrecedenceInItsBlock(t *testing.T) {
	f, row := newFormat4Fixture(t, 2, 100), ledger.Output{Recipient: 1, Amount: 5}
	f.commitBlock(f.signPart(0, 0, ledger.Part{}, row), f.signPart(0, 0, ledger.Part{IsCancelled: true}, row))
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Sequence: 1, Outputs: []ledger.Output{row, row, row},
		Parts: []ledger.Part{{RowCount: 1}, {Tag: ledger.OrderTag{1}, RowCount: 1}, {Tag: ledger.OrderTag{1}, RowCount: 1}},
	}), ledger.OutcomeCancelled, ledger.OutcomeConfirmed, ledger.OutcomePaidBefore)
}

func TestFormat2ExecutesNoTransactionWithParts(t *testing.T) {
	f := newFormatFixture(t, chain.Format2, 2, 100)
	if executed := f.commitBlock(f.signPart(0, 0, ledger.Part{}, ledger.Output{Recipient: 1, Amount: 5})); len(executed) > 0 {
		t.Errorf("block holds %+v, expected nothing", executed)
	}
}

// Each repeat executes as late as its sequence number allows, for every alignment with the generations.
func TestPartIsRecognisedAcrossOrderSpanAndMemoryIsBounded(t *testing.T) {
	f, row := newFormat4Fixture(t, ledger.OrderGeneration+1, 1000), ledger.Output{Recipient: ledger.OrderGeneration, Amount: 1}
	commitForEachAccount := func(distance uint64, tag byte, expected ledger.Outcome) {
		var transactions []ledger.Transaction
		for account := range uint32(ledger.OrderGeneration) {
			transactions = append(transactions, f.signPart(account, uint64(account)+distance, ledger.Part{Tag: ledger.OrderTag{tag}}, row))
		}
		executed := f.commitBlock(transactions...)
		isUnexpected := func(transaction ledger.ExecutedTransaction) bool { return transaction.Outcomes[0] != expected }
		if len(executed) != len(transactions) || slices.ContainsFunc(executed, isUnexpected) {
			t.Fatalf("at distance %d, not every account has outcome %v", distance, expected)
		}
	}
	commitForEachAccount(0, 0, ledger.OutcomeConfirmed)
	commitForEachAccount(ledger.WindowSize, 1, ledger.OutcomeConfirmed)
	commitForEachAccount(ledger.OrderSpan+ledger.WindowSize-1, 2, ledger.OutcomeConfirmed)
	commitForEachAccount(ledger.OrderSpan, 0, ledger.OutcomePaidBefore)
	for generation := range uint64(2) {
		commitForEachAccount((2+generation)*ledger.OrderGeneration, byte(3+generation), ledger.OutcomeConfirmed)
	}
	if count := f.countRecords(0); count != [...]int{2, 2} {
		t.Errorf("account 0 has %d records, expected a group and a row in each of the latest generations", count)
	}
}

func TestOrderRecordsSurviveSectionsSnapshotsAndAbandonedExecutions(t *testing.T) {
	const accountCount = 150
	f, random := newFormat4Fixture(t, accountCount, 1000), rand.New(rand.NewPCG(1, 1))
	drawBlock := func() (transactions []ledger.Transaction) {
		for range 60 {
			account, part := random.Uint32N(8)*20, ledger.Part{Tag: ledger.OrderTag{byte(random.IntN(40))}, IsCancelled: random.IntN(9) == 0}
			f.sequences[account] += 1 + random.Uint64N(20)
			rows := slices.Repeat([]ledger.Output{{Recipient: 1, Amount: 1}}, 1+random.IntN(2)*9)
			transactions = append(transactions, f.signPart(account, f.sequences[account], part, rows...))
		}
		return append(transactions, f.signPayment(7, ledger.Output{Recipient: 1, Amount: 1}))
	}
	for height := uint64(1); height <= 12; height++ {
		restored, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
		requireNoError(t, err)
		if restored.GetSummary() != f.state.GetSummary() {
			t.Fatalf("the snapshot before height %d has summary %+v, expected %+v", height, restored.GetSummary(), f.state.GetSummary())
		}
		execution, err := f.state.ExecuteChunks(height, f.buildChunks(drawBlock()))
		requireNoError(t, err)
		f.executeBatches(testMaxBodyBytes, f.checkTransactions(drawBlock()...))
		f.commitExecution(execution)
		replayed, err := restored.Replay(height, execution.Body)
		requireNoError(t, err)
		restored.Commit(replayed)
		if !bytes.Equal(restored.EncodeSnapshot(), f.state.EncodeSnapshot()) {
			t.Fatalf("the states differ at height %d", height)
		}
	}
	pending := f.state.orders.getPage(20).pending
	pending[len(pending)-recordSize] ^= 1
	if forged, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot()); err == nil && forged.GetSummary() == f.state.GetSummary() {
		t.Error("a snapshot with a changed order record has the certified roots")
	}
}

func TestReceivedChainListsReversalsAndMarksPayoutRows(t *testing.T) {
	f, row := newFormat4Fixture(t, 2, 100), ledger.Output{Recipient: 1, Amount: 5}
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payers: []uint32{0}, Outputs: []ledger.Output{row}}))
	f.commitBlock(f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Outputs: []ledger.Output{row}}))
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReversePayout, ExpirySlot: 9, Account: 1, Outputs: []ledger.Output{{Amount: 5}}}))
	expected := []ledger.ReceivedEntry{{Height: 2, Amount: 5, IsPayout: true}, {Index: 1, Height: 3, Sender: ledger.ReversalAccount, Amount: 5}}
	if actual := f.fetchHistory(deriveKey(1), ledger.Query{Kind: ledger.QueryReceived, Account: 1}).Received; !slices.Equal(actual, expected) {
		t.Errorf("received entries are %+v, expected %+v", actual, expected)
	}
}

// A copy that showed the row as rejected would have its user pay it in cash.
func TestRepeatedRowThatAnotherPayerPaidIsNotCalledRejected(t *testing.T) {
	f, rows := newFormat4Fixture(t, 5, 100), buildRows(2, 5, 3, 5, 4, 5)
	f.requireApproval(approval{name: "week", payers: []uint32{0, 1}, rows: rows[:2]}, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signRelease("week", 1, 2, 5), ledger.OutcomeConfirmed)
	signList := func(sequence uint64) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{
			Kind: ledger.KindPayout, Sequence: sequence, Payout: ledger.DerivePayoutID("week"),
			Outputs: rows, Parts: []ledger.Part{{RowCount: len(rows)}},
		})
	}
	f.requireOutcomes(signList(0), ledger.OutcomeAlreadyPaid, ledger.OutcomeConfirmed, ledger.OutcomeNotApproved)
	f.requireOutcomes(signList(1), ledger.OutcomePaidBefore, ledger.OutcomePaidBefore, ledger.OutcomeRejectedBefore)
}
