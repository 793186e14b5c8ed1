package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// maxRecoveryDelay bounds the time from healing to the next block in a run without a lasting fault.
	maxRecoveryDelay = 15 * time.Second
	// maxClockSpread is the largest difference of clocks that is no lasting fault.
	maxClockSpread = 5 * time.Second
	// haltObservationTime replaces livenessTimeout in a run that may rightly halt.
	haltObservationTime = 40 * time.Second
	livenessTimeout     = 10 * time.Minute
)

// startLivenessPhase ends every fault except the adversaries. Clocks may
// remain wrong: by one common error in half of the runs, each by its own in the rest.
func (sim *simulation) startLivenessPhase() {
	sim.writeTrace("liveness phase")
	sim.healedAt, sim.healedHeight = sim.now, sim.checker.getHeight()
	sim.network.filters, sim.network.lossRate, sim.network.maxExtraDelay = nil, 0, 0
	sim.network.partition = nil
	areClocksSynchronized := sim.random.IntN(2) == 0
	for _, n := range sim.nodes {
		n.disk.ClearFaults()
		if areClocksSynchronized {
			n.setClockError(sim.nodes[0].clockError)
		}
		n.start()
	}
	compareClocks := func(a, b *node) int { return cmp.Compare(a.clockError, b.clockError) }
	if slices.MaxFunc(sim.nodes, compareClocks).clockError-slices.MinFunc(sim.nodes, compareClocks).clockError > maxClockSpread {
		sim.result.HasLastingFault = true
	}
	sim.stopAdversaries(1)
	sim.scheduleEvery(operatorInterval, sim.recoverHaltedChain)
	timeout := livenessTimeout
	if sim.scenario.hasOverload {
		timeout += sim.healedAt // The backlog can take as long to drain as it took to build.
	}
	sim.scheduleEvery(time.Second, func() {
		switch pending := sim.findPendingGoal(); {
		case pending == nil:
			if sim.hasPendingChange() {
				sim.countEvent(eventChangeWaits)
			}
			sim.checkBlockLogs()
			sim.isFinished = true
		case sim.mayHalt && sim.now-sim.healedAt > haltObservationTime && !sim.isRecoverable():
			sim.countEvent("runs halted by a third of stale stake")
			sim.isFinished = true
		case sim.now-sim.healedAt > timeout:
			sim.reportViolation(ViolationLiveness, "at height %d: %v", sim.checker.getHeight(), pending)
		}
	})
}

// recordNewBlock triggers a waiting fault and measures the recovery delay.
func (sim *simulation) recordNewBlock() {
	if sim.afterNewBlock != nil {
		sim.scheduleAfter(0, sim.afterNewBlock)
		sim.afterNewBlock = nil
	}
	if sim.healedAt == 0 || sim.result.RecoveryDelay != 0 {
		return
	}
	sim.result.RecoveryDelay = max(1, sim.now-sim.healedAt)
	if sim.result.RecoveryDelay > maxRecoveryDelay && !sim.result.HasLastingFault && !sim.mayHalt {
		sim.reportViolation(ViolationRecoveryDelay, "first block came %v after healing", sim.result.RecoveryDelay)
	}
}

// listHonestMembers returns the honest nodes whose key is in the latest roster.
func (sim *simulation) listHonestMembers() (members []*node) {
	for _, n := range sim.nodes {
		if _, isMember := sim.checker.getRoster().FindVoteKey(n.validator.member.VoteKey); isMember && n.adversary == nil && !n.isStoppedForGood {
			members = append(members, n)
		}
	}
	return members
}

func (sim *simulation) hasPendingChange() bool {
	return sim.checker.getLatestBlock().changeCount < len(sim.scenario.changes)
}

