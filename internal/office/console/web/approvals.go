package web

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

const maxReasonSize = 1000

// addApprovalRoutes serves the calls that package approver defines, to the users who have an ApproverKey.
func (s *Server) addApprovalRoutes(routes *http.ServeMux) {
	for pattern, handle := range map[string]func(*call) (any, error){
		"GET /approvals":                (*call).getInbox,
		"GET /approvals/{id}":           (*call).getTask,
		"POST /approvals/{id}":          (*call).addApproval,
		"POST /approvals/{id}/decline":  (*call).declineRequest,
		"POST /approvals/{id}/bank":     (*call).exportSettlement,
		"POST /approvals/{id}/download": (*call).recordDownload,
		"POST /approvals/settlements":   (*call).recoverSettlement,
	} {
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			c := &call{Server: s, writer: writer, request: request}
			writer.Header().Set(approver.VersionHeader, approver.Version)
			if err := c.authenticateApprover(); err != nil {
				http.Error(writer, err.Error(), http.StatusForbidden)
				return
			}
			page.RemoveBodyTimeout(writer)
			if result, err := handle(c); err != nil {
				http.Error(writer, err.Error(), getStatusCode(err))
			} else {
				writeJSON(writer, http.StatusOK, result)
			}
		})
	}
}

func (c *call) authenticateApprover() error {
	key, err := approver.VerifyCall(c.runner.Genesis.ID(), c.request)
	if err != nil {
		return err
	}
	err = c.view(func(tx *records.Tx) (err error) {
		c.user, err = tx.GetApprover(key.String())
		return err
	})
	switch {
	case errors.Is(err, records.ErrNotFound):
		return fmt.Errorf("no user has the approver's key %s; ask an administrator to add it", key)
	case err != nil:
		return err
	case c.user.IsLocked:
		return fmt.Errorf("the records were restored from a backup; ask an administrator to save the user %s again on the page Staff", c.user.Name)
	}
	roles, err := c.runner.FindRoles(c.request.Context(), key)
	if err != nil {
		return fmt.Errorf("the console cannot read from the ledger whether key %s is still an approver's: %w", key, err)
	} else if roles&ledger.RoleApprover == 0 {
		return fmt.Errorf("key %s is not an approver's on the ledger", key)
	}
	return nil
}

func newEntry(request records.Request) approver.Entry {
	return approver.Entry{ID: request.ID, Time: request.Time, Title: request.Title, Author: request.Author, FirstApprover: request.FirstApprover}
}

func (c *call) getInbox() (any, error) {
	inbox := &approver.Inbox{Name: c.user.Name}
	return inbox, c.view(func(tx *records.Tx) error {
		requests, err := tx.ListWaitingRequests()
		for _, request := range requests {
			inbox.Entries = append(inbox.Entries, newEntry(request))
		}
		if err == nil {
			inbox.Settlements, err = listExportableSettlements(tx)
		}
		if err == nil {
			inbox.CopyIDs, err = listCopyIDs(tx)
		}
		return err
	})
}

func (c *call) getTask() (any, error) {
	task := new(approver.Task)
	return task, c.view(func(tx *records.Tx) error {
		request, err := tx.GetRequest(c.getID())
		if task.Entry, task.Status = newEntry(request), describeRequest(request); err != nil || !task.Status.IsWaiting {
			return err
		}
		claims, claimsError := tx.ListClaims(request.SettlementID)
		redemptions, redemptionsError := tx.ListShopRedemptions(request.SettlementID)
		if err := errors.Join(claimsError, redemptionsError); err != nil {
			return err
		}
		for _, redemption := range redemptions {
			task.Warnings = append(task.Warnings, fmt.Sprintf("Account %s: %s was redeemed on %s, in no settlement of the records",
				ledger.FormatAccount(redemption.Recipient), c.currency.FormatWithCode(redemption.Amount), time.Unix(redemption.Time, 0).Format(time.DateOnly)))
		}
		for _, claim := range claims {
			if claim.Warning != "" {
				task.Warnings = append(task.Warnings, fmt.Sprintf("Account %s: %s", ledger.FormatAccount(claim.Recipient), claim.Warning))
			}
		}
		if request.FirstApprover != "" {
			task.Proposal, err = tx.GetDocument(request.ID, records.DocumentProposal)
			return err
		}
		if request.PayoutID != 0 {
			record, err := tx.GetPayout(request.PayoutID)
			if task.IsCorrection = record.CheckedAt != 0; err != nil {
				return err
			}
		}
		err = tx.ReadDocument(request.ID, records.DocumentAction, &task.Action)
		if request.SettlementID != 0 {
			task.Action.ReferenceKey = c.store.DeriveReferenceKey()
		}
		return err
	})
}

