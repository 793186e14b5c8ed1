package state

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

func payOne(amount uint64) ledger.Output { return ledger.Output{Recipient: 1, Amount: amount} }

func requireMatch(t *testing.T, entry ledger.SentEntry, transaction ledger.Transaction, expected ...ledger.Outcome) {
	t.Helper()
	if outcomes, verdict := entry.Match(transaction); verdict != ledger.VerdictSame || !slices.Equal(outcomes, expected) {
		t.Fatalf("outcomes are %q with verdict %d, expected %q", outcomes, verdict, expected)
	}
}

func TestConfirmationProvesOneTransactionAndHidesTheRest(t *testing.T) {
	f := newFixture(t, 5, 987_654_321)
	earlier, carried := f.signPayment(0, payOne(1)), f.signPayment(0, payOne(ledger.MaxAmount))
	sameBlock, nextBlock := f.signPayment(0, payOne(ledger.MaxAmount), payOne(2)), f.signPayment(0, payOne(3))
	f.commitBlock(earlier, carried, sameBlock)
	f.commitBlock(nextBlock)
	confirmation := f.fetchConfirmation(newSubmission(carried))
	if len(confirmation.Page.Sent) != 3 || confirmation.Omitted != 0 || f.readCount != 0 {
		t.Fatalf("confirmation is %+v after %d reads, expected 3 entries and none", confirmation, f.readCount)
	}
	requireMatch(t, confirmation.Page.Sent[0], carried, ledger.OutcomeInsufficientFunds)
	for _, entry := range confirmation.Page.Sent[1:] {
		if entry.ID != (chain.Hash{}) || entry.Transaction != nil || entry.Outcomes != nil {
			t.Errorf("entry %+v is not opaque", entry)
		}
	}
	confirmation = f.fetchConfirmation(ledger.Submission{Transactions: []ledger.Transaction{nextBlock}})
	statement := confirmation.OpenStatement(derivePublicKey(0), confirmation.SealedKey.Open(deriveKey(0)))
	if account, _ := f.state.GetAccount(0); statement == nil || statement.Account != account {
		t.Fatalf("the owner reads %+v, expected %+v", statement, account)
	}
	if confirmation.OpenStatement(derivePublicKey(0), confirmation.SealedKey.Open(deriveKey(1))) != nil {
		t.Error("another key reads the balance")
	}
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Keys: [][32]byte{derivePublicKey(0), derivePublicKey(9)}}))
	if f.fetchConfirmation(newSubmission(nextBlock)).OpenStatement(derivePublicKey(9), statement.ViewKey) != nil {
		t.Error("the view key of a replaced key reads the balance")
	}
}

func TestBatchBoundsTheKeyExchangesOfFirstPayments(t *testing.T) {
	f := newFixture(t, 2, 10)
	known := []ledger.Transaction{f.signPayment(0, payOne(1))}
	f.commitBlock(known...)
	request, err := ledger.DecodeRequest(ledger.Submission{Transactions: known}.Encode())
	requireNoError(t, err)
	for index, data := range f.state.AnswerBatch(slices.Repeat([]ledger.Request{request}, maxSealedConfirmations+1), f, testAnswerSize) {
		confirmation, err := ledger.DecodeConfirmation(data, 0, known)
		if err != nil || !confirmation.Verify(f.blocks[0].AccountRoot) || (confirmation.SealedKey != nil) != (index < maxSealedConfirmations) {
			t.Fatalf("answer %d is %+v with error %v", index, confirmation, err)
		}
	}
}

