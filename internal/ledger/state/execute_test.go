package state

import (
	"bytes"
	"crypto/ed25519"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

func TestRowsExecuteInOrderWithSeparateOutcomes(t *testing.T) {
	f := newFixture(t, 3, 100)
	f.requireOutcomes(f.signPayment(0, ledger.Output{Recipient: 1, Amount: 60}, ledger.Output{Recipient: 2, Amount: 60}, ledger.Output{Recipient: 3, Amount: 1}, ledger.Output{Recipient: 0, Amount: 40}, ledger.Output{Recipient: 2, Amount: 40}),
		ledger.OutcomeConfirmed, ledger.OutcomeInsufficientFunds, ledger.OutcomeUnknownAccount, ledger.OutcomeConfirmed, ledger.OutcomeConfirmed)
	f.requireBalances(0, 160, 140)
}

func TestTransactionExecutesAtMostOnce(t *testing.T) {
	f := newFixture(t, 2, 100)
	confirmed, rejected := f.signPayment(0, ledger.Output{Recipient: 1, Amount: 10}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 150})
	oldBatch := f.checkTransactions(confirmed, rejected)
	f.commitBlock(confirmed, rejected, confirmed)
	f.commitBlock(f.signPayment(1, ledger.Output{Recipient: 0, Amount: 100}))

	newBatch := f.checkTransactions(confirmed, rejected)
	if newBatch.StaleCount != 2 {
		t.Fatalf("StaleCount is %d, expected 2", newBatch.StaleCount)
	}
	if executed := f.commitExecution(f.executeBatches(testMaxBodyBytes, oldBatch, newBatch)); len(executed) != 0 {
		t.Fatalf("executed again: %+v", executed)
	}
	f.requireBalances(190, 10)
}

func TestSequenceNumbersExecuteOnceInAnyOrderWithinTheWindow(t *testing.T) {
	f := newFixture(t, 2, 100)
	signAt := func(sequence, amount uint64) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Sequence: sequence, Outputs: []ledger.Output{{Recipient: 1, Amount: amount}}})
	}
	f.commitBlock(signAt(ledger.WindowSize, 1), signAt(ledger.MaxSequenceJump, 32))
	f.requireBalances(99)
	f.commitBlock(signAt(0, 32), signAt(1, 2), signAt(ledger.WindowSize, 32), signAt(3*ledger.WindowSize, 4))
	f.requireBalances(93)
	f.commitBlock(signAt(1, 32), signAt(2, 32), signAt(2*ledger.WindowSize, 32), signAt(2*ledger.WindowSize+1, 8))
	f.requireBalances(85)
}

func TestSequenceGapDefersLaterTransactionsInFormat1(t *testing.T) {
	f := newFormatFixture(t, chain.Format1, 2, 100)
	first, second, third := f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 2}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 4})
	f.commitBlock(third, first)
	f.requireBalances(99)
	f.commitBlock(third, second)
	f.requireBalances(93)
}

func TestCancelPrecedesPaymentInOneBlock(t *testing.T) {
	f := newFixture(t, 2, 100)
	payment := f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})
	executed := f.commitBlock(payment, f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel}))
	if len(executed) != 1 || executed[0].Kind != ledger.KindCancel {
		t.Fatalf("executed %+v, expected only the cancel", executed)
	}
	f.commitBlock(payment)
	f.requireBalances(100, 100)
}

func TestCheckDropsUnauthorizedTransactions(t *testing.T) {
	f := newOfficeFixture(t, 2, 100)
	payment := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}
	issue := ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}
	otherChain, err := payment.Sign(chain.Hash{1}, deriveKey(0))
	requireNoError(t, err)
	modifyByte := func(transaction ledger.Transaction, index int) ledger.Transaction {
		transaction[(index+len(transaction))%len(transaction)] ^= 2
		return transaction
	}
	sameApprover := f.signUnsigned(issue)
	copy(sameApprover[len(sameApprover)-ledger.ApprovalSize:], sameApprover[len(sameApprover)-2*ledger.ApprovalSize:])

	valid := f.signUnsigned(payment)
	for name, transaction := range map[string]ledger.Transaction{
		"other account's key":    f.signUnsigned(payment, deriveKey(1)),
		"other chain":            otherChain,
		"modified amount":        modifyByte(f.signUnsigned(payment), -66),
		"unknown sender":         f.signPayment(2, ledger.Output{Recipient: 1, Amount: 5}),
		"registrar approves":     f.signUnsigned(issue, approverKeys[0], registrarKey),
		"signer without a role":  f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindFreeze}, deriveKey(0)),
		"approver enrols":        f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(2)}}, approverKeys[0]),
		"same approver twice":    sameApprover,
		"bad first approval":     modifyByte(f.signUnsigned(issue), -ledger.ApprovalSize-20),
		"bad second approval":    modifyByte(f.signUnsigned(issue), -20),
		"modified issued amount": modifyByte(f.signUnsigned(issue), -2*ledger.ApprovalSize-1),
	} {
		if batch := f.checkTransactions(transaction, valid); batch.InvalidCount != 1 || !bytes.Equal(batch.Encode(), valid) {
			t.Errorf("%s: accepted %d and dropped %d, expected 1 and 1", name, batch.Len(), batch.InvalidCount)
		}
	}
}

