package bench

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/barrier"
	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/host"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/summary"
	"github.com/bilvana/mixledger/internal/lab/devnet"
)

const (
	// hostResultsDirectory holds every host's results and logs in the coordinator's output directory.
	hostResultsDirectory = "host-results"
	// remoteStartupTime covers one exchange with the barrier, and a validator's start on one core.
	remoteStartupTime = 3 * time.Second
)

// JoinOptions are the arguments of Join. All but Host are the same on every host.
type JoinOptions struct {
	Plan plan.Options
	// Secret keeps other parties from fetching the plan's keys.
	Secret string
	// Host needs no Start and no DataDirectory.
	Host host.Options
}

// Join runs one host's share of s, in step with the same call on the other hosts. The first phone host
// is the coordinator: it prepares the plan, merges the results and returns the summary. The others return nil.
func Join(ctx context.Context, s *scenario.Scenario, options JoinOptions) (*summary.Summary, error) {
	hosts, name, outputDirectory := options.Plan.Hosts, options.Host.Name, options.Host.OutputDirectory
	index := slices.IndexFunc(hosts, func(h plan.Host) bool { return h.RunsPhones })
	if index < 0 || !slices.ContainsFunc(hosts, func(h plan.Host) bool { return h.Name == name }) {
		return nil, fmt.Errorf("the host list must have a phone host and a host named %q", name)
	}
	token, err := deriveToken(s, options)
	if err != nil {
		return nil, err
	}
	address := net.JoinHostPort(hosts[index].Address, strconv.Itoa(hosts[index].FirstPort-1))
	client := barrier.NewClient(address, token, name)
	return runInWorkDirectory(options.Host, func(workDirectory string) (*summary.Summary, error) {
		if name != hosts[index].Name {
			return nil, runShare(ctx, client, workDirectory, options.Host)
		}
		p, err := plan.Prepare(filepath.Join(workDirectory, "served-plan"), s, options.Plan)
		if err != nil {
			return nil, err
		}
		resultDirectory := filepath.Join(outputDirectory, hostResultsDirectory)
		server, err := startBarrier(ctx, p, address, token, resultDirectory)
		if err != nil {
			return nil, err
		}
		err = runShare(ctx, client, workDirectory, options.Host)
		server.WaitForResults(ctx)
		closeErr := server.Close()
		result, mergeErr := Merge(p, []string{resultDirectory}, outputDirectory)
		if result != nil && err != nil {
			result.Violations.Addf(check.KindIncomplete, "the run ended early")
		}
		return result, errors.Join(err, closeErr, mergeErr)
	})
}

// deriveToken binds the secret to the run's inputs, so that a host with other inputs is refused.
func deriveToken(s *scenario.Scenario, options JoinOptions) (string, error) {
	portable := *s
	portable.Trace = filepath.Base(s.Trace)
	data, err := json.Marshal([]any{options.Secret, options.Plan, portable})
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:]), err
}

func startBarrier(ctx context.Context, p *plan.Plan, address, token, resultDirectory string) (*barrier.Server, error) {
	config := barrier.Config{Token: token, BlockInterval: p.Network.GetParameters().BlockInterval, PlanDirectory: p.Directory, ResultDirectory: resultDirectory}
	for _, planned := range p.Hosts {
		config.HostNames = append(config.HostNames, planned.Name)
		config.StartupTime = max(config.StartupTime, remoteStartupTime+p.Network.EstimateStartupTime(len(planned.Validators)))
	}
	if _, port, _ := net.SplitHostPort(address); !devnet.IsLoopback(address) {
		address = ":" + port
	}
	listener, err := barrier.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return barrier.Serve(listener, config)
}

// runShare fetches the plan, runs the host and uploads its results and logs, also after a failure.
func runShare(ctx context.Context, client *barrier.Client, workDirectory string, options host.Options) error {
	planDirectory := filepath.Join(workDirectory, "plan")
	options.Barrier, options.DataDirectory, options.OutputDirectory = client, filepath.Join(workDirectory, "data"), filepath.Join(workDirectory, "result")
	if err := errors.Join(os.Mkdir(options.OutputDirectory, 0o700), client.FetchPlan(ctx, planDirectory)); err != nil {
		return err
	}
	// An interrupted host still reports its failure and delivers what it has.
	reporting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	go client.RunReports(reporting)
	err := errors.Join(runPlan(ctx, planDirectory, options), ctx.Err())
	if failure := client.GetDecision().Failure; failure != "" {
		err = errors.New(failure)
	} else if err != nil {
		client.UpdateReport(func(report *barrier.Report) { report.Failure = err.Error() })
	}
	if !client.SendReport(reporting) {
		return err
	}
	return errors.Join(err, client.UploadResult(reporting, options.OutputDirectory))
}

func runPlan(ctx context.Context, planDirectory string, options host.Options) error {
	p, err := plan.Load(planDirectory)
	if err != nil {
		return err
	}
	planned, err := p.FindHost(options.Name)
	if err != nil {
		return err
	}
	if len(planned.Validators) > 0 {
		p.Network.GetAllocation() // Derives the account keys before the chain's clock runs.
	}
	if options.Start, err = options.Barrier.WaitForGenesis(ctx); err != nil {
		return err
	}
	return host.Run(ctx, p, options)
}
