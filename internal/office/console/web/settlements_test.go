package web

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

func buildSettlement(rows, rowCount, total string) []string {
	return []string{"name", "shops", "file", "account,amount,reference,name,bank account\n" + rows, "rows", rowCount, "total", total + " XTS"}
}

func (s *site) downloadBankFile(requestID int) response {
	return s.callInbox(0, http.MethodPost, fmt.Sprint("/requests/", requestID, "/bank"), "format", "csv")
}

func TestBankDetailsCannotChangeAfterTheFirstSignature(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		var traffic bytes.Buffer
		s.recordTraffic(&traffic)
		form := buildSettlement("100008,10,INV-1,Bakery,KE00111\n", "1", "10")
		s.submitForm("finance", "/settlements", form...)
		s.editTask = func(task *approver.Task) { task.Action.Payees = nil }
		s.reviewRequest(0, form[4:]...).require(http.StatusUnprocessableEntity, "a payee for each row")
		s.editTask = nil
		s.signReview(0, s.reviewRequest(0, form[4:]...).require(http.StatusOK, `10.00 XTS, to bank account KE00111 of "Bakery", reference "INV-1"`))
		s.editTask = func(task *approver.Task) {
			task.Proposal = bytes.ReplaceAll(task.Proposal, []byte("KE00111"), []byte("KE00666"))
		}
		s.reviewRequest(1, form[4:]...).require(http.StatusUnprocessableEntity, "was modified")
		s.editTask = nil
		s.signReview(1, s.reviewRequest(1, form[4:]...))
		s.waitForJobs()
		s.downloadBankFile(1).require(http.StatusOK, "Bakery,KE00111,10.00")
		if text := traffic.String(); text == "" || strings.Contains(text, "Bakery") || strings.Contains(text, "KE00111") {
			t.Errorf("the validator's %d bytes of requests are empty, or have a name or a bank account", len(text))
		}

		for expected, edit := range map[string]func(*office.Proposal){
			"was modified": func(*office.Proposal) {},
			"approver": func(proposal *office.Proposal) { // Other keys sign the same transactions, which the ledger has executed.
				forged := &chain.Genesis{Roles: s.network.Genesis.Roles}
				forged.Roles.Approvers = []chain.Key{apitest.DerivePublicKey("payer"), apitest.DerivePublicKey("registrar")}
				roleProof := proposal.RoleProof
				proposal.Approvals, proposal.RoleProof = nil, nil
				requireNoError(t, errors.Join(proposal.Approve(forged, apitest.DeriveKey("payer")), proposal.Approve(forged, apitest.DeriveKey("registrar"))))
				proposal.RoleProof = roleProof
			},
		} {
			s.update(func(tx *records.Tx) error {
				var proposal office.Proposal
				requireNoError(t, tx.ReadDocument(1, records.DocumentProposal, &proposal))
				proposal.Payees[0].BankAccount += "6" // It differs from what either case has signed.
				edit(&proposal)
				return tx.WriteDocument(1, records.DocumentProposal, &proposal)
			})
			s.downloadBankFile(1).require(http.StatusUnprocessableEntity, expected).requireAbsent("KE001116")
			s.sendRequest("finance", http.MethodGet, "/settlements/1/statements").require(http.StatusUnprocessableEntity, "the records were modified")
		}
	})
}

func TestStatementsAreRefusedForRowsThatNobodySigned(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		form := buildSettlement("100008,10,INV-1,Bakery,KE00111\n", "1", "10")
		s.submitForm("finance", "/settlements", form...)
		s.approveRequest(form[4:]...)
		s.update(func(tx *records.Tx) error { // A second settlement has the first one's proposal and another bank account.
			var proposal office.Proposal
			claims, claimsError := tx.ListClaims(1)
			claims[0].BankAccount = "KE00666"
			readError := tx.ReadDocument(1, records.DocumentProposal, &proposal)
			id, addError := tx.AddSettlement("copy", claims)
			_, requestError := tx.AddRequest(records.Request{Subject: records.FormatSettlementSubject(id), State: records.RequestExecuted, SettlementID: id},
				map[records.DocumentKind]any{records.DocumentProposal: &proposal})
			return errors.Join(claimsError, readError, addError, requestError, tx.SetClaimOutcomes(id, proposal.Outputs, []string{""}))
		})
		s.sendRequest("finance", http.MethodGet, "/settlements/2/statements").require(http.StatusUnprocessableEntity, "not those that the approvers signed")
	})
}

