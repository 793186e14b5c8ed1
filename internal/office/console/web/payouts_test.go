package web

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

func TestPayoutIsPaidOnceAndNextWeekNeedsADecision(t *testing.T) {
	runSite(t, 4, func(_ *testing.T, s *site) {
		s.importHouseholds(3)
		s.approveFirstPayout(10, 20, 30)
		s.requirePaid(0, 0, 0)
		s.requirePage("finance", "/funds", "999 940.00 XTS")
		s.sendRequest("finance", http.MethodPost, "/payouts/1/run").require(http.StatusSeeOther)
		s.submitForm("finance", "/payouts/1/run")
		s.requirePaid(10, 20, 30)
		s.requirePage("auditor", "/payouts/1", "Paid 60.00 XTS Rows: 3", "approver-1 , approver-2 Executed")

		form, statement := buildPayout("W1", 10, 0, 3000, 5)
		s.requireRefusal("is approved already", "finance", "/payouts/new", form...)
		form[1] = "w2"
		s.submitForm("finance", "/payouts/new", form...)
		s.requirePage("finance", "/payouts/2", "Compared with w1 Unchanged 1 Changed 1 Added 1 Removed 1", "30.00 XTS 3 000.00 XTS", "Row 4: account 100396 belongs to no enrolled household")
		s.requirePage("finance", "/payouts/2/changes?format=csv", "100105,20.00,0.00")
		s.sendDraft("/payouts/2")
		s.requirePage("finance", "/payouts/2", "The ledger would reject this file", `Rows that "w1" also pays`).requireAbsent("--repeats")
		s.callInbox(0, http.MethodGet, "/").require(http.StatusOK, "Nothing waits")
		s.sendDraft("/payouts/2", "repeats", "w1")
		s.approveRequest(statement...)
		s.submitForm("finance", "/payouts/2/run")
		s.requirePaid(20, 20, 3030, 5)
		s.requirePage("registrar", "/households/2", "w2 Not listed", "w1 Paid")
	})
}

func TestBadUploadStoresNothing(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.importHouseholds(2)
		upload := func(file string, fields ...string) []string {
			return append(fields, "name", "w1", "file", "account,amount,reference\n"+file, "rows", "2", "total", "30 XTS")
		}
		s.requireRefusal("row 3", "finance", "/payouts/new", upload("100008,10,A\n100106,20,B\n")...)
		s.requireRefusal("the total differs", "finance", "/payouts/new", upload("100008,10,A\n100105,2000,B\n")...).requireAbsent("2010")
		s.requireRefusal("Accept these rows nevertheless", "finance", "/payouts/new", upload("100008,10,H-1\n100105,20,H-1\n")...)
		s.requirePage("finance", "/payouts", "No payout has been uploaded")
		s.submitForm("finance", "/payouts/new", upload("100008,10,H-1\n100105,20,H-1\n", "ignore", "repeated-references")...)
		s.requirePage("finance", "/payouts/1", "account 100008 belongs to household H-0, but the row names household H-1", "The office has only 0.00")
		s.requireRefusal("still open", "finance", "/payouts/new", upload("100008,10,A\n100105,20,B\n")...)
		s.submitForm("finance", "/requests/1/withdraw")
		s.submitForm("finance", "/payouts/new", upload("100008,10,A\n100105,20,B\n")...)
		s.requireRefusal("has been replaced", "finance", "/payouts/1/submit", "request", "1")
	})
}

func TestUnfundedApprovalIsSubmittedAgainWithoutNewSignatures(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		form, statement := buildPayout("w1", 10)
		s.submitForm("finance", "/payouts/new", form...)
		s.sendDraft("/payouts/1")
		s.approveRequest(statement...)
		retryPath := s.requirePage("finance", "/payouts/1", "lacks 10.00 XTS").find(`action="(/jobs/\d+/retry)"`)
		s.requireRefusal("not approved yet", "finance", "/payouts/1/run")
		s.submitForm("finance", retryPath)
		s.submitForm("finance", "/payouts/1/check") // Its result replaces that of the submission on the page.
		s.issueFunds("10")
		s.submitForm("finance", s.requirePage("finance", "/payouts/1").find(`formaction="(/requests/1/submit)"`))
		s.submitForm("finance", "/payouts/1/run")
		s.requirePaid(10)
	})
}

func TestReversalCorrectionAndClosure(t *testing.T) {
	runSite(t, 4, func(_ *testing.T, s *site) {
		s.importHouseholds(4)
		s.approveFirstPayout(10, 20, 30, 40)
		s.submitForm("registrar", "/households/3/freeze")
		s.submitForm("registrar", "/households/4/freeze")
		s.submitForm("finance", "/payouts/1/run")

		form, statement := buildPayout("", 10, 2, 0, 40)
		s.submitForm("finance", "/payouts/1/correct", form...)
		s.requireRefusal("may change what is to be paid", "finance", "/payouts/1/run")
		s.sendDraft("/payouts/1")
		s.submitForm("finance", s.requirePage("finance", "/payouts/1", "has been paid 20.00 XTS").find(`formaction="(/requests/\d+/withdraw)"`))
		s.requireRefusal("no paid row", "finance", "/payouts/1/reverse", "account", ledger.FormatAccount(2))
		s.submitForm("finance", "/payouts/1/reverse", "account", ledger.FormatAccount(1))
		s.approveRequest()
		s.requirePage("registrar", "/households/2", "w1 Taken back")

		s.submitForm("finance", "/payouts/1/correct", form...)
		s.sendDraft("/payouts/1")
		s.approveRequest(statement...)
		s.submitForm("finance", "/payouts/1/run")
		s.submitForm("finance", "/payouts/1/close")
		s.approveRequest()
		s.requirePaid(10, 2, 0, 0)
		s.requirePage("finance", "/payouts/1/report?format=csv", "3,100105,2.00,H-1,paid, 4,100396,40.00,H-3,unpaid,", ",100202,30.00,H-2,removed,")
		s.requirePage("finance", "/funds", "999 988.00 XTS")
		s.requireRefusal("is closed", "finance", "/payouts/1/run")
	})
}

