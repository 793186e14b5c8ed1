package records

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// StatusRemoved is the status of an unpaid row that a correction has taken out of its payout, or that the ledger has left out.
const StatusRemoved payout.Status = "removed"

// Row is a row of a payout with its outcome. Number is 0 if the row was approved outside the console.
type Row struct {
	payout.Row
	Status payout.Status
	Reason string
}

func (r *Row) listFields() []any {
	return []any{&r.Recipient, &r.Amount, &r.Number, &r.Reference, &r.Status, &r.Reason}
}

// Subtotal counts the rows of a payout that have one status.
type Subtotal struct {
	Status   payout.Status
	RowCount int
	Total    uint64
}

// Subtotals holds a Subtotal for each status that occurs.
type Subtotals []Subtotal

// Scan implements sql.Scanner.
func (s *Subtotals) Scan(value any) error { return scanJSON(value, s) }

func scanJSON(value, target any) error {
	text, _ := value.(string)
	return json.Unmarshal([]byte(text), target)
}

// Sum adds up the subtotals of statuses, or if none is given of all rows that are not removed.
func (s Subtotals) Sum(statuses ...payout.Status) (sum Subtotal) {
	for _, subtotal := range s {
		if slices.Contains(statuses, subtotal.Status) || len(statuses) == 0 && subtotal.Status != StatusRemoved {
			sum.RowCount, sum.Total = sum.RowCount+subtotal.RowCount, sum.Total+subtotal.Total
		}
	}
	return sum
}

// Payout is a payout that has been uploaded. It has rows once an approval has executed.
type Payout struct {
	ID        int64
	Name      string
	IsClosed  bool
	Subtotals Subtotals
	// CheckedAt is the time of the block that proved the statuses, or 0 before the first approval.
	CheckedAt int64
	// RequestState is that of the payout's latest request.
	RequestState RequestState
	// LedgerID is a ledger.PayoutID. Digest is that of the ledger's payout from which the rows were copied, or nil.
	LedgerID, Digest []byte
}

const selectPayout = `SELECT id, name, is_closed, subtotals, checked_at,
	coalesce((SELECT state FROM requests WHERE subject = '/payouts/' || payouts.id ORDER BY id DESC LIMIT 1), ''), ledger_id, digest FROM payouts `

func (p *Payout) listFields() []any {
	return []any{&p.ID, &p.Name, &p.IsClosed, &p.Subtotals, &p.CheckedAt, &p.RequestState, &p.LedgerID, &p.Digest}
}

// FindOrAddPayout returns the payout that the ledger knows by name, and adds it if it is new.
func (t *Tx) FindOrAddPayout(name string) (Payout, error) {
	if err := cmp.Or(payout.CheckName(name), payout.CheckNewName(name)); err != nil {
		return Payout{}, err
	} else if len(name) > ledger.MaxPayoutNameSize || !utf8.ValidString(name) {
		return Payout{}, fmt.Errorf("the payout's name must be at most %d bytes of UTF-8", ledger.MaxPayoutNameSize)
	}
	if err := t.AddPayout(name, identifier.DerivePayoutID(name), time.Now()); err != nil {
		return Payout{}, err
	}
	return t.FindPayout(name)
}

// AddPayout adds the payout with ledgerID, unless the records have it. creationTime orders the lists of payouts.
func (t *Tx) AddPayout(name string, ledgerID ledger.PayoutID, creationTime time.Time) error {
	return t.execute(`INSERT OR IGNORE INTO payouts (name, ledger_id, created_at) VALUES (?, ?, ?)`, name, ledgerID[:], creationTime.Unix())
}

// FindPayout returns the payout that the ledger knows by name.
func (t *Tx) FindPayout(name string) (Payout, error) {
	return queryRow(t, (*Payout).listFields, selectPayout+`WHERE ledger_id = ?`, identifier.DerivePayoutID(name).Append(nil))
}

// GetPayout returns the payout with id.
func (t *Tx) GetPayout(id int64) (Payout, error) {
	return queryRow(t, (*Payout).listFields, selectPayout+`WHERE id = ?`, id)
}

// ListPayouts returns all payouts, latest first.
func (t *Tx) ListPayouts() ([]Payout, error) {
	return queryRows(t, (*Payout).listFields, selectPayout+`ORDER BY created_at DESC, id DESC`)
}

const selectRow = `SELECT account, amount, number, reference, status, reason FROM payout_rows `

