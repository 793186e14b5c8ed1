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
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/enrolment"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

type officeCommand struct {
	Issue       officeIssueCommand       `cmd:"" help:"Propose to create money in an account."`
	Redeem      officeRedeemCommand      `cmd:"" help:"Propose to remove money from an account."`
	ReplaceKey  officeReplaceKeyCommand  `cmd:"" help:"Propose to move an account to a new phone's key."`
	ClosePayout officeClosePayoutCommand `cmd:"" help:"Propose to end a payout, so that its unpaid rows can no longer be paid."`
	Approve     officeApproveCommand     `cmd:"" help:"Read a proposal and add the second approval. Works offline."`
	Submit      officeSubmitCommand      `cmd:"" help:"Execute an approved proposal. Safe to repeat."`
	Freeze      officeFreezeCommand      `cmd:"" help:"Stop an account from paying and receiving."`
	Unfreeze    officeUnfreezeCommand    `cmd:"" help:"Undo a freeze."`
	Account     officeAccountCommand     `cmd:"" help:"Show an account's key and whether it is frozen; to an auditor, also its balance."`
}

// accountArgument is an account number in its text form.
type accountArgument uint32

func (a *accountArgument) UnmarshalText(text []byte) error {
	account, err := payout.ParseAccount(string(text))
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

func (f *roleFlags) loadRole() (err error) {
	if f.key, err = keyfile.Read(f.KeyPath); err != nil {
		return err
	}
	return f.loadGenesis()
}

type apiFlags struct {
	API     []string      `name:"api" env:"MIXLEDGER_API" required:"" placeholder:"HOST:PORT" help:"Validators' API addresses, separated by commas. The next is used when one is unavailable."`
	Timeout time.Duration `default:"5m" help:"Longest wait without progress before the outcome is reported as unconfirmed."`
}

// useOffice connects with role's key and runs operation with a progress display.
func (f *apiFlags) useOffice(ctx context.Context, role *roleFlags, operation func(*office.Office) error) error {
	if err := role.loadRole(); err != nil {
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

type approvalFlags struct {
	roleFlags
	Yes bool `help:"Sign without asking."`
}

// approveProposal shows proposal, asks for confirmation, signs it and writes it to path.
func (f *approvalFlags) approveProposal(ctx context.Context, proposal *office.Proposal, path string) error {
	fmt.Print(proposal.Describe(f.currency))
	if err := proposal.CheckApprover(f.genesis, office.GetPublicKey(f.key)); err != nil {
		return err
	}
	if err := console.Confirm(ctx, "Approve this?", f.Yes); err != nil {
		return err
	}
	if err := proposal.Approve(f.genesis, f.key); err != nil {
		return err
	}
	if err := proposal.Write(path); err != nil {
		return err
	}
	if proposal.IsApproved() {
		fmt.Printf("%s has both approvals and can be submitted.\n", path)
	} else {
		fmt.Printf("%s has 1 of 2 approvals. Pass it to a second approver.\n", path)
	}
	return nil
}

type proposalFlags struct {
	approvalFlags
	Proposal string `required:"" placeholder:"FILE" help:"The proposal file to create."`
}

func (f *proposalFlags) proposeAction(ctx context.Context, action office.Action) error {
	if _, err := os.Lstat(f.Proposal); err == nil {
		return fmt.Errorf("%s exists; approve or submit it, or choose another file for a new proposal", f.Proposal)
	}
	return f.approveProposal(ctx, office.NewProposal(f.genesis, action), f.Proposal)
}

type supplyFlags struct {
	Account accountArgument `arg:"" help:"Account number."`
	Amount  string          `arg:"" help:"Amount, such as 1250.50."`
	proposalFlags
}

func (f *supplyFlags) proposeSupplyChange(ctx context.Context, kind ledger.Kind) error {
	if err := f.loadRole(); err != nil {
		return err
	}
	value, err := f.currency.ParseTyped(f.Amount)
	if err != nil {
		return err
	}
	return f.proposeAction(ctx, office.Action{Kind: kind, Outputs: []ledger.Output{{Recipient: uint32(f.Account), Amount: value}}})
}

type officeIssueCommand struct{ supplyFlags }

func (c *officeIssueCommand) Run(ctx context.Context) error {
	return c.proposeSupplyChange(ctx, ledger.KindIssue)
}

type officeRedeemCommand struct{ supplyFlags }

func (c *officeRedeemCommand) Run(ctx context.Context) error {
	return c.proposeSupplyChange(ctx, ledger.KindRedeem)
}

type officeReplaceKeyCommand struct {
	Account accountArgument `arg:"" help:"Account number."`
	Request string          `arg:"" help:"The new phone's request code, or a file that holds it."`
	proposalFlags
	apiFlags
}

func (c *officeReplaceKeyCommand) Run(ctx context.Context) error {
	code, err := console.ReadCodes(ctx, c.Request)
	if err != nil {
		return err
	}
	request, err := enrolment.DecodeRequest(code)
	if err != nil {
		return err
	}
	return c.useOffice(ctx, &c.roleFlags, func(session *office.Office) error {
		action, err := session.PrepareKeyReplacement(ctx, uint32(c.Account), request.AccountKey)
		if err != nil {
			return err
		}
		return c.proposeAction(ctx, action)
	})
}

type officeClosePayoutCommand struct {
	Name string `arg:"" help:"Payout name."`
	proposalFlags
}

func (c *officeClosePayoutCommand) Run(ctx context.Context) error {
	if err := c.loadRole(); err != nil {
		return err
	}
	return c.proposeAction(ctx, office.Action{Kind: ledger.KindClosePayout, PayoutName: c.Name})
}

type officeApproveCommand struct {
	Proposal string `arg:"" help:"Proposal file."`
	approvalFlags
}

func (c *officeApproveCommand) Run(ctx context.Context) error {
	if err := c.loadRole(); err != nil {
		return err
	}
	proposal, err := office.ReadProposal(c.genesis, c.Proposal)
	if err != nil {
		return err
	}
	return c.approveProposal(ctx, proposal, c.Proposal)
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
		return err
	})
	return printResult(result, err)
}

func printResult(result office.Result, err error) error {
	switch {
	case err != nil:
		return err
	case len(result.Rejections) > 0:
		return fmt.Errorf("rejected in block %d: %w", result.Height, errors.Join(result.Rejections...))
	case result.WasExecuted:
		fmt.Printf("Already executed in block %d; nothing was repeated.\n", result.Height)
	default:
		fmt.Printf("Executed in block %d.\n", result.Height)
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
		info, err := session.Client.GetAccount(ctx, uint32(c.Account))
		if err != nil {
			return err
		}
		fmt.Printf("Key:     %s\nFrozen:  %t\n", info.Key, info.Frozen)
		if info.Balance != nil {
			fmt.Printf("Balance: %s\n", c.currency.FormatWithCode(*info.Balance))
		}
		return nil
	})
}
