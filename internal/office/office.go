// Package office carries out the office's work through a validator's API: proposals that two approvers sign,
// enrolment, freezing and payout runs. It keeps no state of its own. The ledger makes every operation idempotent, so
// the remedy for any interruption is to repeat the command.
package office

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
)

// ErrUnconfirmed reports that no outcome arrived within Office.Timeout.
var ErrUnconfirmed = errors.New("unconfirmed: it may have executed, or may still; do not pay in another way, and repeat this command, which is safe")

const (
	// maxPendingBytes bounds what is submitted for one block: under half a second of a validator's home uplink.
	maxPendingBytes = 1 << 20
	pollsPerBlock   = 20
	// resubmitBlocks is the number of block intervals without progress after which the next validator is tried.
	resubmitBlocks = 2
)

// Office performs operations with one role key.
type Office struct {
	Client *api.Client
	Key    ed25519.PrivateKey
	// Timeout is the longest wait without progress.
	Timeout time.Duration
	// AcceptsRecentBlock lets the review of a payout use the latest block in place of waiting for the next, if this
	// machine's clock shows that no later one is overdue. It is for an action that its author has declared a correction,
	// since the ledger itself keeps the rows that are paid meanwhile. For any other it would let a new week's file pass
	// under the name of a payout that the next block pays (journal/console-speed.md).
	AcceptsRecentBlock bool
	// OnProgress, if set, receives the number of rows of a stage that have an outcome.
	OnProgress func(stage string, doneCount, totalCount int)
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) chain.Key {
	return chain.Key(key.Public().(ed25519.PublicKey))
}

// GetTime returns the time of the latest certified block. Unlike this machine's clock, it is never in the future.
func (o *Office) GetTime(ctx context.Context) (time.Time, error) {
	header, err := o.Client.GetHeader(ctx, 0)
	return o.Client.Genesis.GetSlotStart(header.Slot).UTC(), err
}

// confirmRefusal returns the result of check, which it repeats on a current block if it fails. Without such a block,
// the error quotes that of check, and does not wrap it.
func (o *Office) confirmRefusal(ctx context.Context, check func() error) error {
	refusal := check()
	if refusal == nil || errors.Is(refusal, api.ErrUnavailable) && !errors.Is(refusal, api.ErrNoAccount) {
		return refusal
	}
	switch err := o.Client.WaitForCurrentBlock(ctx); {
	case errors.Is(err, api.ErrNotCurrent):
		return fmt.Errorf("%w\nSo this may be out of date: %s", err, refusal.Error())
	case err != nil:
		return err
	}
	return check()
}

// CheckChain returns api.ErrFork if the block on which proposal was approved contradicts the validators' chain.
func (o *Office) CheckChain(ctx context.Context, proposal *Proposal) error {
	proof, err := ledger.DecodeRoleProof(o.Client.Genesis, new(bls.Scheme), proposal.RoleProof)
	if err != nil {
		return nil //nolint:nilerr // A proposal needs no proof, and one without a valid proof contradicts nothing.
	}
	return o.Client.CompareHeader(ctx, proof.Block.Header)
}

func (o *Office) reportProgress(stage string, doneCount, totalCount int) {
	if o.OnProgress != nil {
		o.OnProgress(stage, doneCount, totalCount)
	}
}

// submitUntilExecuted submits transactions, and resubmits them through other validators, until none is pending.
// listPending returns those that the ledger has not executed.
func (o *Office) submitUntilExecuted(ctx context.Context, listPending func() ([]ledger.Transaction, error)) error {
	interval := o.Client.Genesis.Parameters.BlockInterval
	ticker := time.NewTicker(interval / pollsPerBlock)
	defer ticker.Stop()
	lastProgress, pendingCount := time.Now(), -1
	var resubmitTime time.Time
	var hasSubmitted, isOverdue bool
	for {
		pending, err := o.pollPending(listPending, isOverdue)
		isOverdue = false
		if err == nil && len(pending) == 0 {
			return nil
		}
		if err == nil && (pendingCount < 0 || len(pending) < pendingCount) {
			lastProgress, pendingCount, resubmitTime = time.Now(), len(pending), time.Time{}
		}
		if err == nil && !time.Now().Before(resubmitTime) {
			// A validator that forwards only a part must not get the rest again.
			submit := o.Client.Submit
			if hasSubmitted {
				submit = o.Client.Resubmit
			}
			isOverdue = !resubmitTime.IsZero()
			err = submit(ctx, limitSize(pending))
			if err == nil {
				hasSubmitted, resubmitTime = true, time.Now().Add(resubmitBlocks*interval)
			}
		}
		if errors.As(err, new(signerError)) || errors.Is(err, api.ErrFork) {
			return err
		}
		if err != nil && !errors.Is(err, api.ErrUnavailable) || time.Since(lastProgress) >= o.Timeout {
			return errors.Join(ErrUnconfirmed, err)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return errors.Join(ErrUnconfirmed, context.Cause(ctx))
		}
	}
}

