package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// heartbeatInterval separates the heartbeats from the hand-off on. Between the first one and the hand-off there
	// are none, since they would shift the proposer's mix packets.
	heartbeatInterval = 400 * time.Millisecond
	// slowProposerRoundLimit is the first round in which a validator with a slow uplink proposes. Before it, a
	// round change takes less time than its download of a large block would.
	slowProposerRoundLimit = 8
	// lockGossipDelay lets the statuses that open a synchronized round deliver every honest validator's lock.
	lockGossipDelay = 200 * time.Millisecond
	// validBlockTimeout bounds the wait for the block of the highest prevote quorum, of which no copy may be left.
	validBlockTimeout = 3 * time.Second
)

// proposer is lines 14-19 of the algorithm in one round. It proposes the highest prevote quorum known from any
// peer, where the machine knows only those that it saw in their own round, or else has planner make a block.
type proposer struct {
	*roundInfo
	guard        *guard
	certificates *certificateSet
	candidates   *candidateSet
	planner      *planner
	voter        *voter

	// hasBegun means that the signing state records this round as proposed, by this process.
	hasBegun        bool
	lastHeartbeatAt time.Time
	sentProposal    *protocol.Proposal
}

// advance sends what is due, and the proposal once it is ready.
func (p *proposer) advance(state tendermint.State) {
	if p.sentProposal != nil && p.plan != nil && p.planner.substituteSuspects() {
		p.sendHeartbeat(PriorityProtected, nil)
	}
	if p.sentProposal != nil || p.declineRound(state.Step) || !p.guard.maySign() {
		return
	}
	if !p.hasBegun {
		p.hasBegun = true
		p.voter.saveState(state, p.number)
	}
	if p.plan == nil && !p.isAwaitingLocks() {
		isUsable := func(round tendermint.Round, hash chain.Hash) bool {
			return round < p.number && p.candidates.get(hash) != nil
		}
		if certificate := p.certificates.findHighestPrevotes(isUsable); certificate != nil {
			p.sendProposal(&protocol.Proposal{Certificate: certificate})
			return
		}
		if plan := p.planner.createPlan(); plan != nil {
			p.sendHeartbeat(PriorityProtected, plan)
		}
	}
	if p.plan != nil {
		failedRelays := p.shards.GetFailedRelays()
		proposal, takenOver := p.planner.advance()
		if proposal != nil {
			p.sendProposal(proposal)
			return
		}
		if takenOver != p.takenOver || failedRelays != p.shards.GetFailedRelays() {
			p.takenOver = takenOver
			p.sendHeartbeat(PriorityProtected, nil)
		}
	}
	if p.clock.hasReached(p.getHeartbeatTime()) {
		p.sendHeartbeat(PriorityVote, nil)
		p.clock.wakeAt(p.getHeartbeatTime())
	}
}

// declineRound reports whether this validator will not propose, and then tells the others.
func (p *proposer) declineRound(step tendermint.Step) bool {
	// An earlier process may have sent another proposal in this round.
	signed := p.guard.signer.GetRecord()
	hasProposed := !p.hasBegun && signed.Height == p.height && signed.ProposedRound >= p.number
	isTooSlow := p.planner.isSlow && p.plan == nil && p.number < slowProposerRoundLimit
	if hasProposed || isTooSlow || p.guard.signer.IsStale() || step != tendermint.StepPropose {
		p.isDeclined = true
		p.emit(proposalProgressed)
		p.outbox.broadcast(p.roster.Occupied(), PriorityVote, true, &protocol.Heartbeat{Position: p.position, Decline: true})
	}
	return p.isDeclined
}

// isAwaitingLocks reports whether the highest prevote quorum, or its block, may still arrive.
func (p *proposer) isAwaitingLocks() bool {
	s, best := p.schedule, p.certificates.valid
	return p.number >= firstSynchronizedRound && !p.clock.hasReached(s.startedAt.Add(time.Duration(max(1, s.countTimedRounds()-1))*lockGossipDelay)) ||
		best != nil && p.candidates.get(best.Vote.Block) == nil && !p.clock.hasReached(s.startedAt.Add(s.extendTimeout(validBlockTimeout)))
}

func (p *proposer) getHeartbeatTime() time.Time {
	if p.lastHeartbeatAt.IsZero() {
		return p.schedule.startedAt.Add(capacityDelay)
	}
	return gridtimer.Latest(p.lastHeartbeatAt, p.getHandoffTime()).Add(heartbeatInterval)
}

// sendHeartbeat tells the others that the round is in progress. Only a plain repetition may be lost.
func (p *proposer) sendHeartbeat(priority Priority, plan *protocol.Plan) {
	heartbeat := &protocol.Heartbeat{Position: p.position, HandoffDelay: p.handoffDelay, TakenOver: p.takenOver, Plan: plan}
	if p.plan == nil {
		heartbeat.HandoffDelay = p.planner.computeMedianDelay()
	} else {
		heartbeat.FailedRelays = p.shards.GetFailedRelays()
	}
	p.outbox.broadcastToExitsFirst(p.roster.Occupied(), priority, priority == PriorityProtected || p.lastHeartbeatAt.IsZero(), heartbeat)
	p.recordHeartbeat(heartbeat)
	p.lastHeartbeatAt = p.clock.now
	p.emit(scheduleChanged)
}

func (p *proposer) sendProposal(proposal *protocol.Proposal) {
	proposal.Position, p.sentProposal = p.position, proposal
	p.outbox.broadcastToExitsFirst(p.roster.Occupied(), PriorityProtected, true, proposal)
	p.outbox.send(p.self, PriorityProtected, proposal)
}
