package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/lab/audit"
	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
)

type auditCommand struct {
	Runs     []string `arg:"" optional:"" type:"existingdir" help:"Output directories of benchmark runs with capture = true."`
	Out      string   `required:"" placeholder:"DIRECTORY" help:"Where to write audit.json and audit.html."`
	Simulate bool     `help:"Also simulate long histories. It is implied if no run is given."`

	Only         string `placeholder:"TEXT" group:"Simulation" help:"Simulate only the experiments whose \"schedule/condition\" contains this, such as slotted/healthy."`
	Phones       int    `default:"60000" group:"Simulation" help:"Number of phones."`
	LayerSize    int    `default:"80" group:"Simulation" help:"Mixes in each layer."`
	Transactions int    `default:"1000" group:"Simulation" help:"Length of each account's history."`
	Accounts     int    `default:"40" group:"Simulation" help:"Accounts that are attacked."`
	LinkFrames   int    `default:"500000" group:"Simulation" help:"Frames sent through the phone link for each link profile."`
	Seed         uint64 `default:"1" group:"Simulation" help:"Seed of all draws."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	var report audit.Report
	for _, directory := range c.Runs {
		run, err := capture.Load(directory)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		report.Captures = append(report.Captures, run.Audit())
	}
	if c.Simulate || len(c.Runs) == 0 {
		experiments := slices.DeleteFunc(history.ListExperiments(), func(experiment history.Experiment) bool {
			return !strings.Contains(string(experiment.Schedule)+"/"+experiment.Condition.Name, c.Only)
		})
		if len(experiments) == 0 {
			return fmt.Errorf("--only %q matches no experiment", c.Only)
		}
		fmt.Printf("simulating %d experiments on %d cores\n", len(experiments), runtime.GOMAXPROCS(0))
		scale := history.Scale{Phones: c.Phones, LayerSize: c.LayerSize, Transactions: c.Transactions, Accounts: c.Accounts, LinkFrames: c.LinkFrames, Seed: c.Seed}
		var err error
		if report.History, err = history.Run(ctx, scale, experiments, runtime.GOMAXPROCS(0)); err != nil {
			return err
		}
	}
	if err := report.Write(c.Out); err != nil {
		return err
	}
	fmt.Printf("%s\nplots: %s\n", &report, filepath.Join(c.Out, audit.HTMLFile))
	return nil
}