// pollPending returns the result of listPending from one validator, or if isOverdue from each.
func (o *Office) pollPending(
	listPending func() ([]ledger.Transaction, error), isOverdue bool,
) (pending []ledger.Transaction, _ error) {
	if !isOverdue {
		return listPending()
	}
	err := o.Client.AskEachValidator(func() (bool, error) {
		latest, err := listPending()
		if err == nil {
			pending = latest
		}
		return len(pending) == 0, err
	})
	return pending, api.IgnoreIncomplete(err)
}

// limitSize returns the shortest prefix of transactions that reaches maxPendingBytes, or all of them.
func limitSize(transactions []ledger.Transaction) []ledger.Transaction {
	size := 0
	for index, transaction := range transactions {
		if size += len(transaction); size >= maxPendingBytes {
			return transactions[:index+1]
		}
	}
	return transactions
}

// Result holds the proven outcomes of office transactions, row by row.
type Result struct {
	Height uint64 // of the last transaction
	// Outcomes is nil if a transaction executed in format 1, whose state does not hold outcomes.
	Outcomes []ledger.Outcome
	// Rejections describes the first rows whose outcome is not OutcomeConfirmed.
	Rejections []error
	// IsPartial reports that a payout's approval took effect without the rows in Rejections.
	IsPartial bool
	// WasExecuted reports that everything had executed before the call.
	WasExecuted bool
	// Warnings names the rows of a correction that had executed before the call, and that are reversed now.
	Warnings []error

	// paidRemovals is the element of Rejections that names the rows which a correction removes, but which are paid.
	paidRemovals error
	// reversedRows are the elements that name rows which a correction lists, but which are reversed.
	reversedRows []error
}

// executeTransactions executes transactions that have the same signers.
func (o *Office) executeTransactions(ctx context.Context, stage string, transactions []ledger.Transaction) (Result, error) {
	ids, rowCounts, totalCount := make([]chain.Hash, len(transactions)), make([]int, len(transactions)), 0
	for index, transaction := range transactions {
		contents, err := transaction.Decode()
		if err != nil {
			return Result{}, err
		}
		ids[index], rowCounts[index], totalCount = transaction.ComputeID(), contents.CountRows(), totalCount+contents.CountRows()
	}
	records, result := make(map[chain.Hash]system.Record), Result{WasExecuted: true}
	isExecuted := func(id chain.Hash) bool { return records[id].Height > 0 }
	startHeight := o.Client.GetVerifiedHeight()
	var signersCheckedAt time.Time
	var signersError error
	err := o.submitUntilExecuted(ctx, func() (pending []ledger.Transaction, err error) {
		// The signers are checked first: once they are revoked, what has not executed never will.
		if time.Since(signersCheckedAt) >= o.Client.Genesis.Parameters.BlockInterval {
			signersError = o.confirmRefusal(ctx, func() error { return o.checkSigners(ctx, transactions[0]) })
			if signersError != nil && !errors.As(signersError, new(signerError)) {
				return nil, signersError
			}
			signersCheckedAt = time.Now()
		}
		getRecords := o.Client.PollRecords
		if signersError != nil {
			getRecords = o.Client.GetRecords
		}
		latest, err := getRecords(ctx, slices.DeleteFunc(slices.Clone(ids), isExecuted))
		if errors.Is(err, api.ErrIncomplete) {
			return nil, fmt.Errorf("%s, but it may have executed before: %s", signersError.Error(), err.Error())
		}
		if err != nil {
			return nil, err
		}
		maps.Copy(records, latest)
		doneCount := totalCount
		for index, id := range ids {
			if !isExecuted(id) {
				pending, result.WasExecuted, doneCount = append(pending, transactions[index]), false, doneCount-rowCounts[index]
			}
		}
		if o.reportProgress(stage, doneCount, totalCount); len(pending) == 0 {
			return nil, nil
		}
		return pending, signersError
	})
	if err == nil {
		err = result.addOutcomes(records, ids, rowCounts)
	}
	// A validator may have omitted the records in the first poll.
	result.WasExecuted = err == nil && (result.WasExecuted || result.Height <= startHeight)
	return result, err
}

