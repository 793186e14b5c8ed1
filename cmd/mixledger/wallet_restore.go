package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/wallet"
)

type walletTakeOverCommand struct {
	Carry bool `help:"Print a code for another wallet to carry, and send nothing. Pass its answer to mixledger wallet scan."`
	codeFlags
	waitFlag
}

func (c *walletTakeOverCommand) Run(ctx context.Context) error {
	if c.Carry {
		return c.printSignedCode(ctx, wallet.ActionSignTakeoverCode)
	}
	// Only a new proof shows that no other wallet has taken the account over since.
	var first *wallet.Reply
	reply, err := wallet.WaitForReply(ctx, c.Directory, wallet.Command{Action: wallet.ActionTakeOver}, c.Wait, func(reply *wallet.Reply) bool {
		first = cmp.Or(first, reply)
		return !reply.Health.IsTakingOver && reply.HasAnswered(first) || reply.IsOffline
	})
	switch {
	case err != nil:
		return err
	case reply.DescribeStop() != "":
		return errors.New(reply.DescribeStop())
	case reply.Health.IsTakingOver:
		return errors.New("no proof yet that the earlier phone is stopped; keep this wallet connected, or pass --carry")
	case reply.IsOffline || !reply.HasAnswered(first):
		return errors.New("no new proof that this is the active wallet; keep it connected, or check with mixledger wallet balance --carry")
	case c.JSON:
		return printJSON(reply.Health)
	}
	fmt.Fprintln(standardOutput, "This is the account's active wallet.")
	return nil
}

type walletConfirmNewIDsCommand struct {
	Yes bool `help:"Confirm without asking."`
	walletFlag
}

func (c *walletConfirmNewIDsCommand) Run(ctx context.Context) error {
	const question = "An ID or list name that an earlier phone has paid could be paid again. Will you use only new ones?"
	if err := console.Confirm(ctx, question, c.Yes); err != nil {
		return err
	}
	if _, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionConfirmNewKeys}); err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, "Confirmed. The wallet does not ask again.")
	return nil
}