func TestFullBlockIsSharedBetweenAccounts(t *testing.T) {
	f := newFixture(t, 11, 1000)
	var transactions []ledger.Transaction
	for range 100 {
		transactions = append(transactions, f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}))
	}
	for sender := range uint32(10) {
		transactions = append(transactions, f.signPayment(sender+1, ledger.Output{Recipient: 0, Amount: 1}))
	}
	batch, size := f.checkTransactions(transactions...), len(transactions[0])

	admitted := map[uint32]bool{}
	for height := range uint64(200) {
		execution := f.state.Execute(height, []*Batch{batch}, size)
		executed, err := ledger.DecodeBlock(execution.Body, execution.Results)
		requireNoError(t, err)
		admitted[executed[0].Account] = true
	}
	if len(admitted) != 11 {
		t.Fatalf("%d accounts won a one-transaction block at some height, expected 11", len(admitted))
	}
	f.commitExecution(f.executeBatches(15*size, batch))
	f.requireBalances(1005, 1004, 999, 999, 999, 999, 999, 999, 999, 999, 999)
}

func TestFullBlockLeavesNoSequenceGap(t *testing.T) {
	f := newFixture(t, 2, 1000)
	large, small := f.signPayment(0, slices.Repeat([]ledger.Output{{Recipient: 1, Amount: 1}}, 100)...), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})
	if execution := f.executeBatches(len(large)-1, f.checkTransactions(large, small)); execution.TransactionCount != 0 {
		t.Fatalf("executed %d transactions although sequence 0 does not fit, expected 0", execution.TransactionCount)
	}
}

func TestCommitDoesNotOverwriteKeysThatCheckMayRead(t *testing.T) {
	f := newOfficeFixture(t, 2, 100)
	var loader keyLoader
	loader.loadKeys(f.state, f.checkTransactions(f.signSingle(0, ledger.Output{Recipient: 1, Amount: 1})).candidates)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Keys: [][32]byte{derivePublicKey(0), derivePublicKey(9)}}), ledger.OutcomeConfirmed)
	if loader.keys[0].Bytes() != derivePublicKey(0) {
		t.Fatal("Commit modified a loaded key")
	}
}

func TestAccountsOnBothSidesOfTheExpandedKeysPayWithTheirCurrentKey(t *testing.T) {
	f, row := newFixture(t, 1, 0), ledger.Output{Recipient: 1, Amount: 1}
	f.allocation = make(ledger.Allocation, maxExpandedKeys-1)
	f.genesis = &chain.Genesis{Format: f.genesis.Format, Roles: f.genesis.Roles, AccountRoot: f.allocation.ComputeRoot()}
	var err error
	f.state, err = NewState(f.genesis, f.allocation)
	requireNoError(t, err)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(maxExpandedKeys - 1), derivePublicKey(maxExpandedKeys)}}))
	for _, account := range []uint32{maxExpandedKeys - 1, maxExpandedKeys} {
		f.requireOutcomes(f.signSingle(account, row), ledger.OutcomeInsufficientFunds)
		keys := [][32]byte{derivePublicKey(int(account)), derivePublicKey(int(account) + 9)}
		f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Account: account, Keys: keys}), ledger.OutcomeConfirmed)
		cancel := ledger.UnsignedTransaction{Kind: ledger.KindCancel, Account: account, Sequence: 1}
		if batch := f.checkTransactions(f.signUnsigned(cancel), f.signUnsigned(cancel, deriveKey(int(account)+9))); batch.InvalidCount != 1 {
			t.Errorf("account %d has %d invalid signatures, expected that of its replaced key", account, batch.InvalidCount)
		}
		f.requireOutcomes(f.signUnsigned(cancel, deriveKey(int(account)+9)), ledger.OutcomeConfirmed)
	}
}

