package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench"
	"github.com/bilvana/mixledger/internal/lab/bench/host"
	"github.com/bilvana/mixledger/internal/lab/bench/phones"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/plot"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/summary"
)

type benchCommand struct {
	Local      benchRunCommand        `cmd:"" name:"run" default:"withargs" help:"Run a scenario on this machine (the default)."`
	Join       benchJoinCommand       `cmd:"" help:"Run a scenario on several machines, with the same command on each."`
	Prepare    benchPrepareCommand    `cmd:"" help:"Create keys and a plan for machines that do not coordinate."`
	Host       benchHostCommand       `cmd:"" help:"Run one machine's share of a plan."`
	Merge      benchMergeCommand      `cmd:"" help:"Merge and check the machines' results."`
	Check      benchCheckCommand      `cmd:"" help:"Check the record of a finished run again."`
	Invariants benchInvariantsCommand `cmd:"" aliases:"promises" help:"Check a record against the four guarantees, with an independent checker."`
	Plot       benchPlotCommand       `cmd:"" help:"Draw latency and load over time as an SVG image."`
	Worker     benchWorkerCommand     `cmd:"" hidden:""`
	Node       benchNodeCommand       `cmd:"" hidden:""`
}

type benchHostFlags struct {
	Out      string `required:"" type:"path" placeholder:"DIRECTORY" help:"Directory for results and logs."`
	KeepData bool   `help:"Keep the validators' directories after the run."`
	Profile  bool   `help:"Store pprof profiles beside the logs."`
	Activity bool   `help:"Measure how long validators compute, send and wait in each step of a slot."`
	Pin      bool   `help:"Confine each validator to a core of its own, and the phones to the other cores."`
}

func (f benchHostFlags) buildOptions() (host.Options, error) {
	executable, err := os.Executable()
	return host.Options{
		Executable: executable, OutputDirectory: f.Out, KeepData: f.KeepData, Profile: f.Profile, Activity: f.Activity, Pin: f.Pin, Progress: os.Stderr,
	}, err
}

type benchRunCommand struct {
	Scenario string         `arg:"" type:"existingfile" help:"Scenario file."`
	Flags    benchHostFlags `embed:""`
}

func (c *benchRunCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	options, err := c.Flags.buildOptions()
	if err != nil {
		return err
	}
	return printSummary(bench.RunLocal(ctx, s, options))
}

func printSummary(result *summary.Summary, err error) error {
	if result == nil {
		return err
	}
	fmt.Fprint(standardOutput, result)
	if err = errors.Join(err, result.Violations.Err()); err == nil {
		fmt.Fprintln(standardOutput, "the record passed its check")
	}
	return err
}

type benchPlanFlags struct {
	Scenario    string `arg:"" type:"existingfile" help:"Scenario file."`
	Hosts       string `required:"" type:"existingfile" placeholder:"FILE" help:"Host list, with lines of NAME ROLES [ADDRESS[:FIRST_PORT]]."`
	Digests     bool   `help:"Check outcomes on the hosts and hand over only digests and latencies."`
	LocalPhones bool   `help:"Run each phone on the host of its entry."`
}

func (f benchPlanFlags) loadFiles() (s *scenario.Scenario, options plan.Options, err error) {
	if s, err = scenario.Load(f.Scenario); err != nil {
		return nil, options, err
	}
	hostList, err := os.ReadFile(f.Hosts)
	if err != nil {
		return nil, options, err
	}
	options.Digests, options.LocalPhones = f.Digests, f.LocalPhones
	options.Hosts, err = plan.ParseHosts(string(hostList))
	return s, options, err
}

type benchJoinCommand struct {
	Plan   benchPlanFlags `embed:""`
	Name   string         `required:"" help:"This machine's name in the host list."`
	Secret string         `required:"" env:"MIXLEDGER_BENCH_SECRET" help:"Any text, the same on every host."`
	Flags  benchHostFlags `embed:""`
}

func (c *benchJoinCommand) Run(ctx context.Context) error {
	s, planOptions, err := c.Plan.loadFiles()
	if err != nil {
		return err
	}
	hostOptions, err := c.Flags.buildOptions()
	if err != nil {
		return err
	}
	hostOptions.Name = c.Name
	return printSummary(bench.Join(ctx, s, bench.JoinOptions{Plan: planOptions, Secret: c.Secret, Host: hostOptions}))
}

