package web

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/jobs"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

const passphrase = "test passphrase"

var getIssuer = sync.OnceValues(func() (*token.Issuer, error) {
	return token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().AddDate(1, 0, 0))
})

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// site is a console with a real ledger and two approvers' computers, in a synctest bubble. It has a signed-in user
// named after each role.
type site struct {
	t        *testing.T
	network  *apitest.Network
	store    *records.Store
	server   *Server
	inboxes  []*approver.Server
	sessions map[string]string
	// stopRunner interrupts the jobs, as the end of the process would.
	stopRunner func()
	// editTask, if set, makes the console faulty.
	editTask func(*approver.Task)
	// disk fails writes of the records on request.
	disk *faultyDisk
}

func runSite(t *testing.T, accountCount int, test func(*testing.T, *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &site{t: t, network: apitest.Start(t, accountCount), sessions: make(map[string]string)}
		s.openRecords(t.TempDir())
		defer func() { _ = s.store.Close() }()
		s.saveApprovers()
		for _, name := range []string{"approver-1", "approver-2"} {
			s.inboxes = append(s.inboxes, s.startInbox(name))
		}
		s.startConsole()
		defer func() { s.stopRunner() }()
		s.waitForJobs()
		test(t, s)
	})
}

func (s *site) saveApprovers() {
	for _, name := range []string{"approver-1", "approver-2"} {
		s.update(func(tx *records.Tx) error {
			_, err := tx.SaveUser(records.User{Name: name, ApproverKey: apitest.DerivePublicKey(name).String()})
			return err
		})
	}
}

// writeBackup returns the path of a backup of the records.
func (s *site) writeBackup() string {
	var backup bytes.Buffer
	path := filepath.Join(s.t.TempDir(), "backup")
	requireNoError(s.t, s.store.WriteBackup(s.t.Context(), &backup))
	requireNoError(s.t, os.WriteFile(path, backup.Bytes(), 0o600))
	return path
}

// restoreBackup serves the backup at path in place of the records, and signs the users in again.
func (s *site) restoreBackup(path string) {
	s.stopRunner()
	directory := filepath.Join(s.t.TempDir(), "restored")
	requireNoError(s.t, errors.Join(s.store.Close(), records.Restore(s.t.Context(), path, directory, passphrase)))
	s.openRecords(directory)
	s.saveApprovers()
	s.startConsole()
	s.waitForJobs()
}

func (s *site) openRecords(directory string) {
	var err error
	s.disk = attachFaultyDisk(s.t, directory)
	s.store, err = records.Open(directory, passphrase)
	requireNoError(s.t, err)
	for _, name := range records.RoleNames {
		s.addUser(name, name)
	}
}

func (s *site) update(change func(*records.Tx) error) {
	s.t.Helper()
	requireNoError(s.t, s.store.Update(s.t.Context(), change))
}

func (s *site) addUser(name string, roles ...string) {
	s.update(func(tx *records.Tx) error {
		id, err := tx.SaveUser(records.User{Name: name, Roles: records.ParseRoles(roles)})
		if err == nil {
			s.sessions[name], err = tx.CreateToken(records.PurposeSession, id)
		}
		return err
	})
}

func (s *site) startConsole() {
	issuer, err := getIssuer()
	requireNoError(s.t, err)
	runner, err := jobs.NewRunner(s.t.Context(), jobs.Config{
		Genesis: s.network.Genesis, APIAddresses: []string{"honest:1"}, Dial: s.network.Dial,
		PayerKey: apitest.DeriveKey("payer"), RegistrarKey: apitest.DeriveKey("registrar"), Period: office.Period{Issuer: issuer},
	}, s.store)
	requireNoError(s.t, err)
	s.server = NewServer(s.store, runner)
	s.startRunner()
}

// startRunner follows stopRunner, without the checks of the console's start.
func (s *site) startRunner() {
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	s.stopRunner = func() { cancel(); group.Wait() }
	runner := s.server.runner
	group.Go(func() { runner.Run(ctx) })
}

func (s *site) startInbox(keyName string) *approver.Server {
	inbox, err := approver.NewServer(approver.Config{
		Genesis: s.network.Genesis, APIAddresses: []string{"honest:1"}, Dial: s.network.Dial, Key: apitest.DeriveKey(keyName),
		ConsoleURL: &url.URL{Scheme: "https", Host: "console.test"}, Transport: s, SettlementDirectory: s.t.TempDir(),
	})
	requireNoError(s.t, err)
	return inbox
}

// RoundTrip passes an approver's call to the console.
func (s *site) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s.server.ServeHTTP(recorder, request)
	if s.editTask != nil && request.Method == http.MethodGet && request.URL.Path != "/approvals" {
		recorder.Body = editJSON(s.t, recorder.Body, s.editTask)
	}
	return recorder.Result(), nil
}

