package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/bilvana/mixledger/internal/base/heapreserve"
	"github.com/bilvana/mixledger/internal/base/logqueue"
	"github.com/bilvana/mixledger/internal/base/secretmemory"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
	"github.com/bilvana/mixledger/internal/node/release"
)

// minValidatorThreads keeps block checks from holding every Go thread, which would delay mix departures
// until the Go scheduler's next preemption.
const minValidatorThreads = 2

const logDrainTimeout = 2 * time.Second

type nodeCommand struct {
	Directory            string     `arg:"" help:"Node directory, from 'mixledger init'."`
	LogLevel             slog.Level `default:"info" help:"debug, info, warn or error."`
	AllowVolatileStorage bool       `env:"MIXLEDGER_ALLOW_VOLATILE_STORAGE" help:"Run from a directory in memory. Only for test networks: a power cut then loses confirmed payments."`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	return c.runValidator(ctx, func(*node.Environment) error { return nil })
}

// runValidator runs the validator in the environment that adjust leaves, or becomes the later release that does.
func (c *nodeCommand) runValidator(ctx context.Context, adjust func(*node.Environment) error) error {
	for {
		if successor, err := (release.Store{NodeDirectory: c.Directory}).FindSuccessor(chain.CurrentFormat); err != nil {
			return err
		} else if successor != "" {
			// From here on SIGTERM ends the process at once. The successor would not learn of one that was caught.
			if signal.Reset(os.Interrupt, syscall.SIGTERM); ctx.Err() != nil {
				return nil //nolint:nilerr // A signal is an ordinary end.
			}
			return release.Exec(successor)
		}
		if err := c.runOwnRelease(ctx, adjust); !errors.Is(err, node.ErrUpgraded) {
			return err
		}
	}
}

// runOwnRelease cannot be stopped or blocked by a reader of its log, or by a closed terminal.
func (c *nodeCommand) runOwnRelease(ctx context.Context, adjust func(*node.Environment) error) (err error) {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	logWriter := logqueue.NewWriter(os.Stderr)
	defer func() {
		if !logWriter.Drain(logDrainTimeout) && err != nil && !errors.Is(err, node.ErrUpgraded) {
			os.Exit(1) // Printing err would block too.
		}
	}()
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), minValidatorThreads))
	environment := node.NewEnvironment(slog.New(slog.NewTextHandler(logWriter, &slog.HandlerOptions{Level: c.LogLevel})), getVersion())
	environment.ReserveHeap, environment.CollectGarbage = heapreserve.Reserve, heapreserve.CollectIfUsed
	environment.AllowsVolatileStorage = c.AllowVolatileStorage
	if err := secretmemory.Protect(); err != nil {
		environment.SwapProblem = err.Error()
	}
	if err := adjust(&environment); err != nil {
		return err
	}
	return node.Run(ctx, c.Directory, environment)
}

type initCommand struct {
	Directory  string  `arg:"" help:"Node directory to create."`
	Name       string  `required:"" help:"Name of the validator, unique in the network."`
	Address    string  `required:"" placeholder:"HOST:PORT" help:"Public UDP address."`
	Stake      uint64  `default:"1" help:"Voting weight that the operators agreed on."`
	UplinkMbit float64 `name:"uplink-mbit-s" default:"20" help:"Upload rate of the link. Below 10, the validator mixes only in reserve."`
}

func (c *initCommand) Run() error {
	options := node.InitOptions{Name: c.Name, Address: c.Address, Stake: c.Stake, UplinkMbit: c.UplinkMbit}
	if _, err := node.InitDirectory(c.Directory, options); err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Share %s with the other operators. Keep %s private.\n",
		filepath.Join(c.Directory, node.DescriptorFile), filepath.Join(c.Directory, node.KeysDirectory))
	return nil
}

type statusCommand struct {
	Directory string `arg:"" help:"Directory of a running validator."`
	JSON      bool   `help:"Print every counter as JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err != nil {
		return err
	}
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(standardOutput).Encode(status)
	}
	table := tabwriter.NewWriter(standardOutput, 0, 0, 2, ' ', 0)
	for _, row := range status.ListReportRows() {
		if row.Warning {
			row.Value += " (warning)"
		}
		fmt.Fprintf(table, "%s\t%s\n", row.Label, row.Value)
	}
	return table.Flush()
}
