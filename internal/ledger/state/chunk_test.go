package state

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func (f *fixture) buildChunks(groups ...[]ledger.Transaction) (chunks []Chunk) {
	builder := f.state.NewBodyBuilder(f.state.summary.Height+1, 0)
	for _, transactions := range groups {
		chunk, _ := builder.BuildChunk(math.MaxInt, f.checkTransactions(transactions...))
		chunks = append(chunks, chunk)
	}
	return chunks
}

func TestAggregatedBodyExecutesAsThePlainOne(t *testing.T) {
	const accountCount, paymentCount = 6000, 3000
	f, random := newFixture(t, accountCount, 1000), rand.New(rand.NewPCG(1, 2))
	var transactions []ledger.Transaction
	for range paymentCount {
		output := ledger.Output{Recipient: random.Uint32N(1 << 20), Amount: 1 + random.Uint64N(1000)}
		transactions = append(transactions, f.signSingle(random.Uint32N(accountCount), output))
	}
	if size := len(f.buildChunks(transactions)[0].GetData()); size > 45*paymentCount {
		t.Errorf("a payment takes %.1f bytes, expected at most 45, of which 7 are its order ID", float64(size)/paymentCount)
	}
	row := ledger.Output{Recipient: 1, Amount: 2}
	transactions = append(transactions, transactions[0], f.signPayment(7, row, row), f.signPayment(8, ledger.Output{Amount: ledger.MaxAmount}),
		f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 9, Outputs: []ledger.Output{row}}),
		f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Account: 9}))
	expected := f.executeBatches(math.MaxInt, f.checkTransactions(transactions...))
	proposed, err := f.state.ExecuteChunks(1, f.buildChunks(transactions))
	requireNoError(t, err)
	replayed, err := f.state.Replay(1, proposed.Body)
	requireNoError(t, err)
	if proposed.AccountRoot != replayed.AccountRoot || !bytes.Equal(replayed.Results, expected.Results) {
		t.Fatal("the aggregated body has another root or other results")
	}
	plain, err := ledger.DecodeBlock(expected.Body, expected.Results)
	requireNoError(t, err)
	if !slices.EqualFunc(f.commitExecution(replayed), plain, func(a, b ledger.ExecutedTransaction) bool { return a.ID == b.ID }) {
		t.Fatal("the aggregated body has other transaction IDs")
	}
}

func TestAlteredChunkNeverExecutesOtherTransactions(t *testing.T) {
	f, row := newFixture(t, 4, 100), ledger.Output{Recipient: 1, Amount: 2}
	data := f.buildChunks([]ledger.Transaction{f.signSingle(0, row), f.signPayment(2, row, row), f.signSingle(3, row)})[0].GetData()
	for bit := range 8 * len(data) {
		altered := bytes.Clone(data)
		altered[bit/8] ^= 1 << (bit % 8)
		if _, err := checkChunk(f.state, altered); err == nil {
			t.Fatalf("a chunk with bit %d flipped was accepted", bit)
		}
		if _, err := checkChunk(f.state, data[:bit/8]); err == nil && bit >= 8 {
			t.Fatalf("a chunk cut to %d bytes was accepted", bit/8)
		}
	}
	if _, err := f.state.Check(data); err == nil {
		t.Error("a section was accepted as a submission")
	}
}

// Each issue with a RepeatSlot scans the block's earlier ones, so only approvers may choose how many are executed.
func TestUnsignedOfficeTransactionIsRefusedBeforeItsExecution(t *testing.T) {
	f := newOfficeFixture(t, 4, 100)
	issue := ledger.UnsignedTransaction{
		Kind: ledger.KindRedeem, ExpirySlot: 100, RepeatSlot: 1, Outputs: []ledger.Output{{Amount: 1}},
	}
	_, err := f.state.ParseChunk(f.signUnsigned(issue))
	requireNoError(t, err)
	if _, err := f.state.ParseChunk(f.signUnsigned(issue, deriveKey(0), deriveKey(1))); err == nil {
		t.Fatal("ParseChunk returned an executable chunk with an issue that no approver has signed")
	}
}