// findPendingGoal describes the first goal of the liveness phase that is not met, or returns nil.
func (sim *simulation) findPendingGoal() error {
	switch {
	case sim.result.RecoveryDelay == 0:
		return errors.New("no new block")
	case !sim.workload.isDrained():
		return errors.New("a payment has not executed")
	case sim.hasPendingChange() && !sim.mayChangeWait():
		return fmt.Errorf("a roster change has not executed%s", sim.explainPendingChange())
	case sim.scenario.incident == incidentDeparture && sim.checker.getHeight() < sim.healedHeight+departureBlockCount:
		return errors.New("blocks have not continued after the departure")
	case sim.scenario.hasOverload && sim.now < sim.healedAt+loadAfterHealing:
		return errors.New("payments are still arriving")
	}
	if err := sim.findUnrecoveredNode(0); err != nil {
		return err
	}
	members := sim.listHonestMembers()
	for _, n := range members {
		voters := n.replica.GetStatus().Voters
		for _, peer := range members {
			if id, _ := sim.checker.getRoster().FindVoteKey(peer.validator.member.VoteKey); !voters.Has(id) {
				return fmt.Errorf("%s does not count %s as a voter", n.name, peer.name)
			}
		}
	}
	return nil
}

// findUnrecoveredNode describes an honest member that is more than maxLag blocks behind or does not fully take part,
// or returns nil.
func (sim *simulation) findUnrecoveredNode(maxLag uint64) error {
	for _, n := range sim.listHonestMembers() {
		if n.replica == nil || n.getHeight()+maxLag < sim.checker.getHeight() {
			return fmt.Errorf("%s is at height %d", n.name, n.getHeight())
		}
		status := n.replica.GetStatus()
		isLive := n.commit.Directory.Live.Has(status.ID)
		if status.Abstaining || !status.CaughtUp || !isLive || status.Backfilling && !n.lacksOnlyLostBlocks() {
			return fmt.Errorf("%s: abstaining %v, backfilling %v, caught up %v, live %v", n.name, status.Abstaining, status.Backfilling, status.CaughtUp, isLive)
		}
	}
	return nil
}

// checkBlockLogs requires every honest member to hold every block that is not lost, after a final power loss.
func (sim *simulation) checkBlockLogs() {
	sim.result.Counters["blocks"] += sim.checker.getHeight()
	sim.result.Counters["validators with evidence on chain"] += uint64(sim.checker.getLatestBlock().directory.Equivocators.Count())
	lostHeights := sim.listLostHeights()
	if len(lostHeights) > 0 {
		sim.countEvent("runs that lost a block beyond the tolerance")
	}
	for _, n := range sim.listHonestMembers() {
		sim.checkTransitions(n)
		n.stop(true)
		log, err := store.OpenBlockLogReadOnly(n.disk)
		for height := uint64(1); err == nil && height <= sim.checker.getHeight(); height++ {
			if slices.Contains(lostHeights, height) {
				continue
			}
			// A replica finds a damaged record only when it reads it.
			if err = sim.checkStoredBlock(log, height); errors.Is(err, store.ErrCorrupt) && n.hasDamagedDisk {
				err = nil
			}
		}
		if err != nil {
			sim.reportViolation(ViolationDurability, "%s: %v", n.name, err)
		}
	}
}

// checkTransitions requires each stored transition to carry the header of the block that holds its change.
func (sim *simulation) checkTransitions(n *node) {
	for height, block := range sim.checker.blocks[1:] {
		epoch := sim.checker.blocks[height].header.RosterEpoch
		if block.header.RosterEpoch == epoch {
			continue
		}
		data, _ := n.replica.ReadTransition(epoch)
		if transition, err := wire.Decode(data, chain.ReadTransition); err != nil && !n.hasDamagedDisk || err == nil && transition.Proof.Header != block.header {
			sim.reportViolation(ViolationDurability, "%s does not hold the transition of epoch %d from height %d", n.name, epoch, block.header.Height)
		}
	}
}

func (sim *simulation) checkStoredBlock(log *store.BlockLog, height uint64) error {
	record, err := log.Read(height)
	if err != nil {
		return err
	}
	expected := sim.checker.blocks[height]
	proof, err := wire.Decode(record.Proof, chain.ReadBlockProof)
	if err != nil || proof.Header != expected.header || chain.HashBody(record.Body) != expected.bodyHash || !sim.checker.isCertified(proof) {
		return fmt.Errorf("stored block %d differs from the committed one", height)
	}
	return nil
}
