package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func (a *attempt) checkPayout(ctx context.Context) error {
	_, err := a.copyPayout(ctx, a.TargetID, nil)
	return err
}

// runPayout pays every row that the ledger has approved and not paid.
func (a *attempt) runPayout(ctx context.Context) error {
	run, err := a.copyPayout(ctx, a.TargetID, nil)
	if err != nil || len(run.List.Rows) == 0 {
		return err
	}
	if err := a.store.Update(ctx, func(tx *records.Tx) error { return tx.MarkUnconfirmed(a.TargetID) }); err != nil {
		return err
	}
	// After ErrUnconfirmed, transactions may be under way, so the rows stay unconfirmed until the next attempt.
	_, err = a.session.RunPayout(ctx, run)
	if errors.Is(err, office.ErrUnconfirmed) {
		return err
	}
	return errors.Join(err, a.checkPayout(ctx))
}

// copyPayout stores the rows of the payout with id as a current block has them, and returns the run that pays them.
// fileRows, if not nil, are those of an approval that has just executed; only they have row numbers and references.
func (a *attempt) copyPayout(ctx context.Context, id int64, fileRows []payout.Row) (run office.PayoutRun, err error) {
	if err := a.session.Client.WaitForCurrentBlock(ctx); err != nil {
		return run, err
	}
	a.copyTurn <- struct{}{}
	defer func() { <-a.copyTurn }()
	var stored records.Payout
	var storedRows []records.Row
	err = a.store.View(ctx, func(tx *records.Tx) (err error) {
		if stored, err = tx.GetPayout(id); err == nil {
			storedRows, err = tx.ListRows(id)
		}
		return err
	})
	run = office.PayoutRun{Name: stored.Name, List: new(payout.List), PayerKey: a.PayerKey, RowsPerBlock: office.DefaultRowsPerBlock}
	if err != nil {
		return run, err
	}
	record, err := a.session.Client.GetPayout(ctx, ledger.PayoutID(stored.LedgerID))
	if err != nil || !record.IsApproved() && a.Kind == records.JobRefreshPayout {
		return run, err
	} else if !record.IsApproved() {
		return run, fmt.Errorf("the ledger has no payout %q in %v", stored.Name, record.Block)
	}
	var changed []records.Row
	checkedAt := record.Block.Time.Unix()
	if record.Closed && len(record.ListApproved()) == 0 {
		if changed = closeDeletedRows(stored, storedRows, record); stored.CheckedAt == 0 {
			checkedAt = 0 // No page may say that the payout has no row for an account.
		}
	} else {
		run.List.Rows, changed = a.compareRows(storedRows, fileRows, record)
	}
	if record.Closed {
		run.List.Rows = nil
	}
	digest := record.GetDigest()
	stored.IsClosed, stored.CheckedAt, stored.Digest = record.Closed, checkedAt, digest[:]
	return run, a.store.Update(ctx, func(tx *records.Tx) error { return tx.SaveRows(stored, changed) })
}

// compareRows returns the rows of record, and the rows that differ from storedRows.
func (a *attempt) compareRows(storedRows []records.Row, fileRows []payout.Row, record api.Payout) (approved []payout.Row, changed []records.Row) {
	unknownReason := ledger.OutcomeUnknownAccount.String() + "; once it exists, a correction must add this row"
	var previous []records.Row // It has the stored row for each of approved.
	for old, row := range mergeRows(storedRows, fileRows, record) {
		if record.GetRow(row.Recipient).Amount != 0 {
			previous, approved = append(previous, old), append(approved, row)
			continue
		}
		removed := records.Row{Row: row, Status: records.StatusRemoved, Reason: "the latest approval does not have this row"}
		if row.Number != 0 && (row.Recipient >= record.AccountCount || old.Reason == unknownReason) { // The ledger has left it out of the latest file.
			removed.Reason = unknownReason
		}
		if removed != old {
			changed = append(changed, removed)
		}
	}
	for index, outcome := range a.session.ListOutcomes(record, &payout.List{Rows: approved}) {
		if row := (records.Row{Row: approved[index], Status: outcome.Status, Reason: outcome.Reason}); row != previous[index] {
			changed = append(changed, row)
		}
	}
	return approved, changed
}

// closeDeletedRows returns the changes to rows, the copy of a closed payout whose rows the ledger has deleted. Unless
// they were read after the closure, their statuses are unknown.
func closeDeletedRows(stored records.Payout, rows []records.Row, record api.Payout) []records.Row {
	if stored.IsClosed && stored.Subtotals.Sum(payout.StatusPaid).Total == record.PaidTotal && stored.Subtotals.Sum(payout.StatusPayable).RowCount == 0 {
		return nil
	}
	for index := range rows {
		rows[index].Status, rows[index].Reason = payout.StatusUnconfirmed, "the ledger no longer lists the rows of this closed payout, so ask the auditor"
		if record.PaidCount == 0 {
			rows[index].Status, rows[index].Reason = payout.StatusUnpaid, ledger.OutcomePayoutClosed.String()
		}
	}
	return rows
}

// mergeRows yields, for each account of its arguments in ascending order, the stored row, which may be zero, and the
// latest one. That has the amount in record, and the number and the reference in fileRows. mergeRows sorts fileRows.
func mergeRows(stored []records.Row, fileRows []payout.Row, record api.Payout) iter.Seq2[records.Row, payout.Row] {
	slices.SortFunc(fileRows, func(a, b payout.Row) int { return cmp.Compare(a.Recipient, b.Recipient) })
	var accounts []uint32
	for account := range record.ListRows() {
		accounts = append(accounts, account)
	}
	for _, row := range stored {
		accounts = append(accounts, row.Recipient)
	}
	for _, row := range fileRows {
		accounts = append(accounts, row.Recipient)
	}
	slices.Sort(accounts)
	return func(yield func(records.Row, payout.Row) bool) {
		storedIndex, fileIndex := 0, 0
		for _, account := range slices.Compact(accounts) {
			var old records.Row
			if storedIndex < len(stored) && stored[storedIndex].Recipient == account {
				old, storedIndex = stored[storedIndex], storedIndex+1
			}
			row := old.Row
			if fileIndex < len(fileRows) && fileRows[fileIndex].Recipient == account {
				row, fileIndex = fileRows[fileIndex], fileIndex+1
			} else if fileRows != nil {
				row.Number = 0
			}
			row.Recipient, row.Amount = account, cmp.Or(record.GetRow(account).Amount, row.Amount)
			if !yield(old, row) {
				return
			}
		}
	}
}
