package replica

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// handoffSender sends one round's proposer this validator's capacity, liveness report, actions and transactions.
type handoffSender struct {
	*roundInfo
	mempool *mempool.Mempool
	actions *mempool.PendingActions

	hasSentCapacity bool
	sentReport      *chain.Bitmap
	announcedDelay  time.Duration
	// transactions is nil until startedAt.
	transactions      *mempool.Handoff
	startedAt         time.Time
	sentFragmentCount int
}

// advance sends what is due.
func (s *handoffSender) advance() {
	if !s.hasSentCapacity {
		s.hasSentCapacity, s.announcedDelay = true, s.schedule.getOwnHandoffDelay()
		s.outbox.send(s.proposerID, PriorityVote, &protocol.Capacity{
			Position: s.position, UplinkBitsPerSecond: s.config.UplinkBitsPerSecond, RequiresProofs: s.streams.requestProofs(), HandoffDelay: s.announcedDelay,
		})
	}
	s.sendReport()
	if s.transactions == nil && !s.startHandoff() {
		return
	}
	for ; s.sentFragmentCount < s.transactions.CountFragments(); s.sentFragmentCount++ {
		fragment, delay := s.transactions.GetFragment(s.sentFragmentCount)
		if !s.clock.hasReached(s.startedAt.Add(delay)) {
			return
		}
		priority := PriorityVote
		if s.transactions.IsBulk() {
			priority = PriorityBulk
		} else if s.sentFragmentCount < mempool.LeadFragmentCount {
			priority = PriorityProtected
		}
		fragment.Position = s.position
		s.outbox.send(s.proposerID, priority, fragment)
	}
}

// startHandoff reports whether the hand-off is due. A validator that is not an exit has no mix to drain, and
// hands off early, because the proposer does not wait for it to start.
func (s *handoffSender) startHandoff() bool {
	isExit := s.roster.Members[s.self].Layer == chain.LayerExit
	dueAt := s.schedule.getSlotStart().Add(s.parameters.HandoffOffset / 2)
	if isExit {
		dueAt = s.schedule.getDelayedHandoffTime(min(s.announcedDelay, s.handoffDelayLimit))
	}
	// Only Advance hands off, so the caller can submit the latest transactions just before it.
	if !s.clock.isDue(dueAt) {
		return false
	}
	if valid, found := s.actions.SelectValid(s.getActionVerifier()); found {
		s.outbox.send(s.proposerID, PriorityVote, &protocol.Actions{Position: s.position, Actions: valid})
	}
	limits := s.streams.getHandoffLimits(s.peers.exits, cmp.Or(s.proposerBitsPerSecond, max(s.config.UplinkBitsPerSecond, defaultUplinkBitsPerSecond)))
	s.transactions, s.startedAt = s.mempool.CreateHandoff(s.getMempoolContext(), limits), s.clock.now
	if !isExit && s.transactions.IsEmpty() {
		s.sentFragmentCount = s.transactions.CountFragments()
	}
	return true
}

// sendReport tells the proposer whom this validator suspects, unless it has already done so. Nothing is sent
// while all are live and none is suspected. A validator that agrees with an exclusion must say so, or those that disagree
// would end it.
func (s *handoffSender) sendReport() {
	if s.peers.suspects == nil {
		return
	}
	occupied := s.roster.Occupied()
	suspects := s.peers.suspects.Union(s.peers.degraded).Intersect(occupied)
	suspects.Clear(s.self)
	isIdle := s.sentReport == nil && suspects.Union(occupied.Subtract(s.directory.Live)) == chain.Bitmap{}
	if isIdle || s.sentReport != nil && suspects == *s.sentReport {
		return
	}
	s.sentReport = &suspects
	signature := s.config.Signer.Sign(chain.BuildReportSignBytes(s.chainID, s.height, uint32(s.number), suspects))
	s.outbox.send(s.proposerID, PriorityVote, &protocol.Report{Position: s.position, Suspects: suspects, Signature: signature})
}
