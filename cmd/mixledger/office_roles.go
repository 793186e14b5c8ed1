package main

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
)

type officeRoleCommand struct {
	List    roleListCommand    `cmd:"" help:"Print the current role keys."`
	Add     roleAddCommand     `cmd:"" help:"Propose to give a role to a key."`
	Revoke  roleRevokeCommand  `cmd:"" help:"Propose to take a role from a key."`
	Replace roleReplaceCommand `cmd:"" help:"Propose to move a role to another key in one step."`
}

type roleListCommand struct {
	roleFlags
	apiFlags
}

func (c *roleListCommand) Run(ctx context.Context) error {
	return c.useOffice(ctx, &c.roleFlags, func(session *office.Office) error {
		waitError := session.Client.WaitForCurrentBlock(ctx)
		proof, err := session.Client.GetRoles(ctx)
		if err != nil {
			return err
		}
		for role := ledger.RoleSet(1); role < ledger.AllRoles; role <<= 1 {
			for _, key := range proof.Roles.ListKeys(role) {
				fmt.Fprintf(standardOutput, "%-16v%s\n", role, key)
			}
		}
		fmt.Fprintf(standardOutput, "Verified in block %d.\n", proof.Block.Header.Height)
		printKnownBlock(session)
		return waitError
	})
}

type roleChangeFlags struct {
	Role      ledger.RoleSet `arg:"" help:"registrar, approver, auditor, payer or token-authority."`
	PublicKey chain.Key      `arg:"" help:"The public key that mixledger key show prints."`
	proposalFlags
}

func (f *roleChangeFlags) proposeChange(ctx context.Context, revoked, added []chain.Key) error {
	return f.proposeAction(ctx, false, func() (office.Action, error) { return office.NewRolesAction(f.Role, revoked, added), nil })
}

type roleAddCommand struct{ roleChangeFlags }

func (c *roleAddCommand) Run(ctx context.Context) error {
	return c.proposeChange(ctx, nil, []chain.Key{c.PublicKey})
}

type roleRevokeCommand struct{ roleChangeFlags }

func (c *roleRevokeCommand) Run(ctx context.Context) error {
	return c.proposeChange(ctx, []chain.Key{c.PublicKey}, nil)
}

type roleReplaceCommand struct {
	roleChangeFlags
	NewKey chain.Key `arg:"" help:"The public key that takes over."`
}

func (c *roleReplaceCommand) Run(ctx context.Context) error {
	return c.proposeChange(ctx, []chain.Key{c.PublicKey}, []chain.Key{c.NewKey})
}