func TestEveryBitOfAConfirmationIsVerified(t *testing.T) {
	f := newFixture(t, 3, 10)
	known := []ledger.Transaction{f.signPayment(0, payOne(50), payOne(1))}
	f.commitBlock(known[0], f.signPayment(0, payOne(1)))
	account, _ := f.state.GetAccount(0)
	data := f.sealAnswer(newSubmission(known...).Encode())
	genuine := f.fetchConfirmation(newSubmission(known...))
	for bit := range 8 * len(data) {
		confirmation, err := ledger.DecodeConfirmation(flipBit(data, bit), 0, known)
		if err != nil || !confirmation.Verify(f.blocks[0].AccountRoot) {
			continue
		}
		requireMatch(t, confirmation.Page.Sent[0], known[0], ledger.OutcomeInsufficientFunds, ledger.OutcomeConfirmed)
		statement := confirmation.OpenStatement(account.Key, account.ViewKey)
		if confirmation.Proof.Sent != genuine.Proof.Sent || confirmation.Proof.Path.AccountCount != 3 || statement != nil && statement.Account != account {
			t.Errorf("with bit %d flipped, %+v was accepted", bit, confirmation)
		}
	}
}

func TestDifferentTransactionAtSequenceIsProven(t *testing.T) {
	f := newFixture(t, 2, 10)
	payment := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: []ledger.Output{payOne(50)}}
	own, other := f.signUnsigned(payment), f.signUnsigned(payment)
	f.commitBlock(other)
	entry := f.fetchConfirmation(newSubmission(own)).Page.Sent[0]
	if _, verdict := entry.Match(own); verdict != ledger.VerdictDifferent {
		t.Fatalf("verdict is %d, expected VerdictDifferent", verdict)
	}
	// An exit that withholds a rejection cannot make it look like a different transaction.
	requireMatch(t, entry, other, ledger.OutcomeInsufficientFunds)
}

func TestCarrierPagesBackToAnOldTransactionAndNoFurther(t *testing.T) {
	f := newFixture(t, 2, 1000)
	f.commitBlock(f.signPayment(0, payOne(1)))
	submission := newSubmission(f.signPayment(0, payOne(5000)))
	f.commitBlock(submission.Transactions...)
	for range maxSentLogCount + 5 {
		f.commitBlock(f.signPayment(0, payOne(1)), f.signPayment(0, payOne(1)))
	}
	confirmation := f.fetchConfirmation(submission)
	if confirmation.Omitted != 1 || len(confirmation.Page.Sent) != 0 || f.readCount != 0 {
		t.Fatalf("confirmation is %+v after %d reads, expected an incomplete one and none", confirmation, f.readCount)
	}
	page := confirmation.Page
	for page.Start.Count > 1 {
		submission.End = page.Start
		if page = f.fetchConfirmation(submission).Page; !page.Verify(submission.End) {
			t.Fatalf("page %+v does not end at %+v", page, submission.End)
		}
	}
	requireMatch(t, page.Sent[0], submission.Transactions[0], ledger.OutcomeInsufficientFunds)
}

func TestEveryTransactionOfABusyPayerIsProvenInOneAnswer(t *testing.T) {
	f := newFixture(t, 2, 150)
	var transactions []ledger.Transaction
	for range maxItemAge + 2 {
		for range 100 {
			transactions = append(transactions, f.signPayment(0, payOne(1)))
		}
		f.commitBlock(transactions[len(transactions)-100:]...)
	}
	for index, transaction := range transactions[100:] {
		confirmation, expected := f.fetchConfirmation(newSubmission(transaction)), ledger.OutcomeConfirmed
		root := f.blocks[confirmation.Proof.Height-1].AccountRoot
		if index >= 50 {
			expected = ledger.OutcomeInsufficientFunds
		}
		requireMatch(t, confirmation.Page.Sent[0], transaction, expected)
		receipt, err := ledger.DecodeReceipt(ledger.NewReceipt(nil, confirmation.Proof, &confirmation.Page, 0, transaction, []ledger.Outcome{expected}).Encode())
		requireNoError(t, err)
		_, err = receipt.Verify(root)
		requireNoError(t, err)
		if confirmation.Proof.Number++; confirmation.Verify(root) {
			t.Fatal("the proof verifies for another account")
		}
	}
	if f.readCount != 0 || f.fetchConfirmation(newSubmission(transactions[0])).Omitted != 1 {
		t.Errorf("%d reads, expected none, and no proof from a block whose header a phone may lack", f.readCount)
	}
	restored, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
	if err != nil || restored.GetSummary() != f.state.GetSummary() {
		t.Errorf("the snapshot gives another state or error %v", err)
	}
}

