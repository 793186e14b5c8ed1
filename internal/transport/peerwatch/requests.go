package peerwatch

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A request costs each end four datagrams. If every validator sent all of its requests at once, the round trips would
// measure that burst, and a slow round trip is a reason for the next request.
const (
	requestBatchSize     = 256
	requestBatchInterval = 400 * time.Millisecond
	// heartbeatSpacing for each peer is the least time that the heartbeats get before the requests start.
	heartbeatSpacing = time.Millisecond
	// requestSpacing for each request is the least time between two cycles of a validator that has no network time.
	requestSpacing = 10 * time.Millisecond
)

// requestQueue holds the peers that are yet to be asked for a heartbeat.
type requestQueue struct {
	pending     chain.Bitmap
	nextBatchAt time.Time
	// nextCycleAt applies only without network time.
	nextCycleAt time.Time
	// isRepeated means that the end of an outage has queued requests in this cycle.
	isRepeated bool
}

// queueRequests queues the peers that need a further exchange, and returns when the last request leaves.
func (w *Watcher) queueRequests(now time.Time) time.Time {
	for id := range w.listPeers().All() {
		if w.needsRequest(now, &w.peers[id]) {
			w.requests.pending.Set(id)
		}
	}
	batchCount := (w.requests.pending.Count() + requestBatchSize - 1) / requestBatchSize
	if batchCount == 0 {
		return now
	}
	return now.Add(max(w.requests.nextBatchAt.Sub(now), 0) + time.Duration(batchCount-1)*requestBatchInterval)
}

// repeatRequests asks the peers that seemed silent during an outage. The regular requests cover further outages.
func (w *Watcher) repeatRequests(now time.Time) {
	if !w.requests.isRepeated {
		w.requests.isRepeated = true
		w.queueRequests(now)
	}
}

func (w *Watcher) needsRequest(now time.Time, state *peer) bool {
	if !w.config.Clock.IsSynchronized() {
		return !w.hasRecentOffset(now, state)
	}
	return state.heardAt.Before(w.cycleStart) || !state.ready || !w.hasRecentEcho(state) || state.hasSlowRoundTrip ||
		!w.hasRecentOffset(now, state) || w.distances.isChecked
}

// sendRequests sends the batch that is due, and returns the time of the next one or the zero time. Each validator starts
// after its own ID, so that the batches of all are spread over the recipients.
func (w *Watcher) sendRequests(now time.Time) time.Time {
	queue := &w.requests
	queue.pending = queue.pending.Intersect(w.listPeers())
	if !now.Before(queue.nextBatchAt) {
		sentCount := 0
		for step := 0; step < len(w.peers) && sentCount < requestBatchSize; step++ {
			id := chain.ValidatorID((int(w.self) + step) % len(w.peers))
			if queue.pending.Has(id) && w.needsRequest(now, &w.peers[id]) {
				w.sendHeartbeat(now, id, true, true)
				sentCount++
			}
			queue.pending.Clear(id)
		}
		queue.nextBatchAt = now.Add(requestBatchInterval * time.Duration(sentCount) / requestBatchSize)
	}
	if queue.pending == (chain.Bitmap{}) {
		return time.Time{}
	}
	return queue.nextBatchAt
}
