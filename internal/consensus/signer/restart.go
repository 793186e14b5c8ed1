package signer

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// The rounds above chain.RestartRound are ordinary rounds of the algorithm that need the operator's approval. In them
// a disk need not be trusted, and a stale validator may repeat a vote that an intact third has signed.

// ApprovalSpan is the number of heights for which an approval holds: one that a slower peer may still deliver, one
// whose block is locked, and that of the restart block.
const ApprovalSpan = 3

// IsRestartRound reports whether only a validator that has approved a restart votes in round.
func IsRestartRound(round tendermint.Round) bool { return round >= chain.RestartRound }

// ApproveRestart permits votes in the restart rounds from height on, until the next restart block. The approval of an
// intact validator lasts once it has saved such a round. That of a stale one ends with the process, and an unchecked
// disk uses no saved approval, which a backup may hold too.
func (s *Signer) ApproveRestart(height uint64) {
	s.approvedHeight, s.hasOperatorApproval, s.state.hasJoined = height, true, false
}

// JoinRestart gives a trusted validator the approval that a saved restart round gives, without its operator.
func (s *Signer) JoinRestart() {
	s.approvedHeight, s.state.hasJoined = s.tip.Height+1, true
}

// HasJoined reports whether the latest approval is that of JoinRestart, also in an earlier process.
func (s *Signer) HasJoined() bool { return s.state.hasJoined }

// RecordApproval reports that the validator with vote key from claims its operator's approval at height. It returns
// whether that is new. Call Update afterwards.
func (s *Signer) RecordApproval(from chain.VoteKey, height uint64) (isNew bool) {
	sender := s.getPeer(from)
	if isNew = height > sender.approvalHeight; isNew {
		sender.approvalHeight, s.hasNewInput = height, true
	}
	return isNew
}

// selectApprovers returns the members of roster whose operators have approved with this validator's, or none unless they are a
// quorum. A stale disk's votes are safe only if nobody lies, which a validator that has only joined has not accepted.
func (s *Signer) selectApprovers(roster *chain.Roster) chain.Bitmap {
	approvers := s.selectPeers(roster, func(p *peer) bool { return p.approvalHeight >= s.approvedHeight })
	if self, isMember := roster.FindVoteKey(s.state.key); isMember {
		approvers.Set(self)
	}
	if !roster.IsQuorum(roster.SumStake(approvers)) {
		return chain.Bitmap{}
	}
	return approvers
}

// AttestDisk makes an unchecked disk intact for the life of the process, on the word of its operator.
func (s *Signer) AttestDisk() { s.isAttested = true }

// AbandonLostVotes is AttestDisk for any disk: its operator declares that the votes which it lacks belong to an abandoned
// chain. Call Update afterwards.
func (s *Signer) AbandonLostVotes() {
	s.hasAbandonedVotes = true
	if s.AttestDisk(); s.state.isStale {
		s.config.Logger.Warn("the operator has abandoned the lost votes of this key", "height", s.tip.Height)
		s.advanceRecord()
		s.state.isStale, s.state.witnessedHeight, s.isDirty = false, 0, true
	}
}

// IsUnconfirmedCopy reports whether the disk is unchecked and known to be a copy.
func (s *Signer) IsUnconfirmedCopy() bool {
	return s.config.IsCopy && s.GetDiskState() == protocol.DiskUnchecked
}

// LacksIntactThird reports whether members with over two-thirds of the stake are stale or unconfirmed copies, by their
// latest replies. No restart can then complete.
func (s *Signer) LacksIntactThird() bool {
	roster, stale := s.tip.Roster, s.listStalePeers()
	if self, isMember := roster.FindVoteKey(s.state.key); isMember && (s.IsStale() || s.IsUnconfirmedCopy()) {
		stale.Set(self)
	}
	return s.GetDiskState() != protocol.DiskTrusted && roster.IsQuorum(roster.SumStake(stale))
}

// hasCompletedRestart reports whether the tip is a restart block that the operator of this process has approved.
func (s *Signer) hasCompletedRestart() bool {
	return s.hasOperatorApproval && s.tip.Roster.RestartHeight == s.tip.Height && s.isApprovedAt(s.tip.Height)
}

// IsRestartApproved reports whether an approval holds at the height after the tip.
func (s *Signer) IsRestartApproved() bool {
	return s.isApprovedAt(s.tip.Height+1) && (s.tip.Roster.RestartHeight < s.approvedHeight || s.renewedHeight == s.tip.Height+1)
}

// RenewApproval has an approval that the tip's restart block has ended hold for the next height too, within its
// ApprovalSpan. It reports whether that is a change.
func (s *Signer) RenewApproval() (isRenewed bool) {
	if s.tip.Roster.RestartHeight != s.tip.Height || s.IsRestartApproved() {
		return false
	}
	s.renewedHeight = s.tip.Height + 1
	return s.IsRestartApproved()
}

func (s *Signer) isApprovedAt(height uint64) bool {
	return s.approvedHeight > 0 && s.approvedHeight <= height && height < s.approvedHeight+ApprovalSpan
}

// MayRestart reports whether the signing state permits the restart rounds of the height after the tip. A witness
// above that height does not forbid them, since the only copy of its certificate may have been on the lost disk.
func (s *Signer) MayRestart() bool {
	return s.IsRestartApproved() && s.isSynchronized && (s.isConfirmed || s.hasOperatorApproval) &&
		!s.isDirty && s.state.record.Height <= s.tip.Height+1
}

// IsSupportSufficient reports whether the validator may sign a vote that supporters have signed.
func (s *Signer) IsSupportSufficient(supporters chain.Bitmap) bool {
	roster := s.tip.Roster
	return !s.IsStale() ||
		roster.IncludesHonest(roster.SumStake(supporters.Intersect(s.selectPeers(roster, s.isIntact)).Intersect(s.selectApprovers(roster))))
}

// isIntact reports whether p has known all its votes above the tip at some moment since this process started. A peer
// that is past the tip may have lost such votes and been released since.
func (s *Signer) isIntact(p *peer) bool {
	return p.intactReply != nil && p.intactReply.Height <= s.tip.Height && p.reply.Disk != protocol.DiskStale
}