// addApproval accepts a proposal of the request's action that extends the stored approvals by the caller's.
func (c *call) addApproval() (any, error) {
	data, err := io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, approver.MaxMessageSize))
	if err != nil {
		return nil, err
	}
	proposal, err := office.UnpackProposal(c.runner.Genesis, data)
	if err != nil {
		return nil, err
	}
	earlierCount := len(proposal.Approvals) - 1
	if proposal.Approvals[earlierCount].Key.String() != c.user.ApproverKey {
		return nil, errors.New("the proposal's last approval is not the caller's")
	}
	var action office.Action
	if err := c.view(func(tx *records.Tx) error { return tx.ReadDocument(c.getID(), records.DocumentAction, &action) }); err != nil {
		return nil, err
	} else if !approver.IsCompletion(action, proposal.Action) {
		return nil, errors.New("the proposal is not of the requested action")
	}
	if proposal.Kind == ledger.KindRedeem && proposal.IsApproved() { // Nothing is redeemed that could get no bank file.
		if err := proposal.VerifyPayeeApprovals(c.runner.Genesis); err != nil {
			return nil, fmt.Errorf("%w; open the request again", err)
		}
	}
	var request records.Request
	err = c.update(func(tx *records.Tx) (err error) {
		var stored office.Proposal
		request, err = tx.GetRequest(c.getID())
		if err := errors.Join(err, tx.ReadDocument(c.getID(), records.DocumentProposal, &stored)); err != nil {
			return err
		}
		// Equal signatures imply equal contents, since UnpackProposal has verified both.
		isStored := func(count int) bool {
			return len(stored.Approvals) >= count && (count == 0 || reflect.DeepEqual(stored.Approvals[:count], proposal.Approvals[:count]))
		}
		if isStored(earlierCount + 1) {
			return nil
		}
		if err := request.RequireState(records.RequestWaiting); err != nil {
			return err
		} else if len(stored.Approvals) != earlierCount || !isStored(earlierCount) {
			return fmt.Errorf("%s has signed first in the meantime; open the request again, to add the second signature", request.FirstApprover)
		}
		switch {
		case !proposal.IsApproved():
			request.FirstApprover = c.user.Name
		case request.FirstApprover == c.user.Name:
			return errors.New("you have signed this request with another key; the two approvers must differ")
		default:
			err = c.markApproved(tx, &request)
		}
		err = errors.Join(err, tx.SetSettlementSalt(request.SettlementID, proposal.Salt))
		return errors.Join(err, tx.UpdateRequest(request), tx.WriteDocument(request.ID, records.DocumentProposal, proposal), c.logEvent(tx, "signed", request.Title))
	})
	return describeRequest(request), err
}

// markApproved makes the caller the second approver of request, and queues its submission.
func (c *call) markApproved(tx *records.Tx, request *records.Request) error {
	request.SecondApprover, request.State, request.Message = c.user.Name, records.RequestApproved, ""
	_, err := tx.AddJob(request.Subject, records.JobSubmitRequest, request.ID)
	return err
}

func (c *call) declineRequest() (any, error) {
	reason, err := io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, maxReasonSize))
	if err != nil {
		return nil, fmt.Errorf("the reason must have at most %d bytes: %w", maxReasonSize, err)
	}
	return nil, c.update(func(tx *records.Tx) error {
		message := fmt.Sprintf("%s: %s", c.user.Name, reason)
		request, err := tx.GetRequest(c.getID())
		if err != nil || request.State == records.RequestDeclined && request.Message == message {
			return err
		} else if err := errors.Join(request.RequireState(records.RequestWaiting), checkNotRedeemed(tx, request)); err != nil {
			return err
		}
		request.State, request.Message = records.RequestDeclined, message
		return errors.Join(tx.UpdateRequest(request), c.logEvent(tx, "declined", request.Title))
	})
}
