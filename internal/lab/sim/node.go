package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	// maxAdvancesPerInstant detects a replica whose deadline never moves.
	maxAdvancesPerInstant = 10_000
	maxRestartDelay       = 40 * time.Second
)

// node is one machine: a disk, a clock and at most one replica process.
type node struct {
	world     *world
	index     int
	name      string
	validator *validator
	adversary *adversary // nil on an honest node
	// witnessedVotes holds the last vote that the running process has received from each validator.
	witnessedVotes map[*validator]voteKey

	disk *vfs.Memory
	// backups holds earlier copies of disk.
	backups        []backup
	hasDamagedDisk bool
	// durableHeight is the height that an intact disk must recover.
	durableHeight uint64
	// faultyUntilHeight is non-zero while a wiped or restored disk counts against the fault budget.
	faultyUntilHeight uint64

	// clockSkew is the local clock minus the simulated one, and clockError is the same for the node's network time.
	clockSkew, clockError time.Duration
	pausedUntil           time.Duration

	// The fields below belong to the current process. replica is nil while the node is down.
	replica      *replica.Replica
	commit       replica.Commit
	suspects     *chain.Bitmap
	wakeTime     time.Duration // of the earliest scheduled Advance; 0 if there is none
	lastAdvance  time.Duration
	advanceCount int

	// afterVote and afterCommit are faults that wait for the node's next vote or block.
	afterVote, afterCommit func()
}

type backup struct {
	disk   *vfs.Memory
	height uint64
}

func (w *world) addNode(v *validator) error {
	n := &node{world: w, index: len(w.nodes), name: v.member.Name, validator: v, disk: vfs.NewMemory()}
	if n.index > 0 && w.nodes[n.index-1].validator == v {
		n.name += "'"
	}
	if v.behaviors != 0 {
		n.adversary, w.result.HasLastingFault = newAdversary(n), true
	}
	w.nodes = append(w.nodes, n)
	return replica.Initialize(n.disk, w.genesis, v.member.VoteKey)
}

func (n *node) getLocalTime() time.Time { return genesisTime.Add(n.world.now + n.clockSkew) }
func (n *node) getHeight() uint64       { return n.commit.Proof.Header.Height }

