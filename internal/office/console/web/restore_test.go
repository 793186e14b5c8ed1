package web

import (
	"net/http"
	"testing"
)

func (s *site) correctFirstPayout(amounts ...int) {
	s.t.Helper()
	form, statement := buildPayout("w1", amounts...)
	s.submitForm("finance", "/payouts/1/correct", form...)
	s.sendDraft("/payouts/1")
	s.approveRequest(statement...)
}

// The guide lets the office pay a removed row in cash.
func TestRestoreShowsThatARemovedRowWasPaidSince(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.approveFirstPayout(10, 20)
		s.correctFirstPayout(10)
		s.submitForm("finance", "/payouts/1/run")
		backup := s.writeBackup()
		s.correctFirstPayout(10, 20)
		s.submitForm("finance", "/payouts/1/run")
		s.restoreBackup(backup)
		s.requirePage("finance", "/payouts/1", "Paid 30.00 XTS").requireAbsent("Removed")
	})
}

func TestRestoreReadsAPayoutWhoseRunItStopped(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.approveFirstPayout(10)
		s.stopRunner()
		s.sendRequest("finance", http.MethodPost, "/payouts/1/run").require(http.StatusSeeOther)
		backup := s.writeBackup()
		s.startConsole()
		s.waitForJobs()
		s.restoreBackup(backup)
		s.requirePage("finance", "/payouts/1", "Paid 10.00 XTS", "Try again").requireAbsent("Not paid yet")
	})
}

func TestRestoreWithdrawsUnsignedRequests(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		s.submitForm("finance", "/funds/issue", "amount", "50")
		form, statement := buildPayout("w1", 10)
		s.submitForm("finance", "/payouts/new", form...)
		backup := s.writeBackup()
		s.approveRequest()
		s.sendDraft("/payouts/1")
		s.approveRequest(statement...)
		s.submitForm("finance", "/payouts/1/run")
		s.restoreBackup(backup)
		s.callInbox(0, http.MethodGet, "/").require(http.StatusOK, "Nothing waits")
		s.requirePage("finance", "/funds", "it may have executed", "Available for payouts 40.00 XTS")
		s.requirePage("registrar", "/households/1", "w1 Paid")
		s.startAPIClient().callOperation("listRows", nil, "name", "w1").require(http.StatusOK, `"household":"H-0"`)
	})
}

func TestRestoreDoesNotClaimThatTheBankLacksAFile(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		form := buildSettlement("100008,10,INV-1,Bakery,00111\n", "1", "10")
		s.submitForm("finance", "/settlements", form...)
		s.approveRequest(form[4:]...)
		backup := s.writeBackup()
		s.downloadBankFile(1).require(http.StatusOK)
		s.restoreBackup(backup)
		s.requirePage("finance", "/settlements", "Ask the bank").requireAbsent("Not downloaded")
		s.requirePage("finance", "/settlements/1", "The bank may have this file already")
	})
}
