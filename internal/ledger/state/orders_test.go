package state

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	paidNow        = ledger.OutcomeConfirmed
	paidBefore     = ledger.OutcomePaidBefore
	conflicting    = ledger.OutcomeOrderConflict
	forgotten      = ledger.OutcomeForgotten
	cancelled      = ledger.OutcomeCancelled
	rejectedBefore = ledger.OutcomeRejectedBefore
	unfunded       = ledger.OutcomeInsufficientFunds
)

// testOrder is a transaction of account 0 with one part.
type testOrder ledger.UnsignedTransaction

// newList takes pairs of a recipient and an amount.
func newList(id byte, values ...uint64) testOrder {
	rows := buildRows(values...)
	part := ledger.OrderPart{ID: ledger.OrderID{id}, RowCount: len(rows), IsList: true, Offsets: ledger.ComputeOffsets(rows)}
	return testOrder{Kind: ledger.KindPayment, Outputs: rows, Orders: []ledger.OrderPart{part}}
}

func newSingle(id byte, recipient, amount uint64) testOrder {
	order := newList(id, recipient, amount)
	order.Orders[0].IsList = false
	return order
}

func (o testOrder) withAfter(sentCount uint64) testOrder {
	o.Orders[0].After = sentCount
	return o
}

func (o testOrder) withCancel() testOrder {
	o.Orders[0].IsCancelled = true
	return o
}

func (o testOrder) withSince(sentIndex uint64) testOrder {
	o.HasSince, o.Since = true, sentIndex
	return o
}

func (o testOrder) withPayout(name string) testOrder {
	o.Kind, o.Payout = ledger.KindPayout, ledger.DerivePayoutID(name)
	return o
}

func (f *fixture) requireOrder(order testOrder, expected ...ledger.Outcome) {
	f.t.Helper()
	f.requireOutcomes(f.signNext(ledger.UnsignedTransaction(order)), expected...)
}

// commitCancels adds count sent entries without an order to account 0, in one block.
func (f *fixture) commitCancels(count int) {
	var transactions []ledger.Transaction
	for range count {
		transactions = append(transactions, f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindCancel}))
	}
	f.commitBlock(transactions...)
}

func TestOrderIDPaysOnePayment(t *testing.T) {
	f := newFixture(t, 3, 100)
	f.requireOrder(newSingle(1, 1, 10), paidNow)
	f.requireOrder(newSingle(1, 1, 10), paidBefore)
	f.requireOrder(newSingle(1, 1, 10).withAfter(2), paidBefore)
	f.requireOrder(newSingle(1, 1, 10).withCancel(), paidBefore)
	f.requireOrder(newSingle(1, 1, 11), conflicting)
	f.requireOrder(newSingle(1, 2, 10), conflicting)
	f.requireOrder(newList(1, 1, 10, 2, 5), paidBefore, conflicting)
	f.requireOrder(newList(2, 1, 10, 2, 5), paidNow, paidNow)
	f.requireOrder(newSingle(2, 2, 6), conflicting)
	f.requireBalances(75, 120, 105)
}

func TestListPaysEachRowOnceInAnyOrderAndAnyParts(t *testing.T) {
	f := newFixture(t, 4, 100)
	firstPart := newList(1, 1, 20, 2, 5, 1, 10, 1, 10)
	firstPart.Outputs, firstPart.Orders[0].RowCount, firstPart.Orders[0].Offsets = firstPart.Outputs[:2], 2, firstPart.Orders[0].Offsets[:2]
	f.requireOrder(firstPart, paidNow, paidNow)
	f.requireOrder(newList(1, 1, 10, 3, 7, 1, 20, 1, 10, 2, 6), paidNow, paidNow, paidBefore, paidNow, conflicting)
	f.requireOrder(newList(1, 1, 10, 1, 10, 1, 20), paidBefore, paidBefore, paidBefore)
	f.requireBalances(48, 140, 105, 107)
}

func TestOverlappingRowsOfOneTransactionPayOnce(t *testing.T) {
	f := newFixture(t, 3, 100)
	order := newList(1, 1, 10, 2, 5, 1, 10, 1, 3)
	order.Orders[0].Offsets = []uint64{0, 0, 9, 10}
	f.requireOrder(order, paidNow, paidNow, conflicting, paidNow)
	order = newSingle(2, 1, 1)
	order.Outputs, order.Orders = buildRows(1, 1, 2, 1), slices.Repeat(order.Orders, 2)
	f.requireOrder(order, paidNow, conflicting)
}