func TestChunksMustBeInBlockOrder(t *testing.T) {
	f, row := newFixture(t, 4, 100), ledger.Output{Recipient: 1, Amount: 2}
	chunks := f.buildChunks([]ledger.Transaction{f.signPayment(0, row)}, []ledger.Transaction{f.signPayment(2, row)})
	for name, invalid := range map[string][]Chunk{"reversed": {chunks[1], chunks[0]}, "repeated": {chunks[0], chunks[0]}} {
		if _, err := f.state.ExecuteChunks(1, invalid); err == nil {
			t.Errorf("%s chunks were executed", name)
		}
	}
}

func TestBuilderOmitsPaymentsOfAReplacedKey(t *testing.T) {
	f, row := newOfficeFixture(t, 4, 100), ledger.Output{Recipient: 1, Amount: 2}
	replacement := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Account: 2, Keys: [][32]byte{derivePublicKey(2), derivePublicKey(9)}})
	execution, err := f.state.ExecuteChunks(1, f.buildChunks([]ledger.Transaction{replacement}, []ledger.Transaction{f.signPayment(2, row), f.signPayment(3, row)}))
	if err != nil || execution.TransactionCount != 2 {
		t.Fatalf("execution is %+v with error %v, expected the replacement and the payment of account 3", execution, err)
	}
}

func TestBuilderFillsItsLimit(t *testing.T) {
	f := newFixture(t, 500, 100)
	var transactions []ledger.Transaction
	for account := range uint32(500) {
		transactions = append(transactions, f.signPayment(account, ledger.Output{Recipient: account / 2, Amount: 1}))
	}
	for _, limit := range []int{0, 40, 2000, 9000} {
		chunk, omittedCount := f.state.NewBodyBuilder(1, 0).BuildChunk(limit, f.checkTransactions(transactions...))
		if size := len(chunk.GetData()); size > limit || size < limit*9/10-80 || chunk.Len()+omittedCount != 500 {
			t.Errorf("limit %d: chunk has %d bytes and %d transactions, and %d are omitted", limit, size, chunk.Len(), omittedCount)
		}
	}
}

func FuzzCheckChunk(f *testing.F) {
	fixture, row := newFixture(f, 4, 100), ledger.Output{Recipient: 1, Amount: 2}
	f.Add(fixture.buildChunks([]ledger.Transaction{fixture.signSingle(0, row), fixture.signPayment(2, row, row)})[0].GetData())
	f.Fuzz(func(t *testing.T, data []byte) {
		if chunk, err := checkChunk(fixture.state, data); err == nil && !bytes.Equal(chunk.GetData(), data) {
			t.Fatal("the chunk holds other bytes")
		}
	})
}

func TestProposerAdmitsOnlyChunksThatExecuteInTheirRange(t *testing.T) {
	f, row := newOfficeFixture(t, 6, 100), ledger.Output{Recipient: 1, Amount: 2}
	first, second := f.signPayment(2, row), f.signPayment(3, row)
	replacement := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Account: 4, Keys: [][32]byte{derivePublicKey(4), derivePublicKey(9)}})
	proposer := f.state.NewBodyBuilder(1, 0)
	proposer.BuildChunk(math.MaxInt, f.checkTransactions(replacement))
	for name, transactions := range map[string][]ledger.Transaction{
		"valid": {first, second}, "below the range": {f.signPayment(1, row)}, "above the range": {f.signPayment(5, row)},
		"descending": {second, first}, "repeated": {first, first}, "office": {replacement}, "replaced key": {f.signPayment(4, row)},
	} {
		chunk, err := checkChunk(f.state, slices.Concat(transactions...))
		requireNoError(t, err)
		if err := proposer.AdmitChunk(chunk, 2, 5); (err == nil) != (name == "valid") {
			t.Errorf("%s: AdmitChunk returned %v", name, err)
		}
	}
}
