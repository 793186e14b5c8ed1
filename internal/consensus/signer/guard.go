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

// LaterRosterWait is the time from the start of a process that no trusted third confirms until it trusts its disk. A
// member of a later roster notices a broken link within 3.5 s, and then presents that roster twice a second.
const LaterRosterWait = 6 * time.Second

// ErrForgedWitness reports a reply that no honest validator sends.
var ErrForgedWitness = errors.New("forged witness")

// peer is what this process knows of one vote key.
type peer struct {
	// reply answers this process's probe. It is replaced while the peer's disk state changes, until that is trusted.
	reply *protocol.ProbeReply
	// intactReply is the first reply from a disk that was intact or trusted, or nil.
	intactReply *protocol.ProbeReply
	// approvalHeight is the highest height at which the peer has claimed its operator's approval of a restart, or 0.
	approvalHeight uint64
	// hasForged bounds the signature checks that the peer can waste to those of one witness.
	hasForged bool
	// witness proves the peer's latest vote.
	witness witness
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
	s.tip, s.hasNewInput = tip, true
	if tip.Certificate != nil && tip.SigningRoster != nil {
		s.RecordCertificate(tip.SigningRoster, tip.Certificate)
	}
}

// BuildProbe returns the probe of this process and the members that should still receive it, of which there are none
// once the disk is trusted.
func (s *Signer) BuildProbe() (probe *protocol.Probe, recipients chain.Bitmap) {
	roster := s.tip.Roster
	if s.probe == nil {
		s.probe, s.probeRoster = &protocol.Probe{Nonce: s.config.Nonce, RosterEpoch: roster.Epoch, Signed: s.state.record.getPosition()}, roster
		s.recordSavedCertificate()
	}
	if s.GetDiskState() != protocol.DiskTrusted {
		trusted := s.selectPeers(roster, func(p *peer) bool { return p.reply.Disk == protocol.DiskTrusted })
		recipients = roster.Occupied().Subtract(trusted)
	}
	return s.probe, recipients
}

// AnswerProbe returns the reply to a probe of the validator with vote key from.
func (s *Signer) AnswerProbe(from chain.VoteKey, probe *protocol.Probe) *protocol.ProbeReply {
	record := s.state.record
	reply := &protocol.ProbeReply{Nonce: probe.Nonce, Height: s.tip.Height, Horizon: max(s.tip.Height+1, record.Height, s.state.witnessedHeight), Disk: s.GetDiskState()}
	if s.IsUnconfirmedCopy() {
		reply.Disk = protocol.DiskStale // It has probably lost its witnesses.
	}
	reply.HasReachedThird = s.hasReachedThird && reply.Disk != protocol.DiskStale && !s.isChecked
	reply.IsOriginal = s.isOriginal()
	if record.Height == reply.Horizon && record.State.LockedRound != tendermint.NoRound {
		reply.Horizon++
	}
	s.getPeer(from).witness.addToReply(reply, probe)
	return reply
}

// HandleReply records the reply of the validator with vote key from. Call Update afterwards.
func (s *Signer) HandleReply(from chain.VoteKey, reply *protocol.ProbeReply) error {
	if s.probe == nil || reply.Nonce != s.probe.Nonce {
		return nil
	}
	sender := s.getPeer(from)
	s.hasNewInput = true
	if previous := sender.reply; previous == nil ||
		previous.Disk != protocol.DiskTrusted && (previous.Disk != reply.Disk || reply.HasReachedThird && !previous.HasReachedThird ||
			reply.IsOriginal && !previous.IsOriginal) {
		sender.reply = &protocol.ProbeReply{
			Height: reply.Height, Horizon: reply.Horizon, Disk: reply.Disk, HasReachedThird: reply.HasReachedThird, IsOriginal: reply.IsOriginal,
		}
	}
	if sender.intactReply == nil && sender.reply.Disk >= protocol.DiskIntact {
		sender.intactReply = sender.reply
	}
	return s.HandleWitness(from, reply)
}

