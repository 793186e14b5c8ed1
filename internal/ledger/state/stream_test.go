package state

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A body is valid exactly if Execute keeps all of it in the same order, wherever its chunks end.
func TestBodyExecutorAcceptsWhatExecuteKeeps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFormatFixture(t, rapid.SampledFrom([]chain.Format{chain.Format1, chain.CurrentFormat}).Draw(t, "format"), 3, 100)
		for height := uint64(1); height <= 6; height++ {
			var drawn []ledger.Transaction
			for range rapid.IntRange(0, 16).Draw(t, "transactionCount") {
				drawn = append(drawn, drawTransaction(t, f))
			}
			batch, snapshot := f.checkTransactions(drawn...), f.state.EncodeSnapshot()
			valid := f.executeBatches(testMaxBodyBytes, batch)
			transactions, err := ledger.SplitTransactions(valid.Body)
			requireNoError(t, err)
			if batch.Len() > 0 {
				extra := batch.candidates[rapid.IntRange(0, batch.Len()-1).Draw(t, "extra")].transaction
				if rapid.Bool().Draw(t, "isMoved") {
					transactions = slices.DeleteFunc(transactions, func(other ledger.Transaction) bool { return bytes.Equal(other, extra) })
				}
				transactions = slices.Insert(transactions, rapid.IntRange(0, len(transactions)).Draw(t, "index"), extra)
			}
			body, chunkLength := slices.Concat(transactions...), rapid.IntRange(1, 5).Draw(t, "chunkLength")

			// The valid body is executed around the other one, and another execution is abandoned.
			executor, abandoned, chunks := f.state.NewBodyExecutor(height), f.state.NewBodyExecutor(height), f.splitBody(valid.Body, chunkLength)
			for _, chunk := range chunks[:len(chunks)/2] {
				requireNoError(t, executor.AddChunk(chunk))
				requireNoError(t, abandoned.AddChunk(chunk))
			}
			expected := f.executeBatches(testMaxBodyBytes, f.checkTransactions(body))
			actual, err := f.state.ExecuteChunks(height, f.splitBody(body, chunkLength))
			if isValid := bytes.Equal(expected.Body, body); isValid != (err == nil) {
				t.Fatalf("error is %v, but validity of the body is %t", err, isValid)
			} else if isValid {
				requireEqualExecutions(t, actual, expected)
			}
			for _, chunk := range chunks[len(chunks)/2:] {
				requireNoError(t, addData(executor, chunk.GetData()))
			}
			streamed, err := executor.FinishExecution()
			requireNoError(t, err)
			requireEqualExecutions(t, streamed, valid)
			if !bytes.Equal(f.state.EncodeSnapshot(), snapshot) {
				t.Fatalf("an execution changed the state")
			}
			f.commitExecution(streamed)
			if _, err := abandoned.FinishExecution(); err == nil {
				t.Fatalf("an execution finished after the commit of its height")
			}
		}
	})
}

func addData(executor *BodyExecutor, data []byte) error {
	chunk, err := checkChunk(executor.run.state, data)
	if err != nil {
		return err
	}
	defer chunk.Release()
	return executor.AddChunk(chunk)
}

func checkChunk(state *State, data []byte) (Chunk, error) {
	chunk, err := state.ParseChunk(data)
	if err == nil {
		err = chunk.Verify()
	}
	return chunk, err
}