func TestBlockBoundsTheOrderTransactionsOfOneAccount(t *testing.T) {
	f, row := newFixture(t, 2, 1000), ledger.Output{Recipient: 1, Amount: 1}
	var transactions []ledger.Transaction
	for range maxOrderTransactions + 1 {
		transactions = append(transactions, f.signSingle(0, row))
	}
	if _, err := f.state.Replay(1, slices.Concat(transactions...)); err == nil {
		t.Error("a body with too many transactions of one account is valid")
	}
	if count := len(f.commitBlock(append(transactions, f.signSingle(1, row))...)); count != maxOrderTransactions+1 {
		t.Errorf("the block has %d transactions, expected %d and one of the other account", count, maxOrderTransactions)
	}
	f.requireOutcomes(transactions[maxOrderTransactions], paidNow)
}

func TestEditedListPaysNoRecipientMoreThanItsTotal(t *testing.T) {
	f := newFixture(t, 2, 25)
	f.requireOrder(newList(1, 1, 10, 1, 20), paidNow, unfunded)
	f.requireOrder(newList(1, 1, 10, 1, 5).withAfter(1), conflicting, conflicting)
	f.requireOrder(newList(1, 1, 10, 1, 12).withAfter(1), paidBefore, paidNow)
	f.requireBalances(3, 47)
}

func TestRefusalIsFinalForEverySignerThatHasNotSeenIt(t *testing.T) {
	f := newFixture(t, 3, 100)
	f.requireOrder(newSingle(1, 1, 10).withCancel(), cancelled)
	f.requireOrder(newSingle(1, 2, 11), cancelled)
	// The previous entry showed a refusal again, so a retry that knows only the first entry must not pay.
	f.requireOrder(newSingle(1, 1, 10).withAfter(1), cancelled)
	f.requireOrder(newSingle(1, 1, 200).withAfter(3), unfunded)
	f.requireOrder(newSingle(1, 1, 10).withAfter(3), rejectedBefore)
	f.requireOrder(newSingle(1, 1, 10).withAfter(5), paidNow)

	f.requireOrder(newList(2, 1, 200, 2, 5), unfunded, paidNow)
	f.requireOrder(newList(2, 1, 20, 2, 5), rejectedBefore, paidBefore)
	f.requireOrder(newList(2, 1, 20, 2, 5).withAfter(8), paidNow, paidBefore)
	f.requireBalances(65, 130, 105)
}

func TestCancellationPrecedesItsOrderInOneBlock(t *testing.T) {
	for name, newOrder := range map[string]func() testOrder{
		"single": func() testOrder { return newSingle(1, 1, 10) },
		"list":   func() testOrder { return newList(1, 1, 10, 1, 5).withAfter(1).withSince(0) },
	} {
		f := newFixture(t, 2, 100)
		executed := f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction(newOrder())), f.signUnsigned(ledger.UnsignedTransaction(newOrder().withCancel())))
		if len(executed) != 1 || executed[0].Outcomes[0] != cancelled {
			t.Errorf("%s: executed %+v, expected only the cancellation", name, executed)
		}
	}
}

func TestListIDCoversPayoutAndOwnMoney(t *testing.T) {
	for _, format := range []chain.Format{chain.Format5, chain.Format6} {
		checkListIDCoversPayoutAndOwnMoney(newFormatFixture(t, format, 5, 100))
	}
}

func checkListIDCoversPayoutAndOwnMoney(f *fixture) {
	f.requireOrder(newList(1, 1, 10), paidNow)
	f.commitBlock(f.signApproval(approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 10, 2, 20, 3, 30, 4, 4)})...)
	f.requireOrder(newList(2, 3, 30, 4, 4).withPayout("week"), paidNow, paidNow)
	f.requireOrder(newList(1, 1, 10, 2, 20, 3, 30, 4, 5).withPayout("week"), paidBefore, paidNow, ledger.OutcomeAlreadyPaid, ledger.OutcomePaidOtherAmount)
	f.requireOrder(newList(1, 1, 10, 2, 20, 3, 30, 4, 5).withAfter(3), paidBefore, paidBefore, paidBefore, conflicting)
	f.requireOrder(newList(1, 4, 4), paidBefore)
	// The payout's refusal of a recipient's second row is final too.
	f.requireOrder(newList(3, 4, 4, 4, 4).withPayout("week"), ledger.OutcomeAlreadyPaid, ledger.OutcomeAlreadyPaid)
	f.requireOrder(newList(3, 4, 4, 4, 4), paidBefore, rejectedBefore)
}

