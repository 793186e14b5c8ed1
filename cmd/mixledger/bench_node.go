package main

import (
	"context"

	"github.com/bilvana/mixledger/internal/lab/labnode"
	"github.com/bilvana/mixledger/internal/node"
)

// benchNodeCommand is the node command with the test hooks that the directory holds.
type benchNodeCommand struct{ nodeCommand }

func (c *benchNodeCommand) Run(ctx context.Context) error {
	environment := c.prepareEnvironment()
	hooks, err := labnode.LoadHooks(c.Directory)
	if err == nil {
		err = hooks.Install(&environment)
	}
	if err != nil {
		return err
	}
	return node.Run(ctx, c.Directory, environment)
}
