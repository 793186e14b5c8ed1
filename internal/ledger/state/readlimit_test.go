package state

import (
	"math"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (f *fixture) fillLog(account uint32, size int) {
	f.state.orders.appendRecords(account, olderGeneration, wire.AppendSized(make([]byte, orderIDSize), make([]byte, size)))
	f.state.FlushOrders()
}

// signSingles returns count payments of each account from first to end - 1.
func (f *fixture) signSingles(first, end uint32, count int) (transactions []ledger.Transaction) {
	for account := first; account < end; account++ {
		for range count {
			transactions = append(transactions, f.signSingle(account, ledger.Output{Amount: 1}))
		}
	}
	return transactions
}

func TestManyAccountsWithFullOrderLogsCannotSlowABlock(t *testing.T) {
	const accountCount, logSize = 40, 400_000
	f := newFixture(t, accountCount+1, 1000)
	for account := range uint32(accountCount) {
		f.fillLog(account, logSize)
	}
	f.fillLog(accountCount, 2*ledger.RememberedCount*20)
	transactions := f.signSingles(0, accountCount+1, 10)
	if _, err := f.state.Replay(1, slices.Concat(transactions...)); err == nil {
		t.Errorf("a body that reads %d bytes is valid", accountCount*10*logSize)
	}
	batch, builder := f.checkTransactions(transactions...), f.state.NewBodyBuilder(1, 1)
	chunk, _ := builder.BuildChunk(math.MaxInt, batch)
	countOrdinary := func(executed []candidate) int {
		return len(slices.DeleteFunc(slices.Clone(executed), func(item candidate) bool { return item.account != accountCount }))
	}
	ordinaryCount := countOrdinary(chunk.batch.candidates)
	if size := (chunk.Len() - ordinaryCount) * logSize; size > maxChunkReadSize+logSize || size < maxChunkReadSize-logSize || ordinaryCount < freeReadCount {
		t.Errorf("the chunk reads %d bytes and has %d ordinary payments, expected about %d and at least %d", size, ordinaryCount, maxChunkReadSize, freeReadCount)
	}
	requireNoError(t, builder.AdmitChunk(chunk, 0, accountCount+1))
	if err := builder.AdmitChunk(Chunk{batch: f.checkTransactions(transactions[:30]...)}, 0, accountCount); err == nil {
		t.Error("a chunk beyond its share of the block's reads is admitted")
	}
	execution := f.executeBatches(testMaxBodyBytes, batch)
	if _, err := f.state.Replay(1, execution.Body); err != nil || (execution.TransactionCount-10)*(logSize-freeReadSize) > maxBlockReadSize {
		t.Errorf("the block has %d transactions and the error %v, expected a valid one that reads at most %d bytes", execution.TransactionCount, err, maxBlockReadSize)
	}
}

func TestLongestLogGetsItsShareOfTheReads(t *testing.T) {
	const accountCount, blockCount = 60, 40
	f := newFixture(t, accountCount, 1000)
	for account := range uint32(accountCount) {
		f.fillLog(account, 400_000)
	}
	f.fillLog(0, 400_000)
	batch, admittedCount := f.checkTransactions(f.signSingles(0, accountCount, 1)...), 0
	for height := range uint64(blockCount) {
		if chunk, _ := f.state.NewBodyBuilder(height, 1).BuildChunk(math.MaxInt, batch); chunk.batch.candidates[0].account == 0 {
			admittedCount++
		}
	}
	// An equal share is a sixth of the blocks.
	if admittedCount < 2 || admittedCount > blockCount/3 {
		t.Errorf("the account with twice the others' log is in %d of %d blocks", admittedCount, blockCount)
	}
}

func TestRotationsAndRowsOfTheBlockAreCharged(t *testing.T) {
	const logSize = 100_000
	f := newFixture(t, 2, 1000)
	f.fillLog(0, logSize)
	sumCharges := func(account uint32, count int, item candidate) int {
		item.account = account
		return new(readMeter).sumCharges(f.state, slices.Repeat([]*candidate{&item}, count))
	}
	if size, expected := sumCharges(0, 2*ledger.RememberedCount+1, candidate{}), 3*(logSize-freeReadSize); size < expected || size > expected+100 {
		t.Errorf("cancels across three rotations are charged %d bytes, expected %d", size, expected)
	}
	if size := sumCharges(1, maxOrderTransactions, candidate{hasOrders: true, rowCount: ledger.MaxTaggedRows}); size < maxChunkReadSize {
		t.Errorf("the longest lists of a new account are charged %d bytes, expected more than a chunk's %d", size, maxChunkReadSize)
	}
}

// BenchmarkRepeatedListIDs executes a block of accounts that have filled their logs with one list, and repeat its ID.
func BenchmarkRepeatedListIDs(b *testing.B) {
	const partRowCount = 110
	for name, sizes := range map[string]struct{ accountCount, partCount int }{"Charged": {1000, 500}, "Free": {4000, 12}} {
		b.Run(name, func(b *testing.B) {
			f, rows := newFixture(b, sizes.accountCount, 1000), make([]orderRow, partRowCount)
			var records recordList
			for part := range sizes.partCount {
				for index := range rows {
					rows[index] = orderRow{Output: ledger.Output{Recipient: uint32(100_000 + part*partRowCount + index), Amount: 500}, isList: true}
				}
				records = wire.AppendSized(append(records, 1, 0, 0, 0, 0, 0, 0), appendOrderBody(nil, false, rows))
			}
			var transactions []ledger.Transaction
			for account := range uint32(sizes.accountCount) {
				f.state.orders.appendRecords(account, olderGeneration, records)
				f.state.FlushOrders()
				for range freeReadCount {
					order := newSingle(1, 1, 1)
					order.Account = account
					transactions = append(transactions, f.signNext(ledger.UnsignedTransaction(order)))
				}
			}
			batch := f.checkTransactions(transactions...)
			for b.Loop() {
				b.ReportMetric(float64(f.executeBatches(testMaxBodyBytes, batch).TransactionCount), "transactions")
			}
		})
	}
}
