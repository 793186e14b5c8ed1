package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/office/reconcile"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

type exportStateCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Directory of a validator, running or stopped. Its keys are not read."`
	File      string `arg:"" help:"State file to create. It discloses every account, so give it only to an auditor."`
}

func (c *exportStateCommand) Run(ctx context.Context) error {
	if _, err := os.Lstat(c.File); err == nil {
		return fmt.Errorf("%s exists; choose another output file", c.File)
	}
	genesis, genesisError := chain.LoadGenesis(filepath.Join(c.Directory, node.GenesisFile))
	data, dataError := vfs.OpenOS(filepath.Join(c.Directory, node.DataDirectory))
	if err := errors.Join(genesisError, dataError); err != nil {
		return err
	}
	loadAllocation := func() (ledger.Allocation, error) { return node.LoadAllocation(c.Directory) }
	state, err := reconcile.ReadDataDirectory(ctx, genesis, data, loadAllocation)
	if err == nil {
		err = vfs.ReplaceFile(c.File, state.Write)
	}
	if err == nil {
		fmt.Fprintf(standardOutput, "%s holds %s.\n", c.File, state.Describe())
	}
	return err
}

type exportLastBalancesCommand struct {
	Files []string `arg:"" help:"State files from mixledger export state, of several validators."`
	outputFlag
	genesisFlag
}

func (c *exportLastBalancesCommand) Run() error {
	if err := c.loadGenesis(); err != nil {
		return err
	}
	var latest *reconcile.CertifiedState
	for _, path := range c.Files {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		state, err := reconcile.ReadStateFile(c.genesis, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s is not valid: %w", path, err)
		}
		fmt.Fprintf(os.Stderr, "%s proves %s.\n", path, state.Describe())
		if latest, err = reconcile.SelectLatest(latest, state); err != nil {
			return err
		}
	}
	fmt.Fprintf(os.Stderr, "The report lists %s. Another validator may have a later block.\n", latest.Describe())
	return c.writeOutput(latest.BuildBalanceTable().Write)
}
