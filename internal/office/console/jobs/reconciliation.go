package jobs

import (
	"context"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// reconcileRequests passes the new records of the office log to records.Tx.ApplyLog.
func (a *attempt) reconcileRequests(ctx context.Context) error {
	var index int
	err := a.store.View(ctx, func(tx *records.Tx) (err error) {
		index, err = tx.GetLogCount()
		return err
	})
	if err != nil {
		return err
	}
	for {
		log, logLength, err := a.session.Client.ReadLog(ctx, index)
		if err != nil {
			return err
		} else if index > logLength { // The validators are behind, or have abandoned a chain.
			index = 0
			continue
		}
		index += len(log)
		if err := a.store.Update(ctx, func(tx *records.Tx) error { return tx.ApplyLog(a.Genesis, log, index) }); err != nil || index == logLength {
			return err
		}
	}
}

// reconcilePayouts adds the approved payouts that the records lack, and compares the others and the freezes with the ledger.
func (a *attempt) reconcilePayouts(ctx context.Context) error {
	overview, err := a.session.Client.GetOverview(ctx)
	isStored := make(map[ledger.PayoutID]bool)
	err = errors.Join(err, a.store.View(ctx, func(tx *records.Tx) error {
		payouts, err := tx.ListPayouts()
		for _, record := range payouts {
			isStored[ledger.PayoutID(record.LedgerID)] = true
		}
		return err
	}))
	for id := range overview.Digests {
		if err == nil && !isStored[id] {
			err = a.addPayout(ctx, id)
		}
	}
	if err != nil {
		return err
	}
	return a.store.Update(ctx, func(tx *records.Tx) error {
		return errors.Join(tx.ApplyDigests(overview.Digests, overview.Block.Time.Unix()), tx.ApplyFreezes(overview.Frozen, overview.Block.Height, overview.Block.Time.Unix()))
	})
}

func (a *attempt) addPayout(ctx context.Context, id ledger.PayoutID) error {
	record, err := a.session.Client.GetPayout(ctx, id)
	if err != nil || !record.IsApproved() {
		return err
	}
	name := record.Name
	if identifier.DerivePayoutID(name) != id { // The ledger has no name of a payout from before format 3.
		name = fmt.Sprintf("id:%x", id)
	}
	return a.store.Update(ctx, func(tx *records.Tx) error { return tx.AddPayout(name, id, a.Genesis.GetSlotStart(record.ApprovalSlot)) })
}
