package state

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

func TestConfirmationReadsNoHistory(t *testing.T) {
	f := newFixture(t, 5, 1000)
	var transactions []ledger.Transaction
	for range 100 {
		transactions = append(transactions, f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}, ledger.Output{Recipient: 2, Amount: 1}))
		f.commitBlock(transactions[len(transactions)-1])
	}
	statement := f.fetchAnswer(deriveKey(0), ledger.EncodeSubmission(0, transactions[:1])).Statement
	entries, err := statement.ResolveOutcomes(ledger.Checkpoint{}, listCandidates(transactions))
	if err != nil || len(entries) != 100 || f.readCount != 0 {
		t.Fatalf("resolved %d entries with %d reads and error %v, expected 100 with none", len(entries), f.readCount, err)
	}
}

func TestOldRejectionIsProvenAndCannotBeForged(t *testing.T) {
	f := newFixture(t, 2, 10)
	transactions := []ledger.Transaction{f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 50}, ledger.Output{Recipient: 1, Amount: 1}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})}
	for _, transaction := range transactions {
		f.commitBlock(transaction)
		f.commitBlock()
	}
	statement := f.fetchAnswer(deriveKey(0), ledger.EncodeSubmission(0, transactions)).Statement
	entries, err := statement.ResolveOutcomes(ledger.Checkpoint{}, listCandidates(transactions))
	requireNoError(t, err)
	if outcomes, _ := entries[1].Outcomes.Expand(2); !slices.Equal(outcomes, []ledger.Outcome{ledger.OutcomeInsufficientFunds, ledger.OutcomeConfirmed}) {
		t.Fatalf("outcomes are %q", outcomes)
	}
	genuine := statement.Rejections[0]
	for name, rejections := range map[string][]ledger.Rejection{
		"omitted": nil,
		"moved":   {{Sequence: 0, Outcomes: genuine.Outcomes}},
		"added":   {genuine, {Sequence: 2, Outcomes: ledger.SummarizeOutcomes([]ledger.Outcome{ledger.OutcomeInsufficientFunds})}},
	} {
		statement.Rejections = rejections
		if _, err := statement.ResolveOutcomes(ledger.Checkpoint{}, listCandidates(transactions)); !errors.Is(err, ledger.ErrHistoryNeeded) {
			t.Errorf("%s rejection: error is %v, expected ErrHistoryNeeded", name, err)
		}
	}
}

func TestDifferentTransactionAtSequenceIsProven(t *testing.T) {
	f := newFixture(t, 2, 10)
	payment := ledger.Contents{Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: 1}}}
	own, other := f.signContents(payment), f.signContents(payment)
	f.commitBlock(other)
	statement := f.fetchAnswer(deriveKey(0), ledger.EncodeSubmission(0, []ledger.Transaction{own})).Statement
	if _, err := statement.ResolveOutcomes(ledger.Checkpoint{}, listCandidates([]ledger.Transaction{own})); !errors.Is(err, ledger.ErrHistoryNeeded) {
		t.Fatalf("error is %v, expected ErrHistoryNeeded", err)
	}
	if history := f.fetchHistory(deriveKey(0), ledger.Query{Kind: ledger.QuerySent}); history.Sent[0].ID != other.ComputeID() {
		t.Fatalf("history is %+v, expected the other transaction", history)
	}
	entries, err := statement.ResolveOutcomes(ledger.Checkpoint{}, [][]chain.Hash{{own.ComputeID(), other.ComputeID()}})
	if err != nil || entries[0].ID != other.ComputeID() {
		t.Fatalf("resolved %+v with error %v, expected the second candidate", entries, err)
	}
}

func TestRejectionsBeyondOneAnswerArePaged(t *testing.T) {
	f := newFixture(t, 2, 1_000_000)
	var transactions []ledger.Transaction
	for range 400 {
		transactions = append(transactions, f.signPayment(0, ledger.Output{Recipient: 9, Amount: 1}))
	}
	alternating := slices.Repeat([]ledger.Output{{Recipient: 9, Amount: 1}, {Recipient: 1, Amount: 1}}, ledger.MaxRows/2)
	transactions = append(transactions, f.signPayment(0, alternating[:ledger.MaxSummarySize]...), f.signPayment(0, alternating...))
	f.commitBlock(transactions...)
	statement := f.fetchAnswer(deriveKey(0), ledger.EncodeSubmission(0, transactions[:1])).Statement
	if _, err := statement.ResolveOutcomes(ledger.Checkpoint{}, listCandidates(transactions)); !errors.Is(err, ledger.ErrHistoryNeeded) {
		t.Fatalf("error is %v, expected ErrHistoryNeeded", err)
	}
	sent := f.fetchHistory(deriveKey(0), ledger.Query{Kind: ledger.QuerySent}).Sent
	if outcomes, err := sent[400].Outcomes.Expand(ledger.MaxSummarySize); err != nil || outcomes[318] != ledger.OutcomeUnknownAccount {
		t.Fatalf("longest inline summary expands to %q with error %v", outcomes, err)
	}
	if _, err := sent[401].Outcomes.Expand(ledger.MaxRows); err == nil {
		t.Fatal("a hashed summary expanded")
	}
	if received := f.fetchHistory(deriveKey(1), ledger.Query{Kind: ledger.QueryReceived, Account: 1}).Received; len(received) != (ledger.MaxSummarySize+ledger.MaxRows)/2 {
		t.Fatalf("received %d entries, expected %d", len(received), (ledger.MaxSummarySize+ledger.MaxRows)/2)
	}
}

