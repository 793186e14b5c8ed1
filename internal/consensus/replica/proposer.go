package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// heartbeatInterval separates the heartbeats of a proposer that has nothing else to send.
	heartbeatInterval = 400 * time.Millisecond
	// slowProposerRoundLimit is the first round in which a validator with a slow uplink proposes. Before it, a
	// round change takes less time than its upload of a large block would.
	slowProposerRoundLimit = 8
	// lockGossipDelay lets the statuses that open a synchronized round deliver every honest validator's lock.
	lockGossipDelay = 200 * time.Millisecond
	// validBlockTimeout bounds the wait for the block of the highest prevote quorum, of which no copy may be left.
	validBlockTimeout = 3 * time.Second
)

// proposer is lines 14-19 of the algorithm in one round. It proposes the highest prevote quorum known from any
// peer, where the machine knows only those that it saw in their own round, or else has builder make a block.
type proposer struct {
	*roundInfo
	guard        *guard
	certificates *certificateSet
	candidates   *candidateSet
	builder      *builder

	// hasBegun means that the signing state records this round as proposed, by this process.
	hasBegun        bool
	lastHeartbeatAt time.Time
	sentProposal    *protocol.Proposal
}

func (p *proposer) handleContribution(from chain.ValidatorID, message protocol.RoundMessage) {
	if p.sentProposal == nil {
		p.builder.handleMessage(from, message)
		p.emit(contributionReceived)
	} else if handoff, isHandoff := message.(*protocol.Handoff); isHandoff && handoff.Offset == 0 && p.sentProposal.Certificate == nil {
		p.countDrop("late hand-off")
	}
}

// advance returns the proposal for sendProposal once it is ready, and its block if that is new.
func (p *proposer) advance(state tendermint.State) (*protocol.Proposal, *block) {
	if p.sentProposal != nil || p.declineRound(state.Step) || !p.guard.maySign() {
		return nil, nil
	}
	if !p.hasBegun {
		p.hasBegun = true
		p.guard.saveState(state, p.certificates, p.number)
	}
	if p.sendHeartbeat(); p.builder.sender != nil {
		return p.builder.advance()
	}
	if p.isAwaitingLocks() {
		return nil, nil
	}
	isUsable := func(round tendermint.Round, hash chain.Hash) bool {
		return round < p.number && p.candidates.get(hash) != nil
	}
	if certificate := p.certificates.findHighestPrevotes(isUsable); certificate != nil {
		valid := p.candidates.get(certificate.Vote.Block)
		return &protocol.Proposal{Header: valid.Header, Extension: valid.Extension, Certificate: certificate}, nil
	}
	return p.builder.advance()
}

// declineRound reports whether this validator will not propose, and then tells the others.
func (p *proposer) declineRound(step tendermint.Step) bool {
	// An earlier process may have sent other stripes in this round.
	signed := p.guard.signer.GetRecord()
	hasProposed := !p.hasBegun && signed.Height == p.height && signed.ProposedRound >= p.number
	isTooSlow := p.builder.isSlow && p.builder.sender == nil && p.number < slowProposerRoundLimit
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

// sendHeartbeat tells the others that the round is in progress, unless shards do.
func (p *proposer) sendHeartbeat() {
	if !p.clock.hasReached(gridtimer.Latest(p.lastHeartbeatAt, p.builder.uplinkFreeAt).Add(heartbeatInterval)) {
		return
	}
	heartbeat := &protocol.Heartbeat{Position: p.position, UplinkBitsPerSecond: p.config.UplinkBitsPerSecond, HandoffDelayLimit: p.builder.getDelayLimit()}
	p.outbox.broadcast(p.roster.Occupied(), PriorityVote, p.lastHeartbeatAt.IsZero(), heartbeat)
	p.recordHeartbeat(heartbeat)
	p.lastHeartbeatAt = p.clock.now
	p.clock.wakeAt(p.clock.now.Add(heartbeatInterval))
}

// sendProposal queues the proposal of a streamed block behind its shards. It only tells validators to repair what they lack.
func (p *proposer) sendProposal(proposal *protocol.Proposal) {
	priority := PriorityProtected
	if proposal.StripeCount > 0 {
		priority = PriorityBulk
	}
	proposal.Position, p.sentProposal = p.position, proposal
	p.builder.releaseInputs()
	p.outbox.broadcastToExitsFirst(p.roster.Occupied(), priority, true, proposal)
	p.outbox.send(p.self, priority, proposal)
}
