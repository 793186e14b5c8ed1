package web

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

const staffPassword = "a long password"

func (s *site) setPassword(name string) {
	s.update(func(tx *records.Tx) error {
		user, err := tx.GetUser(name)
		if err = errors.Join(err, tx.SetPassword(user.ID, staffPassword)); err == nil {
			s.sessions[name], err = tx.CreateToken(records.PurposeSession, user.ID)
		}
		return err
	})
}

func (s *site) requireNoSignIn(name string) {
	s.t.Helper()
	if _, err := s.store.SignIn(s.t.Context(), name, staffPassword); !errors.Is(err, records.ErrSignInRefused) {
		s.t.Fatalf("the sign-in of %s gave the error %v, expected a refusal", name, err)
	}
}

func TestRoleThatIsGivenBackRevivesNoCredential(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.setPassword("finance")
		client := s.startAPIClient()
		for _, name := range []string{"finance", "api"} {
			s.submitForm("administrator", "/users", "name", name, "is_edit", "1")
			s.submitForm("administrator", "/users", "name", name, "is_edit", "1", "role", name)
		}
		s.sendRequest("finance", http.MethodGet, "/payouts").require(http.StatusSeeOther)
		s.requireNoSignIn("finance")
		client.callOperation("createPayout", nil, "name", "w1").require(http.StatusForbidden)
	})
}

func TestTakingAllRolesLocksOutAnApprover(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		form := []string{"name", "approver-2", "is_edit", "1", "key", apitest.DerivePublicKey("approver-2").String()}
		s.submitForm("administrator", "/users", append(form, "role", "finance")...)
		s.callInbox(1, http.MethodGet, "/").require(http.StatusOK, "Nothing waits")
		s.submitForm("administrator", "/users", form...)
		s.callInbox(1, http.MethodGet, "/").require(http.StatusUnprocessableEntity, "no user has the approver's key")
	})
}

func TestKeyThatTheLedgerHasRevokedCannotUseTheInbox(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.submitForm("finance", "/funds/issue", "amount", "50")
		s.executeAction(office.NewRolesAction(ledger.RoleApprover, []chain.Key{apitest.DerivePublicKey("approver-2")}, []chain.Key{apitest.DerivePublicKey("successor")}))
		s.callInbox(1, http.MethodGet, "/").require(http.StatusUnprocessableEntity, "is not an approver's on the ledger")
		s.callInbox(1, http.MethodPost, "/requests/1/decline", "reason", "none").require(http.StatusUnprocessableEntity)
		s.callInbox(0, http.MethodGet, "/").require(http.StatusOK, "Issue")
	})
}

func TestRestoreRevivesNoCredential(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.setPassword("administrator")
		backup, directory := s.writeBackup(), filepath.Join(t.TempDir(), "restored")
		s.stopRunner()
		requireNoError(t, errors.Join(s.store.Close(), records.Restore(t.Context(), backup, directory, passphrase)))
		s.openRecords(directory)
		s.startConsole()
		s.requireNoSignIn("administrator")
		s.callInbox(0, http.MethodGet, "/").require(http.StatusUnprocessableEntity, "restored from a backup")
		s.requirePage("administrator", "/users", "Refused since the restore")
		s.submitForm("administrator", "/users", "name", "approver-1", "is_edit", "1", "key", apitest.DerivePublicKey("approver-1").String())
		s.callInbox(0, http.MethodGet, "/").require(http.StatusOK, "Nothing waits")
	})
}
