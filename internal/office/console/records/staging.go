package records

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/office/payout"
)

// StatusNotApproved is the status of a staged row.
const StatusNotApproved payout.Status = "not approved"

// StageRow gives the household with reference amount in the payout with payoutID, or no row if amount is 0. It reports
// whether that is a change. A row that the ledger has approved is none, though a restore may have lost its staged copy.
func (t *Tx) StageRow(payoutID int64, reference string, amount uint64) (isChanged bool, _ error) {
	household, err := queryRow(t, (*Household).listFields, selectHousehold+`WHERE normalized_reference = ? AND account IS NOT NULL`, payout.NormalizeReference(reference))
	if errors.Is(err, ErrNotFound) {
		return false, fmt.Errorf("household %q is not enrolled", reference)
	} else if err != nil {
		return false, err
	}
	if household.ContestedBy != "" && amount != 0 {
		return false, fmt.Errorf("the account of household %q may be that of household %q; a registrar decides on its page", reference, household.ContestedBy)
	}
	statement, arguments := `DELETE FROM staged_rows WHERE payout_id = ? AND account = ?`, []any{payoutID, household.Account}
	if amount != 0 {
		statement = `INSERT INTO staged_rows VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET amount = excluded.amount WHERE amount != excluded.amount`
		arguments = append(arguments, amount, household.Reference)
	}
	rowCount, err := t.changeRows(statement, arguments...)
	if err != nil || rowCount == 0 {
		return false, err
	}
	return queryValue[bool](t, `SELECT NOT EXISTS (SELECT 1 FROM payout_rows WHERE payout_id = ? AND account = ? AND amount = ? AND status != ?)`,
		payoutID, household.Account, amount, StatusRemoved)
}

// DeleteStagedRows removes the rows that the API has set in the payout with payoutID.
func (t *Tx) DeleteStagedRows(payoutID int64) error {
	return t.execute(`DELETE FROM staged_rows WHERE payout_id = ?`, payoutID)
}

// ListRowsFrom returns the first count rows of record from firstAccount on: the staged ones until record is approved.
// The Reference of an approved row is its household's if there is one, since a file may have any reference or none.
func (t *Tx) ListRowsFrom(record Payout, firstAccount uint32, count int) ([]Row, error) {
	query := `SELECT account, amount, number, coalesce(households.reference, payout_rows.reference), status, reason
		FROM payout_rows LEFT JOIN households USING (account) `
	if record.CheckedAt == 0 {
		query = `SELECT account, amount, 0, reference, '` + string(StatusNotApproved) + `', '' FROM staged_rows `
	}
	return queryRows(t, (*Row).listFields, query+`WHERE payout_id = ? AND account >= ? ORDER BY account LIMIT ?`, record.ID, firstAccount, count)
}
