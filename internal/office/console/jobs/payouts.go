package jobs

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

const rowsPerBlock = 100_000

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
	run = office.PayoutRun{Name: stored.Name, List: new(payout.List), PayerKey: a.PayerKey, RowsPerBlock: rowsPerBlock}
	if err != nil || stored.IsClosed { // The ledger deletes the rows of closed payouts in time.
		return run, err
	}
	_, record, err := a.session.ReportPayout(ctx, stored.Name, run.List)
	if err != nil {
		return run, err
	}
	previous, rows := make(map[uint32]records.Row), make(map[uint32]payout.Row)
	for _, row := range storedRows {
		previous[row.Recipient] = row
		if fileRows != nil {
			row.Number = 0
		}
		rows[row.Recipient] = row.Row
	}
	for _, row := range fileRows {
		rows[row.Recipient] = row
	}
	for account, state := range record.ListRows() {
		row := rows[account]
		row.Output = ledger.Output{Recipient: account, Amount: state.Amount}
		rows[account] = row
	}
	var changed []records.Row
	addIfChanged := func(row records.Row) {
		if row != previous[row.Recipient] {
			changed = append(changed, row)
		}
	}
	for _, account := range slices.Sorted(maps.Keys(rows)) {
		// A row of the latest file whose account does not exist gets its reason from ListOutcomes.
		if row := rows[account]; record.GetRow(account).Amount != 0 || row.Number != 0 && account >= record.AccountCount && !record.Closed {
			run.List.Rows = append(run.List.Rows, row)
		} else {
			addIfChanged(records.Row{Row: row, Status: records.StatusRemoved, Reason: "the latest approval does not have this row"})
		}
	}
	for index, outcome := range a.session.ListOutcomes(record, run.List) {
		addIfChanged(records.Row{Row: run.List.Rows[index], Status: outcome.Status, Reason: outcome.Reason})
	}
	stored.IsClosed, stored.CheckedAt = record.Closed, record.Block.Time.Unix()
	return run, a.store.Update(ctx, func(tx *records.Tx) error { return tx.SaveRows(stored, changed) })
}