func TestCarriersOfOnePayerAllGetTheirPagesFromOneRead(t *testing.T) {
	f := newFixture(t, 2, 1000)
	var transactions []ledger.Transaction
	for range 8 {
		transactions = append(transactions, f.signPayment(0, payOne(1)))
	}
	f.commitBlock(transactions...)
	f.commitBlock()
	account, _ := f.state.GetAccount(0)
	requests := make([]ledger.Request, len(transactions))
	for index := range requests {
		requests[index], _ = ledger.DecodeRequest(ledger.Submission{Transactions: transactions[index:][:1], End: account.Sent}.Encode())
	}
	for index, data := range f.state.AnswerBatch(requests, f, testAnswerSize) {
		confirmation, err := ledger.DecodeConfirmation(data, 0, transactions[index:][:1])
		if err != nil || !confirmation.Page.Verify(account.Sent) || f.readCount != 1 {
			t.Fatalf("carrier %d got %+v and error %v after %d reads", index, confirmation, err, f.readCount)
		}
		requireMatch(t, confirmation.Page.Sent[0], transactions[index], ledger.OutcomeConfirmed)
	}
}

func TestViewKeyComesAloneIfAStatementDoesNotFitBesideIt(t *testing.T) {
	f := newFixture(t, 2, 10)
	fetchAnswer := func(viewKey ledger.ViewKey) *ledger.Answer {
		request, err := ledger.DecodeRequest((&ledger.Query{Kind: ledger.QueryFind, HasViewKey: viewKey != ledger.ViewKey{}}).Sign(f.genesis.ID(), deriveKey(1)))
		requireNoError(t, err)
		// This leaves as little room beside the path as the largest account count does.
		answer, err := ledger.OpenAnswerWithViewKey(deriveKey(1), viewKey, f.state.AnswerBatch([]ledger.Request{request}, f, 155)[0])
		requireNoError(t, err)
		return answer
	}
	first := fetchAnswer(ledger.ViewKey{})
	if second := fetchAnswer(first.ViewKey); first.Statement != nil || !second.Statement.Verify(f.genesis.AccountRoot) {
		t.Fatalf("answers are %+v and %+v, expected a statement only in the second", first, second)
	}
}

func TestSaltDependsOnEveryChangeAndNotOnEmptyBlocks(t *testing.T) {
	f := newFixture(t, 3, 10)
	first := f.executeBatches(testMaxBodyBytes, f.checkTransactions(f.signPayment(0, payOne(1))))
	second := f.executeBatches(testMaxBodyBytes, f.checkTransactions(f.signPayment(2, payOne(1))))
	if bytes.Equal(first.AccountRoot[:16], second.AccountRoot[:16]) {
		t.Error("two different blocks have the same salt")
	}
	f.commitExecution(first)
	if f.commitBlock(); f.blocks[1].AccountRoot != first.AccountRoot {
		t.Error("an empty block changed the root")
	}
}

// upgradeFormat makes the next block the first of format 2.
func (f *fixture) upgradeFormat() {
	f.state.next.protocol = &chain.Protocol{Format: chain.Format2, FormatHeight: uint64(len(f.blocks) + 1), Parameters: new(chain.GetDefaultParameters(""))}
}

func TestSentChainContinuesAcrossTheFormatChange(t *testing.T) {
	f := newFormatFixture(t, chain.Format1, 3, 10)
	transactions := []ledger.Transaction{f.signPayment(0, payOne(50)), f.signPayment(0, payOne(1))}
	f.commitBlock(transactions[0])
	restored, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
	requireNoError(t, err)
	f.upgradeFormat()
	transactions = append(transactions, f.signPayment(0, payOne(2)))
	f.commitBlock(transactions[1:]...)
	sent := f.fetchHistory(deriveKey(0), ledger.Query{Kind: ledger.QuerySent}).Sent
	for index, expected := range []ledger.Outcome{ledger.OutcomeInsufficientFunds, ledger.OutcomeConfirmed, ledger.OutcomeConfirmed} {
		requireMatch(t, sent[index], transactions[index], expected)
	}
	restored.next = f.state.next
	replayed, err := restored.Replay(2, f.blocks[1].Body)
	requireNoError(t, err)
	if restored.Commit(replayed); !bytes.Equal(restored.EncodeSnapshot(), f.state.EncodeSnapshot()) {
		t.Error("a state that was converted from a snapshot differs")
	}
}

