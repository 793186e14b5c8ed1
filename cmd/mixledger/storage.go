package main

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/node"
)

type storageCommands struct {
	Verify storageVerifyCommand `cmd:"" help:"Check the checksums of every file that the validator has stored."`
}

type storageVerifyCommand struct {
	Directory string `arg:"" type:"existingdir" help:"A validator's data directory (NODE/data)."`
}

func (c *storageVerifyCommand) Run(ctx context.Context) error {
	return node.VerifyData(ctx, c.Directory, func(line string) { fmt.Fprintln(standardOutput, line) })
}
