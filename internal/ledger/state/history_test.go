package state

import (
	"errors"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Each account has maxPageReads blocks of its own. The first eight ask for several pages each, ahead of the others.
func TestEarlierRequestsDoNotUseUpTheBlockReads(t *testing.T) {
	const accountCount, floodingCount = 20, 8
	f := newFixture(t, accountCount, 1000)
	var requests []ledger.Request
	for number := range uint32(accountCount) {
		for count := 1; count <= maxPageReads; count++ {
			f.commitBlock(f.signPayment(number, ledger.Output{Recipient: 0, Amount: 1}))
			if account, _ := f.state.GetAccount(number); count == maxPageReads || number < floodingCount {
				query := ledger.Query{Kind: ledger.QuerySent, Account: number, End: account.Sent}
				request, err := ledger.DecodeRequest(query.Sign(f.genesis.ID(), deriveKey(int(number))))
				requireNoError(t, err)
				requests = append(requests, request)
			}
		}
	}
	isAnswered := make([]bool, accountCount)
	for index, answer := range f.state.AnswerBatch(requests, f, testAnswerSize) {
		isAnswered[requests[index].Account] = isAnswered[requests[index].Account] || answer != nil
	}
	if slices.Contains(isAnswered, false) || f.readCount > maxBatchReads {
		t.Errorf("%d reads answered the accounts %v, expected all", f.readCount, isAnswered)
	}
}

func TestOnlyAnExecutedTransactionOfAReplacedKeyIsAnswered(t *testing.T) {
	f := newFixture(t, 2, 10)
	row := ledger.Output{Recipient: 1, Amount: 1}
	executed, unexecuted := f.signPayment(0, row), f.signPayment(0, row)
	f.commitBlock(executed)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindReplaceKey, Keys: [][32]byte{derivePublicKey(0), derivePublicKey(9)},
	}))
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Packed: true, Sequence: 1}, deriveKey(9)))
	for range maxSentLogCount {
		f.commitBlock(f.signPayment(1, row))
	}
	confirmation := f.fetchConfirmation(newSubmission(executed))
	if confirmation == nil || confirmation.Omitted != 1 {
		t.Fatalf("the confirmation is %+v, expected one that omits the transaction", confirmation)
	}
	paged := newSubmission(executed)
	paged.End = confirmation.Page.Start
	if _, verdict := f.fetchConfirmation(paged).Page.Sent[0].Match(executed); verdict != ledger.VerdictSame {
		t.Errorf("the page's first entry has verdict %d, expected VerdictSame", verdict)
	}
	if f.sealAnswer(newSubmission(unexecuted).Encode()) != nil {
		t.Error("a transaction of the replaced key that never executed was answered")
	}
}

func TestKnownIssueOldCodeOfAReplacedKeyGetsNoAnswer(t *testing.T) {
	f := newFixture(t, 2, 10)
	executed := f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})
	f.commitBlock(executed)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindReplaceKey, Keys: [][32]byte{derivePublicKey(0), derivePublicKey(9)},
	}))
	for sequence := uint64(1); sequence <= maxSentLogCount; sequence++ {
		f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Packed: true, Sequence: sequence}, deriveKey(9)))
	}
	var violation error
	if f.sealAnswer(newSubmission(executed).Encode()) == nil {
		violation = errors.New("the executed transaction has no answer")
	}
	knownissue.ExpectFailure(t, violation)
}