func (s *site) waitForJobs() {
	s.t.Helper()
	var pending []records.Job
	for blockCount := 0; blockCount < 30+s.disk.getFailureCount(); blockCount++ {
		synctest.Wait()
		requireNoError(s.t, s.store.View(s.t.Context(), func(tx *records.Tx) (err error) {
			pending, err = tx.ListRunnableJobs()
			return err
		}))
		if len(pending) == 0 {
			return
		}
		s.network.AdvanceBlocks(1)
	}
	s.t.Fatalf("the jobs %+v are pending after 30 blocks", pending)
}

// response is the result of a request.
type response struct {
	t *testing.T
	*httptest.ResponseRecorder
}

var tagPattern = regexp.MustCompile(`<[^>]*>`)

// getText returns the page without its tags, with one space between words.
func (r response) getText() string {
	return strings.Join(strings.Fields(html.UnescapeString(tagPattern.ReplaceAllString(r.Body.String(), " "))), " ")
}

func (r response) require(status int, expected ...string) response {
	r.t.Helper()
	for _, text := range append(expected, "") {
		if r.Code != status || !strings.Contains(r.getText(), text) {
			r.t.Fatalf("expected status %d and %q; the response has status %d and:\n%s", status, text, r.Code, r.getText())
		}
	}
	return r
}

func (r response) requireAbsent(unexpected string) response {
	r.t.Helper()
	if strings.Contains(r.Body.String(), unexpected) {
		r.t.Fatalf("the response has %q:\n%s", unexpected, r.Body)
	}
	return r
}

// find returns the first group of pattern in the response's source.
func (r response) find(pattern string) string {
	r.t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(r.Body.String())
	if match == nil {
		r.t.Fatalf("the response lacks %s:\n%s", pattern, r.getText())
	}
	return match[1]
}

// buildRequest returns a form with fields, which lists names and values. The field "file" is an upload.
func buildRequest(t *testing.T, method, path string, fields ...string) *http.Request {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for index := 0; index < len(fields); index += 2 {
		if fields[index] == "file" {
			file, err := form.CreateFormFile("file", "upload.csv")
			requireNoError(t, err)
			fmt.Fprint(file, fields[index+1])
		} else {
			requireNoError(t, form.WriteField(fields[index], fields[index+1]))
		}
	}
	requireNoError(t, form.Close())
	request := httptest.NewRequestWithContext(t.Context(), method, path, &body)
	request.Header.Set("Content-Type", form.FormDataContentType())
	return request
}

func (s *site) serveRequest(handler http.Handler, request *http.Request) response {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return response{s.t, recorder}
}

// repeatAfterDiskFailure calls send again, as a user would, while a write fails during a request that does not succeed.
func (s *site) repeatAfterDiskFailure(send func() response) response {
	for {
		failureCount := s.disk.getFailureCount()
		if result := send(); result.Code < http.StatusBadRequest || s.disk.getFailureCount() == failureCount {
			return result
		}
	}
}

func (s *site) sendRequest(user, method, path string, fields ...string) response {
	return s.repeatAfterDiskFailure(func() response {
		request := buildRequest(s.t, method, path, fields...)
		request.AddCookie(&http.Cookie{Name: sessionCookie, Value: s.sessions[user]})
		return s.serveRequest(s.server, request)
	})
}

func (s *site) requirePage(user, path string, expected ...string) response {
	s.t.Helper()
	return s.sendRequest(user, http.MethodGet, path).require(http.StatusOK, expected...)
}

// submitForm requires the console to accept a form, and waits for the jobs.
func (s *site) submitForm(user, path string, fields ...string) {
	s.t.Helper()
	s.sendRequest(user, http.MethodPost, path, fields...).require(http.StatusSeeOther)
	s.waitForJobs()
}

func (s *site) requireRefusal(expected, user, path string, fields ...string) response {
	s.t.Helper()
	return s.sendRequest(user, http.MethodPost, path, fields...).require(http.StatusUnprocessableEntity, expected)
}

func (s *site) callInbox(index int, method, path string, fields ...string) response {
	return s.repeatAfterDiskFailure(func() response {
		return s.serveRequest(s.inboxes[index], buildRequest(s.t, method, s.inboxes[index].Root+path, fields...))
	})
}

func (s *site) getWaitingID() int64 {
	s.t.Helper()
	var requests []records.Request
	s.update(func(tx *records.Tx) (err error) {
		if requests, err = tx.ListWaitingRequests(); len(requests) != 1 {
			return errors.Join(err, fmt.Errorf("%d requests are waiting, expected 1", len(requests)))
		}
		return err
	})
	return requests[0].ID
}

// reviewRequest opens the only waiting request on the computer of the approver with index.
func (s *site) reviewRequest(index int, statement ...string) response {
	s.t.Helper()
	return s.callInbox(index, http.MethodPost, fmt.Sprint("/requests/", s.getWaitingID()), statement...)
}

func (s *site) signReview(index int, shown response) response {
	s.t.Helper()
	return s.callInbox(index, http.MethodPost, "/sign", "token", shown.find(`name="token" value="(\w+)"`))
}

