// Package plan divides a scenario among hosts. A plan is a small directory that every host gets a
// copy of; with a common start time, it is all that the hosts share.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/netem"
)

const (
	planFile   = "plan.json"
	planFormat = 1
	// Under the poisson schedule a phone sends nothing for n blocks with probability e^-n.
	slottedIdleBlocks, poissonIdleBlocks = 6, 15
)

// Options are the choices that a scenario does not make.
type Options struct {
	Hosts []Host `json:"hosts"`
	// Warmup is the least time from genesis to the start of the load when there are several hosts.
	Warmup time.Duration `json:"warmup_ns"`
	// IdleBlocks is the number of consecutive empty blocks after the load from which a validator
	// host concludes that the other hosts' phones are finished. Zero selects a default.
	IdleBlocks int `json:"idle_blocks"`
	// Digests makes hosts hand over digests of the outcomes in place of transaction ids and the
	// ledger. It shrinks the hosts' output about 35 times, but the merged record then has no ledger
	// for a separate checker, so use it only if the output is too large to copy (journal/benchmark.md).
	Digests bool `json:"digests"`
	// LocalPhones gives each phone a device key whose home entry is on the phone's own host, for machines between which a
	// datagram costs more CPU time than on a real network. Only phone hosts with an entry then run phones.
	LocalPhones bool `json:"local_phones,omitempty"`
}

// Plan is a prepared run.
type Plan struct {
	Format int `json:"format"`
	Options
	// WorkerCount is the number of phone processes. Phone i belongs to worker i % WorkerCount.
	WorkerCount  int           `json:"worker_count"`
	LoadDuration time.Duration `json:"load_duration_ns"`

	Directory string             `json:"-"`
	Scenario  *scenario.Scenario `json:"-"`
	Network   *devnet.Network    `json:"-"`
}

// Prepare writes the plan of s, with fresh keys, into directory, which must be empty or absent.
func Prepare(directory string, s *scenario.Scenario, options Options) (*Plan, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("plan directory %s is not empty", directory)
	}
	if options.Digests && s.Phones.HasChurn() {
		return nil, errors.New("digests cannot check a scenario with phone churn")
	}
	parameters, err := BuildParameters(s)
	if err != nil {
		return nil, err
	}
	load, err := workload.Build(s, func(uint32) bool { return false })
	if err != nil {
		return nil, err
	}
	p := &Plan{Format: planFormat, Options: options, LoadDuration: load.Duration, Directory: directory, Scenario: s}
	p.Hosts = slices.Clone(options.Hosts)
	if parameters.Schedule == chain.SchedulePoisson {
		p.IdleBlocks = cmp.Or(p.IdleBlocks, poissonIdleBlocks)
	}
	p.IdleBlocks = cmp.Or(p.IdleBlocks, slottedIdleBlocks)
	spec := devnet.Spec{Stakes: workload.DrawStakes(s), AccountCount: s.Phones.Count, InitialBalance: s.Phones.InitialBalance, Parameters: parameters}
	spec.IdleAccountCount = s.Phones.IdleAccountCount
	for _, link := range workload.DrawValidatorLinks(s) {
		profile, _ := netem.LookupProfile(link) // The scenario is validated.
		spec.UplinksMbit = append(spec.UplinksMbit, float64(profile.UpBitsPerSecond)/1e6)
	}
	if spec.Addresses, err = assignValidators(p.Hosts, s); err != nil {
		return nil, err
	}
	if p.Network, err = devnet.Create(directory, spec); err != nil {
		return nil, err
	}
	if err := p.assignWorkers(); err != nil {
		return nil, err
	}
	return p, errors.Join(CopyScenario(s, directory), record.WriteJSON(filepath.Join(directory, planFile), p))
}

// CopyScenario writes s, and its trace if it has one, into directory.
func CopyScenario(s *scenario.Scenario, directory string) error {
	relocated := *s
	if s.Trace != "" {
		relocated.Trace = "effective-trace.csv"
		if strings.HasSuffix(s.Trace, ".gz") {
			relocated.Trace += ".gz"
		}
		trace, err := os.ReadFile(s.Trace)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(directory, relocated.Trace), trace, 0o600); err != nil {
			return err
		}
	}
	data, err := relocated.Encode()
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, record.ScenarioFile), data, 0o600)
}

// Load opens a directory that Prepare wrote.
func Load(directory string) (p *Plan, err error) {
	p = &Plan{Directory: directory}
	if err := record.ReadJSON(filepath.Join(directory, planFile), p); err != nil {
		return nil, err
	}
	if p.Format != planFormat || p.WorkerCount < 1 {
		return nil, fmt.Errorf("plan %s has format %d and %d workers, expected format %d and at least 1", directory, p.Format, p.WorkerCount, planFormat)
	}
	if p.Scenario, err = scenario.Load(filepath.Join(directory, record.ScenarioFile)); err != nil {
		return nil, err
	}
	if p.Network, err = devnet.Load(directory); err != nil {
		return nil, err
	}
	return p, nil
}

// FindHost returns the host with the given name.
func (p *Plan) FindHost(name string) (Host, error) {
	index := slices.IndexFunc(p.Hosts, func(host Host) bool { return host.Name == name })
	if index < 0 {
		return Host{}, fmt.Errorf("plan %s has no host named %q", p.Directory, name)
	}
	return p.Hosts[index], nil
}

// FindWorkerHost returns the host that runs the worker with index, or the zero value.
func (p *Plan) FindWorkerHost(index int) Host {
	for _, host := range p.Hosts {
		if slices.Contains(host.Workers, index) {
			return host
		}
	}
	return Host{}
}

// GetWorker returns the index of the worker that runs the phone of account.
func (p *Plan) GetWorker(account uint32) int { return int(account) % p.WorkerCount }

// ComputeScheduleEnd returns when the load and every fault are over, from the start of the load.
func (p *Plan) ComputeScheduleEnd() time.Duration {
	end := p.LoadDuration
	for _, fault := range p.Scenario.Faults {
		end = max(end, fault.ComputeEnd())
	}
	return end
}

// BuildExpectations returns what the checker needs to know of s.
func BuildExpectations(s *scenario.Scenario) check.Expectations {
	return check.Expectations{AccountCount: s.Phones.CountAccounts(), InitialBalance: s.Phones.InitialBalance}
}