func TestPayoutDecidesARowThatAnotherPayoutHasPaid(t *testing.T) {
	for format, expected := range map[chain.Format]ledger.Outcome{chain.Format5: conflicting, chain.Format6: paidNow} {
		f := newFormatFixture(t, format, 3, 100)
		f.commitBlock(f.signApproval(approval{name: "last", payers: []uint32{0}, rows: buildRows(1, 10)})...)
		f.commitBlock(f.signApproval(approval{name: "this", payers: []uint32{0}, rows: buildRows(1, 11)})...)
		f.requireOrder(newList(1, 1, 10).withPayout("last"), paidNow)
		f.requireOrder(newList(1, 1, 10).withPayout("last"), paidBefore)
		f.requireOrder(newList(2, 1, 11).withPayout("last"), ledger.OutcomePaidOtherAmount)
		f.requireOrder(newList(2, 1, 11).withPayout("this").withAfter(3), expected)
	}
}

func TestKnownIssuePayoutsAnswerOfFormat5BlocksItsID(t *testing.T) {
	f := newFormatFixture(t, chain.Format5, 3, 100)
	f.commitBlock(f.signApproval(approval{name: "last", payers: []uint32{0}, rows: buildRows(1, 10)})...)
	f.commitBlock(f.signApproval(approval{name: "this", payers: []uint32{0}, rows: buildRows(1, 11)})...)
	f.requireOrder(newList(1, 1, 10).withPayout("last"), paidNow)
	f.state.next.protocol = &chain.Protocol{Format: chain.Format6, FormatHeight: 4, Parameters: new(chain.GetDefaultParameters(""))}
	f.commitCancels(1)
	var violation error
	if outcome := f.commitBlock(f.signNext(ledger.UnsignedTransaction(newList(1, 1, 11).withPayout("this"))))[0].Outcomes[0]; outcome != paidNow {
		violation = errors.New(outcome.String())
	}
	knownissue.ExpectFailure(t, violation)
}

func TestCancellationOutlastsThePayoutsDecision(t *testing.T) {
	f := newFixture(t, 3, 100)
	f.commitBlock(f.signApproval(approval{name: "last", payers: []uint32{0}, rows: buildRows(1, 10)})...)
	f.commitBlock(f.signApproval(approval{name: "this", payers: []uint32{0}, rows: buildRows(1, 11)})...)
	f.requireOrder(newList(1, 1, 10).withPayout("last"), paidNow)
	f.requireOrder(newList(1, 1, 11).withPayout("this").withCancel(), cancelled)
	f.requireOrder(newList(1, 1, 11).withPayout("this"), cancelled)
}

func TestOwnMoneyPaysARowOfAnOpenPayoutOnlyWithAnOverride(t *testing.T) {
	const needsPayout = ledger.OutcomeNeedsPayout
	rows := buildRows(1, 10, 2, 20)
	f := newFormatFixture(t, chain.Format5, 4, 100)
	f.commitBlock(f.signApproval(approval{name: "week", payers: []uint32{0}, rows: rows})...)
	f.requireOrder(newSingle(1, 1, 10), paidNow)

	f = newFixture(t, 4, 100)
	f.commitBlock(f.signApproval(approval{name: "week", payers: []uint32{0}, rows: rows})...)
	f.requireOrder(newList(1, 1, 10, 2, 21, 3, 5), needsPayout, needsPayout, paidNow)
	f.requireOrder(newSingle(2, 1, 10), needsPayout)
	f.requireOrder(newSingle(2, 1, 10).withAfter(2), needsPayout)
	override := newSingle(2, 1, 10).withAfter(3)
	override.Orders[0].IsContinuation = true
	f.requireOrder(override, paidNow)
	f.requireOrder(newSingle(3, 1, 11), paidNow)
	f.requireOrder(newList(5, 2, 20).withPayout("week"), paidNow)
	f.requireOrder(newList(6, 2, 20), needsPayout)
	f.requireOrder(newSingle(7, 2, 20), paidNow)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, Payout: ledger.DerivePayoutID("week")}))
	f.requireOrder(newSingle(4, 1, 10), paidNow)
}

func TestLedgerRemembersItsLatestEntriesAndSaysWhatItForgot(t *testing.T) {
	f := newFixture(t, 2, 100)
	f.commitCancels(ledger.RememberedCount - 1)
	f.requireOrder(newSingle(1, 1, 10), paidNow)
	f.commitCancels(ledger.RememberedCount - 2)
	f.requireOrder(newSingle(2, 1, 10).withSince(0), paidNow)
	f.requireOrder(newSingle(1, 1, 10), paidBefore)
	f.requireOrder(newSingle(1, 1, 10).withSince(ledger.RememberedCount-1), forgotten)
	f.requireOrder(newSingle(2, 1, 10).withSince(0), paidBefore)
	f.requireOrder(newSingle(3, 1, 10).withSince(0), forgotten)
	f.requireOrder(newSingle(3, 1, 10).withSince(ledger.RememberedCount), paidNow)
}

