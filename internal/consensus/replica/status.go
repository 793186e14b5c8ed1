package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// A Status carries the sender's votes and certificates, so broadcasting it is both the all-to-all path that
// replaces faulty collectors and the gossip that the algorithm assumes.
const (
	// collectorTimeout runs from a vote to the first broadcast.
	collectorTimeout = time.Second
	// commitTimeout runs from the hand-off, or the proposer's latest activity, to the first broadcast of a validator that has not voted.
	commitTimeout = 4 * time.Second
	// statusInterval separates further broadcasts. It does not grow, so a halt of any length ends equally fast.
	statusInterval = 2500 * time.Millisecond
	// replyInterval limits the replies to one peer.
	replyInterval = 500 * time.Millisecond
)

func (r *Replica) pollStatus() {
	h := r.current
	if h.statusTimer.isSet && !r.hasExpired(&h.statusTimer) ||
		!h.statusTimer.isSet && !r.isDue(gridtimer.Latest(r.getOwnHandoffTime(), h.round.lastActivity).Add(commitTimeout+r.getSlowdown())) {
		return
	}
	r.countEvent("status broadcast")
	r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, false, r.buildStatus())
	r.setTimer(&h.statusTimer, statusInterval)
}

func (r *Replica) buildStatus() *protocol.Status {
	h := r.current
	status := &protocol.Status{
		Position: r.getPosition(h.round), Step: tendermint.Step(len(h.round.ownVotes)),
		Voting: r.maySign(), Votes: h.round.ownVotes, Snapshot: r.snapshots.GetOffer(),
	}
	if h.validCertificate != nil {
		status.Certificates = append(status.Certificates, h.validCertificate)
	}
	latest := h.latestCertificate
	if h.decision != nil {
		latest = h.decision
	}
	if latest != nil && latest != h.validCertificate {
		status.Certificates = append(status.Certificates, latest)
	}
	return status
}

func (r *Replica) handleStatus(from chain.ValidatorID, status *protocol.Status) {
	h := r.current
	r.sync.SetPeerHeight(from, max(status.Height, 1)-1)
	r.sync.SetPeerOffer(from, status.Snapshot)
	r.peers.Get(from).isVoting = status.Voting
	if !r.getRoster().Has(from) {
		return
	}
	for _, certificate := range status.Certificates {
		if certificate.Vote.Height == h.height && !r.now.Before(r.peers.Get(from).ignoredUntil) {
			r.handleCertificate(from, certificate)
		}
	}
	for _, vote := range status.Votes {
		if r.witnessVote(from, vote); vote.Vote.Height == h.height {
			r.handleVote(from, vote)
		}
	}
	if status.Height == h.height && status.Voting {
		r.recordProgress(from, status.Round, status.Step)
	}
	if sender := r.peers.Get(from); !status.Reply && !r.now.Before(sender.nextReplyTime) && r.isAheadOf(status) {
		sender.nextReplyTime = r.now.Add(replyInterval)
		r.sendStatusReply(from, status.Height)
		if builder := h.round.builder; builder != nil && builder.proposal != nil && status.Height == h.height {
			r.sendMessage(from, PriorityVote, builder.proposal)
		}
	}
}

// isAheadOf reports whether a reply would let the sender of status make progress.
func (r *Replica) isAheadOf(status *protocol.Status) bool {
	h := r.current
	if status.Height != h.height {
		return status.Height < h.height
	}
	if status.Round != h.round.number {
		return status.Round < h.round.number
	}
	if status.Step == tendermint.StepPropose && h.round.builder != nil && h.round.builder.proposal != nil {
		return true
	}
	hasPrevoteQuorum := h.certificates[certificateKey{status.Round, chain.Prevote}] != nil
	return h.decision != nil || hasPrevoteQuorum && status.Step == tendermint.StepPrevote
}

// sendStatusReply adds the last block's certificate if the recipient is still at that height.
func (r *Replica) sendStatusReply(to chain.ValidatorID, recipientHeight uint64) {
	reply := r.buildStatus()
	reply.Reply = true
	if recipientHeight > 0 && recipientHeight == r.proof.Header.Height {
		reply.Certificates = append(reply.Certificates, extractCertificate(r.proof))
	}
	r.sendMessage(to, PriorityVote, reply)
}

func extractCertificate(proof chain.BlockProof) *protocol.Certificate {
	return &protocol.Certificate{
		Vote:    chain.Vote{Type: chain.Precommit, Height: proof.Header.Height, Round: proof.Certificate.Round, Block: proof.Header.Hash()},
		Signers: proof.Certificate.Signers, Signature: proof.Certificate.Signature,
	}
}
