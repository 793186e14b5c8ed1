package jobs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// grantBatchSize bounds the work that a crash repeats. Each batch waits for a block.
const grantBatchSize = 10_000

// grantRequests answers the pending requests of an import or a household. Only a household without an account gets one.
func (a *attempt) grantRequests(ctx context.Context) error {
	var grants []records.Grant
	err := a.store.View(ctx, func(tx *records.Tx) (err error) {
		if a.Kind == records.JobGrantImport {
			grants, err = tx.ListGrants(a.TargetID)
			return err
		}
		grant, err := tx.GetGrant(a.TargetID)
		grants = append(grants, grant)
		return err
	})
	if err != nil {
		return err
	}
	byOpensAccount, doneCount := make(map[bool][]records.Grant), len(grants)
	var outdated []records.Grant
	period := enrolment.ComputePeriodID(a.Period.Certificate())
	for _, grant := range grants {
		switch {
		case grant.Code != "" || grant.Problem != "":
		case grant.Period != nil && !slices.Equal(grant.Period, period[:]):
			grant.Problem = "the token period has changed since this request; let the phone scan the current invitation, and renew it"
			outdated = append(outdated, grant)
		default:
			opensAccount := grant.Account == nil && grant.ClaimedAccount == nil
			byOpensAccount[opensAccount], doneCount = append(byOpensAccount[opensAccount], grant), doneCount-1
		}
	}
	if err := a.store.Update(ctx, func(tx *records.Tx) error { return tx.AnswerGrants(outdated) }); err != nil {
		return err
	}
	reportProgress := a.session.OnProgress
	a.session.OnProgress = nil
	for opensAccounts, pending := range byOpensAccount {
		for batch := range slices.Chunk(pending, grantBatchSize) {
			reportProgress("Enrolling", doneCount, len(grants))
			if err := a.grantBatch(ctx, batch, opensAccounts); err != nil {
				return err
			}
			doneCount += len(batch)
		}
	}
	return nil
}

func (a *attempt) grantBatch(ctx context.Context, grants []records.Grant, opensAccounts bool) error {
	applicants := make([]office.Applicant, len(grants))
	for index, grant := range grants {
		applicants[index].Request = enrolment.Request{AccountKey: [32]byte(grant.AccountKey), Blinded: grant.Blinded}
	}
	if err := a.session.GrantRequests(ctx, a.Period.Issuer, applicants, opensAccounts); err != nil {
		return err
	}
	for index, applicant := range applicants {
		if grant := &grants[index]; applicant.Refusal != nil {
			grant.Problem = applicant.Refusal.Error()
		} else if grant.ClaimedAccount != nil && *grant.ClaimedAccount != applicant.Account {
			grant.Problem = "this phone holds another account than the row names"
		} else {
			grant.Account, grant.Code = &applicant.Account, applicant.Encode()
		}
	}
	return a.store.Update(ctx, func(tx *records.Tx) error { return tx.AnswerGrants(grants) })
}

// updateHousehold freezes or unfreezes a household's account if the job says so, and stores whether it is frozen.
func (a *attempt) updateHousehold(ctx context.Context) error {
	var household records.Household
	err := a.store.View(ctx, func(tx *records.Tx) (err error) {
		household, err = tx.GetHousehold(a.TargetID)
		return err
	})
	if err != nil {
		return err
	}
	if household.Account == nil {
		return errors.New("the household has no account")
	}
	var result office.Result
	if a.Kind == records.JobCheckHousehold {
		err = a.session.Client.WaitForCurrentBlock(ctx)
	} else {
		result, err = a.changeFreeze(ctx, *household.Account)
	}
	if err != nil {
		return err
	}
	info, err := a.session.Client.GetAccount(ctx, *household.Account)
	if err != nil {
		return err
	}
	refusal, previousHeight := errors.Join(result.Rejections...), household.CheckedHeight
	switch {
	case a.Kind != records.JobUnfreeze:
	case info.FrozenBy == 0:
		refusal = nil
	case refusal == nil || slices.Contains(result.Outcomes, ledger.OutcomeFrozenLater):
		refusal = errors.New("the account has a later freeze than the one that the page showed; to lift that too, choose Unfreeze again")
	}
	household.FrozenBy, household.CheckedAt, household.CheckedHeight = info.FrozenBy, info.Block.Time.Unix(), info.Block.Height
	return cmp.Or(a.storeResult(ctx, func(tx *records.Tx) error {
		return errors.Join(tx.SetFrozen(household, previousHeight), tx.RefreshPayableRows(*household.Account))
	}), refusal)
}

// changeFreeze executes the job's transaction. An unfreeze has the height that its user saw, and a freeze that of its first attempt.
func (a *attempt) changeFreeze(ctx context.Context, account uint32) (office.Result, error) {
	change := office.FreezeChange{Account: account, IsFreeze: a.Kind == records.JobFreeze, KnownHeight: a.KnownHeight}
	copy(change.Salt[:], a.Salt)
	var group sync.WaitGroup
	defer group.Wait()
	return a.session.ChangeFreeze(ctx, change, func(height uint64) {
		// A freeze does not wait for the records. Without the height, a later attempt may freeze the account again.
		group.Go(func() { _ = a.store.Update(ctx, func(tx *records.Tx) error { return tx.SetKnownHeight(a.ID, height) }) })
	})
}
