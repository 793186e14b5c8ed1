package web

import (
	"encoding/csv"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

const weekAccountCount = 4

// listWeekSteps returns a week's work. Each step is one user's action, and does not wait for its jobs.
func (s *site) listWeekSteps() []func() {
	post := func(user, path string, fields ...string) func() {
		return func() { s.sendRequest(user, http.MethodPost, path, fields...).require(http.StatusSeeOther) }
	}
	sendDraft := func() {
		post("finance", "/payouts/1/submit", "request", s.requirePage("finance", "/payouts/1").find(`name="request" value="(\d+)"`))()
	}
	approve := func(statement []string, preparation ...func()) []func() {
		for index := range s.inboxes {
			preparation = append(preparation, func() { s.signReview(index, s.reviewRequest(index, statement...)).require(http.StatusOK, "Signed") })
		}
		return preparation
	}
	file, statement := buildPayout("w1", 10, 20, 30, 40)
	correction, correctedStatement := buildPayout("w1", 10, 20, 35)
	settlement := buildSettlement("100008,7,INV-1,Bakery,00111\n100105,99999,INV-2,Grocer,00222\n", "2", "100006")
	return slices.Concat(
		[]func(){post("registrar", "/imports", "file", "household,name,account\nH-0,Amal,100008\nH-1,Omar,100105\nH-2,Sara,100202\nH-3,Noor,100396\n")},
		approve(nil, post("finance", "/funds/issue", "amount", "500")),
		approve(statement, post("finance", "/payouts/new", file...), sendDraft),
		[]func(){post("registrar", "/households/3/freeze"), post("registrar", "/households/4/freeze"), post("finance", "/payouts/1/run"), post("registrar", "/households/3/unfreeze")},
		approve(correctedStatement, post("finance", "/payouts/1/correct", correction...), sendDraft),
		[]func(){post("finance", "/payouts/1/run")},
		approve(nil, post("finance", "/payouts/1/reverse", "account", "100105")),
		approve(settlement[4:], post("finance", "/settlements", settlement...)),
		[]func(){func() { s.downloadBankFile(5).require(http.StatusOK) }},
		approve(nil, post("finance", "/payouts/1/close")),
	)
}

// requireWeekResult checks that each action of listWeekSteps has taken effect once.
func (s *site) requireWeekResult() {
	s.t.Helper()
	s.requirePaid(10-7, 0, 35, 0)
	counts := make(map[ledger.Kind]int)
	for _, record := range s.network.State.GetSystem().Records {
		counts[record.Kind]++
	}
	expected := map[ledger.Kind]int{
		ledger.KindEnrol: 1, ledger.KindIssue: 1, ledger.KindFundPayout: 2, ledger.KindFreeze: 2, ledger.KindUnfreeze: 1,
		ledger.KindReversePayout: 1, ledger.KindRedeem: 2, ledger.KindClosePayout: 1,
	}
	if !maps.Equal(counts, expected) {
		s.t.Fatalf("the office log has %v, expected %v", counts, expected)
	}
}

func (r response) parseCSV() [][]string {
	r.t.Helper()
	rows, err := csv.NewReader(r.require(http.StatusOK).Body).ReadAll()
	requireNoError(r.t, err)
	return rows[1:]
}

func getLedgerStatus(record *system.Payout, account uint32) string {
	switch row := record.GetRow(account); {
	case row.Amount == 0:
		return "removed"
	case row.Reversed:
		return "reversed"
	case row.Paid:
		return "paid"
	case record.Closed:
		return "unpaid"
	}
	return "payable"
}

// requireReportMatches compares the report of the payout with id with record.
func (s *site) requireReportMatches(id int64, record *system.Payout) {
	s.t.Helper()
	reported := make(map[string][]string)
	for _, row := range s.sendRequest("auditor", http.MethodGet, fmt.Sprint("/payouts/", id, "/report?format=csv")).parseCSV() {
		reported[row[1]] = row
	}
	for account := range uint32(weekAccountCount) {
		row, amount := reported[ledger.FormatAccount(account)], record.GetRow(account).Amount
		if status := getLedgerStatus(record, account); row == nil && amount != 0 || row != nil && (row[4] != status || amount != 0 && row[2] != s.server.currency.Format(amount)) {
			s.t.Fatalf("the report has %q for account %d, expected the status %s and %d minor units", row, account, status, amount)
		}
	}
}

// requireBankFilesMatch compares the rows of all files that an inbox offers with the ledger's redemptions.
func (s *site) requireBankFilesMatch() {
	s.t.Helper()
	var transfers, redemptions []string
	for _, match := range regexp.MustCompile(`/requests/\d+/bank`).FindAllString(s.callInbox(0, http.MethodGet, "/").Body.String(), -1) {
		for _, row := range s.callInbox(0, http.MethodPost, match, "format", "csv").parseCSV() {
			transfers = append(transfers, row[5]+" "+row[2])
		}
	}
	for _, record := range s.network.State.GetSystem().Records {
		if record.Kind == ledger.KindRedeem && record.Change != 0 {
			redemptions = append(redemptions, ledger.FormatAccount(record.Account)+" "+s.server.currency.Format(uint64(-record.Change)))
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(transfers)), slices.Sorted(slices.Values(redemptions))) {
		s.t.Fatalf("the bank's files have %q, and the ledger has redeemed %q", transfers, redemptions)
	}
}

// requireRecordsMatchLedger compares every status, report and bank file with the ledger.
func (s *site) requireRecordsMatchLedger() {
	s.t.Helper()
	view := s.network.State.GetSystem()
	s.update(func(tx *records.Tx) error {
		funds, err := tx.GetOffice()
		if account, _ := s.network.State.GetAccount(weekAccountCount); funds.Balance != account.Balance {
			s.t.Errorf("the office has %d minor units, expected %d", funds.Balance, account.Balance)
		}
		for account := range uint32(weekAccountCount) {
			if household, _ := tx.GetHousehold(int64(account + 1)); household.ID != 0 && household.FrozenBy != view.Frozen.FindRole(account) {
				s.t.Errorf("account %d is frozen by %q, expected %q", account, household.FrozenBy, view.Frozen.FindRole(account))
			}
		}
		for request, _ := tx.GetRequest(1); request.ID != 0; request, _ = tx.GetRequest(request.ID + 1) {
			var proposal office.Proposal
			requireNoError(s.t, tx.ReadDocument(request.ID, records.DocumentProposal, &proposal))
			if ids, _ := proposal.ListTransactionIDs(); len(ids) > 0 {
				if _, isExecuted := s.network.State.FindRecord(ids[0]); isExecuted != (request.State == records.RequestExecuted) {
					s.t.Errorf("the request %q is %s, but its execution is %t", request.Title, request.State, isExecuted)
				}
			}
		}
		return err
	})
	for _, record := range view.Payouts {
		var stored records.Payout
		s.update(func(tx *records.Tx) (err error) {
			stored, err = tx.FindPayout(record.Name)
			return err
		})
		if stored.IsClosed != record.Closed || stored.Subtotals.Sum("paid").Total != record.PaidTotal {
			s.t.Fatalf("the records have %+v, and the ledger %+v", stored, record.PayoutSummary)
		}
		s.requireReportMatches(stored.ID, record)
	}
	s.requireBankFilesMatch()
}

func TestWeekSurvivesAFailureOfEachWrite(t *testing.T) {
	runSite(t, weekAccountCount, func(t *testing.T, s *site) {
		for index, step := range s.listWeekSteps() {
			failureCount := s.disk.getFailureCount()
			s.stopRunner()
			s.disk.setFailing(true)
			step()
			s.disk.setFailing(true) // The step's jobs also fail from their first write on.
			s.startRunner()
			s.waitForJobs()
			if s.disk.setFailing(false); s.disk.getFailureCount() == failureCount {
				t.Fatalf("no write of step %d has failed", index)
			}
			s.requireRecordsMatchLedger()
		}
		s.requireWeekResult()
		for _, path := range []string{"/funds", "/payouts/1", "/settlements/1"} {
			s.requirePage("finance", path).requireAbsent("did not complete")
		}
	})
}

func TestBackupOfEachStepOfAWeekRestoresToTheLedgersState(t *testing.T) {
	runSite(t, weekAccountCount, func(t *testing.T, s *site) {
		backups := []string{s.writeBackup()}
		for _, step := range s.listWeekSteps() {
			s.stopRunner()
			step()
			backups = append(backups, s.writeBackup()) // The step's jobs are pending.
			s.startRunner()
			s.waitForJobs()
		}
		for index, backup := range backups {
			t.Log("restoring the backup after step", index)
			s.restoreBackup(backup)
			s.callInbox(1, http.MethodGet, "/").require(http.StatusOK)
			s.waitForJobs()
			if text := s.requirePage("finance", "/settlements").getText(); strings.Contains(text, "Not downloaded") || strings.Contains(text, "in none of these") {
				t.Fatalf("the page denies the download, or lacks the settlement: %s", text)
			}
			s.requireRecordsMatchLedger()
			s.requireWeekResult()
		}
	})
}
