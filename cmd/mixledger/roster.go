package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
)

type rosterCommands struct {
	Show    rosterShowCommand    `cmd:"" help:"List the validators."`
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
		fmt.Printf("roster epoch %d\n%s", roster.Epoch, operator.DescribeRoster(roster))
	}
	return err
}

type rosterProposeCommand struct {
	runningValidator
	Add    []string          `type:"existingfile" placeholder:"DESCRIPTOR" help:"Add a validator, or replace the keys, address and stake of the one with its name."`
	Remove []string          `placeholder:"NAME" help:"Remove a validator."`
	Stake  map[string]uint64 `placeholder:"NAME=STAKE" help:"Set a validator's stake."`
	Out    string            `required:"" placeholder:"FILE" help:"Change file to create."`
}

func (c *rosterProposeCommand) Run(ctx context.Context) error {
	roster, rosterErr := c.getRoster(ctx)
	upsert, readErr := operator.ReadEach[chain.Member](c.Add)
	if err := cmp.Or(rosterErr, readErr); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(c.Stake)) {
		member, err := operator.Restake(roster, name, c.Stake[name])
		if err != nil {
			return err
		}
		upsert = append(upsert, member)
	}
	change := chain.RosterChange{Epoch: roster.Epoch, Remove: c.Remove, Upsert: upsert}
	description, err := operator.DescribeChange(roster, change)
	if err != nil {
		return err
	}
	fmt.Print(description)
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
	if fmt.Print(description); err != nil || c.Out == "" {
		return err
	}
	return operator.WriteJSON(c.Out, operator.Approval{VoteKey: key.PublicKey(), Signature: key.Sign(change.SignBytes(genesis.ID()))})
}

type rosterSubmitCommand struct {
	runningValidator
	Change    string   `arg:"" type:"existingfile" help:"Change file."`
	Approvals []string `arg:"" type:"existingfile" help:"Approval files."`
}

func (c *rosterSubmitCommand) Run(ctx context.Context) error {
	admin, adminErr := operator.NewAdmin(c.Directory)
	change, changeErr := operator.ReadJSON[chain.RosterChange](c.Change)
	approvals, approvalErr := operator.ReadEach[operator.Approval](c.Approvals)
	if err := cmp.Or(adminErr, changeErr, approvalErr); err != nil {
		return err
	}
	roster, err := admin.SubmitChange(ctx, change, approvals)
	if err == nil {
		fmt.Printf("roster epoch %d is in force\n", roster.Epoch)
	}
	return err
}
