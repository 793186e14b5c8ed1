package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/reconcile"
)

type exportCommand struct {
	Chain   exportChainCommand   `cmd:"" help:"Download and verify the chain, or extend an earlier export. Needs an auditor's key."`
	Payout  exportPayoutCommand  `cmd:"" help:"Write each payout row's outcome with its reference as CSV. Works offline."`
	Supply  exportSupplyCommand  `cmd:"" help:"Write opening + issued - redeemed = closing as CSV. Works offline."`
	Account exportAccountCommand `cmd:"" help:"Write one account's history as CSV. Works offline."`
}

type exportChainCommand struct {
	File string `arg:"" help:"Chain file to create or extend."`
	roleFlags
	apiFlags
}

func (c *exportChainCommand) Run(ctx context.Context) error {
	var result *reconcile.Ledger
	err := c.useOffice(ctx, &c.roleFlags, func(session *office.Office) (err error) {
		result, err = reconcile.ExportChain(ctx, session.Client, c.File, func(height, lastHeight uint64) {
			session.OnProgress("Exporting blocks", int(height), int(lastHeight))
		})
		return err
	})
	if err == nil {
		fmt.Printf("%s holds %d blocks, up to %s.\n", c.File, result.Header.Height, result.GetTime().Format(time.RFC3339))
	}
	return err
}

type chainFlags struct {
	Chain string `required:"" placeholder:"FILE" help:"Chain file from mixledger export chain."`
	outputFlag
	genesisFlag
}

type exportPayoutCommand struct {
	listFlags
	Name string `required:"" help:"Payout name, as approved."`
	chainFlags
}

func (c *exportPayoutCommand) Run(ctx context.Context) error {
	if err := c.loadGenesis(); err != nil {
		return err
	}
	list, err := c.readValidList(c.currency)
	if err != nil {
		return err
	}
	report, err := reconcile.BuildPayoutReport(ctx, c.genesis, c.Chain, c.Name, list)
	if err != nil {
		return err
	}
	return c.writeReport(report)
}

type exportSupplyCommand struct {
	FirstHeight uint64 `default:"1" help:"First block of the period."`
	LastHeight  uint64 `help:"Last block of the period; default: the last in the file."`
	chainFlags
}

func (c *exportSupplyCommand) Run(ctx context.Context) error {
	if err := c.loadGenesis(); err != nil {
		return err
	}
	supply, err := reconcile.ComputeSupply(ctx, c.genesis, c.Chain, c.FirstHeight, c.LastHeight)
	if err != nil {
		return err
	}
	return c.writeOutput(func(output io.Writer) error { return supply.WriteCSV(output, c.currency) })
}

type exportAccountCommand struct {
	Account accountArgument `arg:"" help:"Account number."`
	chainFlags
}

func (c *exportAccountCommand) Run(ctx context.Context) error {
	if err := c.loadGenesis(); err != nil {
		return err
	}
	return c.writeOutput(func(output io.Writer) error {
		return reconcile.WriteAccountHistory(ctx, c.genesis, c.Chain, uint32(c.Account), output)
	})
}

type verifyCommand struct {
	File string `arg:"" help:"An exported chain or a payment receipt."`
	genesisFlag
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if err := c.loadGenesis(); err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	description, err := reconcile.Verify(ctx, c.genesis, bufio.NewReader(file))
	if err != nil {
		return fmt.Errorf("%s is not valid: %w", c.File, err)
	}
	fmt.Print(description)
	return nil
}