func (s *site) approveRequest(statement ...string) {
	s.t.Helper()
	for index := range s.inboxes {
		s.signReview(index, s.reviewRequest(index, statement...)).require(http.StatusOK, "Signed")
	}
	s.waitForJobs()
}

func (s *site) issueFunds(amount string) {
	s.t.Helper()
	s.submitForm("finance", "/funds/issue", "amount", amount)
	s.approveRequest()
}

// buildPayout returns the form of a payout that pays amounts[account] whole units, and the fields of its statement.
func buildPayout(name string, amounts ...int) (form, statement []string) {
	var file strings.Builder
	file.WriteString("account,amount,reference\n")
	rowCount, total := 0, 0
	for account, amount := range amounts {
		if amount > 0 {
			fmt.Fprintf(&file, "%s,%d.00,H-%d\n", ledger.FormatAccount(uint32(account)), amount, account)
			rowCount, total = rowCount+1, total+amount
		}
	}
	statement = []string{"rows", fmt.Sprint(rowCount), "total", fmt.Sprint(total, " XTS")}
	return append([]string{"name", name, "file", file.String()}, statement...), statement
}

// sendDraft submits the draft of the payout at path, with fields.
func (s *site) sendDraft(path string, fields ...string) {
	s.t.Helper()
	s.submitForm("finance", path+"/submit", append(fields, "request", s.requirePage("finance", path).find(`name="request" value="(\d+)"`))...)
}

// approveFirstPayout funds the office, and takes /payouts/1 through its approval.
func (s *site) approveFirstPayout(amounts ...int) {
	s.t.Helper()
	s.issueFunds("1000000")
	form, statement := buildPayout("w1", amounts...)
	s.submitForm("finance", "/payouts/new", form...)
	s.sendDraft("/payouts/1")
	s.approveRequest(statement...)
}

// requirePaid checks that each opening account has received amounts[account] whole units.
func (s *site) requirePaid(amounts ...int) {
	s.t.Helper()
	for number, amount := range amounts {
		if account, _ := s.network.State.GetAccount(uint32(number)); account.Balance != uint64(apitest.OpeningBalance+100*amount) {
			s.t.Fatalf("account %d has received %d minor units, expected %d", number, account.Balance-apitest.OpeningBalance, 100*amount)
		}
	}
}

// importHouseholds makes the first count opening accounts those of /households/1 and so on.
func (s *site) importHouseholds(count int) {
	s.t.Helper()
	file := "household,name,account\n"
	for account := range count {
		file += fmt.Sprintf("H-%d,Family %d,%s\n", account, account, ledger.FormatAccount(uint32(account)))
	}
	s.submitForm("registrar", "/imports", "file", file)
}

// buildPhoneCode returns the request code of a phone with the key apitest.DeriveKey(keyName).
func (s *site) buildPhoneCode(keyName any) string {
	certificate := s.server.runner.Period.Certificate()
	request, err := token.NewRequest(s.network.Genesis.Roles.TokenAuthority, certificate, [32]byte{1}, apitest.DerivePublicKey(keyName))
	requireNoError(s.t, err)
	return enrolment.EncodeRequest(apitest.DeriveKey(keyName), enrolment.ComputePeriodID(certificate), request.Blinded())
}

func editJSON[T any](t *testing.T, input *bytes.Buffer, edit func(*T)) *bytes.Buffer {
	var value T
	requireNoError(t, json.Unmarshal(input.Bytes(), &value))
	edit(&value)
	output := new(bytes.Buffer)
	requireNoError(t, json.NewEncoder(output).Encode(value))
	return output
}

// recordTraffic makes everybody use a validator that appends each request to traffic, also with its base64 decoded.
func (s *site) recordTraffic(traffic *bytes.Buffer) {
	var mutex sync.Mutex
	s.network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		traffic.Write(body)
		for _, text := range bytes.Split(body, []byte(`"`)) {
			decoded, _ := base64.StdEncoding.DecodeString(string(text))
			traffic.Write(decoded)
		}
		mutex.Unlock()
		request.Body = io.NopCloser(bytes.NewReader(body))
		honest.ServeHTTP(writer, request)
	})
	for _, addresses := range [][]string{s.server.runner.APIAddresses, s.inboxes[0].APIAddresses, s.inboxes[1].APIAddresses} {
		addresses[0] = "faulty:1"
	}
}

// connectOffice returns what a command with the key of role uses.
func (s *site) connectOffice(role string) *office.Office {
	return &office.Office{Client: s.network.Connect(role), Key: apitest.DeriveKey(role), Timeout: 5 * s.network.Genesis.Parameters.BlockInterval}
}

// executeByCommand has both approvers sign proposal, and submits it without the console.
func (s *site) executeByCommand(proposal *office.Proposal) {
	s.t.Helper()
	for _, name := range []string{"approver-1", "approver-2"} {
		requireNoError(s.t, proposal.Approve(s.network.Genesis, apitest.DeriveKey(name)))
	}
	result, err := s.connectOffice("payer").SubmitProposal(s.t.Context(), proposal)
	requireNoError(s.t, errors.Join(append(result.Rejections, err)...))
}
