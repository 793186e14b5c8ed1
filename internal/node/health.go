package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// haltHalfSlots is the number of half slots without a block after which the chain counts as halted.
const haltHalfSlots = 9

// MemberState is what a validator knows of a member, itself included.
type MemberState string

// The member states.
const (
	MemberVoting      MemberState = "voting"
	MemberAbstaining  MemberState = "abstaining" // it runs, but is catching up or has lost its signing state
	MemberUnreachable MemberState = "unreachable"
)

// MemberStatus describes one member of the roster.
type MemberStatus struct {
	ID    chain.ValidatorID `json:"id"`
	Name  string            `json:"name"`
	Stake uint64            `json:"stake"`
	State MemberState       `json:"state"`
	Live  bool              `json:"live"` // in the certified directory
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
	return float64(s.VotingStake)/float64(s.TotalStake) - 2.0/3
}

// CountToleratedFailures returns how many more validators may fail, whichever they are, or -1 without a quorum.
func (s *Status) CountToleratedFailures() int {
	members := slices.SortedFunc(slices.Values(s.Members), func(a, b MemberStatus) int { return cmp.Compare(b.Stake, a.Stake) })
	count, stake := -1, s.VotingStake
	for _, member := range members {
		if member.State == MemberVoting && s.isQuorum(stake) {
			count, stake = count+1, stake-member.Stake
		}
	}
	return count
}

// MayStop reports whether the other validators hold a quorum without this one.
func (s *Status) MayStop() bool {
	stake := s.VotingStake
	for _, member := range s.Members {
		if member.Name == s.Name && member.State == MemberVoting {
			stake -= member.Stake
		}
	}
	return s.isQuorum(stake)
}

// IsHalted reports whether the last block is older than four and a half slots.
func (s *Status) IsHalted() bool { return s.BlockAge > s.BlockInterval*haltHalfSlots/2 }

// assessHealth derives the stake totals, Ready and Problem from the other fields.
func (s *Status) assessHealth() {
	for _, member := range s.Members {
		if member.State != MemberUnreachable {
			s.ReachableStake += member.Stake
		}
		if member.State == MemberVoting {
			s.VotingStake += member.Stake
		}
	}
	s.Problem = s.findProblem()
	s.Ready = s.Problem == ""
}

// findProblem returns why the validator is not ready, or "". The first cause that holds is the one to act on.
func (s *Status) findProblem() string {
	switch {
	case s.Name == "":
		return "not a member of the roster at this height"
	case len(s.listNames(MemberUnreachable)) == len(s.Members)-1 && !s.isQuorum(s.ReachableStake):
		return "cut off: it reaches no other validator"
	case !s.isQuorum(s.ReachableStake):
		return fmt.Sprintf("no quorum: it reaches only stake %d of %d", s.ReachableStake, s.TotalStake)
	case !s.Replica.CaughtUp:
		return "catching up"
	case s.Format < chain.CurrentFormat:
		return fmt.Sprintf("waiting for the upgrade from format %d; see `mixledger restart`", s.Format)
	case s.Replica.Abstaining && s.IsHalted():
		return "abstaining while the chain is halted; if a third of the stake does so, see `mixledger restart`"
	case s.Replica.Abstaining:
		return "abstaining until it cannot contradict an earlier vote"
	case !s.isQuorum(s.VotingStake):
		return fmt.Sprintf("no quorum: only stake %d of %d can vote", s.VotingStake, s.TotalStake)
	case s.IsHalted():
		return fmt.Sprintf("halted: no block for %v", s.BlockAge.Round(time.Second))
	case !s.Serving:
		return "not mixing: it lacks network time or its published mix key"
	}
	return ""
}

// listMembers returns the state of each member of the roster after the last block.
func (n *Node) listMembers(directory *chain.Directory, self chain.ValidatorID, voters chain.Bitmap) (members []MemberStatus) {
	reachable := n.watcher.GetReachable()
	for id := range directory.Roster.Occupied().All() {
		member, state := &directory.Roster.Members[id], MemberUnreachable
		if id == self || reachable.Has(id) {
			if state = MemberAbstaining; voters.Has(id) {
				state = MemberVoting
			}
		}
		members = append(members, MemberStatus{id, member.Name, member.Stake, state, directory.Live.Has(id)})
	}
	return members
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
