package sim

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// A restart with stale validators is safe if no validator lies, or if the stale approvers and the faulty validators
// together hold less than a third. Operators approve within those assumptions. If an undetected rollback breaks them
// later, a fork is excused.

const (
	// operatorInterval is how often operators look at a halted chain in the liveness phase.
	operatorInterval = 20 * time.Second
	// approvedHeightCount is the number of heights for which an approval holds.
	approvedHeightCount = 3
)

// scheduleApprovals has a random share of the operators approve, whether or not the chain needs it.
func (sim *simulation) scheduleApprovals(duration time.Duration) {
	share := pickElement(sim.random, 0, 0, 0.3, 0.7, 1)
	for _, n := range sim.nodes {
		if sim.random.Float64() < share {
			sim.scheduleAfter(sim.drawScaledDuration(duration), func() { sim.approveRestart(n) })
		}
	}
}

// recoverHaltedChain follows the operator guide: all approve if the validators that say they can vote are no quorum.
func (sim *simulation) recoverHaltedChain() {
	members, roster := sim.listHonestMembers(), sim.checker.getRoster()
	votingStake := sim.scenario.sumStake(roster, func(v *validator) bool {
		return slices.ContainsFunc(members, func(n *node) bool {
			return n.validator == v && n.replica != nil && !n.replica.GetStatus().Abstaining
		})
	})
	// Outside stalled runs, the only halt that needs operators is that of unchecked disks that an adversary does not answer.
	hasAdversary := sim.scenario.sumStake(sim.findLatestHonestRoster(), func(v *validator) bool { return v.behaviors != 0 }) > 0
	sim.hasOperators = sim.hasOperators || sim.scenario.hasStalls || hasAdversary && slices.ContainsFunc(members, (*node).isUnchecked)
	if sim.hasOperators && sim.now-max(sim.checker.lastBlockTime, sim.healedAt) >= operatorInterval && 3*votingStake <= 2*roster.TotalStake() {
		sim.mayHalt = sim.mayHalt || sim.scenario.hasStalls
		sim.approveEverywhere(members)
	}
}

// findLatestHonestRoster returns the roster after the highest block that an honest node holds. It precedes the checker's
// roster if only adversaries hold a roster change, and unchecked disks then still need the replies of removed members.
func (sim *simulation) findLatestHonestRoster() *chain.Roster {
	var height uint64
	for _, n := range sim.nodes {
		if n.adversary == nil {
			height = max(height, n.getHeight())
		}
	}
	return sim.checker.getSigningRoster(height + 1)
}

func (n *node) isStale() bool {
	return n.replica != nil && n.replica.GetStatus().Disk == protocol.DiskStale.String()
}

func (n *node) isUnchecked() bool {
	return n.replica != nil && n.replica.GetStatus().Disk == protocol.DiskUnchecked.String()
}

func (s *scenario) hasLiars() bool {
	return slices.ContainsFunc(s.validators, func(v *validator) bool { return v.behaviors&^truthfulBehaviors != 0 })
}

// admitApproval reports whether the operator of n may approve, and records a stale approver.
func (sim *simulation) admitApproval(n *node) bool {
	sim.mayHalt = sim.mayHalt || sim.scenario.hasStalls
	if r := n.rollback; r != nil && n.replica.GetStatus().CaughtUp {
		r.hasApproved, sim.hasUndetectedRollback = true, true
		// It may contradict its lost votes. No stale validator follows it while it is unchecked.
		history := sim.checker.histories[n.validator]
		history.faultyHeight = max(history.faultyHeight, r.forgottenHeight)
		sim.checkFaultyStake(n.getHeight() + 1)
	}
	if !n.isStale() || n.adversary != nil {
		return true
	}
	isApprover := func(v *validator) bool {
		return v == n.validator || sim.checker.histories[v].staleApprovalHeight > sim.checker.getHeight()
	}
	if sim.scenario.hasLiars() && !sim.scenario.isWithinFaultBudget(isApprover) {
		return false
	}
	history := sim.checker.histories[n.validator]
	history.staleApprovalHeight = max(history.staleApprovalHeight, history.highestHeight,
		n.getHeight()+approvedHeightCount)
	sim.checkFaultyStake(n.getHeight() + 1)
	return !sim.isFinished
}

// isRecoverable reports whether operators can end any halt: honest intact disks hold a third of each roster, and the
// stale validators may approve.
func (sim *simulation) isRecoverable() bool {
	if !sim.scenario.hasStalls || sim.exceedsFaultBudget || sim.scenario.hasLiars() && !sim.scenario.isWithinFaultBudget(sim.hasRecoveringNode) {
		return false
	}
	isHonestAndIntact := func(v *validator) bool { return v.behaviors == 0 && !sim.hasRecoveringNode(v) }
	for _, roster := range sim.scenario.rosters {
		if 3*sim.scenario.sumStake(roster, isHonestAndIntact) < roster.TotalStake() {
			return false
		}
	}
	return true
}
