// Package host runs one host's share of a benchmark plan: its validators, its phone workers and the
// faults on them. A run on one machine is a plan with one host.
package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/barrier"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/labnode"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

// Options are the arguments of Run.
type Options struct {
	// Executable is the mixledger binary.
	Executable string
	// Name selects the host in the plan.
	Name string
	// Start is the genesis time, the same on every host.
	Start time.Time
	// DataDirectory holds the validators' disks, and OutputDirectory the results and logs.
	DataDirectory, OutputDirectory string
	// KeepData keeps the validators' directories after the record is read.
	KeepData bool
	// Profile stores CPU and heap profiles of eight validators per layer and a CPU profile of one phone worker.
	Profile bool
	// Activity samples each validator for the shares of computing, sending and waiting in the summary.
	Activity bool
	// Pin confines each validator to a core of its own, and the phone workers to the other cores.
	Pin      bool
	Progress io.Writer
	// Barrier, if not nil, decides when the load starts and when the run ends. Without it, the hosts of a
	// plan do not communicate.
	Barrier *barrier.Client
}

type run struct {
	plan    *plan.Plan
	host    plan.Host
	options Options

	cluster        *devnet.Cluster
	addresses      []netip.AddrPort // of all validators, for partitions
	disk           *diskReader
	targets        []*target
	workers        []*worker
	workersStopped bool
	workerCores    []int // empty unless the validators are pinned
	// warmupCounters holds the counters at the start of the load.
	warmupCounters map[string]uint64

	// These times have monotonic readings, so a step of the wall clock does not move the schedule.
	startedAt, genesisTime time.Time
	lastPrint              struct {
		at      time.Time
		height  uint64
		cpuTime time.Duration
	}

	mutex     sync.Mutex
	loadStart time.Time // written once, before the faults start
	result    Result
}

// Run runs the host's share until it is finished or ctx is done, and stores what it recorded either
// way. It returns an error if the load never started or the result could not be stored; other
// failures are in the Result. Called again with the same options, it resumes the validators.
func Run(ctx context.Context, p *plan.Plan, options Options) (err error) {
	r := &run{plan: p, options: options, startedAt: time.Now(), genesisTime: process.ConvertToMonotonic(options.Start)}
	r.lastPrint.at = r.startedAt
	if r.host, err = p.FindHost(options.Name); err != nil {
		return err
	}
	if err := r.install(); err != nil {
		return err
	}
	background, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	err = r.execute(background, &group)
	cancel()
	group.Wait()
	r.stopWorkers()
	r.saveStatuses()
	if options.Activity && !r.loadStart.IsZero() {
		r.collectActivity()
	}
	r.cluster.Stop()
	if !r.loadStart.IsZero() {
		if errors.Is(err, context.Canceled) {
			r.reportWarning("host %s was interrupted", r.host.Name)
		} else {
			r.reportFailure(err)
			r.announceFailure(err)
		}
		err = r.saveResult()
	}
	// An interrupted host keeps its data, so that it can resume.
	if err == nil && ctx.Err() == nil && !options.KeepData {
		err = r.removeData()
	}
	return err
}

func (r *run) getLogDirectory() string { return filepath.Join(r.options.OutputDirectory, "logs") }

