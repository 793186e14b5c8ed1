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
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// ReplacedApproval holds the payers and rows that a payout's new approval replaces, in ascending order. The approvers
// sign its digest, and the ledger rejects the new approval unless that is what it has.
type ReplacedApproval struct {
	Payers  []uint32        `json:"payers"`
	Outputs []ledger.Output `json:"outputs"`
	// Source is the account that has funded the payout, if any.
	Source *uint32 `json:"source,omitempty"`
	// Salt is that of the replaced proposal, if the approvers have it. It takes the place of a known height.
	Salt [8]byte `json:"salt,omitzero"`
}

func (r *ReplacedApproval) computeDigest() chain.Hash {
	if r == nil {
		return chain.Hash{}
	}
	return system.ComputeApprovalDigest(r.Payers, r.Outputs)
}

func (r *ReplacedApproval) computeBase() chain.Hash {
	if r == nil || r.Source == nil {
		return r.computeDigest()
	}
	return system.BindSource(r.computeDigest(), *r.Source)
}

// Equal reports whether r and other, which may be nil, have the same payers and rows, and no two sources.
func (r *ReplacedApproval) Equal(other *ReplacedApproval) bool {
	return r.computeDigest() == other.computeDigest() && (r == nil || r.Source == nil || other.Source == nil || *r.Source == *other.Source)
}

// unknownFundingNote marks a correction whose Replaces.Source comes from a proposal that mayBeUnfunded. Notes are signed.
const unknownFundingNote = "the replaced proposal does not show whether the payout began before version 0.3.0"

// mayBeUnfunded reports whether the action corrects a payout that is not known to hold its own money.
func (a Action) mayBeUnfunded() bool {
	return a.Replaces != nil && (a.Replaces.Source == nil || slices.Contains(a.Notes, unknownFundingNote))
}

