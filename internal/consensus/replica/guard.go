package replica

import (
	"cmp"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// The stale-disk guard. A validator cannot tell an old copy of its disk from one that was merely offline, so at
// every start it asks its peers for the latest votes that they saw it sign. It trusts the disk unless such a
// witness goes beyond it. A wiped or disproved disk is stale, and the validator then signs nothing until the chain
// has passed every height that it could have reached. docs/protocol/consensus.md has the argument.
const (
	probeInterval = time.Second
	// probeGrace waits for more witnesses than the first quorum of replies holds.
	probeGrace = 500 * time.Millisecond
)

type guardState struct {
	nonce     uint64
	nextProbe time.Time
	quorumAt  time.Time
	// isSynchronized means that the replica has reached the heights that a quorum reported after it started.
	isSynchronized bool
	// isChecked means that the same holds for a quorum with intact disks, whose witnesses have been examined.
	isChecked bool
	// witnesses holds the votes from replies that wait for the roster of their height.
	witnesses []*protocol.Certificate
}

// maySign reports whether the validator may vote and propose at the current height.
func (r *Replica) maySign() bool {
	return r.self != noValidator && r.isDiskTrusted() && r.signing.height <= r.current.height && r.isCaughtUp()
}

func (r *Replica) isDiskTrusted() bool {
	return r.guard.isChecked && len(r.guard.witnesses) == 0 && !r.signing.isStale
}

func (r *Replica) isCaughtUp() bool {
	return r.guard.isSynchronized && r.peers.getSummary(r.getRoster()).honestHeight <= r.current.height
}

func compareVotes(a, b chain.Vote) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Round, b.Round), cmp.Compare(a.Type, b.Type))
}

// witnessVote keeps a peer's own vote without verifying it; the peer does that when it asks for it.
func (r *Replica) witnessVote(from chain.ValidatorID, vote *protocol.Vote) {
	witness := &protocol.Certificate{Vote: vote.Vote, Signature: vote.Signature}
	witness.Signers.Set(from)
	r.peers.get(from).keepWitness(witness)
}

// witnessCertificate keeps a verified certificate as the witness of each signer.
func (r *Replica) witnessCertificate(certificate *protocol.Certificate) {
	for id := range certificate.Signers.All() {
		if id != r.self {
			r.peers.get(id).keepWitness(certificate)
		} else if !r.signing.covers(certificate.Vote) {
			r.guard.witnesses = append(r.guard.witnesses, certificate)
			r.changed = true
		}
	}
}

func (p *peer) keepWitness(witness *protocol.Certificate) {
	if p.latestVote == nil || compareVotes(witness.Vote, p.latestVote.Vote) > 0 {
		p.latestVote = witness
	}
	if isLock(witness.Vote) && (p.latestLock == nil || compareVotes(witness.Vote, p.latestLock.Vote) > 0) {
		p.latestLock = witness
	}
}

func isLock(vote chain.Vote) bool { return vote.Type == chain.Precommit && vote.Block != chain.Hash{} }

func (r *Replica) handleProbe(from chain.ValidatorID, probe *protocol.Probe) {
	sender := r.peers.get(from)
	if !r.getRoster().Has(from) || r.now.Before(sender.nextProbeTime) {
		r.countDrop("probe refused")
		return
	}
	sender.nextProbeTime = r.now.Add(replyInterval)
	reply := &protocol.ProbeReply{
		Nonce: probe.Nonce, Height: r.proof.Header.Height, Horizon: max(r.current.height, r.signing.height), Stale: r.signing.isStale,
	}
	if r.signing.height == reply.Horizon && r.signing.state.LockedRound != tendermint.NoRound {
		reply.Horizon++
	}
	if sender.latestLock != nil && sender.latestLock != sender.latestVote {
		reply.Witnesses = append(reply.Witnesses, sender.latestLock)
	}
	if sender.latestVote != nil {
		reply.Witnesses = append(reply.Witnesses, sender.latestVote)
	}
	r.sendMessage(from, PriorityVote, reply)
	r.sendStatusReply(from, 0)
}

func (r *Replica) handleProbeReply(from chain.ValidatorID, reply *protocol.ProbeReply) {
	sender := r.peers.get(from)
	if reply.Nonce != r.guard.nonce || sender.probeReply != nil && (reply.Stale || !sender.probeReply.Stale) {
		return
	}
	sender.probeReply = reply
	r.peers.setHeight(from, max(sender.height, reply.Height))
	r.guard.witnesses = append(r.guard.witnesses, reply.Witnesses...)
}