func TestBankPaysOnlyWhatWasRedeemedAndOnlyOnce(t *testing.T) {
	runSite(t, 3, func(_ *testing.T, s *site) {
		first := buildSettlement("100202,30,INV-3,Market,00333\n100008,10,INV-1,Bakery,00111\n100105,20000,INV-2,Grocer,00222\n", "3", "20040")
		s.requireRefusal("row 2: the bank account is empty", "finance", "/settlements", buildSettlement("100008,10,INV-1,Bakery,\n", "1", "10")...)
		s.submitForm("finance", "/settlements", first...)
		s.requireRefusal("reference INV-1 already", "finance", "/settlements", first...)
		s.downloadBankFile(1).require(http.StatusUnprocessableEntity, "nothing to pay")
		s.reviewRequest(0, "rows", "3", "total", "240 XTS").require(http.StatusUnprocessableEntity, "total differs")
		for index := range s.inboxes {
			s.signReview(index, s.reviewRequest(index, first[4:]...).require(http.StatusOK, "Total 20040.00 XTS", "Account 100202, 30.00 XTS"))
		}
		synctest.Wait()
		s.stopRunner()
		s.network.AdvanceBlocks(1)
		s.requireRefusal("nothing was changed", "finance", "/requests/1/withdraw")
		s.startConsole()
		s.waitForJobs()
		s.requirePaid(-10, 0, -30)
		s.downloadBankFile(1).
			require(http.StatusOK, "Bakery,00111,10.00,XTS,INV-1,100008 Market,00333,30.00,XTS,INV-3,100202").requireAbsent("Grocer")
		s.requirePage("auditor", "/settlements/1", "approver-1 downloaded the bank's file", "Rejected insufficient funds")
		s.requirePage("finance", "/settlements/1/statements", "Statement for Bakery", "to be paid to the bank account 00111", "Neither removed")

		// Only the rejected row may come again under its reference. An equal amount under a new one is another claim.
		s.requireRefusal("row 3: the settlement", "finance", "/settlements", first...).requireAbsent("INV-2")
		second := buildSettlement("100008,10,INV-4,Bakery,00999\n100105,20,INV-2,Grocer,00222\n", "2", "30")
		s.submitForm("finance", "/settlements", second...)
		s.reviewRequest(0, second[4:]...).require(http.StatusOK, "Account 100008: the bank account changes from 00111 to 00999")
		s.approveRequest(second[4:]...)
		s.requirePaid(-20, -20, -30)
		s.downloadBankFile(2).require(http.StatusOK, "Grocer", "Bakery,00999,10.00")
		s.requireRefusal("already", "finance", "/settlements", buildSettlement("100008,11,inv 04,Bakery,00999\n", "1", "11")...)
	})
}

func TestWithdrawnSettlementDoesNotHideANewBankAccount(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		first := buildSettlement("100008,10,INV-1,Bakery,00111\n", "1", "10")
		s.submitForm("finance", "/settlements", first...)
		s.approveRequest(first[4:]...)
		s.submitForm("finance", "/settlements", buildSettlement("100008,20,INV-2,Bakery,00999\n", "1", "20")...)
		third := buildSettlement("100008,30,INV-3,Bakery,00999\n", "1", "30")
		s.submitForm("finance", "/settlements", third...)
		s.submitForm("finance", "/requests/2/withdraw")
		s.reviewRequest(0, third[4:]...).require(http.StatusOK, "changes from 00111 to 00999")
	})
}

func TestBankAccountThatWouldReachTheBankAlteredIsRefused(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		workbook := excelize.NewFile()
		defer workbook.Close()
		padded, styleError := workbook.NewStyle(&excelize.Style{CustomNumFmt: new("00000")}) // The cell shows 00111.
		requireNoError(t, errors.Join(styleError, workbook.SetSheetRow("Sheet1", "A1", &[]any{"account", "amount", "reference", "name", "bank account"}),
			workbook.SetSheetRow("Sheet1", "A2", &[]any{"100008", 10, 17, "Bakery", 111}), workbook.SetCellStyle("Sheet1", "E2", "E2", padded)))
		contents, err := workbook.WriteToBuffer()
		requireNoError(t, err)
		s.requireRefusal("row 2: bank account is stored as a number", "finance", "/settlements", "name", "shops", "file", contents.String(), "rows", "1", "total", "10 XTS")
		for _, text := range []string{"+254700111222", "1.23457E+17", "001\u202e23"} {
			s.requireRefusal("row 2: the bank account is", "finance", "/settlements", buildSettlement("100008,10,INV-1,Bakery,"+text+"\n", "1", "10")...)
		}
	})
}

