package main

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
	"github.com/bilvana/mixledger/internal/node/release"
)

type upgradeCommands struct {
	Propose  upgradeProposeCommand  `cmd:"" help:"Propose the release that these binaries belong to."`
	Stage    upgradeStageCommand    `cmd:"" help:"Give the validator a proposed release's binary, and approve the upgrade."`
	Describe upgradeDescribeCommand `cmd:"" help:"Print this binary's version and format as JSON."`
}

type upgradeProposeCommand struct {
	runningValidator
	Binaries []string `arg:"" help:"The release's executable for each platform. One must run on this host."`
}

func (c *upgradeProposeCommand) Run(ctx context.Context) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err != nil {
		return err
	}
	upgrade, err := operator.BuildUpgrade(ctx, c.Binaries)
	if err != nil {
		return err
	}
	number, err := admin.Propose(ctx, chain.Proposal{Upgrade: upgrade})
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "proposal %d is open: upgrade to version %s\nEach operator, you too, approves it with `mixledger upgrade stage`.\n",
		number, upgrade.Version)
	return nil
}

type upgradeStageCommand struct {
	runningValidator
	Binary   string `arg:"" help:"The release's executable for this host. The validator runs it once as a test."`
	Proposal uint32 `placeholder:"NUMBER" help:"The proposal to approve, if several name the binary."`
}

func (c *upgradeStageCommand) Run(ctx context.Context) error {
	admin, err := operator.NewAdmin(c.Directory)
	if err != nil {
		return err
	}
	number, err := admin.StageBinary(ctx, c.Binary, c.Proposal)
	if err != nil {
		return err
	}
	if number == 0 {
		fmt.Fprintln(standardOutput, "staged; the network has already switched, and the validator follows within seconds")
		return nil
	}
	if err := admin.Approve(ctx, number); err != nil {
		return fmt.Errorf("the binary is staged, but the approval is not confirmed; repeating the command is safe: %w", err)
	}
	fmt.Fprintf(standardOutput, "staged, and proposal %d is approved; the validator switches by itself once over four-fifths of the stake has approved\n", number)
	return nil
}

// upgradeDescribeCommand answers release.DescribeArguments.
type upgradeDescribeCommand struct {
	Directory string `arg:"" optional:"" help:"A node directory whose configuration this binary must accept."`
}

func (c *upgradeDescribeCommand) Run() error {
	if c.Directory != "" {
		if _, err := node.LoadConfig(c.Directory); err != nil {
			return err
		}
	}
	return json.NewEncoder(standardOutput).Encode(release.Description{Version: getVersion(), Format: chain.CurrentFormat})
}
