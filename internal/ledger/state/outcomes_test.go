package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// signerCount is the number of accounts of newLargeFixture that have a private key.
const signerCount = 8

func newLargeFixture(t testingT, accountCount int) *fixture {
	f := newFixture(t, signerCount, 1_000_000)
	for number := signerCount; number < accountCount; number++ {
		f.allocation = append(f.allocation, ledger.OpeningAccount{Key: [32]byte{1, byte(number), byte(number >> 8), byte(number >> 16)}, Balance: 1_000_000})
	}
	f.genesis = &chain.Genesis{Format: f.genesis.Format, AccountRoot: f.allocation.ComputeRoot(), Roles: f.genesis.Roles}
	var err error
	f.state, err = NewState(f.genesis, f.allocation)
	requireNoError(t, err)
	return f
}

// newSingle returns a single payment with the account's next sequence number and an order ID of its own.
func (f *fixture) newSingle(account uint32, output ledger.Output) ledger.UnsignedTransaction {
	sequence := f.sequences[account]
	f.sequences[account]++
	id := ledger.OrderID(binary.LittleEndian.AppendUint64(nil, 1+sequence))
	return ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Account: account, Sequence: sequence, Outputs: []ledger.Output{output}, Orders: []ledger.OrderPart{{ID: id, RowCount: 1}},
	}
}

func (f *fixture) signNextSingle(account uint32, output ledger.Output) ledger.Transaction {
	return f.signUnsigned(f.newSingle(account, output))
}

// executeCrowded executes transactions, and one unsigned payment each of fillerCount further accounts.
func (f *fixture) executeCrowded(fillerCount uint32, transactions ...ledger.Transaction) *Execution {
	data := slices.Concat(transactions...)
	for offset := range fillerCount {
		contents := f.newSingle(signerCount+offset, ledger.Output{Recipient: signerCount + offset%100, Amount: 1})
		data = append(contents.AppendTo(data), make([]byte, 64)...)
	}
	batch, err := f.state.parseBatch(data, new(ledger.BodyParser), nil)
	requireNoError(f.t, err)
	return f.executeBatches(testMaxBodyBytes, batch)
}

func (f *fixture) commitCrowded(fillerCount uint32, transactions ...ledger.Transaction) {
	execution := f.executeCrowded(fillerCount, transactions...)
	f.state.Commit(execution)
	f.blocks = append(f.blocks, execution)
}

// fetchItem returns the confirmation of transactions, which must be an item's and take one answer.
func (f *fixture) fetchItem(transactions ...ledger.Transaction) *ledger.Confirmation {
	f.t.Helper()
	confirmation := f.fetchConfirmation(newSubmission(transactions...))
	if confirmation.Proof.Item == nil {
		f.t.Fatalf("confirmation %+v has no item", confirmation)
	}
	return confirmation
}

func (f *fixture) signArrivalsQuery(account uint32, end ledger.Checkpoint) []byte {
	query := ledger.Query{Kind: ledger.QueryArrivals, Account: account, End: end, HasViewKey: true}
	return query.Sign(f.genesis.ID(), deriveKey(int(account)))
}