func TestFullBlockAdmitsFreezeAndPaymentsBesideBulkOffice(t *testing.T) {
	f := newOfficeFixture(t, 3, 100)
	transactions := []ledger.Transaction{f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindFreeze, Account: 2}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})}
	for range 20 {
		transactions = append(transactions, f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 1, Amount: 1}}}))
	}
	execution := f.executeBatches(1000, f.checkTransactions(transactions...))
	f.commitExecution(execution)
	if account, _ := f.state.GetAccount(2); !account.Frozen || len(execution.Body) > 1000 {
		t.Fatalf("frozen is %v and the body has %d bytes, expected true and at most 1000", account.Frozen, len(execution.Body))
	}
	f.requireBalances(99)
}

func TestReplayRefusesNonCanonicalBodies(t *testing.T) {
	f := newFixture(t, 2, 100)
	first, second := f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), f.signPayment(0, ledger.Output{Recipient: 1, Amount: 2})
	for name, body := range map[string][]byte{
		"unsorted":      slices.Concat(second, first),
		"duplicate":     slices.Concat(first, first),
		"jump":          f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: ledger.MaxSequenceJump}),
		"truncated":     first[:len(first)-1],
		"bad signature": f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel}, deriveKey(1)),
	} {
		if _, err := f.state.Replay(1, body); err == nil {
			t.Errorf("%s: Replay returned no error", name)
		}
	}
}

func TestCommitPanicsOnExecutionOfOlderState(t *testing.T) {
	f := newFixture(t, 2, 100)
	outdated := f.executeBatches(testMaxBodyBytes, f.checkTransactions(f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})))
	f.commitBlock()
	defer func() {
		if recover() == nil {
			t.Error("Commit did not panic")
		}
	}()
	f.state.Commit(outdated)
}

func TestEnrolment(t *testing.T) {
	f := newFixture(t, 0, 0)
	var keys [][32]byte
	for index := range 130 {
		keys = append(keys, derivePublicKey(index))
	}
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: keys[:129]}))
	lowOrderKey := [32]byte{1}
	executed := f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{keys[7], keys[129], keys[129], lowOrderKey}}),
		ledger.OutcomeDuplicateKey, ledger.OutcomeConfirmed, ledger.OutcomeDuplicateKey, ledger.OutcomeInvalidKey)
	if !slices.Equal(executed.Enrolled[:3], []uint32{7, 129, 129}) {
		t.Fatalf("Enrolled is %v, expected 7, 129, 129", executed.Enrolled)
	}
	f.requireOutcomes(f.signPayment(129, ledger.Output{Recipient: 0, Amount: 1}), ledger.OutcomeInsufficientFunds)
}

func TestIssueAndRedeemKeepSupplyWithinLimit(t *testing.T) {
	f := newFixture(t, 2, 100)
	issue := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 0, Amount: ledger.MaxAmount}, {Recipient: 0, Amount: ledger.MaxAmount - 200}, {Recipient: 1, Amount: 1}, {Recipient: 2, Amount: 1}}})
	f.requireOutcomes(issue, ledger.OutcomeLimitExceeded, ledger.OutcomeConfirmed, ledger.OutcomeLimitExceeded, ledger.OutcomeUnknownAccount)
	redeem := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindRedeem, Outputs: []ledger.Output{{Recipient: 1, Amount: 101}, {Recipient: 1, Amount: 30}, {Recipient: 2, Amount: 1}}})
	oldBatch := f.checkTransactions(redeem)
	f.requireOutcomes(redeem, ledger.OutcomeInsufficientFunds, ledger.OutcomeConfirmed, ledger.OutcomeUnknownAccount)
	f.commitExecution(f.executeBatches(testMaxBodyBytes, oldBatch, f.checkTransactions(issue, redeem)))
	f.requireBalances(ledger.MaxAmount-100, 70)
	if supply := f.state.GetSummary().Supply; supply != (system.Supply{Opening: 200, Issued: ledger.MaxAmount - 200, Redeemed: 30}) {
		t.Fatalf("supply is %+v", supply)
	}
	index, _ := f.state.FindRecord(redeem.ComputeID())
	if height := f.state.GetSystem().Records[index].Height; height != 2 {
		t.Fatalf("redeem executed at height %d, expected 2", height)
	}
}

