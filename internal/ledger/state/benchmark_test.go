package state

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/blockindex"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// newZipfSampler draws accounts with probability proportional to rank^-exponent.
func newZipfSampler(random *rand.Rand, accountCount int, exponent float64) func() uint32 {
	accounts, cumulative := random.Perm(accountCount), make([]float64, accountCount)
	total := 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return func() uint32 { return uint32(accounts[sort.SearchFloat64s(cumulative, random.Float64()*total)]) }
}

// buildPeakBlock commits warm-up blocks and returns one more block of payments,
// one per two accounts, in arrival order. Only that block has valid signatures.
func buildPeakBlock(b *testing.B, accountCount int) (*fixture, []byte) {
	const warmUpCount = 12
	f, random := newFixture(b, accountCount, 1_000_000), rand.New(rand.NewPCG(1, 2))
	drawSender, drawRecipient := newZipfSampler(random, accountCount, 0.3), newZipfSampler(random, accountCount, 1.1)
	for height := uint64(1); ; height++ {
		var data []byte
		for range accountCount / 2 {
			contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: drawSender(), Outputs: []ledger.Output{{Recipient: drawRecipient(), Amount: 1 + random.Uint64N(1000)}}}
			contents.Orders = []ledger.OrderPart{{ID: ledger.OrderID(binary.LittleEndian.AppendUint64(nil, uint64(len(data))<<8|height)), RowCount: 1}}
			if height > warmUpCount {
				data = append(data, f.signNext(contents)...)
				continue
			}
			contents.Sequence = f.sequences[contents.Account]
			f.sequences[contents.Account]++
			data = append(contents.AppendTo(data), make([]byte, 64)...)
		}
		if height > warmUpCount {
			return f, data
		}
		batch, err := f.state.parseBatch(data, new(ledger.BodyParser), nil)
		requireNoError(b, err)
		f.commitExecution(f.executeBatches(testMaxBodyBytes, batch))
	}
}

func BenchmarkPeakBlock(b *testing.B) {
	for _, accountCount := range []int{60_000, 300_000, 600_000} {
		b.Run(fmt.Sprint(accountCount), func(b *testing.B) { runPeakBenchmarks(b, accountCount) })
	}
}

func runPeakBenchmarks(b *testing.B, accountCount int) {
	f, data := buildPeakBlock(b, accountCount)
	batch, snapshot := f.checkTransactions(data), f.state.EncodeSnapshot()
	runStage := func(name string, stage func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			fastest := time.Duration(math.MaxInt64)
			for b.Loop() {
				start := time.Now()
				stage(b)
				fastest = min(fastest, time.Since(start))
			}
			b.ReportMetric(fastest.Seconds()*1000, "min-ms")
		})
	}
	runStage("Check", func(*testing.B) { f.checkTransactions(data) })
	runStage("Execute", func(b *testing.B) {
		execution := f.executeBatches(testMaxBodyBytes, batch)
		if execution.TransactionCount != accountCount/2 {
			b.Fatalf("executed %d transactions, expected %d", execution.TransactionCount, accountCount/2)
		}
		f.state.spareChanges = execution.changes // as Commit does
		b.ReportMetric(float64(len(execution.Body)), "body-B")
		b.ReportMetric(float64(len(execution.Results)), "results-B")
	})
	// A validator gets the transactions in block order.
	body := f.executeBatches(testMaxBodyBytes, batch).Body
	chunks := f.splitBody(body, sectionSize)
	runStage("ExecuteChunks", func(b *testing.B) {
		execution, err := f.state.ExecuteChunks(uint64(len(f.blocks)+1), chunks)
		requireNoError(b, err)
		f.state.spareChanges = execution.changes
	})
	b.Run("AfterLastChunk", func(b *testing.B) {
		fastest := time.Duration(math.MaxInt64)
		for b.Loop() {
			executor := f.state.NewBodyExecutor(uint64(len(f.blocks) + 1))
			for _, chunk := range chunks {
				requireNoError(b, executor.AddChunk(chunk))
			}
			start := time.Now()
			execution, err := executor.FinishExecution()
			requireNoError(b, err)
			chain.HashResults(execution.Results)
			fastest, f.state.spareChanges = min(fastest, time.Since(start)), execution.changes
		}
		b.ReportMetric(fastest.Seconds()*1000, "finish-min-ms")
	})
	ordered, err := ledger.SplitTransactions(body)
	requireNoError(b, err)
	aggregated := f.buildChunks(slices.Collect(slices.Chunk(ordered, sectionSize))...)
	runStage("ReceiveChunks", func(b *testing.B) {
		executor := f.state.NewBodyExecutor(uint64(len(f.blocks) + 1))
		for _, sent := range aggregated {
			requireNoError(b, addData(executor, sent.GetData()))
		}
		execution, err := executor.FinishExecution()
		requireNoError(b, err)
		f.state.spareChanges = execution.changes
	})
	runStage("EncodeSnapshot", func(b *testing.B) { b.ReportMetric(float64(len(f.state.EncodeSnapshot())), "snapshot-B") })
	runStage("DecodeSnapshot", func(b *testing.B) {
		_, err := DecodeSnapshot(f.genesis, snapshot)
		requireNoError(b, err)
	})
	// One of 80 exits answers this share of the block's transactions.
	transactions, err := ledger.SplitTransactions(data)
	requireNoError(b, err)
	view := f.state.NewView(f.executeBatches(testMaxBodyBytes, batch))
	for name, hasViewKey := range map[string]bool{"AnswerBatch": true, "AnswerFirstPayments": false} {
		requests := make([]ledger.Request, len(transactions)/80)
		for index := range requests {
			requests[index], err = ledger.DecodeRequest(ledger.Submission{Transactions: transactions[index:][:1], HasViewKey: hasViewKey}.Encode())
			requireNoError(b, err)
		}
		runStage(name, func(*testing.B) { view.AnswerBatch(requests, f, testAnswerSize) })
	}
	runPageBenchmarks(f, runStage)
}