func TestDeepestTreeAnswersInOneReply(t *testing.T) {
	f := newLargeFixture(t, 120_000)
	f.commitCrowded(1)
	f.commitBlock()
	rejected := f.signNextSingle(0, payOne(ledger.MaxAmount))
	busy := []ledger.Transaction{rejected, f.signNextSingle(0, payOne(2_000_000_000)), f.signNextSingle(0, payOne(7))}
	f.commitCrowded(100_000, busy...)
	payer, _ := f.state.GetAccount(0)
	root := f.getRoot(3)
	f.commitCrowded(10)

	confirmation := f.fetchItem(busy[1:]...)
	page, isCompletable := confirmation.GetUnprovenPage()
	if confirmation.Proof.Item.Path.GetDepth() != merkle.MaxItemDepth || confirmation.Proof.Height != 3 || confirmation.Proof.Sent.Count != 3 || !isCompletable {
		t.Fatalf("proof is %+v with item %+v, expected the last of 3 entries in the deepest tree of height 3", confirmation.Proof, confirmation.Proof.Item)
	}
	requireMatch(t, page.Sent[0], busy[1], ledger.OutcomeInsufficientFunds)
	if wrong := (ledger.Checkpoint{Count: 3}); !confirmation.MatchesEnd(root, payer.Sent) || confirmation.MatchesEnd(root, wrong) {
		t.Error("the confirmation does not prove exactly the account's accumulator")
	}
	if first := f.fetchItem(rejected); first.Proof.Sent.Count != 3 || first.Page.Start.Count != 0 {
		t.Errorf("confirmation is %+v, expected index 0 of 3 entries", first)
	}

	arrivals, err := ledger.DecodeArrivals(f.sealPart(f.signArrivalsQuery(1, ledger.Checkpoint{})), ledger.Checkpoint{}, 4)
	if err != nil || !arrivals.Verify(root, 1, f.getViewKey(1)) || arrivals.Verify(root, 2, f.getViewKey(1)) || arrivals.Page.Received[0].Amount != 7 {
		t.Errorf("arrivals are %+v with error %v, expected the payment of 7", arrivals, err)
	}
	if statement := f.fetchAnswer(deriveKey(0), (&ledger.Query{Kind: ledger.QueryFind}).Sign(f.genesis.ID(), deriveKey(0))).Statement; statement.Account != payer {
		t.Errorf("statement is %+v, expected %+v", statement, payer)
	}
	restored, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
	if err != nil || restored.GetSummary() != f.state.GetSummary() {
		t.Errorf("the snapshot gives another state or error %v", err)
	}
}

func TestEntriesBeyondTheTreesCapacityAreProvenInTwoParts(t *testing.T) {
	const fillerCount = merkle.MaxItems + 2000
	f := newLargeFixture(t, signerCount+fillerCount)
	f.commitCrowded(fillerCount)
	itemCount, sampleCount := 0, 0
	for offset := 0; offset < fillerCount; offset += 100 {
		f.sequences[uint32(signerCount+offset)] = 0
		contents := f.newSingle(uint32(signerCount+offset), ledger.Output{Recipient: signerCount, Amount: 1})
		transaction := ledger.Transaction(append(contents.AppendTo(nil), make([]byte, 64)...))
		confirmation := f.fetchConfirmation(newSubmission(transaction))
		requireMatch(t, confirmation.Page.Sent[0], transaction, ledger.OutcomeConfirmed)
		if sampleCount++; confirmation.Proof.Item != nil {
			itemCount++
		}
	}
	if excess := sampleCount - itemCount; excess < 19 || excess > 21 {
		t.Errorf("%d of %d transactions have no item, expected 20", excess, sampleCount)
	}
}

func TestEveryBitOfAnItemsAnswerIsVerified(t *testing.T) {
	f := newLargeFixture(t, 2000)
	known := []ledger.Transaction{f.signNextSingle(0, payOne(ledger.MaxAmount)), f.signNextSingle(0, payOne(5))}
	f.commitCrowded(20, known...)
	root := f.getRoot(1)
	for _, submitted := range [][]ledger.Transaction{known, known[:1]} {
		request, err := ledger.DecodeRequest(newSubmission(submitted...).Encode())
		requireNoError(t, err)
		for _, size := range []int{testAnswerSize, 152} { // The second has no room for the accumulator.
			data := f.state.AnswerBatch([]ledger.Request{request}, f, size)[0]
			genuine, err := ledger.DecodeConfirmation(data, 0, submitted)
			if err != nil || genuine.Proof.Item == nil || genuine.Proof.IsPartial() != (size < testAnswerSize) || !genuine.Verify(root) {
				t.Fatalf("confirmation in %d bytes is %+v with error %v", size, genuine, err)
			}
			for bit := range 8 * len(data) {
				edited, err := ledger.DecodeConfirmation(flipBit(data, bit), 0, submitted)
				if err != nil || !edited.Verify(root) {
					continue
				}
				isSame := func(a, b ledger.SentEntry) bool { return a.Sequence == b.Sequence && a.Digest == b.Digest }
				if edited.Proof.Sent != genuine.Proof.Sent || edited.Page.Start != genuine.Page.Start || !slices.EqualFunc(edited.Page.Sent, genuine.Page.Sent, isSame) ||
					!slices.Equal(edited.Proof.Item.SealedBalance, genuine.Proof.Item.SealedBalance) {
					t.Errorf("with bit %d of %d bytes flipped, %+v was accepted", bit, size, edited)
				}
			}
		}
	}
	data := f.sealPart(f.signArrivalsQuery(1, ledger.Checkpoint{}))
	if !ledger.IsArrivals(data) {
		t.Fatal("setup: the answer has no arrivals")
	}
	for bit := range 8 * len(data) {
		// The height selects the root, and IsSuperseded is not proven.
		if edited, err := ledger.DecodeArrivals(flipBit(data, bit), ledger.Checkpoint{}, 1); err == nil && edited.Height == 1 && !edited.IsSuperseded && edited.Verify(root, 1, f.getViewKey(1)) {
			t.Errorf("with bit %d flipped, %+v was accepted", bit, edited)
		}
	}
}