func TestLedgerKeepsTheLatestTwoLists(t *testing.T) {
	f := newFixture(t, 3, 100)
	for id := range byte(3) {
		f.requireOrder(newList(1+id, 1, 10), paidNow)
	}
	f.commitCancels(5 * ledger.RememberedCount)
	f.requireOrder(newList(1, 1, 10, 2, 5).withSince(0), forgotten, forgotten)
	f.requireOrder(newList(2, 1, 10, 2, 5).withSince(0), paidBefore, paidNow)
	f.requireOrder(newList(3, 1, 10, 2, 5).withSince(0), paidBefore, paidNow)

	// A retry by a wallet that knows the forgotten list does not make the ledger claim all of it.
	f.requireOrder(newList(1, 2, 5).withAfter(1), paidNow)
	f.requireOrder(newList(1, 1, 10, 2, 5).withSince(0), forgotten, paidBefore)
	latePart := newList(4, 2, 5)
	latePart.Orders[0].IsContinuation = true
	f.requireOrder(latePart, paidNow)
	f.requireOrder(newList(4, 1, 10, 2, 5).withSince(0), forgotten, paidBefore)
}

func TestKeyReplacementCountsAsForgettingButKeepsRecords(t *testing.T) {
	f := newFixture(t, 3, 100)
	f.requireOrder(newList(1, 1, 10), paidNow)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Keys: [][32]byte{derivePublicKey(0), derivePublicKey(9)}}))
	for index, step := range []struct {
		order    testOrder
		expected []ledger.Outcome
	}{
		{newSingle(2, 1, 10).withSince(0), []ledger.Outcome{forgotten}},
		{newSingle(2, 1, 10).withSince(1), []ledger.Outcome{paidNow}},
		{newList(1, 1, 10, 2, 5).withSince(0), []ledger.Outcome{paidBefore, paidNow}},
	} {
		step.order.Sequence = uint64(1 + index)
		f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction(step.order), deriveKey(9)), step.expected...)
	}
}

func TestUpgradeVoidsEarlierTransactionsAndForgetsTheirIDs(t *testing.T) {
	for format := chain.Format1; format < chain.Format5; format++ {
		f := newFormatFixture(t, format, 3, 100)
		contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: buildRows(1, 10)}
		if format >= chain.Format3 {
			contents.Parts = []ledger.Part{{RowCount: 1}}
		}
		f.requireOutcomes(f.signNext(contents), paidNow)
		pending := f.signNext(contents)
		pendingBatch := f.checkTransactions(pending)
		f.state.next.protocol = &chain.Protocol{Format: chain.Format5, FormatHeight: 2, Parameters: new(chain.GetDefaultParameters(""))}
		if executed := f.commitExecution(f.executeBatches(testMaxBodyBytes, pendingBatch)); len(executed) > 0 || f.checkTransactions(pending).StaleCount != 1 {
			t.Errorf("format 5 admits a transaction of format %d", format)
		}
		if _, err := f.state.Replay(3, pending); err == nil {
			t.Errorf("a block of format 5 may hold a transaction of format %d", format)
		}
		if confirmation := f.fetchConfirmation(newSubmission(pending)); confirmation.Proof.Sent.Count != 1 || confirmation.Omitted != 1 {
			t.Errorf("format %d: the answer to the void transaction is %+v, expected 1 sent entry and Omitted", format, confirmation)
		}
		if restored := f.copyState(f.state, nil); restored.GetSummary() != f.state.GetSummary() {
			t.Errorf("format %d: the snapshot after the upgrade has %+v, expected %+v", format, restored.GetSummary(), f.state.GetSummary())
		}
		f.requireOrder(newSingle(1, 1, 10).withSince(0), forgotten)
		f.requireOrder(newSingle(1, 1, 10).withSince(1), paidNow)
	}
}

func TestEarlierFormatsAdmitNoCurrentTransaction(t *testing.T) {
	for format := chain.Format1; format < chain.Format5; format++ {
		f := newFormatFixture(t, format, 2, 100)
		contents := ledger.UnsignedTransaction(newSingle(1, 1, 10))
		transaction, err := contents.Sign(f.genesis.ID(), deriveKey(0))
		if requireNoError(t, err); len(f.commitBlock(transaction)) > 0 {
			t.Errorf("format %d admits a transaction of format 5", format)
		}
	}
}

