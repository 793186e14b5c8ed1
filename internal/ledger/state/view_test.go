package state

import (
	"reflect"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestViewAnswersAsTheCommittedStateWill(t *testing.T) {
	f := newFixture(t, 9, 10)
	transactions := []ledger.Transaction{f.signPayment(7, ledger.Output{Recipient: 2, Amount: 4}), f.signPayment(7, ledger.Output{Recipient: 2, Amount: 40})}
	request, err := ledger.DecodeRequest(newSubmission(transactions...).Encode())
	requireNoError(t, err)
	fetchSealed := func(view *View) []byte { return view.AnswerBatch([]ledger.Request{request}, f, testAnswerSize)[0] }
	fetchAnswer := func(view *View) *ledger.Confirmation {
		confirmation, err := ledger.DecodeConfirmation(fetchSealed(view), 7, transactions)
		requireNoError(t, err)
		return confirmation
	}
	execution := f.executeBatches(1<<20, f.checkTransactions(transactions...))
	view, rival := f.state.NewView(execution), f.state.NewView(f.executeBatches(1<<20, f.checkTransactions(transactions[0])))
	early := fetchAnswer(view)
	f.commitExecution(execution)
	expected := f.fetchConfirmation(newSubmission(transactions...))
	if !reflect.DeepEqual(early, expected) || !reflect.DeepEqual(fetchAnswer(view), expected) {
		t.Fatalf("view answered %+v before the commit, expected %+v before and after it", early, expected)
	}
	if fetchSealed(rival) != nil {
		t.Error("the view of a block that was not committed still answers")
	}
	if f.commitBlock(); fetchSealed(view) != nil {
		t.Error("the view answers after the next commit")
	}
}