func (r *run) install() error {
	s := r.plan.Scenario
	links := workload.DrawValidatorLinks(s)
	_, err := os.Stat(filepath.Join(r.options.DataDirectory, node.GenesisFile))
	if r.result.Resumed = err == nil; !r.result.Resumed {
		if err := RemoveResults(r.options.OutputDirectory); err != nil {
			return err
		}
	}
	r.cluster, err = r.plan.Network.Install(devnet.InstallOptions{
		Executable: r.options.Executable, Directory: r.options.DataDirectory, LogDirectory: r.getLogDirectory(),
		Indexes: r.host.Validators, Start: r.options.Start,
		Configure: func(index int, config *node.Config, hooks *labnode.Hooks) {
			profile, _ := netem.LookupProfile(links[index]) // The scenario is validated.
			config.UplinkMbit = float64(profile.UpBitsPerSecond) / 1e6
			config.FullHistory = r.host.ExportsLedger && index == r.host.Validators[0] // saveLedger reads its disk.
			hooks.DisableScheduler = !s.Validators.EgressScheduler
			hooks.RecordsActivity = r.options.Activity
			hooks.DatagramCPUTime = s.Validators.DatagramCPUTime.Duration()
			if s.Emulator {
				hooks.LinkProfile, hooks.LinkSeed = profile.Name, workload.DrawLinkSeed(s, "validator", index)
			}
		},
	})
	if err != nil {
		return err
	}
	if err := errors.Join(r.markReplacement(), r.pinValidators()); err != nil {
		return err
	}
	r.result.Name, r.result.Start, r.result.ChainID = r.host.Name, r.cluster.Genesis.Time, r.cluster.Genesis.ID().String()
	r.disk = newDiskReader(r.cluster)
	for _, validator := range r.cluster.Validators {
		m := &monitor{validator: validator, genesisTime: r.genesisTime, blockInterval: r.cluster.Genesis.Parameters.BlockInterval, counters: map[string]resettableCounter{}}
		r.targets = append(r.targets, &target{
			Validator: validator, monitor: m, disk: r.disk,
			partitions: map[int][]netip.AddrPort{}, degradations: map[int]labnode.Degradation{},
		})
	}
	return r.resolveAddresses()
}

func (r *run) pinValidators() error {
	if !r.options.Pin {
		return nil
	}
	cores, err := process.ListCores()
	if err != nil {
		return err
	}
	validators := r.cluster.Validators
	if required := len(validators) + min(len(r.host.Workers), 1); len(cores) < required {
		return fmt.Errorf("host %s has %d cores, expected at least %d to pin its validators", r.host.Name, len(cores), required)
	}
	// The last cores, since the first one usually handles the interrupts.
	r.workerCores = cores[:len(cores)-len(validators)]
	for i, validator := range validators {
		validator.Pin(cores[len(r.workerCores)+i])
	}
	return nil
}

// markReplacement handles a host that starts without data after the load has begun. It replaces a lost
// machine whose validators may have signed, so they must start as wiped and not as new.
func (r *run) markReplacement() error {
	if r.result.Resumed || r.canObserveAllHosts() || r.startedAt.Before(r.roundUpToSlot(r.plan.Warmup)) {
		return nil
	}
	r.reportWarning("host %s started %v after genesis, during the load, so it runs no phones and its validators start as wiped",
		r.host.Name, r.startedAt.Sub(r.genesisTime).Round(time.Second))
	r.result.Resumed = true
	for _, validator := range r.cluster.Validators {
		if err := validator.WipeData(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) startProcesses(ctx context.Context, group *sync.WaitGroup) error {
	if err := r.cluster.Start(); err != nil {
		return err
	}
	for _, t := range r.targets {
		// A restarted process may not be listening yet, so a failure is retried after the next sample.
		group.Go(func() { t.monitor.run(ctx, func() { _ = t.sendHookState(ctx) }) })
	}
	// The stores of a resumed host's phones were in memory. Phones with empty stores would offer their payments again.
	if !r.result.Resumed {
		for _, index := range r.host.Workers {
			w, err := r.startWorker(index)
			if err != nil {
				return err
			}
			r.workers = append(r.workers, w)
		}
	}
	r.printf("started %d validators and %d phone workers; logs are in %s", len(r.targets), len(r.workers), r.getLogDirectory())
	return nil
}

func (r *run) execute(ctx context.Context, group *sync.WaitGroup) error {
	if err := r.startProcesses(ctx, group); err != nil {
		return err
	}
	if err := r.approvePayout(ctx); err != nil {
		return err
	}
	loadStart, err := r.chooseLoadStart(ctx)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	r.loadStart = loadStart
	r.mutex.Unlock()
	r.printf("the load starts %v after genesis and lasts %v", loadStart.Sub(r.genesisTime), r.plan.LoadDuration)
	for _, w := range r.workers {
		if err := w.announceLoadStart(loadStart); err != nil {
			return err
		}
	}
	faultsDone := make(chan struct{})
	group.Go(func() {
		defer close(faultsDone)
		if process.SleepUntil(ctx, loadStart) {
			r.warmupCounters = r.sumCounters()
			r.runFaults(ctx)
		}
	})
	if r.options.Profile {
		r.startProfiles(ctx, group)
	}
	return r.waitForEnd(ctx, faultsDone)
}
