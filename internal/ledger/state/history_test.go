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
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: 1}, deriveKey(9)))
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

// The account has skipped the sequence number that is ledger.WindowSize below the code's.
func TestPagesOfAnExpiredCodeReachTheEntryThatProvesIt(t *testing.T) {
	const sequence = 100
	for _, entriesPerBlock := range []uint64{1, 5} {
		f := newFixture(t, 2, 10)
		signCancel := func(sequence uint64) ledger.Transaction {
			return f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: sequence})
		}
		f.commitBlock(signCancel(0), signCancel(1))
		for count := range uint64(40) {
			var later []ledger.Transaction
			for index := range entriesPerBlock {
				later = append(later, signCancel(sequence+ledger.WindowSize+count*entriesPerBlock+index))
			}
			f.commitBlock(later...)
			submission := newSubmission(signCancel(sequence))
			for submission.End = f.fetchConfirmation(submission).Page.Start; submission.End.Count > 1; {
				confirmation := f.fetchConfirmation(submission)
				if confirmation == nil || !confirmation.Page.Verify(submission.End) {
					t.Fatalf("after %d blocks of %d entries, the cursor %d gets no valid page", count+1, entriesPerBlock, submission.End.Count)
				}
				submission.End = confirmation.Page.Start
			}
			if submission.End.Count != 1 {
				t.Fatalf("the pages start at entry %d, expected 1", submission.End.Count)
			}
		}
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
		f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: sequence}, deriveKey(9)))
	}
	var violation error
	if f.sealAnswer(newSubmission(executed).Encode()) == nil {
		violation = errors.New("the executed transaction has no answer")
	}
	knownissue.ExpectFailure(t, violation)
}
