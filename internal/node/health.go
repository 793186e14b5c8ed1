package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

// haltHalfSlots is the number of half slots without a block after which the chain counts as halted.
const haltHalfSlots = 9

// MemberState is what a validator knows of a member, itself included.
type MemberState string

// The member states.
const (
	MemberVoting      MemberState = "voting"
	MemberDegraded    MemberState = "degraded"   // it may vote, but late or not in every round
	MemberAbstaining  MemberState = "abstaining" // it runs, but is catching up or has lost its signing state
	MemberUnreachable MemberState = "unreachable"
)

// MemberStatus describes one member of the roster.
type MemberStatus struct {
	ID    chain.ValidatorID `json:"id"`
	Name  string            `json:"name"`
	Stake uint64            `json:"stake"`
	Layer uint8             `json:"layer"`
	State MemberState       `json:"state"`
	// Condition says why this validator suspects the member, or is empty.
	Condition string `json:"condition,omitempty"`
	Live      bool   `json:"live"` // in the certified directory
	// IsOnStandby means that the member is too far from the others to mix.
	IsOnStandby bool `json:"standby,omitempty"`
	// LacksLinkTo names a voter without a link to the member, or is empty. It and PortClosed are members' claims.
	LacksLinkTo string `json:"lacks_link_to,omitempty"`
	PortClosed  bool   `json:"port_closed,omitempty"`
	// LacksLinkToLayer is an adjacent layer with mixes, none of which has a link to the member by their claims, or 0.
	LacksLinkToLayer uint8 `json:"lacks_link_to_layer,omitempty"`
	// PortTranslated reports that a third of the stake claims to hear the member from another port than the roster's.
	PortTranslated bool `json:"port_translated,omitempty"`
	// LinkProblem is the likely reason why this validator does not reach the member, or is empty.
	LinkProblem string `json:"link_problem,omitempty"`
}

// listNames returns the names of the members in state.
func (s *Status) listNames(state MemberState) (names []string) {
	for _, member := range s.Members {
		if member.State == state {
			names = append(names, member.Name)
		}
	}
	return names
}

func (s *Status) isQuorum(stake uint64) bool { return 3*stake > 2*s.TotalStake }

// ComputeQuorumMargin returns the share of all stake that may still stop voting before blocks stop.
func (s *Status) ComputeQuorumMargin() float64 {
	return float64(s.ReliableStake)/float64(s.TotalStake) - 2.0/3
}

// CountToleratedFailures returns how many more validators may fail, whichever they are, or -1 if those that vote
// reliably are no quorum.
func (s *Status) CountToleratedFailures() int {
	members := slices.SortedFunc(slices.Values(s.Members), func(a, b MemberStatus) int {
		return cmp.Compare(b.Stake, a.Stake)
	})
	count, stake := -1, s.ReliableStake
	for _, member := range members {
		if member.State == MemberVoting && s.isQuorum(stake) {
			count, stake = count+1, stake-member.Stake
		}
	}
	return count
}

// MayStop reports whether blocks and payments continue without this validator.
func (s *Status) MayStop() bool { return s.findStopObstacle() == "" }

// findStopObstacle returns what would end with this validator, or "".
func (s *Status) findStopObstacle() string {
	var otherStake uint64
	hasOtherMix := false
	for _, member := range s.Members {
		if member.Name == s.Name {
			continue
		}
		if member.State == MemberVoting {
			otherStake += member.Stake
		}
		hasOtherMix = hasOtherMix || member.Layer == s.Layer && member.isMixing() && member.LacksLinkToLayer == 0
	}
	switch {
	case s.HandoverPending:
		return "the new roster is not yet known to have a block after the last roster change, whose only copy may be here"
	case s.Name == "" && s.InLatestRoster:
		return "it is a member that has not caught up, so it cannot tell whether the others need it"
	case s.Name == "" || s.Removed:
		return ""
	case !s.isQuorum(otherStake):
		return "the others lack a quorum"
	case !hasOtherMix:
		return fmt.Sprintf("it is the last mix of layer %d, so payments would stop", s.Layer)
	case s.LacksLinkReports:
		return "it has just started or the roster has changed, so it cannot yet tell whether the links between the others work"
	}
	return ""
}

func (m *MemberStatus) isMixing() bool {
	return m.Live && m.State != MemberUnreachable && m.Condition == "" && !m.PortClosed
}

// IsHalted reports whether the last block is older than four and a half slots. Only a member gets blocks.
func (s *Status) IsHalted() bool {
	return s.Name != "" && !s.Removed && s.BlockAge > s.BlockInterval*haltHalfSlots/2
}

// assessHealth derives the totals, Ready and Problem from the other fields.
func (s *Status) assessHealth() {
	for _, member := range s.Members {
		if member.State != MemberUnreachable {
			s.ReachableStake += member.Stake
		}
		if member.State == MemberVoting || member.State == MemberDegraded {
			s.VotingStake += member.Stake
		}
		if member.State == MemberVoting {
			s.ReliableStake += member.Stake
		}
		layer := &s.Layers[member.Layer-1]
		layer.Members++
		if member.isMixing() {
			layer.Live++
		}
	}
	s.Problem = s.findProblem()
	s.Ready = s.Problem == ""
}

