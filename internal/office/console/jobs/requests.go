package jobs

import (
	"context"
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// checkRequest sends a payout file to the approvers, or back to its author if the ledger would reject it.
func (a *attempt) checkRequest(ctx context.Context) error {
	var request records.Request
	var action office.Action
	var record records.Payout
	err := a.store.View(ctx, func(tx *records.Tx) (err error) {
		if request, err = tx.GetRequest(a.TargetID); err == nil {
			record, err = tx.GetPayout(request.PayoutID)
		}
		return errors.Join(err, tx.ReadDocument(a.TargetID, records.DocumentAction, &action))
	})
	if err != nil || request.State != records.RequestChecking {
		return err
	}
	refusal := a.session.PrepareCorrection(ctx, new(action), record.CheckedAt != 0)
	if refusal == nil {
		// Without Replaces, the review needs only what a payer's key may read. The approvers' computers do the rest.
		action.KnownHeight = a.session.Client.GetVerifiedHeight()
		_, refusal = a.session.ReviewAction(ctx, action)
	}
	if errors.Is(refusal, api.ErrUnavailable) || errors.Is(refusal, api.ErrOldFormat) || ctx.Err() != nil {
		return refusal
	}
	request.State, request.Message = records.RequestWaiting, ""
	if refusal != nil {
		request.State, request.Message = records.RequestDraft, describeError(refusal)
	}
	return a.store.Update(ctx, func(tx *records.Tx) error { return tx.UpdateRequest(request) })
}

// completeRequest stores the effects of a request. A JobSubmitRequest first executes it, if it is approved. A
// JobReadRequest only reads what has executed, whatever state the records had.
func (a *attempt) completeRequest(ctx context.Context) error {
	var request records.Request
	var proposal office.Proposal
	var rows records.FileRows
	var phone enrolment.Request
	var isSuperseded bool
	err := a.store.View(ctx, func(tx *records.Tx) (err error) {
		if request, err = tx.GetRequest(a.TargetID); err != nil || request.State.IsFinal() {
			return err
		}
		requests, err := tx.ListRequests(request.Subject)
		isSuperseded = slices.ContainsFunc(requests, func(other records.Request) bool {
			return other.ID > request.ID && other.State == records.RequestExecuted
		})
		return errors.Join(err, tx.ReadDocument(a.TargetID, records.DocumentProposal, &proposal),
			tx.ReadDocument(a.TargetID, records.DocumentRows, &rows), tx.ReadDocument(a.TargetID, records.DocumentPhone, &phone))
	})
	isSubmission, getResult := a.Kind == records.JobSubmitRequest, a.session.ReadResult
	switch {
	case err != nil || request.State.IsFinal() || isSubmission && request.State != records.RequestApproved:
		return err
	case request.SettlementID != 0:
		return a.completeSettlement(ctx, &proposal)
	case isSubmission:
		getResult = a.session.SubmitProposal
	}
	result, err := getResult(ctx, &proposal)
	if err != nil || !isSubmission && !result.WasExecuted {
		return err
	}
	state, message := records.RequestExecuted, describeError(errors.Join(append(result.Rejections, result.Warnings...)...))
	if isSuperseded {
		rows = nil
	}
	if len(result.Rejections) > 0 && !result.IsPartial {
		state = records.RequestRejected
	} else if request.PayoutID != 0 {
		if _, err := a.copyPayout(ctx, request.PayoutID, rows); err != nil {
			return err
		}
	}
	return a.storeResult(ctx, func(tx *records.Tx) error {
		request, err := tx.GetRequest(a.TargetID) // An approver may have signed meanwhile.
		if request.State, request.Message = state, message; err != nil {
			return err
		}
		if request.HouseholdID == 0 {
			_, err = tx.AddJob(records.OfficeSubject, records.JobCheckOffice, 0)
		} else if state == records.RequestExecuted && !isSuperseded {
			_, err = tx.AddJob(request.Subject, records.JobGrantHousehold, request.HouseholdID)
			err = errors.Join(err, tx.RequestGrants(0, []records.Grant{records.NewGrant(request.HouseholdID, phone)}))
		}
		return errors.Join(err, tx.UpdateRequest(request), tx.DismissFailedJobs(request))
	})
}

// completeSettlement is completeRequest for a settlement, each row of which has its own outcome.
func (a *attempt) completeSettlement(ctx context.Context, proposal *office.Proposal) (err error) {
	var rows []ledger.Output
	var rejections []string
	if a.Kind == records.JobSubmitRequest {
		rows = proposal.Outputs
		rejections, err = a.session.SubmitSettlement(ctx, proposal)
	} else {
		executed, readError := a.session.ReadSettlement(ctx, proposal)
		for index, rejection := range executed {
			rows, rejections = append(rows, proposal.Outputs[index]), append(rejections, rejection)
		}
		err = api.IgnoreIncomplete(readError)
	}
	if err != nil || len(rows) == 0 {
		return err
	}
	return a.storeResult(ctx, func(tx *records.Tx) error {
		request, err := tx.GetRequest(a.TargetID)
		switch {
		case err != nil:
			return err
		case request.SecondApprover == "" && slices.Contains(rejections, ""): // The bank's file needs the lost signature.
			request.State, request.Message = records.RequestWaiting, ""
			err = tx.MarkRestored(request.SettlementID)
		case len(rows) == len(proposal.Outputs):
			request.State, request.Message = records.RequestExecuted, ""
			err = tx.DismissFailedJobs(request)
		}
		return errors.Join(err, tx.SetClaimOutcomes(request.SettlementID, rows, rejections), tx.UpdateRequest(request))
	})
}
