package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/blockindex"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func newTestIndex(fs vfs.FS) *blockindex.Store {
	return blockindex.NewStore(fs, func() uint64 { return 1 << 40 })
}

// commitLargeBlock commits a block that gets an index. Account 0 receives, and account 1 sends, several checkpoint intervals.
func (f *fixture) commitLargeBlock() {
	var transactions []ledger.Transaction
	accountCount, height := f.state.summary.AccountCount, uint32(len(f.blocks))
	for number := range uint32(400) {
		sender, recipient := max(number%accountCount*(number%2), 1), (number+height)%accountCount*(number/2%2)
		if number%7 == 0 { // The second row is rejected.
			transactions = append(transactions, f.signPayment(sender, ledger.Output{Recipient: recipient, Amount: 2}, ledger.Output{Recipient: accountCount, Amount: 1}))
		} else {
			transactions = append(transactions, f.signSingle(sender, ledger.Output{Recipient: recipient, Amount: 1}))
		}
	}
	f.commitBlock(transactions...)
	if last := f.blocks[len(f.blocks)-1]; len(last.Body) <= maxUnindexedSize {
		f.t.Fatalf("setup: the block has only %d bytes", len(last.Body))
	}
}

// listPageRequests returns a query for the newest page of kind of each account that has one.
func (f *fixture) listPageRequests(kind ledger.QueryKind, accountCount int) (requests []ledger.Request) {
	for number := range uint32(accountCount) {
		account, _ := f.state.GetAccount(number)
		query := ledger.Query{Kind: kind, Account: number, End: account.Received, HasViewKey: true}
		if kind == ledger.QuerySent {
			query.End = account.Sent
		}
		if query.End.Count > 0 {
			request, err := ledger.DecodeRequest(query.Sign(f.genesis.ID(), deriveKey(int(number))))
			requireNoError(f.t, err)
			requests = append(requests, request)
		}
	}
	return requests
}

// requireCachedAnswers loads requests from source, and compares the answers from its cache alone with those from the blocks.
func (f *fixture) requireCachedAnswers(requests []ledger.Request, source PageSource, expectedReadCount int) {
	f.t.Helper()
	expected := f.state.AnswerBatch(requests, f, testAnswerSize)
	f.readCount, source.Cache = 0, new(EntryCache)
	if results := f.state.LoadPages(requests, source, testAnswerSize); slices.Max(results) != LoadComplete || f.readCount != expectedReadCount {
		f.t.Fatalf("%d block reads give the results %v, expected %d reads and all complete", f.readCount, results, expectedReadCount)
	}
	for index, answer := range f.state.AnswerBatch(requests, PageSource{Cache: source.Cache}, testAnswerSize) {
		if answer == nil || !bytes.Equal(answer, expected[index]) {
			f.t.Fatalf("account %d gets %x from the cache, expected %x", requests[index].Account, answer, expected[index])
		}
	}
}

func TestBlockIsDecodedOnceForAllPages(t *testing.T) {
	const accountCount, blockCount = 200, 3
	f, fs := newFixture(t, accountCount, 1_000_000), vfs.NewMemory()
	index := newTestIndex(fs)
	for range blockCount {
		f.commitLargeBlock()
		requireNoError(t, f.state.IndexLastBlock(index))
	}
	f.commitBlock()
	received, sent := f.listPageRequests(ledger.QueryReceived, accountCount), f.listPageRequests(ledger.QuerySent, accountCount)
	f.requireCachedAnswers(received, PageSource{Index: index}, 0)

	if results := f.state.LoadPages(sent, PageSource{Cache: new(EntryCache), Index: index}, testAnswerSize); slices.Contains(results, LoadComplete) {
		t.Fatalf("sent pages have the results %v before their index exists", results)
	}
	writing := PageSource{Index: index, Blocks: f, WritesIndex: true}
	f.requireCachedAnswers(sent[:2], writing, blockCount)
	f.requireCachedAnswers(sent, PageSource{Index: index}, 0)

	names, err := fs.ListFiles()
	requireNoError(t, err)
	fs.FlipBit(names[blockCount-1], 100)
	f.requireCachedAnswers(received, writing, 1)
	f.requireCachedAnswers(received, PageSource{Index: index}, 0)
}