// drawOrderBlock has repeats, lists, and up to two rotations for each of four accounts.
func (f *fixture) drawOrderBlock(random *rand.Rand) (transactions []ledger.Transaction) {
	for index, account := range []uint32{0, 1, 63, 64} {
		sender, _ := f.state.GetAccount(account)
		for range random.IntN(12) / 11 * 400 {
			transactions = append(transactions, f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Account: account}))
		}
		for range random.IntN(80) {
			contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: account, HasSince: true}
			for range 1 + random.IntN(1+index) {
				rows := buildRows(2+random.Uint64N(2)+random.Uint64N(9)/8*100, 1+random.Uint64N(2))
				part := ledger.OrderPart{ID: ledger.OrderID{1, byte(random.IntN(256)), byte(random.IntN(4))}, IsCancelled: random.IntN(9) == 0}
				if part.IsList = random.IntN(30) == 0; part.IsList {
					part.ID, rows = ledger.OrderID{2, byte(random.IntN(12))}, buildRows(2+random.Uint64N(9), 1, 2+random.Uint64N(9), 1)
					part.Offsets = ledger.ComputeOffsets(rows)
				}
				part.RowCount, part.After = len(rows), random.Uint64N(2)*sender.Sent.Count
				contents.Orders, contents.Outputs = append(contents.Orders, part), append(contents.Outputs, rows...)
			}
			contents.Since = sender.Sent.Count - random.Uint64N(min(sender.Sent.Count, 300)+1)
			transactions = append(transactions, f.signNext(contents))
		}
	}
	return transactions
}

// The reference forgets nothing. No row may pay that overlaps one which was paid at or after the transaction's Since.
func TestRandomOrdersGiveOneResultWithFilesAndSnapshots(t *testing.T) {
	f, random := newFixture(t, 70, 1_000_000), rand.New(rand.NewPCG(7, 8))
	storage := &testStorage{fs: vfs.NewMemory(), reference: f}
	stored := f.copyState(f.state, storage)
	paidRows, sentCounts, outcomeCounts := map[uint32][]orderRow{}, map[uint32]uint64{}, map[ledger.Outcome]int{}
	for height := uint64(1); height <= 30; height++ {
		execution := f.executeBatches(testMaxBodyBytes, f.checkTransactions(f.drawOrderBlock(random)...))
		replayed, err := stored.ReplayStored(height, execution.Body)
		requireNoError(t, err)
		for _, executed := range f.commitExecution(execution) {
			account, rowIndex := executed.Account, 0
			for _, part := range executed.Orders {
				for index := range part.RowCount {
					row := orderRow{Output: executed.Outputs[rowIndex], offset: part.GetOffset(index), sentIndex: sentCounts[account], id: part.ID, isList: part.IsList}
					isRepeat := slices.ContainsFunc(paidRows[account], func(paid orderRow) bool {
						return paid.overlaps(&row) && (paid.sentIndex >= executed.Since || paid.sentIndex+ledger.RememberedCount >= row.sentIndex)
					})
					outcome := executed.Outcomes[rowIndex]
					if outcomeCounts[outcome], rowIndex = outcomeCounts[outcome]+1, rowIndex+1; outcome != paidNow {
						continue
					}
					// A list that was forgotten and started again counts as a new one.
					if paidRows[account] = append(paidRows[account], row); isRepeat && (!part.IsList || executed.Since+ledger.RememberedCount >= row.sentIndex) {
						t.Fatalf("account %d paid %+v twice", account, row)
					}
				}
			}
			sentCounts[account]++
		}
		stored.Commit(replayed)
		if !bytes.Equal(replayed.Results, execution.Results) || !bytes.Equal(stored.EncodeSnapshot(), f.state.EncodeSnapshot()) {
			t.Fatalf("the states differ at height %d", height)
		}
		if height == 12 {
			overwriteOrderFile(t, stored)
		} else if previous := stored; height%5 == 0 {
			stored = f.copyState(previous, storage)
			requireNoError(t, previous.Close())
		}
	}
	requireNoError(t, errors.Join(storage.failure, stored.Close()))
	if len(outcomeCounts) != 7 || storage.rebuildCount != 1 {
		t.Errorf("the outcomes are %v after %d rebuilds, expected seven kinds after 1", outcomeCounts, storage.rebuildCount)
	}
}

func TestSnapshotWithBytesThatNoDigestCoversIsRefused(t *testing.T) {
	f := newFixture(t, 2, 100)
	f.requireOrder(newSingle(1, 1, 10), paidNow)
	f.state.orders.appendRecords(0, newerGeneration, recordList{1, 2, 3})
	if _, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot()); err == nil {
		t.Error("a snapshot with a truncated entry was accepted")
	}
}
