package records

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// Household links the beneficiary system's reference and a name to an account.
type Household struct {
	ID              int64
	Reference, Name string
	// Account is nil until the ledger has opened one.
	Account *uint32
	// ContestedBy is the reference of another household that may own Account, or empty. The API then takes no row for it.
	ContestedBy string
	// AwaitsProof makes SaveHouseholds compare Account with a stored one, but not store it.
	AwaitsProof bool
	// FrozenBy is the role that had frozen the account in the block with CheckedHeight and the time CheckedAt, or 0.
	FrozenBy      ledger.RoleSet
	CheckedAt     int64
	CheckedHeight uint64
}

const (
	householdColumns = `id, reference, name, account, frozen_by, checked_at, checked_height, contested_by`
	selectHousehold  = `SELECT ` + householdColumns + ` FROM households `
	lacksGrant       = `NOT EXISTS (SELECT 1 FROM grants WHERE household_id = id AND code != '')`
)

func (h *Household) listFields() []any {
	return []any{&h.ID, &h.Reference, &h.Name, &h.Account, &h.FrozenBy, &h.CheckedAt, &h.CheckedHeight, &h.ContestedBy}
}

func (h *Household) buildSearchText() string { return foldForSearch(h.Reference + " " + h.Name) }

// foldForSearch is foldText without accents, vowel marks and hamzas, which people type inconsistently.
func foldForSearch(text string) string {
	return strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII && unicode.Is(unicode.Mn, character) {
			return -1
		}
		return character
	}, norm.NFD.String(foldText(text)))
}

// rebuildSearchTexts belongs to the migration to schema version 2. An ASCII text has no marks.
func (t *Tx) rebuildSearchTexts() error {
	households, err := queryRows(t, (*Household).listFields, selectHousehold+`WHERE length(search_text) != octet_length(search_text)`)
	return errors.Join(err, executeEach(t, `UPDATE households SET search_text = ? WHERE id = ?`, households, func(h Household) []any {
		return []any{h.buildSearchText(), h.ID}
	}))
}

// convertAccount returns the value of account for insertRows.
func convertAccount(account *uint32) any {
	if account == nil {
		return nil
	}
	return int64(*account)
}

func foldText(text string) string {
	return cases.Fold().String(norm.NFKC.String(strings.Join(strings.Fields(text), " ")))
}

// GetHousehold returns the household with id.
func (t *Tx) GetHousehold(id int64) (Household, error) {
	return queryRow(t, (*Household).listFields, selectHousehold+`WHERE id = ?`, id)
}

// FindHousehold returns the household that has account.
func (t *Tx) FindHousehold(account uint32) (Household, error) {
	return queryRow(t, (*Household).listFields, selectHousehold+`WHERE account = ?`, account)
}

// CountHouseholds returns the number of households that have an account.
func (t *Tx) CountHouseholds() (int, error) {
	return queryValue[int](t, `SELECT count(account) FROM households`)
}

// SearchHouseholds returns at most count households that have account, which may be nil, or whose reference or name
// contains text. Exact matches come first.
func (t *Tx) SearchHouseholds(text string, account *uint32, count int) ([]Household, error) {
	return queryRows(t, (*Household).listFields, selectHousehold+`WHERE account = ?1 OR normalized_reference = ?3 OR instr(search_text, ?2)
		ORDER BY (account = ?1) IS TRUE OR normalized_reference = ?3 DESC, id LIMIT ?4`, account, foldForSearch(text), payout.NormalizeReference(text), count)
}

// ListReferences returns the reference of each account that belongs to a household, and is not contested.
func (t *Tx) ListReferences() (map[uint32]string, error) {
	households, err := queryRows(t, func(h *Household) []any { return []any{&h.Account, &h.Reference} },
		`SELECT account, reference FROM households WHERE account IS NOT NULL AND contested_by = ''`)
	references := make(map[uint32]string, len(households))
	for _, household := range households {
		references[*household.Account] = household.Reference
	}
	return references, err
}

