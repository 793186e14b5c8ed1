// Package web serves the console: server-rendered pages for the staff, the calls of approvers' computers, and the API
// for a beneficiary system.
//
// No handler waits for the ledger. A page reads the records, and a post stores a job with its log entry in one
// transaction. The table in listRoutes is the only place that gives access to a page.
package web

import (
	"crypto/rand"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/console/jobs"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet"
)

const (
	maxAnonymousBodySize = 16 << 10
	maxBodySize          = payout.MaxFileSize + 1<<20
	// maxListedRows bounds the tables of a page. The downloads have all rows.
	maxListedRows = 50

	// anonymous marks the routes that need no session.
	anonymous records.Roles = 0
	anyRole                 = ^anonymous
)

//go:embed templates
var templates embed.FS

var errForbidden = errors.New("your roles do not allow this; ask an administrator")

// Server is the console's http.Handler.
type Server struct {
	http.Handler
	store    *records.Store
	runner   *jobs.Runner
	currency amount.Currency
	renderer page.Renderer
	// assemblers holds the *wallet.Assembler of each user ID, for the user's camera.
	assemblers sync.Map
	// submissions holds each session's latest *submission, by the session's token.
	submissions sync.Map
	signIns     *hostQueues
}

// route gives the users who have one of roles access to handle.
type route struct {
	pattern string
	roles   records.Roles
	handle  func(*call) error
}

func listRoutes() []route {
	const administrator, finance, registrar, auditor = records.RoleAdministrator, records.RoleFinance, records.RoleRegistrar, records.RoleAuditor
	return []route{
		{"GET /sign-in", anonymous, (*call).showSignIn},
		{"POST /sign-in", anonymous, (*call).signIn},
		{"GET /join", anonymous, (*call).showJoin},
		{"POST /join", anonymous, (*call).acceptInvitation},
		{"GET /{$}", anyRole, (*call).showHome},
		{"POST /sign-out", anyRole, (*call).signOut},

		{"GET /payouts", finance | auditor, (*call).showPayouts},
		{"GET /payouts/new", finance, (*call).showUpload},
		{"POST /payouts/new", finance, deferLargeFile((*call).uploadPayout)},
		{"GET /payouts/{id}", finance | auditor, (*call).showPayout},
		{"GET /payouts/{id}/report", finance | auditor, (*call).downloadReport},
		{"GET /payouts/{id}/changes", finance | auditor, (*call).downloadChanges},
		{"GET /payouts/{id}/correct", finance, (*call).showUpload},
		{"POST /payouts/{id}/correct", finance, deferLargeFile((*call).uploadPayout)},
		{"GET /payouts/{id}/upload", finance | auditor, (*call).showUploadResult},
		{"POST /payouts/{id}/submit", finance, (*call).submitDraft},
		{"POST /payouts/{id}/run", finance, (*call).runPayout},
		{"POST /payouts/{id}/check", finance | auditor, (*call).checkPayout},
		{"POST /payouts/{id}/reverse", finance, (*call).requestReversal},
		{"POST /payouts/{id}/close", finance, (*call).requestClosure},
		{"GET /settlements", finance | auditor, (*call).showSettlements},
		{"POST /settlements", finance, (*call).uploadSettlement},
		{"GET /settlements/{id}", finance | auditor, showSettlement("settlement")},
		{"GET /settlements/{id}/statements", finance | auditor, showSettlement("statements")},
		{"GET /funds", finance | auditor, (*call).showFunds},
		{"POST /funds/check", finance | auditor, (*call).checkFunds},
		{"POST /funds/issue", finance, (*call).requestIssue},

		{"GET /households", registrar, (*call).showHouseholds},
		{"POST /households", registrar, (*call).showHouseholds},
		{"GET /households/new", registrar, (*call).showEnrolment},
		{"POST /households/new", registrar, (*call).enrolHousehold},
		{"GET /households/{id}", registrar, (*call).showHousehold},
		{"POST /households/{id}", registrar, (*call).renameHousehold},
		{"POST /households/{id}/confirm", registrar, (*call).confirmAccount},
		{"POST /households/{id}/unlink", registrar, (*call).unlinkAccount},
		{"POST /households/{id}/check", registrar, (*call).checkHousehold},
		{"POST /households/{id}/freeze", registrar, (*call).freezeHousehold},
		{"POST /households/{id}/unfreeze", registrar, (*call).unfreezeHousehold},
		{"POST /households/{id}/renew", registrar, (*call).renewPhone},
		{"POST /households/{id}/replace", registrar, (*call).requestNewPhone},
		{"POST /imports", registrar, deferLargeFile((*call).importHouseholds)},
		{"GET /imports/{id}/upload", registrar, (*call).showUploadResult},
		{"GET /imports/{id}", registrar, (*call).showImport},
		{"GET /imports/{id}/grants", registrar, (*call).downloadGrants},
		{"POST /frame", registrar, (*call).readFrame},

		// These also need the role of their subject.
		{"GET /jobs/{id}", finance | registrar | auditor, (*call).showJob},
		{"POST /jobs/{id}/retry", finance | registrar, (*call).retryJob},
		{"POST /requests/{id}/submit", finance | registrar, (*call).resubmitRequest},
		{"POST /requests/{id}/withdraw", finance | registrar, (*call).withdrawRequest},

		{"GET /users", administrator, (*call).showUsers},
		{"POST /users", administrator, (*call).saveUser},
		{"POST /users/invite", administrator, (*call).inviteUser},
		{"POST /users/key", administrator, (*call).createAPIKey},
		{"GET /log", auditor, (*call).showLog},
	}
}

