package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// splitBody returns chunks of chunkLength transactions of a body without sections. It checks no signature.
func (f *fixture) splitBody(body []byte, chunkLength int) (chunks []Chunk) {
	transactions, err := ledger.SplitTransactions(body)
	requireNoError(f.t, err)
	for group := range slices.Chunk(transactions, chunkLength) {
		batch, _, err := f.state.parseChunk(slices.Concat(group...), new(chunkBuffers))
		requireNoError(f.t, err)
		chunks = append(chunks, Chunk{batch: batch})
	}
	return chunks
}

// The expected digest comes from an executor that hashed nothing before the end of a block.
func TestLargeBlocksKeepTheirRootsAndResults(t *testing.T) {
	const accountCount, expected = 3000, "64cb9e47d0fc16dcc0e34b797a72fcec90b1b48e67563dc9cb134905d5195de5"
	for _, chunkLength := range []int{1, 700, 1 << 20} {
		f, random := newFormatFixture(t, chain.Format2, accountCount, 1500), rand.New(rand.NewPCG(3, 4))
		drawSender, drawRecipient := newZipfSampler(random, accountCount, 0.3), newZipfSampler(random, accountCount+50, 1.1)
		var digest chain.Hash
		for block, paymentCount := range []int{5000, 0, 40, 5000, 2500, 1} {
			transactions := []ledger.Transaction{
				f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(accountCount + block)}}),
				f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindFreeze, Account: drawRecipient()}),
				f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: drawRecipient(), Amount: 9}}}),
			}[:min(paymentCount, 3)]
			for index := range paymentCount {
				outputs := make([]ledger.Output, 1+index%100/99*30)
				for row := range outputs {
					outputs[row] = ledger.Output{Recipient: drawRecipient(), Amount: 1 + random.Uint64N(1000)}
				}
				transactions = append(transactions, f.signPayment(drawSender(), outputs...))
			}
			body := f.executeBatches(testMaxBodyBytes, f.checkTransactions(transactions...)).Body
			execution, err := f.state.ExecuteChunks(uint64(block+1), f.splitBody(body, chunkLength))
			requireNoError(t, err)
			f.commitExecution(execution)
			digest = chain.ComputeHash("test", slices.Concat(digest[:], execution.AccountRoot[:], execution.SystemRoot[:], execution.Body, execution.Results, f.state.EncodeSnapshot()))
		}
		if digest.String() != expected {
			t.Errorf("chunks of %d transactions give digest %s, expected %s", chunkLength, digest, expected)
		}
	}
}

// The expected digest comes from release 0.4.0.
func TestFormat4OrdersKeepTheirRootsAndResults(t *testing.T) {
	const expected = "5e04808a3889ac01deb3f374e64acc2bde093869a6f009daad8e0121b4b8fa82"
	f, random := newFormatFixture(t, chain.Format4, 4, 3000), rand.New(rand.NewPCG(9, 10))
	var digest chain.Hash
	for range 60 {
		var transactions []ledger.Transaction
		for range 20 {
			contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: random.Uint32N(2)}
			contents.Check, contents.KnownCount = ledger.Check(random.IntN(4)*random.IntN(2)), uint8(f.sequences[contents.Account]-random.Uint64N(3))
			for range 1 + random.IntN(2) {
				part := ledger.Part{Tag: ledger.OrderTag{byte(random.IntN(200))}, RowCount: 1 + random.IntN(2)*random.IntN(9), IsCancelled: random.IntN(9) == 0}
				if part.RowCount == 1 && random.IntN(4) > 0 {
					part.ID, part.IsForced = ledger.OrderID{1, byte(random.IntN(200))}, random.IntN(9) == 0
				}
				for range part.RowCount {
					contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: random.Uint32N(5), Amount: 1 + random.Uint64N(2)})
				}
				contents.Parts = append(contents.Parts, part)
			}
			transactions = append(transactions, f.signNext(contents))
		}
		f.commitBlock(transactions...)
		last := f.blocks[len(f.blocks)-1]
		digest = chain.ComputeHash("test", slices.Concat(digest[:], last.AccountRoot[:], last.Results, f.state.EncodeSnapshot()))
	}
	if digest.String() != expected {
		t.Errorf("the digest is %s, expected %s", digest, expected)
	}
}
