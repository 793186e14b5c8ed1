package sim

import (
	"slices"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A wiped disk, or a restored one that a peer disproves, is not faulty: any number of them must leave the chain safe.
// Only a restored disk that its validator comes to trust counts against the third. Whether it does is known only
// afterwards, so a run ends without a verdict if that takes the faulty stake of some height to a third.

type backup struct {
	disk   *vfs.Memory
	height uint64
	// voteCount is the number of votes that the validator had sent, or -1 if disk already lacked some of them.
	voteCount       int
	forbiddenHeight uint64
}

// rollback is a restored backup that its validator has neither trusted nor found stale.
type rollback struct {
	backupHeight uint64
	// forgottenHeight is the highest height at which the validator had voted.
	forgottenHeight uint64
	// nonce is that of the running process's probe.
	nonce uint64
	// isWitnessed means that an honest peer has shown the running process a vote of a later height than the backup's.
	isWitnessed bool
}

func (n *node) takeBackup() backup {
	history := n.simulation.checker.histories[n.validator]
	taken := backup{n.disk.Clone(), n.durableHeight, len(history.votes), history.forbiddenHeight}
	if n.rollback != nil {
		taken.height, taken.voteCount = max(taken.height, n.rollback.backupHeight), -1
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
// Byzantine ones, the chain may rightly halt for good. Only a quorum-shift run goes that far.
func (sim *simulation) replaceDisk(target *node, disk *vfs.Memory) bool {
	wasRecovering := target.isRecovering()
	isStale := func(v *validator) bool {
		return v == target.validator || slices.ContainsFunc(sim.nodes, func(n *node) bool { return n.validator == v && n.isRecovering() })
	}
	if !sim.scenario.isWithinFaultBudget(isStale) {
		if !sim.scenario.hasQuorumShifts {
			return false
		}
		sim.mayHalt = true
	}
	if target.stop(true); !wasRecovering {
		target.replacedDisk = target.takeBackup()
	}
	target.disk, target.durableHeight, target.recoveryHeight, target.rollback = disk, 0, sim.checker.getHeight()+2, nil
	target.scheduleRestart()
	return true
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
		target.rollback = &rollback{backupHeight: restored.height, forgottenHeight: history.highestHeight}
		history.forbiddenHeight = 0
	}
	return true
}

// recordProbeReply notes a witness that the node must act on.
func (n *node) recordProbeReply(sender *node, reply *protocol.ProbeReply) {
	if r := n.rollback; r != nil && sender.adversary == nil && reply.Nonce == r.nonce && !n.hasDamagedDisk {
		r.isWitnessed = r.isWitnessed || reply.Witness != nil && reply.Witness.Vote.Height > r.backupHeight+1
	}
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
	case status.Disk == protocol.DiskTrusted.String():
		sim.countEvent("rollback: undetected")
		n.rollback, history.faultyHeight = nil, max(history.faultyHeight, r.forgottenHeight)
		for height := n.heightBeforeCall + 1; height <= r.forgottenHeight; height++ {
			roster := sim.checker.getSigningRoster(height)
			isFaulty := func(v *validator) bool { return v.behaviors != 0 || height <= sim.checker.histories[v].faultyHeight }
			if 3*sim.scenario.sumStake(roster, isFaulty) >= roster.TotalStake() {
				sim.writeTrace("%s trusts an old disk, and a third of stake is faulty at height %d", n.name, height)
				sim.countEvent("runs ended by a third of faulty stake")
				// A fork in the call that led here is outside the assumptions too.
				sim.result.Violation, sim.isFinished = nil, true
				return
			}
		}
	}
}
