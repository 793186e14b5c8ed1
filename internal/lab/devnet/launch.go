package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
)

const readyPollInterval = 200 * time.Millisecond

// LaunchOptions describes a network of equal stakes on loopback, without link emulation.
type LaunchOptions struct {
	// Executable is the mixledger binary. It defaults to the running program.
	Executable     string
	Directory      string
	ValidatorCount int
	AccountCount   int
	InitialBalance uint64
	// Parameters defaults to the product's.
	Parameters *chain.Parameters
}

// Launch creates a network in options.Directory and starts every validator. The caller calls
// WaitUntilReady and, in the end, Stop.
func Launch(ctx context.Context, options LaunchOptions) (*Cluster, error) {
	if options.ValidatorCount < chain.LayerCount || options.ValidatorCount > chain.MaxValidators {
		return nil, fmt.Errorf("validator count is %d, expected %d to %d", options.ValidatorCount, chain.LayerCount, chain.MaxValidators)
	}
	firstPort, err := FindFreePorts(ctx, options.ValidatorCount)
	if err != nil {
		return nil, err
	}
	spec := Spec{
		Addresses:    ListAddresses(LoopbackHost, firstPort, options.ValidatorCount),
		AccountCount: options.AccountCount, InitialBalance: options.InitialBalance, Parameters: chain.GetDefaultParameters(""),
	}
	if options.Parameters != nil {
		spec.Parameters = *options.Parameters
	}
	network, err := Create(options.Directory, spec)
	if err != nil {
		return nil, err
	}
	return network.Run(options.Executable)
}

// Run installs every validator in the network's own directory and starts them. A network that ran
// there before continues its chain.
func (n *Network) Run(executable string) (*Cluster, error) {
	start := time.Now().Add(n.EstimateStartupTime(len(n.manifest.Template.Members)))
	if previous, err := chain.LoadGenesis(filepath.Join(n.directory, node.GenesisFile)); err == nil {
		start = previous.Time
	}
	options := InstallOptions{Executable: executable, Directory: n.directory, LogDirectory: filepath.Join(n.directory, "logs"), Start: start}
	for index := range n.manifest.Template.Members {
		options.Indexes = append(options.Indexes, index)
	}
	cluster, err := n.Install(options)
	if err != nil {
		return nil, err
	}
	return cluster, cluster.Start()
}

// Start starts every validator. After an error, none is running.
func (c *Cluster) Start() error {
	err := RunParallel(len(c.Validators), func(i int) error { return c.Validators[i].Start() })
	if err != nil {
		c.Stop()
	}
	return err
}

// Stop shuts every validator down.
func (c *Cluster) Stop() {
	var group sync.WaitGroup
	for _, validator := range c.Validators {
		group.Go(validator.Stop)
	}
	group.Wait()
}

// WaitUntilReady returns once every validator that no roster change has removed serves phones, or with the first crash.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	for _, validator := range c.Validators {
		for {
			if err := c.TakeCrash(); err != nil {
				return err
			}
			if status, _, err := validator.FetchStatus(ctx); err == nil && (status.Ready || status.Removed || status.Name == "") {
				break
			}
			if !process.SleepUntil(ctx, time.Now().Add(readyPollInterval)) {
				return fmt.Errorf("%s is not ready; see %s: %w", FormatName(validator.Index), validator.LogPath, ctx.Err())
			}
		}
	}
	return nil
}

// TakeCrash returns the first result of Validator.TakeCrash that is not nil.
func (c *Cluster) TakeCrash() error {
	for _, validator := range c.Validators {
		if err := validator.TakeCrash(); err != nil {
			return err
		}
	}
	return nil
}
