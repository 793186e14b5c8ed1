package web

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/wallet/qr"
)

func (s *site) requireGrant(path string, expectedAccount uint32) {
	s.t.Helper()
	grant, err := enrolment.DecodeGrant(s.requirePage("registrar", path).find(`(GRANT1:\w+)`))
	if requireNoError(s.t, err); grant.Account != expectedAccount {
		s.t.Fatalf("the grant is for account %d, expected %d", grant.Account, expectedAccount)
	}
}

func TestHouseholdGetsOneAccountAndPhoneOneHousehold(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		picture, err := qr.Encode(s.buildPhoneCode("amal"))
		requireNoError(t, err)
		for range 2 {
			s.submitForm("registrar", "/households/new", "reference", "A-17", "name", "Amal", "file", string(picture))
			s.requireGrant("/households/1", 2) // The office has account 1.
		}
		s.requireRefusal("another name", "registrar", "/households/new", "reference", "a-17", "name", "Omar", "code", s.buildPhoneCode("omar"))
		s.requireRefusal("needs a reference", "registrar", "/households/new", "name", "Omar", "code", s.buildPhoneCode("omar"))

		s.submitForm("registrar", "/households/1/renew", "code", s.buildPhoneCode("other phone"))
		s.requirePage("registrar", "/households/1", "request was refused").requireAbsent("GRANT1:")
		s.submitForm("registrar", "/households/1/renew", "code", s.buildPhoneCode(0))
		s.requirePage("registrar", "/households/1", "not this household's").requireAbsent("GRANT1:")
		s.submitForm("registrar", "/households/new", "reference", "A-18", "name", "Omar", "code", s.buildPhoneCode("amal"))
		s.requirePage("registrar", "/households/2", "not this household's", "none yet").requireAbsent("GRANT1:")
		s.submitForm("registrar", "/households/2/renew", "code", s.buildPhoneCode("omar"))
		s.requireGrant("/households/2", 3)
	})
}

func TestImportIsWholeOrRefusedAndCanBeRepeated(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		file := fmt.Sprintf("Name;Household;Code;Account\nAmal;A-17;%s;\n\nOmar;A-18;;100008\n", s.buildPhoneCode("amal"))
		for expected, row := range map[string]string{
			"row 5: row 2 has the same household": "Amal;a-17;" + s.buildPhoneCode("second") + ";",
			"row 5: row 2 has the same phone":     "Noor;A-19;" + s.buildPhoneCode("amal") + ";",
			"belongs to another household":        "Noor;A-19;;100008",
			"neither a code nor an account":       "Noor;A-19;;",
			"not UTF-8":                           "No\xebl;A-19;;100105",
			"row 5:":                              "Noor;A-19;REQUEST1:AAAA;",
		} {
			s.requireRefusal(expected, "registrar", "/imports", "file", file+row)
		}
		s.requireRefusal("needs a first row", "registrar", "/imports", "file", "a,b\n1,2\n")
		s.requirePage("registrar", "/households", "with an account: 0.")

		s.sendRequest("registrar", http.MethodPost, "/imports", "file", file).require(http.StatusSeeOther)
		synctest.Wait()
		s.stopRunner()
		s.startConsole()
		s.waitForJobs()
		s.submitForm("registrar", "/imports", "file", file)
		s.requirePage("registrar", "/imports/2", "Households 2 Phones granted 1 Refused 0")
		s.requirePage("registrar", "/imports/2/grants?format=csv", "A-17,100202,GRANT1:").requireAbsent("Amal")
		s.requirePage("registrar", "/households", "with an account: 2.")
		if _, exists := s.network.State.GetAccount(3); exists {
			t.Error("one phone has opened two accounts")
		}
	})
}

