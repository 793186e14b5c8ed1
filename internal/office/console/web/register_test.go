package web

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// buildWorkbook returns a workbook whose worksheets Sheet1, Sheet2 and so on have the given rows, after edit.
func buildWorkbook(t *testing.T, edit func(*excelize.File) error, worksheets ...[][]any) string {
	file := excelize.NewFile()
	for index, rows := range worksheets {
		name := fmt.Sprint("Sheet", index+1)
		_, err := file.NewSheet(name)
		for rowIndex, row := range rows {
			err = errors.Join(err, file.SetSheetRow(name, fmt.Sprint("A", rowIndex+1), &row))
		}
		requireNoError(t, err)
	}
	requireNoError(t, edit(file))
	contents, err := file.WriteToBuffer()
	requireNoError(t, err)
	return contents.String()
}

// setStyle returns an edit that gives style to the cells of Sheet1 from first to last.
func setStyle(first, last string, style *excelize.Style) func(*excelize.File) error {
	return func(file *excelize.File) error {
		id, err := file.NewStyle(style)
		return errors.Join(err, file.SetCellStyle("Sheet1", first, last, id))
	}
}

func TestRegisterIsReadAsItsAuthorSeesIt(t *testing.T) {
	runSite(t, 2, func(t *testing.T, s *site) {
		header := []any{"household", "name", "account"}
		outdated, current := [][]any{header, {"H-0", "Amal", "100105"}}, [][]any{{"Register of the north"}, header, {"H-0", "Amal", "100008"}}
		keep := func(*excelize.File) error { return nil }
		for expected, file := range map[string]string{
			"both have households": buildWorkbook(t, keep, outdated, current),
			"struck through":       buildWorkbook(t, setStyle("B2", "B2", &excelize.Style{Font: &excelize.Font{Strike: true}}), outdated),
			"row is hidden":        buildWorkbook(t, func(file *excelize.File) error { return file.SetRowVisible("Sheet1", 2, false) }, outdated),
			"account is hidden":    buildWorkbook(t, func(file *excelize.File) error { return file.SetColVisible("Sheet1", "C", false) }, outdated),
			"merged cell":          buildWorkbook(t, func(file *excelize.File) error { return file.MergeCell("Sheet1", "B2", "C2") }, outdated),
			"has a comment": buildWorkbook(t, func(file *excelize.File) error {
				return file.AddComment("Sheet1", excelize.Comment{Cell: "A2", Text: "moved away"})
			}, outdated),
			"conditional format": buildWorkbook(t, func(file *excelize.File) error {
				id, err := file.NewConditionalStyle(&excelize.Style{Font: &excelize.Font{Strike: true}})
				return errors.Join(err, file.SetConditionalFormat("Sheet1", "A2:C9", []excelize.ConditionalFormatOptions{{Type: "formula", Criteria: "$D2=1", Format: &id}}))
			}, outdated),
			"ditto marks":      "household,name,village,account\nH-0,Amal,\",100008\nH-1,Omar,\",100105\n",
			"above the header": "H-1,Omar,100105\nhousehold,name,account\nH-0,Amal,100008\n",
			"two columns":      "household,name,account,Account\nH-0,Amal,100105,100008\n",
		} {
			s.requireRefusal(expected, "registrar", "/imports", "file", file)
		}
		s.submitForm("registrar", "/imports", "file", buildWorkbook(t, func(file *excelize.File) error {
			file.SetActiveSheet(1)
			return file.SetSheetVisible("Sheet1", false)
		}, outdated, current))
		s.requirePage("registrar", "/households/1", "Account 100008")
		s.submitForm("registrar", "/imports", "file", "household,name,account,address\nH-1,Omar,100105,\"Block 4, Street 2,\nCamp A, North\"\n")
	})
}