func TestPagesAreLoadedWithoutRoomForAnIndex(t *testing.T) {
	f := newFixture(t, 200, 1_000_000)
	f.commitLargeBlock()
	f.commitBlock()
	index := blockindex.NewStore(vfs.NewMemory(), func() uint64 { return 0 })
	f.requireCachedAnswers(f.listPageRequests(ledger.QueryReceived, 200), PageSource{Index: index, Blocks: f, WritesIndex: true}, 1)
}

func TestAnswerFromTheCacheDecodesNoLargeBlock(t *testing.T) {
	f := newFixture(t, 200, 1_000_000)
	f.commitLargeBlock()
	if answer := f.state.AnswerBatch(f.listPageRequests(ledger.QueryReceived, 1), PageSource{Cache: new(EntryCache)}, testAnswerSize)[0]; answer != nil {
		t.Error("the page in the last block is answered, expected no answer before LoadPages")
	}
}

func TestLoadContinuesAfterItsBoundOnReads(t *testing.T) {
	const accountCount = maxBatchReads + 30
	f := newFixture(t, accountCount, 10)
	for number := range uint32(accountCount) {
		f.commitBlock(f.signPayment(number, ledger.Output{Recipient: 0, Amount: 1}))
	}
	f.commitBlock()
	requests, source := f.listPageRequests(ledger.QuerySent, accountCount), PageSource{Cache: new(EntryCache), Blocks: f}
	for _, expected := range []LoadResult{LoadUnfinished, LoadComplete} {
		if results := f.state.LoadPages(requests, source, testAnswerSize); slices.Max(results) != expected {
			t.Fatalf("the results are %v, expected at most %d", results, expected)
		}
	}
	if f.readCount != accountCount {
		t.Errorf("%d blocks took %d reads", accountCount, f.readCount)
	}
}

func TestPagesOfABusyChainVisitFewEntries(t *testing.T) {
	f := newFixture(t, 200, 1_000_000)
	f.commitLargeBlock()
	f.commitLargeBlock()
	busy, payer := f.state.accounts[0].Received, f.state.accounts[1].Sent
	if history := f.fetchHistory(deriveKey(0), ledger.Query{Kind: ledger.QueryReceived}); len(history.Received) != int(busy.Count) {
		t.Errorf("the pages have %d received entries, expected %d", len(history.Received), busy.Count)
	}
	if history := f.fetchHistory(deriveKey(1), ledger.Query{Kind: ledger.QuerySent, Account: 1}); len(history.Sent) != int(payer.Count) {
		t.Errorf("the pages have %d sent entries, expected %d", len(history.Sent), payer.Count)
	}
	replies, _ := f.state.planReplies(nil, f.listPageRequests(ledger.QueryReceived, 1), f, false, testAnswerSize)
	if visitedCount := busy.Count - replies[0].walk.position.Count; visitedCount > 2*checkpointInterval || busy.Count/2 <= 2*checkpointInterval {
		t.Errorf("the walk visits %d of the block's %d entries, expected at most %d", visitedCount, busy.Count/2, 2*checkpointInterval)
	}
}

// Longer pages would evict the first entries of others before their answers, in every slot again.
func TestPagesAreShortOnceASlotHasFilledHalfOfTheCache(t *testing.T) {
	f := newFixture(t, 2, 100)
	for range 3 * ledger.AccumulatorInterval {
		f.commitBlock(f.signPayment(1, ledger.Output{Recipient: 0, Amount: 1}))
	}
	f.commitBlock()
	source := PageSource{Cache: new(EntryCache), Blocks: f}
	source.Cache.hasRoom(f.state.summary.Height)
	source.Cache.addSegment(segmentID{}, &segment{received: make([]ledger.ReceivedEntry, maxEntryCacheBytes/2/receivedEntryBytes)})
	for _, expectedCount := range []int{ledger.AccumulatorInterval, 3 * ledger.AccumulatorInterval} {
		requests := f.listPageRequests(ledger.QueryReceived, 1)
		if result := f.state.LoadPages(requests, source, testAnswerSize)[0]; result != LoadComplete {
			t.Fatalf("the result is %d, expected LoadComplete", result)
		}
		answer, err := ledger.OpenAnswerWithViewKey(deriveKey(0), f.state.accounts[0].ViewKey, f.state.AnswerBatch(requests, PageSource{Cache: source.Cache}, testAnswerSize)[0])
		if requireNoError(t, err); len(answer.Page.Received) != expectedCount {
			t.Fatalf("the page has %d entries, expected %d", len(answer.Page.Received), expectedCount)
		}
		f.commitBlock()
	}
}
