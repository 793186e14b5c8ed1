package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/lab/audit"
	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/carrying"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
	"github.com/bilvana/mixledger/internal/lab/audit/presence"
)

type auditCommand struct {
	Runs     []string `arg:"" optional:"" type:"existingdir" help:"Output directories of benchmark runs with capture = true."`
	Out      string   `required:"" placeholder:"DIRECTORY" help:"Where to write audit.json and audit.html."`
	Simulate bool     `help:"Also simulate long histories. It is implied if no run is given."`

	Only         string `placeholder:"TEXT" group:"Simulation" help:"Simulate only the experiments whose \"schedule/condition\" contains this, such as slotted/healthy, slotted/carried or slotted/presence."`
	Phones       int    `default:"60000" group:"Simulation" help:"Number of phones."`
	LayerSize    int    `default:"80" group:"Simulation" help:"Mixes in each layer."`
	Transactions int    `default:"1000" group:"Simulation" help:"Length of each account's history."`
	Accounts     int    `default:"40" group:"Simulation" help:"Accounts that are attacked."`
	LinkFrames   int    `default:"500000" group:"Simulation" help:"Frames sent through the phone link for each link profile."`
	Seed         uint64 `default:"1" group:"Simulation" help:"Seed of all draws."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	if err := audit.PrepareDirectory(c.Out); err != nil {
		return err
	}
	var report audit.Report
	for _, directory := range c.Runs {
		run, err := capture.Load(directory)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		report.Captures = append(report.Captures, run.Audit())
	}
	if c.Simulate || len(c.Runs) == 0 {
		if err := c.runSimulations(ctx, &report); err != nil {
			return err
		}
	}
	if err := report.Write(c.Out); err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "%s\nplots: %s\n", &report, filepath.Join(c.Out, audit.HTMLFile))
	return nil
}

// The names that --only matches for the simulation of carried payments and for the model of rarely online phones.
const carryingExperiment, presenceExperiment = "slotted/carried", "slotted/presence"

// maxCarriedPayments bounds the histories of carried payments, each of which costs a draw for every phone.
const maxCarriedPayments = 300

func (c *auditCommand) runSimulations(ctx context.Context, report *audit.Report) (err error) {
	scale := history.Scale{Phones: c.Phones, LayerSize: c.LayerSize, Transactions: c.Transactions, Accounts: c.Accounts, LinkFrames: c.LinkFrames, Seed: c.Seed}
	if err := scale.Validate(); err != nil {
		return err
	}
	experiments := slices.DeleteFunc(history.ListExperiments(), func(experiment history.Experiment) bool {
		return !strings.Contains(string(experiment.Schedule)+"/"+experiment.Condition.Name, c.Only)
	})
	includesCarrying, workerCount := strings.Contains(carryingExperiment, c.Only), runtime.GOMAXPROCS(0)
	if strings.Contains(presenceExperiment, c.Only) {
		report.Presence = presence.Run(presence.Scale{Phones: c.Phones, LayerSize: c.LayerSize, Seed: c.Seed})
	} else if len(experiments) == 0 && !includesCarrying {
		return fmt.Errorf("--only %q matches no experiment", c.Only)
	}
	fmt.Fprintf(os.Stderr, "simulating on %d cores\n", workerCount)
	if len(experiments) > 0 {
		report.History, err = history.Run(ctx, scale, experiments, workerCount)
	}
	if includesCarrying && err == nil {
		report.Carrying, err = carrying.Run(ctx, carrying.Scale{
			Phones: c.Phones, PhonesPerEntry: c.Phones / c.LayerSize, Payments: min(c.Transactions, maxCarriedPayments), Seed: c.Seed,
		}, workerCount)
	}
	return err
}
