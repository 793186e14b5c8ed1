package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/reconcile"
)

type exportCommand struct {
	Chain    exportChainCommand    `cmd:"" help:"Download and verify the chain, or extend an earlier export. Needs an auditor's key."`
	Payout   exportPayoutCommand   `cmd:"" help:"Write each payout row's outcome with its reference as CSV. Works offline."`
	Payouts  exportPayoutsCommand  `cmd:"" help:"List the payouts with their totals and approvers. Works offline."`
	Balances exportBalancesCommand `cmd:"" help:"List every account's balance. Works offline."`
	Supply   exportSupplyCommand   `cmd:"" help:"Write opening + issued - redeemed = closing as CSV. Works offline."`
	Account  exportAccountCommand  `cmd:"" help:"Write one account's history as CSV. Works offline."`

	State        exportStateCommand        `cmd:"" help:"Write a validator's last certified state, from its directory. Needs no other validator."`
	LastBalances exportLastBalancesCommand `cmd:"" help:"Verify state files, and list the balances of the latest. Works offline."`
}

type exportChainCommand struct {
	File string `arg:"" help:"Chain file to create or extend."`
	roleFlags
	apiFlags
}

func (c *exportChainCommand) Run(ctx context.Context) error {
	var result *reconcile.Ledger
	var waitError error
	err := c.useOffice(ctx, &c.roleFlags, func(session *office.Office) (err error) {
		waitError = session.Client.WaitForCurrentBlock(ctx)
		result, err = reconcile.ExportChain(ctx, session.Client, c.File, func(height, lastHeight uint64) {
			session.OnProgress("Exporting blocks", int(height), int(lastHeight))
		})
		return err
	})
	if err == nil {
		fmt.Fprintf(standardOutput, "%s holds %d blocks, up to %s.\n", c.File, result.Header.Height, result.GetTime().Format(time.RFC3339))
		if waitError != nil {
			fmt.Fprintf(os.Stderr, "Later blocks may exist, since %v.\n", waitError)
		}
	}
	return err
}

// dateArgument is a day in UTC, or an instant with its offset.
type dateArgument struct{ start, end time.Time }

func (d *dateArgument) UnmarshalText(text []byte) error {
	if day, err := time.Parse(time.DateOnly, string(text)); err == nil {
		*d = dateArgument{day, day.AddDate(0, 0, 1)}
		return nil
	}
	instant, err := time.Parse(time.RFC3339, string(text))
	if err != nil {
		return fmt.Errorf("date is %q, expected a form such as 2027-01-31 or 2027-01-31T18:00:00+03:00", text)
	}
	*d = dateArgument{instant, instant.Add(time.Nanosecond)}
	return nil
}

// chainFlags belong to a report of the state at the end of a period.
type chainFlags struct {
	Chain      string       `required:"" placeholder:"FILE" help:"Chain file from mixledger export chain."`
	To         dateArgument `placeholder:"DATE" help:"Last day (UTC) or instant to include, such as 2027-01-31; default: the end of the file."`
	LastHeight uint64       `help:"Last block to include."`
	outputFlag
	genesisFlag
}

// useArchive runs use on the blocks within bounds and the flags.
func (f *chainFlags) useArchive(ctx context.Context, bounds reconcile.Bounds, use func(*reconcile.Archive, reconcile.Period) error) error {
	if err := f.loadGenesis(); err != nil {
		return err
	}
	bounds.End, bounds.LastHeight = f.To.end, f.LastHeight
	return reconcile.UseArchive(ctx, f.genesis, f.Chain, func(archive *reconcile.Archive) error {
		period, err := archive.FindPeriod(bounds)
		if err == nil {
			err = use(archive, period)
		}
		if err == nil {
			fmt.Fprintf(os.Stderr, "Covers blocks %d to %d. %s ends with block %d, at %s.\n",
				period.FirstHeight, period.LastHeight, f.Chain, archive.Last.Header.Height, archive.Last.GetTime().Format(time.RFC3339))
		}
		return err
	})
}

type tableBuilder func(*reconcile.Archive, reconcile.Period) (reconcile.Table, error)

func (f *chainFlags) writeTable(ctx context.Context, bounds reconcile.Bounds, build tableBuilder) error {
	var table reconcile.Table
	err := f.useArchive(ctx, bounds, func(archive *reconcile.Archive, period reconcile.Period) (err error) {
		table, err = build(archive, period)
		return err
	})
	if err != nil {
		return err
	}
	return f.writeOutput(table.Write)
}

// periodFlags belong to a report of what happened in a period.
type periodFlags struct {
	From        dateArgument `placeholder:"DATE" help:"First day (UTC) or instant to include; default: genesis."`
	FirstHeight uint64       `help:"First block to include."`
	chainFlags
}

func (f *periodFlags) writePeriodTable(ctx context.Context, build tableBuilder) error {
	return f.writeTable(ctx, reconcile.Bounds{Start: f.From.start, FirstHeight: f.FirstHeight}, build)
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
	var report payout.Report
	err = c.useArchive(ctx, reconcile.Bounds{}, func(archive *reconcile.Archive, period reconcile.Period) (err error) {
		report, err = archive.BuildPayoutReport(c.Name, list, period.LastHeight)
		return err
	})
	if err != nil {
		return err
	}
	return c.writeReport(report)
}

type exportPayoutsCommand struct{ periodFlags }

func (c *exportPayoutsCommand) Run(ctx context.Context) error {
	return c.writePeriodTable(ctx, (*reconcile.Archive).BuildPayoutTable)
}

type exportBalancesCommand struct{ chainFlags }

func (c *exportBalancesCommand) Run(ctx context.Context) error {
	return c.writeTable(ctx, reconcile.Bounds{}, (*reconcile.Archive).BuildBalanceTable)
}

type exportSupplyCommand struct{ periodFlags }

func (c *exportSupplyCommand) Run(ctx context.Context) error {
	return c.writePeriodTable(ctx, (*reconcile.Archive).BuildSupplyTable)
}

type exportAccountCommand struct {
	Account accountArgument `arg:"" help:"Account number."`
	periodFlags
}

func (c *exportAccountCommand) Run(ctx context.Context) error {
	return c.writePeriodTable(ctx, func(archive *reconcile.Archive, period reconcile.Period) (reconcile.Table, error) {
		return archive.BuildAccountTable(uint32(c.Account), period)
	})
}

type verifyCommand struct {
	File string `arg:"" help:"An exported chain or state, or a payment receipt."`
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
	if err != nil && !errors.Is(err, reconcile.ErrNotPaid) {
		return fmt.Errorf("%s is not valid: %w", c.File, err)
	}
	fmt.Fprint(standardOutput, description)
	return err
}
