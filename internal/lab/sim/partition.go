package sim

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Safety rests on the validators that two quorums share, so a fork needs a series of faults that independent draws
// almost never give: one quorum decides, its members forget, and another quorum forms without news of the first.
// A quorum-shift run therefore repeats one step. It draws a new minimal quorum, partitions the rest from it, and
// gives each member of the previous quorum a random loss of state.

// shiftTimeout allows a quorum several rounds for a block.
const shiftTimeout = 25 * time.Second

// messageClasses is a set of the classes that classifyMessage returns.
type messageClasses uint8

const (
	classProbe messageClasses = 1 << iota
	classSync
	classStatus
	classVote
	classBlock
	classHeartbeat
)

func classifyMessage(message protocol.Message) messageClasses {
	switch message.(type) {
	case nil:
		return classHeartbeat
	case *protocol.Probe, *protocol.ProbeReply:
		return classProbe
	case *protocol.ChunkRequest, *protocol.Chunk:
		return classSync
	case *protocol.Status:
		return classStatus
	case *protocol.Vote, *protocol.Certificate:
		return classVote
	}
	return classBlock
}

// quorumPartition separates a quorum from the other nodes. Unlike a linkFilter it also drops messages in flight.
type quorumPartition struct {
	quorum map[*node]bool
	// passing holds the classes that still cross between the two sides, by the sum of the nodes' bits.
	passing map[uint64]messageClasses
}

func (p *quorumPartition) isBlocked(from, to *node, message protocol.Message) bool {
	return p != nil && p.quorum[from] != p.quorum[to] && p.passing[1<<from.index|1<<to.index]&classifyMessage(message) == 0
}

// drawPartition returns a partition with a minimal quorum of the latest roster, or of the one before the last shift.
func (sim *simulation) drawPartition() *quorumPartition {
	p := &quorumPartition{quorum: make(map[*node]bool), passing: make(map[uint64]messageClasses)}
	roster := pickElement(sim.random, sim.checker.getRoster(), sim.checker.blocks[sim.shiftHeight].directory.Roster)
	isCounted := func(v *validator) bool {
		return v.behaviors&behaviorEcho != 0 || slices.ContainsFunc(sim.nodes, func(n *node) bool { return n.validator == v && p.quorum[n] })
	}
	isWhole := sim.random.IntN(8) == 0
	for _, index := range sim.random.Perm(len(sim.nodes)) {
		n := sim.nodes[index]
		switch _, isMember := roster.FindVoteKey(n.validator.member.VoteKey); {
		case n.adversary != nil:
			p.quorum[n] = sim.random.IntN(2) == 0 && (n.adversary.hasBehavior(behaviorIgnoreLocks) || !n.adversary.hasBehavior(behaviorEcho))
		case !isMember:
			// The latest roster may add the node, and an earlier one has not heard of it.
			p.quorum[n] = isWhole || roster.Epoch == sim.checker.getRoster().Epoch && sim.random.IntN(8) > 0
		default:
			p.quorum[n] = isWhole || 3*sim.scenario.sumStake(roster, isCounted) <= 2*roster.TotalStake()
		}
	}
	drawClasses := func() messageClasses {
		return pickElement(sim.random, 0, 0, classProbe, classProbe, messageClasses(sim.random.Uint32()&sim.random.Uint32()))
	}
	common, isUniform := drawClasses(), sim.random.IntN(4) == 0
	for first := range sim.nodes {
		for second := range first {
			if p.passing[1<<first|1<<second] = common; !isUniform {
				p.passing[1<<first|1<<second] = drawClasses()
			}
		}
	}
	return p
}

// shiftQuorum performs one step and schedules the next. After a step without a new block it ends the partition and
// returns the replaced disks, so that a halt does not waste the rest of the run.
func (sim *simulation) shiftQuorum() {
	if sim.healedAt != 0 {
		return
	}
	previous, isHalted := sim.network.partition, sim.checker.getHeight() == sim.shiftHeight
	sim.network.partition = sim.drawPartition()
	sim.shiftHeight, sim.revealedHeight = sim.checker.getHeight(), sim.checker.getHeight()
	for _, n := range sim.nodes {
		if n.adversary == nil && sim.network.partition.quorum[n] && n.isMember() {
			sim.revealedHeight = min(sim.revealedHeight, n.getHeight())
		}
	}
	if previous != nil && isHalted {
		sim.network.partition = nil
		for _, n := range sim.nodes {
			sim.injectFault(faultReturnDisk, n)
		}
		sim.scheduleShift(1)
		return
	}
	sim.countEvent("fault: quorum shift")
	for _, n := range sim.nodes {
		sim.writeTrace("quorum shift: %s is in the quorum: %v", n.name, sim.network.partition.quorum[n])
		if previous != nil && previous.quorum[n] && len(sim.scenario.stateLosses) > 0 {
			sim.injectFault(pickElement(sim.random, sim.scenario.stateLosses...), n)
		}
	}
	sim.scheduleShift(1 + sim.random.Uint64N(4))
}

// scheduleShift waits for the first commit of the height blockCount ahead, or for a timeout without any new block.
func (sim *simulation) scheduleShift(blockCount uint64) {
	isDone, height := false, sim.checker.getHeight()
	sim.afterNewBlock = func() {
		if isDone {
			return
		}
		if isDone = true; blockCount > 1 && sim.checker.getHeight() > height {
			sim.scheduleShift(blockCount - 1)
		} else {
			sim.scheduleAfter(pickElement(sim.random, 0, 0, sim.drawScaledDuration(shiftTimeout)), sim.shiftQuorum)
		}
	}
	sim.scheduleAfter(shiftTimeout, sim.afterNewBlock)
}