// RecordPeerHeight reports that the validator with vote key from claims height for its last block. If a reply claims more,
// and more than the tip, the validator may have lost the only copy of that block. That reply and the later ones are then
// discarded, which is as safe as their loss in the network, and BuildProbe names the validator again. An earlier
// intactReply stays, since no new reply has its horizon.
func (s *Signer) RecordPeerHeight(from chain.VoteKey, height uint64) {
	isUnreachable := func(reply *protocol.ProbeReply) bool {
		return reply != nil && reply.Height > max(height, s.tip.Height)
	}
	switch sender := s.peers[from]; {
	case sender == nil:
	case isUnreachable(sender.intactReply):
		sender.reply, sender.intactReply = nil, nil
	case isUnreachable(sender.reply):
		sender.reply = nil
	}
}

// HandleWitness is the part of HandleReply that holds whoever sent reply. from is blamed for a forgery.
func (s *Signer) HandleWitness(from chain.VoteKey, reply *protocol.ProbeReply) error {
	sender := s.getPeer(from)
	if s.probe == nil || s.hasAbandonedVotes || sender.hasForged || reply.Witness == nil || !s.isLostVote(reply.Witness.Vote) {
		return nil
	}
	sender.hasForged = !s.verifyWitness(reply.Witness, reply.Keys)
	if sender.hasForged {
		return ErrForgedWitness
	}
	s.markStale(reply.Witness.Vote.Height)
	return nil
}

// isLostVote reports whether this validator's signature of vote would tell it anything new.
func (s *Signer) isLostVote(vote chain.Vote) bool {
	isKnownStale := s.state.isStale && vote.Height <= max(s.state.witnessedHeight, s.tip.Height)
	return vote.Round != chain.RestartRound && !s.state.record.Includes(vote) && !isKnownStale
}

func (s *Signer) markStale(witnessedHeight uint64) {
	if !s.state.isStale {
		s.approvedHeight = 0 // The operator approved under another assumption.
		s.config.CountEvent("stale disk")
		s.config.Logger.Warn("disk is older than a vote of this key; abstaining", "disk_height", s.state.record.Height, "vote_height", witnessedHeight)
	}
	s.state.isStale, s.state.witnessedHeight, s.isDirty = true, max(s.state.witnessedHeight, witnessedHeight), true
}

// IsSynchronized reports whether the tip has reached the heights that a quorum reported to this process.
func (s *Signer) IsSynchronized() bool { return s.isSynchronized }

// Update makes the transitions that the replies permit, and saves what has changed. hasReached must report whether a
// time has come, and otherwise arrange another call then.
func (s *Signer) Update(now time.Time, hasReached func(time.Time) bool) error {
	if s.startedAt.IsZero() {
		s.startedAt = now
	}
	hasNewInput := s.hasNewInput || s.isDirty || !s.checkAt.IsZero() && hasReached(s.checkAt)
	s.hasNewInput = false
	if hasNewInput && !s.isChecked {
		s.checkReplies(now, hasReached)
	}
	if hasNewInput && s.state.isStale && s.hasPassedHorizons() {
		s.config.Logger.Info("chain has passed every height that this key may have signed", "height", s.tip.Height)
		// Everything forgotten is at or below the tip, so a record above it is an upper bound again.
		s.advanceRecord()
		s.markTrusted()
		s.state.isStale, s.isDirty = false, true
	}
	if !s.isDirty {
		return nil
	}
	return s.writeState()
}

// selectPeers returns the members of roster that have replied and satisfy predicate.
func (s *Signer) selectPeers(roster *chain.Roster, predicate func(*peer) bool) (selected chain.Bitmap) {
	for id := range roster.Occupied().All() {
		if p := s.peers[roster.Members[id].VoteKey]; p != nil && p.reply != nil && predicate(p) {
			selected.Set(id)
		}
	}
	return selected
}

// listReachedMembers returns this validator and the members whose replies claim no block above the tip. Those in ahead
// have lost blocks above the tip, and with them their witnesses.
func (s *Signer) listReachedMembers() (reached, ahead chain.Bitmap) {
	roster := s.tip.Roster
	reached = s.selectPeers(roster, func(p *peer) bool { return p.reply.Height <= s.tip.Height })
	if self, isMember := roster.FindVoteKey(s.state.key); isMember {
		reached.Set(self)
	}
	return reached, s.selectPeers(roster, func(p *peer) bool { return p.reply.Horizon > s.tip.Height+2 })
}

