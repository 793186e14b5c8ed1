package signer

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Without a trusted third, as after a blackout, unchecked disks must confirm each other. Every member's reply does
// that. So do the replies of a supermajority, which is over four-fifths of the stake on original or trusted disks: it
// shares over 7/15 of the stake with every certificate, so it knows the last block unless all of that was rolled back.

const (
	// MinSupermajorityMembers is the smallest roster in which a supermajority confirms a disk. In a smaller one, every
	// member is usually running, and one person can restore 7/15 of the stake.
	MinSupermajorityMembers = 20
	// SupermajorityWait runs from the replies of a supermajority until they confirm a disk. Any other member may be
	// the only one with a witness.
	SupermajorityWait = time.Minute
)

// Resumption describes the replies that an unchecked disk waits for.
type Resumption struct {
	// Missing holds the members without a reply that counts as that of every member.
	Missing chain.Bitmap `json:"missing"`
	// AcceptsSupermajority reports that the roster is large enough for that rule, and that this disk is a checked original.
	AcceptsSupermajority bool `json:"accepts_supermajority"`
	// AnsweredStake counts towards the supermajority, which needs RequiredStake.
	AnsweredStake uint64 `json:"answered_stake"`
	RequiredStake uint64 `json:"required_stake"`
	// RemainingWait is the rest of SupermajorityWait, or 0 while AnsweredStake is below RequiredStake.
	RemainingWait time.Duration `json:"remaining_wait_ns"`
}

// HasSupermajority reports whether only the end of the wait is missing. r may be nil.
func (r *Resumption) HasSupermajority() bool {
	return r != nil && r.AcceptsSupermajority && r.AnsweredStake >= r.RequiredStake
}

// GetResumption returns nil unless the disk waits for a confirmation that unchecked peers can give.
func (s *Signer) GetResumption(now time.Time) *Resumption {
	if s.isConfirmed || s.IsStale() || s.config.IsCopy {
		return nil
	}
	reached, ahead := s.listReachedMembers()
	answered := reached.Subtract(ahead)
	resumption := &Resumption{
		Missing: s.tip.Roster.Occupied().Subtract(answered), AcceptsSupermajority: s.acceptsSupermajority(),
		AnsweredStake: s.sumOriginalStake(answered), RequiredStake: computeSupermajorityStake(s.tip.Roster),
	}
	if !s.supermajorityAt.IsZero() && resumption.HasSupermajority() {
		resumption.RemainingWait = max(0, s.supermajorityAt.Add(SupermajorityWait).Sub(now))
	}
	return resumption
}

func computeSupermajorityStake(roster *chain.Roster) uint64 { return 4*roster.TotalStake()/5 + 1 }

func (s *Signer) isOriginal() bool {
	return s.config.IsCheckedOriginal && !s.config.IsCopy && !s.IsStale()
}

func (s *Signer) hasLargeRoster() bool {
	return s.tip.Roster.Occupied().Count() >= MinSupermajorityMembers
}

func (s *Signer) acceptsSupermajority() bool { return s.isOriginal() && s.hasLargeRoster() }

// sumOriginalStake returns the stake of the members in answered whose disks are checked originals, or are trusted.
func (s *Signer) sumOriginalStake(answered chain.Bitmap) uint64 {
	roster := s.tip.Roster
	originals := s.selectPeers(roster, func(p *peer) bool { return p.reply.IsOriginal || p.reply.Disk == protocol.DiskTrusted })
	if self, isMember := roster.FindVoteKey(s.state.key); isMember && s.isOriginal() {
		originals.Set(self)
	}
	return roster.SumStake(originals.Intersect(answered))
}

// isConfirmedByUncheckedPeers reports whether the replies of the members in answered confirm the disk at now.
func (s *Signer) isConfirmedByUncheckedPeers(answered chain.Bitmap, now time.Time, hasWaitedUntil func(time.Time) bool) bool {
	if s.config.IsCopy || s.state.record.Height > s.tip.Height+2 {
		return false
	}
	if answered == s.tip.Roster.Occupied() {
		return hasWaitedUntil(s.startedAt.Add(LaterRosterWait))
	}
	if !s.acceptsSupermajority() || s.sumOriginalStake(answered) < computeSupermajorityStake(s.tip.Roster) {
		return false
	}
	if s.supermajorityAt.IsZero() {
		s.supermajorityAt = now
	}
	return hasWaitedUntil(s.supermajorityAt.Add(SupermajorityWait))
}
