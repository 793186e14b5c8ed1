package web

import (
	"cmp"
	_ "embed" // For openAPIDescription.
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// openapi.json defines the calls of this file. Each is one transaction, and repeating it changes nothing more.

const (
	maxAPIBodySize = 4 << 20
	// maxAPIRowCount bounds the rows of one call, in either direction.
	maxAPIRowCount = 5000

	changedDraftMessage = "the beneficiary system has changed the payout since its last submission"
)

//go:embed openapi.json
var openAPIDescription []byte

var decimalPattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?$`)

// apiBody has the fields of all requests.
type apiBody struct {
	Rows []struct {
		Household string `json:"household"`
		Amount    string `json:"amount"`
	} `json:"rows"`
	RowCount int      `json:"row_count"`
	Total    string   `json:"total"`
	Currency string   `json:"currency"`
	Repeats  []string `json:"repeats"`
}

type apiSubtotal struct {
	RowCount int    `json:"row_count"`
	Total    string `json:"total"`
}

type apiPayout struct {
	Name     string                        `json:"name"`
	State    string                        `json:"state"`
	Message  string                        `json:"message,omitempty"`
	Currency string                        `json:"currency"`
	Statuses map[payout.Status]apiSubtotal `json:"statuses"`
	AsOf     time.Time                     `json:"as_of,omitzero"`
}

type apiRow struct {
	Household string        `json:"household"`
	Account   string        `json:"account"`
	Amount    string        `json:"amount"`
	Status    payout.Status `json:"status"`
	Reason    string        `json:"reason,omitempty"`
}

// apiHandler returns the response, or nil for the payout's state after the call.
type apiHandler func(*call, *records.Tx, records.Payout, apiBody) (any, error)

func (s *Server) addAPIRoutes(routes *http.ServeMux) {
	routes.HandleFunc("GET /api/openapi.json", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, json.RawMessage(openAPIDescription))
	})
	doNothing := func(*call, *records.Tx, records.Payout, apiBody) (any, error) { return nil, nil }
	for pattern, handle := range map[string]apiHandler{
		"PUT /api/v1/payouts/{name}":                     doNothing,
		"GET /api/v1/payouts/{name}":                     doNothing,
		"POST /api/v1/payouts/{name}/rows":               (*call).setRows,
		"DELETE /api/v1/payouts/{name}/rows/{household}": (*call).deleteRow,
		"GET /api/v1/payouts/{name}/rows":                (*call).listRows,
		"POST /api/v1/payouts/{name}/submit":             (*call).submitRows,
		"POST /api/v1/payouts/{name}/run":                (*call).startRun,
	} {
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			result, err := (&call{Server: s, writer: writer, request: request}).handleAPICall(handle)
			if errors.Is(err, records.ErrNotFound) {
				result = map[string]string{"error": "no payout has this name"}
			} else if err != nil {
				result = map[string]string{"error": err.Error()}
			}
			writeJSON(writer, getStatusCode(err), result)
		})
	}
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // The caller has gone.
}

func (c *call) handleAPICall(handle apiHandler) (result any, err error) {
	err = c.view(func(tx *records.Tx) (err error) {
		c.user, err = tx.GetTokenUser(records.PurposeAPI, strings.TrimPrefix(c.request.Header.Get("Authorization"), "Bearer "))
		return err
	})
	if errors.Is(err, records.ErrNotFound) || err == nil && c.user.Roles&records.RoleAPI == 0 {
		return nil, fmt.Errorf("the API key is missing, wrong or expired: %w", errForbidden)
	} else if err != nil {
		return nil, err
	}
	page.RemoveBodyTimeout(c.writer)
	var body apiBody
	decoder := json.NewDecoder(http.MaxBytesReader(c.writer, c.request.Body, maxAPIBodySize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("the body is invalid: %w", err)
	} else if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the body is invalid: text follows its JSON document")
	}
	err = c.update(func(tx *records.Tx) error {
		findPayout := tx.FindPayout
		if c.request.Method == http.MethodPut {
			findPayout = tx.FindOrAddPayout
		}
		record, err := findPayout(c.request.PathValue("name"))
		if err == nil {
			result, err = handle(c, tx, record, body)
		}
		if err == nil && result == nil {
			result, err = c.describePayout(tx, record.ID)
		}
		return err
	})
	return result, err
}

func getProofTime(record records.Payout) time.Time {
	if record.CheckedAt == 0 {
		return time.Time{}
	}
	return time.Unix(record.CheckedAt, 0).UTC()
}

func (c *call) describePayout(tx *records.Tx, id int64) (apiPayout, error) {
	record, recordError := tx.GetPayout(id)
	request, requestError := getLatestRequest(tx, id)
	job, jobError := tx.GetLatestJob(records.FormatPayoutSubject(id))
	result := apiPayout{
		Name: record.Name, Message: cmp.Or(job.Message, request.Message), Currency: c.currency.Code,
		Statuses: make(map[payout.Status]apiSubtotal), AsOf: getProofTime(record),
	}
	for _, subtotal := range record.Subtotals {
		result.Statuses[subtotal.Status] = apiSubtotal{subtotal.RowCount, c.currency.Format(subtotal.Total)}
	}
	switch {
	case record.IsClosed:
		result.State = "closed"
	case record.CheckedAt == 0 && request.Message == changedDraftMessage:
		result.State = string(records.RequestDraft)
	case record.CheckedAt == 0 || request.State.IsOpen() && request.State != records.RequestDraft:
		result.State = string(cmp.Or(request.State, records.RequestDraft))
	case job.State == records.JobPending:
		result.State = "busy"
	case record.Subtotals.Sum(payout.StatusPayable, payout.StatusUnconfirmed).RowCount > 0:
		result.State = "payable"
	default:
		result.State = "complete"
	}
	return result, errors.Join(recordError, requestError, jobError)
}

// parseDecimal accepts only digits and a decimal point, whatever a person might type.
func (c *call) parseDecimal(text string) (uint64, error) {
	if !decimalPattern.MatchString(text) {
		return 0, fmt.Errorf("the amount is %q, expected one such as \"25.50\"", text)
	}
	return c.currency.Parse(text, amount.Point)
}

// withdrawOwnDraft precedes any change of the rows of record, so that no request has other rows. It fails unless record is
// unapproved, and any open request is the caller's draft, which the ledger has refused.
func (c *call) withdrawOwnDraft(tx *records.Tx, record records.Payout) error {
	request, err := getLatestRequest(tx, record.ID)
	if record.CheckedAt != 0 || request.State.IsOpen() && (request.State != records.RequestDraft || request.Author != c.user.Name) {
		return fmt.Errorf("the payout %q has been submitted, and only finance can withdraw or correct it", record.Name)
	}
	if err != nil || request.State != records.RequestDraft {
		return err
	}
	request.State, request.Message = records.RequestWithdrawn, changedDraftMessage
	return tx.UpdateRequest(request)
}

func (c *call) setRows(tx *records.Tx, record records.Payout, body apiBody) (any, error) {
	if len(body.Rows) == 0 || len(body.Rows) > maxAPIRowCount {
		return nil, fmt.Errorf("the body has %d rows, expected 1 to %d", len(body.Rows), maxAPIRowCount)
	}
	var problems []error
	isListed, hasChanges := make(map[string]bool), false
	for index, row := range body.Rows {
		value, err := c.parseDecimal(row.Amount)
		if normalized := payout.NormalizeReference(row.Household); isListed[normalized] {
			err = fmt.Errorf("household %q is listed twice", row.Household)
		} else if isListed[normalized] = true; err == nil {
			var isChanged bool
			isChanged, err = tx.StageRow(record.ID, row.Household, value)
			hasChanges = hasChanges || isChanged
		}
		if err != nil && len(problems) < maxListedRows {
			problems = append(problems, fmt.Errorf("rows[%d]: %w", index, err))
		}
	}
	if len(problems) > 0 || !hasChanges {
		return nil, errors.Join(problems...)
	}
	return nil, errors.Join(c.withdrawOwnDraft(tx, record), c.logEvent(tx, "set rows of", "payout "+record.Name))
}

func (c *call) deleteRow(tx *records.Tx, record records.Payout, _ apiBody) (any, error) {
	if isChanged, err := tx.StageRow(record.ID, c.request.PathValue("household"), 0); err != nil || !isChanged && record.CheckedAt == 0 {
		return nil, err
	}
	return nil, c.withdrawOwnDraft(tx, record)
}

func (c *call) listRows(tx *records.Tx, record records.Payout, _ apiBody) (_ any, err error) {
	var firstAccount uint32
	if cursor := c.request.URL.Query().Get("cursor"); cursor != "" {
		if firstAccount, err = identifier.ParseAccount(cursor); err != nil {
			return nil, fmt.Errorf("cursor: %w", err)
		}
	}
	result := struct {
		Rows       []apiRow  `json:"rows"`
		AsOf       time.Time `json:"as_of,omitzero"`
		NextCursor string    `json:"next_cursor,omitempty"`
	}{Rows: []apiRow{}, AsOf: getProofTime(record)}
	rows, err := tx.ListRowsFrom(record, firstAccount, maxAPIRowCount+1)
	for index, row := range rows {
		if account := ledger.FormatAccount(row.Recipient); index == maxAPIRowCount {
			result.NextCursor = account
		} else {
			result.Rows = append(result.Rows, apiRow{row.Reference, account, c.currency.Format(row.Amount), row.Status, row.Reason})
		}
	}
	return result, errors.Join(err, c.logEvent(tx, "read the rows of", "payout "+record.Name))
}

// submitRows sends the staged rows to the approvers, unless the latest request already asks for the same.
func (c *call) submitRows(tx *records.Tx, record records.Payout, body apiBody) (any, error) {
	if body.Currency != c.currency.Code {
		return nil, fmt.Errorf("the currency is %q, expected %q; nothing is converted", body.Currency, c.currency.Code)
	}
	total, totalError := c.parseDecimal(body.Total)
	rows, rowsError := tx.ListRowsFrom(records.Payout{ID: record.ID}, 0, payout.MaxRowCount)
	list := &payout.List{Total: total}
	for index, row := range rows {
		row.Number = index + 1
		list.Rows = append(list.Rows, row.Row)
	}
	request, requestError := getLatestRequest(tx, record.ID)
	var submitted office.Action
	if rowsError == nil && len(rows) == 0 && record.CheckedAt != 0 {
		// Without a request, the console has taken the payout from the ledger, and a restore may have lost these rows.
		if approved := record.Subtotals.Sum(); request.ID == 0 && approved.RowCount == body.RowCount && approved.Total == total {
			return nil, cmp.Or(totalError, requestError)
		}
		return nil, checkSubmitted(tx, record, nil)
	}
	err := cmp.Or(totalError, rowsError, requestError, payout.Statement{RowCount: body.RowCount, Total: total}.Check(list.ListOutputs()),
		tx.ReadDocument(request.ID, records.DocumentAction, &submitted))
	requested := submitted
	requested.Outputs = list.ListOutputs()
	requested.SetRepeats(body.Repeats)
	if err == nil && record.CheckedAt != 0 {
		return nil, checkSubmitted(tx, record, requested.Outputs)
	} else if err != nil || requested.Equal(submitted) && request.State != records.RequestDraft && request.Message != changedDraftMessage {
		return nil, err
	}
	if err := c.withdrawOwnDraft(tx, record); err != nil {
		return nil, err
	}
	if request, err = c.addDraft(tx, record, "the API", list); err == nil {
		_, err = c.sendForApproval(tx, request, body.Repeats)
	}
	return nil, err
}

// checkSubmitted fails unless the approved payout record has outputs, or one of its requests had them.
// Finance may have used its name for a file.
func checkSubmitted(tx *records.Tx, record records.Payout, outputs []ledger.Output) error {
	if approved, err := tx.ListOutputs(record.ID); err != nil || len(outputs) > 0 && slices.Equal(approved, outputs) {
		return err
	}
	requests, err := tx.ListRequests(records.FormatPayoutSubject(record.ID))
	for _, request := range requests {
		var action office.Action
		if err := tx.ReadDocument(request.ID, records.DocumentAction, &action); err != nil || action.IsPayoutApproval() && slices.Equal(action.Outputs, outputs) {
			return err
		}
	}
	return cmp.Or(err, fmt.Errorf("the payout %q is approved with other rows, so this call has submitted nothing; list its rows, and send those that it lacks under a new name", record.Name))
}

func (c *call) startRun(tx *records.Tx, record records.Payout, _ apiBody) (any, error) {
	_, err := c.addRun(tx, record.ID)
	return nil, err
}
