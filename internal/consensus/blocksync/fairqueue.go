package blocksync

import (
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// servedUplinkPercent keeps the backlog out of the transport, which would divide the uplink by member.
	servedUplinkPercent = 75
	burstDuration       = 250 * time.Millisecond
	// maxQueuedRequests for each member admit one for every stripe of a full block.
	maxQueuedRequests = 64
	// minRequestCost limits requests whose responses are small.
	minRequestCost = 2 << 10
	// maxResponseSize stands for the cost of a waiting request, which is known only once it is answered.
	maxResponseSize = erasure.MaxShardCount * erasure.MaxShardSize
)

// fairQueue divides the uplink among the members that have requests waiting, by worst-case fair weighted fair queueing
// (WF2Q+). A member's weight is its stake plus the mean stake, so neither many small members nor a few large ones can
// starve the others.
type fairQueue struct {
	environment    Environment
	bytesPerSecond int64
	roster         *chain.Roster
	// drainedAt is when the uplink will have sent every response so far.
	drainedAt   time.Time
	requesters  chain.ValidatorTable[requester]
	queuedCount int
}

type requester struct {
	requests []queuedRequest // oldest first
	weight   float64
	// virtualStart is the start time of the oldest request minus the virtual time, in bytes per unit of weight.
	virtualStart float64
}

type queuedRequest struct {
	key     any
	maxCost int
	expiry  time.Time
	respond func() (cost int)
}

func newFairQueue(environment Environment, uplinkBitsPerSecond int64) fairQueue {
	bytesPerSecond := max(uplinkBitsPerSecond/8*servedUplinkPercent/100, protocol.ChunkSize)
	return fairQueue{environment: environment, bytesPerSecond: bytesPerSecond}
}

// SetRoster sets the stakes by which the uplink is divided. Call it before QueueRequest.
func (q *fairQueue) SetRoster(roster *chain.Roster) { q.roster = roster }

func (q *fairQueue) computeWeight(id chain.ValidatorID) float64 {
	weight := float64(q.roster.TotalStake()) / float64(q.roster.Occupied().Count())
	if q.roster.Has(id) {
		weight += float64(q.roster.Members[id].Stake)
	}
	return weight
}

// QueueRequest has a later Poll call respond, which returns the bytes that it has sent to member from. The request
// replaces a waiting one of that member with an equal key, which must be comparable.
func (q *fairQueue) QueueRequest(from chain.ValidatorID, key any, respond func() (cost int)) {
	q.queueBoundedRequest(from, key, maxResponseSize, respond)
}

// queueBoundedRequest is QueueRequest for a response of at most maxCost bytes. Under contention, a request waits until
// its sender's share would have covered them.
func (q *fairQueue) queueBoundedRequest(from chain.ValidatorID, key any, maxCost int, respond func() (cost int)) {
	sender := q.requesters.Get(from)
	request := queuedRequest{key, maxCost, q.environment.GetTime().Add(maxChunkTimeout), respond}
	index := slices.IndexFunc(sender.requests, func(queued queuedRequest) bool { return queued.key == key })
	if index >= 0 {
		sender.requests[index] = request
	}
	if index >= 0 || len(sender.requests) == maxQueuedRequests {
		q.environment.CountDrop("request rate exceeded")
		return
	}
	if len(sender.requests) == 0 {
		sender.weight, sender.virtualStart = q.computeWeight(from), max(0, sender.virtualStart)
	}
	sender.requests = append(sender.requests, request)
	q.queuedCount++
}

// serveRequests answers as many requests as the rate admits, and discards those whose senders have timed out.
// A member's oldest request is always answered, since its share may be too small for any timeout.
func (q *fairQueue) serveRequests() {
	now := q.environment.GetTime()
	for q.queuedCount > 0 && q.environment.HasReached(q.drainedAt.Add(-burstDuration)) {
		sender, waitingWeight := q.selectRequester()
		request := sender.requests[0]
		waiting := slices.DeleteFunc(slices.Delete(sender.requests, 0, 1), func(queued queuedRequest) bool {
			return now.After(queued.expiry)
		})
		q.queuedCount -= len(sender.requests) - len(waiting)
		sender.requests = waiting
		cost := max(minRequestCost, request.respond())
		sender.virtualStart += float64(cost) / sender.weight
		q.advanceVirtualTime(float64(cost) / waitingWeight)
		if now.After(q.drainedAt) {
			q.drainedAt = now
		}
		q.drainedAt = q.drainedAt.Add(time.Duration(int64(cost) * int64(time.Second) / q.bytesPerSecond))
	}
}

// selectRequester returns the member whose request would finish first among those whose start time has come, and the
// weight of all waiting members. There must be one.
func (q *fairQueue) selectRequester() (selected *requester, waitingWeight float64) {
	earliestStart, earliestFinish := math.Inf(1), math.Inf(1)
	for _, candidate := range q.requesters {
		if len(candidate.requests) > 0 {
			earliestStart = min(earliestStart, candidate.virtualStart)
			waitingWeight += candidate.weight
		}
	}
	q.advanceVirtualTime(max(0, earliestStart))
	for _, candidate := range q.requesters {
		if len(candidate.requests) == 0 || candidate.virtualStart > 0 {
			continue
		}
		finish := candidate.virtualStart + float64(candidate.requests[0].maxCost)/candidate.weight
		if finish < earliestFinish {
			selected, earliestFinish = candidate, finish
		}
	}
	return selected, waitingWeight
}

func (q *fairQueue) advanceVirtualTime(elapsed float64) {
	for _, member := range q.requesters {
		member.virtualStart -= elapsed
	}
}
