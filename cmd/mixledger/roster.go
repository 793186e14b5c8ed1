package main

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
	"github.com/bilvana/mixledger/internal/node/rostertext"
)

type rosterCommands struct {
	Show      rosterShowCommand      `cmd:"" help:"List the validators and the protocol parameters."`
	Propose   rosterProposeCommand   `cmd:"" help:"Open a proposal for the operators to approve."`
	Proposals rosterProposalsCommand `cmd:"" help:"Print the open proposals with their effect, and recent outcomes."`
	Approve   rosterApproveCommand   `cmd:"" help:"Approve a proposal."`
	Withdraw  rosterWithdrawCommand  `cmd:"" help:"Withdraw your approval of a proposal."`
	Cancel    rosterCancelCommand    `cmd:"" help:"Close a proposal that you opened."`
	Move      rosterMoveCommand      `cmd:"" help:"Change this validator's public address, without approvals."`
	Code      rosterCodeCommand      `cmd:"" help:"Print the join code with which a member proposes this validator."`
}

// runningValidator is the first argument of the commands that call a validator.
type runningValidator struct {
	Directory string `arg:"" help:"Directory of your running validator."`
}

// openForReading returns the validator's Admin, and says so if its state may be outdated.
func (v runningValidator) openForReading(ctx context.Context) (operator.Admin, error) {
	admin, err := operator.NewAdmin(v.Directory)
	if err != nil {
		return admin, err
	}
	staleness, err := admin.DescribeStaleness(ctx)
	fmt.Fprint(standardOutput, staleness)
	return admin, err
}

type rosterShowCommand struct{ runningValidator }

func (c *rosterShowCommand) Run(ctx context.Context) error {
	admin, err := c.openForReading(ctx)
	if err != nil {
		return err
	}
	roster, err := admin.GetRoster(ctx)
	if err == nil {
		fmt.Fprintf(standardOutput, "roster epoch %d\n%s%s", roster.Epoch, rostertext.DescribeRoster(roster), rostertext.DescribeProtocol(roster))
	}
	return err
}

type rosterProposeCommand struct {
	runningValidator
	Add        []string          `placeholder:"CODE" help:"Add the validator with this join code or descriptor file, or replace the member with its name."`
	Remove     []string          `placeholder:"NAME" help:"Remove a validator."`
	Stake      map[string]uint64 `placeholder:"NAME=STAKE" help:"Set a validator's stake."`
	Address    map[string]string `placeholder:"NAME=HOST:PORT" help:"Set a validator's address."`
	SlowUplink map[string]bool   `placeholder:"NAME=true|false" help:"Set whether a validator mixes only in reserve."`
	Parameters string            `type:"existingfile" placeholder:"FILE" help:"JSON object that overrides keys of the current protocol parameters."`
	Roles      string            `type:"existingfile" placeholder:"FILE" help:"JSON object like roles in genesis.json, which replaces all role keys."`

	SkipHistoryCheck  bool `help:"Remove validators even if they may hold the last copies of old blocks."`
	IgnoreRoleChanges bool `help:"Keep a proposal of --roles open although the office changes role keys, as a thief of its keys could."`
	DryRun            bool `help:"Print the effect, and open nothing."`
}

func (c *rosterProposeCommand) Run(ctx context.Context) error {
	admin, err := c.openForReading(ctx)
	if err != nil {
		return err
	}
	roster, err := admin.GetRoster(ctx)
	if err != nil {
		return err
	}
	proposal, err := operator.BuildProposal(ctx, roster, operator.ProposalOptions{
		Add: c.Add, Remove: c.Remove, Stakes: c.Stake, Addresses: c.Address, SlowUplinks: c.SlowUplink,
		ParametersPath: c.Parameters, RolesPath: c.Roles, SkipsHistoryCheck: c.SkipHistoryCheck, IgnoresRoleChanges: c.IgnoreRoleChanges,
	})
	if err != nil {
		return err
	}
	effect, err := rostertext.DescribeProposal(roster, &proposal)
	if fmt.Fprint(standardOutput, effect); err != nil || c.DryRun {
		return err
	}
	number, err := admin.Propose(ctx, proposal)
	if err == nil {
		fmt.Fprintf(standardOutput, "proposal %d is open. Each operator, you too, approves it with `mixledger roster approve DIRECTORY %[1]d`.\n", number)
	}
	return err
}

