package main

import (
	"context"

	"github.com/bilvana/mixledger/internal/lab/labnode"
)

// benchNodeCommand is the node command with the test hooks that the directory holds.
type benchNodeCommand struct{ nodeCommand }

func (c *benchNodeCommand) Run(ctx context.Context) error {
	hooks, err := labnode.LoadHooks(c.Directory)
	if err != nil {
		return err
	}
	return c.runValidator(ctx, hooks.Install)
}