func TestAnswerFitsAtLargestAccountCounts(t *testing.T) {
	// A 15-digit balance, 2 million entries per chain, and 80 years of blocks.
	position := ledger.Checkpoint{Count: 1<<21 - 1, Height: 1<<28 - 1}
	for accountCount, rejectionCount := range map[uint32]int{1 << 20: 12, ledger.MaxAccounts: 3} {
		statement := &ledger.Statement{
			Height: position.Height, Number: accountCount - 1, AccountCount: accountCount,
			Account:    ledger.Account{Balance: 999_999_999_999_999, Sent: position, Received: position, RejectionEnd: position.Count},
			Path:       make([]chain.Hash, merkle.ComputeDepth(accountCount)),
			Rejections: slices.Repeat([]ledger.Rejection{{Sequence: position.Count - 1, Outcomes: ledger.OutcomeSummary{1}}}, rejectionCount),
		}
		if size := len((&ledger.Answer{Statement: statement}).AppendTo(nil)) + ledger.SealOverhead; size > testAnswerSize {
			t.Errorf("answer for %d accounts has %d bytes, expected at most %d", accountCount, size, testAnswerSize)
		}
	}
}

func TestQueryFindRestoresFromKey(t *testing.T) {
	f := newFixture(t, 9, 10)
	query := ledger.Query{Kind: ledger.QueryFind}
	if statement := f.fetchAnswer(deriveKey(7), query.Sign(f.genesis.ID(), deriveKey(7))).Statement; statement.Number != 7 {
		t.Fatalf("found account %d, expected 7", statement.Number)
	}
	if f.sealAnswer(query.Sign(f.genesis.ID(), deriveKey(9))) != nil {
		t.Fatal("a key without an account was answered")
	}
}

func TestInvalidRequestsGetNoAnswer(t *testing.T) {
	f := newFixture(t, 2, 10)
	f.commitBlock(f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}))
	f.commitBlock(f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}))
	signQuery := func(query ledger.Query) []byte { return query.Sign(f.genesis.ID(), deriveKey(0)) }
	for name, request := range map[string][]byte{
		"other account":   signQuery(ledger.Query{Kind: ledger.QueryBalance, Account: 1}),
		"unknown account": signQuery(ledger.Query{Kind: ledger.QueryBalance, Account: 2}),
		"other chain":     (&ledger.Query{Kind: ledger.QueryBalance}).Sign(chain.Hash{}, deriveKey(0)),
		"future count":    signQuery(ledger.Query{Kind: ledger.QuerySent, End: ledger.Checkpoint{Count: 3, Height: 2}}),
		"early height":    signQuery(ledger.Query{Kind: ledger.QuerySent, End: ledger.Checkpoint{Count: 2, Height: 1}}),
		"late height":     signQuery(ledger.Query{Kind: ledger.QuerySent, End: ledger.Checkpoint{Count: 1, Height: 2}}),
		"height 0":        signQuery(ledger.Query{Kind: ledger.QuerySent, End: ledger.Checkpoint{Count: 1}}),
		"unknown sender":  ledger.EncodeSubmission(0, []ledger.Transaction{f.signPayment(2, ledger.Output{Recipient: 1, Amount: 1})}),
	} {
		if f.sealAnswer(request) != nil {
			t.Errorf("%s: request was answered", name)
		}
	}
}