// The console stops after every block, so it is interrupted in each phase of each job.
func TestInterruptedJobsLoseAndRepeatNothing(t *testing.T) {
	const rowCount = 700
	runSite(t, rowCount, func(t *testing.T, s *site) {
		amounts := slices.Repeat([]int{7}, rowCount)
		relaunchAfter := func(blockCount int) {
			synctest.Wait()
			s.network.AdvanceBlocks(blockCount)
			s.stopRunner()
			s.startConsole()
		}
		s.submitForm("finance", "/funds/issue", "amount", "5000")
		for index := range s.inboxes {
			s.signReview(index, s.reviewRequest(index))
		}
		relaunchAfter(0)
		relaunchAfter(1)
		s.waitForJobs()
		form, statement := buildPayout("w1", amounts...)
		s.submitForm("finance", "/payouts/new", form...)
		s.sendDraft("/payouts/1")
		for index := range s.inboxes {
			s.signReview(index, s.reviewRequest(index, statement...))
		}
		relaunchAfter(0)
		relaunchAfter(1)
		s.waitForJobs()

		s.network.SetMaxBlockBytes(1500) // One transaction of the three.
		s.sendRequest("finance", http.MethodPost, "/payouts/1/run").require(http.StatusSeeOther)
		relaunchAfter(2)
		s.requirePage("finance", "/payouts/1", "Being paid").requireAbsent("Not paid yet")
		paidCount := 0
		for number := range uint32(rowCount) {
			if account, _ := s.network.State.GetAccount(number); account.Balance%1000 != 0 {
				paidCount++
			}
		}
		if paidCount == 0 || paidCount == rowCount {
			t.Fatalf("%d of %d rows were paid at the interruption, expected some", paidCount, rowCount)
		}
		relaunchAfter(2)
		s.waitForJobs()
		s.requirePaid(amounts...)
		s.requirePage("finance", "/payouts/1", "Paid 4 900.00 XTS Rows: 700")
		s.requirePage("finance", "/funds", "Available for payouts 100.00 XTS")
	})
}

func TestRunWaitsOutAHaltedChain(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.approveFirstPayout(10)
		location := s.sendRequest("finance", http.MethodPost, "/payouts/1/run").Header().Get("Location")
		synctest.Wait()
		s.network.AdvanceBlocks(1)
		s.network.SetHalted(true)
		s.network.AdvanceBlocks(15)
		s.requirePage("finance", location, "trying again")
		s.requirePage("finance", "/payouts/1").requireAbsent("Not paid yet")
		s.network.SetHalted(false)
		s.waitForJobs()
		s.requirePaid(10)
		if subject := s.sendRequest("finance", http.MethodGet, location).Header().Get("Location"); subject != string(records.FormatPayoutSubject(1)) {
			t.Errorf("the finished job leads to %q", subject)
		}
	})
}

func TestStartReadsWhatOldRecordsLack(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.approveFirstPayout(10)
		s.stopRunner()
		session := office.Office{Client: s.network.Connect("payer"), Key: apitest.DeriveKey("payer"), Timeout: time.Minute}
		list := &payout.List{Rows: []payout.Row{{Output: ledger.Output{Amount: 1000}}}}
		_, err := session.RunPayout(t.Context(), office.PayoutRun{Name: "w1", List: list, PayerKey: session.Key, RowsPerBlock: 1})
		requireNoError(t, err)
		s.startConsole()
		s.waitForJobs()
		s.requirePage("finance", "/payouts/1", "Paid 10.00 XTS").requireAbsent("Not paid yet")
	})
}

func TestPagesAndDownloadsThatListRowsAreLogged(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.approveFirstPayout(10)
		form, _ := buildPayout("w2", 20)
		s.submitForm("finance", "/payouts/new", form...)
		s.requirePage("finance", "/payouts/2", "100008")
		s.requirePage("auditor", "/payouts/2/changes?format=csv", "100008")
		s.requirePage("auditor", "/log", "finance opened payout w2", "auditor downloaded the changes of payout w2")
	})
}

// The runner holds its mutex while it waits for a connection, so a page must not wait for that mutex while it holds one.
func TestManyProgressPagesDoNotDeadlock(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.approveFirstPayout(10)
		s.network.SetHalted(true)
		location := s.sendRequest("finance", http.MethodPost, "/payouts/1/run").Header().Get("Location")
		var group sync.WaitGroup
		for range 64 {
			group.Go(func() {
				for range 5 {
					s.server.runner.Wake()
					if status := s.sendRequest("finance", http.MethodGet, location).Code; status != http.StatusOK {
						t.Errorf("status = %d, expected 200", status)
					}
				}
			})
		}
		group.Wait()
	})
}
