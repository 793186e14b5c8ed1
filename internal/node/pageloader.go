package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/storage/blockindex"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Answers use only memory, so none waits for a block (journal/page-index.md). A request for a page passes up to three stages
// from its arrival. Each has its own goroutine, so that a cheap page does not wait for a costly one:
//
//	arrived ── reads the indexes ── unindexed ── decodes and indexes blocks ── coded ── prefetch.go: asks other validators
//
// All put what they find into one cache. A page that misses its answer is therefore ready for the phone's repeat.

const (
	// maxQueuedPages exceeds the packets of an exit's slot with a million phones.
	maxQueuedPages = 1 << 14
	// maxPromptDecodeSize is decoded in about a millisecond. A larger block waits until the replica is idle.
	maxPromptDecodeSize = 128 << 10
	replicaPollInterval = 2 * time.Millisecond
)

// pageRequest is a request on its way through the stages.
type pageRequest struct {
	mix.PendingRequest
	// decoded is set by the first stage.
	decoded *ledger.Request
}

// pageQueue is the bounded input of a stage. It is safe for concurrent use.
type pageQueue struct {
	added     signal
	dropCount atomic.Uint64
	mutex     sync.Mutex
	requests  []pageRequest
}

func (q *pageQueue) addRequest(request pageRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) == maxQueuedPages {
		q.dropCount.Add(1)
		return
	}
	q.requests = append(q.requests, request)
	q.added.notify()
}

// takeRequests empties the queue, and drops the requests that were ready before oldest.
func (q *pageQueue) takeRequests(oldest time.Time) []pageRequest {
	q.mutex.Lock()
	taken := q.requests
	q.requests = nil
	q.mutex.Unlock()
	takenCount := len(taken)
	taken = slices.DeleteFunc(taken, func(request pageRequest) bool { return request.ReadyAt.Before(oldest) })
	q.dropCount.Add(uint64(takenCount - len(taken)))
	return taken
}

// pageLoader brings the entries of requested pages into memory.
type pageLoader struct {
	getState   func() *ledgerstate.State
	readLogged func(height uint64) (store.Record, error)
	fetchCoded func(ctx context.Context, height uint64) (store.Record, error)
	// isReplicaBusy makes the decoding of blocks yield to consensus.
	isReplicaBusy func() bool
	// lifetime is the age at which a request's repeat has replaced it.
	lifetime time.Duration
	// maxBytes is maxPrefetchedBytes, except in tests.
	maxBytes int64
	index    *blockindex.Store
	entries  ledgerstate.EntryCache

	arrived, unindexed, coded pageQueue
	// committed fires after each block, and indexesNewBlocks says whether the validator is a serving exit.
	committed        signal
	indexesNewBlocks func() bool
	// fetchingCount is the number of requests that are not relayed and wait for other validators.
	fetchingCount atomic.Int32
}

func newPageLoader(lifetime time.Duration) *pageLoader {
	loader := &pageLoader{lifetime: lifetime, maxBytes: maxPrefetchedBytes, committed: make(signal, 1)}
	loader.arrived.added, loader.unindexed.added = make(signal, 1), make(signal, 1)
	return loader
}

// openPageLoader follows openHistory.
func (n *Node) openPageLoader() error {
	directory := filepath.Join(n.directory, DataDirectory, indexDirectory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	fs, err := vfs.OpenOS(directory)
	if err != nil {
		return err
	}
	p := n.pages
	p.index = blockindex.NewStore(shareDirectory{fs, directory}, func() uint64 { return readFreeBytes(filepath.Dir(directory)) })
	p.getState, p.readLogged, p.fetchCoded, p.isReplicaBusy = n.ledgerState.Load, n.replica.ReadRecord, n.history.ReadRecordPrivately, n.steps.isRunning
	p.indexesNewBlocks = func() bool {
		state := n.chainState.Load()
		return n.serving.Load() && slices.Contains(state.Directory.Roster.Layer(chain.LayerExit), state.Self)
	}
	return nil
}

// prepareRequest implements mix.Config.Prepare.
func (p *pageLoader) prepareRequest(request mix.PendingRequest) {
	p.arrived.addRequest(pageRequest{PendingRequest: request})
}

// getAnswerSource returns the source of the real answers.
func (p *pageLoader) getAnswerSource() ledgerstate.BlockSource {
	return ledgerstate.PageSource{Cache: &p.entries}
}

func (p *pageLoader) countDrops() map[string]uint64 {
	return map[string]uint64{"index_reads": p.arrived.dropCount.Load(), "block_reads": p.unindexed.dropCount.Load(), "fetches": p.coded.dropCount.Load()}
}

// runLocalStages runs the first two stages.
func (p *pageLoader) runLocalStages(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return p.runIndexReads(ctx) })
	group.Go(func() error { return p.runBlockReads(ctx) })
	return group.Wait()
}

