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

// pollProposer is lines 14-19 of the algorithm.
func (r *Replica) pollProposer() {
	h := r.current
	round := h.round
	b := round.builder
	if b == nil || b.proposal != nil || round.startedAt.IsZero() || round.isDeclined || h.decision != nil {
		return
	}
	// An earlier process may have sent other stripes in this round.
	signed := r.signer.GetRecord()
	hasProposed := !b.hasBegun && signed.Height == h.height && signed.ProposedRound >= round.number
	isTooSlow := b.isSlow && b.sender == nil && round.number < slowProposerRoundLimit
	if hasProposed || isTooSlow || r.signer.IsStale() || h.machine.GetState().Step != tendermint.StepPropose {
		round.isDeclined, r.changed = true, true
		r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, true, &protocol.Heartbeat{Position: r.getPosition(round), Decline: true})
		return
	}
	if !r.maySign() {
		return
	}
	if !b.hasBegun {
		b.hasBegun = true
		r.saveSigningState()
	}
	r.sendHeartbeat(round)
	if b.sender != nil {
		r.buildNewBlock(round)
		return
	}
	if round.number >= firstSynchronizedRound && !r.hasReached(round.startedAt.Add(time.Duration(max(1, r.countTimedRounds()-1))*lockGossipDelay)) {
		return
	}
	if best := h.validCertificate; best != nil && h.blocks[best.Vote.Block] == nil && !r.hasReached(round.startedAt.Add(r.extendTimeout(validBlockTimeout))) {
		return
	}
	if certificate := r.findValidValue(); certificate != nil {
		valid := h.blocks[certificate.Vote.Block]
		r.sendProposal(round, &protocol.Proposal{Header: valid.Header, Extension: valid.Extension, Certificate: certificate})
		return
	}
	r.buildNewBlock(round)
}

// findValidValue returns the highest prevote quorum of an earlier round whose block is held.
func (r *Replica) findValidValue() (best *protocol.Certificate) {
	h := r.current
	for key, certificate := range h.certificates {
		if key.voteType == chain.Prevote && key.round < h.round.number && h.blocks[certificate.Vote.Block] != nil &&
			(best == nil || certificate.Vote.Round > best.Vote.Round) {
			best = certificate
		}
	}
	return best
}

// sendHeartbeat tells the others that the round is in progress, unless shards do.
func (r *Replica) sendHeartbeat(round *roundState) {
	b := round.builder
	isFirst := b.lastHeartbeatAt.IsZero()
	if !r.hasReached(gridtimer.Latest(b.lastHeartbeatAt, b.uplinkFreeAt).Add(heartbeatInterval)) {
		return
	}
	b.lastHeartbeatAt, round.lastActivity, round.proposerBitsPerSecond = r.now, r.now, r.config.UplinkBitsPerSecond
	r.wakeAt(r.now.Add(heartbeatInterval))
	heartbeat := &protocol.Heartbeat{Position: r.getPosition(round), UplinkBitsPerSecond: r.config.UplinkBitsPerSecond}
	r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, isFirst, heartbeat)
}

// sendProposal queues the proposal of a streamed block behind its shards. It only tells validators to repair what they lack.
func (r *Replica) sendProposal(round *roundState, proposal *protocol.Proposal) {
	b, priority := round.builder, PriorityProtected
	if proposal.StripeCount > 0 {
		priority = PriorityBulk
	}
	proposal.Position = r.getPosition(round)
	b.proposal, b.collector, b.executor, b.pendingChunks = proposal, nil, nil, nil
	r.broadcastToExitsFirst(r.getRoster().Occupied(), priority, true, proposal)
	r.sendMessage(r.self, priority, proposal)
}