func TestItemSealsTheBalanceForTheViewKey(t *testing.T) {
	f := newLargeFixture(t, 2000)
	transaction := f.signNextSingle(0, payOne(5))
	f.commitCrowded(0, transaction, f.signNextSingle(2, ledger.Output{Recipient: 0, Amount: 30}))
	account, _ := f.state.GetAccount(0)
	item := f.fetchItem(transaction).Proof.Item
	if balance, isFrozen := item.OpenBalance(f.getRoot(1), account.ViewKey); balance != 1_000_025 || isFrozen {
		t.Errorf("balance is %d and frozen is %v, expected 1000025 and false", balance, isFrozen)
	}
	// A carrier of two codes must not see whether the balance has changed.
	unchanged := f.signNextSingle(0, payOne(ledger.MaxAmount))
	if f.commitCrowded(0, unchanged); slices.Equal(f.fetchItem(unchanged).Proof.Item.SealedBalance, item.SealedBalance) {
		t.Error("equal balances have equal ciphertexts")
	}
}

func TestResendShowsLaterEntriesOrSaysThatItOmitsThem(t *testing.T) {
	f := newLargeFixture(t, 2000)
	resent := f.signNextSingle(0, payOne(5))
	f.commitCrowded(0, resent)
	f.commitCrowded(0, f.signNextSingle(0, payOne(1)))
	if proof := f.fetchItem(resent).Proof; proof.Sent.Count != 2 || proof.Item.IsSuperseded {
		t.Errorf("proof is %+v, expected both entries", proof)
	}
	f.commitCrowded(1000, f.signNextSingle(0, payOne(1)), f.signNextSingle(0, payOne(1)))
	if proof := f.fetchItem(resent).Proof; proof.Sent.Count != 2 || !proof.Item.IsSuperseded {
		t.Errorf("proof is %+v, expected a superseded one of 2 entries", proof)
	}
}

func TestOnlyAnAuthenticRequestGetsASecondPart(t *testing.T) {
	f := newLargeFixture(t, 2000)
	f.commitCrowded(1)
	forged := f.signUnsigned(f.newSingle(0, payOne(1)), deriveKey(1))
	for _, request := range [][]byte{newSubmission(forged).Encode(), (&ledger.Query{Kind: ledger.QueryBalance}).Sign(f.genesis.ID(), deriveKey(1))} {
		if answer := f.sealPart(ledger.SelectHeight(1).AddTo(request)); answer != nil {
			t.Errorf("a forged request got the answer %x", answer)
		}
	}
}

func TestReplayedArrivalsQueryExpires(t *testing.T) {
	f := newLargeFixture(t, 2000)
	query := f.signArrivalsQuery(1, ledger.Checkpoint{})
	for range ledger.ArrivalsLifetime - 2 {
		f.commitBlock()
	}
	for _, expected := range []bool{true, false} {
		if f.commitCrowded(0, f.signNextSingle(0, payOne(1))); ledger.IsArrivals(f.sealPart(query)) != expected {
			t.Errorf("the answer at height %d has arrivals: %v, expected %v", len(f.blocks), !expected, expected)
		}
	}
}

