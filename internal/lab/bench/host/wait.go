package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

const (
	pollInterval = 500 * time.Millisecond
	// After connectTimeout the load starts even if up to 1% of the phones are not connected or some mixes are not live.
	connectTimeout = 60 * time.Second
	setupTimeout   = 3 * time.Minute
	// lingerTime keeps a finished host's validators up while the other hosts observe the same block.
	lingerTime = 2 * sampleInterval
)

// waitUntil shows progress until isDone returns true. It fails if the run cannot succeed any more.
func (r *run) waitUntil(ctx context.Context, isDone func(survey) (bool, error)) error {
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
		s := r.surveyValidators()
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

// chooseLoadStart returns a slot boundary. Several hosts must agree on it without communicating, so
// they take the plan's warm-up. A single host waits until the chain runs and the phones are connected.
func (r *run) chooseLoadStart(ctx context.Context) (time.Time, error) {
	earliest := r.plan.Warmup
	if len(r.plan.Hosts) == 1 {
		if err := r.waitUntil(ctx, r.isConnected); err != nil {
			return time.Time{}, err
		}
		earliest = time.Since(r.genesisTime) + pollInterval
	}
	return r.roundUpToSlot(earliest), nil
}

// roundUpToSlot returns the first slot boundary that is at least sinceGenesis after genesis.
func (r *run) roundUpToSlot(sinceGenesis time.Duration) time.Time {
	interval := r.cluster.Genesis.Parameters.BlockInterval
	return r.genesisTime.Add((sinceGenesis + interval - 1).Truncate(interval))
}

func (r *run) isConnected(s survey) (bool, error) {
	p, complete := r.surveyPhones()
	elapsed := time.Since(r.startedAt)
	if s.crashedStake > 0 {
		return false, errors.New("a validator exited before the load started")
	}
	if complete && s.readyCount == len(r.targets) && s.leaderStatus.Replica.Height > 0 {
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

// isFinished reports whether this host's share of the run is over. faultsDone is closed after the last validator fault.
func (r *run) isFinished(s survey, faultsDone <-chan struct{}) bool {
	elapsed, drain, scheduleEnd := time.Since(r.loadStart), r.plan.Scenario.Drain.Duration(), r.plan.ComputeScheduleEnd()
	if elapsed > r.plan.LoadDuration+drain {
		r.stopWorkers()
	}
	select {
	case <-faultsDone:
	default:
		return false
	}
	p, complete := r.surveyPhones()
	if elapsed < scheduleEnd || !r.workersStopped && (!complete || p.FinalCount < p.PaymentCount) {
		return false
	}
	caughtUp := s.currentCount == s.healthyCount
	if elapsed > scheduleEnd+drain {
		if !caughtUp {
			r.reportWarning("%d of %d validators had not caught up at the end", s.healthyCount-s.currentCount, s.healthyCount)
		}
		return true
	}
	if len(r.plan.Hosts) == 1 || len(r.targets) == 0 {
		return caughtUp
	}
	// Other hosts' phones may still be waiting. An idle chain shows that they are not, unless they
	// can be offline. Each validator host sees the same blocks, so all stop at the same height.
	return s.leader != nil && !r.plan.Scenario.Phones.HasChurn() &&
		s.leader.monitor.countIdleBlocks(r.loadStart.Sub(r.genesisTime)+scheduleEnd) >= r.plan.IdleBlocks
}