func TestFreezeAppliesInItsOwnBlock(t *testing.T) {
	f := newOfficeFixture(t, 2, 100)
	freeze := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindFreeze, Account: 0})
	executed := f.commitBlock(f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), f.signPayment(1, ledger.Output{Recipient: 0, Amount: 1}), freeze)
	if executed[1].Outcomes[0] != ledger.OutcomeSenderFrozen || executed[2].Outcomes[0] != ledger.OutcomeRecipientFrozen {
		t.Fatalf("executed %+v, expected two rejections", executed)
	}
	f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 0, registrarKey), ledger.OutcomeConfirmed)
	f.commitBlock(freeze, f.signPayment(0, ledger.Output{Recipient: 1, Amount: 5}))
	f.requireBalances(95, 105)
}

func TestKeyReplacementInvalidatesPendingTransactions(t *testing.T) {
	f := newOfficeFixture(t, 2, 100)
	oldKey, newKey := deriveKey(0), deriveKey(9)
	signPayment := func(key ed25519.PrivateKey, amount uint64) *Batch {
		return f.checkTransactions(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: amount}}}, key))
	}
	signReplacement := func(current, next int) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Keys: [][32]byte{derivePublicKey(current), derivePublicKey(next)}})
	}
	f.requireOutcomes(signReplacement(5, 9), ledger.OutcomeKeyMismatch)
	f.requireOutcomes(signReplacement(0, 1), ledger.OutcomeDuplicateKey)

	oldBatch, newBatch := signPayment(oldKey, 1), signPayment(newKey, 20)
	f.commitExecution(f.executeBatches(testMaxBodyBytes, oldBatch, newBatch, f.checkTransactions(signReplacement(0, 9))))
	f.commitExecution(f.executeBatches(testMaxBodyBytes, oldBatch))
	f.requireBalances(100)
	f.commitExecution(f.executeBatches(testMaxBodyBytes, oldBatch, newBatch))
	f.requireBalances(80)

	query := ledger.Query{Kind: ledger.QueryBalance}
	if f.sealAnswer(query.Sign(f.genesis.ID(), oldKey)) != nil {
		t.Fatal("a query signed by the replaced key was answered")
	}
	if _, err := ledger.OpenAnswer(oldKey, f.sealAnswer(query.Sign(f.genesis.ID(), newKey))); err == nil {
		t.Fatal("the replaced key opened an answer")
	}
}

func TestPayoutPaysEachApprovedRowOnce(t *testing.T) {
	f := newFormat4Fixture(t, 6, 100)
	id := ledger.DerivePayoutID("week 1")
	signPayout := func(payer uint32, outputs ...ledger.Output) ledger.Transaction {
		return f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Account: payer, Payout: id, Outputs: outputs})
	}
	signApproval := func(payer uint32, outputs ...ledger.Output) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payout: id, Payers: []uint32{payer}, Outputs: outputs})
	}
	f.requireOutcomes(signPayout(0, ledger.Output{Recipient: 3, Amount: 60}), ledger.OutcomeUnknownPayout)
	f.requireOutcomes(signApproval(0, ledger.Output{Recipient: 3, Amount: 60}, ledger.Output{Recipient: 4, Amount: 60}, ledger.Output{Recipient: 6, Amount: 1}), ledger.OutcomeConfirmed, ledger.OutcomeConfirmed, ledger.OutcomeUnknownAccount)
	f.requireOutcomes(signApproval(1, ledger.Output{Recipient: 3, Amount: 60}, ledger.Output{Recipient: 4, Amount: 61}, ledger.Output{Recipient: 5, Amount: 7}, ledger.Output{Recipient: 2, Amount: ledger.MaxAmount}),
		ledger.OutcomeConfirmed, ledger.OutcomeAmountConflict, ledger.OutcomeConfirmed, ledger.OutcomeLimitExceeded)

	f.requireOutcomes(signPayout(2, ledger.Output{Recipient: 3, Amount: 60}), ledger.OutcomeNotPayer)
	f.executeBatches(testMaxBodyBytes, f.checkTransactions(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Account: 1, Payout: id, Outputs: []ledger.Output{{Recipient: 3, Amount: 60}}})))
	f.requireOutcomes(signPayout(0, ledger.Output{Recipient: 3, Amount: 1}, ledger.Output{Recipient: 3, Amount: 60}, ledger.Output{Recipient: 3, Amount: 60}, ledger.Output{Recipient: 4, Amount: 60}, ledger.Output{Recipient: 2, Amount: 1}),
		ledger.OutcomeNotApproved, ledger.OutcomeConfirmed, ledger.OutcomeAlreadyPaid, ledger.OutcomeInsufficientFunds, ledger.OutcomeNotApproved)
	f.requireOutcomes(signApproval(0, ledger.Output{Recipient: 3, Amount: 60}), ledger.OutcomeConfirmed)
	f.requireOutcomes(signPayout(1, ledger.Output{Recipient: 4, Amount: 60}, ledger.Output{Recipient: 3, Amount: 60}), ledger.OutcomeConfirmed, ledger.OutcomeAlreadyPaid)
	record := f.state.GetSystem().Payouts[id]
	if rows := [3]system.PayoutRow{record.GetRow(3), record.GetRow(5), record.GetRow(2)}; rows != [3]system.PayoutRow{{Amount: 60, Paid: true}, {Amount: 7}} {
		t.Fatalf("rows are %+v", rows)
	}

	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, Payout: id}), ledger.OutcomeConfirmed)
	f.requireOutcomes(signApproval(0, ledger.Output{Recipient: 3, Amount: 60}), ledger.OutcomePayoutClosed)
	f.requireOutcomes(signPayout(1, ledger.Output{Recipient: 5, Amount: 7}), ledger.OutcomePayoutClosed)
	f.requireBalances(40, 40, 100, 160, 160, 100)
	if summary := f.state.GetSystem().Payouts[id]; !summary.Closed || summary.ApprovedTotal != 127 || summary.PaidCount != 2 || summary.PaidTotal != 120 {
		t.Fatalf("summary is %+v", summary)
	}
}

