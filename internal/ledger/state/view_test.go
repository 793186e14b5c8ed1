package state

import (
	"reflect"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestViewAnswersAsTheCommittedStateWill(t *testing.T) {
	f := newFixture(t, 9, 10)
	transactions := []ledger.Transaction{f.signPayment(7, ledger.Output{Recipient: 2, Amount: 4}), f.signPayment(7, ledger.Output{Recipient: 2, Amount: 40})}
	request, err := ledger.DecodeRequest(ledger.EncodeSubmission(7, transactions))
	requireNoError(t, err)
	fetchSealed := func(view *View) []byte { return view.AnswerBatch([]ledger.Request{request}, f, 1024)[0] }
	fetchAnswer := func(view *View) *ledger.Answer {
		answer, err := ledger.OpenAnswer(deriveKey(7), fetchSealed(view))
		requireNoError(t, err)
		return answer
	}
	execution := f.executeBatches(1<<20, f.checkTransactions(transactions...))
	view, rival := f.state.NewView(execution), f.state.NewView(f.executeBatches(1<<20, f.checkTransactions(transactions[0])))
	early := fetchAnswer(view)
	f.commitExecution(execution)
	expected := f.fetchAnswer(deriveKey(7), ledger.EncodeSubmission(7, transactions))
	if !reflect.DeepEqual(early, expected) || !reflect.DeepEqual(fetchAnswer(view), expected) {
		t.Fatalf("view answered %+v before the commit, expected %+v before and after it", early.Statement, expected.Statement)
	}
	if fetchSealed(rival) != nil {
		t.Error("the view of a block that was not committed still answers")
	}
	if f.commitBlock(); fetchSealed(view) != nil {
		t.Error("the view answers after the next commit")
	}
}
