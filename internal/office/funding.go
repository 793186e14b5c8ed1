package office

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api"
)

// findBalance returns the balance of account, or nil unless accountKey holds it or the office's key is an auditor's.
func (o *Office) findBalance(ctx context.Context, account uint32, accountKey ed25519.PrivateKey) *uint64 {
	info, err := o.Client.GetAccount(ctx, account)
	if err == nil && info.Key != GetPublicKey(accountKey) {
		return info.Balance
	}
	if statement, err := o.Client.GetStatement(ctx, accountKey, &account); err == nil {
		return &statement.Balance
	}
	return nil
}

// isRefunded reports whether action is known to return the balance of record to its source.
func (o *Office) isRefunded(ctx context.Context, action Action, record api.Payout) bool {
	if record.Source == action.Account {
		return false
	}
	source, err := o.Client.GetAccount(ctx, record.Source)
	return err == nil && !source.IsRevokedPayer
}

// checkFunds refuses to submit a payout's approval that its source cannot fund, because the ledger's rejection would
// be final and both approvers would have to sign again. If the balance cannot be read, the ledger decides.
func (o *Office) checkFunds(ctx context.Context, action Action, id chain.Hash, accountKey ed25519.PrivateKey) error {
	// In this order, an execution by another machine between the reads cannot cause a refusal.
	balance := o.findBalance(ctx, action.Account, accountKey)
	if balance == nil {
		return nil
	}
	record, payoutError := o.Client.GetPayout(ctx, identifier.DerivePayoutID(action.PayoutName))
	available := *balance
	if record.IsApproved() && !o.isRefunded(ctx, action, record) {
		available += record.Balance
	}
	_, required := sumPayableRows(record, action.Outputs)
	if payoutError != nil || required <= available || record.IsApproved() && (record.Closed || !record.IsFunded()) {
		return nil //nolint:nilerr // The check is optional.
	}
	records, err := o.Client.GetRecords(ctx, []chain.Hash{id})
	if err := api.IgnoreIncomplete(err); err != nil || len(records) > 0 {
		return err
	}
	format := amount.GetCurrency(o.Client.Genesis).FormatWithCode
	return fmt.Errorf("the unpaid rows need %s, but account %s lacks %s of that; fund it and repeat this command",
		format(required), ledger.FormatAccount(action.Account), format(required-available))
}
