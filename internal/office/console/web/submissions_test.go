package web

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

const formIDPattern = `name="form_id" value="(\w+)"`

func TestDoubleClickShowsTheResultOfTheFirst(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		payout, _ := buildPayout("w1", 10)
		for _, form := range []struct {
			pagePath, path string
			fields         []string
		}{
			{"/funds", "/funds/issue", []string{"amount", "5"}},
			{"/payouts/new", "/payouts/new", payout},
			{"/payouts/1", "/payouts/1/submit", []string{"request", "2"}},
			{"/settlements", "/settlements", buildSettlement("100008,10,INV-1,Bakery,00111\n", "1", "10")},
		} {
			send := func(id string) response {
				return s.sendRequest("finance", http.MethodPost, form.path, append(form.fields, "form_id", id)...)
			}
			id := s.requirePage("finance", form.pagePath).find(formIDPattern)
			first, second := send(id).require(http.StatusSeeOther), send(id).require(http.StatusSeeOther)
			if location := second.Header().Get("Location"); location != first.Header().Get("Location") {
				t.Errorf("%s: the second click leads to %q, expected the page of the first", form.path, location)
			}
			send("ANOTHER").require(http.StatusUnprocessableEntity)
		}
	})
}

func TestDoubleClickShowsAnAdministratorsOwnPasswordLink(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		form := url.Values{"name": {"administrator"}, "form_id": {s.requirePage("administrator", "/users").find(formIDPattern)}}
		send := func(session string) response {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/users/invite", strings.NewReader(form.Encode()))
			request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
			request.AddCookie(&http.Cookie{Name: sessionCookie, Value: session})
			return s.serveRequest(s.server, request)
		}
		token := send(s.sessions["administrator"]).find(`token=(\w+)`)
		send(s.sessions["administrator"]).require(http.StatusOK, token)
		send("another").require(http.StatusSeeOther)
		s.network.AdvanceBlocks(int(submissionLifetime / s.network.Genesis.Parameters.BlockInterval))
		send(s.sessions["administrator"]).require(http.StatusSeeOther)
	})
}

func TestFormOfARestoredPageExecutesAfterAnotherForm(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		for _, name := range []string{"Amal", "Omar", "Amal"} {
			s.submitForm("registrar", "/households/1", "reference", "H-0", "name", name, "form_id", "RESTORED")
			s.requirePage("registrar", "/households/1", name)
		}
		s.submitForm("registrar", "/households/1/freeze", "form_id", "RESTORED")
		s.setFrozenByCommand(false)
		s.submitForm("registrar", "/households/1/freeze", "form_id", "RESTORED")
		if account, _ := s.network.State.GetAccount(0); !account.Frozen {
			t.Error("the second freeze has not executed")
		}
	})
}
