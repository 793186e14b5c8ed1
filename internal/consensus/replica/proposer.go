package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// maxTailSize is the largest part that goes to every validator directly, inside the proposal.
	maxTailSize = 800
	// minEarlyPartCount is the number of transactions that is worth a stripe before the last hand-off.
	minEarlyPartCount = 8
	// minPartLimit keeps signature batches large and disk writes few when stripes are small.
	minPartLimit = 512 << 10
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
	if hasProposed || r.signer.IsStale() || h.machine.GetState().Step != tendermint.StepPropose {
		round.isDeclined, r.changed = true, true
		r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, true, &protocol.Heartbeat{Position: r.getPosition(round), Decline: true})
		return
	}
	if !r.maySign() {
		return
	}
	if !b.hasBegun {
		b.hasBegun, round.lastActivity = true, r.now
		r.saveSigningState()
		r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, true, &protocol.Heartbeat{Position: r.getPosition(round)})
	}
	if round.number >= firstSynchronizedRound && !r.hasReached(round.startedAt.Add(time.Duration(min(round.number, maxTimeoutRound)-1)*lockGossipDelay)) {
		return
	}
	if best := h.validCertificate; best != nil && h.blocks[best.Vote.Block] == nil && !r.hasReached(round.startedAt.Add(r.extendTimeout(validBlockTimeout))) {
		return
	}
	if certificate := r.findValidValue(); certificate != nil {
		valid := h.blocks[certificate.Vote.Block]
		r.sendProposal(round, &protocol.Proposal{Header: valid.Header, Detail: valid.Detail, Certificate: certificate})
		return
	}
	if index := r.findCollectedHandoff(b); index >= 0 {
		b.nextHandoff, r.changed = index+1, true
		if b.nextHandoff < len(r.listHandoffOffsets()) {
			r.streamEarlyParts(round)
		} else {
			r.proposeBlock(round)
		}
	}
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

// cutParts takes the transactions received since the last part and cuts them into parts of one stripe each. Every
// validator can then check one part while the next is in flight, and no check blocks it for long.
func (r *Replica) cutParts(round *roundState) [][]byte {
	b := round.builder
	r.updateRelays(&round.relays)
	transactions := b.unchecked
	b.unchecked = nil
	return cutTransactions(transactions, max(minPartLimit, computeStripeCapacity(len(round.relays.order))))
}

func (r *Replica) checkHandoffs(transactions []byte) *part {
	batch, err := r.state.Check(transactions)
	if err != nil {
		r.countDrop("malformed transaction")
		batch, _ = r.state.Check(nil)
	}
	r.addDrops("invalid transaction", batch.InvalidCount)
	return &part{transactions: batch.Encode(), batch: batch}
}

func (r *Replica) streamParts(round *roundState, unchecked [][]byte) {
	for _, transactions := range unchecked {
		if p := r.checkHandoffs(transactions); len(p.transactions) > 0 {
			round.builder.parts = append(round.builder.parts, p)
			r.streamPart(round, p.transactions, protocol.BoundaryPart)
		}
	}
}

func (r *Replica) streamEarlyParts(round *roundState) {
	b := round.builder
	if len(b.unchecked) < minEarlyPartCount {
		return
	}
	storedCount := len(b.parts)
	r.streamParts(round, r.cutParts(round))
	for _, p := range b.parts[storedCount:] {
		r.storePart(round, p)
	}
}

// proposeBlock sends the last part before it executes, so that the relays work meanwhile.
func (r *Replica) proposeBlock(round *roundState) {
	h, b := r.current, round.builder
	h.stages.HandoffsIn = r.getStageTime()
	unchecked := r.cutParts(round)
	r.streamParts(round, unchecked[:len(unchecked)-1])
	last, actions := r.checkHandoffs(unchecked[len(unchecked)-1]), b.actions
	actions.Reports = r.aggregateReports(round)
	if actions.Change != nil {
		// The change was checked alone, and an epoch boundary in this block can still invalidate it.
		if _, err := r.directory.Apply(r.config.Scheme, r.config.Genesis, h.height, uint32(round.number), actions); err != nil {
			actions.Change = nil
		}
	}
	tail := append(actions.Append(nil), last.transactions...)
	if len(tail) > maxTailSize {
		r.streamPart(round, tail, protocol.BoundaryBlock)
		tail = nil
	}
	built, err := r.executeParts(slices.Concat(b.parts, []*part{last}), actions, r.self, uint32(round.number))
	if err != nil {
		r.recordError(fmt.Errorf("own proposal at height %d is invalid: %w", h.height, err))
		return
	}
	r.setTimer(&h.executionTimer, 0)
	built.Header.Slot = r.getProposalSlot()
	r.addBlock(built)
	r.sendProposal(round, &protocol.Proposal{Header: built.Header, Detail: built.Detail, StripeCount: len(round.stream.stripes), Tail: tail})
}

func (r *Replica) sendProposal(round *roundState, proposal *protocol.Proposal) {
	proposal.Position = r.getPosition(round)
	round.builder.proposal, round.builder.seen = proposal, nil
	r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, true, proposal)
	r.sendMessage(r.self, PriorityVote, proposal)
}
