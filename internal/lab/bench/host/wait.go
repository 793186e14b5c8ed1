package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/barrier"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

const (
	pollInterval = 500 * time.Millisecond
	// After connectTimeout the load starts even if up to 1% of the phones are not connected or some mixes are not live.
	connectTimeout = 45 * time.Second
	setupTimeout   = 3 * time.Minute
	// lingerTime keeps a finished host's validators up while the other hosts observe the same block.
	lingerTime = 2 * sampleInterval
)

// waitUntil shows progress until isDone returns true. It fails if the run cannot succeed any more.
func (r *run) waitUntil(ctx context.Context, isDone func(statusSummary) (bool, error)) error {
	for process.SleepUntil(ctx, time.Now().Add(pollInterval)) {
		for _, t := range r.targets {
			if err := t.takeCrash(); err != nil {
				r.reportWarning("%v", err)
			}
		}
		for _, w := range r.workers {
			if !r.workersStopped && w.process.HasExited() {
				return fmt.Errorf("phone worker %d exited early", w.index)
			}
		}
		s := r.collectStatuses()
		if r.disk.roster.IncludesHonest(s.crashedStake) {
			return errors.New("validators with a third of the stake have exited by themselves")
		}
		r.printProgress(s)
		if done, err := isDone(s); done || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// canObserveAllHosts reports whether the host can tell when the phones of the whole run are connected or finished.
func (r *run) canObserveAllHosts() bool { return len(r.plan.Hosts) == 1 || r.options.Barrier != nil }

// announceFailure ends the run on the other hosts, if err is not nil and there is a barrier.
func (r *run) announceFailure(err error) {
	if err != nil && r.options.Barrier != nil {
		r.options.Barrier.UpdateReport(func(report *barrier.Report) { report.Failure = err.Error() })
	}
}

// chooseLoadStart returns the first slot boundary at which the chain runs and the phones are connected.
// Hosts that cannot observe this take the plan's warm-up.
func (r *run) chooseLoadStart(ctx context.Context) (time.Time, error) {
	if !r.canObserveAllHosts() {
		return r.roundUpToSlot(r.plan.Warmup), nil
	}
	if r.options.Barrier == nil {
		err := r.waitUntil(ctx, r.isConnected)
		return r.roundUpToSlot(time.Since(r.genesisTime) + pollInterval), err
	}
	var decision barrier.Decision
	isConnected := false
	err := r.waitUntil(ctx, func(s statusSummary) (_ bool, err error) {
		if !isConnected {
			isConnected, err = r.isConnected(s)
		}
		if decision = r.options.Barrier.UpdateReport(func(report *barrier.Report) { report.Connected = isConnected }); decision.Stop {
			return false, errors.New(decision.Failure)
		}
		return !decision.LoadStart.IsZero(), err
	})
	return r.genesisTime.Add(decision.LoadStart.Sub(decision.Genesis)), err
}

// waitForEnd returns when the run is over. faultsDone is closed after the last validator fault.
func (r *run) waitForEnd(ctx context.Context, faultsDone <-chan struct{}) error {
	err := r.waitUntil(ctx, func(s statusSummary) (bool, error) {
		isFinished := r.isFinished(s, faultsDone)
		if r.options.Barrier == nil {
			return isFinished, nil
		}
		return r.options.Barrier.UpdateReport(func(report *barrier.Report) {
			if report.Finished, report.Height = isFinished, s.leaderStatus.Replica.Height; r.isPastDrain() {
				report.Height = 0
			}
		}).Stop, nil
	})
	if err != nil {
		return err
	}
	if s := r.collectStatuses(); r.isPastDrain() && s.currentCount < s.healthyCount {
		r.reportWarning("%d of %d validators had not caught up at the end", s.healthyCount-s.currentCount, s.healthyCount)
	}
	if !r.canObserveAllHosts() && len(r.targets) > 0 {
		process.SleepUntil(ctx, time.Now().Add(lingerTime))
	}
	return nil
}

func (r *run) isPastDrain() bool {
	return time.Since(r.loadStart) > r.plan.ComputeScheduleEnd()+r.plan.Scenario.Drain.Duration()
}

// roundUpToSlot returns the first slot boundary that is at least sinceGenesis after genesis.
func (r *run) roundUpToSlot(sinceGenesis time.Duration) time.Time {
	interval := r.cluster.Genesis.Parameters.BlockInterval
	return r.genesisTime.Add((sinceGenesis + interval - 1).Truncate(interval))
}

func (r *run) isConnected(s statusSummary) (bool, error) {
	p, complete := r.sumPhoneProgress()
	elapsed := time.Since(r.startedAt)
	if s.crashedStake > 0 {
		return false, errors.New("a validator exited before the load started")
	}
	if complete && s.readyCount == len(r.targets) && (s.leaderStatus.Replica.Height > 0 || len(r.targets) == 0) {
		// A validator that was slow to start is missing from the directory for a block or two.
		allLive := !slices.ContainsFunc(s.leaderStatus.Layers[:], func(layer node.LayerStatus) bool { return layer.Live < layer.Members })
		if p.ReadyCount == p.PhoneCount && allLive {
			return true, nil
		}
		if elapsed > connectTimeout && 100*p.ReadyCount >= 99*p.PhoneCount {
			r.reportWarning("the load starts with %d of %d phones connected and layers %+v", p.ReadyCount, p.PhoneCount, s.leaderStatus.Layers)
			return true, nil
		}
	}
	if elapsed > setupTimeout {
		return false, fmt.Errorf("after %v the height is %d, and %d of %d validators and %d of %d phones are ready; see %s",
			setupTimeout, s.leaderStatus.Replica.Height, s.readyCount, len(r.targets), p.ReadyCount, p.PhoneCount, r.getLogDirectory())
	}
	return false, nil
}

// isFinished reports whether this host's share of the run is over.
func (r *run) isFinished(s statusSummary, faultsDone <-chan struct{}) bool {
	elapsed, drain, scheduleEnd := time.Since(r.loadStart), r.plan.Scenario.Drain.Duration(), r.plan.ComputeScheduleEnd()
	if elapsed > r.plan.LoadDuration+drain {
		r.stopWorkers()
	}
	select {
	case <-faultsDone:
	default:
		return false
	}
	p, complete := r.sumPhoneProgress()
	if elapsed < scheduleEnd || !r.workersStopped && (!complete || p.FinalCount < p.PaymentCount) {
		return false
	}
	if r.isPastDrain() {
		return true
	}
	if r.canObserveAllHosts() || len(r.targets) == 0 {
		return s.currentCount == s.healthyCount
	}
	// Other hosts' phones may still be waiting. An idle chain shows that they are not, unless they
	// can be offline. Each validator host sees the same blocks, so all stop at the same height.
	return s.leader != nil && !r.plan.Scenario.Phones.HasChurn() &&
		s.leader.monitor.countIdleBlocks(r.loadStart.Sub(r.genesisTime)+scheduleEnd) >= r.plan.IdleBlocks
}
