package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// The mixer's goroutine never waits for other validators. An exit answers each request for a page once in advance,
// which fetches the old blocks, and the real answer then finds their entries in memory.
const (
	// maxFetchesPerPage gives a page of at least ledger.AccumulatorInterval entries.
	maxFetchesPerPage   = 2 * ledger.AccumulatorInterval
	maxConcurrentPages  = 16
	maxPrefetchedBytes  = 16 << 20 // twice a slot
	maxPrefetchRequests = 64
)

var errPrefetchLimit = errors.New("prefetch limit is reached")

type pagePrefetch struct {
	readLogged func(height uint64) (store.Record, error)
	fetchCoded func(ctx context.Context, height uint64) (store.Record, error)
	// maxBytes is maxPrefetchedBytes, except in tests.
	maxBytes int64
	entries  ledgerstate.EntryCache
	// requests belongs to the replica's goroutine.
	requests []ledger.Request
	// runningCount is the number of requests that are being answered in advance.
	runningCount atomic.Int32
}

func (p *pagePrefetch) isFetching() bool { return p.runningCount.Load() > 0 }

// blockSourceFunc implements ledgerstate.BlockSource.
type blockSourceFunc func(height uint64) (store.Record, error)

func (f blockSourceFunc) ReadBlock(height uint64) (body, results []byte, err error) {
	record, err := f(height)
	return record.Body, record.Results, err
}

// getLocalBlocks returns the source of the real answers, which does not use the network.
func (p *pagePrefetch) getLocalBlocks() ledgerstate.BlockSource {
	return p.entries.NewReadingSource(blockSourceFunc(p.readLogged))
}

// getPageHeight returns the height at which the page for request ends, or 0 if it asks for none.
func getPageHeight(state *ledgerstate.State, request *ledger.Request) uint64 {
	query := request.Query
	switch {
	case query == nil:
		return request.Submission.End.Height
	case query.Kind == ledger.QueryArrivals:
		if account, _ := state.GetAccount(query.Account); account.Received.Count > query.End.Count {
			return account.Received.Height
		}
		return 0
	case query.Kind != ledger.QuerySent && query.Kind != ledger.QueryReceived:
		return 0
	case query.End.Count > 0:
		return query.End.Height
	}
	account, _ := state.GetAccount(query.Account)
	if query.Kind == ledger.QuerySent {
		return account.Sent.Height
	}
	return account.Received.Height
}

// queuePageRequests keeps for prefetchPages the requests that may need old blocks.
func (n *Node) queuePageRequests(requests []ledger.Request) {
	if !n.history.HasOldBlocks() {
		return
	}
	for _, request := range requests {
		if request.Query != nil || request.Submission.End.Count > 0 {
			n.pages.requests = append(n.pages.requests, request)
		}
	}
}

// prefetchPages starts fetches at two fixed times of each slot, so that a fetch does not show when a packet arrived.
func (n *Node) prefetchPages(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentPages)
	defer func() { _ = group.Wait() }() // No task returns an error.
	taken := make(chan []ledger.Request, 1)
	for {
		parameters, offset := n.chainState.Load().Directory.Roster.Parameters, n.getSlotOffset()
		delay := parameters.BlockInterval + parameters.HandoffOffset/2 - offset
		if offset < parameters.HandoffOffset/2 {
			delay = parameters.HandoffOffset/2 - offset
		} else if offset < parameters.HandoffOffset {
			delay = parameters.HandoffOffset - offset
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(gridtimer.ClampDelay(delay)):
		}
		if !n.history.HasOldBlocks() {
			continue
		}
		err := n.callReplica(ctx, func(time.Time) {
			n.submitRequests()
			taken <- n.pages.requests
			n.pages.requests = nil
		})
		if err != nil {
			return err
		}
		n.pages.startPrefetches(ctx, &group, n.ledgerState.Load(), <-taken)
	}
}

// startPrefetches starts with the oldest pages, since recent ones may need no fetch. Every second page is a random
// one, so that no sender can exclude the others by naming older heights.
func (p *pagePrefetch) startPrefetches(
	ctx context.Context, group *errgroup.Group, state *ledgerstate.State, requests []ledger.Request,
) {
	type page struct {
		request ledger.Request
		height  uint64
	}
	var pages []page
	for index := range requests {
		if height := getPageHeight(state, &requests[index]); height > 0 {
			pages = append(pages, page{requests[index], height})
		}
	}
	slices.SortFunc(pages, func(a, b page) int { return cmp.Compare(a.height, b.height) })
	for index := 1; index < min(len(pages), maxPrefetchRequests); index += 2 {
		drawnIndex := index + rand.IntN(len(pages)-index)
		drawn := pages[drawnIndex]
		pages = slices.Insert(slices.Delete(pages, drawnIndex, drawnIndex+1), index, drawn)
	}
	var readBytes atomic.Int64
	for index, next := range pages[:min(len(pages), maxPrefetchRequests)] {
		var readCount, fetchCount int
		source := blockSourceFunc(func(height uint64) (store.Record, error) {
			// The oldest page gets the blocks that any page may need, whatever their size.
			isExempt := index == 0 && readCount < ledger.AccumulatorInterval
			if fetchCount == maxFetchesPerPage || readBytes.Load() > p.maxBytes && !isExempt {
				return store.Record{}, errPrefetchLimit
			}
			readCount++
			record, err := p.readLogged(height)
			if err != nil {
				fetchCount++
				record, err = p.fetchCoded(ctx, height)
			}
			readBytes.Add(int64(len(record.Body) + len(record.Results)))
			return record, err
		})
		p.runningCount.Add(1)
		group.Go(func() error {
			defer p.runningCount.Add(-1)
			state.AnswerBatch([]ledger.Request{next.request}, p.entries.NewFillingSource(source), message.AnswerSize)
			return nil
		})
	}
}
