package signer

import (
	"errors"
	"maps"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// probeGrace waits for more witnesses than the first quorum of replies holds.
const probeGrace = 500 * time.Millisecond

// ErrForgedWitness reports a reply that no honest validator sends.
var ErrForgedWitness = errors.New("forged witness")

// peer is what this process knows of one vote key.
type peer struct {
	// reply answers this process's probe. It is replaced while the peer's disk state changes, until that is trusted.
	reply *protocol.ProbeReply
	// hasForged bounds the signature checks that the peer can waste to those of one witness.
	hasForged bool
	// latestVote and latestLock prove the peer's latest vote and latest precommit for a block.
	latestVote, latestLock witness
}

func (s *Signer) getPeer(key chain.VoteKey) *peer {
	if s.peers[key] == nil {
		s.peers[key] = new(peer)
	}
	return s.peers[key]
}

// SetTip reports a new last block, whose certificate is a witness like any other.
func (s *Signer) SetTip(tip Tip) {
	if previous := s.tip.Roster; previous != nil && previous.Epoch != tip.Roster.Epoch {
		maps.DeleteFunc(s.peers, func(key chain.VoteKey, _ *peer) bool {
			_, wasMember := previous.FindVoteKey(key)
			_, isMember := tip.Roster.FindVoteKey(key)
			return !wasMember && !isMember
		})
	}
	if s.tip, s.hasNewInput = tip, true; tip.Certificate != nil && tip.SigningRoster != nil {
		s.RecordCertificate(tip.SigningRoster, tip.Certificate)
	}
}

// BuildProbe returns the probe of this process and the members that should still receive it, of which there are none
// once the disk is trusted.
func (s *Signer) BuildProbe() (probe *protocol.Probe, recipients chain.Bitmap) {
	roster := s.tip.Roster
	if s.probe == nil {
		s.probe, s.probeRoster = &protocol.Probe{Nonce: s.config.Nonce, RosterEpoch: roster.Epoch, Signed: s.state.record.getPosition()}, roster
	}
	if s.GetDiskState() != protocol.DiskTrusted {
		recipients = roster.Occupied().Subtract(s.selectReplies(roster, func(reply *protocol.ProbeReply) bool { return reply.Disk == protocol.DiskTrusted }))
	}
	return s.probe, recipients
}

// AnswerProbe returns the reply to a probe of the validator with vote key from.
func (s *Signer) AnswerProbe(from chain.VoteKey, probe *protocol.Probe) *protocol.ProbeReply {
	record := s.state.record
	reply := &protocol.ProbeReply{Nonce: probe.Nonce, Height: s.tip.Height, Horizon: max(s.tip.Height+1, record.Height), Disk: s.GetDiskState()}
	if record.Height == reply.Horizon && record.State.LockedRound != tendermint.NoRound {
		reply.Horizon++
	}
	s.getPeer(from).appendWitnesses(reply, probe)
	return reply
}

// HandleReply records the reply of the validator with vote key from. Call Update afterwards.
func (s *Signer) HandleReply(from chain.VoteKey, reply *protocol.ProbeReply) error {
	if s.probe == nil || reply.Nonce != s.probe.Nonce {
		return nil
	}
	sender := s.getPeer(from)
	s.hasNewInput = true
	if previous := sender.reply; previous == nil || previous.Disk != protocol.DiskTrusted && previous.Disk != reply.Disk {
		sender.reply = &protocol.ProbeReply{Height: reply.Height, Horizon: reply.Horizon, Disk: reply.Disk}
	}
	return s.HandleWitnesses(from, reply)
}

// HandleWitnesses is the part of HandleReply that holds whoever sent reply. from is blamed for a forgery.
func (s *Signer) HandleWitnesses(from chain.VoteKey, reply *protocol.ProbeReply) error {
	sender := s.getPeer(from)
	for _, certificate := range reply.Witnesses {
		if s.probe == nil || sender.hasForged || !s.isLostVote(certificate.Vote) {
			continue
		}
		if sender.hasForged = !s.verifyWitness(certificate, reply.Keys); sender.hasForged {
			return ErrForgedWitness
		}
		s.recordLostVote(certificate.Vote)
	}
	return nil
}

// isLostVote reports whether this validator's signature of vote would tell it anything new. Operators sign restart
// certificates outside consensus.
func (s *Signer) isLostVote(vote chain.Vote) bool {
	return vote.Round != chain.RestartRound && !s.state.record.Covers(vote) && (!s.state.isStale || vote.Height > max(s.state.witnessedHeight, s.tip.Height))
}

// recordLostVote acts on a verified vote of this validator for which isLostVote holds.
func (s *Signer) recordLostVote(vote chain.Vote) {
	if s.state.isStale || vote.Height != s.state.record.Height || vote.Height <= s.tip.Height {
		s.markStale(vote.Height)
		return
	}
	s.config.CountEvent("signing state repaired")
	s.state.record.repair(vote)
	s.repairedHeight, s.isDirty = vote.Height, true
}

func (s *Signer) markStale(witnessedHeight uint64) {
	if !s.state.isStale {
		s.config.CountEvent("stale disk")
		s.config.Logger.Warn("disk is older than a vote of this key; abstaining", "disk_height", s.state.record.Height, "vote_height", witnessedHeight)
	}
	s.state.isStale, s.state.witnessedHeight, s.isDirty = true, max(s.state.witnessedHeight, witnessedHeight), true
}

// IsSynchronized reports whether the tip has reached the heights that a quorum reported to this process.
func (s *Signer) IsSynchronized() bool { return s.isSynchronized }

// IsPeerIntact reports whether the validator with vote key has told this process that it is neither stale nor above the tip.
func (s *Signer) IsPeerIntact(key chain.VoteKey) bool {
	p := s.peers[key]
	return p != nil && p.reply != nil && p.reply.Disk != protocol.DiskStale && p.reply.Height <= s.tip.Height
}

// Update makes the transitions that the replies permit, and saves what has changed. hasReached must report whether a
// time has come, and otherwise arrange another call then. If isRepaired is set, the caller must restart its state
// machine from GetRecord.
func (s *Signer) Update(now time.Time, hasReached func(time.Time) bool) (isRepaired bool, err error) {
	hasNewInput := s.hasNewInput || s.isDirty || s.isInGrace && hasReached(s.quorumAt.Add(probeGrace))
	if s.hasNewInput = false; hasNewInput && !s.isChecked {
		s.checkReplies(now, hasReached)
	}
	if hasNewInput && s.state.isStale && s.hasPassedHorizons() {
		s.config.Logger.Info("chain has passed every height that this key may have signed", "height", s.tip.Height)
		// Everything forgotten is at or below the tip, so a record above it is an upper bound again.
		s.advanceRecord(s.tip.Height+1, s.tip.Certificate)
		s.state.isStale, s.isInGrace, s.isChecked, s.isSynchronized, s.isDirty = false, false, true, true, true
	}
	if !s.isDirty {
		return false, nil
	}
	return s.repairedHeight == s.tip.Height+1, s.writeState()
}

// selectReplies returns the members of roster whose reply satisfies predicate.
func (s *Signer) selectReplies(roster *chain.Roster, predicate func(*protocol.ProbeReply) bool) (selected chain.Bitmap) {
	for id := range roster.Occupied().All() {
		if p := s.peers[roster.Members[id].VoteKey]; p != nil && p.reply != nil && predicate(p.reply) {
			selected.Set(id)
		}
	}
	return selected
}

// checkReplies counts a reply only once the tip has reached the height that it claims, so a false claim costs its
// sender's stake and nothing else. A stale peer has forgotten its witnesses too, so its reply does not count as a check.
func (s *Signer) checkReplies(now time.Time, hasReached func(time.Time) bool) {
	roster := s.tip.Roster
	reached := s.selectReplies(roster, func(reply *protocol.ProbeReply) bool { return reply.Height <= s.tip.Height })
	if self, isMember := roster.FindVoteKey(s.state.key); isMember {
		reached.Set(self)
	}
	if s.isInGrace = false; !roster.IsQuorum(roster.SumStake(reached)) {
		return
	}
	if s.quorumAt.IsZero() {
		s.quorumAt = now
	}
	if s.isInGrace = reached != roster.Occupied() && !hasReached(s.quorumAt.Add(probeGrace)); s.isInGrace {
		return
	}
	stale := s.selectReplies(roster, func(reply *protocol.ProbeReply) bool { return reply.Disk == protocol.DiskStale })
	s.isSynchronized, s.isChecked = true, roster.IsQuorum(roster.SumStake(reached.Subtract(stale)))
	if s.isChecked && s.repairedHeight > 0 && s.repairedHeight <= s.tip.Height {
		// The chain has left the repaired height, so the rollback may span more than that one.
		s.markStale(s.repairedHeight)
	}
}

// hasPassedHorizons reports whether every vote that this validator has forgotten is at or below the tip.
//
// A vote above it needs a certificate of the tip's height to have existed before this process started. That
// certificate's quorum intersects the quorum of replies in a validator that is not faulty, whose horizon would be higher.
func (s *Signer) hasPassedHorizons() bool {
	roster := s.tip.SigningRoster
	if roster == nil || s.tip.Height < s.state.witnessedHeight {
		return false
	}
	return roster.IsQuorum(roster.SumStake(s.selectReplies(roster, func(reply *protocol.ProbeReply) bool {
		return reply.Disk == protocol.DiskTrusted && reply.Horizon <= s.tip.Height
	})))
}
