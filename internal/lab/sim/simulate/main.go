// Command simulate runs seeds of the deterministic simulator; see docs/simulation.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"

	"github.com/alecthomas/kong"

	"github.com/bilvana/mixledger/internal/lab/sim"
)

// garbageCollectionPercent trades memory for speed: a run's live heap is only a few megabytes.
const garbageCollectionPercent = 1600

type seedRange struct {
	First             uint64 `default:"0" help:"First seed."`
	Count             uint64 `default:"1000" help:"Number of seeds."`
	ForksOnly         bool   `help:"Disable the checks of single votes and certificates."`
	StallsOnly        bool   `help:"Skip the seeds without stalled heights and restarts."`
	WipesAfterRestart bool   `help:"Give every seed one schedule: a disk is lost right after a restart block."`
	Blackouts         bool   `help:"Give every seed a blackout of 20 or more validators."`
	Departures        bool   `help:"Give every seed members that stop for good after a proposal's approval."`
}

type runCommand struct{ seedRange }

func (c *runCommand) Run(ctx context.Context) error {
	options := sim.Options{ForksOnly: c.ForksOnly, StallsOnly: c.StallsOnly, WipesAfterRestart: c.WipesAfterRestart, Blackouts: c.Blackouts, Departures: c.Departures}
	summary := sim.RunSeeds(ctx, c.First, c.Count, runtime.GOMAXPROCS(0), options)
	if err := summary.WriteReport(os.Stdout); err != nil {
		return err
	}
	if len(summary.Failures) > 0 {
		return fmt.Errorf("replay the first failure with: trace %d", summary.Failures[0].Seed)
	}
	return ctx.Err()
}

type traceCommand struct {
	Seed              uint64 `arg:""`
	ForksOnly         bool   `help:"Disable the checks of single votes and certificates."`
	WipesAfterRestart bool   `help:"As for run."`
	Blackouts         bool   `help:"As for run."`
	Departures        bool   `help:"As for run."`
}

func (c *traceCommand) Run() error {
	options := sim.Options{Trace: os.Stdout, ForksOnly: c.ForksOnly, WipesAfterRestart: c.WipesAfterRestart, Blackouts: c.Blackouts, Departures: c.Departures}
	if violation := sim.Run(c.Seed, options).Violation; violation != nil {
		return violation
	}
	return nil
}

func main() {
	var commands struct {
		Run    runCommand    `cmd:"" help:"Run a range of seeds on GOMAXPROCS cores and print a summary."`
		Trace  traceCommand  `cmd:"" help:"Print every fault, message and commit of one seed."`
		Mutate mutateCommand `cmd:"" aliases:"plant" help:"Run the seeds once per mutation of the source and fail unless each is detected. Run it in the module root."`
	}
	debug.SetGCPercent(garbageCollectionPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	command := kong.Parse(&commands, kong.Name("simulate"), kong.BindTo(ctx, (*context.Context)(nil)))
	err := command.Run()
	stop()
	command.FatalIfErrorf(err)
}
