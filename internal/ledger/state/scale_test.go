package state

import (
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

var (
	scaleAccountCount = flag.Int("accounts", 2_000_000, "accounts of BenchmarkScale")
	scalePayerCount   = flag.Int("payers", 1_000_000, "accounts that pay in BenchmarkScale")
	scalePaymentCount = flag.Int("payments", 100_000, "payments in a block of BenchmarkScale")
	scaleIsAged       = flag.Bool("aged", false, "the payers of BenchmarkScale start with full order logs")
	scaleBlockCount   = flag.Int("history", 12, "blocks before the measurements of BenchmarkScale")
)

// scaleChain is a state on disk whose blocks have no valid signatures.
type scaleChain struct {
	b                         *testing.B
	fs                        vfs.FS
	genesis                   *chain.Genesis
	state                     *State
	random                    *rand.Rand
	drawSender, drawRecipient func() uint32
	// baseHeap is the live heap without state.
	baseHeap int64
	senders  []uint32
	body     []byte
}

func newScaleChain(b *testing.B) *scaleChain {
	fs, err := vfs.NewOS(b.TempDir())
	requireNoError(b, err)
	c := &scaleChain{b: b, fs: fs, random: rand.New(rand.NewPCG(1, 2))}
	c.drawSender, c.drawRecipient = newZipfSampler(c.random, *scalePayerCount, 0.25), newZipfSampler(c.random, *scaleAccountCount, 1.1)
	c.senders, c.body = make([]uint32, *scalePaymentCount), make([]byte, 0, *scalePaymentCount*90)
	c.baseHeap = measureLiveHeap()
	allocation, keys := make(ledger.Allocation, *scaleAccountCount), rand.NewChaCha8([32]byte{})
	for index := range allocation {
		_, _ = keys.Read(allocation[index].Key[:])
		allocation[index].Balance = 100_000_000
	}
	c.genesis = &chain.Genesis{Format: chain.CurrentFormat, AccountRoot: allocation.ComputeRoot()}
	c.state, err = NewState(c.genesis, allocation)
	requireNoError(b, err)
	c.state.SetStorage(&testStorage{fs: fs})
	if *scaleIsAged {
		c.fillLogs()
	}
	return c
}

// fillLogs gives each payer the log of 192 to 383 single payments. A reload then derives the digests and roots.
func (c *scaleChain) fillLogs() {
	var records recordList
	var body []byte
	for number := range uint32(*scalePayerCount) {
		account := &c.state.accounts[number]
		account.Sent.Count = ledger.RememberedCount + c.random.Uint64N(ledger.RememberedCount)
		account.Sequences.End = account.Sent.Count
		for index := range account.Sent.Count {
			if index%ledger.RememberedCount == 0 {
				body = orderHorizon{keyPrefix: binary.BigEndian.Uint64(account.Key[:])}.appendTo(body[:0])
				records = wire.AppendSized(append(records[:0], make([]byte, orderIDSize)...), body)
			}
			row := orderRow{Output: ledger.Output{Recipient: c.random.Uint32N(uint32(*scaleAccountCount)), Amount: 1 + c.random.Uint64N(1000)}, sentIndex: index}
			body = appendOrderBody(body[:0], false, []orderRow{row})
			records = binary.BigEndian.AppendUint64(records, c.random.Uint64())
			if records = wire.AppendSized(records[:len(records)-1], body); index+1 == account.Sent.Count || index+1 == ledger.RememberedCount {
				c.state.orders.appendRecords(number, int(index/ledger.RememberedCount), records)
			}
		}
		if number%(16*orderPageSize) == 0 {
			c.state.FlushOrders()
		}
	}
	file, err := vfs.CreateScratchFile(c.fs)
	requireNoError(c.b, err)
	size := c.writeSnapshot(file)
	requireNoError(c.b, c.state.Close())
	c.state = c.readSnapshot(file, size)
	requireNoError(c.b, file.Close())
}

func (c *scaleChain) writeSnapshot(file vfs.File) (size int64) {
	output := io.NewOffsetWriter(file, 0)
	requireNoError(c.b, c.state.WriteSnapshot(output))
	size, _ = output.Seek(0, io.SeekCurrent)
	return size
}

func (c *scaleChain) readSnapshot(file vfs.File, size int64) *State {
	loaded, err := ReadSnapshot(c.genesis, wire.NewStreamReader(io.NewSectionReader(file, 0, size), int(size)), &testStorage{fs: c.fs})
	requireNoError(c.b, err)
	return loaded
}

// commitBlock returns the times of the execution, of its part after the last chunk, of Commit, and of what follows the replies.
func (c *scaleChain) commitBlock() (durations [4]time.Duration) {
	for index := range c.senders {
		c.senders[index] = c.drawSender()
	}
	slices.Sort(c.senders)
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: make([]ledger.Output, 1), Orders: []ledger.OrderPart{{RowCount: 1}}}
	executor, id := c.state.NewBodyExecutor(c.state.summary.Height+1), make([]byte, 8)
	for start := 0; start < len(c.senders); start += sectionSize {
		c.body = c.body[:0]
		for index := start; index < min(start+sectionSize, len(c.senders)); index++ {
			if contents.Sequence++; index == 0 || c.senders[index] != contents.Account {
				account, _ := c.state.GetAccount(c.senders[index])
				contents.Account, contents.Sequence = c.senders[index], account.Sequences.End
			}
			binary.BigEndian.PutUint64(id, c.random.Uint64())
			contents.Outputs[0], contents.Orders[0].ID = ledger.Output{Recipient: c.drawRecipient(), Amount: 1 + c.random.Uint64N(1000)}, ledger.OrderID(id)
			c.body = append(contents.AppendTo(c.body), make([]byte, 64)...)
		}
		chunk, err := c.state.ParseChunk(c.body)
		requireNoError(c.b, err)
		durations[0] += measureTime(func() { requireNoError(c.b, executor.AddChunk(chunk)) })
		chunk.Release()
	}
	var execution *Execution
	durations[1] = measureTime(func() {
		var err error
		execution, err = executor.FinishExecution()
		requireNoError(c.b, err)
	})
	durations[0] += durations[1]
	durations[2] = measureTime(func() { c.state.Commit(execution) })
	durations[3] = measureTime(c.state.FlushOrders)
	return durations
}

