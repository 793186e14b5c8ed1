package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	// maxAdvancesPerInstant detects a replica whose deadline never moves.
	maxAdvancesPerInstant = 10_000
)

// node is one machine: a disk, a clock and at most one replica process.
type node struct {
	simulation *simulation
	index      int
	name       string
	validator  *validator
	adversary  *adversary // nil on an honest node

	disk *vfs.Memory
	// backups holds earlier copies of disk.
	backups []backup
	// recentBackups holds a copy from after each of the last votes, up to latestVote.
	recentBackups    []backup
	latestVote       chain.Vote
	hasDamagedDisk   bool
	isStoppedForGood bool
	hasReplacedDisk  bool
	// isRecklessProposer marks an otherwise honest node that proposes and prevotes a change without any check.
	isRecklessProposer bool
	// isCopy means that the disk was restored file by file, and has not been trusted since.
	isCopy bool
	// hasUnknownIdentity means that the file system cannot show whether the disk is a copy.
	hasUnknownIdentity bool
	// durableHeight is the height that an intact disk must recover.
	durableHeight uint64
	// recoveryHeight is non-zero while the node may not vote because its disk was replaced.
	recoveryHeight uint64
	rollback       *rollback
	// replacedDisk is the disk that the node had before it began to recover.
	replacedDisk backup

	// clockSkew is the local clock minus the simulated one, and clockError is the same for the node's network time.
	clockSkew, clockError time.Duration
	pausedUntil           time.Duration
	// resumeTime is the local end of the latest pause that a suspension.Detector would report.
	resumeTime time.Time

	// The fields below belong to the current process. replica is nil while the node is down.
	replica      *replica.Replica
	commit       replica.Commit
	links        *blocksync.Links
	suspects     *chain.Bitmap
	wakeTime     time.Duration // of the earliest scheduled Advance; 0 if there is none
	lastAdvance  time.Duration
	advanceCount int
	// receivedVotes holds the votes that each honest validator has sent to the process.
	receivedVotes map[*validator][]chain.Vote
	// heightBeforeCall is the height at which the latest call of the replica began.
	heightBeforeCall uint64

	// afterVote and afterCommit are faults that wait for the node's next vote or block.
	afterVote, afterCommit func()
}

func (sim *simulation) addNode(v *validator) error {
	n := &node{simulation: sim, index: len(sim.nodes), name: v.member.Name, validator: v, disk: vfs.NewMemory()}
	if n.index > 0 && sim.nodes[n.index-1].validator == v {
		n.name += "'"
	}
	if v.behaviors != 0 {
		n.adversary, sim.result.HasLastingFault = newAdversary(n), true
	}
	sim.nodes = append(sim.nodes, n)
	return replica.Initialize(n.disk, sim.genesis, v.member.VoteKey)
}

func (n *node) getLocalTime() time.Time { return genesisTime.Add(n.simulation.now + n.clockSkew) }
func (n *node) getHeight() uint64       { return n.commit.Proof.Header.Height }

// isMember reports whether the node is in the roster of its own last block.
func (n *node) isMember() bool {
	_, isMember := n.simulation.checker.blocks[n.getHeight()].directory.Roster.FindVoteKey(n.validator.member.VoteKey)
	return isMember
}

// start launches the replica unless it is running.
func (n *node) start() {
	sim := n.simulation
	if n.replica != nil || n.isStoppedForGood || n.validator.behaviors&behaviorSilent != 0 {
		return
	}
	sim.writeTrace("%s starts", n.name)
	n.clockSkew, n.pausedUntil, n.suspects, n.wakeTime = sim.drawDuration(time.Hour), 0, nil, 0
	n.resumeTime, n.receivedVotes = time.Time{}, make(map[*validator][]chain.Vote)
	if sim.scenario.hasStalls {
		// Messages then precede the first Advance.
		n.pausedUntil = sim.now + sim.drawDuration(pickElement(sim.random, time.Millisecond, 3*time.Second))
	}
	var opened replica.Commit
	started, err := replica.Open(replica.Config{
		Genesis: sim.genesis, LoadAllocation: func() (ledger.Allocation, error) { return sim.scenario.allocation, nil },
		Signer: n.validator.signer, Scheme: chaintest.AdditiveScheme{}, FS: n.disk, Network: n, Seed: sim.random.Uint64(), Logger: n.createLogger(),
		GetResumeTime:    func() time.Time { return n.resumeTime },
		AccountsPerRange: len(sim.scenario.allocation) / pickElement(sim.random, 1, 1, 2, 4),
		IsCopy:           n.isCopy, IsCheckedOriginal: !n.hasUnknownIdentity,
		OnLinks: func(links *blocksync.Links) { n.links = links },
		OnExecute: func(executed replica.Executed) {
			if n.adversary != nil {
				n.adversary.executed = append(n.adversary.executed, executed.Header)
			}
		},
		OnCommit: func(commit replica.Commit) {
			if opened = commit; n.replica != nil {
				n.handleCommit(commit)
			}
		},
	}, n.getLocalTime())
	if err != nil {
		n.handleError(err)
		return
	}
	if height := opened.Proof.Header.Height; height < n.durableHeight && !n.hasDamagedDisk {
		sim.reportViolation(ViolationDurability, "%s restarted at height %d after it had stored height %d", n.name, height, n.durableHeight)
	}
	if n.replica, n.commit = started, opened; n.rollback != nil {
		n.rollback.nonce, n.rollback.isWitnessed = 0, false
	}
	sim.checker.checkCommit(n, opened)
	n.setClockError(n.clockError)
}

