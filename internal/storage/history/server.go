package history

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// maxQueuedPerPeer bounds one peer's requests in one queue.
	maxQueuedPerPeer = 2 * maxPendingPieces
	// maxQueuedRebuilds is small, since the requester has many other peers to ask.
	maxQueuedRebuilds = 2
	// minResponseCost, in bytes, limits the requests whose responses are small.
	minResponseCost = 1 << 10
	// confirmedSlots is how long a scrub suffices to confirm a holding.
	confirmedSlots = 8640
)

type queuedRequest struct {
	request
	caller   callKey
	queuedAt time.Time
}

// requestQueue serves first the peer that has recently been served least.
type requestQueue struct {
	wakeUp chan struct{}

	mutex    sync.Mutex
	requests []queuedRequest
	// virtualTimes holds when each peer's responses would have been sent at its fair part of the uplink.
	virtualTimes [chain.MaxValidators]time.Time
	queuedCounts [chain.MaxValidators]int
}

func newRequestQueue() *requestQueue { return &requestQueue{wakeUp: make(chan struct{}, 1)} }

// push returns the request that is refused, if any. A full queue refuses that of the peer that has been served most.
func (q *requestQueue) push(r queuedRequest, maxCount int) (refused queuedRequest, isRefused bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedCounts[r.caller.peer] >= maxQueuedPerPeer {
		return r, true
	}
	isRefused = len(q.requests) >= maxCount
	if isRefused {
		refused = slices.MaxFunc(q.requests, q.compareRequests)
		if q.compareRequests(refused, r) <= 0 {
			return r, true
		}
		q.removeRequest(refused)
	}
	q.requests = append(q.requests, r)
	q.queuedCounts[r.caller.peer]++
	select {
	case q.wakeUp <- struct{}{}:
	default:
	}
	return refused, isRefused
}

func (q *requestQueue) pop() (r queuedRequest, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) == 0 {
		return r, false
	}
	r = slices.MinFunc(q.requests, q.compareRequests)
	q.removeRequest(r)
	return r, true
}

func (q *requestQueue) compareRequests(a, b queuedRequest) int {
	return q.virtualTimes[a.caller.peer].Compare(q.virtualTimes[b.caller.peer])
}

func (q *requestQueue) removeRequest(r queuedRequest) {
	index := slices.Index(q.requests, r)
	q.requests = slices.Delete(q.requests, index, index+1)
	q.queuedCounts[r.caller.peer]--
}

func (q *requestQueue) chargePeer(peer chain.ValidatorID, cost time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.virtualTimes[peer] = gridtimer.Latest(q.virtualTimes[peer], time.Now()).Add(cost)
}

func (s *Service) queueRequest(r queuedRequest) {
	queue, maxCount := s.readQueue, maxQueuedPerPeer*chain.MaxValidators
	switch r.kind {
	case kindConfirm:
		queue = s.confirmQueue
	case kindScrubbedSurvey:
		queue = s.scrubQueue
	case kindRebuild:
		queue, maxCount = s.rebuildQueue, maxQueuedRebuilds
	default:
	}
	refused, isRefused := queue.push(r, maxCount)
	if isRefused {
		s.config.Send(refused.caller.peer, encodeMessage(kindResponse, refused.caller.id, nil))
	}
}

func (s *Service) servePeers(ctx context.Context) {
	var group sync.WaitGroup
	for _, queue := range [...]*requestQueue{s.readQueue, s.confirmQueue, s.rebuildQueue, s.scrubQueue} {
		group.Go(func() { s.serveRequests(ctx, queue) })
	}
	group.Wait()
}