func measureTime(run func()) time.Duration {
	start := time.Now()
	run()
	return time.Since(start)
}

// BenchmarkScale measures blocks, memory, a snapshot and its loading. With -aged -history 50 it shows the steady state.
func BenchmarkScale(b *testing.B) {
	c := newScaleChain(b)
	for range *scaleBlockCount {
		c.commitBlock()
	}
	b.Run("Block", func(b *testing.B) {
		var samples [4][]time.Duration
		b.ReportAllocs()
		for b.Loop() {
			for index, duration := range c.commitBlock() {
				samples[index] = append(samples[index], duration)
			}
		}
		for index, unit := range []string{"execute-ms", "finish-ms", "commit-ms", "flush-ms"} {
			slices.Sort(samples[index])
			b.ReportMetric(samples[index][len(samples[index])/2].Seconds()*1000, unit)
		}
		b.ReportMetric(float64(measureLiveHeap()-c.baseHeap)/1e6, "heap-MB")
	})
	file, err := vfs.CreateScratchFile(c.fs)
	requireNoError(b, err)
	var size int64
	b.Run("WriteSnapshot", func(b *testing.B) {
		for b.Loop() {
			size = c.writeSnapshot(file)
		}
		b.ReportMetric(float64(size)/1e6, "snapshot-MB")
	})
	b.Run("ReadSnapshot", func(b *testing.B) {
		if size == 0 {
			b.Skip("WriteSnapshot has not run")
		}
		for b.Loop() {
			loaded := c.readSnapshot(file, size)
			if loaded.GetSummary() != c.state.GetSummary() {
				b.Fatal("the loaded state has other roots")
			}
			requireNoError(b, loaded.Close())
		}
	})
	runtime.KeepAlive(c)
}
