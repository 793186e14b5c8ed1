package records

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

const (
	fixtureDirectory  = "../../../../test/fixtures/05a2f72c/console"
	fixturePassphrase = "fixture-passphrase"
)

// describeRecords returns a line for each user, household, payout, settlement and waiting request.
func describeRecords(tx *Tx) (lines []string, _ error) {
	addLine := func(values ...any) { lines = append(lines, fmt.Sprintf("%v", values)) }
	users, usersError := tx.ListUsers()
	for _, user := range users {
		addLine("user", user.Name, user.ApproverKey != "")
	}
	households, householdsError := tx.SearchHouseholds("H-", nil, 10)
	for _, household := range households {
		addLine("household", household.Reference, household.Name, *household.Account, household.FrozenBy != 0)
	}
	payouts, payoutsError := tx.ListPayouts()
	for _, record := range payouts {
		addLine("payout", record.Name, record.RequestState, record.Subtotals)
	}
	for id := range int64(2) {
		settlement, err := tx.GetSettlement(id + 1)
		if err != nil {
			return nil, err
		}
		addLine("settlement", settlement.Name, settlement.RequestState, settlement.Claimed.Total, settlement.Redeemed.Total)
	}
	requests, requestsError := tx.ListWaitingRequests()
	for _, request := range requests {
		addLine("request", request.Subject, request.FirstApprover)
	}
	slices.Sort(lines)
	return lines, errors.Join(usersError, householdsError, payoutsError, requestsError)
}

// test/fixtures/README.md describes the records. If this test fails, fix the reader and not the fixture.
func TestRecordsAndBackupOfFormat5Open(t *testing.T) {
	t.Parallel()
	copied, restored := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	requireNoError(t, os.CopyFS(copied, os.DirFS(filepath.Join(fixtureDirectory, "records"))))
	requireNoError(t, os.Chmod(filepath.Join(copied, "records.key"), 0o600)) // Git does not store the mode.
	requireNoError(t, Restore(t.Context(), filepath.Join(fixtureDirectory, "records.backup"), restored, fixturePassphrase))
	expected := []string{
		"[household H-1 Name 1 238 false]", "[household H-2 Name 2 239 false]", "[household H-3 Name 3 240 true]", "[household H-4 Name 4 241 false]",
		"[payout draft  []]", "[payout paid executed [{paid 2 10000}]]", "[payout payable executed [{payable 2 2300}]]", "[payout waiting waiting []]",
		"[request /payouts/3 first]", "[request /settlements/2 first]",
		"[settlement downloaded executed 3000 3000]", "[settlement waiting waiting 300 0]",
		"[user Noor false]", "[user first true]", "[user second true]", "[user system false]",
	}
	for _, directory := range []string{copied, restored} {
		store, err := Open(directory, fixturePassphrase)
		requireNoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		requireNoError(t, store.View(t.Context(), func(tx *Tx) error {
			actual, err := describeRecords(tx)
			if err == nil && !slices.Equal(actual, expected) {
				t.Errorf("%s holds %q, expected %q", directory, actual, expected)
			}
			return err
		}))
	}
}
