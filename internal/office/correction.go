package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// ReplacedApproval holds the payers and rows that a payout's new approval replaces, in ascending order. The approvers
// sign its digest, and the ledger rejects the new approval unless that is what it has.
type ReplacedApproval struct {
	Payers  []uint32        `json:"payers"`
	Outputs []ledger.Output `json:"outputs"`
}

func (r *ReplacedApproval) computeDigest() chain.Hash {
	if r == nil {
		return chain.Hash{}
	}
	return system.ComputeApprovalDigest(r.Payers, r.Outputs)
}

// RowChange is a difference between two approvals. An amount of 0 means that the row is absent.
type RowChange struct {
	Recipient     uint32
	Before, After uint64
}

// ListRowChanges returns the rows in which the action differs from the approval that it replaces, by account.
func (a Action) ListRowChanges() (changes []RowChange) {
	var before []ledger.Output
	if a.Replaces != nil {
		before = a.Replaces.Outputs
	}
	for after := a.Outputs; len(before)+len(after) > 0; {
		var change RowChange
		hasBefore := len(after) == 0 || len(before) > 0 && before[0].Recipient <= after[0].Recipient
		hasAfter := len(before) == 0 || len(after) > 0 && after[0].Recipient <= before[0].Recipient
		if hasBefore {
			change.Recipient, change.Before, before = before[0].Recipient, before[0].Amount, before[1:]
		}
		if hasAfter {
			change.Recipient, change.After, after = after[0].Recipient, after[0].Amount, after[1:]
		}
		if change.Before != change.After {
			changes = append(changes, change)
		}
	}
	return changes
}

func checkAscending(outputs []ledger.Output) error {
	for index := 1; index < len(outputs); index++ {
		if outputs[index].Recipient <= outputs[index-1].Recipient {
			return errors.New("the payout's rows are repeated or out of order; the file was modified")
		}
	}
	return nil
}

// PrepareCorrection makes action replace the ledger's approval of the same payout, if it has one, and keeps that
// payout's source. It refuses a change to a row that is paid. Unless isCorrection is set it refuses any row that is
// paid, because a new week's file under an old name would not pay it.
func (o *Office) PrepareCorrection(ctx context.Context, action *Action, isCorrection bool) error {
	record, err := o.Client.GetPayout(ctx, payout.DeriveID(action.PayoutName))
	switch {
	case err != nil:
		return err
	case record.Payout != nil && record.Closed:
		return fmt.Errorf("the payout %q is closed, and its name cannot be used again", action.PayoutName)
	case !record.IsApproved() && isCorrection:
		return fmt.Errorf("the ledger has no payout %q to correct in %v", action.PayoutName, record.Block)
	case !record.IsApproved():
		return nil
	}
	if paidCount, _ := sumPaidRows(record, action.Outputs); paidCount > 0 && !isCorrection {
		return fmt.Errorf("the payout %q has already paid %d of these accounts%s, and would not pay them again; "+
			"for a new payout choose a new name, and to correct this one pass --correct",
			action.PayoutName, paidCount, o.formatLastPayment(record))
	}
	if record.IsFunded() {
		action.Account = record.Source
	}
	action.Replaces = &ReplacedApproval{record.Payers, record.ListApproved()}
	for _, change := range action.ListRowChanges() {
		if row := record.GetRow(change.Recipient); row.Paid && !row.Reversed && change.After != 0 {
			return fmt.Errorf("account %s has been paid %s in this payout, so its amount cannot change; keep it, or first run mixledger office reverse-payout",
				ledger.FormatAccount(change.Recipient), amount.GetCurrency(o.Client.Genesis).FormatWithCode(row.Amount))
		}
	}
	return nil
}

// PrepareReversal returns the action that takes back what the named payout paid to recipient. The money goes to
// refundAccount, or if that is nil to the payout's source.
func (o *Office) PrepareReversal(ctx context.Context, name string, recipient uint32, refundAccount *uint32) (Action, error) {
	record, err := o.getOpenPayout(ctx, name)
	if err != nil {
		return Action{}, err
	}
	row := record.GetRow(recipient)
	switch {
	case row.Reversed:
		return Action{}, fmt.Errorf("the row of account %s is already reversed in %v", ledger.FormatAccount(recipient), record.Block)
	case !row.Paid:
		return Action{}, fmt.Errorf("the payout %q has not paid account %s as of %v", name, ledger.FormatAccount(recipient), record.Block)
	case record.IsFunded():
		refundAccount = cmp.Or(refundAccount, &record.Source)
	case refundAccount == nil && len(record.Payers) > 1:
		return Action{}, fmt.Errorf("the payout has %d payers; name the account that gets the money with --to", len(record.Payers))
	}
	refund := ledger.Output{Recipient: *cmp.Or(refundAccount, &record.Payers[0]), Amount: row.Amount}
	return Action{Kind: ledger.KindReversePayout, PayoutName: name, Account: recipient, Outputs: []ledger.Output{refund}}, nil
}

// subtractAccounts returns the members of accounts that excluded lacks.
func subtractAccounts(accounts, excluded []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(accounts), func(account uint32) bool { return slices.Contains(excluded, account) })
}

// WriteRowChanges writes ListRowChanges as CSV.
func (a Action) WriteRowChanges(output io.Writer, currency amount.Currency) error {
	writer, err := sheet.NewWriter(output, "account", "amount_before", "amount_after")
	if err != nil {
		return err
	}
	for _, change := range a.ListRowChanges() {
		writer.WriteRow(ledger.FormatAccount(change.Recipient), currency.Format(change.Before), currency.Format(change.After))
	}
	return writer.Flush()
}