func TestComplaintAndLostPhone(t *testing.T) {
	runSite(t, 2, func(t *testing.T, s *site) {
		s.importHouseholds(2)
		s.approveFirstPayout(10, 437)
		s.submitForm("registrar", "/households/2/replace", "code", s.buildPhoneCode("new phone"))
		s.submitForm("finance", "/payouts/1/run")
		s.requirePage("registrar", "/households/2", "Frozen by the registrar", "w1 Not paid yet recipient's account is frozen").requireAbsent("437.00").requireAbsent("GRANT1:")
		s.addUser("supervisor", "registrar", "amounts")
		s.requirePage("supervisor", "/households/2", "w1 437.00 XTS Not paid yet")
		s.sendRequest("finance", http.MethodPost, fmt.Sprintf("/requests/%d/withdraw", s.getWaitingID())).require(http.StatusForbidden)

		s.approveRequest()
		s.requireGrant("/households/2", 1)
		s.submitForm("registrar", "/households/2/unfreeze")
		s.submitForm("finance", "/payouts/1/run")
		s.requirePaid(10, 437)
		s.requirePage("registrar", "/households/2", "Not frozen", "w1 Paid")
		if info, err := s.network.Connect("registrar").GetAccount(t.Context(), 1); err != nil || info.Key != apitest.DerivePublicKey("new phone") {
			t.Errorf("the account has the key %v; error %v", info.Key, err)
		}
	})
}

func TestCheckShowsWhatHappenedOutsideTheConsole(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.importHouseholds(1)
		s.approveFirstPayout(10)
		_, err := s.connectOffice("approver-1").SetFrozen(t.Context(), 0, true)
		requireNoError(t, err)
		s.submitForm("registrar", "/households/1/check")
		s.requirePage("registrar", "/households/1", "Frozen by the approver", "recipient's account is frozen")
		s.submitForm("registrar", "/households/1/unfreeze")
		s.requirePage("registrar", "/households/1", "Unfreezing the account did not complete", "Frozen by the approver")
	})
}

func TestInterruptedFreezeAndUnfreezeResume(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		for _, step := range [][2]string{{"freeze", "Frozen by the registrar"}, {"unfreeze", "Not frozen"}} {
			s.stopRunner()
			s.sendRequest("registrar", http.MethodPost, "/households/1/"+step[0]).require(http.StatusSeeOther)
			s.startConsole()
			s.waitForJobs()
			s.requirePage("registrar", "/households/1", step[1]).requireAbsent("did not complete")
		}
	})
}

// setFrozenByCommand freezes or unfreezes account 0 without the console.
func (s *site) setFrozenByCommand(isFrozen bool) {
	s.t.Helper()
	result, err := s.connectOffice("registrar").SetFrozen(s.t.Context(), 0, isFrozen)
	requireNoError(s.t, errors.Join(append(result.Rejections, err)...))
}

func TestUnfreezeLiftsOnlyTheFreezeThatItsPageShowed(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		s.submitForm("registrar", "/households/1/freeze")
		findHeight := func() string { return s.requirePage("registrar", "/households/1").find(`name="height" value="(\d+)"`) }
		s.stopRunner()
		s.sendRequest("registrar", http.MethodPost, "/households/1/check").require(http.StatusSeeOther)
		s.sendRequest("registrar", http.MethodPost, "/households/1/unfreeze", "height", findHeight()).require(http.StatusSeeOther)
		s.setFrozenByCommand(true)
		s.startConsole()
		s.waitForJobs()
		s.requirePage("registrar", "/households/1", "Frozen by the registrar", "has a later freeze")

		shownHeight := findHeight()
		s.setFrozenByCommand(true)
		s.submitForm("registrar", "/households/1/check") // A colleague's check does not update the open page.
		s.submitForm("registrar", "/households/1/unfreeze", "height", shownHeight)
		s.submitForm("registrar", s.requirePage("registrar", "/households/1", "Frozen by the registrar").find(`action="(/jobs/\d+/retry)"`))
		s.requirePage("registrar", "/households/1", "Frozen by the registrar")
		s.submitForm("registrar", "/households/1/unfreeze", "height", findHeight())
		s.requirePage("registrar", "/households/1", "Not frozen")
	})
}