func TestBothPartsFitAtTheLargestAccountCount(t *testing.T) {
	transaction := newFixture(t, 1, 10).signPayment(0, payOne(1))
	// The largest balance, 268 million entries per chain, 85 years of blocks and a full window.
	position := ledger.Checkpoint{Count: 1<<28 - 1, Height: 1<<28 - 1}
	shape := merkle.Shape{AccountCount: ledger.MaxAccounts - 1, ExtraCount: 1, RootDepth: merkle.MaxRootDepth}
	statement := &ledger.Statement{
		Height: position.Height, Number: ledger.MaxAccounts - 2,
		Account: ledger.Account{Balance: ledger.MaxAmount, Sent: position, Received: position, Sequences: ledger.SequenceWindow{End: 1 << 34, Skipped: 1 << 63}},
		Path:    merkle.SaltedPath{Shape: shape, Siblings: make([]byte, 24*merkle.NodeSize)},
	}
	wholeSize := len(statement.Path.Siblings)
	if !statement.Path.IsWhole() {
		t.Fatal("setup: the path has the wrong size")
	}
	statement.Path.RemoveUpperPath()
	entries := []ledger.SentEntry{{Transaction: transaction, Outcomes: ledger.OutcomeSummary{1}}, {Sequence: 1 << 34}}
	confirmation := ledger.Confirmation{Proof: statement.GetProof(), Page: ledger.Page{Start: position, Sent: entries}}
	sizes := map[string]int{
		"statement": (&ledger.Answer{Height: position.Height, Statement: statement}).ComputeSize(false),
		"confirmation with one later transaction": len(confirmation.AppendTo(nil, []ledger.Transaction{transaction})),
		"second part": len(ledger.AppendSecondPart(nil, position.Height, make([]byte, wholeSize-len(statement.Path.Siblings)))),
	}
	position = ledger.Checkpoint{Count: 10_000, Height: 2_000_000}
	statement.Account = ledger.Account{Balance: 1 << 30, Sent: position, Received: position, Sequences: ledger.SequenceWindow{End: 14_000}}
	sizes["usual statement with the view key"] = (&ledger.Answer{Height: position.Height, Statement: statement}).ComputeSize(true)
	for name, size := range sizes {
		if size > testAnswerSize {
			t.Errorf("%s has %d bytes, expected at most %d", name, size, testAnswerSize)
		}
	}
}

func TestPageHoldsTheLongestSummaryAndTransactionOfAPhone(t *testing.T) {
	f := newLargeFixture(t, 2000)
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Orders: []ledger.OrderPart{{ID: ledger.OrderID{1}, IsList: true}}}
	random := rand.New(rand.NewPCG(1, 2))
	addRow := func(recipient uint32) {
		part := &contents.Orders[0]
		contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: recipient, Amount: 1 + random.Uint64N(4000)})
		part.RowCount, part.Offsets = part.RowCount+1, append(part.Offsets, 0)
	}
	for row := range uint32(ledger.MaxTaggedRows / 2) {
		addRow(1 + 13*row)
		addRow(3000 + 11*row) // an unknown account
	}
	f.commitBlock(f.signUnsigned(contents))
	// Each row is now paid before or rejected before, which takes two bytes of a summary.
	contents.Sequence++
	repeated := f.signUnsigned(contents)
	outcomes := f.commitBlock(repeated)[0].Outcomes
	if size := len(ledger.SummarizeOutcomes(outcomes)); size != 2*ledger.MaxTaggedRows {
		t.Fatalf("setup: the summary has %d bytes", size)
	}
	account, _ := f.state.GetAccount(0)
	query := ledger.Query{Kind: ledger.QuerySent, End: account.Sent, HasViewKey: true}
	answer, err := ledger.OpenAnswerWithViewKey(deriveKey(0), account.ViewKey, f.sealAnswer(query.Sign(f.genesis.ID(), deriveKey(0))))
	if err != nil || !answer.Page.Verify(account.Sent) || answer.Page.Sent[0].Transaction == nil {
		t.Fatalf("answer is %+v with error %v, expected the transaction", answer, err)
	}
	requireMatch(t, answer.Page.Sent[0], repeated, outcomes...)
}