func TestBatchBoundsAndSharesHistoryReads(t *testing.T) {
	const accountCount = 200
	f := newFixture(t, accountCount, 10)
	var separate, shared []ledger.Request
	var block []ledger.Transaction
	for number := range uint32(accountCount) {
		f.commitBlock(f.signPayment(number, ledger.Output{Recipient: 0, Amount: 1000}))
		request, err := ledger.DecodeRequest((&ledger.Query{Kind: ledger.QuerySent, Account: number}).Sign(f.genesis.ID(), deriveKey(int(number))))
		requireNoError(t, err)
		separate = append(separate, request, ledger.Request{Account: number})
		shared, block = append(shared, ledger.Request{Account: number, FirstSequence: 1}), append(block, f.signPayment(number, ledger.Output{Recipient: 0, Amount: 1000}))
	}
	answers := f.state.AnswerBatch(separate, f, testAnswerSize)
	if f.readCount > maxBatchReads || slices.ContainsFunc(answers, func(answer []byte) bool { return answer == nil }) {
		t.Fatalf("%d reads, expected at most %d and an answer to every request", f.readCount, maxBatchReads)
	}
	f.commitBlock(block...)
	f.commitBlock()
	f.readCount = 0
	for number, answer := range f.state.AnswerBatch(shared, f, testAnswerSize) {
		if statement, err := ledger.OpenStatement(deriveKey(number), answer); err != nil || len(statement.Rejections) != 1 || f.readCount != 1 {
			t.Fatalf("statement %+v with error %v after %d reads, expected one rejection and one read", statement, err, f.readCount)
		}
	}
}

func TestMissingHistoryStillGivesStatement(t *testing.T) {
	f := newFixture(t, 2, 10)
	rejected := []ledger.Transaction{f.signPayment(0, ledger.Output{Recipient: 1, Amount: 11})}
	f.commitBlock(rejected...)
	f.commitBlock()
	f.blocks = nil
	statement := f.fetchAnswer(deriveKey(0), ledger.EncodeSubmission(0, rejected)).Statement
	if _, err := statement.ResolveOutcomes(ledger.Checkpoint{}, listCandidates(rejected)); !errors.Is(err, ledger.ErrHistoryNeeded) {
		t.Fatalf("error is %v, expected ErrHistoryNeeded", err)
	}
}

// TestEveryAnswerBitIsVerified flips each plaintext bit, as a dishonest exit could.
func TestEveryAnswerBitIsVerified(t *testing.T) {
	f := newFixture(t, 5, 10)
	f.commitBlock(f.signPayment(1, ledger.Output{Recipient: 0, Amount: 1}, ledger.Output{Recipient: 0, Amount: 2}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}))
	genuine := f.fetchAnswer(deriveKey(0), (&ledger.Query{Kind: ledger.QueryReceived}).Sign(f.genesis.ID(), deriveKey(0)))
	plaintext := genuine.AppendTo(nil)
	for bit := range 8 * len(plaintext) {
		modified := bytes.Clone(plaintext)
		modified[bit/8] ^= 1 << (bit % 8)
		answer, err := ledger.DecodeAnswer(modified, derivePublicKey(0))
		if err != nil || answer.Statement == nil || answer.Page == nil {
			continue
		}
		// The caller binds Statement.Height by its choice of header. Page.Start.Height is a hint.
		isAccepted := answer.Statement.Height == 1 && answer.Page.Start.Height == 0 &&
			answer.Statement.ComputeRoot() == f.blocks[0].AccountRoot && answer.Page.Verify(answer.Statement.Received)
		if isAccepted {
			t.Errorf("answer with bit %d flipped was accepted", bit)
		}
	}
}

func buildTestReceipt(f *fixture) *ledger.Receipt {
	transactions := []ledger.Transaction{f.signPayment(0, ledger.Output{Recipient: 1, Amount: 3}, ledger.Output{Recipient: 1, Amount: 300}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})}
	f.commitBlock(transactions...)
	statement := f.fetchAnswer(deriveKey(0), ledger.EncodeSubmission(0, transactions)).Statement
	entries, err := statement.ResolveOutcomes(ledger.Checkpoint{}, listCandidates(transactions))
	requireNoError(f.t, err)
	return &ledger.Receipt{Proof: []byte("proof"), Statement: *statement, Page: ledger.Page{Sent: entries}, Transaction: transactions[0]}
}

func TestReceipt(t *testing.T) {
	f := newFixture(t, 3, 10)
	encoded := buildTestReceipt(f).Encode()
	for name, modify := range map[string]func(*ledger.Receipt){
		"genuine": nil,
		"outcome": func(r *ledger.Receipt) { r.Page.Sent[0].Outcomes = nil },
		"transaction": func(r *ledger.Receipt) {
			r.Transaction = f.signContents(ledger.Contents{Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: 9}}})
		},
		"account": func(r *ledger.Receipt) { r.Statement.Number = 1 },
	} {
		receipt, err := ledger.DecodeReceipt(encoded)
		requireNoError(t, err)
		if modify != nil {
			modify(receipt)
		}
		executed, err := receipt.Verify(f.blocks[0].AccountRoot)
		isAccepted := err == nil && slices.Equal(executed.Outcomes, []ledger.Outcome{ledger.OutcomeConfirmed, ledger.OutcomeInsufficientFunds})
		if modify == nil && !isAccepted || modify != nil && err == nil {
			t.Errorf("%s: Verify returned %+v and error %v", name, executed, err)
		}
	}
}
