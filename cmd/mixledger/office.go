package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
)

type officeCommand struct {
	Serve         officeServeCommand         `cmd:"" help:"Run the console, in which the office works in a browser."`
	Inbox         officeInboxCommand         `cmd:"" help:"Review and sign the console's requests in a browser, on an approver's own computer."`
	Reports       officeReportsCommand       `cmd:"" help:"Read the audit reports in a browser, on an auditor's own computer."`
	Network       officeNetworkCommand       `cmd:"" help:"Serve the page and the Prometheus metrics of all validators."`
	Backup        officeBackupCommand        `cmd:"" help:"Write an encrypted backup of the console's records, also while it runs."`
	Restore       officeRestoreCommand       `cmd:"" help:"Create the console's records from a backup."`
	Issue         officeIssueCommand         `cmd:"" help:"Propose to create money in an account."`
	Redeem        officeRedeemCommand        `cmd:"" help:"Propose to remove money from an account."`
	ReplaceKey    officeReplaceKeyCommand    `cmd:"" help:"Propose to move an account to a new phone's key."`
	ClosePayout   officeClosePayoutCommand   `cmd:"" help:"Propose to end a payout, and to return the money of its unpaid rows."`
	ReversePayout officeReversePayoutCommand `cmd:"" help:"Propose to take back what a payout paid to one account."`
	Role          officeRoleCommand          `cmd:"" help:"List the role keys, or propose to change them."`
	Approve       officeApproveCommand       `cmd:"" help:"Read a proposal and add the second approval. Works offline."`
	Submit        officeSubmitCommand        `cmd:"" help:"Execute an approved proposal. Safe to repeat."`
	Freeze        officeFreezeCommand        `cmd:"" help:"Stop an account from paying and receiving."`
	Unfreeze      officeUnfreezeCommand      `cmd:"" help:"Undo a freeze. An approver's freeze needs an approver."`
	Account       officeAccountCommand       `cmd:"" help:"Show an account's key and whether it is frozen; to an auditor, also its balance."`
}

// accountArgument is an account number in its text form.
type accountArgument uint32

func (a *accountArgument) UnmarshalText(text []byte) error {
	account, err := identifier.ParseAccount(string(text))
	*a = accountArgument(account)
	return err
}

// genesisFlag loads the genesis file after the command line is parsed.
type genesisFlag struct {
	GenesisPath string `name:"genesis" env:"MIXLEDGER_GENESIS" required:"" placeholder:"FILE" help:"The network's genesis.json."`

	genesis  *chain.Genesis
	currency amount.Currency
}

func (f *genesisFlag) loadGenesis() (err error) {
	if f.genesis, err = chain.LoadGenesis(f.GenesisPath); err == nil {
		f.currency = amount.GetCurrency(f.genesis)
	}
	return err
}

type roleFlags struct {
	genesisFlag
	KeyPath string `name:"key" required:"" placeholder:"FILE" help:"Your role key."`

	key ed25519.PrivateKey
}

func (f *roleFlags) loadRole(ctx context.Context) (err error) {
	if err = f.loadGenesis(); err == nil && f.key == nil {
		f.key, err = readRoleKey(ctx, f.KeyPath)
	}
	return err
}

type apiFlags struct {
	API     []string      `name:"api" env:"MIXLEDGER_API" required:"" placeholder:"HOST:PORT" help:"Validators' API addresses, separated by commas. The next is used when one is unavailable."`
	Timeout time.Duration `default:"5m" help:"Longest wait without progress before the outcome is reported as unconfirmed."`
}

// useOffice connects with role's key and runs operation with a progress display.
func (f *apiFlags) useOffice(ctx context.Context, role *roleFlags, operation func(*office.Office) error) error {
	if err := role.loadRole(ctx); err != nil {
		return err
	}
	client, err := api.Connect(ctx, role.genesis, role.key, f.API, nil)
	if err != nil {
		return err
	}
	defer client.Close()
	var progress console.Progress
	defer progress.Close()
	return operation(&office.Office{Client: client, Key: role.key, Timeout: f.Timeout, OnProgress: progress.Update})
}

type supplyFlags struct {
	Account accountArgument `arg:"" help:"Account number."`
	Amount  string          `arg:"" help:"Amount, such as 1250.50."`
	proposalFlags
}

func (f *supplyFlags) proposeSupplyChange(ctx context.Context, kind ledger.Kind, isRepeat bool) error {
	return f.proposeAction(ctx, false, func() (office.Action, error) {
		value, err := f.currency.ParseTyped(f.Amount)
		output := ledger.Output{Recipient: uint32(f.Account), Amount: value}
		return office.NewSupplyAction(f.genesis, kind, output, f.now, isRepeat), err
	})
}

type officeIssueCommand struct{ supplyFlags }

func (c *officeIssueCommand) Run(ctx context.Context) error {
	return c.proposeSupplyChange(ctx, ledger.KindIssue, false)
}

type officeRedeemCommand struct {
	supplyFlags
	Repeat bool `help:"Redeem although an equal redemption has executed in the last six days."`
}

func (c *officeRedeemCommand) Run(ctx context.Context) error {
	return c.proposeSupplyChange(ctx, ledger.KindRedeem, c.Repeat)
}

