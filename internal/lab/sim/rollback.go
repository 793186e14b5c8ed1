package sim

import (
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A wiped disk, or a restored one that a peer disproves, is not faulty: any number of them must leave the chain safe.
// Only a restored disk that its validator comes to trust counts against the third. Whether it does is known only
// afterwards, so conflicting votes are excused once that takes the faulty stake of some height to a third.

type backup struct {
	disk *vfs.Memory
	// voteCount is the number of votes that the validator had sent, or -1 if disk already lacked some of them.
	voteCount       int
	forbiddenHeight uint64
}

// rollback is a restored backup that its validator has neither trusted nor found stale.
type rollback struct {
	// restored is the signing state in the backup.
	restored signer.Record
	// forgottenHeight is the highest height at which the validator had voted.
	forgottenHeight uint64
	// nonce is that of the running process's probe.
	nonce uint64
	// isWitnessed means that an honest peer that holds a lost vote has answered the running process.
	isWitnessed bool
	// hasApproved means that the signing state may have advanced in a restart, and then covers the witnesses.
	hasApproved bool
	// savedHeight is the chain's height at the restore. durableHeights and processes describe each node then.
	savedHeight    uint64
	durableHeights []uint64
	processes      []*replica.Replica
}

func (n *node) takeBackup() backup {
	history := n.simulation.checker.histories[n.validator]
	taken := backup{n.disk.Clone(), len(history.votes), history.forbiddenHeight}
	if n.rollback != nil {
		taken.voteCount = -1
	}
	return taken
}

func (sim *simulation) takeBackups() {
	for _, n := range sim.nodes {
		if sim.healedAt == 0 && (len(n.backups) == 0 || sim.random.IntN(2) == 0) {
			n.backups = append(n.backups, n.takeBackup())
		}
	}
}

// replaceDisk swaps in disk. If validators with stale disks would then hold a third of stake, together with the
// Byzantine ones, the chain may rightly halt for good. Only quorum shifts, stalls and incidents go that far.
func (sim *simulation) replaceDisk(target *node, disk *vfs.Memory) bool {
	wasRecovering, history := target.isRecovering(), sim.checker.histories[target.validator]
	isStale := func(v *validator) bool {
		return v == target.validator || sim.hasRecoveringNode(v)
	}
	if !sim.scenario.isWithinFaultBudget(isStale) {
		if !sim.scenario.hasQuorumShifts && !sim.scenario.hasStalls && (sim.scenario.incident == incidentNone || sim.scenario.incident == incidentTurnover) {
			return false
		}
		sim.mayHalt = true
	}
	history.forgottenHeight = history.highestHeight
	target.stop(true)
	if !wasRecovering {
		target.replacedDisk = target.takeBackup()
	}
	previous := target.disk
	target.disk, target.durableHeight, target.recoveryHeight, target.rollback = disk, 0, sim.checker.getHeight()+2, nil
	target.hasReplacedDisk = true
	target.scheduleRelaunch()
	sim.stopAdversaries(2)
	sim.checkLossTolerance(previous)
	return true
}

// hasRecoveringNode reports whether isRecovering holds for a node of v.
func (sim *simulation) hasRecoveringNode(v *validator) bool {
	return slices.ContainsFunc(sim.nodes, func(n *node) bool { return n.validator == v && n.isRecovering() })
}

// isRecovering reports whether the node may still be unable to vote because its disk was replaced.
func (n *node) isRecovering() bool {
	if n.recoveryHeight > 0 && n.replica != nil && n.getHeight() >= n.recoveryHeight && !n.replica.GetStatus().Abstaining {
		n.recoveryHeight = 0
	}
	return n.recoveryHeight > 0
}

func (sim *simulation) wipeDisk(target *node) bool {
	if !sim.replaceDisk(target, vfs.NewMemory()) {
		return false
	}
	history := sim.checker.histories[target.validator]
	history.forbiddenHeight = history.highestHeight
	return true
}

func (sim *simulation) restoreBackup(target *node) bool {
	// Half of the backups are among the last four.
	backups := pickElement(sim.random, target.backups, target.backups[max(0, len(target.backups)-4):])
	return len(backups) > 0 && sim.installBackup(target, pickElement(sim.random, backups...))
}

func (sim *simulation) returnDisk(target *node) bool {
	return target.isRecovering() && sim.installBackup(target, target.replacedDisk)
}

func (sim *simulation) installBackup(target *node, restored backup) bool {
	if !sim.replaceDisk(target, restored.disk.Clone()) {
		return false
	}
	history := sim.checker.histories[target.validator]
	if history.forbiddenHeight = restored.forbiddenHeight; target.adversary == nil && restored.voteCount != len(history.votes) {
		target.rollback = &rollback{restored: target.readSigningState(), forgottenHeight: history.highestHeight, savedHeight: sim.checker.getHeight()}
		for _, n := range sim.nodes {
			target.rollback.durableHeights = append(target.rollback.durableHeights, n.durableHeight)
			target.rollback.processes = append(target.rollback.processes, n.replica)
		}
		history.forbiddenHeight = 0
	}
	return true
}

// readSigningState returns the record on the disk, or one that covers everything if there is none to read.
func (n *node) readSigningState() signer.Record {
	opened, err := signer.Open(signer.Config{ChainID: n.simulation.genesis.ID(), Key: n.validator.signer,
		FS: n.disk.Clone()})
	if err != nil {
		return signer.Record{Height: math.MaxUint64}
	}
	return opened.GetRecord()
}

func (n *node) recordReceivedVotes(sender *node, message protocol.Message) {
	var votes []*protocol.Vote
	switch message := message.(type) {
	case *protocol.Vote:
		votes = []*protocol.Vote{message}
	case *protocol.Status:
		votes = message.Votes
	}
	for _, vote := range votes {
		if received := n.receivedVotes[sender.validator]; !slices.Contains(received[max(0, len(received)-2):], vote.Vote) {
			n.receivedVotes[sender.validator] = append(received, vote.Vote)
		}
	}
}

// listReceivedVotes returns the votes of member id that the process must have kept a witness of.
func (n *node) listReceivedVotes(id chain.ValidatorID) []chain.Vote {
	roster := n.commit.Directory.Roster
	if !roster.Has(id) || n.replica.GetStatus().Drops["ignored sender"] > 0 {
		return nil
	}
	return n.receivedVotes[n.simulation.scenario.getValidator(roster.Members[id].VoteKey)]
}

// recordProbeReply notes a reply that the node must act on. It does not rely on the peer to include its witness.
func (n *node) recordProbeReply(sender *node, reply *protocol.ProbeReply, witnessedVotes []chain.Vote) {
	r := n.rollback
	if r == nil || r.hasApproved || sender.adversary != nil || reply.Nonce != r.nonce || n.hasDamagedDisk {
		return
	}
	isLost := func(vote chain.Vote) bool { return !r.restored.Includes(vote) }
	r.isWitnessed = r.isWitnessed || reply.Witness != nil && isLost(reply.Witness.Vote) ||
		slices.ContainsFunc(witnessedVotes, isLost)
}

// classifyRollback ends the node's rollback if its replica has decided about the disk. isDurable is false after a disk error.
func (n *node) classifyRollback(isDurable bool) {
	sim, r := n.simulation, n.rollback
	status, history := n.replica.GetStatus(), sim.checker.histories[n.validator]
	switch {
	case r.isWitnessed || status.Disk == protocol.DiskStale.String() || status.Events["stale disk"] > 0:
		if !isDurable {
			return
		}
		sim.countEvent("rollback: detected")
		n.rollback, history.forbiddenHeight = nil, r.forgottenHeight
	case status.Disk == protocol.DiskTrusted.String() || (sim.scenario.hasStalls || sim.hasOperators) &&
		status.Disk == protocol.DiskIntact.String():
		if n.checkTrustedRollback(); sim.result.Violation != nil && sim.result.Violation.Kind == ViolationRollback {
			return
		}
		sim.countEvent("rollback: undetected")
		sim.hasUndetectedRollback = true
		n.rollback, history.faultyHeight = nil, max(history.faultyHeight, r.forgottenHeight)
		history.liedHeight = max(history.liedHeight, r.forgottenHeight)
		sim.checkFaultyStake(n.heightBeforeCall + 1)
	}
}

// checkFaultyStake counts stale approvers as faulty if any validator lies at firstHeight or above, and records whether
// a third of stake is then faulty at one of those heights.
func (sim *simulation) checkFaultyStake(firstHeight uint64) {
	histories := sim.checker.histories
	hasLiar := sim.scenario.hasLiars() ||
		slices.ContainsFunc(sim.scenario.validators, func(v *validator) bool {
			return histories[v].liedHeight >= firstHeight
		})
	for _, history := range histories {
		if hasLiar {
			history.faultyHeight = max(history.faultyHeight, history.staleApprovalHeight)
		}
	}
	for height := firstHeight; height <= sim.checker.getHeight()+approvedHeightCount; height++ {
		rosters := sim.scenario.rosters[sim.checker.getLatestBlock().changeCount:]
		if height <= sim.checker.getHeight()+1 {
			rosters = []*chain.Roster{sim.checker.getSigningRoster(height)}
		}
		isFaulty := func(v *validator) bool { return v.behaviors != 0 || height <= histories[v].faultyHeight }
		for _, roster := range rosters {
			if 3*sim.scenario.sumStake(roster, isFaulty) >= roster.TotalStake() {
				sim.writeTrace("a third of stake is faulty at height %d", height)
				sim.exceedsFaultBudget, sim.mayHalt = true, true
				return
			}
		}
	}
}

// excuseViolation clears a violation that a third of faulty stake can cause. All other checks hold beyond the budget too.
func (sim *simulation) excuseViolation() {
	if !sim.exceedsFaultBudget {
		return
	}
	sim.countEvent("runs with a third of faulty stake")
	excused := []ViolationKind{ViolationFork, ViolationDoubleSign, ViolationLock, ViolationStaleVote}
	if violation := sim.result.Violation; violation != nil && slices.Contains(excused, violation.Kind) {
		sim.countEvent("runs with a third of faulty stake: " + string(violation.Kind))
		sim.result.Violation = nil
	}
}
