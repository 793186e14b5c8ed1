package office

import (
	"context"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

// checkFormat1Name refuses an approval that would give a name with an Arabic comma a payout under each of its two IDs.
func (o *Office) checkFormat1Name(ctx context.Context, action Action) error {
	if !action.IsPayoutApproval() || o.Client.Genesis.Format != chain.Format1 {
		return nil
	}
	if identifier.IsFormat1Name(action.PayoutName) {
		return o.confirmRefusal(ctx, func() error {
			record, err := o.Client.GetPayout(ctx, identifier.DerivePayoutID(action.PayoutName))
			if err != nil || record.IsApproved() {
				return err
			}
			return fmt.Errorf("the ledger has no payout %q of version 0.1.0; make a new proposal without --replaces, and without that version in the name", action.PayoutName)
		})
	}
	name, err := o.ResolveName(ctx, action.PayoutName)
	if err != nil {
		return fmt.Errorf("the name %q must be compared with the payouts of version 0.1.0, which needs the key of a payer, an approver or an auditor: %w", action.PayoutName, err)
	}
	if name != action.PayoutName {
		return fmt.Errorf("version 0.1.0 has approved a payout %q under another ID, so this proposal would pay its accounts again; "+
			"make a new proposal: for a new payout with a new name, and for a correction with --api or --replaces", action.PayoutName)
	}
	return nil
}
