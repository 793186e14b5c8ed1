package office

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// checkRole returns an error unless key has one of required.
func checkRole(roles ledger.RoleTable, key chain.Key, required ledger.RoleSet) error {
	if roles.FindRoles(key)&required != 0 {
		return nil
	}
	name := strings.NewReplacer("registrar", "a registrar", "approver", "an approver", ", ", " or ").Replace(required.String())
	return fmt.Errorf("key %s is not %s", key, name)
}

// requireRole returns the current roles, or an error unless the office's key has one of required.
func (o *Office) requireRole(ctx context.Context, required ledger.RoleSet) (ledger.RoleTable, error) {
	proof, err := o.Client.GetRoles(ctx)
	if err != nil {
		return nil, err
	}
	return proof.Roles, checkRole(proof.Roles, GetPublicKey(o.Key), required)
}

// checkSigners returns an error if the ledger would drop transaction because a signer lacks the role.
func (o *Office) checkSigners(ctx context.Context, transaction ledger.Transaction) error {
	proof, err := o.Client.GetRoles(ctx)
	if err != nil {
		return err
	}
	for _, signer := range transaction.ListSigners() {
		if err := checkRole(proof.Roles, signer, ledger.Kind(transaction[0]).GetSignerRoles()); err != nil {
			return signerError{fmt.Errorf("%w in block %d, so nothing that it signed executes any more", err, proof.Block.Header.Height)}
		}
	}
	return nil
}

// signerError is final: unlike ErrUnconfirmed, repeating the command does not help.
type signerError struct{ error }

// NewRolesAction returns the action that revokes role from the keys in revoked and gives it to those in added.
func NewRolesAction(role ledger.RoleSet, revoked, added []chain.Key) Action {
	action := Action{Kind: ledger.KindChangeRoles}
	for index, key := range slices.Concat(revoked, added) {
		action.RoleChanges = append(action.RoleChanges, ledger.RoleChange{Role: role, Key: key, Revoke: index < len(revoked)})
	}
	return action
}

// CheckRoleChanges returns the reason for which the ledger would reject the action, given the current roles.
func (a Action) CheckRoleChanges(roles ledger.RoleTable) error {
	if _, outcome := roles.ApplyChanges(a.RoleChanges); a.Kind == ledger.KindChangeRoles && outcome != ledger.OutcomeConfirmed {
		return errors.New("the ledger would reject this: " + outcome.String())
	}
	return nil
}

// checkOwnRole refuses to submit a role change after which the office's key could not read the outcome.
func (o *Office) checkOwnRole(ctx context.Context, action Action) error {
	if action.Kind != ledger.KindChangeRoles {
		return nil
	}
	proof, err := o.Client.GetRoles(ctx)
	if err != nil {
		return err
	}
	roles, outcome := proof.Roles.ApplyChanges(action.RoleChanges)
	if outcome == ledger.OutcomeConfirmed && roles.FindRoles(GetPublicKey(o.Key))&^ledger.RoleTokenAuthority == 0 {
		return errors.New("nothing was submitted: the proposal revokes this key, which could then not read the outcome; submit it with another role key")
	}
	return nil
}