// start launches the replica unless it is running.
func (n *node) start() {
	w := n.world
	if n.replica != nil || n.validator.behaviors&behaviorSilent != 0 {
		return
	}
	w.writeTrace("%s starts", n.name)
	n.clockSkew, n.pausedUntil, n.suspects, n.wakeTime = w.drawDuration(time.Hour), 0, nil, 0
	var opened replica.Commit
	started, err := replica.Open(replica.Config{
		Genesis: w.genesis, LoadAllocation: func() (ledger.Allocation, error) { return allocation, nil },
		Signer: n.validator.signer, Scheme: additiveScheme{}, FS: n.disk, Network: n, Seed: w.random.Uint64(), Logger: n.createLogger(),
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
		w.reportViolation(ViolationDurability, "%s restarted at height %d after it had stored height %d", n.name, height, n.durableHeight)
	}
	n.replica, n.commit, n.witnessedVotes = started, opened, make(map[*validator]voteKey)
	w.checker.checkCommit(n, opened)
	n.setClockError(n.clockError)
}

// createLogger returns a logger that writes to the trace, or nil without one.
func (n *node) createLogger() *slog.Logger {
	w := n.world
	if w.options.Trace == nil {
		return nil
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(w.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(w.options.Trace, &slog.HandlerOptions{ReplaceAttr: useSimulatedTime})).With("node", n.name)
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
	n.world.writeTrace("%s commits height %d of round %d", n.name, n.getHeight(), commit.Proof.Certificate.Round)
	n.world.checker.checkCommit(n, commit)
	n.world.triggerFault(&n.afterCommit)
}

// stop ends the process, and with isPowerLoss also damages its unsynced writes.
func (n *node) stop(isPowerLoss bool) {
	n.world.writeTrace("%s stops, power loss %v", n.name, isPowerLoss)
	n.collectCounters()
	if n.replica = nil; isPowerLoss {
		n.disk.Crash(n.world.random)
	} else {
		n.disk.KillProcess()
	}
}

func (n *node) scheduleRestart() {
	var delay time.Duration
	if n.world.healedAt == 0 {
		delay = n.world.drawScaledDuration(maxRestartDelay)
	}
	n.world.scheduleAfter(delay, n.start)
}

// handleError acts as a supervisor: it restarts a process that an injected disk fault has ended.
func (n *node) handleError(err error) {
	isInjected := slices.ContainsFunc([]error{vfs.ErrCrashed, vfs.ErrDiskFull, vfs.ErrSyncFailed}, func(cause error) bool { return errors.Is(err, cause) })
	if !isInjected {
		n.world.reportViolation(ViolationError, "%s failed: %v", n.name, err)
		return
	}
	n.world.writeTrace("%s fails: %v", n.name, err)
	n.world.countEvent("process ended by a disk error")
	n.stop(n.world.random.IntN(2) == 0)
	n.scheduleRestart()
}

// callReplica runs call now, or when a pause ends, or not at all if the process has ended by then.
func (n *node) callReplica(call func(now time.Time) error) {
	w, process := n.world, n.replica
	if process == nil {
		return
	}
	if w.now < n.pausedUntil {
		w.scheduleAfter(n.pausedUntil-w.now, func() {
			if n.replica == process {
				n.callReplica(call)
			}
		})
		return
	}
	err := call(n.getLocalTime())
	if n.adversary != nil {
		n.adversary.flushMessages()
	}
	if err != nil {
		n.handleError(err)
		return
	}
	n.durableHeight = n.getHeight()
	n.scheduleAdvance()
}

func (n *node) scheduleAdvance() {
	w, process := n.world, n.replica
	wakeTime := w.now + max(0, process.NextDeadline().Sub(n.getLocalTime()))
	if n.wakeTime != 0 && n.wakeTime <= wakeTime {
		return
	}
	n.wakeTime = wakeTime
	w.scheduleAfter(wakeTime-w.now, func() {
		if n.replica != process || n.wakeTime != wakeTime {
			return
		}
		if n.lastAdvance != w.now {
			n.lastAdvance, n.advanceCount = w.now, 0
		}
		if n.advanceCount++; n.advanceCount > maxAdvancesPerInstant {
			w.reportViolation(ViolationError, "%s is in a busy loop", n.name)
		}
		n.callReplica(func(now time.Time) error {
			n.wakeTime = 0
			return process.Advance(now)
		})
	})
}

// Send implements replica.Network.
func (n *node) Send(to chain.ValidatorID, _ replica.Priority, _ bool, data []byte) {
	sent := outgoingMessage{to: to, data: data, message: n.world.network.decodeMessage(data)}
	switch {
	case sent.message == nil:
		n.world.reportViolation(ViolationError, "%s sent a malformed message of kind %d", n.name, data[0])
	case n.adversary != nil:
		n.adversary.outbox = append(n.adversary.outbox, sent)
	default:
		n.world.checker.checkMessage(n, sent.message)
		n.world.network.transmit(n, sent)
	}
}

// receiveMessage authenticates sender against the node's own roster, as the mesh does.
func (n *node) receiveMessage(sender *node, sent outgoingMessage) {
	n.callReplica(func(now time.Time) error {
		from, isMember := n.commit.Directory.Roster.FindVoteKey(sender.validator.member.VoteKey)
		if !isMember || n.adversary != nil && !n.adversary.acceptMessage(sent.message) {
			return nil
		}
		if vote, isVote := sent.message.(*protocol.Vote); isVote {
			n.witnessedVotes[sender.validator] = voteKey{vote.Vote.Height, vote.Vote.Round, vote.Vote.Type}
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
			n.world.result.Counters[fmt.Sprintf("%s: %s", prefix, name)] += count
		}
	}
}
