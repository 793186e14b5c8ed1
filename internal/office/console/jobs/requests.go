package jobs

import (
	"context"
	"errors"

	"github.com/bilvana/mixledger/internal/enrolment"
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
	if errors.Is(refusal, api.ErrUnavailable) {
		return refusal
	}
	request.State, request.Message = records.RequestWaiting, ""
	if refusal != nil {
		request.State, request.Message = records.RequestDraft, describeError(refusal)
	}
	return a.store.Update(ctx, func(tx *records.Tx) error { return tx.UpdateRequest(request) })
}

// submitRequest executes an approved request, and stores its effects.
func (a *attempt) submitRequest(ctx context.Context) error {
	var request records.Request
	var proposal office.Proposal
	var rows records.FileRows
	var phone enrolment.Request
	err := a.store.View(ctx, func(tx *records.Tx) (err error) {
		request, err = tx.GetRequest(a.TargetID)
		return errors.Join(err, tx.ReadDocument(a.TargetID, records.DocumentProposal, &proposal),
			tx.ReadDocument(a.TargetID, records.DocumentRows, &rows), tx.ReadDocument(a.TargetID, records.DocumentPhone, &phone))
	})
	if err != nil || request.State != records.RequestApproved {
		return err
	}
	request.State = records.RequestExecuted
	if request.SettlementID != 0 { // Each row has its own outcome.
		rejections, err := a.session.SubmitSettlement(ctx, &proposal)
		if err != nil {
			return err
		}
		return a.store.Update(ctx, func(tx *records.Tx) error {
			return errors.Join(tx.SetClaimOutcomes(request.SettlementID, proposal.Outputs, rejections), tx.UpdateRequest(request))
		})
	}
	result, err := a.session.SubmitProposal(ctx, &proposal)
	if err != nil {
		return err
	}
	request.Message = describeError(errors.Join(append(result.Rejections, result.Warnings...)...))
	if len(result.Rejections) > 0 && !result.IsPartial {
		request.State = records.RequestRejected
	} else if request.PayoutID != 0 {
		if _, err := a.copyPayout(ctx, request.PayoutID, rows); err != nil {
			return err
		}
	}
	return a.store.Update(ctx, func(tx *records.Tx) (err error) {
		if request.HouseholdID == 0 {
			_, err = tx.AddJob(records.OfficeSubject, records.JobCheckOffice, 0)
		} else if request.State == records.RequestExecuted {
			_, err = tx.AddJob(request.Subject, records.JobGrantHousehold, request.HouseholdID)
			err = errors.Join(err, tx.RequestGrants(0, []records.Grant{records.NewGrant(request.HouseholdID, phone)}))
		}
		return errors.Join(err, tx.UpdateRequest(request))
	})
}
