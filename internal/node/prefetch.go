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
	"github.com/bilvana/mixledger/internal/storage/store"
)

// The last stage of a pageLoader fetches the blocks that have left the block log.
const (
	// maxFetchesPerPage gives a page of at least ledger.AccumulatorInterval entries.
	maxFetchesPerPage   = 2 * ledger.AccumulatorInterval
	maxConcurrentPages  = 16
	maxPrefetchedBytes  = 16 << 20 // twice a slot
	maxPrefetchRequests = 64
)

var errPrefetchLimit = errors.New("prefetch limit is reached")

func (p *pageLoader) isFetching() bool { return p.fetchingCount.Load() > 0 }

// blockSourceFunc implements ledgerstate.BlockSource.
type blockSourceFunc func(height uint64) (store.Record, error)

func (f blockSourceFunc) ReadBlock(height uint64) (body, results []byte, err error) {
	record, err := f(height)
	return record.Body, record.Results, err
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

// prefetchPages starts fetches at two fixed times of each slot, so that a fetch does not show when a packet arrived.
func (n *Node) prefetchPages(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentPages)
	defer func() { _ = group.Wait() }() // No task returns an error.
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
		if requests := n.pages.takeReadyFetches(time.Now()); n.history.HasOldBlocks() {
			n.pages.startPrefetches(ctx, &group, requests)
		}
	}
}

// takeReadyFetches returns the requests for coded blocks whose delay at the exit has ended.
func (p *pageLoader) takeReadyFetches(now time.Time) (ready []pageRequest) {
	for _, request := range p.coded.takeRequests(now.Add(-2 * p.lifetime)) {
		if request.ReadyAt.After(now) {
			p.coded.addRequest(request)
		} else {
			ready = append(ready, request)
		}
	}
	return ready
}

// startPrefetches starts with the oldest pages, since recent ones may need no fetch. Every second page is a random
// one, so that no sender can exclude the others by naming older heights.
func (p *pageLoader) startPrefetches(ctx context.Context, group *errgroup.Group, requests []pageRequest) {
	type page struct {
		request pageRequest
		height  uint64
	}
	var pages []page
	for _, request := range requests {
		if height := getPageHeight(p.getState(), request.decoded); height > 0 {
			pages = append(pages, page{request, height})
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
		// A guard answers before any fetch can end, so no reply is held for its queries.
		var fetchingCount int32
		if !next.request.IsRelayed {
			fetchingCount = 1
		}
		p.fetchingCount.Add(fetchingCount)
		group.Go(func() error {
			defer p.fetchingCount.Add(-fetchingCount)
			p.loadPages([]pageRequest{next.request}, ledgerstate.PageSource{Cache: &p.entries, Index: p.index, Blocks: source})
			return nil
		})
	}
}