func TestResumedFreezeDoesNotUndoALaterUnfreeze(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		s.sendRequest("registrar", http.MethodPost, "/households/1/freeze").require(http.StatusSeeOther)
		synctest.Wait()
		s.stopRunner()
		s.network.AdvanceBlocks(1)
		s.setFrozenByCommand(false)
		s.startConsole()
		s.waitForJobs()
		s.requirePage("registrar", "/households/1", "Not frozen")
	})
}

func TestFreezeDoesNotWaitForACheck(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.importHouseholds(1)
		for _, action := range []string{"check", "check", "freeze"} {
			s.sendRequest("registrar", http.MethodPost, "/households/1/"+action).require(http.StatusSeeOther)
		}
		s.network.AdvanceBlocks(1)
		if account, _ := s.network.State.GetAccount(0); !account.Frozen {
			t.Error("the account is not frozen after one block")
		}
	})
}

func TestRequestOfAnEarlierPeriodGetsNoGrant(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.importHouseholds(1)
		s.submitForm("registrar", "/households/1/replace", "code", s.buildPhoneCode("new phone"))
		issuer, err := token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().AddDate(2, 0, 0))
		requireNoError(t, err)
		s.server.runner.Period.Issuer = issuer
		s.approveRequest()
		s.requirePage("registrar", "/households/1", "the token period has changed").requireAbsent("GRANT1")
	})
}

func TestEachLookupIsLogged(t *testing.T) {
	runSite(t, 3, func(_ *testing.T, s *site) {
		s.importHouseholds(3)
		for _, text := range []string{"family 1", "h-1", "100105"} {
			s.sendRequest("registrar", http.MethodPost, "/households", "text", text).require(http.StatusOK, "Family 1").requireAbsent("Family 2")
			s.requirePage("auditor", "/log", fmt.Sprintf("registrar searched for %q, and found [household H-1]", text))
		}
		s.requirePage("registrar", "/households/3", "Family 2")
		s.requirePage("auditor", "/log?text=H-2", "registrar opened household H-2").requireAbsent("H-1")
		s.requireRefusal("another household has", "registrar", "/households/3", "reference", "h-1", "name", "Omar")
		s.submitForm("registrar", "/households/3", "reference", "H-7", "name", "Omar")
		s.sendRequest("registrar", http.MethodPost, "/households", "text", "omar").require(http.StatusOK, "Omar H-7 100202")
		s.requirePage("auditor", "/log", `changed household H-2, "Family 2", to household H-7, "Omar"`)
		s.sendRequest("registrar", http.MethodGet, "/households/4").require(http.StatusNotFound)
	})
}

func TestSearchIgnoresAccentsAndHamzas(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.submitForm("registrar", "/imports", "file", "household,name,account\nH-1,Ana Pérez,100008\nH-2,أحمد,100105\n")
		for text, expected := range map[string]string{"perez": "H-1", "PÉREZ": "H-1", "احمد": "H-2"} {
			s.sendRequest("registrar", http.MethodPost, "/households", "text", text).require(http.StatusOK, expected)
		}
	})
}

func TestKnownIssueFreezeWaitsForTheWriterOfTheRecords(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.importHouseholds(1)
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { // It stands for a large import.
			_ = s.store.Update(t.Context(), func(*records.Tx) error { s.network.AdvanceBlocks(3); return nil })
		})
		synctest.Wait()
		group.Go(func() { s.sendRequest("registrar", http.MethodPost, "/households/1/freeze") })
		s.network.AdvanceBlocks(2)
		var violation error
		if account, _ := s.network.State.GetAccount(0); !account.Frozen {
			violation = errors.New("the account is not frozen after two blocks")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestPageAfterAnUnfreezeGivesNoFreezeAsAReason(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		s.approveFirstPayout(10)
		s.submitForm("registrar", "/households/1/freeze")
		s.requirePage("registrar", "/households/1", "account is frozen")
		s.sendRequest("registrar", http.MethodPost, "/households/1/unfreeze").require(http.StatusSeeOther)
		s.network.AdvanceBlocks(1)
		s.network.SetHalted(true) // The payout's refresh needs a further block.
		s.network.AdvanceBlocks(1)
		s.requirePage("registrar", "/households/1", "Not frozen").requireAbsent("account is frozen")
	})
}