// NewServer returns the console for store, whose jobs runner executes. It must precede runner.Run.
func NewServer(store *records.Store, runner *jobs.Runner) *Server {
	server := &Server{store: store, runner: runner, currency: amount.GetCurrency(runner.Genesis), signIns: newHostQueues()}
	server.renderer = page.NewRenderer(templates, server.currency, template.FuncMap{
		"describeStatus": describeStatus, "describeState": describeState, "describeJob": describeJob,
		"drawFormID": rand.Text, "encodePictures": encodePictures, "listRoleNames": func() []string { return records.RoleNames },
	})
	runner.ProcessUpload = server.processUpload
	routes := http.NewServeMux()
	routes.Handle("GET /static/", page.Static)
	for _, route := range listRoutes() {
		routes.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			server.handleRoute(route, &call{Server: server, writer: writer, request: request})
		})
	}
	server.addApprovalRoutes(routes)
	server.addAPIRoutes(routes)
	server.Handler = page.Protect(routes)
	return server
}

// call is one HTTP request.
type call struct {
	*Server
	writer  http.ResponseWriter
	request *http.Request
	user    records.User
	// upload is nil unless a job makes the call.
	upload *storedUpload
}

func (s *Server) handleRoute(route route, c *call) {
	var err error
	bodySize := int64(maxAnonymousBodySize)
	if route.roles != anonymous {
		bodySize, err = maxBodySize, c.view(func(tx *records.Tx) (err error) {
			c.user, err = tx.GetTokenUser(records.PurposeSession, c.getSessionToken())
			return err
		})
		if errors.Is(err, records.ErrNotFound) {
			// The first of two clicks may have ended the session.
			if c.request.Body = http.MaxBytesReader(c.writer, c.request.Body, maxAnonymousBodySize); c.request.ParseForm() != nil || !c.repeatResponse() {
				_ = c.redirect("/sign-in")
			}
			return
		}
		if err == nil && c.user.Roles&route.roles == 0 {
			err = errForbidden
		} else if err == nil {
			page.RemoveBodyTimeout(c.writer)
		}
	}
	if err == nil {
		c.request.Body = http.MaxBytesReader(c.writer, c.request.Body, bodySize)
		// A form stays in memory, since a temporary file would hold names unencrypted.
		if err = c.request.ParseMultipartForm(bodySize); errors.Is(err, http.ErrNotMultipart) {
			err = nil
		}
	}
	c.submitOnce(func() {
		if err == nil {
			err = route.handle(c)
		}
		if err != nil {
			_ = c.render("error", page.Data{"Title": "That did not work", "Error": err, "Back": c.request.Referer()})
		}
	})
}

func getStatusCode(err error) int {
	switch {
	case err == nil:
		return http.StatusOK
	case errors.Is(err, errForbidden):
		return http.StatusForbidden
	case errors.Is(err, records.ErrNotFound):
		return http.StatusNotFound
	case records.IsStorageError(err):
		return http.StatusInternalServerError
	}
	return http.StatusUnprocessableEntity
}

// render responds with the template name.html. The status follows from data["Error"].
func (c *call) render(name string, data page.Data) error {
	err, _ := data["Error"].(error)
	if errors.Is(err, records.ErrNotFound) {
		data["Title"], data["Error"] = "Not found", errors.New("the records have no such entry")
	}
	data["User"], data["Form"] = c.user, c.request.Form
	c.renderer.Render(c.writer, getStatusCode(err), name, data)
	return nil
}

func (c *call) redirect(path string) error {
	http.Redirect(c.writer, c.request, path, http.StatusSeeOther)
	return nil
}

func (c *call) view(read func(*records.Tx) error) error {
	return c.store.View(c.request.Context(), read)
}

// update is records.Store.Update, and starts the jobs that change has added.
func (c *call) update(change func(*records.Tx) error) error {
	defer c.runner.Wake()
	return c.store.Update(c.request.Context(), change)
}

func (c *call) logEvent(tx *records.Tx, action, subject string) error {
	return tx.LogEvent(c.user.Name, action, subject)
}

// getID returns the ID in the path, or 0, which no record has.
func (c *call) getID() int64 {
	id, _ := strconv.ParseInt(c.request.PathValue("id"), 10, 64)
	return id
}

func (c *call) getField(name string) string { return strings.TrimSpace(c.request.FormValue(name)) }

func (c *call) getAssembler() *wallet.Assembler {
	assembler, _ := c.assemblers.LoadOrStore(c.user.ID, new(wallet.Assembler))
	return assembler.(*wallet.Assembler)
}