// TestLargeBlockIsIndependentOfWorkerCount covers the parallel paths, which need
// more than merkle.MinParallelHashes changed accounts per goroutine.
func TestLargeBlockIsIndependentOfWorkerCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	f := newFixture(t, 0, 0)
	f.allocation = slices.Repeat(ledger.Allocation{{Key: derivePublicKey(0), Balance: 1_000_000}}, 5*merkle.MinParallelHashes+3)
	f.genesis = &chain.Genesis{Format: chain.CurrentFormat, AccountRoot: f.allocation.ComputeRoot()}
	var outputs []ledger.Output
	for number := range uint32(len(f.allocation)) {
		if number%7 != 0 {
			outputs = append(outputs, ledger.Output{Recipient: number, Amount: 1})
		}
	}
	var transactions []ledger.Transaction
	for chunk := range slices.Chunk(outputs, 30) {
		transactions = append(transactions, f.signPayment(0, chunk...))
	}
	roots := map[chain.Hash]bool{}
	for _, workerCount := range []int{1, 3} {
		runtime.GOMAXPROCS(workerCount + 1)
		state, err := NewState(f.genesis, f.allocation)
		requireNoError(t, err)
		execution, err := state.Replay(1, slices.Concat(transactions...))
		requireNoError(t, err)
		state.Commit(execution)
		state.buildTree()
		if expected := state.summary.AccountRoot; execution.AccountRoot != expected {
			t.Fatalf("root with %d workers is %v, expected %v", workerCount, execution.AccountRoot, expected)
		}
		roots[execution.AccountRoot] = true
	}
	if len(roots) != 1 {
		t.Fatalf("the worker counts gave %d different roots, expected 1", len(roots))
	}
}

func TestReadersSeeOnlyCommittedHeights(t *testing.T) {
	const blockCount = 40
	f := newFixture(t, 4, 1000)
	payment := f.signPayment(3, ledger.Output{Recipient: 0, Amount: 1})
	var statements []*ledger.Statement
	var group sync.WaitGroup
	group.Go(func() {
		for len(statements) == 0 || statements[len(statements)-1].Height < blockCount {
			if batch, err := f.state.Check(payment); err != nil || batch.Len() != 1 {
				t.Errorf("Check returned %+v and error %v, expected one transaction", batch, err)
			}
			statement, _ := f.state.GetStatement(1)
			statements = append(statements, statement)
		}
	})
	for index := range blockCount {
		f.commitBlock(f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1}), f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(4 + index)}}))
	}
	group.Wait()
	for _, statement := range statements {
		if statement.Height > 0 && !statement.Verify(f.blocks[statement.Height-1].AccountRoot) {
			t.Fatalf("statement at height %d does not match that block", statement.Height)
		}
	}
}
