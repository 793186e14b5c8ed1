package sim

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
)

// A height normally ends within a second of its first vote, so independent faults seldom meet a lock or a restart in
// progress. A stalled run keeps heights open: it is a series of episodes, in each of which random links lose certain
// steps of the algorithm, disks are lost or rolled back right after a vote, and operators approve restarts.

const (
	maxEpisodeDuration = 20 * time.Second
	// recentBackupCount bounds how many calls with a vote faultRestoreRecentBackup undoes.
	recentBackupCount = 3
)

var faultRestoreRecentBackup = faultKind{"restore a backup of a recent vote", (*simulation).restoreRecentBackup}

// classifyStep returns the message classes of partition.go, but separates locks from other votes.
func classifyStep(message protocol.Message) (class messageClasses, hasLock bool) {
	switch message := message.(type) {
	case *protocol.Vote:
		hasLock = signer.IsLock(message.Vote)
	case *protocol.Certificate:
		hasLock = signer.IsLock(message.Vote)
	case *protocol.Status:
		hasLock = slices.ContainsFunc(message.Votes, func(vote *protocol.Vote) bool { return signer.IsLock(vote.Vote) }) ||
			slices.ContainsFunc(message.Certificates, func(c *protocol.Certificate) bool { return signer.IsLock(c.Vote) })
	}
	return classifyMessage(message), hasLock
}

// createStallFilter draws a loss rate for each class and for locks, and then the links that lose them all.
func (sim *simulation) createStallFilter() linkFilter {
	salt, lockLoss := sim.random.Uint64(), pickElement[uint64](sim.random, 0, 2, 3, 4)
	var sides uint64
	if sim.random.IntN(3) == 0 {
		sides = sim.random.Uint64()
	}
	losses := make(map[messageClasses]uint64) // in quarters of the links
	for _, class := range []messageClasses{classProbe, classSync, classStatus, classVote, classBlock} {
		losses[class] = pickElement[uint64](sim.random, 0, 0, 0, 1, 1, 2, 4)
	}
	if sim.random.IntN(4) == 0 {
		// Only some proposals are lost, so that the adversary's prevote decides who locks.
		losses, lockLoss, sides = map[messageClasses]uint64{classBlock: 1}, 0, 0
	}
	return func(from, to *node, message protocol.Message) bool {
		class, hasLock := classifyStep(message)
		link, variant := uint64(from.index<<8|to.index), uint64(class)
		if chunk, isChunk := message.(*protocol.Chunk); isChunk {
			link, variant = uint64(to.index), variant|chunk.Object.Number<<8
		}
		return sides>>from.index&1 != sides>>to.index&1 || mixIntegers(salt, link, variant)%4 < losses[class] ||
			hasLock && mixIntegers(salt, link)%4 < lockLoss
	}
}

// createFrontierFilter keeps news of the blocks above the present or the next height from random nodes.
func (sim *simulation) createFrontierFilter() linkFilter {
	frontier := sim.checker.getHeight() + pickElement[uint64](sim.random, 0, 0, 1)
	uninformed := sim.random.Uint64() | sim.random.Uint64()&sim.random.Uint64()
	losesLocks := sim.random.IntN(2) == 0
	return func(_, to *node, message protocol.Message) bool {
		var height uint64
		switch message := message.(type) {
		case *protocol.Chunk:
			height = message.Proof.Header.Height
		case *protocol.ProbeReply:
			height = message.Height
		case protocol.RoundMessage:
			height = max(1, message.GetPosition().Height) - 1
		}
		_, hasLock := classifyStep(message)
		return uninformed>>to.index&1 == 1 && (height > frontier || height == frontier && hasLock && losesLocks)
	}
}

// startEpisode draws one episode and schedules the next.
func (sim *simulation) startEpisode() {
	if sim.healedAt != 0 {
		return
	}
	sim.countEvent("fault: stall")
	duration := time.Second + sim.drawDuration(maxEpisodeDuration)
	if sim.random.IntN(4) > 0 {
		sim.network.addFilter(duration, sim.createStallFilter())
	}
	if sim.scenario.hasEagerOperators && sim.random.IntN(4) == 0 {
		sim.network.addFilter(duration+sim.drawDuration(3*maxEpisodeDuration), sim.createFrontierFilter())
	}
	for range pickElement(sim.random, 0, 1, 1, 1, 2) {
		kind, target := pickElement(sim.random, sim.scenario.stateLosses...), sim.pickNode()
		injectAt := func(target *node) {
			sim.injectFault(kind, target)
			if sim.scenario.hasEagerOperators && sim.random.IntN(2) == 0 {
				sim.scheduleAfter(sim.drawDuration(maxEpisodeDuration/2), func() { sim.approveRestart(target) })
			}
			if sim.random.IntN(4) == 0 {
				sim.scheduleAfter(sim.drawScaledDuration(4*time.Second), func() { sim.injectFault(faultCrash, target) })
			}
		}
		switch sim.random.IntN(5) {
		case 0:
			sim.scheduleAfter(sim.drawDuration(duration), func() { injectAt(target) })
		case 1:
			target.afterVote = func() { injectAt(target) }
		case 2:
			sim.afterRestart = injectAt
		default:
			sim.afterLock = injectAt
		}
	}
	if sim.scenario.hasEagerOperators {
		sim.scheduleApprovals(duration)
	}
	sim.scheduleAfter(duration, sim.startEpisode)
}

// recordOwnVote keeps a copy of the disk after the current call if vote is new, and triggers a fault that waits for
// it. A proposal counts as a vote of type 0.
func (n *node) recordOwnVote(vote chain.Vote) {
	sim := n.simulation
	if !sim.scenario.hasStalls && sim.afterLock == nil || sim.healedAt != 0 || vote == n.latestVote {
		return
	}
	n.latestVote = vote
	sim.scheduleAfter(0, func() {
		n.recentBackups = append(n.recentBackups[max(0, len(n.recentBackups)-recentBackupCount):], n.takeBackup())
	})
	trigger, isTriggered := &sim.afterLock, signer.IsLock(vote)
	restartHeight := n.commit.Directory.Roster.RestartHeight
	if restartHeight > 0 && restartHeight == n.getHeight() && !isTriggered {
		trigger, isTriggered = &sim.afterRestart, true
	}
	if inject := *trigger; inject != nil && isTriggered {
		*trigger = nil
		sim.scheduleAfter(sim.drawScaledDuration(2*time.Second), func() { inject(n) })
	}
}

func (sim *simulation) restoreRecentBackup(target *node) bool {
	// The last copy holds the latest vote.
	count := len(target.recentBackups) - 1
	if count <= 0 {
		return false
	}
	index := max(sim.random.IntN(count), count-1-sim.random.IntN(2))
	return sim.installBackup(target, target.recentBackups[index])
}

// stopAdversaries ends each node with behaviorStop for good, with a probability of one in period.
func (sim *simulation) stopAdversaries(period int) {
	for _, n := range sim.nodes {
		if n.adversary != nil && n.adversary.shouldAct(behaviorStop, period) {
			n.stop(true)
			n.isStoppedForGood = true
		}
	}
}