type officeReplaceKeyCommand struct {
	Account accountArgument `arg:"" help:"Account number."`
	Request string          `arg:"" help:"The new phone's request code, or a file or picture that holds it."`
	proposalFlags
}

func (c *officeReplaceKeyCommand) Run(ctx context.Context) error {
	return c.proposeAction(ctx, true, func() (office.Action, error) {
		code, err := readTextOrPicture(ctx, c.Request)
		if err != nil {
			return office.Action{}, err
		}
		request, err := enrolment.DecodeRequest(code)
		if err != nil {
			return office.Action{}, err
		}
		return c.session.PrepareKeyReplacement(ctx, uint32(c.Account), request.AccountKey)
	})
}

type officeClosePayoutCommand struct {
	Name string `arg:"" help:"Payout name."`
	proposalFlags
}

func (c *officeClosePayoutCommand) Run(ctx context.Context) error {
	return c.proposeAction(ctx, false, func() (office.Action, error) {
		name, err := c.session.ResolveName(ctx, c.Name)
		return office.Action{Kind: ledger.KindClosePayout, PayoutName: name}, err
	})
}

type officeReversePayoutCommand struct {
	Name    string           `arg:"" help:"Payout name."`
	Account accountArgument  `arg:"" help:"The account that was paid."`
	To      *accountArgument `placeholder:"ACCOUNT" help:"The account that gets the money; default: the one that funded the row. A payout from version 0.3.0 or earlier may need it."`
	proposalFlags
}

func (c *officeReversePayoutCommand) Run(ctx context.Context) error {
	return c.proposeAction(ctx, true, func() (office.Action, error) {
		name, err := c.session.ResolveName(ctx, c.Name)
		if err != nil {
			return office.Action{}, err
		}
		return c.session.PrepareReversal(ctx, name, uint32(c.Account), (*uint32)(c.To))
	})
}

type officeSubmitCommand struct {
	Proposal string `arg:"" help:"Proposal file with two approvals."`
	roleFlags
	apiFlags
}

func (c *officeSubmitCommand) Run(ctx context.Context) error {
	var result office.Result
	err := c.useOffice(ctx, &c.roleFlags, func(session *office.Office) error {
		proposal, err := office.ReadProposal(c.genesis, c.Proposal)
		if err == nil {
			result, err = session.SubmitProposal(ctx, proposal)
		}
		if err == nil {
			for _, warning := range result.Warnings {
				fmt.Fprintln(os.Stderr, "Note:", warning)
			}
			printKnownBlock(session)
		}
		return err
	})
	return printResult(result, err)
}

func printResult(result office.Result, err error) error {
	switch {
	case err != nil:
		return err
	case result.IsPartial:
		return fmt.Errorf("the approval took effect in block %d, and the payout can be run, but without these rows or changes:\n%w", result.Height, errors.Join(result.Rejections...))
	case len(result.Rejections) > 0:
		return fmt.Errorf("rejected in block %d: %w", result.Height, errors.Join(result.Rejections...))
	case result.Outcomes == nil:
		return fmt.Errorf("the outcome is unknown: block %d, before the upgrade, has confirmed or rejected it, and an export shows which; nothing was repeated", result.Height)
	case result.WasExecuted:
		fmt.Fprintf(standardOutput, "Already executed in block %d; nothing was repeated.\n", result.Height)
	default:
		fmt.Fprintf(standardOutput, "Executed in block %d.\n", result.Height)
	}
	return nil
}

type accountFlags struct {
	Account accountArgument `arg:"" help:"Account number."`
	roleFlags
	apiFlags
}

func (f *accountFlags) setFrozen(ctx context.Context, frozen bool) error {
	var result office.Result
	err := f.useOffice(ctx, &f.roleFlags, func(session *office.Office) (err error) {
		result, err = session.SetFrozen(ctx, uint32(f.Account), frozen)
		return err
	})
	return printResult(result, err)
}

type officeFreezeCommand struct{ accountFlags }

func (c *officeFreezeCommand) Run(ctx context.Context) error { return c.setFrozen(ctx, true) }

type officeUnfreezeCommand struct{ accountFlags }

func (c *officeUnfreezeCommand) Run(ctx context.Context) error { return c.setFrozen(ctx, false) }

type officeAccountCommand struct{ accountFlags }

func (c *officeAccountCommand) Run(ctx context.Context) error {
	return c.useOffice(ctx, &c.roleFlags, func(session *office.Office) error {
		waitError := session.Client.WaitForCurrentBlock(ctx)
		info, err := session.Client.GetAccount(ctx, uint32(c.Account))
		if err != nil {
			return err
		}
		fmt.Fprintf(standardOutput, "Key:     %s\nFrozen:  %t\n", info.Key, info.FrozenBy != 0)
		if info.FrozenBy != 0 {
			fmt.Fprintf(standardOutput, "By:      %v\n", info.FrozenBy)
		}
		if info.Balance != nil {
			fmt.Fprintf(standardOutput, "Balance: %s\n", c.currency.FormatWithCode(*info.Balance))
		}
		fmt.Fprintf(standardOutput, "Verified in %v.\n", info.Block)
		return waitError
	})
}
