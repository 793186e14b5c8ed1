package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// drawTaggedBlock has repeats of old parts, list starts, and up to several rotations for each of four accounts.
func (f *fixture) drawTaggedBlock(random *rand.Rand) (transactions []ledger.Transaction) {
	for index, account := range []uint32{0, 1, 63, 64} {
		sender, _ := f.state.GetAccount(account)
		for range random.IntN(60) {
			f.sequences[account] += 1 + random.Uint64N(100)/99*random.Uint64N(300)
			contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: account, Sequence: f.sequences[account]}
			if random.IntN(30) == 0 {
				contents.Check, contents.KnownCount = ledger.CheckListStart, uint8(sender.Sent.Count-random.Uint64N(60))
			}
			for range 1 + random.IntN(1+15*index) {
				tag := ledger.OrderTag{byte(random.IntN(256)), byte(random.IntN(2 + 20*index))}
				contents.Parts = append(contents.Parts, ledger.Part{Tag: tag, RowCount: 1, IsCancelled: random.IntN(9) == 0})
				contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: 2, Amount: 1})
			}
			transactions = append(transactions, f.signUnsigned(contents))
		}
	}
	return transactions
}

// testStorage rebuilds a state from reference, unless that is nil.
type testStorage struct {
	fs           vfs.FS
	reference    *fixture
	rebuildCount int
	failure      error
}

func (s *testStorage) CreateFile() (ScratchFile, error) { return vfs.CreateScratchFile(s.fs) }
func (s *testStorage) ReportFailure(err error)          { s.failure = err }

func (s *testStorage) RebuildState(uint64, error) (*State, error) {
	if s.rebuildCount++; s.reference == nil {
		return nil, errors.New("no snapshot")
	}
	return s.reference.copyState(s.reference.state, &testStorage{fs: s.fs}), nil
}

func (f *fixture) copyState(state *State, storage Storage) *State {
	copied, err := ReadSnapshot(f.genesis, wire.NewReader(state.EncodeSnapshot()), storage)
	requireNoError(f.t, err)
	return copied
}

func overwriteOrderFile(t *testing.T, state *State) {
	_, err := state.orders.file.WriteAt(make([]byte, state.orders.size), 0)
	requireNoError(t, err)
}

// The expected digest comes from release 0.3.0, which held all records in memory.
func TestOrderFileChangesNoResult(t *testing.T) {
	const expected = "fd4b29cde10bf3a9ef006dc7fed2fe8f84f293c3d2c0c6bcfe9e83e1dda97da3"
	f, random := newFormatFixture(t, chain.Format3, 70, 1_000_000), rand.New(rand.NewPCG(5, 6))
	storage := &testStorage{fs: vfs.NewMemory(), reference: f}
	stored := f.copyState(f.state, storage)
	var digest chain.Hash
	for height := uint64(1); height <= 40; height++ {
		execution := f.executeBatches(testMaxBodyBytes, f.checkTransactions(f.drawTaggedBlock(random)...))
		replayed, err := stored.ReplayStored(height, execution.Body)
		requireNoError(t, err)
		f.commitExecution(execution)
		stored.Commit(replayed)
		if !bytes.Equal(replayed.Results, execution.Results) || !bytes.Equal(stored.EncodeSnapshot(), f.state.EncodeSnapshot()) {
			t.Fatalf("the states differ at height %d", height)
		}
		digest = chain.ComputeHash("test", slices.Concat(digest[:], execution.AccountRoot[:], execution.Results, f.state.EncodeSnapshot()))
		switch height {
		case 12, 30:
			overwriteOrderFile(t, stored)
		case 20:
			previous := stored
			stored = f.copyState(previous, storage)
			requireNoError(t, previous.Close())
		}
	}
	requireNoError(t, errors.Join(storage.failure, stored.Close()))
	if names, _ := storage.fs.ListFiles(); digest.String() != expected || storage.rebuildCount != 2 || len(names) > 0 {
		t.Errorf("digest is %s after %d rebuilds, with the files %q; expected %s after 2, and none", digest, storage.rebuildCount, names, expected)
	}
}

