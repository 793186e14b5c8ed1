package state

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// Every network that the genesis command builds has an empty allocation, so its first seed is public.
func TestViewKeyDoesNotFollowFromGenesisAndABalanceCode(t *testing.T) {
	f := newFixture(t, 0, 0)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(0), derivePublicKey(1)}}))
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{payOne(4321)}}))
	code := (&ledger.Query{Kind: ledger.QueryBalance, Account: 1, HasViewKey: true}).Sign(f.genesis.ID(), deriveKey(1))
	request, err := ledger.DecodeRequest(code)
	requireNoError(t, err)
	sealed, carrierKey := f.sealAnswer(code), deriveKey(7)

	account, _ := f.state.GetAccount(1)
	if answer, err := ledger.OpenAnswerWithViewKey(carrierKey, account.ViewKey, sealed); err != nil || answer.Statement.Balance != 4321 {
		t.Fatalf("the account's view key opens %+v, %v, expected balance 4321", answer, err)
	}
	derived := ledger.ConvertAccounts(nil).DeriveViewKey(request.Account, request.Query.Key)
	if answer, err := ledger.OpenAnswerWithViewKey(carrierKey, derived, sealed); err == nil && answer.Statement != nil {
		t.Fatalf("a view key derived from public values opens balance %d", answer.Statement.Balance)
	}
}

func TestUnsignedTransactionDoesNotExtendACarriersPages(t *testing.T) {
	f := newFixture(t, 2, 1000)
	var carried ledger.Transaction
	for range 2 * ledger.WindowSize {
		carried = f.signPayment(0, payOne(1))
		f.commitBlock(carried)
	}
	forged := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: []ledger.Output{payOne(1)}}, deriveKey(1))
	for _, transactions := range [][]ledger.Transaction{{carried}, {carried, forged}, {forged, carried}} {
		submission := ledger.Submission{Transactions: transactions, HasViewKey: true, End: ledger.Checkpoint{Count: 8, Height: 8}}
		if f.sealAnswer(submission.Encode()) != nil {
			t.Errorf("%d transactions, of which only sequence 127 is signed, got the page before entry 8", len(transactions))
		}
	}
}

func TestFormerValidatorLosesEveryViewKey(t *testing.T) {
	f := newFixture(t, 3, 1000)
	payment := f.signPayment(0, payOne(1))
	f.commitBlock(payment)
	former, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
	requireNoError(t, err)
	f.commitBlock(f.signPayment(2, payOne(1))) // The former validator never sees this one.
	for height := uint64(ledger.ViewKeyLifetime - 1); height < ledger.ViewKeyLifetime+4; height++ {
		before := slices.Clone(f.state.accounts)
		streamed, err := f.state.ExecuteChunks(height, nil)
		requireNoError(t, err)
		if f.commitExecution(f.state.Execute(height, nil, testMaxBodyBytes)); f.state.GetSummary().AccountRoot != streamed.AccountRoot {
			t.Fatalf("at height %d a streamed block has another root", height)
		}
		former.Commit(former.Execute(height, nil, testMaxBodyBytes))
		f.reloadSnapshot()
		for number, account := range f.state.accounts {
			isRotated := account.ViewKey != before[number].ViewKey
			if account.ViewKey = before[number].ViewKey; account != before[number] || isRotated != (height == ledger.ViewKeyLifetime+uint64(number)) {
				t.Errorf("at height %d account %d changed from %+v to %+v; rotated: %t", height, number, before[number], account, isRotated)
			}
		}
	}
	confirmation := f.fetchConfirmation(ledger.Submission{Transactions: []ledger.Transaction{payment}})
	if confirmation.OpenStatement(derivePublicKey(0), former.accounts[0].ViewKey) != nil {
		t.Error("the former validator reads the balance with an old transaction")
	}
	if statement := confirmation.OpenStatement(derivePublicKey(0), confirmation.SealedKey.Open(deriveKey(0))); statement == nil || statement.Balance != 999 {
		t.Errorf("the owner reads %+v, expected balance 999", statement)
	}
}
