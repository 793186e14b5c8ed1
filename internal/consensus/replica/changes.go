package replica

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Invariant: a validator prevotes a new block that holds a move, or the change of a proposal, only while that change
// passes its own checks. So no proposer can skip them. A proposer includes the change only once a quorum has said that it
// passes, and after round 0 only in every second round, so validators that disagree cannot stop a height.

// CheckedChange is a move, or the change of an approved proposal, that has passed the checks which need a disk or the
// network. The replica adds chain.Directory.CheckContinuity.
type CheckedChange struct {
	Change chain.CertifiedChange
	// Next is the roster after Change.
	Next     *chain.Roster
	Presence chain.Presence
	// Approvers is that of the proposal.
	Approvers chain.Bitmap
	// Expiry is the local time from which the checks no longer count.
	Expiry time.Time
}

// SetCheckedChanges replaces the changes for which this validator may vote, the preferred one first. It retains changes.
func (r *Replica) SetCheckedChanges(now time.Time, changes []CheckedChange) {
	r.setTime(now)
	r.guard.checkedChanges = changes
	r.emit(suspectsChanged)
	r.clock.wakeAt(now)
}

// needsReadiness reports whether change lacks the signatures of a quorum, which would have checked it. change may be nil.
func needsReadiness(roster *chain.Roster, change *chain.CertifiedChange) bool {
	return change != nil && !roster.IsQuorum(roster.SumStake(change.Signers))
}

// listReadyChanges returns the changes that pass all checks, and whose expiry is over margin away.
func (g *guard) listReadyChanges(margin time.Duration) (ready []CheckedChange) {
	for _, checked := range g.checkedChanges {
		if checked.Change.Change.Epoch == g.roster.Epoch && g.clock.now.Add(margin).Before(checked.Expiry) &&
			g.directory.CheckContinuity(checked.Next, chain.Availability{Voters: g.listVoters(), Standby: g.peers.standby}, checked.Presence) == nil {
			ready = append(ready, checked)
		}
	}
	return ready
}

// acceptsChange reports whether this validator may prevote a new block that holds change, which may be nil.
func (g *guard) acceptsChange(change *chain.CertifiedChange) bool {
	return !needsReadiness(g.roster, change) || slices.ContainsFunc(g.listReadyChanges(0), func(ready CheckedChange) bool {
		return protocol.HashChange(ready.Change.Change) == protocol.HashChange(change.Change)
	})
}

// sendReadiness tells the proposer the changes that this validator would prevote, unless it has already done so.
func (s *handoffSender) sendReadiness() {
	// Under wrong clocks, one round number can decide every height.
	if s.number > 0 && (s.height+uint64(s.number))%2 == 1 || !s.guard.maySign() {
		return
	}
	var hashes []chain.Hash
	for _, ready := range s.guard.listReadyChanges(s.parameters.BlockInterval) {
		hashes = append(hashes, protocol.HashChange(ready.Change.Change))
	}
	if hashes = hashes[:min(len(hashes), protocol.MaxReadyChanges)]; !slices.Equal(hashes, s.sentReadiness) {
		s.sentReadiness = hashes
		s.outbox.send(s.proposerID, PriorityVote, &protocol.Readiness{Position: s.position, Changes: hashes})
	}
}

// listSupportedChanges returns the changes that the block may hold if they are valid, the preferred one first.
// A member that is not in started may have failed too recently to be suspected.
func (b *actionCollector) listSupportedChanges(started chain.Bitmap) (supported []*chain.CertifiedChange) {
	if b.actions.Change != nil {
		supported = append(supported, b.actions.Change)
	}
	for _, ready := range b.guard.listReadyChanges(0) {
		available := chain.Availability{Voters: b.guard.listVoters().Intersect(started), Standby: b.peers.standby}
		if b.directory.CheckContinuity(ready.Next, available, ready.Presence) != nil {
			continue
		}
		var supporters chain.Bitmap
		hash := protocol.HashChange(ready.Change.Change)
		for id, hashes := range b.readiness {
			if slices.Contains(hashes, hash) {
				supporters.Set(id)
			}
		}
		// An approver that votes and does not support the upgrade may have lost its binary.
		holders := ready.Approvers.Subtract(b.guard.listVoters().Subtract(supporters))
		if b.roster.IsQuorum(b.roster.SumStake(supporters)) && (ready.Change.Change.Upgrade == nil || b.directory.CheckUpgradeSigners(holders) == nil) {
			supported = append(supported, &ready.Change)
		}
	}
	return supported
}