// SetFrozen stores the FrozenBy, CheckedAt and CheckedHeight of household. If the stored height is no longer
// previousHeight, a concurrent job has stored its own reading, and the higher block counts.
func (t *Tx) SetFrozen(household Household, previousHeight uint64) error {
	return t.execute(`UPDATE households SET frozen_by = ?1, checked_at = ?2, checked_height = ?3 WHERE id = ?4 AND (checked_height = ?5 OR checked_height <= ?3)`,
		household.FrozenBy, household.CheckedAt, household.CheckedHeight, household.ID, previousHeight)
}

// ListImportedHouseholdsFrom returns the households whose account is firstAccount or later, and was not proven by a grant.
func (t *Tx) ListImportedHouseholdsFrom(firstAccount uint32) ([]Household, error) {
	return queryRows(t, (*Household).listFields, selectHousehold+`WHERE account >= ? AND `+lacksGrant, firstAccount)
}

// ListContestingGrants returns the requests that 0.5.0 refused because the phone's account belonged to another household.
func (t *Tx) ListContestingGrants() ([]Grant, error) {
	return queryRows(t, (*Grant).listFields, selectGrant+`WHERE period IS NULL AND claimed_account IS NULL AND account IS NULL AND problem = ?`, foreignAccountProblem)
}

// MarkContested ends the listing of grant, one of ListContestingGrants whose phone holds account. It sets ContestedBy of
// the household with that account, unless a grant has proven its link. The records cannot tell which household is right.
func (t *Tx) MarkContested(grant Grant, account uint32) error {
	holder, err := queryRow(t, (*Household).listFields, selectHousehold+`WHERE account = ? AND `+lacksGrant, account)
	if err == nil {
		subject := fmt.Sprintf("the households %s and %s claim account %s", holder.Reference, grant.Reference, ledger.FormatAccount(account))
		err = errors.Join(t.SetContestedBy(holder.ID, grant.Reference), t.DiscardUnapprovedRows(holder, "stopped, since "+subject), t.LogEvent("", "found that", subject))
	} else if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return errors.Join(err, t.execute(`UPDATE grants SET claimed_account = ? WHERE household_id = ? AND blinded = ?`, account, grant.ID, grant.Blinded))
}

// SetContestedBy stores reference as the ContestedBy of the household with id.
func (t *Tx) SetContestedBy(id int64, reference string) error {
	return t.execute(`UPDATE households SET contested_by = ? WHERE id = ?`, reference, id)
}

// UnlinkAccount logs that the account of household is not its own, and removes it with its grant and its unapproved rows.
func (t *Tx) UnlinkAccount(userName string, household Household) error {
	subject := fmt.Sprintf("account %s from household %s", ledger.FormatAccount(*household.Account), household.Reference)
	return errors.Join(
		t.DiscardUnapprovedRows(household, "stopped by the removal of "+subject),
		t.execute(`UPDATE jobs SET state = 'done', message = '' WHERE subject = ? AND state = 'failed'`, FormatHouseholdSubject(household.ID)),
		t.execute(`DELETE FROM grants WHERE household_id = ?`, household.ID),
		t.execute(`UPDATE households SET account = NULL, contested_by = '', frozen_by = 0, checked_at = 0, checked_height = 0 WHERE id = ?`, household.ID),
		t.LogEvent(userName, "unlinked", subject))
}

// DiscardUnapprovedRows follows a change of whom the account of household belongs to. It deletes the API's unapproved
// rows of that account, and withdraws with message the unapproved requests that pay it or move it to a new phone.
func (t *Tx) DiscardUnapprovedRows(household Household, message string) error {
	requests, err := queryRows(t, (*Request).listFields, selectRequest+`WHERE state IN ('draft', 'checking', 'waiting')
		AND (payout_id IS NOT NULL OR household_id = ?)`, household.ID)
	for _, request := range requests {
		var action office.Action
		if err := t.ReadDocument(request.ID, DocumentAction, &action); err != nil {
			return err
		}
		paysAccount := action.IsPayoutApproval() &&
			slices.ContainsFunc(action.Outputs, func(output ledger.Output) bool { return output.Recipient == *household.Account })
		if request.State, request.Message = RequestWithdrawn, message; paysAccount || request.HouseholdID == household.ID {
			err = errors.Join(err, t.UpdateRequest(request))
		}
	}
	return errors.Join(err, t.execute(`DELETE FROM staged_rows WHERE account = ? AND payout_id IN (SELECT id FROM payouts WHERE checked_at = 0)`, *household.Account))
}

