package sim

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/suspension"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	maxFaultDuration = 60 * time.Second
	backupInterval   = 7 * time.Second
	// roundPartitionPeriod redraws the partitions of a round, so that a stalled round eventually proceeds.
	roundPartitionPeriod = 6 * time.Second
)

// faultKind injects one fault at target and reports whether it was applicable.
type faultKind struct {
	name   string
	inject func(sim *simulation, target *node) bool
}

var (
	faultCrash         = faultKind{"crash", (*simulation).crashNode}
	faultWipeDisk      = faultKind{"wipe the disk", (*simulation).wipeDisk}
	faultReturnDisk    = faultKind{"return a replaced disk", (*simulation).returnDisk}
	faultRestoreBackup = faultKind{"restore a backup", (*simulation).restoreBackup}
)

var faultKinds = []faultKind{
	faultCrash,
	{"crash at a disk operation", (*simulation).crashAtDiskOperation},
	{"power loss on all nodes", (*simulation).crashAllNodes},
	{"pause", (*simulation).pauseNode},
	{"clock jump", (*simulation).jumpClock},
	faultWipeDisk,
	faultRestoreBackup,
	{"flip a bit", (*simulation).flipBit},
	{"full disk", (*simulation).fillDisk},
	{"failed fsync", (*simulation).failSync},
	{"partition", (*simulation).partitionNodes},
	{"isolate", (*simulation).isolateNode},
	{"partition by round", (*simulation).partitionRounds},
	{"degrade links", (*simulation).degradeLinks},
}

// scheduleFaults injects each fault at a random time, or at the target's first
// vote or commit after that time, since those moments are too short to hit by chance.
func (sim *simulation) scheduleFaults() {
	for range sim.scenario.faultCount {
		kind, target := pickElement(sim.random, sim.scenario.faults...), sim.pickNode()
		inject := func() { sim.injectFault(kind, target) }
		sim.scheduleAfter(sim.drawDuration(sim.scenario.faultDuration), pickElement(sim.random,
			inject, func() { target.afterVote = inject }, func() { target.afterVote = inject }, func() { target.afterCommit = inject }))
	}
	if sim.scenario.hasLongHalt {
		sim.scheduleAfter(sim.drawDuration(maxFaultDuration), func() {
			sim.countEvent("fault: long halt")
			sim.network.addFilter(sim.scenario.faultDuration, func(from, to *node, _ protocol.Message) bool { return from.index%3 != to.index%3 })
		})
	}
	if sim.scenario.hasStalls {
		sim.scheduleAfter(sim.drawScaledDuration(maxEpisodeDuration), sim.startEpisode)
	}
	if sim.scenario.hasQuorumShifts {
		sim.scheduleAfter(sim.drawScaledDuration(shiftTimeout), sim.shiftQuorum)
		sim.scheduleEvery(time.Second, sim.revealBlock)
	}
	if slices.ContainsFunc(slices.Concat(sim.scenario.faults, sim.scenario.stateLosses), func(kind faultKind) bool { return kind.name == faultRestoreBackup.name }) {
		sim.scheduleEvery(backupInterval, sim.takeBackups)
	}
	if slices.ContainsFunc(sim.scenario.validators, func(v *validator) bool { return v.behaviors&behaviorTwin != 0 }) {
		sim.network.addFilter(sim.scenario.faultDuration, sim.createRoundFilter())
	}
}

func (sim *simulation) injectFault(kind faultKind, target *node) {
	if sim.healedAt == 0 && kind.inject(sim, target) {
		sim.writeTrace("fault: %s at %s", kind.name, target.name)
		sim.countEvent("fault: " + kind.name)
	}
}

// triggerFault runs the fault that waits in trigger, after the current replica call has returned.
func (sim *simulation) triggerFault(trigger *func()) {
	if *trigger != nil && sim.random.IntN(3) > 0 {
		sim.scheduleAfter(pickElement(sim.random, 0, sim.drawDuration(sim.scenario.maxLatency)), *trigger)
		*trigger = nil
	}
}

func (sim *simulation) drawFaultDuration() time.Duration {
	return sim.drawDuration(maxFaultDuration >> sim.random.IntN(4))
}

func (sim *simulation) crashNode(target *node) bool {
	target.stop(sim.random.IntN(4) > 0)
	target.scheduleRelaunch()
	return true
}

func (sim *simulation) crashAtDiskOperation(target *node) bool {
	if sim.random.IntN(2) == 0 {
		sim.crashNode(target) // The operation is then part of the recovery.
	}
	target.disk.HaltAfter(sim.random.IntN(40))
	return true
}