func TestImportLinksOnlyAccountsThatTheLedgerHasOpened(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		const file = "household,name,account\nH-0,Amal,100008\nH-1,Omar,100202\n" // The office has 100105.
		s.requireRefusal("row 3: account 100202 does not exist", "registrar", "/imports", "file", file)
		s.sendRequest("registrar", http.MethodGet, "/households/1").require(http.StatusNotFound)

		s.update(func(tx *records.Tx) error { // Release 0.5.0 accepted the file.
			_, err := tx.SaveHouseholds([]*records.Household{{Reference: "H-0", Name: "Amal", Account: new(uint32(0))}, {Reference: "H-1", Name: "Omar", Account: new(uint32(2))}})
			return err
		})
		s.submitForm("finance", "/funds/check")
		s.requirePage("registrar", "/households/1", "Account 100008")
		s.requirePage("registrar", "/households/2", "Account none yet")
		s.submitForm("registrar", "/households/new", "reference", "H-2", "name", "Sara", "code", s.buildPhoneCode("phone"))
		s.requirePage("registrar", "/households/3", "Account 100202")
	})
}

func TestWrongLinkCanBeUndoneAndIsNotPaid(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		s.issueFunds("100")
		client, submission := s.startAPIClient(), object{"row_count": 1, "total": "10", "currency": "XTS"}
		submitRow := func() {
			client.callOperation("setRows", buildRows("H-0", "10"), "name", "w1").require(http.StatusOK)
			client.callOperation("submitPayout", submission, "name", "w1").require(http.StatusOK, "checking")
			s.waitForJobs()
		}
		client.callOperation("createPayout", nil, "name", "w1")
		submitRow()
		s.requireRefusal("has the account 100008", "registrar", "/households/1/unlink", "account", "100105")
		s.submitForm("registrar", "/households/1/unlink", "account", "100008")
		s.callInbox(0, http.MethodGet, "/").require(http.StatusOK, "Nothing waits")
		s.submitForm("registrar", "/imports", "file", "household,name,account\nH-0,Family 0,100105\n")
		submitRow()
		s.approveRequest("rows", "1", "total", "10 XTS")
		s.submitForm("finance", "/payouts/1/run")
		s.requirePaid(0, 10)
	})
}

func TestReviewReadsAReferenceAsItsCellShowsIt(t *testing.T) {
	runSite(t, 3, func(t *testing.T, s *site) {
		s.importHouseholds(3)
		rows := [][]any{{"account", "amount", "reference"}, {"100008", 10, 1}, {"100105", 10, 0}, {"100202", 10, 9}}
		file := buildWorkbook(t, setStyle("C2", "C4", &excelize.Style{CustomNumFmt: new(`"H-"0`)}), rows)
		s.submitForm("finance", "/payouts/new", "name", "w1", "file", file, "rows", "3", "total", "30 XTS")
		s.requirePage("finance", "/payouts/1", "belongs to household H-0, but the row names household H-1", "the references of 1 rows are those of no household")
	})
}

func TestFormattedReferenceIsSettledOnce(t *testing.T) {
	runSite(t, 2, func(t *testing.T, s *site) {
		buildForm := func(account string) []string {
			rows := [][]any{{"account", "amount", "reference", "name", "bank account"}, {account, 10, 123, "Bakery", "00111"}}
			file := buildWorkbook(t, setStyle("C2", "C2", &excelize.Style{CustomNumFmt: new(`"INV-"00000`)}), rows)
			return []string{"name", "shops", "file", file, "rows", "1", "total", "10 XTS"}
		}
		s.submitForm("finance", "/settlements", buildForm("100008")...)
		s.approveRequest("rows", "1", "total", "10 XTS")
		s.requirePage("finance", "/settlements/1", "INV-00123")
		s.requireRefusal("already", "finance", "/settlements", buildSettlement("100008,11,INV-00123,Bakery,00111\n", "1", "11")...)

		s.settleShop("100105,10.00,123,Bakery,00111\n", "10") // That is how release 0.5.0 read the workbook.
		s.requireRefusal("already", "finance", "/settlements", buildForm("100105")...)
	})
}