// RenameHousehold stores the Reference and the Name of household.
func (t *Tx) RenameHousehold(household Household) error {
	err := t.execute(`UPDATE households SET reference = ?, normalized_reference = ?, name = ?, search_text = ? WHERE id = ?`,
		household.Reference, payout.NormalizeReference(household.Reference), household.Name, household.buildSearchText(), household.ID)
	if errors.Is(err, sqlite3.CONSTRAINT_UNIQUE) {
		return fmt.Errorf("another household has the reference %s", household.Reference)
	}
	return err
}

// SaveHouseholds adds the households that are new, and sets the ID of each. Their references must differ.
// A known reference must come with the same name, and with its account or none. If it has neither an account nor a
// pending grant, it gets the given account.
// The result holds the reason for refusing a household at its index.
func (t *Tx) SaveHouseholds(households []*Household) (refusals map[int]error, _ error) {
	known, err := t.findHouseholds(households)
	if err != nil {
		return nil, err
	}
	lastID, err := queryValue[int64](t, `SELECT coalesce(max(id), 0) FROM households`)
	if err != nil {
		return nil, err
	}
	var added []*Household
	refusals = make(map[int]error)
	for index, household := range households {
		stored, isKnown := known[index]
		switch household.ID = stored.ID; {
		case !isKnown:
			added = append(added, household)
			household.ID = lastID + int64(len(added))
		case stored.Name != household.Name && foldText(stored.Name) != foldText(household.Name):
			refusals[index] = fmt.Errorf("household %s is enrolled under another name", household.Reference)
		case household.AwaitsProof && stored.Account == nil:
		case household.Account != nil && (stored.Account == nil || *stored.Account != *household.Account):
			rowCount, err := t.changeRows(`UPDATE OR IGNORE households SET account = ? WHERE id = ? AND account IS NULL
				AND NOT EXISTS (SELECT 1 FROM grants WHERE household_id = id AND code = '' AND problem = '')`, *household.Account, stored.ID)
			if err != nil {
				return nil, err
			} else if rowCount == 0 {
				refusals[index] = fmt.Errorf("household %s is enrolled without the account %s", household.Reference, ledger.FormatAccount(*household.Account))
			}
		}
	}
	rowCount, err := insertRows(t, `INSERT OR IGNORE INTO households (id, reference, normalized_reference, name, search_text, account)`, added, func(h *Household) []any {
		account := convertAccount(h.Account)
		if h.AwaitsProof {
			account = nil
		}
		return []any{h.ID, h.Reference, payout.NormalizeReference(h.Reference), h.Name, h.buildSearchText(), account}
	})
	if err != nil || rowCount == int64(len(added)) {
		return refusals, err
	}
	insertedIDs, err := queryRows(t, func(id *int64) []any { return []any{id} }, `SELECT id FROM households WHERE id > ? ORDER BY id`, lastID)
	if err != nil {
		return nil, err
	}
	for index, household := range households {
		if _, isInserted := slices.BinarySearch(insertedIDs, household.ID); household.ID > lastID && !isInserted {
			household.ID, refusals[index] = 0, fmt.Errorf("account %s belongs to another household", ledger.FormatAccount(*household.Account))
		}
	}
	return refusals, nil
}

// findHouseholds returns, by index, the stored households that have the references of households.
func (t *Tx) findHouseholds(households []*Household) (map[int]Household, error) {
	const batchSize = 10_000
	type match struct {
		index int
		Household
	}
	known := make(map[int]Household)
	for start := 0; start < len(households); start += batchSize {
		var references []string
		for _, household := range households[start:min(start+batchSize, len(households))] {
			references = append(references, payout.NormalizeReference(household.Reference))
		}
		encoded, _ := json.Marshal(references) // Strings always encode.
		matches, err := queryRows(t, func(m *match) []any { return []any{&m.index, &m.ID, &m.Name, &m.Account} },
			`SELECT key, households.id, name, account FROM json_each(?) CROSS JOIN households ON normalized_reference = value`, string(encoded))
		if err != nil {
			return nil, err
		}
		for _, found := range matches {
			known[start+found.index] = found.Household
		}
	}
	return known, nil
}