func (r *Replica) pollGuard() {
	guard := &r.guard
	if !guard.isChecked {
		r.checkReplies()
	}
	if guard.isChecked {
		r.examineWitnesses()
		if r.signing.isStale && r.hasPassedHorizon() {
			r.logger.Info("chain has passed every height that this key may have signed", "height", r.proof.Header.Height)
			// Everything forgotten is at or below the last block, so covering that height makes the state exact again.
			r.advanceSigningHeight()
			r.signing.isStale, r.changed = false, true
			r.writeSigningState()
		}
	}
	if (!guard.isChecked || r.signing.isStale) && r.isDue(guard.nextProbe) {
		// Reliable repetitions would queue up for a peer that is down and reach it all at once.
		isFirst := guard.nextProbe.IsZero()
		guard.nextProbe = r.now.Add(probeInterval)
		r.wakeAt(guard.nextProbe)
		answered := r.peers.selectPeers(func(p *peer) bool { return p.probeReply != nil && !p.probeReply.Stale })
		r.broadcastMessage(r.getRoster().Occupied().Subtract(answered), PriorityVote, isFirst, &protocol.Probe{Nonce: guard.nonce})
	}
}

// selectReplies returns the peers whose reply satisfies predicate.
func (r *Replica) selectReplies(predicate func(*protocol.ProbeReply) bool) chain.Bitmap {
	return r.peers.selectPeers(func(p *peer) bool { return p.probeReply != nil && predicate(p.probeReply) }).Intersect(r.getRoster().Occupied())
}

// checkReplies counts a reply only once the replica has reached the height that it claims, so a false claim costs
// its sender's stake and nothing else.
func (r *Replica) checkReplies() {
	guard, roster := &r.guard, r.getRoster()
	reached := r.selectReplies(func(reply *protocol.ProbeReply) bool { return reply.Height <= r.proof.Header.Height })
	if r.self != noValidator {
		reached.Set(r.self)
	}
	if !roster.IsQuorum(roster.SumStake(reached)) {
		return
	}
	if guard.quorumAt.IsZero() {
		guard.quorumAt = r.now
	}
	if reached != roster.Occupied() && !r.hasReached(guard.quorumAt.Add(probeGrace)) {
		return
	}
	intact := reached.Subtract(r.selectReplies(func(reply *protocol.ProbeReply) bool { return reply.Stale }))
	guard.isSynchronized, guard.isChecked = true, roster.IsQuorum(roster.SumStake(intact))
}

// hasPassedHorizon reports whether every vote that this validator has forgotten is at or below the last block.
//
// A vote above it needs a certificate of the last height to have existed before this process started. That
// certificate's quorum intersects the quorum of replies in an honest validator, whose horizon would be higher.
func (r *Replica) hasPassedHorizon() bool {
	height, roster := r.proof.Header.Height, r.getRoster()
	if height < r.signing.witnessedHeight || !r.rosters.isSignedBy(height, roster) {
		return false
	}
	passed := r.selectReplies(func(reply *protocol.ProbeReply) bool { return !reply.Stale && reply.Horizon <= height })
	return roster.IsQuorum(roster.SumStake(passed))
}

// examineWitnesses acts on each witness that proves a vote beyond the signing state.
func (r *Replica) examineWitnesses() {
	witnesses, disk := r.guard.witnesses, r.signing
	r.guard.witnesses = nil
	for _, witness := range witnesses {
		vote := witness.Vote
		isKnown := disk.covers(vote) || r.signing.isStale && vote.Height <= r.signing.witnessedHeight
		if isKnown || r.self == noValidator || !witness.Signers.Has(r.self) ||
			!r.getRoster().VerifyAggregate(r.config.Scheme, witness.Signers, vote.SignBytes(r.chainID), witness.Signature) {
			continue
		}
		if vote.Height == r.signing.height && vote.Height >= r.current.height {
			r.repairSigningState(vote)
		} else {
			r.markStale(vote.Height)
		}
	}
	if r.signing != disk {
		if r.writeSigningState(); r.signing.height == r.current.height && r.signing.state != disk.state {
			r.enterHeight(true)
		}
	}
}

func (r *Replica) markStale(witnessedHeight uint64) {
	if !r.signing.isStale {
		r.countEvent("stale disk")
		r.logger.Warn("disk is older than a vote of this key; abstaining", "disk_height", r.signing.height, "vote_height", witnessedHeight)
	}
	r.signing.isStale, r.signing.witnessedHeight = true, max(r.signing.witnessedHeight, witnessedHeight)
}

// repairSigningState handles a rollback within one height. It restores the lock that vote proves and leaves the
// round of vote, in which the validator may have signed more.
func (r *Replica) repairSigningState(vote chain.Vote) {
	r.countEvent("signing state repaired")
	state, round := &r.signing.state, tendermint.Round(vote.Round)
	if round >= state.Round {
		next := tendermint.NewState()
		next.Round = round + 1
		next.LockedRound, next.LockedValue, next.ValidRound, next.ValidValue = state.LockedRound, state.LockedValue, state.ValidRound, state.ValidValue
		*state = next
	}
	if isLock(vote) && round > state.LockedRound {
		state.LockedRound, state.LockedValue, r.signing.lockCertificate = round, vote.Block, nil
		if round >= state.ValidRound {
			state.ValidRound, state.ValidValue = round, vote.Block
		}
	}
}
