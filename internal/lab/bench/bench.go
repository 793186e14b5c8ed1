// Package bench runs load tests and checks their records. docs/benchmark.md is the manual.
//
// A run has three steps: plan.Prepare divides a scenario among hosts, host.Run runs one host's
// share, and Merge combines and checks the hosts' results. RunLocal does all three with one host,
// and Join with several.
package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/host"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/summary"
	"github.com/bilvana/mixledger/internal/lab/devnet"
)

// RunLocal runs s on this machine and writes the record to options.OutputDirectory. It sets the
// options Name, Start and DataDirectory itself. The caller inspects Summary.Violations.
func RunLocal(ctx context.Context, s *scenario.Scenario, options host.Options) (*summary.Summary, error) {
	return runInWorkDirectory(options, func(workDirectory string) (*summary.Summary, error) {
		return runSoleHost(ctx, s, options, workDirectory)
	})
}

// runInWorkDirectory clears the output directory and calls run with a temporary directory inside it,
// because the system's temporary directory may be in memory.
func runInWorkDirectory(options host.Options, run func(workDirectory string) (*summary.Summary, error)) (*summary.Summary, error) {
	if err := clearOutputDirectory(options.OutputDirectory); err != nil {
		return nil, err
	}
	workDirectory, err := os.MkdirTemp(options.OutputDirectory, "work-")
	if err != nil {
		return nil, err
	}
	result, err := run(workDirectory)
	if !options.KeepData {
		err = errors.Join(err, os.RemoveAll(workDirectory))
	}
	return result, err
}

func runSoleHost(ctx context.Context, s *scenario.Scenario, options host.Options, workDirectory string) (*summary.Summary, error) {
	firstPort, err := devnet.FindFreePorts(ctx, s.Validators.Count)
	if err != nil {
		return nil, err
	}
	local := plan.Host{Name: "local", Address: devnet.LoopbackHost, FirstPort: firstPort, RunsValidators: true, RunsPhones: true}
	p, err := plan.Prepare(filepath.Join(workDirectory, "plan"), s, plan.Options{Hosts: []plan.Host{local}})
	if err != nil {
		return nil, err
	}
	options.Name, options.DataDirectory = local.Name, filepath.Join(workDirectory, "data")
	options.Start = time.Now().Add(p.Network.EstimateStartupTime(s.Validators.Count)).Truncate(time.Millisecond)
	if err := host.Run(ctx, p, options); err != nil {
		return nil, err
	}
	result, err := Merge(p, []string{options.OutputDirectory}, options.OutputDirectory)
	if err != nil {
		return nil, err
	}
	return result, errors.Join(host.RemoveResults(options.OutputDirectory), ctx.Err())
}

// clearOutputDirectory removes the files of an earlier run, so that a failed run cannot pass for it.
func clearOutputDirectory(directory string) error {
	return errors.Join(os.MkdirAll(directory, 0o750), os.RemoveAll(filepath.Join(directory, hostResultsDirectory)), record.RemoveMatches(directory,
		record.PaymentsFile, record.LedgerFile, record.CommitsFile, record.BalancesFile, record.PacketsFile,
		record.BlocksFile, record.SummaryFile, record.TimelineFile, "logs/validator-*", "logs/phones*"))
}

// CheckDirectory runs the checker on the files of a finished run.
func CheckDirectory(directory string) error {
	s, err := scenario.Load(filepath.Join(directory, record.ScenarioFile))
	if err != nil {
		return err
	}
	stored, err := record.Read(directory)
	if err != nil {
		return err
	}
	return check.VerifyRecord(stored, plan.BuildExpectations(s)).Err()
}