// SetReplaced makes the action a correction of the approval in earlier, with the same source.
func (a *Action) SetReplaced(earlier *Proposal) {
	a.Replaces = &ReplacedApproval{Payers: earlier.Payers, Outputs: earlier.Outputs, Salt: earlier.Salt}
	if earlier.Kind != ledger.KindFundPayout {
		return
	}
	a.Account, a.Replaces.Source = earlier.Account, new(earlier.Account)
	if earlier.mayBeUnfunded() {
		a.Notes = append(slices.Clip(a.Notes), unknownFundingNote)
	}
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
// payout's source. If action.Replaces is set, it must be that approval. It refuses a change to a row that is paid.
// Unless isCorrection is set it refuses any row that may be paid, because a new week's file under an old name would
// not pay it.
func (o *Office) PrepareCorrection(ctx context.Context, action *Action, isCorrection bool) error {
	record, err := o.reviewPayout(ctx, action.PayoutName)
	paidCount, _ := sumPaidRows(record, action.Outputs)
	switch {
	case err != nil && !errors.Is(err, api.ErrNotCurrent):
		return err
	case record.Payout != nil && record.Closed:
		return fmt.Errorf("the payout %q is closed, and its name cannot be used again", action.PayoutName)
	case !record.IsApproved() && isCorrection && action.Replaces == nil:
		return fmt.Errorf("the ledger has no payout %q to correct in %v", action.PayoutName, record.Block)
	case !record.IsApproved():
		return nil
	case paidCount > 0 && !isCorrection:
		return fmt.Errorf("the payout %q has already paid %d of these accounts%s, and would not pay them again; "+
			"for a new payout choose a new name, and to correct this one pass --correct",
			action.PayoutName, paidCount, o.formatLastPayment(record))
	case err != nil && !isCorrection:
		return fmt.Errorf("the payout %q exists, and may have paid these accounts; to correct it pass --correct: %w", action.PayoutName, err)
	case action.Replaces != nil && !action.Replaces.matchesPayout(record):
		return fmt.Errorf("the proposal of --replaces is not the approval that the payout %q has in %v; omit --replaces", action.PayoutName, record.Block)
	}
	salt := cmp.Or(action.Replaces, new(ReplacedApproval)).Salt
	action.Replaces = &ReplacedApproval{Payers: record.Payers, Outputs: record.ListApproved(), Salt: salt}
	action.KnownHeight = record.Block.Height
	action.Notes = slices.DeleteFunc(slices.Clone(action.Notes), func(note string) bool { return note == unknownFundingNote })
	if record.IsFunded() {
		action.Account, action.Replaces.Source = record.Source, new(record.Source)
	}
	return o.checkPaidRows(*action, record)
}

// matchesPayout reports whether r has the source, the payers and the unpaid rows of record.
func (r *ReplacedApproval) matchesPayout(record api.Payout) bool {
	isUnpaid := func(change RowChange) bool { return !record.GetRow(change.Recipient).Paid }
	return (r.Source == nil || !record.IsFunded() || *r.Source == record.Source) && slices.Equal(r.Payers, record.Payers) &&
		!slices.ContainsFunc(Action{Replaces: r, Outputs: record.ListApproved()}.ListRowChanges(), isUnpaid)
}

// checkPaidRows refuses a correction that changes or removes a row which is paid, because the ledger keeps that row.
func (o *Office) checkPaidRows(action Action, record api.Payout) error {
	for _, change := range action.ListRowChanges() {
		if row := record.GetRow(change.Recipient); row.Paid && !row.Reversed && change.After != row.Amount {
			return fmt.Errorf("account %s has been paid %s in this payout, so its row can neither change nor be removed; keep it, or first run mixledger office reverse-payout",
				ledger.FormatAccount(change.Recipient), amount.GetCurrency(o.Client.Genesis).FormatWithCode(row.Amount))
		}
	}
	return nil
}

const reversedRowReason = "the row is reversed, and is paid again only at another amount"

// verifyCorrection compares an executed correction with the payout, and amends result. The ledger gives a removed or
// reversed row no outcome, and the others theirs before the correction's last transaction, when they can still be paid or reversed.
func (o *Office) verifyCorrection(ctx context.Context, action Action, result *Result) error {
	if action.Replaces == nil {
		return nil
	}
	changes := action.ListRowChanges()
	record, err := o.Client.GetPayout(ctx, identifier.DerivePayoutID(action.PayoutName))
	if err != nil || record.Payout == nil {
		if !slices.ContainsFunc(changes, func(change RowChange) bool {
			return change.Before != 0 && (change.After == 0 || len(action.Outputs) > ledger.MaxRows)
		}) {
			return nil
		}
		return errors.Join(fmt.Errorf("the correction executed in block %d, but it is unknown whether the rows that it removes or changes "+
			"were paid before; pay none in another way, and repeat this command with the key of a payer, an approver or an auditor", result.Height), err)
	}
	var removals Result
	var reversedAccounts []uint32
	for _, output := range action.Outputs {
		if row := record.GetRow(output.Recipient); row.Reversed && row.Amount == output.Amount {
			reversedAccounts = append(reversedAccounts, output.Recipient)
		}
	}
	var removedOutputs []ledger.Output
	for _, change := range changes {
		row := record.GetRow(change.Recipient)
		index, isListed := slices.BinarySearchFunc(action.Outputs, change.Recipient, func(output ledger.Output, recipient uint32) int {
			return cmp.Compare(output.Recipient, recipient)
		})
		switch isPaid := row.Paid && !row.Reversed; {
		case !isListed && isPaid:
			removals.Outcomes = append(removals.Outcomes, ledger.OutcomeAlreadyPaid)
			removedOutputs = append(removedOutputs, ledger.Output{Recipient: change.Recipient})
		case !isListed || row.Reversed && row.Amount == change.After:
		case len(action.Outputs) <= ledger.MaxRows || change.Before == 0:
		case isPaid && row.Amount == change.Before:
			result.Outcomes[index] = ledger.OutcomeAlreadyPaid
		case row.Amount == change.After:
			result.Outcomes[index] = ledger.OutcomeConfirmed
		}
	}
	for _, account := range reversedAccounts[:min(len(reversedAccounts), maxListedRows)] {
		result.reversedRows = append(result.reversedRows, fmt.Errorf("account %s: %s", ledger.FormatAccount(account), reversedRowReason))
	}
	if removals.listRejections(removedOutputs); len(removals.Rejections) > 0 {
		result.paidRemovals = fmt.Errorf("these rows are paid and were not removed, so do not pay them in another way:\n%w", errors.Join(removals.Rejections...))
	}
	return nil
}

// PrepareReversal returns the action that takes back what the named payout paid to recipient. The money goes to
// refundAccount, or if that is nil to the account that funded the row, unless that is unknown or a revoked payer holds it.
func (o *Office) PrepareReversal(ctx context.Context, name string, recipient uint32, refundAccount *uint32) (action Action, err error) {
	err = o.confirmRefusal(ctx, func() (err error) {
		if action, err = o.buildReversal(ctx, name, recipient, refundAccount); err != nil {
			return err
		}
		account := action.Outputs[0].Recipient
		switch info, err := o.Client.GetAccount(ctx, account); {
		case err != nil:
			return err
		case info.IsRevokedPayer:
			return fmt.Errorf("a revoked payer holds account %s; name another account that gets the money with --to", ledger.FormatAccount(account))
		case info.FrozenBy != 0:
			return fmt.Errorf("account %s is frozen, and cannot get the money; name another with --to", ledger.FormatAccount(account))
		}
		return nil
	})
	return action, err
}

func (o *Office) buildReversal(ctx context.Context, name string, recipient uint32, refundAccount *uint32) (Action, error) {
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
	}
	funder, isKnown := record.FindRowFunder(recipient)
	if refundAccount == nil && !isKnown {
		return Action{}, fmt.Errorf("the payout %q began under version 0.3.0 or earlier, so the ledger does not record which account funded this row; "+
			"name the account that gets the money with --to (mixledger export account shows what an account has paid)", name)
	}
	refund := ledger.Output{Recipient: *cmp.Or(refundAccount, &funder), Amount: row.Amount}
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
