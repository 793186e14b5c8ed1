package host

import (
	"context"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/labnode"
	"github.com/bilvana/mixledger/internal/lab/process"
)

// runDegradation applies fault number index to its target of the given rank. The targets' periodic faults are spread
// evenly over the period, since machines do not stall together.
func (r *run) runDegradation(ctx context.Context, t *target, index, rank int) {
	fault := r.plan.Scenario.Faults[index]
	getFirstTime := func(period scenario.Milliseconds) time.Time {
		return r.loadStart.Add(fault.ComputeStart(rank) + period.Duration()*time.Duration(rank)/time.Duration(fault.Count))
	}
	update := func(degradation *labnode.Degradation) error {
		t.setDegradation(index, degradation)
		if err := t.sendHookState(ctx); err != nil {
			r.reportWarning("a change of degradation is delayed: %v", err) // the monitor retries
		}
		return nil
	}
	degradation := &labnode.Degradation{
		InboundLoss: fault.InboundLoss, OutboundLoss: fault.OutboundLoss, OnionLoss: fault.OnionLoss,
		AddedDelay: fault.AddedDelay.Duration(), SyncDelay: fault.SyncDelay.Duration(),
		Outage: fault.Outage.Duration(), OutagePeriod: fault.OutagePeriod.Duration(), Start: getFirstTime(fault.OutagePeriod),
	}
	stopStalls := func() {}
	apply := func() error {
		err := update(degradation)
		if fault.Stall > 0 {
			stopStalls = r.startStalls(ctx, t, fault, getFirstTime(fault.StallPeriod))
		}
		return err
	}
	undo := func() error {
		stopStalls()
		return update(nil)
	}
	r.runInterval(ctx, fault, rank, apply, undo)
}

// startStalls pauses the process once in each period from firstTime on, until ctx ends or stop is called.
func (r *run) startStalls(ctx context.Context, t *target, fault scenario.Fault, firstTime time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for next := firstTime; process.SleepUntil(ctx, next); next = next.Add(fault.StallPeriod.Duration()) {
			r.reportFailure(t.applyFault(scenario.ActionPause))
			process.SleepUntil(ctx, next.Add(fault.Stall.Duration()))
			r.reportFailure(t.undoFault(scenario.ActionPause))
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// setDegradation records what a fault applies. Nil undoes it.
func (t *target) setDegradation(faultIndex int, degradation *labnode.Degradation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isHookStateStale = true
	if degradation == nil {
		delete(t.degradations, faultIndex)
	} else {
		t.degradations[faultIndex] = *degradation
	}
}