// findProblem returns why the validator is not ready, or "". The first cause that holds is the one to act on.
func (s *Status) findProblem() string {
	isUnchecked := s.Replica.Disk == protocol.DiskUnchecked.String()
	switch {
	case s.KeyErased:
		return "removed: its vote key is erased"
	case s.Removed || s.isRetired:
		return fmt.Sprintf("removed: not a member of roster epoch %d", s.LatestRosterEpoch)
	case s.Replica.Forked:
		return "halted: the chain has forked; keep every data directory, and see \"After a fork\" in the operator guide"
	case s.Upgrade != nil && s.Upgrade.Format > chain.CurrentFormat:
		return s.describeUpgrade()
	case s.LatestRosterEpoch > s.RosterEpoch && s.InLatestRoster:
		return fmt.Sprintf("catching up with roster epoch %d", s.LatestRosterEpoch)
	case s.Name == "":
		return "waiting to join: not a member of the roster at this height"
	case len(s.listNames(MemberUnreachable)) == len(s.Members)-1 && !s.isQuorum(s.ReachableStake):
		return "cut off: it reaches no other validator; if they run, check its link and firewall, " +
			"and that its address in the roster is its public one, which a provider's NAT can change"
	case 3*s.ReachableStake < s.TotalStake:
		return fmt.Sprintf("cut off or halted, no quorum: it reaches only stake %d of %d", s.ReachableStake,
			s.TotalStake)
	case !s.isQuorum(s.ReachableStake):
		return fmt.Sprintf("halted, no quorum: it reaches only stake %d of %d", s.ReachableStake, s.TotalStake)
	case s.Condition == peerwatch.Delayed.String():
		return "cut off: no other validator answers in time"
	case !s.Replica.CaughtUp:
		return "catching up"
	case s.Upgrade != nil && s.Upgrade.Format == chain.CurrentFormat:
		return fmt.Sprintf("upgrading to version %s: waiting for the restart block; if this lasts, see `mixledger restart show`", s.Upgrade.Version)
	case s.Format < chain.CurrentFormat:
		return fmt.Sprintf("waiting for the upgrade from format %d; see `mixledger restart`", s.Format)
	case s.Replica.DiskIsCopy:
		return "abstaining: its directory is a copy, and the validators that can confirm it hold less than a third of the stake; " +
			"start the others, or see `mixledger restart show`"
	case isUnchecked:
		return s.describeResumption()
	case s.Replica.Abstaining && s.IsHalted():
		return "abstaining while the chain is halted; if a third of the stake does so, see `mixledger restart`"
	case s.Replica.Abstaining:
		return "abstaining until it cannot contradict an earlier vote"
	case !s.isQuorum(s.VotingStake):
		return fmt.Sprintf("halted, no quorum: only stake %d of %d can vote", s.VotingStake, s.TotalStake)
	case s.Condition == peerwatch.Lagging.String():
		return "degraded: it saves blocks late; check its disk, CPU and downlink"
	case s.IsHalted():
		return fmt.Sprintf("halted: no block for %v", s.BlockAge.Round(time.Second))
	case !s.Serving:
		return "not mixing: it lacks network time or its published mix key"
	case s.Mix.IsRepeatingSlots:
		return "payments stall: network time has stepped back, and they resume once it has caught up or the mix keys rotate"
	case s.PhoneAccess.PortClosed:
		return "degraded: " + portClosedAdvice
	case s.Condition != "":
		return "degraded: it " + s.Condition + "; check its link and CPU"
	case s.Mix.IsLosingProbes:
		return "degraded: it loses mix packets on every path, so its phones leave; check its link"
	}
	if index := slices.IndexFunc(s.Layers[:], func(layer LayerStatus) bool { return layer.Live == 0 }); index >= 0 {
		return fmt.Sprintf("payments may stall: layer %d has no healthy mix", index+1)
	}
	if slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return member.Name == s.Name && !member.Live && !member.IsOnStandby }) {
		return "not mixing: the other validators have left it out of the live set"
	}
	return ""
}

// listMembers returns the state of each member of the roster after the last block, and this validator's own condition.
// A validator that is not a member has no links, so it knows nothing of the others.
func (n *Node) listMembers(
	directory *chain.Directory, self chain.ValidatorID, status *replica.Status,
) (members []MemberStatus, condition string) {
	if !directory.Roster.Has(self) {
		return nil, ""
	}
	reachable, verdict := n.watcher.GetReachable(), n.watcher.GetVerdict()
	reachable.Set(self)
	for id := range directory.Roster.Occupied().All() {
		member, state := &directory.Roster.Members[id], MemberVoting
		switch condition := verdict.Conditions[id]; {
		case !reachable.Has(id) || condition == peerwatch.Deaf:
			state = MemberUnreachable
		case !status.Voters.Has(id) && !status.VotingClaimants.Has(id):
			state = MemberAbstaining
		case condition != peerwatch.Healthy:
			state = MemberDegraded
		}
		members = append(members, MemberStatus{
			ID: id, Name: member.Name, Stake: member.Stake, Layer: member.Layer,
			State: state, Condition: verdict.Conditions[id].String(), Live: directory.Live.Has(id), IsOnStandby: verdict.Standby.Has(id),
		})
	}
	return members, verdict.Conditions[self].String()
}

// getCommitTime returns when the last block was saved. For a block that was read from the disk or from a peer, that
// is the start of its slot.
func (n *Node) getCommitTime(header chain.Header, lastVotedHeight uint64) time.Time {
	committedAt := *n.committedAt.Load()
	slotStart := n.clock.ToLocal(n.genesis.GetSlotStart(header.Slot))
	if header.Height == 0 || header.Height != lastVotedHeight && slotStart.Before(committedAt) {
		return slotStart
	}
	return committedAt
}