func TestBankPaysWhatWasRedeemedBeforeAnApproverWasRevoked(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		form := buildSettlement("100008,10,INV-1,Bakery,00111\n100105,20,INV-2,Grocer,00222\n", "2", "30")
		s.submitForm("finance", "/settlements", form...)
		s.stopRunner()
		for index := range s.inboxes {
			s.signReview(index, s.reviewRequest(index, form[4:]...))
		}
		// The first row executes, as if the second had not fitted its block.
		var proposal office.Proposal
		s.update(func(tx *records.Tx) error { return tx.ReadDocument(1, records.DocumentProposal, &proposal) })
		firstRow := office.Proposal{Format: proposal.Format, ChainID: proposal.ChainID, Salt: proposal.Salt, ExpirySlot: proposal.ExpirySlot, Action: proposal.Action}
		firstRow.Outputs, firstRow.Payees = proposal.Outputs[:1], proposal.Payees[:1]
		s.executeByCommand(&firstRow)
		replacement := office.NewRolesAction(ledger.RoleApprover, []chain.Key{apitest.DerivePublicKey("approver-2")}, []chain.Key{apitest.DerivePublicKey("approver-3")})
		s.network.Execute(ledger.UnsignedTransaction{
			Kind: replacement.Kind, RoleChanges: replacement.RoleChanges, ExpirySlot: proposal.ExpirySlot, KnownHeight: proposal.KnownHeight,
		}, "approver-1", "approver-2")
		s.startConsole()
		s.waitForJobs()
		s.requirePaid(-10, 0)
		s.downloadBankFile(1).require(http.StatusOK, "Bakery").requireAbsent("Grocer")
		s.requirePage("finance", "/settlements/1", "Rejected an approver's key was revoked")
		s.submitForm("finance", "/settlements", buildSettlement("100105,20,INV-2,Grocer,00222\n", "1", "20")...)
	})
}

func (s *site) settleShop(rows, total string) {
	s.t.Helper()
	form := buildSettlement(rows, "1", total)
	s.submitForm("finance", "/settlements", form...)
	s.approveRequest(form[4:]...)
}

func TestEachDownloadThatSucceededIsRecorded(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.settleShop("100008,10,INV-1,Bakery,00111\n", "10")
		s.inboxes[0].APIAddresses = []string{"absent:1"}
		s.downloadBankFile(1).require(http.StatusUnprocessableEntity, "No file for the bank")
		s.requirePage("finance", "/settlements", "Not downloaded")
		s.inboxes[0].APIAddresses = []string{"honest:1"}
		download := func(index int, shownCount string) response {
			return s.callInbox(index, http.MethodPost, "/requests/1/bank", "downloads", shownCount)
		}
		for range 2 { // A double click.
			download(1, "0").require(http.StatusOK)
		}
		download(0, "0").require(http.StatusUnprocessableEntity, "approver-2 has downloaded this file meanwhile")
		download(0, s.callInbox(0, http.MethodGet, "/").find(`name="downloads" value="(\d+)"`)).require(http.StatusOK)
		s.requirePage("finance", "/settlements/1", "approver-1 downloaded", "approver-2 downloaded")
	})
}

func TestBankFilesHaveTheirOwnNamesAndStayListed(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		upload := func(number int) {
			s.submitForm("finance", "/settlements", buildSettlement(fmt.Sprint("100008,1,INV-", number, ",Bakery,00111\n"), "1", "1")...)
		}
		for number := 1; number <= 2; number++ { // No block lies between the reviews.
			upload(number)
		}
		for index := range s.inboxes {
			for _, path := range []string{"/requests/1", "/requests/2"} {
				s.signReview(index, s.callInbox(index, http.MethodPost, path, "rows", "1", "total", "1 XTS"))
			}
		}
		s.waitForJobs()
		for number := 3; number <= 2+maxListedRows; number++ {
			upload(number)
			s.submitForm("finance", fmt.Sprint("/requests/", number, "/withdraw"))
		}
		s.requirePage("finance", "/settlements", "Not downloaded")
		s.requireBankFilesMatch()
		s.requirePaid(-2)
		if name := s.downloadBankFile(1).Header().Get("Content-Disposition"); name == s.downloadBankFile(2).Header().Get("Content-Disposition") {
			t.Errorf("both files have %s", name)
		}
	})
}

func TestReviewPointsOutAccountsThatMayNotBeShops(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.importHouseholds(2)
		s.submitForm("registrar", "/households/1/freeze")
		form := buildSettlement("100008,1,A,Bakery,00111\n100105,1,B,Grocer,00222\n100202,1,C,Market,00333\n", "3", "3")
		s.submitForm("finance", "/settlements", form...)
		s.reviewRequest(0, form[4:]...).require(http.StatusOK, "100008: the account is frozen", "enrolled as household H-1", "100202: this is the office's own")
	})
}

// Release 0.5.0 would build the file without the call that records its download.
func TestInboxOfAnotherReleaseGetsNoBankFile(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.settleShop("100008,10,INV-1,Bakery,00111\n", "10")
		request := buildRequest(t, http.MethodPost, "/approvals/1/bank")
		approver.SignCall(s.network.Genesis.ID(), apitest.DeriveKey("approver-1"), request)
		request.Header.Del(approver.VersionHeader)
		s.serveRequest(s.server, request).require(http.StatusForbidden, "different releases")
	})
}