type benchPrepareCommand struct {
	Plan       benchPlanFlags `embed:""`
	Out        string         `required:"" type:"path" placeholder:"DIRECTORY" help:"Plan directory to create."`
	Warmup     time.Duration  `default:"40s" help:"Time from genesis to the start of the load."`
	IdleBlocks int            `help:"Empty blocks after the load at which validator hosts stop (default: 6, or 15 under poisson)."`
}

func (c *benchPrepareCommand) Run() error {
	s, options, err := c.Plan.loadFiles()
	if err != nil {
		return err
	}
	options.Warmup, options.IdleBlocks = c.Warmup, c.IdleBlocks
	p, err := plan.Prepare(c.Out, s, options)
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "%s: %d validators and %d phones in %d workers on %d hosts\n", c.Out, s.Validators.Count, s.Phones.Count, p.WorkerCount, len(p.Hosts))
	for _, planned := range p.Hosts {
		if planned.ExportsLedger {
			fmt.Fprintf(standardOutput, "host %s exports the ledger\n", planned.Name)
		}
	}
	return nil
}

type benchHostCommand struct {
	Plan  string         `arg:"" type:"existingdir" help:"Plan directory."`
	Name  string         `required:"" help:"This machine's name in the host list."`
	Start string         `required:"" placeholder:"TIME" help:"Genesis time, the same on every host: Unix seconds or RFC 3339."`
	Data  string         `required:"" type:"path" placeholder:"DIRECTORY" help:"Directory for the validators' disks."`
	Flags benchHostFlags `embed:""`
}

func (c *benchHostCommand) Run(ctx context.Context) error {
	p, err := plan.Load(c.Plan)
	if err != nil {
		return err
	}
	options, err := c.Flags.buildOptions()
	if err != nil {
		return err
	}
	options.Name, options.DataDirectory = c.Name, c.Data
	if seconds, err := strconv.ParseInt(c.Start, 10, 64); err == nil {
		options.Start = time.Unix(seconds, 0)
	} else if options.Start, err = time.Parse(time.RFC3339, c.Start); err != nil {
		return fmt.Errorf("--start is %q, expected Unix seconds or an RFC 3339 time", c.Start)
	}
	return host.Run(ctx, p, options)
}

type benchMergeCommand struct {
	Plan    string   `arg:"" type:"existingdir" help:"Plan directory."`
	Results []string `arg:"" type:"existingdir" help:"Directories to search for the hosts' output."`
	Out     string   `required:"" type:"path" placeholder:"DIRECTORY" help:"Directory for the merged record."`
}

func (c *benchMergeCommand) Run() error {
	p, err := plan.Load(c.Plan)
	if err != nil {
		return err
	}
	return printSummary(bench.Merge(p, c.Results, c.Out))
}

type benchCheckCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Output directory of a run."`
}

func (c *benchCheckCommand) Run() error { return bench.CheckDirectory(c.Directory) }

type benchPlotCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Output directory of a run."`
	Out       string `type:"path" placeholder:"FILE" help:"Image to write (default: timeline.svg in the run's directory)."`
	Title     string `help:"Heading (default: the directory's name)."`
}

func (c *benchPlotCommand) Run() error {
	path := cmp.Or(c.Out, filepath.Join(c.Directory, "timeline.svg"))
	if err := plot.DrawDirectory(c.Directory, cmp.Or(c.Title, filepath.Base(c.Directory)), path); err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, path)
	return nil
}

type benchWorkerCommand struct {
	Plan    string `arg:""`
	Genesis string `required:""`
	Result  string `required:""`
	Index   int    `required:""`
	Profile string
}

func (c *benchWorkerCommand) Run(ctx context.Context) error {
	if c.Profile != "" {
		file, err := os.Create(c.Profile)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return phones.RunWorker(ctx, phones.Options{PlanDirectory: c.Plan, GenesisPath: c.Genesis, ResultPath: c.Result, Index: c.Index}, os.Stdin, standardOutput)
}
