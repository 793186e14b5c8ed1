package state

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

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
		"unknown sender":  newSubmission(f.signPayment(2, ledger.Output{Recipient: 1, Amount: 1})).Encode(),
		"forged payment":  newSubmission(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel}, deriveKey(1))).Encode(),
	} {
		if f.sealAnswer(request) != nil {
			t.Errorf("%s: request was answered", name)
		}
	}
}

func TestLongOutcomeSummariesDoNotStopPaging(t *testing.T) {
	f := newFixture(t, 2, 1_000_000)
	alternating := slices.Repeat([]ledger.Output{{Recipient: 9, Amount: 1}, {Recipient: 1, Amount: 1}}, ledger.MaxRows/2)
	transactions := []ledger.Transaction{f.signPayment(0, alternating[:170]...), f.signPayment(0, alternating[:ledger.MaxSummarySize]...), f.signPayment(0, alternating...)}
	f.commitBlock(transactions...)
	sent := f.fetchHistory(deriveKey(0), ledger.Query{Kind: ledger.QuerySent}).Sent
	if outcomes, verdict := sent[0].Match(transactions[0]); verdict != ledger.VerdictSame || outcomes[168] != ledger.OutcomeUnknownAccount {
		t.Fatalf("the most rows that fit a packet have outcomes %q and verdict %d", outcomes, verdict)
	}
	if _, verdict := sent[2].Match(transactions[2]); verdict != ledger.VerdictUnknown {
		t.Fatalf("verdict on a hashed summary is %d, expected VerdictUnknown", verdict)
	}
	if received := f.fetchHistory(deriveKey(1), ledger.Query{Kind: ledger.QueryReceived, Account: 1}).Received; len(received) != (170+ledger.MaxSummarySize+ledger.MaxRows)/2 {
		t.Fatalf("received %d entries", len(received))
	}
}

func TestBatchBoundsAndSharesHistoryReads(t *testing.T) {
	const accountCount = 200
	f := newFixture(t, accountCount, 10)
	var sentQueries, receivedQueries []ledger.Request
	var rows []ledger.Output
	decodeQuery := func(kind ledger.QueryKind, number uint32) ledger.Request {
		request, err := ledger.DecodeRequest((&ledger.Query{Kind: kind, Account: number}).Sign(f.genesis.ID(), deriveKey(int(number))))
		requireNoError(t, err)
		return request
	}
	for number := range uint32(accountCount) {
		f.commitBlock(f.signPayment(number, ledger.Output{Recipient: 0, Amount: 1000}))
		sentQueries, receivedQueries = append(sentQueries, decodeQuery(ledger.QuerySent, number)), append(receivedQueries, decodeQuery(ledger.QueryReceived, number))
		rows = append(rows, ledger.Output{Recipient: number, Amount: 1})
	}
	answers := f.state.AnswerBatch(sentQueries, f, testAnswerSize)
	if f.readCount > maxBatchReads || slices.ContainsFunc(answers, func(answer []byte) bool { return answer == nil }) {
		t.Fatalf("%d reads, expected at most %d and an answer to every request", f.readCount, maxBatchReads)
	}
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: rows}))
	f.commitBlock()
	f.readCount = 0
	for number, sealed := range f.state.AnswerBatch(receivedQueries, f, testAnswerSize) {
		if answer, err := ledger.OpenAnswer(deriveKey(number), sealed); err != nil || answer.Page == nil || f.readCount != 1 {
			t.Fatalf("account %d: answer is %+v with error %v after %d reads, expected a page and 1 read", number, answer, err, f.readCount)
		}
	}
}

func TestEveryBitOfAnAnswerIsVerified(t *testing.T) {
	f := newFixture(t, 3, 10)
	f.commitBlock(f.signPayment(1, ledger.Output{Recipient: 0, Amount: 1}, ledger.Output{Recipient: 0, Amount: 2}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}))
	account, _ := f.state.GetAccount(0)
	sealed := f.sealAnswer((&ledger.Query{Kind: ledger.QueryReceived, HasViewKey: true}).Sign(f.genesis.ID(), deriveKey(0)))
	for bit := -1; bit < 8*len(sealed); bit++ {
		answer, err := ledger.OpenAnswerWithViewKey(deriveKey(0), account.ViewKey, flipBit(sealed, bit))
		// The caller binds Height by its choice of header. Page.Start.Height is a hint.
		isAccepted := err == nil && answer.Statement != nil && answer.Page != nil && answer.Height == 1 && answer.Page.Start.Height == 0 &&
			answer.Statement.Verify(f.blocks[0].AccountRoot) && answer.Page.Verify(answer.Statement.Received)
		if isAccepted != (bit < 0) {
			t.Errorf("with bit %d flipped, acceptance is %t", bit, isAccepted)
		}
	}
}

// flipBit returns a copy of data, which is unchanged for a negative bit.
func flipBit(data []byte, bit int) []byte {
	if data = slices.Clone(data); bit >= 0 {
		data[bit/8] ^= 1 << (bit % 8)
	}
	return data
}
