package state

import (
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
	forged := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Packed: true, Outputs: []ledger.Output{payOne(1)}}, deriveKey(1))
	for _, transactions := range [][]ledger.Transaction{{carried}, {carried, forged}, {forged, carried}} {
		submission := ledger.Submission{Transactions: transactions, HasViewKey: true, End: ledger.Checkpoint{Count: 8, Height: 8}}
		if f.sealAnswer(submission.Encode()) != nil {
			t.Errorf("%d transactions, of which only sequence 127 is signed, got the page before entry 8", len(transactions))
		}
	}
}
