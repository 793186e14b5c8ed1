package web

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

var timedRowCount = flag.Int("rows", 0, "households of TestStepTimes")

// timeStep prints the time that step and its jobs take, and the process's peak memory so far. It reads the kernel's
// clock, since that of a synctest bubble stands still, and so counts no wait for a block.
func (s *site) timeStep(name string, step func()) {
	var start, end syscall.Timeval
	var usage syscall.Rusage
	requireNoError(s.t, syscall.Gettimeofday(&start))
	step()
	requireNoError(s.t, syscall.Gettimeofday(&end))
	responseTime := time.Duration(end.Nano() - start.Nano())
	s.waitForJobs()
	requireNoError(s.t, syscall.Gettimeofday(&end))
	requireNoError(s.t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	s.t.Logf("%-20s %6.2f s to respond %6.2f s with jobs %5d MiB", name, responseTime.Seconds(), time.Duration(end.Nano()-start.Nano()).Seconds(), usage.Maxrss>>10)
}

// TestStepTimes prints the figures of docs/console.md.
func TestStepTimes(t *testing.T) {
	rowCount := *timedRowCount
	if rowCount == 0 {
		t.Skip("pass -rows")
	}
	runSite(t, rowCount, func(t *testing.T, s *site) {
		timeForm := func(name, user, path string, status int, form ...string) {
			s.timeStep(name, func() { s.sendRequest(user, http.MethodPost, path, form...).require(status) })
		}
		timeApproval := func(name string, statement []string) {
			s.timeStep(name+" check", func() { s.sendDraft("/payouts/1") })
			for index := range s.inboxes {
				var shown response
				s.timeStep(name+" review", func() { shown = s.reviewRequest(index, statement...) })
				s.timeStep(name+" sign", func() { s.signReview(index, shown).require(http.StatusOK) })
			}
		}
		register, amounts := []byte("household,name,account\n"), make([]int, rowCount)
		for account := range amounts {
			register = fmt.Appendf(register, "H-%d,Household number %[1]d,%s\n", account, ledger.FormatAccount(uint32(account)))
			amounts[account] = 20 + account*7%31
		}
		timeForm("import", "registrar", "/imports", http.StatusSeeOther, "file", string(register))
		timeForm("search", "registrar", "/households", http.StatusOK, "text", "number 4711")
		s.issueFunds("900000000")
		form, statement := buildPayout("w1", amounts...)
		timeForm("upload", "finance", "/payouts/new", http.StatusSeeOther, form...)
		timeApproval("payout", statement)
		amounts[0]++
		form, statement = buildPayout("w1", amounts...)
		timeForm("correction upload", "finance", "/payouts/1/correct", http.StatusSeeOther, form...)
		timeApproval("correction", statement)
		timeForm("run", "finance", "/payouts/1/run", http.StatusSeeOther)
		s.requirePaid(amounts...)
		s.timeStep("payout page", func() { s.requirePage("finance", "/payouts/1") })
		s.timeStep("report", func() { requireOK(t, s.sendRequest("finance", http.MethodGet, "/payouts/1/report?format=csv")) })
		s.timeAPI(amounts, statement)
	})
}

// requireOK is response.require without its search of the body.
func requireOK(t *testing.T, result response) []byte {
	if result.Code != http.StatusOK {
		t.Fatalf("status = %d: %.1000s", result.Code, result.Body)
	}
	return result.Body.Bytes()
}

// timeAPI stages amounts as the payout w2, submits them with statement, and reads the rows of w1.
func (s *site) timeAPI(amounts []int, statement []string) {
	key := s.startAPIClient().key
	callAPI := func(method, path, body string) []byte {
		request := httptest.NewRequestWithContext(s.t.Context(), method, "/api/v1/payouts/"+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+key)
		return requireOK(s.t, s.serveRequest(s.server, request))
	}
	callAPI(http.MethodPut, "w2", "")
	s.timeStep("API rows, all calls", func() {
		var rows []string
		for account, amount := range amounts {
			if rows = append(rows, fmt.Sprintf(`{"household":"H-%d","amount":"%d"}`, account, amount)); len(rows) == maxAPIRowCount || account == len(amounts)-1 {
				callAPI(http.MethodPost, "w2/rows", `{"rows":[`+strings.Join(rows, ",")+`]}`)
				rows = nil
			}
		}
	})
	s.timeStep("API submit", func() {
		callAPI(http.MethodPost, "w2/submit", fmt.Sprintf(`{"row_count":%s,"total":%q,"currency":"XTS","repeats":["w1"]}`, statement[1], strings.Fields(statement[3])[0]))
	})
	s.timeStep("API list, all calls", func() {
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			var result struct {
				NextCursor string `json:"next_cursor"`
			}
			requireNoError(s.t, json.Unmarshal(callAPI(http.MethodGet, "w1/rows?cursor="+cursor, ""), &result))
			cursor = result.NextCursor
		}
	})
}