func (sim *simulation) crashAllNodes(*node) bool {
	for _, n := range sim.nodes {
		n.stop(true)
		n.scheduleRelaunch()
	}
	return true
}

func (sim *simulation) pauseNode(target *node) bool {
	target.pausedUntil = max(target.pausedUntil, min(sim.now+sim.drawFaultDuration(), sim.scenario.faultDuration))
	if remaining := target.pausedUntil - sim.now; remaining >= suspension.MinDuration {
		target.resumeTime = target.getLocalTime().Add(remaining)
	}
	return true
}

func (sim *simulation) jumpClock(target *node) bool {
	limit := pickElement(sim.random, 2*time.Second, time.Minute, 72*time.Hour)
	clockError := sim.drawDuration(2*limit) - limit
	if sim.checker.getHeight() == 0 {
		clockError = clockError.Abs() // The first height rightly waits for the genesis time.
	}
	for _, n := range pickElement(sim.random, []*node{target}, sim.nodes) {
		n.setClockError(clockError)
	}
	return true
}

// flipBit damages one disk per run, so that peers always hold an intact copy.
func (sim *simulation) flipBit(target *node) bool {
	names, _ := target.disk.ListFiles()
	if len(names) == 0 || slices.ContainsFunc(sim.nodes, func(n *node) bool { return n.hasDamagedDisk }) {
		return false
	}
	name := pickElement(sim.random, names...)
	data, _ := vfs.ReadFile(target.disk, name)
	// Most of a small file is padding or unused index entries, so pick among the non-zero bytes.
	var offsets []int
	for offset, value := range data {
		if value != 0 {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return false
	}
	target.hasDamagedDisk = target.disk.FlipBit(name, uint64(8*pickElement(sim.random, offsets...)+sim.random.IntN(8)))
	sim.writeTrace("flipped a bit in %s", name)
	return sim.random.IntN(2) == 0 || sim.crashNode(target)
}

func (sim *simulation) fillDisk(target *node) bool {
	disk := target.disk
	disk.SetCapacity(disk.GetUsedBytes() + 1 + sim.random.Int64N(2000))
	sim.scheduleAfter(sim.drawFaultDuration(), func() { disk.SetCapacity(0) })
	return true
}

func (sim *simulation) failSync(target *node) bool {
	target.disk.FailNextSync()
	return true
}

func (sim *simulation) partitionNodes(*node) bool {
	sides, isOneWay := sim.random.Uint64(), sim.random.IntN(3) == 0
	sim.network.addFilter(sim.drawFaultDuration(), func(from, to *node, _ protocol.Message) bool {
		fromSide, toSide := sides>>from.index&1, sides>>to.index&1
		return fromSide > toSide || fromSide < toSide && !isOneWay
	})
	return true
}

func (sim *simulation) isolateNode(target *node) bool {
	sim.network.addFilter(sim.drawFaultDuration(), func(from, to *node, _ protocol.Message) bool { return (from == target) != (to == target) })
	return true
}

func (sim *simulation) partitionRounds(*node) bool {
	sim.network.addFilter(sim.drawDuration(maxFaultDuration), sim.createRoundFilter())
	return true
}

// createRoundFilter returns the schedule of Twins (arXiv 2004.10617), refined
// to steps: each step of each round has its own random two-way partition.
func (sim *simulation) createRoundFilter() linkFilter {
	salt := sim.random.Uint64()
	return func(from, to *node, message protocol.Message) bool {
		positioned, isPositioned := message.(protocol.RoundMessage)
		if !isPositioned {
			return false
		}
		var step uint64
		switch message := message.(type) {
		case *protocol.Vote:
			step = uint64(message.Vote.Type)
		case *protocol.Certificate:
			step = uint64(message.Vote.Type)
		case *protocol.Status:
			step = uint64(message.Step)
		}
		position := positioned.GetPosition()
		sides := mixIntegers(salt, position.Height, uint64(position.Round), step, uint64(sim.now/roundPartitionPeriod))
		if sides>>63 == 1 {
			sides &= sides >> 32 // An uneven partition more often leaves one side with a quorum.
		}
		return sides>>from.index&1 != sides>>to.index&1
	}
}

func (sim *simulation) degradeLinks(*node) bool {
	sim.network.lossRate, sim.network.maxExtraDelay = sim.random.Float64()*0.6, pickElement[time.Duration](sim.random, 1, 4, 15)*time.Second
	sim.scheduleAfter(sim.drawFaultDuration(), func() { sim.network.lossRate, sim.network.maxExtraDelay = 0, 0 })
	return true
}