type rosterProposalsCommand struct {
	runningValidator
	Number uint32 `arg:"" optional:"" help:"Print only this proposal."`
}

func (c *rosterProposalsCommand) Run(ctx context.Context) error {
	admin, err := c.openForReading(ctx)
	if err != nil {
		return err
	}
	if c.Number != 0 {
		proposal, err := admin.GetProposal(ctx, c.Number)
		if err == nil {
			fmt.Fprint(standardOutput, operator.DescribeProposal(proposal))
		}
		return err
	}
	proposals, err := admin.ListProposals(ctx)
	if err == nil && (len(proposals) == 0 || !proposals[0].IsOpen()) {
		fmt.Fprintln(standardOutput, "no proposal is open")
	}
	for _, proposal := range proposals {
		if fmt.Fprint(standardOutput, operator.DescribeProposal(proposal)); proposal.IsOpen() {
			fmt.Fprintln(standardOutput)
		}
	}
	return err
}

// proposalArguments name a proposal.
type proposalArguments struct {
	runningValidator
	Number uint32 `arg:"" help:"Number of the proposal."`
}

type rosterApproveCommand struct{ proposalArguments }

func (c *rosterApproveCommand) Run(ctx context.Context) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err == nil {
		err = admin.Approve(ctx, c.Number)
	}
	if err != nil {
		return err
	}
	proposal, err := admin.GetProposal(ctx, c.Number)
	if err == nil && proposal.IsOpen() {
		fmt.Fprint(standardOutput, operator.DescribeProposal(proposal))
		proposal, err = admin.WaitForOutcome(ctx, c.Number)
	}
	if err == nil && !proposal.IsOpen() {
		fmt.Fprint(standardOutput, operator.DescribeProgress(proposal))
	}
	return err
}

type rosterWithdrawCommand struct{ proposalArguments }

func (c *rosterWithdrawCommand) Run(ctx context.Context) error {
	return c.revokeMotion(ctx, operator.Admin.Withdraw, "proposal %d no longer has this validator's approval\n")
}

type rosterCancelCommand struct{ proposalArguments }

func (c *rosterCancelCommand) Run(ctx context.Context) error {
	return c.revokeMotion(ctx, operator.Admin.Cancel, "proposal %d is cancelled\n")
}

func (c *proposalArguments) revokeMotion(ctx context.Context, revoke func(operator.Admin, context.Context, uint32) error, resultFormat string) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err == nil {
		err = revoke(admin, ctx, c.Number)
	}
	if err == nil {
		fmt.Fprintf(standardOutput, resultFormat, c.Number)
	}
	return err
}

type rosterMoveCommand struct {
	runningValidator
	Address string `arg:"" help:"New public UDP address, as HOST:PORT."`
}

func (c *rosterMoveCommand) Run(ctx context.Context) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err == nil {
		err = admin.MoveAddress(ctx, c.Address)
	}
	if err == nil {
		fmt.Fprintf(standardOutput, "the roster has the address %s\n", c.Address)
	}
	return err
}

type rosterCodeCommand struct {
	Directory string `arg:"" help:"Node directory, from 'mixledger init'."`
}

func (c *rosterCodeCommand) Run() error {
	descriptor, err := node.LoadDescriptor(c.Directory)
	if err == nil {
		fmt.Fprintln(standardOutput, rostertext.FormatJoinCode(descriptor))
	}
	return err
}