func TestFailedOrderFileGivesNoResult(t *testing.T) {
	for name, injectFault := range map[string]func(*State, *vfs.Memory){
		"damaged": func(state *State, _ *vfs.Memory) { overwriteOrderFile(t, state) },
		"unwritable": func(state *State, fs *vfs.Memory) {
			fs.HaltAfter(0)
			state.orders.appendRecords(5, newerGeneration, make(recordList, 2*maxPendingSize))
			state.FlushOrders()
		},
	} {
		f, random, fs := newFixture(t, 70, 1_000_000), rand.New(rand.NewPCG(5, 6)), vfs.NewMemory()
		for range 3 {
			f.commitBlock(f.drawOrderBlock(random)...)
		}
		storage := &testStorage{fs: fs}
		stored := f.copyState(f.state, storage)
		injectFault(stored, fs)
		_, err := stored.ReplayStored(4, f.executeBatches(testMaxBodyBytes, f.checkTransactions(f.drawOrderBlock(random)...)).Body)
		if snapshotError := stored.WriteSnapshot(io.Discard); err == nil || snapshotError == nil || storage.failure == nil {
			t.Errorf("%s: execution, snapshot and storage have the errors %v, %v and %v", name, err, snapshotError, storage.failure)
		}
	}
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMemoryDoesNotGrowWithOrderRecords(t *testing.T) {
	const accountCount, fullCount, maxBytesPerAccount = 2048, 64, 1000
	fs, err := vfs.NewOS(t.TempDir())
	requireNoError(t, err)
	f, random := newFixture(t, accountCount, 1), rand.NewChaCha8([32]byte{})
	f.state.SetStorage(&testStorage{fs: fs})
	for account := range uint32(accountCount) {
		const entrySize = 16
		records := make(recordList, ledger.RememberedCount*entrySize)
		if account < fullCount {
			records = slices.Repeat(records, ledger.MaxParts)
		}
		for generationIndex := range 2 {
			_, _ = random.Read(records)
			for entry := range slices.Chunk(records, entrySize) {
				entry[orderIDSize] = byte(entrySize - orderIDSize - 1)
			}
			f.state.orders.appendRecords(account, generationIndex, records)
		}
	}
	file, err := vfs.CreateScratchFile(fs)
	requireNoError(t, err)
	requireNoError(t, f.state.WriteSnapshot(io.NewOffsetWriter(file, 0)))
	size, err := file.GetSize()
	requireNoError(t, err)

	before := measureLiveHeap()
	loaded, err := ReadSnapshot(f.genesis, wire.NewStreamReader(io.NewSectionReader(file, 0, size), int(size)), &testStorage{fs: fs})
	requireNoError(t, err)
	if actual := (measureLiveHeap() - before) / accountCount; actual > maxBytesPerAccount {
		t.Errorf("each account takes %d bytes of memory and %d of the snapshot, expected at most %d", actual, size/accountCount, maxBytesPerAccount)
	}
	falsePositiveCount := 0
	for account := uint32(fullCount); account < accountCount; account++ {
		if loaded.orders.mayHaveRecord(account, random.Uint64()>>8) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > accountCount/10 {
		t.Errorf("%d of %d new payments read two full generations, expected at most 10%%", falsePositiveCount, accountCount)
	}
	requireNoError(t, errors.Join(file.Close(), loaded.Close(), f.state.Close()))
}

// Under an even load all pages reach any one size in the same block.
func TestFlushesAreSpreadOverBlocksAndBoundThePendingRecords(t *testing.T) {
	const pageCount, entrySize = 32, 16
	f := newFixture(t, 2, 1)
	f.state.SetStorage(&testStorage{fs: vfs.NewMemory()})
	table := &f.state.orders
	for block := range 400 {
		for page := range uint32(pageCount) {
			table.appendRecords(page*orderPageSize+uint32(block%orderPageSize), newerGeneration, make(recordList, 4*entrySize))
		}
		f.state.FlushOrders()
		flushedCount := 0
		for _, page := range table.pages {
			if len(page.pending) == 0 {
				flushedCount++
			}
		}
		if flushedCount > 1 || table.pendingSize > pageCount*meanPendingSize || block < 50 && table.file != nil {
			t.Fatalf("block %d flushed %d pages and left %d bytes pending", block, flushedCount, table.pendingSize)
		}
	}
	if size := unsafe.Sizeof(pageLogs{}); size != 76*orderPageSize {
		t.Errorf("pageLogs has %d bytes, expected the size class of %d", size, 76*orderPageSize)
	}
}

func TestFilterSpreadsConsecutiveOrderIDs(t *testing.T) {
	const probeCount = 20_000
	hashNumber := func(number uint64) uint64 {
		return hashFilterKey(getFilterKey(binary.LittleEndian.AppendUint64(nil, number)))
	}
	var filter recordFilter
	falsePositiveCount := 0
	for number := range uint64(ledger.RememberedCount + probeCount) {
		if number < ledger.RememberedCount {
			filter.addHash(hashNumber(number))
		} else if filter.mayContain(hashNumber(number)) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > probeCount/50 {
		t.Errorf("%d of %d new IDs pass the filter, expected at most 2%%", falsePositiveCount, probeCount)
	}
}

func TestRotationRebuildsTheFilterFromTheRemainingOrders(t *testing.T) {
	f := newFixture(t, 2, 1000)
	for range 6 {
		f.commitBlock(f.signSingles(0, 1, ledger.RememberedCount/2)...)
	}
	// Order n has the ID n + 1, and the first generation is dropped.
	passedCounts := map[bool]int{}
	for number := range uint64(3 * ledger.RememberedCount) {
		if f.state.orders.mayHaveRecord(0, number+1) {
			passedCounts[number >= ledger.RememberedCount]++
		}
	}
	if passedCounts[true] != 2*ledger.RememberedCount || passedCounts[false] > ledger.RememberedCount/5 {
		t.Errorf("%d remembered and %d dropped orders pass the filter, expected all and few", passedCounts[true], passedCounts[false])
	}
}

// prefetchCheckingFile counts the reads of ranges that were not prefetched.
type prefetchCheckingFile struct {
	ScratchFile
	ranges                  [][2]int64
	readCount, waitingCount int
}

func (f *prefetchCheckingFile) Prefetch(offset, size int64) {
	f.ranges = append(f.ranges, [2]int64{offset, offset + size})
}

func (f *prefetchCheckingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.readCount++; !slices.ContainsFunc(f.ranges, func(r [2]int64) bool { return r[0] <= offset && offset+int64(len(data)) <= r[1] }) {
		f.waitingCount++
	}
	return f.ScratchFile.ReadAt(data, offset)
}

func TestReadsOfSinglePaymentsAreStartedAhead(t *testing.T) {
	const accountCount = logDistance + orderPageSize
	f := newFixture(t, accountCount, 1000)
	f.commitBlock(f.signSingles(0, accountCount, 12)...)
	f.state.FlushOrders()
	file := &prefetchCheckingFile{ScratchFile: f.state.orders.file}
	f.state.orders.file, f.saltCount = file, 0
	var repeats []ledger.Transaction
	for account := range uint32(accountCount) {
		repeats = append(repeats, f.signSingles(account, account+1, 1)...)
		f.saltCount += 11
	}
	if f.executeBatches(testMaxBodyBytes, f.checkTransactions(repeats...)); file.readCount < accountCount/2 || file.waitingCount > 0 {
		t.Errorf("%d of %d reads were not prefetched, expected none of many", file.waitingCount, file.readCount)
	}
}