// createLogger returns a logger that writes to the trace, or nil without one.
func (n *node) createLogger() *slog.Logger {
	sim := n.simulation
	if sim.options.Trace == nil {
		return nil
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(sim.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(sim.options.Trace, &slog.HandlerOptions{ReplaceAttr: useSimulatedTime})).With("node", n.name)
}

func (n *node) setClockError(clockError time.Duration) {
	n.clockError = clockError
	n.callReplica(func(time.Time) error {
		n.replica.SetClockOffset(n.clockError - n.clockSkew)
		return nil
	})
}

func (n *node) handleCommit(commit replica.Commit) {
	n.commit = commit
	n.simulation.writeTrace("%s commits height %d of round %d", n.name, n.getHeight(), commit.Proof.Certificate.Round)
	n.simulation.checker.checkCommit(n, commit)
	n.simulation.triggerFault(&n.afterCommit)
}

// stop ends the process, and with isPowerLoss also damages its unsynced writes.
func (n *node) stop(isPowerLoss bool) {
	n.simulation.writeTrace("%s stops, power loss %v", n.name, isPowerLoss)
	n.collectCounters()
	if n.replica = nil; isPowerLoss {
		n.disk.Crash(n.simulation.random)
	} else {
		n.disk.KillProcess()
	}
}

func (n *node) scheduleRelaunch() {
	var delay time.Duration
	if n.simulation.healedAt == 0 {
		delay = n.simulation.drawScaledDuration(n.simulation.scenario.maxRelaunchDelay)
	}
	n.simulation.scheduleAfter(delay, n.start)
}

// handleError acts as a supervisor: it restarts a process that an injected disk fault has ended.
func (n *node) handleError(err error) {
	isInjected := slices.ContainsFunc([]error{vfs.ErrCrashed, vfs.ErrDiskFull, vfs.ErrSyncFailed}, func(cause error) bool { return errors.Is(err, cause) })
	if !isInjected {
		n.simulation.reportViolation(ViolationError, "%s failed: %v", n.name, err)
		return
	}
	n.simulation.writeTrace("%s fails: %v", n.name, err)
	n.simulation.countEvent("process ended by a disk error")
	n.stop(n.simulation.random.IntN(2) == 0)
	n.scheduleRelaunch()
}

// callReplica runs call now, or when a pause ends, or not at all if the process has ended by then.
func (n *node) callReplica(call func(now time.Time) error) {
	sim, process := n.simulation, n.replica
	if process == nil {
		return
	}
	if sim.now < n.pausedUntil {
		sim.scheduleAfter(n.pausedUntil-sim.now, func() {
			if n.replica == process {
				n.callReplica(call)
			}
		})
		return
	}
	n.heightBeforeCall = n.getHeight()
	err := call(n.getLocalTime())
	if n.adversary != nil {
		n.adversary.flushMessages()
	}
	if n.rollback != nil {
		n.classifyRollback(err == nil)
	}
	if err != nil {
		n.handleError(err)
		return
	}
	n.durableHeight = n.getHeight()
	n.isCopy = n.isCopy && n.replica.GetStatus().Disk != protocol.DiskTrusted.String()
	n.scheduleAdvance()
}

func (n *node) scheduleAdvance() {
	sim, process := n.simulation, n.replica
	wakeTime := sim.now + max(0, process.NextDeadline().Sub(n.getLocalTime()))
	if n.wakeTime != 0 && n.wakeTime <= wakeTime {
		return
	}
	n.wakeTime = wakeTime
	sim.scheduleAfter(wakeTime-sim.now, func() {
		if n.replica != process || n.wakeTime != wakeTime {
			return
		}
		if n.lastAdvance != sim.now {
			n.lastAdvance, n.advanceCount = sim.now, 0
		}
		if n.advanceCount++; n.advanceCount > maxAdvancesPerInstant {
			sim.reportViolation(ViolationError, "%s is in a busy loop", n.name)
		}
		n.callReplica(func(now time.Time) error {
			n.wakeTime = 0
			return process.Advance(now)
		})
	})
}

// Send implements replica.Network.
func (n *node) Send(to chain.ValidatorID, _ replica.Priority, _ bool, data []byte) {
	sent := outgoingMessage{to: to, data: data, message: n.simulation.network.decodeMessage(data)}
	switch {
	case sent.message == nil:
		n.simulation.reportViolation(ViolationError, "%s sent a malformed message of kind %d", n.name, data[0])
	case n.adversary != nil:
		n.adversary.outbox = append(n.adversary.outbox, sent)
	default:
		n.simulation.checker.checkMessage(n, sent.message)
		if sent.message.GetKind() == protocol.KindProbeReply {
			sent.witnessedVotes = n.listReceivedVotes(to)
		}
		n.simulation.network.transmit(n, sent)
	}
}

// receiveMessage authenticates sender against the node's own links, as the mesh does.
func (n *node) receiveMessage(sender *node, sent outgoingMessage) {
	n.callReplica(func(now time.Time) error {
		from, isLinked := n.findLink(sender.validator)
		if !isLinked || n.adversary != nil && !n.adversary.acceptMessage(&sent) {
			return nil
		}
		if !n.links.Successors.Has(from) {
			if reply, isReply := sent.message.(*protocol.ProbeReply); isReply {
				n.recordProbeReply(sender, reply, sent.witnessedVotes)
			}
			n.recordReceivedVotes(sender, sent.message)
		}
		return n.replica.HandleMessage(now, from, sent.data)
	})
}

func (n *node) collectCounters() {
	if n.replica == nil || n.adversary != nil {
		return
	}
	status := n.replica.GetStatus()
	for prefix, counters := range map[string]map[string]uint64{"replica drop": status.Drops, "replica event": status.Events} {
		for name, count := range counters {
			n.simulation.result.Counters[fmt.Sprintf("%s: %s", prefix, name)] += count
		}
	}
}