// checkReplies counts a reply only once the tip has reached the height that it claims, so a false claim costs its
// sender's stake and nothing else. A stale peer has forgotten its witnesses too, so its reply does not count as a check.
//
// A quorum of unchecked disks proves nothing, since all of them may be old. A trusted third shares a validator with
// every certificate. A peer that has reached such a third has all the blocks that it had, and so counts for one while
// a halt withholds the quorum. Without one, the rules of resumption.go apply.
func (s *Signer) checkReplies(now time.Time, hasReached func(time.Time) bool) {
	roster := s.tip.Roster
	reached, ahead := s.listReachedMembers()
	trusted := reached.Subtract(ahead).Intersect(s.selectPeers(roster, func(p *peer) bool { return p.reply.Disk == protocol.DiskTrusted || p.reply.HasReachedThird }))
	s.checkAt, s.hasReachedThird = time.Time{}, !s.tip.HasLaterRoster && roster.IncludesHonest(roster.SumStake(trusted))
	if s.tip.HasLaterRoster {
		return
	}
	if !s.IsStale() && s.hasCompletedRestart() {
		s.markTrusted()
		return
	}
	if !roster.IsQuorum(roster.SumStake(reached)) {
		return
	}
	if s.quorumAt.IsZero() {
		s.quorumAt = now
	}
	hasWaitedUntil := func(instant time.Time) bool {
		if !hasReached(instant) {
			s.checkAt = instant
		}
		return s.checkAt.IsZero()
	}
	if reached != roster.Occupied() && !hasWaitedUntil(s.quorumAt.Add(probeGrace)) {
		return
	}
	isFirstStart := s.isLaunching && s.tip.Height == 0 && s.state.record.Height == 0
	s.isSynchronized = true
	s.isConfirmed = s.isConfirmed || s.hasReachedThird || isFirstStart || s.isConfirmedByUncheckedPeers(reached.Subtract(ahead), now, hasWaitedUntil)
	s.isChecked = s.isConfirmed && roster.IsQuorum(roster.SumStake(reached.Subtract(s.listStalePeers())))
}

func (s *Signer) markTrusted() {
	s.isSynchronized, s.isConfirmed, s.isChecked, s.checkAt = true, true, true, time.Time{}
}

// SetLaunching reports whether the network's first slot has yet to end. No block can have been lost before that, so a
// quorum's replies confirm a key that has never signed.
func (s *Signer) SetLaunching(isLaunching bool) {
	s.isLaunching, s.hasNewInput = isLaunching, s.hasNewInput || isLaunching != s.isLaunching
}

// listStalePeers returns the members whose latest reply says that they have lost signing state.
func (s *Signer) listStalePeers() chain.Bitmap {
	return s.selectPeers(s.tip.Roster, func(p *peer) bool { return p.reply.Disk == protocol.DiskStale })
}

// hasPassedHorizons reports whether every vote that this validator has forgotten is at or below the tip.
//
// A vote above it needs a certificate of the tip's height to have existed before this process started. That
// certificate's quorum intersects the replies in a validator that is not faulty, whose horizon would be higher.
func (s *Signer) hasPassedHorizons() bool {
	roster, height := s.tip.SigningRoster, s.tip.Height
	if roster == nil || height < s.state.witnessedHeight {
		return false
	}
	trusted := s.selectPeers(roster, func(p *peer) bool {
		return p.reply.Disk == protocol.DiskTrusted && p.reply.Horizon <= height
	})
	if roster.IsQuorum(roster.SumStake(trusted)) {
		return true
	}
	intact := s.selectPeers(roster, func(p *peer) bool { return s.isIntact(p) && p.intactReply.Horizon <= height })
	return s.tip.Roster.RestartHeight == height && s.isApprovedAt(height) && roster.IncludesHonest(roster.SumStake(intact)) &&
		s.selectApprovers(roster).Count() > 0
}