// ListRows returns the rows of the payout with payoutID, by account.
func (t *Tx) ListRows(payoutID int64) ([]Row, error) {
	return queryRows(t, (*Row).listFields, selectRow+`WHERE payout_id = ? ORDER BY account`, payoutID)
}

// ListOutputs returns the rows of the payout with payoutID that are not removed, by account.
func (t *Tx) ListOutputs(payoutID int64) ([]ledger.Output, error) {
	return queryRows(t, func(o *ledger.Output) []any { return []any{&o.Recipient, &o.Amount} },
		`SELECT account, amount FROM payout_rows WHERE payout_id = ? AND status != ? ORDER BY account`, payoutID, StatusRemoved)
}

// ListExceptions returns the first count rows of the payout with payoutID that have a reason for not being paid.
func (t *Tx) ListExceptions(payoutID int64, count int) ([]Row, error) {
	return queryRows(t, (*Row).listFields, selectRow+`WHERE payout_id = ? AND reason != '' ORDER BY account LIMIT ?`, payoutID, count)
}

// GetRow returns the row of account in the payout with payoutID.
func (t *Tx) GetRow(payoutID int64, account uint32) (Row, error) {
	return queryRow(t, (*Row).listFields, selectRow+`WHERE payout_id = ? AND account = ?`, payoutID, account)
}

// SaveRows stores changed, which replace the rows of the same accounts, and the IsClosed, CheckedAt and Digest of record.
func (t *Tx) SaveRows(record Payout, changed []Row) error {
	_, err := insertRows(t, `REPLACE INTO payout_rows`, changed, func(row Row) []any {
		return []any{record.ID, int64(row.Recipient), int64(row.Amount), int64(row.Number), row.Reference, string(row.Status), row.Reason}
	})
	return errors.Join(err, t.execute(`UPDATE payouts SET is_closed = ?, checked_at = ?, digest = ? WHERE id = ?`, record.IsClosed, record.CheckedAt, record.Digest, record.ID),
		t.updateSubtotals(record.ID))
}

// MarkUnconfirmed precedes a run of the payout with payoutID, during which no page may say that a row is unpaid.
func (t *Tx) MarkUnconfirmed(payoutID int64) error {
	return errors.Join(t.execute(`UPDATE payout_rows SET status = ?, reason = '' WHERE payout_id = ? AND status = ?`,
		payout.StatusUnconfirmed, payoutID, payout.StatusPayable), t.updateSubtotals(payoutID))
}

func (t *Tx) updateSubtotals(payoutID int64) error {
	return t.execute(`UPDATE payouts SET subtotals = (
		SELECT json_group_array(json_object('Status', status, 'RowCount', row_count, 'Total', total))
		FROM (SELECT status, count(*) AS row_count, sum(amount) AS total FROM payout_rows WHERE payout_id = ?1 GROUP BY status)
	) WHERE id = ?1`, payoutID)
}

// Entitlement is an account's row in one payout.
type Entitlement struct {
	Row
	PayoutID   int64
	PayoutName string
	CheckedAt  int64
	// RequestState is empty unless no approval of the payout has executed.
	RequestState RequestState
}

// ListEntitlements returns an element for each payout that has reached the approvers, latest first. Its Status is empty
// if account has no approved row.
func (t *Tx) ListEntitlements(account uint32) ([]Entitlement, error) {
	return queryRows(t, func(e *Entitlement) []any {
		return []any{&e.PayoutID, &e.PayoutName, &e.CheckedAt, &e.Amount, &e.Status, &e.Reason, &e.RequestState}
	}, `SELECT id, name, checked_at, coalesce(amount, 0), coalesce(status, ''), coalesce(reason, ''),
		iif(checked_at != 0, '', (SELECT state FROM requests WHERE subject = '/payouts/' || payouts.id ORDER BY id DESC LIMIT 1)) AS request_state
		FROM payouts LEFT JOIN payout_rows ON payout_id = id AND account = ?
		WHERE request_state IN ('', 'waiting', 'approved', 'rejected', 'declined') ORDER BY created_at DESC, id DESC`, account)
}

// RefreshPayableRows queues a JobRefreshPayout for each payout that can still pay account. The row's Reason depends on a freeze.
func (t *Tx) RefreshPayableRows(account uint32) error {
	entitlements, err := t.ListEntitlements(account)
	for _, entitlement := range entitlements {
		if entitlement.Status == payout.StatusPayable || entitlement.Status == payout.StatusUnconfirmed {
			err = errors.Join(err, t.AddRefreshJob(entitlement.PayoutID))
		}
	}
	return err
}