func TestUnlinkWithdrawsAnUploadedPayoutOfTheAccount(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.importHouseholds(2)
		for name, amounts := range map[string][]int{"both": {10, 20}, "other": {0, 30}} {
			form, _ := buildPayout(name, amounts...)
			s.submitForm("finance", "/payouts/new", form...)
		}
		s.submitForm("registrar", "/households/1/unlink", "account", "100008")
		s.update(func(tx *records.Tx) error {
			payouts, err := tx.ListPayouts()
			for _, record := range payouts {
				if (record.RequestState == records.RequestWithdrawn) != (record.Name == "both") {
					s.t.Errorf("the request of the payout %q is %s", record.Name, record.RequestState)
				}
			}
			return err
		})
	})
}

func TestAccountBesideACodeIsLinkedOnlyIfThePhoneHoldsIt(t *testing.T) {
	runSite(t, 3, func(_ *testing.T, s *site) {
		s.submitForm("registrar", "/imports", "file", fmt.Sprintf("household,name,account,code\nH-0,Amal,100008,%s\nH-1,Omar,100105,%s\nH-2,Sara,100105,%s\n",
			s.buildPhoneCode("new phone"), s.buildPhoneCode(1), s.buildPhoneCode(2)))
		s.requirePage("registrar", "/imports/1", "Refused 2")
		for index, expected := range []string{"none yet", "100105", "none yet"} {
			s.requirePage("registrar", fmt.Sprint("/households/", index+1), "Account "+expected)
		}
	})
}

func TestSettlementWithAHiddenColumnIsRefused(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		rows := [][]any{{"account", "amount", "reference", "name", "bank account", "new bank account"}, {"100008", 10, "INV-1", "Bakery", "OLD 1", "NEW 1"}}
		file := buildWorkbook(t, func(file *excelize.File) error { return file.SetColVisible("Sheet1", "E", false) }, rows)
		s.requireRefusal(`hidden column E "bank account"`, "finance", "/settlements", "name", "shops", "file", file, "rows", "1", "total", "10 XTS")
	})
}

func TestCorrectedReferenceDropsTheRowThatNamedIt(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		client := s.startAPIClient()
		client.callOperation("createPayout", nil, "name", "w1")
		client.callOperation("setRows", buildRows("H-0", "10"), "name", "w1").require(http.StatusOK)
		s.submitForm("registrar", "/households/1", "reference", "h-0", "name", "Amal")
		client.callOperation("listRows", nil, "name", "w1").require(http.StatusOK, "100008")
		s.submitForm("registrar", "/households/1", "reference", "H-8", "name", "Amal")
		client.callOperation("submitPayout", object{"row_count": 1, "total": "10", "currency": "XTS"}, "name", "w1").require(http.StatusUnprocessableEntity)
	})
}

func TestStoredLinkThatAnotherPhoneContestsWaitsForARegistrar(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		s.update(func(tx *records.Tx) error { // Release 0.5.0 stored no period.
			household, key := &records.Household{Reference: "K-7", Name: "Gita"}, apitest.DerivePublicKey(0)
			_, err := tx.SaveHouseholds([]*records.Household{household})
			grants := []records.Grant{{Household: *household, AccountKey: key[:], Blinded: []byte{1}}}
			err = errors.Join(err, tx.RequestGrants(0, grants))
			grants[0].Account, grants[0].Code = new(uint32(0)), "grant"
			return errors.Join(err, tx.AnswerGrants(grants))
		})
		s.submitForm("finance", "/funds/check")
		client := s.startAPIClient()
		client.callOperation("createPayout", nil, "name", "w1")
		client.callOperation("setRows", buildRows("H-0", "10"), "name", "w1").require(http.StatusUnprocessableEntity, "K-7")
		s.requirePage("registrar", "/households/1", "presented for household K-7", "Account 100008")
		s.submitForm("registrar", "/households/1/confirm")
		s.submitForm("finance", "/funds/check")
		client.callOperation("setRows", buildRows("H-0", "10"), "name", "w1").require(http.StatusOK)
	})
}
