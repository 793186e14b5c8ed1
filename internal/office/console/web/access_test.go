package web

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// listAllowedRoles restates who may use pattern, independently of listRoutes.
func listAllowedRoles(pattern string) string {
	method, path, _ := strings.Cut(pattern, " ")
	section, _, _ := strings.Cut(path[1:], "/")
	isRead := method == http.MethodGet && !strings.HasSuffix(path, "/new") && !strings.HasSuffix(path, "/correct") || strings.HasSuffix(path, "/check")
	switch {
	case section == "users":
		return "administrator"
	case section == "log":
		return "auditor"
	case section == "households" || section == "imports" || section == "frame":
		return "registrar"
	case section == "{$}" || section == "sign-out":
		return strings.Join(records.RoleNames, " ")
	case isRead:
		return "finance auditor"
	}
	return "finance"
}

func TestEveryRouteNeedsItsRole(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.submitForm("finance", "/funds/issue", "amount", "1") // Job 1 and request 1 are then finance's.
		for _, route := range listRoutes() {
			method, path, _ := strings.Cut(strings.NewReplacer("{id}", "1", "{$}", "").Replace(route.pattern), " ")
			if path == "/sign-in" || path == "/join" {
				continue
			}
			if location := s.sendRequest("nobody", method, path).Header().Get("Location"); location != "/sign-in" {
				t.Errorf("%s without a session leads to %q", route.pattern, location)
			}
			for _, role := range records.RoleNames {
				isAllowed := slices.Contains(strings.Fields(listAllowedRoles(route.pattern)), role)
				if status := s.sendRequest(role, method, path).Code; (status != http.StatusForbidden) != isAllowed || status >= 500 {
					t.Errorf("%s gives the %s status %d", route.pattern, role, status)
				}
				if path == "/sign-out" {
					s.sendRequest(role, http.MethodGet, "/users").require(http.StatusSeeOther)
					s.addUser(role, role)
				}
			}
		}
	})
}

func TestPostFromAnotherSiteIsRefused(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		for name, value := range map[string]string{"Sec-Fetch-Site": "same-site", "Origin": "https://other.test"} {
			request := buildRequest(t, http.MethodPost, "/funds/issue", "amount", "1")
			request.AddCookie(&http.Cookie{Name: sessionCookie, Value: s.sessions["finance"]})
			request.Header.Set(name, value)
			s.serveRequest(s.server, request).require(http.StatusForbidden)
		}
		s.requirePage("finance", "/funds").requireAbsent("Issue 1.00")
	})
}

func TestInvitationPasswordAndSession(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.submitForm("administrator", "/users", "name", "Noor", "role", "finance")
		s.requireRefusal("exists", "administrator", "/users", "name", "noor")
		s.requireRefusal("only another administrator", "administrator", "/users", "name", "administrator", "is_edit", "1")
		token := s.sendRequest("administrator", http.MethodPost, "/users/invite", "name", "Noor").find(`token=(\w+)`)
		s.sessions["Noor"] = token
		s.sendRequest("Noor", http.MethodGet, "/payouts").require(http.StatusSeeOther)
		s.requireRefusal("is wrong", "", "/sign-in", "name", "Noor", "password", "")
		s.requireRefusal("at least 8", "", "/join", "token", token, "password", "short")
		s.submitForm("", "/join", "token", token, "password", "first password")
		s.requireRefusal("has been used", "", "/join", "token", token, "password", "other password")

		for range 5 {
			s.requireRefusal("is wrong", "", "/sign-in", "name", "Noor", "password", "wrong password")
		}
		s.requireRefusal("wait a minute", "", "/sign-in", "name", "Noor", "password", "first password")
		time.Sleep(time.Minute)
		signIn := func() {
			cookie, err := http.ParseSetCookie(s.sendRequest("", http.MethodPost, "https://console.test/sign-in", "name", "noor", "password", "first password").Header().Get("Set-Cookie"))
			if requireNoError(t, err); !cookie.Secure || !cookie.HttpOnly || cookie.SameSite != http.SameSiteStrictMode {
				t.Errorf("the cookie is %v", cookie)
			}
			s.sessions["Noor"] = cookie.Value
			s.requirePage("Noor", "/payouts")
		}
		signIn()
		s.requirePage("auditor", "/log", "Noor gave a wrong password", "Noor signed in", "reset the password of Noor")
		s.submitForm("administrator", "/users", "name", "Noor", "is_edit", "1")
		s.sendRequest("Noor", http.MethodGet, "/payouts").require(http.StatusSeeOther)

		s.network.SetHalted(true)
		time.Sleep(10 * time.Hour)
		s.sendRequest("finance", http.MethodGet, "/payouts").require(http.StatusSeeOther)
	})
}

func TestApproversCallsNeedAnApproversSignature(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.submitForm("finance", "/funds/issue", "amount", "1")
		buildCall := func(keyName, path string) *http.Request {
			request := buildRequest(t, http.MethodGet, path)
			approver.SignCall(s.network.Genesis.ID(), apitest.DeriveKey(keyName), request)
			return request
		}
		s.serveRequest(s.server, buildCall("approver-1", "/approvals")).require(http.StatusOK, "Issue 1.00")
		s.serveRequest(s.server, buildCall("payer", "/approvals")).require(http.StatusForbidden, "no user has")
		redirected, old := buildCall("approver-1", "/approvals"), buildCall("approver-1", "/approvals")
		redirected.URL.Path = "/approvals/1"
		s.serveRequest(s.server, redirected).require(http.StatusForbidden, "not signed")
		time.Sleep(6 * time.Minute)
		s.serveRequest(s.server, old).require(http.StatusForbidden, "clocks")
		for _, path := range []string{"/approvals/1", "/approvals/1/decline"} {
			s.sendRequest("administrator", http.MethodPost, path).require(http.StatusForbidden)
		}
		s.serveRequest(s.inboxes[0], buildRequest(t, http.MethodGet, s.inboxes[1].Root+"/")).require(http.StatusForbidden)
	})
}

func TestNamesStayTextAndReachNoValidator(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		const name, reference = `<script>alert("Amal")</script>`, "=REFERENCE()"
		var traffic bytes.Buffer
		s.recordTraffic(&traffic)
		s.submitForm("registrar", "/households/new", "reference", reference, "name", name, "code", s.buildPhoneCode(0))
		s.requirePage("registrar", "/households/1", name, "100008").requireAbsent("<script>alert")
		s.sendRequest("registrar", http.MethodPost, "/households", "text", "AMAL").require(http.StatusOK, name).requireAbsent("<script>alert")
		s.issueFunds("10")
		statement := []string{"rows", "1", "total", "10 XTS"}
		s.submitForm("finance", "/payouts/new", append(statement, "name", "<i>w1", "file", fmt.Sprintf("account,amount,reference\n100008,10,%s\n", reference))...)
		s.sendDraft("/payouts/1")
		s.callInbox(0, http.MethodGet, "/").require(http.StatusOK, "<i>w1").requireAbsent("<i>")
		s.approveRequest(statement...)
		s.submitForm("finance", "/payouts/1/run")
		s.requirePaid(10)
		s.requirePage("finance", "/payouts/1/report?format=csv", ",'"+reference+",paid")
		if !bytes.Contains(traffic.Bytes(), []byte("<i>w1")) || bytes.Contains(traffic.Bytes(), []byte("Amal")) || bytes.Contains(traffic.Bytes(), []byte("REFERENCE")) {
			t.Error("the validator received a name or a reference, or the recording lacks the payout's name")
		}
	})
}
