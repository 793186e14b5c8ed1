package main

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/node/operator"
)

type restartCommands struct {
	Show    restartShowCommand    `cmd:"" help:"Print the height and effect of a restart, and who has approved it."`
	Approve restartApproveCommand `cmd:"" help:"Stop this validator's ordinary votes and have it vote for a restart."`
}

type restartShowCommand struct{ runningValidator }

func (c *restartShowCommand) Run(ctx context.Context) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err != nil {
		return err
	}
	description, err := admin.DescribeRestart(ctx)
	fmt.Fprint(standardOutput, description)
	return err
}

type restartApproveCommand struct {
	runningValidator
	Height        uint64 `arg:"" help:"The restart height on which the operators have agreed; see restart show."`
	DiskIsCurrent bool   `help:"State that data/ is the one with which these keys last ran, and not a backup or snapshot. A false statement can revert confirmed payments."`

	AbandonOtherChain bool `help:"Only after a fork: continue the chain in data/, whatever else these keys have signed. It reverts every payment that this chain lacks."`
}

func (c *restartApproveCommand) Run(ctx context.Context) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err != nil {
		return err
	}
	admin.AttestsDisk, admin.AbandonsOtherChain = c.DiskIsCurrent, c.AbandonOtherChain
	if err := admin.ApproveRestart(ctx, c.Height); err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, "approved; the chain resumes once more than two-thirds of the stake has approved")
	return nil
}