// A sibling that is equal in two blocks would show the owner of account 0 that no account below it has changed.
func TestPathOfALargeTreeSharesNoSiblingWithTheNextBlock(t *testing.T) {
	f := newLargeFixture(t, 1<<18+1)
	fetchSiblings := func() []byte {
		f.commitCrowded(0, f.signNextSingle(6, ledger.Output{Recipient: 7, Amount: 1}))
		return f.fetchAnswer(deriveKey(0), (&ledger.Query{Kind: ledger.QueryFind}).Sign(f.genesis.ID(), deriveKey(0))).Statement.Path.Siblings
	}
	before, after := fetchSiblings(), fetchSiblings()
	for sibling := range slices.Chunk(before, merkle.NodeSize) {
		if [merkle.NodeSize]byte(sibling) != [merkle.NodeSize]byte{} && bytes.Contains(after, sibling) {
			t.Errorf("both paths have the sibling %x", sibling)
		}
	}
}

// BenchmarkTrees times what follows a block's last chunk: the links and both trees.
func BenchmarkTrees(b *testing.B) {
	for _, size := range [][2]int{{60_000, 3000}, {60_000, 30_000}, {2_000_000, 1}, {2_000_000, 30_000}, {2_000_000, 100_000}} {
		b.Run(fmt.Sprintf("%d_accounts/%d_payments", size[0], size[1]), func(b *testing.B) {
			f, random := newLargeFixture(b, size[0]), rand.New(rand.NewPCG(1, 2))
			drawSender, drawRecipient := newZipfSampler(random, size[0], 0.3), newZipfSampler(random, size[0], 1.1)
			var data []byte
			for range size[1] {
				contents := f.newSingle(drawSender(), ledger.Output{Recipient: drawRecipient(), Amount: 1})
				data = append(contents.AppendTo(data), make([]byte, 64)...)
			}
			batch, err := f.state.parseBatch(data, new(ledger.BodyParser), nil)
			requireNoError(b, err)
			chunks := f.splitBody(f.executeBatches(testMaxBodyBytes, batch).Body, sectionSize)
			fastest := time.Duration(math.MaxInt64)
			for b.Loop() {
				executor := f.state.NewBodyExecutor(1)
				for _, chunk := range chunks {
					requireNoError(b, executor.AddChunk(chunk))
				}
				start := time.Now()
				execution, err := executor.FinishExecution()
				requireNoError(b, err)
				fastest, f.state.spareChanges = min(fastest, time.Since(start)), execution.changes
			}
			b.ReportMetric(fastest.Seconds()*1000, "finish-min-ms")
			b.ReportMetric(float64(f.state.spareChanges.sentLog.outcomes.countItems()), "items")
		})
	}
}

func TestArrivalsThatExceedAnAnswerAreTheNewestAndItsRepeatHasTheOldest(t *testing.T) {
	const paymentsPerBlock, blockCount = 12, 3
	f := newLargeFixture(t, 2000)
	for range blockCount {
		var transactions []ledger.Transaction
		for range paymentsPerBlock {
			transactions = append(transactions, f.signNextSingle(0, payOne(1)))
		}
		f.commitCrowded(0, transactions...)
	}
	query, root := f.signArrivalsQuery(1, ledger.Checkpoint{}), f.state.GetSummary().AccountRoot
	data := f.sealPart(query)
	newest, err := ledger.DecodeArrivals(data, ledger.Checkpoint{}, blockCount)
	if err != nil || !newest.HasStart || !newest.Verify(root, 1, f.getViewKey(1)) || newest.Page.ComputeEnd().Count != paymentsPerBlock*blockCount {
		t.Fatalf("arrivals are %+v with error %v, expected the newest with their start", newest, err)
	}
	for bit := range 8 * len(data) {
		// The start's height is a hint.
		edited, err := ledger.DecodeArrivals(flipBit(data, bit), ledger.Checkpoint{}, blockCount)
		if err == nil && edited.Verify(root, 1, f.getViewKey(1)) && !slices.Equal(edited.Page.Received, newest.Page.Received) {
			t.Errorf("with bit %d flipped, %+v was accepted", bit, edited)
		}
	}
	data = f.sealPart(ledger.PreviousHeight.AddTo(query))
	if oldest, err := ledger.DecodeBacklog(data, ledger.Checkpoint{}); err != nil || !ledger.IsBacklog(data) || len(oldest.Received) < 20 {
		t.Errorf("the repeat has %+v with error %v, expected a backlog of at least 20 entries", oldest, err)
	}
}
