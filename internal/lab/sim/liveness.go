package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// maxRecoveryDelay bounds the time from healing to the next block in a run without a lasting fault.
	maxRecoveryDelay = 15 * time.Second
	livenessTimeout  = 10 * time.Minute
)

// startLivenessPhase ends every fault except the adversaries. Clocks may
// remain wrong: by one common error in half of the runs, each by its own in the rest.
func (w *world) startLivenessPhase() {
	w.writeTrace("liveness phase")
	w.healedAt = w.now
	w.network.filters, w.network.lossRate, w.network.maxExtraDelay = nil, 0, 0
	areClocksSynchronized := w.random.IntN(2) == 0
	for _, n := range w.nodes {
		n.disk.ClearFaults()
		if areClocksSynchronized {
			n.setClockError(w.nodes[0].clockError)
		}
		w.result.HasLastingFault = w.result.HasLastingFault || n.clockError != w.nodes[0].clockError
		n.start()
	}
	w.scheduleEvery(time.Second, func() {
		switch pending := w.findPendingGoal(); {
		case pending == nil:
			w.checkBlockLogs()
			w.isFinished = true
		case w.now-w.healedAt > livenessTimeout:
			w.reportViolation(ViolationLiveness, "at height %d: %v", w.checker.getHeight(), pending)
		}
	})
}

// recordNewBlock measures the recovery delay.
func (w *world) recordNewBlock() {
	if w.healedAt == 0 || w.result.RecoveryDelay != 0 {
		return
	}
	w.result.RecoveryDelay = max(1, w.now-w.healedAt)
	if w.result.RecoveryDelay > maxRecoveryDelay && !w.result.HasLastingFault {
		w.reportViolation(ViolationRecoveryDelay, "first block came %v after healing", w.result.RecoveryDelay)
	}
}

// listHonestMembers returns the honest nodes whose key is in the latest roster.
func (w *world) listHonestMembers() (members []*node) {
	for _, n := range w.nodes {
		if _, isMember := w.checker.getRoster().FindVoteKey(n.validator.member.VoteKey); isMember && n.adversary == nil {
			members = append(members, n)
		}
	}
	return members
}

// findPendingGoal describes the first goal of the liveness phase that is not met, or returns nil.
func (w *world) findPendingGoal() error {
	switch {
	case w.result.RecoveryDelay == 0:
		return errors.New("no new block")
	case !w.workload.isDrained():
		return errors.New("a payment has not executed")
	case int(w.checker.getRoster().Epoch) < len(w.scenario.changes):
		return errors.New("a roster change has not executed")
	}
	for _, n := range w.listHonestMembers() {
		if n.replica == nil || n.getHeight() < w.checker.getHeight() {
			return fmt.Errorf("%s is at height %d", n.name, n.getHeight())
		}
		status := n.replica.GetStatus()
		if isLive := n.commit.Directory.Live.Has(status.ID); status.Abstaining || status.Backfilling || !status.CaughtUp || !isLive {
			return fmt.Errorf("%s: abstaining %v, backfilling %v, caught up %v, live %v", n.name, status.Abstaining, status.Backfilling, status.CaughtUp, isLive)
		}
	}
	return nil
}

// checkBlockLogs requires every honest member to hold the whole chain after a final power loss.
func (w *world) checkBlockLogs() {
	w.result.Counters["blocks"] += w.checker.getHeight()
	w.result.Counters["validators with evidence on chain"] += uint64(w.checker.getLatestBlock().directory.Equivocators.Count())
	for _, n := range w.listHonestMembers() {
		n.stop(true)
		log, err := store.OpenBlockLogReadOnly(n.disk)
		for height := uint64(1); err == nil && height <= w.checker.getHeight(); height++ {
			// A replica finds a damaged record only when it reads it.
			if err = w.checkStoredBlock(log, height); errors.Is(err, store.ErrCorrupt) && n.hasDamagedDisk {
				err = nil
			}
		}
		if err != nil {
			w.reportViolation(ViolationDurability, "%s: %v", n.name, err)
		}
	}
}

func (w *world) checkStoredBlock(log *store.BlockLog, height uint64) error {
	record, err := log.Read(height)
	if err != nil {
		return err
	}
	expected := w.checker.blocks[height]
	proof, err := wire.Decode(record.Proof, chain.ReadBlockProof)
	if err != nil || proof.Header != expected.header || chain.HashBody(record.Body) != expected.bodyHash || !w.checker.isCertified(proof) {
		return fmt.Errorf("stored block %d differs from the committed one", height)
	}
	return nil
}
