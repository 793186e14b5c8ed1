package host

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/labnode"
)

// target is one validator with the faults that are in effect on it. Faults may overlap, so each kind is counted.
type target struct {
	*devnet.Validator
	monitor *monitor
	disk    *diskReader

	mutex                sync.Mutex
	killCount, stopCount int
	crashed              bool
	// partitions maps a fault's index to the addresses that it blocks.
	partitions map[int][]netip.AddrPort
	// degradations is indexed in the same way.
	degradations map[int]labnode.Degradation
	// isolationCount is the number of partitions that have this validator among their targets.
	isolationCount int
	// isHookStateStale is set until the running process has accepted the blocked addresses and the degradations.
	isHookStateStale bool
	// commits holds the blocks of disks that were wiped or replaced.
	commits []record.Commit
}

func (t *target) getOldDiskDirectory() string { return t.GetDataDirectory() + ".old" }

// saveOldDisk copies the data directory. The process is paused meanwhile, so that the copy is of one instant.
func (t *target) saveOldDisk() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return errors.Join(t.SetPaused(true), devnet.CopyDirectory(t.getOldDiskDirectory(), t.GetDataDirectory()), t.SetPaused(false))
}

// applyFault applies any action but a partition or a degradation.
func (t *target) applyFault(action scenario.Action) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if action == scenario.ActionPause {
		t.stopCount++
		return t.SetPaused(true)
	}
	t.killCount++
	t.Kill()
	if action == scenario.ActionKill {
		return nil
	}
	commits, err := t.disk.readCommits(t.Validator)
	t.commits = append(t.commits, commits...)
	err = errors.Join(err, t.WipeData())
	if action == scenario.ActionRestoreOldDisk {
		err = errors.Join(err, devnet.CopyDirectory(t.GetDataDirectory(), t.getOldDiskDirectory()))
	}
	return err
}

func (t *target) undoFault(action scenario.Action) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if action == scenario.ActionPause {
		t.stopCount--
	} else if t.killCount--; t.killCount == 0 {
		t.crashed, t.isHookStateStale = false, len(t.partitions)+len(t.degradations) > 0
		t.monitor.resetCounters()
		if err := t.Start(); err != nil {
			return err
		}
	}
	return t.SetPaused(t.stopCount > 0)
}

// setPartition records the addresses that a fault blocks. A nil list heals it.
func (t *target) setPartition(faultIndex int, addresses []netip.AddrPort, isolationChange int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.partitions[faultIndex], t.isHookStateStale = addresses, true
	if addresses == nil {
		delete(t.partitions, faultIndex)
	}
	t.isolationCount += isolationChange
}

// sendHookState tells a running process its blocked addresses and degradations if it does not have them yet.
func (t *target) sendHookState(ctx context.Context) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isHookStateStale || t.killCount > 0 || t.stopCount > 0 || t.crashed {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	err := t.SetBlocked(ctx, slices.Concat(slices.Collect(maps.Values(t.partitions))...))
	err = errors.Join(err, t.SetDegradations(ctx, slices.Collect(maps.Values(t.degradations))))
	t.isHookStateStale = err != nil
	return err
}

// takeCrash returns an error if the process has exited by itself. It is not restarted, since that would hide the bug.
func (t *target) takeCrash() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := t.TakeCrash()
	t.crashed = t.crashed || err != nil
	return err
}

// getCondition reports whether the validator is expected to follow the chain, and whether it has exited by itself.
func (t *target) getCondition() (healthy, crashed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.killCount+t.stopCount+t.isolationCount+len(t.degradations) == 0 && !t.crashed, t.crashed
}
