package host

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/process"
)

// runFaults is called at the start of the load. It applies and undoes this host's share of the
// validator faults. A resumed host skips the faults that should have begun before it started.
func (r *run) runFaults(ctx context.Context) {
	if len(r.targets) == 0 {
		return
	}
	r.saveOldDisks()
	var group sync.WaitGroup
	for index, fault := range r.plan.Scenario.Faults {
		start := r.loadStart.Add(fault.At.Duration())
		if fault.Action == scenario.ActionCrashPhones || start.Before(r.startedAt) {
			continue
		}
		group.Go(func() {
			if process.SleepUntil(ctx, start) {
				r.runFault(ctx, index, fault)
			}
		})
	}
	group.Wait()
}

// saveOldDisks copies the data of every validator that a restore_old_disk fault may select.
func (r *run) saveOldDisks() {
	selected := map[int]bool{}
	for index, fault := range r.plan.Scenario.Faults {
		if fault.Action != scenario.ActionRestoreOldDisk {
			continue
		}
		candidates := workload.DrawFaultTargets(r.plan.Scenario, index, workload.NoProposer)
		if fault.Proposer {
			candidates = r.host.Validators
		}
		for _, validator := range candidates {
			selected[validator] = true
		}
	}
	r.reportFailure(devnet.RunParallel(len(r.targets), func(i int) error {
		if !selected[r.targets[i].Index] {
			return nil
		}
		return r.targets[i].saveOldDisk()
	}))
}

func (r *run) runFault(ctx context.Context, index int, fault scenario.Fault) {
	proposer := workload.NoProposer
	if fault.Proposer {
		proposer = r.fetchNextProposer(ctx)
	}
	selected := workload.DrawFaultTargets(r.plan.Scenario, index, proposer)
	r.printf("fault %d: %s of validators %v", index+1, fault.Action, selected)
	var group sync.WaitGroup
	for _, t := range r.targets {
		rank := slices.Index(selected, t.Index)
		switch {
		case fault.Action == scenario.ActionPartition:
			group.Go(func() { r.runPartition(ctx, t, index, selected) })
		case rank >= 0 && fault.Action == scenario.ActionDegrade:
			group.Go(func() { r.runDegradation(ctx, t, index, rank) })
		case rank >= 0 && fault.Action == scenario.ActionEraseHistory:
			group.Go(func() { r.runInterval(ctx, fault, rank, t.EraseHistory, func() error { return nil }) })
		case rank >= 0:
			group.Go(func() {
				r.runInterval(ctx, fault, rank, func() error { return t.applyFault(fault.Action) }, func() error { return t.undoFault(fault.Action) })
			})
		}
	}
	group.Wait()
	if fault.Duration > 0 && process.SleepUntil(ctx, r.loadStart.Add(fault.ComputeEnd())) {
		r.printf("fault %d: undone", index+1)
	}
}

func (r *run) runInterval(ctx context.Context, fault scenario.Fault, rank int, apply, undo func() error) {
	start := r.loadStart.Add(fault.ComputeStart(rank))
	if !process.SleepUntil(ctx, start) {
		return
	}
	r.reportFailure(apply())
	if fault.Duration > 0 && process.SleepUntil(ctx, start.Add(fault.Duration.Duration())) {
		r.reportFailure(undo())
	}
}

// resolveAddresses looks up every validator's address, if the scenario has a partition.
func (r *run) resolveAddresses() error {
	if !slices.ContainsFunc(r.plan.Scenario.Faults, func(f scenario.Fault) bool { return f.Action == scenario.ActionPartition }) {
		return nil
	}
	for _, member := range r.cluster.Genesis.Members {
		resolved, err := net.ResolveUDPAddr("udp", member.Address)
		if err != nil {
			return err
		}
		r.addresses = append(r.addresses, netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port()))
	}
	return nil
}

// runPartition blocks the other side on both sides, so that the partition holds while one side restarts.
func (r *run) runPartition(ctx context.Context, t *target, index int, selected []int) {
	isolationChange := 0
	if slices.Contains(selected, t.Index) {
		isolationChange = 1
	}
	otherSide := []netip.AddrPort{}
	for peer, address := range r.addresses {
		if slices.Contains(selected, peer) != (isolationChange == 1) {
			otherSide = append(otherSide, address)
		}
	}
	update := func(addresses []netip.AddrPort, change int) error {
		t.setPartition(index, addresses, change)
		if err := t.sendHookState(ctx); err != nil {
			r.reportWarning("a change of partition is delayed: %v", err) // the monitor retries
		}
		return nil
	}
	r.runInterval(ctx, r.plan.Scenario.Faults[index], 0,
		func() error { return update(otherSide, isolationChange) }, func() error { return update(nil, -isolationChange) })
}

// fetchNextProposer asks the healthy local validator with the highest chain.
func (r *run) fetchNextProposer(ctx context.Context) int {
	if leader := r.collectStatuses().leader; leader != nil {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if status, _, err := leader.FetchStatus(ctx); err == nil {
			return int(status.Replica.NextProposer)
		}
	}
	r.reportWarning("no local validator named the next proposer, so the fault's targets are random")
	return workload.NoProposer
}
