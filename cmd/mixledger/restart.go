package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/node/operator"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

type restartCommands struct {
	Propose restartProposeCommand `cmd:"" help:"Write a restart from the last saved block for the operators to approve."`
	Approve restartApproveCommand `cmd:"" help:"Check a restart, print its effect and sign it with this validator's key."`
	Submit  restartSubmitCommand  `cmd:"" help:"Resume the chain with a restart that more than two-thirds of stake approved."`
}

type restartProposeCommand struct {
	changeArguments
	Attempt uint32 `help:"Number of this proposal, if operators have approved an earlier one that is now abandoned."`
}

func (c *restartProposeCommand) Run(ctx context.Context) error {
	admin, adminErr := operator.NewAdmin(c.Directory)
	_, change, changeErr := c.buildChange(ctx)
	if err := cmp.Or(adminErr, changeErr); err != nil {
		return err
	}
	plan, err := admin.ProposeRestart(ctx, change, c.Attempt)
	if err != nil {
		return err
	}
	description, err := admin.DescribeRestart(ctx, plan)
	if fmt.Print(description); err != nil {
		return err
	}
	return operator.WriteJSON(c.Out, plan)
}

type restartArguments struct {
	runningValidator
	Restart string `arg:"" type:"existingfile" help:"Restart file."`
}

func (c *restartArguments) readFiles(approvalPaths []string) (operator.Admin, restart.Plan, []restart.Approval, error) {
	admin, adminErr := operator.NewAdmin(c.Directory)
	plan, planErr := operator.ReadJSON[restart.Plan](c.Restart)
	approvals, approvalErr := operator.ReadEach[restart.Approval](approvalPaths)
	return admin, plan, approvals, cmp.Or(adminErr, planErr, approvalErr)
}

type restartApproveCommand struct {
	restartArguments
	Approvals []string `arg:"" optional:"" type:"existingfile" help:"Other operators' approvals, which a validator needs if it has lost its disk or has approved an earlier restart."`
	Out       string   `placeholder:"FILE" help:"Approval file to create. Without it, nothing is signed. Once signed, this validator does not vote until the restart."`
}

func (c *restartApproveCommand) Run(ctx context.Context) error {
	admin, plan, others, err := c.readFiles(c.Approvals)
	if err != nil {
		return err
	}
	description, err := admin.DescribeRestart(ctx, plan)
	if fmt.Print(description); err != nil || c.Out == "" {
		return err
	}
	approval, err := admin.ApproveRestart(ctx, plan, others)
	if err != nil {
		return err
	}
	if approval.Missing != "" {
		err = fmt.Errorf("not approved yet: %s. Repeat the command with their files as further arguments", approval.Missing)
		if plan.Attempt == 1 {
			return err
		}
		// Operators who abandon an earlier restart need it.
		fmt.Printf("Send %s.partial to the other operators.\n", c.Out)
		data, encodeErr := json.MarshalIndent(approval, "", "  ")
		return errors.Join(err, encodeErr, vfs.ReplaceFileData(c.Out+".partial", data))
	}
	return operator.WriteJSON(c.Out, approval)
}

type restartSubmitCommand struct {
	restartArguments
	Approvals []string `arg:"" type:"existingfile" help:"Approval files."`
}

func (c *restartSubmitCommand) Run(ctx context.Context) error {
	admin, plan, approvals, err := c.readFiles(c.Approvals)
	if err == nil {
		err = admin.SubmitRestart(ctx, plan, approvals)
	}
	if err == nil {
		fmt.Printf("restart block %d is saved; the other validators fetch it\n", plan.Change.RestartHeight)
	}
	return err
}