// runPageBenchmarks measures the newest received pages of the phones that one of 80 guards has at the design point.
func runPageBenchmarks(f *fixture, runStage func(string, func(*testing.B))) {
	const phoneCount = 750
	newIndex := func() *blockindex.Store {
		fs, err := vfs.OpenOS(f.t.(*testing.B).TempDir())
		requireNoError(f.t, err)
		return newTestIndex(fs)
	}
	runStage("ScanBlock", func(b *testing.B) {
		reader := newHistoryReader(f.state.next.protocol, 0, nil, nil)
		reader.setSource(f)
		_, err := reader.readSegments(uint64(len(f.blocks)), []ledger.ChainKey{ledger.GetSentKey(1), ledger.GetReceivedKey(2)})
		requireNoError(b, err)
	})
	runStage("IndexBlock", func(b *testing.B) { requireNoError(b, f.state.IndexLastBlock(newIndex())) })
	requests := f.listPageRequests(ledger.QueryReceived, int(f.state.summary.AccountCount)/10)[:phoneCount]
	source := PageSource{Cache: new(EntryCache), Index: newIndex(), Blocks: f, WritesIndex: true}
	for slices.Max(f.state.LoadPages(requests, source, testAnswerSize)) == LoadUnfinished {
		continue
	}
	runStage("LoadPages", func(b *testing.B) {
		cache := new(EntryCache)
		f.state.LoadPages(requests, PageSource{Cache: cache, Index: source.Index}, testAnswerSize)
		b.ReportMetric(float64(len(cache.segments)), "index-reads")
	})
	runStage("AnswerPages", func(*testing.B) { f.state.AnswerBatch(requests, PageSource{Cache: source.Cache}, testAnswerSize) })
}

// BenchmarkPayout approves and pays one row per account, in random order, in one block.
func BenchmarkPayout(b *testing.B) {
	for _, rowCount := range []int{60_000, 1_000_000} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			f := newFixture(b, rowCount, 1_000_000_000)
			outputs := make([]ledger.Output, rowCount)
			for index, recipient := range rand.New(rand.NewPCG(1, 2)).Perm(rowCount) {
				outputs[index] = ledger.Output{Recipient: uint32(recipient), Amount: 500}
			}
			var transactions []ledger.Transaction
			for chunk := range slices.Chunk(outputs, ledger.MaxRows) {
				transactions = append(transactions,
					f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payers: []uint32{0}, Outputs: chunk}),
					f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Outputs: chunk}))
			}
			var execution *Execution
			for b.Loop() {
				execution = f.executeBatches(testMaxBodyBytes, f.checkTransactions(transactions...))
			}
			b.ReportMetric(float64(len(execution.Body)), "body-B")
			f.commitExecution(execution)
			if summary := f.state.GetSystem().Payouts[ledger.PayoutID{}]; summary.PaidCount != uint64(rowCount) {
				b.Fatalf("paid %d rows, expected %d", summary.PaidCount, rowCount)
			}
		})
	}
}

// BenchmarkWorstOrder executes one transaction whose rows may each overlap every row in its account's log.
func BenchmarkWorstOrder(b *testing.B) {
	f := newFixture(b, 2, 1_000_000)
	signNextPart := func() ledger.Transaction {
		order := newList(1, slices.Repeat([]uint64{1, 1}, ledger.MaxTaggedRows)...)
		for index := range order.Orders[0].Offsets {
			order.Orders[0].Offsets[index] += f.sequences[0] * ledger.MaxTaggedRows
		}
		return f.signNext(ledger.UnsignedTransaction(order))
	}
	for b.Loop() {
		b.StopTimer()
		for f.sequences[0] < 3*ledger.RememberedCount {
			f.commitBlock(signNextPart())
		}
		batch := f.checkTransactions(signNextPart())
		b.StartTimer()
		f.executeBatches(testMaxBodyBytes, batch)
	}
}
