package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"text/tabwriter"

	"github.com/bilvana/mixledger/internal/base/heapreserve"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
)

// minValidatorThreads keeps block checks from holding every Go thread, which would delay mix departures
// until the Go scheduler's next preemption.
const minValidatorThreads = 2

type nodeCommand struct {
	Directory string     `arg:"" help:"Node directory, from 'mixledger init'."`
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	return node.Run(ctx, c.Directory, c.prepareEnvironment())
}

func (c *nodeCommand) prepareEnvironment() node.Environment {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), minValidatorThreads))
	environment := node.NewEnvironment(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel})), getVersion())
	environment.ReserveHeap, environment.CollectGarbage = heapreserve.Reserve, heapreserve.CollectIfUsed
	return environment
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
	fmt.Printf("Share %s with the other operators. Keep %s private.\n",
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
		return json.NewEncoder(os.Stdout).Encode(status)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, row := range status.ListReportRows() {
		if row.Warning {
			row.Value += " (warning)"
		}
		fmt.Fprintf(table, "%s\t%s\n", row.Label, row.Value)
	}
	return table.Flush()
}
