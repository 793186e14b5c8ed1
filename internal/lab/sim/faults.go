package sim

import (
	"slices"
	"time"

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
	inject func(w *world, target *node) bool
}

var faultRestoreBackup = faultKind{"restore a backup", (*world).restoreBackup}

var faultKinds = []faultKind{
	{"crash", (*world).crashNode},
	{"crash at a disk operation", (*world).crashAtDiskOperation},
	{"power loss on all nodes", (*world).crashAllNodes},
	{"pause", (*world).pauseNode},
	{"clock jump", (*world).jumpClock},
	{"wipe the disk", (*world).wipeDisk},
	faultRestoreBackup,
	{"flip a bit", (*world).flipBit},
	{"full disk", (*world).fillDisk},
	{"failed fsync", (*world).failSync},
	{"partition", (*world).partitionNodes},
	{"isolate", (*world).isolateNode},
	{"partition by round", (*world).partitionRounds},
	{"degrade links", (*world).degradeLinks},
}

// scheduleFaults injects each fault at a random time, or at the target's first
// vote or commit after that time, since those moments are too short to hit by chance.
func (w *world) scheduleFaults() {
	for range w.scenario.faultCount {
		kind, target := pickElement(w.random, w.scenario.faults...), w.pickNode()
		inject := func() {
			if w.healedAt == 0 && kind.inject(w, target) {
				w.writeTrace("fault: %s at %s", kind.name, target.name)
				w.countEvent("fault: " + kind.name)
			}
		}
		w.scheduleAfter(w.drawDuration(w.scenario.faultDuration), pickElement(w.random,
			inject, func() { target.afterVote = inject }, func() { target.afterVote = inject }, func() { target.afterCommit = inject }))
	}
	if w.scenario.hasLongHalt {
		w.scheduleAfter(w.drawDuration(maxFaultDuration), func() {
			w.countEvent("fault: long halt")
			w.network.addFilter(w.scenario.faultDuration, func(from, to *node, _ protocol.Message) bool { return from.index%3 != to.index%3 })
		})
	}
	if slices.ContainsFunc(w.scenario.faults, func(kind faultKind) bool { return kind.name == faultRestoreBackup.name }) {
		w.scheduleEvery(backupInterval, w.takeBackups)
	}
	if slices.ContainsFunc(w.scenario.validators, func(v *validator) bool { return v.behaviors&behaviorTwin != 0 }) {
		w.network.addFilter(w.scenario.faultDuration, w.createRoundFilter())
	}
}

// triggerFault runs the fault that waits in trigger, after the current replica call has returned.
func (w *world) triggerFault(trigger *func()) {
	if *trigger != nil && w.random.IntN(3) > 0 {
		w.scheduleAfter(pickElement(w.random, 0, w.drawDuration(w.scenario.maxLatency)), *trigger)
		*trigger = nil
	}
}

func (w *world) drawFaultDuration() time.Duration {
	return w.drawDuration(maxFaultDuration >> w.random.IntN(4))
}

func (w *world) crashNode(target *node) bool {
	target.stop(w.random.IntN(4) > 0)
	target.scheduleRestart()
	return true
}

func (w *world) crashAtDiskOperation(target *node) bool {
	if w.random.IntN(2) == 0 {
		w.crashNode(target) // The operation is then part of the recovery.
	}
	target.disk.HaltAfter(w.random.IntN(40))
	return true
}

func (w *world) crashAllNodes(*node) bool {
	for _, n := range w.nodes {
		n.stop(true)
		n.scheduleRestart()
	}
	return true
}

func (w *world) pauseNode(target *node) bool {
	target.pausedUntil = max(target.pausedUntil, min(w.now+w.drawFaultDuration(), w.scenario.faultDuration))
	return true
}

func (w *world) jumpClock(target *node) bool {
	limit := pickElement(w.random, 2*time.Second, time.Minute, 72*time.Hour)
	clockError := w.drawDuration(2*limit) - limit
	if w.checker.getHeight() == 0 {
		clockError = clockError.Abs() // The first height rightly waits for the genesis time.
	}
	for _, n := range pickElement(w.random, []*node{target}, w.nodes) {
		n.setClockError(clockError)
	}
	return true
}

