package replica

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// uploadTime is how long the largest proposal occupies the proposer's uplink, of which payloadPercent is body.
	uploadTime     = 4 * time.Second
	payloadPercent = 69
	// minBlockBudget admits the largest transaction from any sender.
	minBlockBudget = 4 * protocol.MaxHandoffSize
	// minDelayInterval separates the announcements of a hand-off that is postponed repeatedly.
	minDelayInterval = 100 * time.Millisecond
)

// handoffState is what this validator has sent to one round's proposer.
type handoffState struct {
	hasSentCapacity bool
	sentReport      *chain.Bitmap
	// announcedAt is when the proposer expects the hand-off, if it has been told of a delay.
	announcedAt time.Time
	// transactions is nil until startedAt.
	transactions      *mempool.Handoff
	startedAt         time.Time
	sentFragmentCount int
}

// Submit queues transactions for the next hand-off and copies them. An element may hold several transactions.
func (r *Replica) Submit(now time.Time, transactions [][]byte) {
	r.setTime(now)
	r.mempool.Submit(r.getMempoolContext(), transactions)
}

func (r *Replica) getMempoolContext() mempool.Context {
	return mempool.Context{State: r.state, MaxBlockBytes: r.parameters.MaxBlockBytes, Seed: r.random.Uint64()}
}

func (r *Replica) addDrops(reason string, count int) {
	if count > 0 {
		r.drops[reason] += uint64(count)
	}
}

// getBlockBudget returns the largest body for an uplink of bitsPerSecond. It halves with every second stream
// that has failed at this height, in case size is the cause. A late height has the full budget, or a backlog would grow.
func (r *Replica) getBlockBudget(bitsPerSecond int64) int {
	budget := bitsPerSecond / 8 * int64(uploadTime/time.Second) * payloadPercent / 100
	return int(min(max(budget>>(r.current.failedStreamCount/2), minBlockBudget), int64(r.parameters.MaxBlockBytes)))
}

func (r *Replica) getHandoffLimits(proposerBitsPerSecond int64) mempool.Limits {
	return mempool.Limits{
		BlockBytes: r.getBlockBudget(proposerBitsPerSecond), UplinkBitsPerSecond: proposerBitsPerSecond,
		ExitCount: r.getExits().Intersect(r.directory.Live).Count(),
	}
}

// getExits returns the validators that hand off whether or not they hold transactions.
func (r *Replica) getExits() (exits chain.Bitmap) {
	for _, id := range r.getRoster().Layer(chain.LayerExit) {
		exits.Set(id)
	}
	return exits
}

// pollHandoff sends the round's proposer this validator's capacity, liveness report, actions and transactions.
func (r *Replica) pollHandoff() {
	round := r.current.round
	if round.startedAt.IsZero() || round.isDeclined || round.proposal != nil || r.current.decision != nil || r.self == noValidator {
		return
	}
	s := &round.handoff
	if !s.hasSentCapacity {
		s.hasSentCapacity = true
		if r.current.failedStreamCount > 0 {
			r.proofsUntil = r.current.height + proofBlocks
		}
		r.sendMessage(round.proposer, PriorityVote, &protocol.Capacity{
			Position: r.getPosition(round), UplinkBitsPerSecond: r.config.UplinkBitsPerSecond, RequiresProofs: r.current.height <= r.proofsUntil,
		})
	}
	r.sendReport(round)
	if s.transactions == nil && !r.startHandoff(round) {
		return
	}
	for ; s.sentFragmentCount < s.transactions.CountFragments(); s.sentFragmentCount++ {
		fragment, delay := s.transactions.GetFragment(s.sentFragmentCount)
		if !r.hasReached(s.startedAt.Add(delay)) {
			return
		}
		priority := PriorityVote
		if s.transactions.IsBulk() {
			priority = PriorityBulk
		} else if s.sentFragmentCount < mempool.LeadFragmentCount {
			priority = PriorityProtected
		}
		fragment.Position = r.getPosition(round)
		r.sendMessage(round.proposer, priority, fragment)
	}
}

// startHandoff reports whether the hand-off is due. A validator that is not an exit has no mix to drain, and
// hands off early, because the proposer does not wait for it to start.
func (r *Replica) startHandoff(round *roundState) bool {
	s, isExit := &round.handoff, r.getRoster().Members[r.self].Layer == chain.LayerExit
	dueAt := r.getSlotStart().Add(r.parameters.HandoffOffset / 2)
	if isExit {
		dueAt = r.getOwnHandoffTime()
		if expectedAt := gridtimer.Latest(r.getHandoffTime(), s.announcedAt); dueAt.After(gridtimer.Latest(expectedAt, r.now)) && r.hasReached(expectedAt) {
			s.announcedAt = gridtimer.Latest(dueAt, r.now.Add(minDelayInterval))
			r.wakeAt(s.announcedAt)
			r.sendMessage(round.proposer, PriorityProtected, &protocol.HandoffDelay{Position: r.getPosition(round), Delay: dueAt.Sub(r.now)})
		}
	}
	// Only Advance hands off, so the caller can submit the latest transactions just before it.
	if !r.isDue(dueAt) {
		return false
	}
	r.sendActions(round)
	limits := r.getHandoffLimits(cmp.Or(round.proposerBitsPerSecond, max(r.config.UplinkBitsPerSecond, defaultUplinkBitsPerSecond)))
	s.transactions, s.startedAt = r.mempool.CreateHandoff(r.getMempoolContext(), limits), r.now
	if !isExit && s.transactions.IsEmpty() {
		s.sentFragmentCount = s.transactions.CountFragments()
	}
	return true
}
