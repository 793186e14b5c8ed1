package records

import (
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// This file compares the records with the ledger, and queues a job for each difference. So no status stays wrong,
// whether a restore, a command or a failed job has made it so.

// GetLogCount returns the number of records of the office log that ApplyLog has seen.
func (t *Tx) GetLogCount() (int, error) { return queryValue[int](t, `SELECT log_count FROM office`) }

// ApplyLog takes the records of the office log that end at index endIndex. It queues a JobReadRequest for each request
// that has one of them and no final result, and stores the redemptions that belong to no request.
func (t *Tx) ApplyLog(genesis *chain.Genesis, log []system.Record, endIndex int) error {
	if err := t.IndexTransactions(); err != nil {
		return err
	}
	isQueued := make(map[int64]bool)
	for _, record := range log {
		request, err := t.findRequest(record.ID)
		switch {
		case errors.Is(err, ErrNotFound) && record.Kind == ledger.KindRedeem && record.Change != 0:
			_, err = t.changeRows(`INSERT OR IGNORE INTO unknown_redemptions VALUES (?, ?, ?, ?)`,
				record.ID[:], record.Account, -record.Change, genesis.GetSlotStart(record.Slot).Unix())
		case err == nil && !request.State.IsFinal() && !isQueued[request.ID]:
			isQueued[request.ID] = true
			_, err = t.AddJob(request.Subject, JobReadRequest, request.ID)
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	// No later record would queue a failed job again.
	return errors.Join(t.execute(`UPDATE office SET log_count = ?`, endIndex),
		t.execute(`UPDATE jobs SET state = 'pending' WHERE kind = ? AND state = 'failed'`, JobReadRequest))
}

// IndexTransactions stores the transaction IDs of each signed request that lacks them, unless it is of no further interest.
func (t *Tx) IndexTransactions() error {
	requests, err := queryRows(t, (*Request).listFields, selectRequest+`WHERE first_approver != ''
		AND (settlement_id IS NOT NULL OR state NOT IN ('executed', 'rejected'))
		AND NOT EXISTS (SELECT 1 FROM request_transactions WHERE request_id = requests.id)`)
	for _, request := range requests {
		var proposal office.Proposal
		if t.ReadDocument(request.ID, DocumentProposal, &proposal) != nil {
			continue // A storage error fails the transaction anyway, and a damaged proposal must not stop the others.
		}
		ids, _ := proposal.ListTransactionIDs()
		_, insertError := insertRows(t, `INSERT OR IGNORE INTO request_transactions`, ids, func(id chain.Hash) []any { return []any{id[:], request.ID} })
		err = errors.Join(err, insertError,
			t.execute(`DELETE FROM unknown_redemptions WHERE id IN (SELECT id FROM request_transactions WHERE request_id = ?)`, request.ID))
	}
	return err
}

func (t *Tx) findRequest(transactionID chain.Hash) (Request, error) {
	return queryRow(t, (*Request).listFields, selectRequest+`WHERE id = (SELECT request_id FROM request_transactions WHERE id = ?)`, transactionID[:])
}

// FindSignedRequest returns the request that has the transactions of proposal.
func (t *Tx) FindSignedRequest(proposal *office.Proposal) (Request, error) {
	ids, err := proposal.ListTransactionIDs()
	if err := errors.Join(err, t.IndexTransactions()); err != nil {
		return Request{}, err
	}
	return t.findRequest(ids[0])
}

// ApplyDigests takes the digests of the ledger's payouts in a block of blockTime. It queues a JobRefreshPayout for each
// that differs from its copy. The others are proven as of blockTime, unless a row's reason may depend on a freeze.
func (t *Tx) ApplyDigests(digests map[ledger.PayoutID]chain.Hash, blockTime int64) error {
	payouts, err := t.ListPayouts()
	if err != nil {
		return err
	}
	for _, record := range payouts {
		digest, isOnLedger := digests[ledger.PayoutID(record.LedgerID)]
		isBusy, err := t.HasPendingJob(FormatPayoutSubject(record.ID), JobRunPayout, JobRefreshPayout)
		switch {
		case err != nil || isBusy || !isOnLedger:
		case !slices.Equal(digest[:], record.Digest):
			err = t.AddRefreshJob(record.ID)
		case record.CheckedAt != 0 && record.Subtotals.Sum(payout.StatusPayable, payout.StatusUnconfirmed).RowCount == 0:
			err = t.execute(`UPDATE payouts SET checked_at = max(checked_at, ?) WHERE id = ?`, blockTime, record.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ApplyFreezes stores frozen, that of the block with height and blockTime, except where a later block has been read.
func (t *Tx) ApplyFreezes(frozen system.FrozenSet, height uint64, blockTime int64) error {
	accounts, err := queryRows(t, func(account *uint32) []any { return []any{account} }, `SELECT account FROM households WHERE frozen_by != 0`)
	for _, entry := range frozen {
		accounts = append(accounts, entry/2)
	}
	return errors.Join(err, executeEach(t, `UPDATE households SET frozen_by = ?1, checked_at = ?2, checked_height = ?3 WHERE account = ?4 AND checked_height < ?3`,
		accounts, func(account uint32) []any { return []any{frozen.FindRole(account), blockTime, height, account} }))
}

// Redemption is one that the ledger has executed, and that no settlement of the records has.
type Redemption struct {
	ledger.Output
	Time int64
}

const selectRedemption = `SELECT account, amount, time FROM unknown_redemptions `

func (r *Redemption) listFields() []any { return []any{&r.Recipient, &r.Amount, &r.Time} }

// ListUnknownRedemptions returns the latest count of them.
func (t *Tx) ListUnknownRedemptions(count int) ([]Redemption, error) {
	return queryRows(t, (*Redemption).listFields, selectRedemption+`ORDER BY time DESC, account LIMIT ?`, count)
}

// ListShopRedemptions returns the unknown redemptions of the shops of the settlement with id that no redeemed claim has followed.
func (t *Tx) ListShopRedemptions(id int64) ([]Redemption, error) {
	return queryRows(t, (*Redemption).listFields, selectRedemption+`AS unknown WHERE account IN (SELECT account FROM claims WHERE settlement_id = ?)
		AND NOT EXISTS (SELECT 1 FROM claims JOIN requests ON subject = '/settlements/' || claims.settlement_id
			WHERE claims.account = unknown.account AND is_redeemed AND requests.time > unknown.time) ORDER BY account, time`, id)
}
