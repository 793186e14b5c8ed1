package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
)

type rosterCommands struct {
	Show    rosterShowCommand    `cmd:"" help:"List the validators and the protocol parameters."`
	Propose rosterProposeCommand `cmd:"" help:"Write a change for the operators to approve."`
	Approve rosterApproveCommand `cmd:"" help:"Print a change's effect and sign it with this validator's key."`
	Submit  rosterSubmitCommand  `cmd:"" help:"Submit a change that more than two-thirds of stake approved."`
}

// runningValidator is the first argument of every roster command.
type runningValidator struct {
	Directory string `arg:"" help:"Directory of your running validator."`
}

func (v runningValidator) getRoster(ctx context.Context) (*chain.Roster, error) {
	admin, err := operator.NewAdmin(v.Directory)
	if err != nil {
		return nil, err
	}
	return admin.GetRoster(ctx)
}

type rosterShowCommand struct{ runningValidator }

func (c *rosterShowCommand) Run(ctx context.Context) error {
	roster, err := c.getRoster(ctx)
	if err == nil {
		fmt.Fprintf(standardOutput, "roster epoch %d\n%s%s", roster.Epoch, operator.DescribeRoster(roster), operator.DescribeProtocol(roster))
	}
	return err
}

type rosterProposeCommand struct {
	runningValidator
	Add        []string          `type:"existingfile" placeholder:"DESCRIPTOR" help:"Add a validator, or replace the keys, address and stake of the one with its name."`
	Remove     []string          `placeholder:"NAME" help:"Remove a validator."`
	Stake      map[string]uint64 `placeholder:"NAME=STAKE" help:"Set a validator's stake."`
	Parameters string            `type:"existingfile" placeholder:"FILE" help:"JSON object that overrides keys of the current protocol parameters."`
	Roles      string            `type:"existingfile" placeholder:"FILE" help:"JSON object like roles in genesis.json, which replaces all role keys."`
	Out        string            `required:"" placeholder:"FILE" help:"File to create."`
}

func (c *rosterProposeCommand) Run(ctx context.Context) error {
	roster, err := c.getRoster(ctx)
	if err != nil {
		return err
	}
	change, err := operator.BuildChange(roster, operator.ChangeOptions{
		DescriptorPaths: c.Add, Remove: c.Remove, Stakes: c.Stake, ParametersPath: c.Parameters, RolesPath: c.Roles,
	})
	if err != nil {
		return err
	}
	description, err := operator.DescribeChange(roster, change)
	if err != nil {
		return err
	}
	fmt.Fprint(standardOutput, description)
	return operator.WriteJSON(c.Out, change)
}

type rosterApproveCommand struct {
	runningValidator
	Change string `arg:"" type:"existingfile" help:"Change file."`
	Out    string `placeholder:"FILE" help:"Approval file to create. Without it, nothing is signed."`
}

func (c *rosterApproveCommand) Run(ctx context.Context) error {
	roster, rosterErr := c.getRoster(ctx)
	change, changeErr := operator.ReadJSON[chain.RosterChange](c.Change)
	genesis, genesisErr := chain.LoadGenesis(filepath.Join(c.Directory, node.GenesisFile))
	key, keyErr := node.LoadVoteKey(c.Directory)
	if err := cmp.Or(rosterErr, changeErr, genesisErr, keyErr); err != nil {
		return err
	}
	description, err := operator.DescribeChange(roster, change)
	if fmt.Fprint(standardOutput, description); err != nil || c.Out == "" {
		return err
	}
	return operator.WriteJSON(c.Out, operator.Approval{VoteKey: key.PublicKey(), Signature: key.Sign(change.SignBytes(genesis.ID()))})
}

type rosterSubmitCommand struct {
	runningValidator
	Change    string   `arg:"" type:"existingfile" help:"Change file."`
	Approvals []string `arg:"" type:"existingfile" help:"Approval files."`

	SkipHistoryCheck bool `help:"Remove validators even if they may hold the last copies of old blocks."`
}

func (c *rosterSubmitCommand) Run(ctx context.Context) error {
	admin, adminErr := operator.NewAdmin(c.Directory)
	change, changeErr := operator.ReadJSON[chain.RosterChange](c.Change)
	approvals, approvalErr := operator.ReadEach[operator.Approval](c.Approvals)
	if err := cmp.Or(adminErr, changeErr, approvalErr); err != nil {
		return err
	}
	admin.SkipsHistoryCheck = c.SkipHistoryCheck
	roster, err := admin.SubmitChange(ctx, change, approvals)
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "roster epoch %d is in force\n", roster.Epoch)
	if status, err := admin.GetStatus(ctx); err == nil && status.HandoverPending {
		fmt.Fprintln(standardOutput, "This validator is no longer a member. Keep it running until `mixledger status` says that it is safe to stop.")
	}
	return nil
}
