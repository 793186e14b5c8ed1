package node

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pageFixture is an exit whose blocks are all coded. Each has one payment from account 1.
type pageFixture struct {
	t          *testing.T
	key        ed25519.PrivateKey
	chainID    chain.Hash
	state      *ledgerstate.State
	pages      *pageLoader
	fetchCount atomic.Int32
}

func newPageFixture(t *testing.T, blockCount int, maxBytes int64) *pageFixture {
	f := &pageFixture{t: t, key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	allocation := ledger.Allocation{{Key: [32]byte{1}}, {Key: ledger.GetPublicKey(f.key), Balance: 1000}}
	accountRoot := allocation.ComputeRootInFormat(chain.CurrentFormat)
	genesis := &chain.Genesis{Format: chain.CurrentFormat, AccountRoot: accountRoot}
	state, err := ledgerstate.NewState(genesis, allocation)
	requireNoError(t, err)
	f.state, f.chainID = state, genesis.ID()
	var records []store.Record
	for sequence := range uint64(blockCount) {
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindPayment, Account: 1, Sequence: sequence,
			Outputs: []ledger.Output{{Amount: 1}},
		}
		transaction, _, err := contents.SignHedged(f.chainID, f.key, []byte{1}, nil)
		requireNoError(t, err)
		batch, err := state.Check(transaction)
		requireNoError(t, err)
		execution := state.Execute(sequence+1, []*ledgerstate.Batch{batch}, 1<<20)
		state.Commit(execution)
		records = append(records, store.Record{Body: execution.Body, Results: execution.Results})
	}
	state.Commit(state.Execute(uint64(blockCount)+1, nil, 1<<20)) // The state keeps its last block.
	f.pages = newPageLoader(time.Hour)
	f.pages.maxBytes, f.pages.getState = maxBytes, func() *ledgerstate.State { return state }
	f.pages.readLogged = func(uint64) (store.Record, error) { return store.Record{}, store.ErrNotFound }
	f.pages.fetchCoded = func(_ context.Context, height uint64) (store.Record, error) {
		f.fetchCount.Add(1)
		return records[height-1], nil
	}
	return f
}

// fetchPage prefetches and answers a query for the sent page that ends at end.
func (f *pageFixture) fetchPage(end ledger.Checkpoint) *ledger.Page {
	f.t.Helper()
	query := ledger.Query{Kind: ledger.QuerySent, Account: 1, End: end}
	request, err := ledger.DecodeRequest(query.Sign(f.chainID, f.key))
	requireNoError(f.t, err)
	requests := []ledger.Request{request}
	var group errgroup.Group
	f.pages.startPrefetches(f.t.Context(), &group, []pageRequest{{decoded: &request}})
	requireNoError(f.t, group.Wait())
	sealed := f.state.AnswerBatch(requests, f.pages.getAnswerSource(), message.AnswerSize)[0]
	if sealed == nil {
		f.t.Fatalf("the page that ends at entry %d has no answer", end.Count)
	}
	answer, err := ledger.OpenAnswer(f.key, sealed)
	requireNoError(f.t, err)
	if !answer.Page.Verify(end) {
		f.t.Fatalf("page %+v does not end at %+v", answer.Page, end)
	}
	return answer.Page
}

func TestOldPageIsAnsweredWhateverTheSizeOfItsBlocks(t *testing.T) {
	for name, maxBytes := range map[string]int64{"below the limit": maxPrefetchedBytes, "each above the limit": 1} {
		t.Run(name, func(t *testing.T) {
			for blockCount := 1; blockCount <= 3*ledger.AccumulatorInterval; blockCount++ {
				f := newPageFixture(t, blockCount, maxBytes)
				account, _ := f.state.GetAccount(1)
				entryCount := 0
				for end := account.Sent; end.Count > 0; {
					f.fetchCount.Store(0)
					page := f.fetchPage(end)
					if count := f.fetchCount.Load(); maxBytes == 1 && count > ledger.AccumulatorInterval {
						t.Fatalf("a page fetched %d blocks above the limit", count)
					}
					end, entryCount = page.Start, entryCount+len(page.Sent)
				}
				if entryCount != blockCount {
					t.Fatalf("the pages have %d entries, expected %d", entryCount, blockCount)
				}
			}
		})
	}
}

func TestRepeatedRequestForAnOldPageFetchesNothing(t *testing.T) {
	f := newPageFixture(t, ledger.AccumulatorInterval, maxPrefetchedBytes)
	account, _ := f.state.GetAccount(1)
	f.fetchPage(account.Sent)
	f.fetchPage(account.Sent)
	if count := f.fetchCount.Load(); count != ledger.AccumulatorInterval {
		t.Fatalf("two requests fetched %d blocks, expected %d", count, ledger.AccumulatorInterval)
	}
}

func TestFetchWaitsForTheExitsDelayAndHoldsNoReplyForAGuard(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newPageFixture(t, 1, maxPrefetchedBytes)
			fetchCoded := f.pages.fetchCoded
			f.pages.fetchCoded = func(ctx context.Context, height uint64) (store.Record, error) {
				time.Sleep(time.Second)
				return fetchCoded(ctx, height)
			}
			query := ledger.Query{Kind: ledger.QuerySent, Account: 1}
			pending := mix.PendingRequest{Data: query.Sign(f.chainID, f.key), ReadyAt: time.Now().Add(time.Second), IsRelayed: isRelayed}
			f.pages.coded.addRequest(selectPageRequests(f.state, []pageRequest{{PendingRequest: pending}})[0])
			if early := f.pages.takeReadyFetches(time.Now()); len(early) > 0 {
				t.Fatal("the fetch starts before the end of the exit's delay")
			}
			var group errgroup.Group
			f.pages.startPrefetches(t.Context(), &group, f.pages.takeReadyFetches(pending.ReadyAt))
			if f.pages.isFetching() == isRelayed {
				t.Errorf("replies are held: %t, and the request is relayed: %t", f.pages.isFetching(), isRelayed)
			}
			if requireNoError(t, group.Wait()); f.pages.isFetching() || f.fetchCount.Load() != 1 {
				t.Errorf("after %d fetches, replies are held: %t", f.fetchCount.Load(), f.pages.isFetching())
			}
		})
	}
}
