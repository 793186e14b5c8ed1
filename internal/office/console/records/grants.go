package records

import (
	"errors"

	"github.com/bilvana/mixledger/internal/enrolment"
)

const foreignAccountProblem = "this phone holds an account that is not this household's"

// Grant is the latest request of a household's phone. It is pending until it has a Code or a Problem.
type Grant struct {
	Household
	AccountKey, Blinded []byte
	// Period is the enrolment.PeriodID of the request, or nil if release 0.5.0 has stored it.
	Period []byte
	// ClaimedAccount, if set, is the only account that the phone may hold.
	ClaimedAccount *uint32
	Code, Problem  string
}

// NewGrant returns the pending grant for request, which comes from the phone of the household with householdID.
func NewGrant(householdID int64, request enrolment.Request) Grant {
	return Grant{Household: Household{ID: householdID}, AccountKey: request.AccountKey[:], Blinded: request.Blinded, Period: request.Period[:]}
}

const selectGrant = `SELECT ` + householdColumns + `, account_key, blinded, period, claimed_account, code, problem FROM grants JOIN households ON id = household_id `

func (g *Grant) listFields() []any {
	return append(g.Household.listFields(), &g.AccountKey, &g.Blinded, &g.Period, &g.ClaimedAccount, &g.Code, &g.Problem)
}

// RequestGrants makes grants the pending requests of their households. importID is 0 for a single request.
func (t *Tx) RequestGrants(importID int64, grants []Grant) error {
	var importValue any
	if importID != 0 {
		importValue = importID
	}
	_, err := insertRows(t, `REPLACE INTO grants (household_id, import_id, account_key, blinded, period, claimed_account)`, grants, func(grant Grant) []any {
		return []any{grant.ID, importValue, grant.AccountKey, grant.Blinded, grant.Period, convertAccount(grant.ClaimedAccount)}
	})
	return err
}

// GetGrant returns the grant of the household with householdID, or a zero Grant.
func (t *Tx) GetGrant(householdID int64) (Grant, error) {
	grant, err := queryRow(t, (*Grant).listFields, selectGrant+`WHERE household_id = ?`, householdID)
	if errors.Is(err, ErrNotFound) {
		return Grant{}, nil
	}
	return grant, err
}

// ListGrants returns the grants of the import with importID, except those that a later request has replaced.
func (t *Tx) ListGrants(importID int64) ([]Grant, error) {
	return queryRows(t, (*Grant).listFields, selectGrant+`WHERE import_id = ? ORDER BY household_id`, importID)
}

// ListRefusedGrants returns the first count of ListGrants that have a Problem.
func (t *Tx) ListRefusedGrants(importID int64, count int) ([]Grant, error) {
	return queryRows(t, (*Grant).listFields, selectGrant+`WHERE import_id = ? AND problem > '' LIMIT ?`, importID, count)
}

// AnswerGrants stores the Code or the Problem of each of grants that no later request has replaced. A Code is for the
// grant's Account, and becomes a Problem unless that is the household's account, or can become it.
func (t *Tx) AnswerGrants(grants []Grant) error {
	err := executeEach(t, `UPDATE OR IGNORE households SET account = ? WHERE id = ? AND account IS NULL
		AND EXISTS (SELECT 1 FROM grants WHERE household_id = id AND blinded = ?)`, grants, func(grant Grant) []any {
		return []any{grant.Account, grant.ID, grant.Blinded}
	})
	return errors.Join(err, executeEach(t, `UPDATE grants SET (code, problem) = (
		SELECT iif(account IS ?1, ?2, ''), iif(account IS ?1 OR ?2 = '', ?3, ?6)
		FROM households WHERE id = household_id
	) WHERE household_id = ?4 AND blinded = ?5`, grants, func(grant Grant) []any {
		return []any{grant.Account, grant.Code, grant.Problem, grant.ID, grant.Blinded, foreignAccountProblem}
	}))
}

// Import is a file of households.
type Import struct {
	ID, Time int64
	FileName string
	RowCount int
}

const selectImport = `SELECT id, time, file_name, row_count FROM imports `

func (i *Import) listFields() []any { return []any{&i.ID, &i.Time, &i.FileName, &i.RowCount} }

// AddImport returns the ID of a new import.
func (t *Tx) AddImport(fileName string, rowCount int) (int64, error) {
	return queryValue[int64](t, `INSERT INTO imports (file_name, row_count) VALUES (?, ?) RETURNING id`, fileName, rowCount)
}

// GetImport returns the import with id.
func (t *Tx) GetImport(id int64) (Import, error) {
	return queryRow(t, (*Import).listFields, selectImport+`WHERE id = ?`, id)
}

// ListImports returns the latest count imports.
func (t *Tx) ListImports(count int) ([]Import, error) {
	return queryRows(t, (*Import).listFields, selectImport+`ORDER BY id DESC LIMIT ?`, count)
}

// GrantCounts summarises ListGrants.
type GrantCounts struct{ GrantedCount, PendingCount, RefusedCount int }

// CountGrants returns the GrantCounts of the import with importID.
func (t *Tx) CountGrants(importID int64) (GrantCounts, error) {
	return queryRow(t, func(c *GrantCounts) []any { return []any{&c.GrantedCount, &c.PendingCount, &c.RefusedCount} },
		`SELECT count(*) FILTER (WHERE NOT code = ''), count(*) FILTER (WHERE problem = '' AND code = ''), count(*) FILTER (WHERE problem > '') FROM grants WHERE import_id = ?`, importID)
}
