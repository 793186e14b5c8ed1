package main

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/wallet"
)

type registrarRostersCommand struct {
	roleFlags
	apiFlags
}

func (c *registrarRostersCommand) Run(ctx context.Context) error {
	return c.useOffice(ctx, &c.roleFlags, func(session *office.Office) error {
		proof, err := session.Client.GetRoles(ctx)
		if err == nil {
			_, err = fmt.Fprintln(standardOutput, enrolment.EncodeRosters(proof.Transitions))
		}
		return err
	})
}

type walletRostersCommand struct {
	File string `arg:"" help:"The published output of mixledger registrar rosters."`
	walletFlag
}

func (c *walletRostersCommand) Run(ctx context.Context) error {
	code, err := console.ReadCodes(ctx, c.File)
	if err != nil {
		return err
	}
	return c.useWallet(ctx, func(unlocked *wallet.Wallet) error { return unlocked.ImportRosters(code) })
}
