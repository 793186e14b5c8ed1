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
	RequestID    int64
	Downloads    Downloads
	// RestoredAt, if not 0, is the time of a restore before which the bank's file may have been downloaded.
	RestoredAt int64
	// Claimed counts all rows, and Redeemed those that the ledger has confirmed.
	Claimed, Redeemed Subtotal
}

// Download is one that has given an approver the bank's file.
type Download struct {
	UserName string `json:"user_name"`
	Time     int64  `json:"time"`
}

// Downloads holds those of one settlement, earliest first.
type Downloads []Download

// Scan implements sql.Scanner.
func (d *Downloads) Scan(value any) error { return scanJSON(value, d) }

const (
	selectSettlement = `SELECT settlements.id, settlements.name, state, requests.id, restored_at,
		(SELECT json_group_array(json_object('user_name', user_name, 'time', downloads.time) ORDER BY rowid) FROM downloads WHERE downloads.settlement_id = settlements.id),
		count(*), sum(amount), sum(is_redeemed), sum(amount * is_redeemed)
		FROM settlements JOIN requests ON subject = '/settlements/' || settlements.id JOIN claims ON claims.settlement_id = settlements.id `
	groupSettlements = ` GROUP BY settlements.id ORDER BY requests.time DESC, settlements.id DESC`
	// selectRedeemedIDs selects the settlements that have a redeemed row.
	selectRedeemedIDs = `SELECT id FROM settlements WHERE EXISTS (SELECT 1 FROM claims WHERE settlement_id = id AND is_redeemed) `
)

func (s *Settlement) listFields() []any {
	return []any{
		&s.ID, &s.Name, &s.RequestState, &s.RequestID, &s.RestoredAt, &s.Downloads,
		&s.Claimed.RowCount, &s.Claimed.Total, &s.Redeemed.RowCount, &s.Redeemed.Total,
	}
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
	return queryRow(t, (*Settlement).listFields, selectSettlement+`WHERE settlements.id = ?`+groupSettlements, id)
}

// ListSettlements returns the latest count settlements, the latest count that have a redeemed row, and all that are
// open or whose bank file nobody has downloaded. The latest comes first.
func (t *Tx) ListSettlements(count int) ([]Settlement, error) {
	return queryRows(t, (*Settlement).listFields, selectSettlement+`WHERE settlements.id IN (
		SELECT * FROM (SELECT id FROM settlements ORDER BY id DESC LIMIT ?1)
		UNION SELECT * FROM (`+selectRedeemedIDs+`ORDER BY id DESC LIMIT ?1)
		UNION `+selectRedeemedIDs+`AND id NOT IN (SELECT settlement_id FROM downloads)
		UNION SELECT settlement_id FROM requests WHERE state IN ('waiting', 'approved')
	)`+groupSettlements, count)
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
		WHERE account = ? AND (is_redeemed OR state IN ('waiting', 'approved')) ORDER BY requests.time DESC, settlements.id DESC`, account)
}

// SetClaimOutcomes stores the rejection of each of outputs, the rows of the settlement with settlementID. An empty one means redeemed.
func (t *Tx) SetClaimOutcomes(settlementID int64, outputs []ledger.Output, rejections []string) (err error) {
	for index, rejection := range rejections {
		err = errors.Join(err, t.execute(`UPDATE claims SET is_redeemed = ?, rejection = ? WHERE settlement_id = ? AND account = ?`,
			rejection == "", rejection, settlementID, outputs[index].Recipient))
	}
	return err
}

// AddDownload records that the user has received the bank's file of the settlement with id.
func (t *Tx) AddDownload(id int64, userName string) error {
	return t.execute(`INSERT INTO downloads (settlement_id, user_name) VALUES (?, ?)`, id, userName)
}

// MarkRestored sets the RestoredAt of the settlement with id.
func (t *Tx) MarkRestored(id int64) error {
	return t.execute(`UPDATE settlements SET restored_at = unixepoch() WHERE id = ?`, id)
}

// SetSettlementSalt records that the settlement with id has the signed proposal with salt.
func (t *Tx) SetSettlementSalt(id int64, salt [8]byte) error {
	return t.execute(`UPDATE settlements SET salt = ? WHERE id = ?`, salt[:], id)
}

// SignedSettlement identifies the proposal of a settlement.
type SignedSettlement struct {
	Salt          []byte
	ApprovalCount int
}

// ListSignedSettlements returns those that SetSettlementSalt has stored.
func (t *Tx) ListSignedSettlements() ([]SignedSettlement, error) {
	return queryRows(t, func(s *SignedSettlement) []any { return []any{&s.Salt, &s.ApprovalCount} },
		`SELECT salt, 1 + (second_approver != '') FROM settlements JOIN requests ON subject = '/settlements/' || settlements.id WHERE salt IS NOT NULL`)
}

// DeriveReferenceKey returns the office.Action.ReferenceKey of these records, and of every restore of them.
func (s *Store) DeriveReferenceKey() []byte {
	return deriveKey(s.key, "mixledger settlement references")
}
