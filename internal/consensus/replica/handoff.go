package replica

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// handoffSender sends one round's proposer this validator's capacity, liveness report and actions, and its builders
// the transactions.
type handoffSender struct {
	*roundInfo
	guard   *guard
	mempool *mempool.Mempool
	actions *mempool.PendingActions

	hasSentCapacity bool
	hasSentActions  bool
	sentReport      *chain.Bitmap
	sentHopReport   *chain.Bitmap
	sentReadiness   []chain.Hash
	announcedDelay  time.Duration
	plannedAt       time.Time // when the plan arrived
	// handoffs holds the fragments of each range, and is nil before the hand-off.
	handoffs [][]*protocol.Handoff
	// resent holds the ranges that have gone to the proposer.
	resent protocol.RangeSet
}

// advance sends what is due.
func (s *handoffSender) advance() {
	if !s.hasSentCapacity {
		s.hasSentCapacity, s.announcedDelay = true, s.schedule.getOwnHandoffDelay()
		s.outbox.send(s.proposerID, PriorityProtected, &protocol.Capacity{
			Position: s.position, UplinkBitsPerSecond: s.config.UplinkBitsPerSecond, HandoffDelay: s.announcedDelay,
			RequiresProofs: s.streams.requiresProofs(), RequiresPacing: s.streams.requiresPacing(),
		})
	}
	s.sendReport()
	s.sendHopReport()
	s.sendReadiness()
	if s.plan != nil && s.plannedAt.IsZero() {
		s.plannedAt = s.clock.now
	}
	// An excluded validator may be far from the proposer.
	if s.plan != nil && !s.isRoutedExit() && !s.directory.Live.Has(s.self) {
		s.sendActions()
	}
	// Only Advance hands off, so the caller can submit the latest transactions just before it.
	if s.plan == nil || s.handoffs == nil && !s.clock.isDue(s.getDueTime()) {
		return
	}
	if s.handoffs == nil {
		s.sendActions()
		s.handoffs = s.mempool.CreateHandoffs(s.getMempoolContext(), s.plan)
		for index, r := range s.plan.Ranges {
			s.sendFragments(r.Builder, s.handoffs[index])
		}
	}
	for index, fragments := range s.handoffs {
		if s.takenOver.Has(index) && !s.resent.Has(index) {
			s.sendFragments(s.proposerID, fragments)
		}
	}
	s.resent = s.takenOver
}

// sendActions offers the pending actions to the proposer, once.
func (s *handoffSender) sendActions() {
	if s.hasSentActions {
		return
	}
	s.hasSentActions = true
	if valid, found := s.actions.SelectValid(s.getActionVerifier()); found {
		s.outbox.send(s.proposerID, PriorityVote, &protocol.Actions{Position: s.position, Actions: valid})
	}
}

// getDueTime lets a validator that is not a routed exit hand off early. It has no mix to drain, and no builder waits for it.
func (s *handoffSender) getDueTime() time.Time {
	if !s.isRoutedExit() {
		// One whose transactions a block has omitted may be far from the builders.
		if s.mempool.Len() > 0 {
			return s.plannedAt
		}
		return s.schedule.getSlotStart().Add(s.parameters.HandoffOffset / 2)
	}
	// headStart keeps that order when the plan arrives after both times.
	const headStart = 40 * time.Millisecond
	delay := min(max(s.announcedDelay, s.handoffDelay), s.handoffDelay+mempool.MaxStragglerDelay)
	return gridtimer.Latest(s.schedule.getDelayedHandoffTime(delay), s.plannedAt.Add(headStart))
}

func (s *handoffSender) isRoutedExit() bool {
	exits := s.listRoutedExits()
	return exits.Has(s.self)
}

func (s *handoffSender) sendFragments(builder chain.ValidatorID, fragments []*protocol.Handoff) {
	// maxProtectedSize leaves a backlog, or an office's large submission, to the congestion window.
	const maxProtectedSize = 64 << 10
	priority := PriorityProtected
	if size := fragments[0].Size; size > maxProtectedSize {
		priority = PriorityBulk
	} else if size == 0 && !s.isRoutedExit() && (builder != s.proposerID || !s.hasTransactions()) {
		return
	}
	for _, fragment := range fragments {
		fragment.Position = s.position
		s.outbox.send(builder, priority, fragment)
	}
}

// hasTransactions reports whether any range's hand-off is not empty. The proposer then gets empty ones too, so that it
// waits for this validator in a takeover.
func (s *handoffSender) hasTransactions() bool {
	return slices.ContainsFunc(s.handoffs, func(fragments []*protocol.Handoff) bool { return fragments[0].Size > 0 })
}

// sendReport tells the proposer whom this validator suspects, unless it has already done so. Nothing is sent
// while all are live and none is suspected. A validator that agrees with an exclusion must say so, or those that
// disagree would end it.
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
	s.outbox.send(
		s.proposerID,
		PriorityVote,
		&protocol.Report{Position: s.position, Suspects: suspects, Signature: signature},
	)
}