// addOutcomes sets Height and Outcomes from the records of the transactions with ids and rowCounts.
func (r *Result) addOutcomes(records map[chain.Hash]system.Record, ids []chain.Hash, rowCounts []int) error {
	hasOutcomes := true
	for index, id := range ids {
		record := records[id]
		outcomes, err := record.Outcomes.Expand(rowCounts[index])
		if err != nil {
			return err
		}
		r.Height, r.Outcomes, hasOutcomes = max(r.Height, record.Height), append(r.Outcomes, outcomes...), hasOutcomes && record.HasOutcomes()
	}
	if !hasOutcomes {
		r.Outcomes = nil
	}
	return nil
}

// FindRecords returns the IDs of the proposal's transactions, and the result of api.Client.GetRecords for them.
func (o *Office) FindRecords(ctx context.Context, proposal *Proposal) ([]chain.Hash, map[chain.Hash]system.Record, error) {
	ids, err := proposal.ListTransactionIDs()
	if err != nil {
		return nil, nil, err
	}
	records, err := o.Client.GetRecords(ctx, ids)
	return ids, records, err
}

// ReadResult is SubmitProposal without a submission, so one approval suffices. WasExecuted is false, and the rest of
// the result is empty, unless all transactions have executed.
func (o *Office) ReadResult(ctx context.Context, proposal *Proposal) (Result, error) {
	ids, records, err := o.FindRecords(ctx, proposal)
	if err != nil || len(records) < len(ids) {
		return Result{}, api.IgnoreIncomplete(err)
	}
	var rowCounts []int
	for _, contents := range proposal.listUnsigned() {
		rowCounts = append(rowCounts, contents.CountRows())
	}
	result := Result{WasExecuted: true}
	if err := result.addOutcomes(records, ids, rowCounts); err != nil {
		return Result{}, err
	}
	return o.explainOutcomes(ctx, proposal, result)
}

// SubmitProposal executes an approved proposal, unless it has executed already.
func (o *Office) SubmitProposal(ctx context.Context, proposal *Proposal) (Result, error) {
	return o.submitProposal(ctx, proposal, o.Key)
}

// submitProposal reads the balance of a payout's source with accountKey, if that holds it.
func (o *Office) submitProposal(
	ctx context.Context, proposal *Proposal, accountKey ed25519.PrivateKey,
) (Result, error) {
	transactions, err := proposal.assembleTransactions()
	if err == nil {
		err = cmp.Or(o.CheckChain(ctx, proposal), o.checkOwnRole(ctx, proposal.Action), o.checkAdmissible(ctx, proposal, transactions))
	}
	if err == nil && proposal.Kind == ledger.KindFundPayout {
		err = o.confirmRefusal(ctx, func() error {
			return o.checkFunds(ctx, proposal.Action, transactions[len(transactions)-1].ComputeID(), accountKey)
		})
	}
	if err != nil {
		return Result{}, err
	}
	result, err := o.executeTransactions(ctx, "Submitting", transactions)
	if err != nil {
		return result, err
	}
	return o.explainOutcomes(ctx, proposal, result)
}

// explainOutcomes returns result with the fields that follow from its Outcomes.
func (o *Office) explainOutcomes(ctx context.Context, proposal *Proposal, result Result) (_ Result, err error) {
	if rejection := o.findWholeRejection(ctx, proposal.Action, result.Outcomes); rejection != nil {
		result.Rejections = []error{rejection}
	} else if proposal.Kind == ledger.KindReversePayout {
		result.listRejections(nil)
	} else {
		err = o.verifyCorrection(ctx, proposal.Action, &result)
		result.listRejections(proposal.Outputs)
		if result.WasExecuted { // The state does not show whether a reversal preceded the correction.
			result.Warnings = result.reversedRows
		} else {
			result.Rejections = append(result.Rejections, result.reversedRows...)
		}
		if result.paidRemovals != nil {
			result.Rejections = append(result.Rejections, result.paidRemovals)
		}
		result.IsPartial = proposal.IsPayoutApproval() && len(result.Rejections) > 0
	}
	return result, err
}

// checkAdmissible lets an obsolete proposal pass only if all its transactions have executed, so that it gets their outcome.
func (o *Office) checkAdmissible(ctx context.Context, proposal *Proposal, transactions []ledger.Transaction) error {
	switch contents, err := transactions[0].Decode(); {
	case err != nil:
		return err
	case proposal.IsObsolete():
	case !contents.IsCurrent():
		return fmt.Errorf("the ledger admits no such %v without a known block; make a new proposal, %s", proposal.Kind, currentHeightRemedy)
	default:
		return o.checkFormat1Name(ctx, proposal.Action)
	}
	var ids []chain.Hash
	for _, transaction := range transactions {
		ids = append(ids, transaction.ComputeID())
	}
	return o.confirmRefusal(ctx, func() error {
		records, err := o.Client.GetRecords(ctx, ids)
		if api.IgnoreIncomplete(err) != nil || len(records) == len(ids) {
			return api.IgnoreIncomplete(err)
		}
		return errors.Join(fmt.Errorf("%d of its %d transactions have executed: %w", len(records), len(ids), ErrObsoleteProposal), err)
	})
}

