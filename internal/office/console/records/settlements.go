package records

import (
	"errors"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
)

// Settlement redeems the money of shops, whom the office then pays through its bank. It has one request.
type Settlement struct {
	ID           int64
	Name         string
	RequestState RequestState
	// ExportedBy and ExportedAt describe the first download of the bank's file, if there was one. ExportedAt alone is
	// the time of a restore, before which the file may have been downloaded.
	ExportedBy string
	ExportedAt int64
	// Claimed counts all rows, and Redeemed those that the ledger has confirmed.
	Claimed, Redeemed Subtotal
}

const selectSettlement = `SELECT id, settlements.name, (SELECT state FROM requests WHERE subject = '/settlements/' || settlements.id), exported_by, exported_at,
	count(*), sum(amount), sum(is_redeemed), sum(amount * is_redeemed) FROM settlements JOIN claims ON settlement_id = id `

func (s *Settlement) listFields() []any {
	return []any{&s.ID, &s.Name, &s.RequestState, &s.ExportedBy, &s.ExportedAt, &s.Claimed.RowCount, &s.Claimed.Total, &s.Redeemed.RowCount, &s.Redeemed.Total}
}

// Claim is one shop's row of a settlement.
type Claim struct {
	ledger.Output
	office.Payee
	// Warning is for the approvers.
	Warning    string
	IsRedeemed bool
	// Rejection is the ledger's outcome, if that is not a confirmation.
	Rejection string
}

// AddSettlement returns the ID of a new settlement of claims.
func (t *Tx) AddSettlement(name string, claims []Claim) (int64, error) {
	id, err := queryValue[int64](t, `INSERT INTO settlements (name) VALUES (?) RETURNING id`, name)
	if err != nil {
		return 0, err
	}
	return id, executeEach(t, `INSERT INTO claims (settlement_id, account, amount, reference, name, bank_account, warning) VALUES (?, ?, ?, ?, ?, ?, ?)`,
		claims, func(c Claim) []any {
			return []any{id, c.Recipient, c.Amount, c.Reference, c.Name, c.BankAccount, c.Warning}
		})
}

// GetSettlement returns the settlement with id.
func (t *Tx) GetSettlement(id int64) (Settlement, error) {
	return queryRow(t, (*Settlement).listFields, selectSettlement+`WHERE id = ? GROUP BY id`, id)
}

// ListSettlements returns the latest count settlements.
func (t *Tx) ListSettlements(count int) ([]Settlement, error) {
	return queryRows(t, (*Settlement).listFields, selectSettlement+`GROUP BY id ORDER BY id DESC LIMIT ?`, count)
}

// ListClaims returns the rows of the settlement with settlementID, by account.
func (t *Tx) ListClaims(settlementID int64) ([]Claim, error) {
	return queryRows(t, func(c *Claim) []any {
		return []any{&c.Recipient, &c.Amount, &c.Reference, &c.Name, &c.BankAccount, &c.Warning, &c.IsRedeemed, &c.Rejection}
	}, `SELECT account, amount, reference, name, bank_account, warning, is_redeemed, rejection FROM claims WHERE settlement_id = ? ORDER BY account`, settlementID)
}

// EarlierClaim is a shop's row that an earlier settlement has redeemed, or may still redeem.
type EarlierClaim struct {
	SettlementName, Reference, BankAccount string
	IsRedeemed                             bool
}

// ListEarlierClaims returns those of account, latest first.
func (t *Tx) ListEarlierClaims(account uint32) ([]EarlierClaim, error) {
	return queryRows(t, func(c *EarlierClaim) []any {
		return []any{&c.SettlementName, &c.Reference, &c.BankAccount, &c.IsRedeemed}
	},
		`SELECT settlements.name, reference, bank_account, is_redeemed FROM claims JOIN settlements ON settlements.id = claims.settlement_id
		JOIN requests ON subject = '/settlements/' || settlements.id
		WHERE account = ? AND (is_redeemed OR state IN ('waiting', 'approved')) ORDER BY settlements.id DESC`, account)
}

// SetClaimOutcomes stores the rejection of each of outputs, the rows of the settlement with settlementID. An empty one means redeemed.
func (t *Tx) SetClaimOutcomes(settlementID int64, outputs []ledger.Output, rejections []string) (err error) {
	for index, rejection := range rejections {
		err = errors.Join(err, t.execute(`UPDATE claims SET is_redeemed = ?, rejection = ? WHERE settlement_id = ? AND account = ?`,
			rejection == "", rejection, settlementID, outputs[index].Recipient))
	}
	return err
}

// MarkExported records the first download of the bank's file of the settlement with id.
func (t *Tx) MarkExported(id int64, userName string) error {
	return t.execute(`UPDATE settlements SET exported_by = ?, exported_at = unixepoch() WHERE id = ? AND exported_by = ''`, userName, id)
}
