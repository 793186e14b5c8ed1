package main

import (
	"context"

	"github.com/bilvana/mixledger/internal/lab/localnet"
)

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context) error { return localnet.RunDemo(ctx, "", standardOutput) }

type localnetCommand struct {
	Directory  string `default:"localnet" type:"path" help:"Directory of the network. An existing network in it is continued."`
	Validators int    `default:"6" help:"Number of validator processes."`
	Wallets    int    `default:"3" help:"Number of funded wallets."`
}

func (c *localnetCommand) Run(ctx context.Context) error {
	return localnet.Run(ctx, localnet.Options{Directory: c.Directory, ValidatorCount: c.Validators, WalletCount: c.Wallets}, standardOutput)
}
