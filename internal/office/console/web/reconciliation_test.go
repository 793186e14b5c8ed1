package web

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func (s *site) executeAction(action office.Action) {
	s.t.Helper()
	action.KnownHeight = s.network.State.GetSummary().Height
	s.executeByCommand(office.NewProposal(s.network.Genesis, action, time.Now().Add(time.Hour)))
}

func TestHouseholdShowsThePayoutsAndReversalsOfCommands(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.importHouseholds(1)
		s.issueFunds("10")
		list := &payout.List{Rows: []payout.Row{{Output: ledger.Output{Recipient: 0, Amount: 1000}}}}
		s.executeAction(office.NewPayoutAction("by command", []uint32{1}, list))
		_, err := s.connectOffice("payer").RunPayout(t.Context(), office.PayoutRun{Name: "by command", List: list, PayerKey: apitest.DeriveKey("payer"), RowsPerBlock: 1})
		requireNoError(t, err)
		s.submitForm("registrar", "/households/1/check")
		s.requirePage("registrar", "/households/1", "by command Paid")
		reversal, err := s.connectOffice("approver-1").PrepareReversal(t.Context(), "by command", 0, nil)
		requireNoError(t, err)
		s.executeAction(reversal)
		s.submitForm("registrar", "/households/1/check")
		s.requirePage("registrar", "/households/1", "by command Taken back")
	})
}

func TestHouseholdShowsAPayoutThatWasDeclined(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		form, _ := buildPayout("w1", 10)
		s.submitForm("finance", "/payouts/new", form...)
		s.sendDraft("/payouts/1")
		for range 2 { // A double click.
			s.callInbox(0, http.MethodPost, "/requests/1/decline", "reason", "too early").require(http.StatusOK, "Declined")
		}
		s.requirePage("registrar", "/households/1", "w1 Declined")
	})
}

func TestWithdrawnRequestThatExecutesIsShownAsExecuted(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		form, statement := buildPayout("w1", 10)
		s.submitForm("finance", "/payouts/new", form...)
		s.sendDraft("/payouts/1")
		s.approveRequest(statement...)
		s.requirePage("finance", "/payouts/1", "did not complete", "fund it")
		s.submitForm("finance", "/requests/1/withdraw")
		s.requirePage("finance", "/payouts/1", "Withdrawn").requireAbsent("did not complete")
		s.issueFunds("10")
		var proposal office.Proposal
		s.update(func(tx *records.Tx) error { return tx.ReadDocument(1, records.DocumentProposal, &proposal) })
		proposal.Approvals = nil
		s.executeByCommand(&proposal)
		s.submitForm("finance", "/funds/check")
		s.requirePage("finance", "/payouts/1", "Not paid yet 10.00 XTS", "Executed").requireAbsent("Withdrawn")
	})
}

func TestRowOfAnUnknownAccountIsNotPayable(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.approveFirstPayout(10, 0, 20)
		s.requirePage("finance", "/payouts/1", "Approved 10.00 XTS", "Pay 10.00 XTS now", "Removed unknown account")
		s.submitForm("registrar", "/households/new", "reference", "H-2", "name", "Sara", "code", s.buildPhoneCode("phone"))
		s.submitForm("finance", "/payouts/1/run")
		s.requirePage("registrar", "/households/1", "w1 Removed unknown account")
		correction, _ := buildPayout("w1", 10, 0, 20)
		s.submitForm("finance", "/payouts/1/correct", correction...)
		s.startAPIClient().callOperation("getPayout", nil, "name", "w1").require(http.StatusOK, `"state":"complete"`)
	})
}

// Release 0.5.0 could store a payout as closed without its rows.
func TestStartRepairsAClosedPayoutWithoutADigest(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.approveFirstPayout(10)
		s.submitForm("finance", "/payouts/1/run")
		s.executeAction(office.Action{Kind: ledger.KindClosePayout, PayoutName: "w1"})
		s.stopRunner()
		s.update(func(tx *records.Tx) error {
			row, err := tx.GetRow(1, 0)
			row.Status = payout.StatusPayable
			return errors.Join(err, tx.SaveRows(records.Payout{ID: 1, IsClosed: true, CheckedAt: 1}, []records.Row{row}))
		})
		s.startConsole()
		s.waitForJobs()
		s.requirePage("finance", "/payouts/1", "Closed", "Paid 10.00 XTS").requireAbsent("Not paid yet")
	})
}

func TestRefreshThatTheDiskRefusesIsShownAndRepeated(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.approveFirstPayout(10)
		s.executeAction(office.Action{Kind: ledger.KindClosePayout, PayoutName: "w1"})
		s.update(func(tx *records.Tx) error { return tx.AddRefreshJob(1) })
		s.disk.setFailing(true)
		s.server.runner.Wake()
		s.waitForJobs()
		s.disk.setFailing(false)
		s.requirePage("finance", "/payouts/1", "Reading the ledger did not complete", "disk is full", "Not paid yet")
		s.submitForm("finance", "/funds/check")
		s.requirePage("finance", "/payouts/1", "Never paid").requireAbsent("did not complete")
	})
}

func TestUploadThatPanicsOrEndsTheProcessFails(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.server.runner.ProcessUpload = func(context.Context, int64, func(string, int, int)) error { panic("out of memory") }
		for expected, crashCount := range map[string]int{"internal error: out of memory": 2, "has ended 3 times": 3} {
			var id int64
			s.update(func(tx *records.Tx) (err error) {
				id, err = tx.AddJob("/payouts/1/upload", records.JobProcessUpload, 1)
				for range crashCount {
					_, _ = tx.CountAttempt(id)
				}
				return err
			})
			s.server.runner.Wake()
			s.waitForJobs()
			s.update(func(tx *records.Tx) error {
				job, err := tx.GetJob(id)
				if job.State != records.JobFailed || !strings.Contains(job.Message, expected) {
					t.Errorf("the job is %+v, expected a failure with %q", job, expected)
				}
				return err
			})
		}
	})
}