// findWholeRejection returns the reason that applies to action rather than to one of its rows, if there is one.
func (o *Office) findWholeRejection(ctx context.Context, action Action, outcomes []ledger.Outcome) error {
	// A KindApprovePayout has no draft, so each of its transactions takes effect alone.
	if action.Kind == ledger.KindApprovePayout && slices.Contains(outcomes, ledger.OutcomeConfirmed) {
		return nil
	}
	for _, outcome := range outcomes {
		switch {
		case outcome == ledger.OutcomeExpired:
			return fmt.Errorf("%v; make a new one, and if the network's time has been ahead, do so %s", outcome, currentHeightRemedy)
		case outcome == ledger.OutcomePayoutClosed || outcome == ledger.OutcomeUnknownBlock || outcome == ledger.OutcomeRolesChanged:
			return errors.New(outcome.String())
		case outcome == ledger.OutcomeRevokedPayer && action.Kind == ledger.KindReversePayout:
			return fmt.Errorf("%v; make a new proposal that names another account with --to", outcome)
		case outcome == ledger.OutcomeRevokedPayer:
			return fmt.Errorf("%v; freeze that account and make a new proposal, or correct the payout with --from", outcome)
		case outcome == ledger.OutcomeApprovalChanged:
			return fmt.Errorf("%v; for a new payout choose a new name, and for a correction make a new proposal "+
				"with --api, or with --replaces and the latest approval, if every row of that took effect, so that the approvers see the difference", outcome)
		case outcome == ledger.OutcomeRepeatsEarlier && action.Kind == ledger.KindFundPayout:
			_, objections, _, _ := o.collectRepeatReviews(ctx, action)
			if len(objections) > 0 {
				return errors.Join(errors.New(outcome.String()), errors.Join(objections...))
			}
			return fmt.Errorf("%v; %s", outcome, getRepeatRemedy(action.Kind))
		case outcome == ledger.OutcomeRepeatsEarlier:
			return fmt.Errorf("%v; %s", outcome, getRepeatRemedy(action.Kind))
		case outcome == ledger.OutcomeMayRepeat:
			return fmt.Errorf("%v; check mixledger export account, and if it is still due, make a new proposal with --api or --known-block", outcome)
		case outcome == ledger.OutcomeInsufficientFunds && action.Kind == ledger.KindFundPayout:
			return fmt.Errorf("account %s cannot fund the unpaid rows; fund it, and approve the file in a new proposal",
				ledger.FormatAccount(action.Account))
		}
	}
	return nil
}

// listRejections fills in Rejections. outputs is empty, or has one element per outcome.
func (r *Result) listRejections(outputs []ledger.Output) {
	omittedCount := 0
	for index, outcome := range r.Outcomes {
		switch {
		case outcome == ledger.OutcomeConfirmed:
		case len(r.Rejections) == maxListedRows:
			omittedCount++
		case len(outputs) == 0:
			r.Rejections = append(r.Rejections, errors.New(outcome.String()))
		default:
			r.Rejections = append(r.Rejections, fmt.Errorf("account %s: %s", ledger.FormatAccount(outputs[index].Recipient), outcome))
		}
	}
	if omittedCount > 0 {
		r.Rejections = append(r.Rejections, fmt.Errorf("and %d more", omittedCount))
	}
}

// PrepareKeyReplacement returns the action that moves account from its current key to newKey.
func (o *Office) PrepareKeyReplacement(ctx context.Context, account uint32, newKey chain.Key) (Action, error) {
	info, err := o.Client.GetAccount(ctx, account)
	if err != nil {
		return Action{}, err
	}
	enrolments, err := o.findEnrolments(ctx, []chain.Key{newKey})
	err = api.IgnoreIncomplete(err)
	if entry, isUsed := enrolments[newKey]; isUsed {
		err = cmp.Or(entry.Refusal, fmt.Errorf("the request's key already belongs to account %s", ledger.FormatAccount(entry.Account)))
	}
	return Action{Kind: ledger.KindReplaceKey, Account: account, Keys: []chain.Key{info.Key, newKey}}, err
}