func buildTestReceipt(f *fixture) *ledger.Receipt {
	transaction := f.signPayment(0, payOne(3), ledger.Output{Recipient: 2, Amount: 77_777})
	executed := f.commitBlock(transaction, f.signPayment(0, payOne(1)))
	confirmation := f.fetchConfirmation(newSubmission(transaction))
	return ledger.NewReceipt([]byte("proof"), confirmation.Proof, &confirmation.Page, 0, transaction, executed[0].Outcomes)
}

func TestReceiptDisclosesOnlyTheChosenRows(t *testing.T) {
	f := newFixture(t, 3, 10)
	whole, err := ledger.DecodeReceipt(buildTestReceipt(f).Encode())
	requireNoError(t, err)
	if executed, err := whole.Verify(f.blocks[0].AccountRoot); err != nil || !slices.Equal(executed.Outcomes, []ledger.Outcome{ledger.OutcomeConfirmed, ledger.OutcomeInsufficientFunds}) {
		t.Fatalf("Verify returned %+v and error %v", executed, err)
	}
	requireNoError(t, whole.Restrict(func(rowIndex int) bool { return rowIndex == 0 }))
	file := whole.Encode()
	for name, modify := range map[string]func(*ledger.Receipt){
		"genuine": nil,
		"outcome": func(r *ledger.Receipt) { r.Rows[0].Outcome++ },
		"amount":  func(r *ledger.Receipt) { r.Rows[0].Amount++ },
		"row":     func(r *ledger.Receipt) { r.Rows[1] = r.Rows[0] },
		"account": func(r *ledger.Receipt) { r.Confirmation.Proof.Number = 1 },
		"id":      func(r *ledger.Receipt) { r.Confirmation.Page.Sent[0].ID[0]++ },
		"whole":   func(r *ledger.Receipt) { r.Transaction = f.signPayment(0, payOne(9)) },
	} {
		receipt, err := ledger.DecodeReceipt(file)
		requireNoError(t, err)
		if modify != nil {
			modify(receipt)
		}
		executed, err := receipt.Verify(f.blocks[0].AccountRoot)
		isAccepted := err == nil && slices.Equal(executed.Outputs, []ledger.Output{payOne(3)}) && len(receipt.Transaction) == 0 && receipt.Rows[1].Amount == 0
		if modify == nil && !isAccepted || modify != nil && err == nil {
			t.Errorf("%s: Verify returned %+v and error %v", name, executed, err)
		}
	}
}

func TestReceiptOfAFormat1BlockCannotHideRows(t *testing.T) {
	f := newFormatFixture(t, chain.Format1, 3, 10)
	transaction := f.signPayment(0, payOne(1), payOne(2))
	executed := f.commitBlock(transaction)
	f.upgradeFormat()
	f.commitBlock()
	answer := f.fetchAnswer(deriveKey(0), (&ledger.Query{Kind: ledger.QuerySent}).Sign(f.genesis.ID(), deriveKey(0)))
	receipt, err := ledger.DecodeReceipt(ledger.NewReceipt(nil, answer.Statement.GetProof(), answer.Page, 0, transaction, executed[0].Outcomes).Encode())
	requireNoError(t, err)
	_, err = receipt.Verify(f.blocks[1].AccountRoot)
	requireNoError(t, err)
	if err := receipt.Restrict(func(rowIndex int) bool { return rowIndex == 0 }); !errors.Is(err, ledger.ErrNotRestrictable) {
		t.Errorf("Restrict returned %v, expected ErrNotRestrictable", err)
	}
}
