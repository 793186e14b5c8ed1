package office

import (
	"context"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// FreezeChange holds all that a freeze or an unfreeze signs, so equal values give the same transaction.
type FreezeChange struct {
	Account  uint32
	IsFreeze bool
	Salt     [8]byte
	// KnownHeight is, for an unfreeze, the last block whose freezes it lifts. A freeze with 0 gets the latest block.
	KnownHeight uint64
}

// SetFrozen freezes or unfreezes account. It needs one registrar or approver, and not the phone. An unfreeze lifts
// no freeze that may have executed while the client was connecting.
func (o *Office) SetFrozen(ctx context.Context, account uint32, frozen bool) (Result, error) {
	change := FreezeChange{Account: account, IsFreeze: frozen, Salt: drawSalt()}
	if !frozen {
		change.KnownHeight = o.Client.GetKnownHeight()
	}
	result, err := o.ChangeFreeze(ctx, change, func(uint64) {})
	if result.WasExecuted = false; err == nil && len(result.Rejections) == 0 && !frozen {
		err = o.checkUnfrozen(ctx, account, result.Height)
	}
	return result, err
}

// ChangeFreeze executes change, unless it has executed already. If it gives a freeze another KnownHeight, it first passes that to onHeight.
func (o *Office) ChangeFreeze(ctx context.Context, change FreezeChange, onHeight func(uint64)) (Result, error) {
	if _, err := o.requireRole(ctx, ledger.RoleRegistrar|ledger.RoleApprover); err != nil {
		return Result{}, err
	}
	contents := ledger.UnsignedTransaction{Kind: ledger.KindUnfreeze, Account: change.Account, Salt: change.Salt, BindsSigner: true, KnownHeight: change.KnownHeight}
	if change.IsFreeze {
		contents.Kind = ledger.KindFreeze
	}
	for needsHeight := change.IsFreeze && change.KnownHeight == 0; ; needsHeight = true {
		if needsHeight {
			contents.KnownHeight = o.Client.GetVerifiedHeight()
			onHeight(contents.KnownHeight)
		}
		transaction, err := contents.Sign(o.Client.Genesis.ID(), o.Key)
		if err != nil {
			return Result{}, err
		}
		stopBroadcast := func() {}
		if change.IsFreeze { // One validator that cannot forward it would delay it by resubmitBlocks.
			stopBroadcast = o.Client.StartBroadcast(ctx, transaction)
		}
		result, err := o.executeTransactions(ctx, "Submitting", []ledger.Transaction{transaction})
		stopBroadcast()
		// A superseded freeze is signed again, since its user is still waiting. Otherwise a validator that shows an old
		// block could prevent it.
		if err != nil || !slices.Contains(result.Outcomes, ledger.OutcomeSuperseded) {
			result.listRejections(nil)
			return result, err
		}
	}
}

// checkUnfrozen fails if a freeze has followed the unfreeze at height, as one in the same block always does. Only the
// user can tell whether that freeze is to be lifted too.
func (o *Office) checkUnfrozen(ctx context.Context, account uint32, height uint64) error {
	switch info, err := o.Client.GetAccount(ctx, account); {
	case err != nil:
		return fmt.Errorf("the unfreeze executed in block %d, but it is unknown whether a freeze followed it: %w", height, err)
	case info.FrozenBy != 0:
		return fmt.Errorf("account %s is still frozen in %v, because a freeze executed after this unfreeze; to lift that too, repeat this command",
			ledger.FormatAccount(account), info.Block)
	}
	return nil
}
