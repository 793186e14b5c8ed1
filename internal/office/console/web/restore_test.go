package web

import (
	"fmt"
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

func TestLedgerRejectsAReferenceThatTheRestoredRecordsLack(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		backup := s.writeBackup()
		s.settleShop("100008,10,INV-1,Bakery,00111\n", "10")
		s.restoreBackup(backup)
		s.requirePage("finance", "/settlements", "in none of these settlements", "100008 10.00 XTS")
		form := buildSettlement("100008,11,inv\u20131,Bakery,00111\n", "1", "11")
		s.submitForm("finance", "/settlements", form...)
		s.reviewRequest(0, form[4:]...).require(http.StatusOK, "10.00 XTS was redeemed")
		s.approveRequest(form[4:]...)
		s.requirePage("finance", "/settlements/1", "reference was settled before")
		s.requirePaid(-10)
	})
}

func TestLostSecondSignatureOfASettlementCanBeRepeated(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		form := buildSettlement("100008,10,INV-1,Bakery,00111\n", "1", "10")
		s.submitForm("finance", "/settlements", form...)
		s.signReview(0, s.reviewRequest(0, form[4:]...))
		backup := s.writeBackup()
		s.signReview(1, s.reviewRequest(1, form[4:]...))
		s.waitForJobs()
		s.restoreBackup(backup)
		s.inboxes[1] = s.startInbox("approver-2") // It has no copy.
		s.requirePage("finance", "/settlements/1", "lacks its second signature", "for the bank to pay 10.00 XTS")
		s.requireRefusal("the bank must pay", "finance", "/requests/1/withdraw")
		s.signReview(1, s.reviewRequest(1, form[4:]...).require(http.StatusOK, "has executed already"))
		s.waitForJobs()
		s.requireBankFilesMatch()
		s.requirePaid(-10)
	})
}

func TestInboxDoesNotReturnASettlementThatNeverExecuted(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		form := buildSettlement("100008,10,INV-1,Bakery,00111\n", "1", "10")
		s.submitForm("finance", "/settlements", form...)
		s.signReview(0, s.reviewRequest(0, form[4:]...))
		shown := s.reviewRequest(1, form[4:]...)
		s.submitForm("finance", "/requests/1/withdraw")
		s.signReview(1, shown).require(http.StatusUnprocessableEntity, "withdrawn")
		s.callInbox(1, http.MethodGet, "/").require(http.StatusOK)
		s.waitForJobs()
		s.requirePaid(0)
	})
}

func TestRecoveredSettlementsKeepTheirOrder(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		backup := s.writeBackup()
		for number, bankAccount := range []string{"OLD 111", "NEW 222"} {
			s.settleShop(fmt.Sprint("100008,10,INV-", number, ",Bakery,", bankAccount, "\n"), "10")
			s.inboxes[0], s.inboxes[1] = s.inboxes[1], s.inboxes[0] // Each approver has one copy.
		}
		s.restoreBackup(backup)
		for index := range s.inboxes {
			s.callInbox(index, http.MethodGet, "/").require(http.StatusOK)
			s.waitForJobs()
		}
		form := buildSettlement("100008,10,INV-2,Bakery,OLD 111\n", "1", "10")
		s.submitForm("finance", "/settlements", form...)
		s.reviewRequest(0, form[4:]...).require(http.StatusOK, "changes from NEW 222 to OLD 111")
	})
}

func TestAPICallsOfAPayoutThatARestoreHasLostCanBeRepeated(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		backup := s.writeBackup()
		s.approveFirstPayout(10)
		s.restoreBackup(backup)
		client, statement := s.startAPIClient(), object{"row_count": 1, "total": "10.00", "currency": "XTS"}
		setAmount := func(amount string) response {
			return client.callOperation("setRows", object{"rows": []any{object{"household": "H-0", "amount": amount}}}, "name", "w1")
		}
		client.callOperation("submitPayout", statement, "name", "w1").require(http.StatusOK)
		setAmount("11.00").require(http.StatusUnprocessableEntity)
		setAmount("10.00").require(http.StatusOK)
		client.callOperation("submitPayout", statement, "name", "w1").require(http.StatusOK, `"state":"payable"`)
	})
}

func TestFirstApproversCopyRestoresASettlement(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		backup := s.writeBackup()
		s.settleShop("100008,10,INV-1,Bakery,00111\n", "10")
		s.restoreBackup(backup)
		s.inboxes[1] = s.startInbox("approver-2") // It has no copy.
		s.callInbox(0, http.MethodGet, "/").require(http.StatusOK, "Waits for a second approver")
		s.waitForJobs()
		s.signReview(1, s.reviewRequest(1, "rows", "1", "total", "10 XTS").require(http.StatusOK, "has executed already", "00111"))
		s.waitForJobs()
		s.requireBankFilesMatch()
		s.requirePaid(-10)
	})
}