func (p *pageLoader) runIndexReads(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.arrived.added:
		}
		requests := selectPageRequests(p.getState(), p.arrived.takeRequests(time.Now().Add(-p.lifetime)))
		for index, result := range p.loadPages(requests, ledgerstate.PageSource{Cache: &p.entries, Index: p.index}) {
			if result != ledgerstate.LoadComplete {
				p.unindexed.addRequest(requests[index])
			}
		}
	}
}

// selectPageRequests decodes requests, and keeps those whose answers may need blocks.
func selectPageRequests(state *ledgerstate.State, requests []pageRequest) (selected []pageRequest) {
	for _, request := range requests {
		// The amounts of a payout cost a signature check, which a first sending does not need here.
		if decoded, err := ledger.DecodeRequest(request.Data); err == nil && state.MayReadBlocks(&decoded) {
			if request.decoded = &decoded; decoded.UnpackFailure != nil {
				request.decoded = &state.DecodeRequests([][]byte{request.Data})[0]
			}
			selected = append(selected, request)
		}
	}
	return selected
}

func (p *pageLoader) loadPages(requests []pageRequest, source ledgerstate.PageSource) []ledgerstate.LoadResult {
	if len(requests) == 0 {
		return nil
	}
	decoded := make([]ledger.Request, len(requests))
	for index, request := range requests {
		decoded[index] = *request.decoded
	}
	return p.getState().LoadPages(decoded, source, message.AnswerSize)
}

// runBlockReads is the only writer of the index. Without an index, pages cost more and are still answered, so it
// ignores the errors of that.
func (p *pageLoader) runBlockReads(ctx context.Context) error {
	_ = p.index.RemoveStaleFiles()
	blocks := blockSourceFunc(func(height uint64) (store.Record, error) {
		// A batch takes seconds, and the sellers of the latest block should not wait for it.
		select {
		case <-ctx.Done():
			return store.Record{}, ctx.Err()
		case <-p.committed:
			p.indexLastBlock(ctx)
		default:
		}
		record, err := p.readLogged(height)
		if len(record.Body) > maxPromptDecodeSize {
			p.waitForReplica(ctx)
		}
		return record, err
	})
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.committed:
			p.indexLastBlock(ctx)
			continue
		case <-p.unindexed.added:
		}
		requests := p.unindexed.takeRequests(time.Now().Add(-p.lifetime))
		for index, result := range p.loadPages(requests, ledgerstate.PageSource{Cache: &p.entries, Index: p.index, Blocks: blocks, WritesIndex: true}) {
			switch result {
			case ledgerstate.LoadUnfinished:
				p.unindexed.addRequest(requests[index])
			case ledgerstate.LoadLacksBlock:
				p.coded.addRequest(requests[index])
			case ledgerstate.LoadComplete:
			}
		}
	}
}

func (p *pageLoader) indexLastBlock(ctx context.Context) {
	p.index.EvictTables(0)
	if p.indexesNewBlocks() {
		p.waitForReplica(ctx)
		_ = p.getState().IndexLastBlock(p.index)
	}
}

// waitForReplica keeps a block from being decoded beside a step of the replica. On a small machine the two would
// slow each other down, and hold every thread that the mixer could use.
func (p *pageLoader) waitForReplica(ctx context.Context) {
	for p.isReplicaBusy() && ctx.Err() == nil {
		time.Sleep(replicaPollInterval)
	}
}