// serveRequests answers no faster than the uplink sends, which also bounds the CPU time that peers can use.
func (s *Service) serveRequests(ctx context.Context, queue *requestQueue) {
	for ctx.Err() == nil {
		next, found := queue.pop()
		if !found {
			select {
			case <-queue.wakeUp:
			case <-ctx.Done():
			}
			continue
		}
		startedAt := time.Now()
		response := s.buildResponse(ctx, next)
		if queue == s.scrubQueue {
			queue.chargePeer(next.caller.peer, time.Since(startedAt)*chain.MaxValidators)
		}
		s.config.Send(next.caller.peer, encodeMessage(kindResponse, next.caller.id, response))
		bitCount := 8 * int64(max(len(response), minResponseCost))
		sendTime := time.Duration(bitCount * int64(time.Second) / s.config.UplinkBitsPerSecond)
		queue.chargePeer(next.caller.peer, sendTime*time.Duration(s.tip.Load().roster.Occupied().Count()))
		_ = sleep(ctx, sendTime) // The loop's condition checks ctx.
	}
}

func (s *Service) buildResponse(ctx context.Context, r queuedRequest) []byte {
	switch r.kind {
	case kindSurvey:
		return s.encodeHoldings(r.start, surveySegmentCount, s.getHolding)
	case kindScrubbedSurvey:
		// Every member asks at about the same time, so the time in the queue counts towards the scrub's.
		err := s.scrubGroup(ctx, r.start, r.queuedAt.Add(-time.Duration(r.row)*s.tip.Load().getSlotLength()), r.queuedAt)
		if err == nil {
			return s.encodeHoldings(r.start, surveySegmentCount, s.readHolding)
		} else if errors.Is(err, errScrubIncomplete) {
			return s.encodeHoldings(r.start, 0, nil)
		}
	case kindConfirm:
		files := s.share.getFiles(r.start)
		if files.hasIndex() && time.Since(files.scrubbedAt) > confirmedSlots*s.tip.Load().getSlotLength() {
			if _, err := s.share.scrubSegment(r.start, s.newIdlePause(ctx)); err != nil {
				return nil
			}
		}
		return s.encodeHoldings(r.start, 1, s.getHolding)
	case kindManifest:
		if m, err := s.share.loadManifest(r.start); err == nil {
			return m.encode()
		}
	case kindProofs:
		proofs, _ := s.share.loadProofs(r.start) // After an error the response is empty.
		proofs = proofs[min(r.row*proofsPerMessage, len(proofs)):]
		return encodeProofs(proofs[:min(proofsPerMessage, len(proofs))])
	case kindPiece:
		return s.share.readPiece(r.rowID, r.column)
	case kindRebuild:
		if m, err := s.share.loadManifest(r.start); err == nil && r.row < len(m.rowRoots) {
			var columns columnSet
			columns.add(r.column)
			provenPieces, _ := s.rebuildPieces(ctx, m, r.row, columns) // After an error the response is empty.
			return provenPieces[r.column]
		}
	default:
	}
	return nil
}

func (s *Service) encodeHoldings(start, maxCount uint64, getHolding func(start uint64) holding) []byte {
	t := s.tip.Load()
	list, first := holdingList{rosterEpoch: t.roster.Epoch, height: t.height}, start/store.HeightsPerSegment
	for number := first; number < min(first+maxCount, t.height/store.HeightsPerSegment+1); number++ {
		list.holdings = append(list.holdings, getHolding(number*store.HeightsPerSegment))
	}
	return list.encode()
}

func (s *Service) getHolding(start uint64) holding {
	if files := s.share.getFiles(start); files.hasIndex() && files.manifestID == (chain.Hash{}) {
		_, _ = s.share.loadManifest(start) // It records the ID or the damage.
	}
	state := s.getSegmentState(start)
	h := holding{isWhole: state.isWhole || state.surveyedRoster == nil && s.isWhole(start)}
	if files := s.share.getFiles(start); files.hasIndex() {
		h.manifestID, h.columns = files.manifestID, files.columns
	}
	return h
}

// readHolding is getHolding with the present state of the block log, not that of the last maintenance.
func (s *Service) readHolding(start uint64) holding {
	h := s.getHolding(start)
	h.isWhole = s.isWhole(start)
	return h
}