func (w *world) takeBackups() {
	for _, n := range w.nodes {
		if w.healedAt == 0 && (len(n.backups) == 0 || w.random.IntN(2) == 0) {
			n.backups = append(n.backups, backup{n.disk.Clone(), n.getHeight()})
		}
	}
}

// replaceDisk swaps in disk, unless the validators with stale disks would exceed the fault budget.
func (w *world) replaceDisk(target *node, disk *vfs.Memory) bool {
	isStale := func(v *validator) bool {
		return v == target.validator || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.validator == v && n.isRecovering() })
	}
	if !w.scenario.isWithinFaultBudget(isStale) {
		return false
	}
	target.stop(true)
	target.disk, target.durableHeight, target.faultyUntilHeight = disk, 0, w.checker.getHeight()+2
	target.scheduleRestart()
	return true
}

// isRecovering reports whether the node still counts as faulty because of a stale disk.
func (n *node) isRecovering() bool {
	if n.faultyUntilHeight > 0 && n.replica != nil && n.getHeight() >= n.faultyUntilHeight && !n.replica.GetStatus().Abstaining {
		n.faultyUntilHeight = 0
	}
	return n.faultyUntilHeight > 0
}

func (w *world) wipeDisk(target *node) bool {
	if !w.replaceDisk(target, vfs.NewMemory()) {
		return false
	}
	w.checker.forbidSignedHeights(target.validator)
	return true
}

func (w *world) restoreBackup(target *node) bool {
	if len(target.backups) == 0 {
		return false
	}
	restored := pickElement(w.random, target.backups[len(target.backups)-1], pickElement(w.random, target.backups...))
	if !w.replaceDisk(target, restored.disk.Clone()) {
		return false
	}
	w.checker.recordRollback(target.validator, restored.height)
	return true
}

// flipBit damages one disk per run, so that peers always hold an intact copy.
func (w *world) flipBit(target *node) bool {
	names, _ := target.disk.ListFiles()
	if len(names) == 0 || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.hasDamagedDisk }) {
		return false
	}
	name := pickElement(w.random, names...)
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
	target.hasDamagedDisk = target.disk.FlipBit(name, uint64(8*pickElement(w.random, offsets...)+w.random.IntN(8)))
	w.writeTrace("flipped a bit in %s", name)
	return w.random.IntN(2) == 0 || w.crashNode(target)
}

func (w *world) fillDisk(target *node) bool {
	disk := target.disk
	disk.SetCapacity(disk.GetUsedBytes() + 1 + w.random.Int64N(2000))
	w.scheduleAfter(w.drawFaultDuration(), func() { disk.SetCapacity(0) })
	return true
}

func (w *world) failSync(target *node) bool {
	target.disk.FailNextSync()
	return true
}

func (w *world) partitionNodes(*node) bool {
	sides, isOneWay := w.random.Uint64(), w.random.IntN(3) == 0
	w.network.addFilter(w.drawFaultDuration(), func(from, to *node, _ protocol.Message) bool {
		fromSide, toSide := sides>>from.index&1, sides>>to.index&1
		return fromSide > toSide || fromSide < toSide && !isOneWay
	})
	return true
}

func (w *world) isolateNode(target *node) bool {
	w.network.addFilter(w.drawFaultDuration(), func(from, to *node, _ protocol.Message) bool { return (from == target) != (to == target) })
	return true
}

func (w *world) partitionRounds(*node) bool {
	w.network.addFilter(w.drawDuration(maxFaultDuration), w.createRoundFilter())
	return true
}

// createRoundFilter returns the schedule of Twins (arXiv 2004.10617), refined
// to steps: each step of each round has its own random two-way partition.
func (w *world) createRoundFilter() linkFilter {
	salt := w.random.Uint64()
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
		sides := mixIntegers(salt, position.Height, uint64(position.Round), step, uint64(w.now/roundPartitionPeriod))
		if sides>>63 == 1 {
			sides &= sides >> 32 // An uneven partition more often leaves one side with a quorum.
		}
		return sides>>from.index&1 != sides>>to.index&1
	}
}

func (w *world) degradeLinks(*node) bool {
	w.network.lossRate, w.network.maxExtraDelay = w.random.Float64()*0.6, pickElement[time.Duration](w.random, 1, 4, 15)*time.Second
	w.scheduleAfter(w.drawFaultDuration(), func() { w.network.lossRate, w.network.maxExtraDelay = 0, 0 })
	return true
}
