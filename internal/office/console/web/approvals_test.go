package web

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/approver"
)

func TestApproverStatesTheFiguresBeforeSeeingThem(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		form, statement := buildPayout("w1", 1200, 34)
		s.submitForm("finance", "/payouts/new", form...)
		s.sendDraft("/payouts/1")
		s.editTask = func(task *approver.Task) { task.Action.Notes = []string{"nothing has changed"} }
		for index := range s.inboxes {
			s.callInbox(index, http.MethodGet, "/").require(http.StatusOK, "Payout w1").requireAbsent("234.00")
			s.callInbox(index, http.MethodGet, "/requests/1").require(http.StatusOK, "What do you expect").requireAbsent("234.00").requireAbsent(`name="token"`)
			s.reviewRequest(index, "rows", "2", "total", "12.34 XTS").require(http.StatusUnprocessableEntity, "the total differs").requireAbsent("234.00").requireAbsent(`name="token"`)
			s.signReview(index, s.reviewRequest(index, statement...).require(http.StatusOK, "Rows 2 Total 1234.00 XTS", "Note according to the console, nothing has changed")).require(http.StatusOK)
		}
	})
}

func TestReviewOfACorrectionWaitsForABlockOnlyIfOneIsOverdue(t *testing.T) {
	runSite(t, 2, func(t *testing.T, s *site) {
		s.approveFirstPayout(10, 20)
		form, statement := buildPayout("", 10, 25)
		s.submitForm("finance", "/payouts/1/correct", form...)
		s.sendDraft("/payouts/1")
		start := time.Now()
		s.signReview(0, s.reviewRequest(0, statement...).require(http.StatusOK, "from 20.00 to 25.00"))
		s.reviewRequest(1, statement...).require(http.StatusOK, "from 20.00 to 25.00").requireAbsent("more rows may be paid")
		if delay := time.Since(start); delay != 0 {
			t.Errorf("the reviews waited for %v, expected no wait", delay)
		}
		s.network.SetHalted(true)
		s.network.AdvanceBlocks(2)
		s.reviewRequest(1, statement...).require(http.StatusOK, "more rows may be paid")
	})
}

func TestEachApproverSignsOnce(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.submitForm("finance", "/funds/issue", "amount", "5")
		first, concurrent := s.reviewRequest(0), s.reviewRequest(1)
		s.signReview(0, first).require(http.StatusOK, "waits for a second")
		s.signReview(0, first).require(http.StatusOK, "waits for a second")
		s.signReview(1, concurrent).require(http.StatusUnprocessableEntity, "approver-1 has signed first")
		s.reviewRequest(0).require(http.StatusUnprocessableEntity, "must differ")
		s.requirePage("finance", "/funds", "approver-1 has signed", "in the inbox of approver-2 .")

		second := s.reviewRequest(1)
		for _, expected := range []string{"both approvals", "has executed"} {
			s.signReview(1, second).require(http.StatusOK, expected)
			s.waitForJobs()
		}
		s.callInbox(1, http.MethodGet, "/requests/1").require(http.StatusOK, "has executed. It was signed by approver-1 and approver-2").requireAbsent("Nothing was signed")
		s.requirePage("finance", "/funds", "Available for payouts 5.00 XTS")
	})
}

func TestDeclinedOrWithdrawnRequestTakesNoSignature(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.submitForm("finance", "/funds/issue", "amount", "5")
		shown := s.reviewRequest(0)
		s.callInbox(1, http.MethodPost, "/requests/1/decline", "reason", "not in the budget").require(http.StatusOK)
		s.signReview(0, shown).require(http.StatusUnprocessableEntity, "declined")
		s.requirePage("finance", "/funds", "approver-2: not in the budget")

		s.submitForm("finance", "/funds/issue", "amount", "6")
		s.signReview(0, s.reviewRequest(0))
		shown = s.reviewRequest(1)
		s.submitForm("finance", "/requests/2/withdraw")
		s.signReview(1, shown).require(http.StatusUnprocessableEntity, "withdrawn")
		s.waitForJobs()
		s.requirePage("finance", "/funds", "Available for payouts 0.00 XTS")
	})
}

// encodeProposal returns the packed proposal of action with the signature of approver-1.
func (s *site) encodeProposal(action office.Action, validity time.Duration) []byte {
	proposal := office.NewProposal(s.network.Genesis, action, time.Now().Add(validity))
	requireNoError(s.t, proposal.Approve(s.network.Genesis, apitest.DeriveKey("approver-1")))
	encoded, err := proposal.MarshalBinary()
	requireNoError(s.t, err)
	return encoded
}

func TestApproversComputerDoesNotTrustTheConsole(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.submitForm("finance", "/funds/issue", "amount", "5")
		otherIssue := office.Action{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 1, Amount: 99900}}}
		roleChange := office.NewRolesAction(ledger.RoleApprover, nil, []chain.Key{apitest.DerivePublicKey("intruder")})
		for expected, task := range map[string]approver.Task{
			"does not sign": {Proposal: s.encodeProposal(roleChange, time.Hour)},
			"malformed":     {Action: office.Action{Kind: ledger.KindIssue}},
			"expiry":        {Proposal: s.encodeProposal(otherIssue, 30*24*time.Hour)},
			"was modified":  {Proposal: bytes.Replace(s.encodeProposal(otherIssue, time.Hour), binary.AppendUvarint(nil, 99900), binary.AppendUvarint(nil, 500), 1)},
		} {
			s.editTask = func(sent *approver.Task) { sent.Action, sent.Proposal = task.Action, task.Proposal }
			s.reviewRequest(1).require(http.StatusUnprocessableEntity, expected).requireAbsent(`name="token"`)
		}
		// The page shows the action under the title of another, and signs what it has shown.
		s.editTask = func(task *approver.Task) { task.Action = otherIssue }
		shown := s.reviewRequest(1).require(http.StatusOK, "Issue 5.00 XTS", "Account 100105, 999.00 XTS")
		s.editTask = nil
		s.signReview(1, shown).require(http.StatusUnprocessableEntity, "not of the requested action")
	})
}

func TestApproverCannotHandInAnothersSignature(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.submitForm("finance", "/funds/issue", "amount", "5")
		encoded := s.encodeProposal(office.Action{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Recipient: 1, Amount: 500}}}, time.Hour)
		for keyName, status := range map[string]int{"approver-1": http.StatusOK, "approver-2": http.StatusUnprocessableEntity} {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/approvals/1", bytes.NewReader(encoded))
			approver.SignCall(s.network.Genesis.ID(), apitest.DeriveKey(keyName), request)
			s.serveRequest(s.server, request).require(status)
		}
	})
}
