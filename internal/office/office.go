// Package office carries out the office's work through a validator's API: proposals that two approvers sign,
// enrolment, freezing and payout runs. It keeps no state of its own. The ledger makes every operation idempotent, so
// the remedy for any interruption is to repeat the command.
package office

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api"
)

// ErrUnconfirmed reports that no outcome arrived within Office.Timeout.
var ErrUnconfirmed = errors.New("unconfirmed: no outcome yet, and it may still execute; do not pay in another way, and repeat this command, which is safe")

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
	// OnProgress, if set, receives the number of rows of a stage that have an outcome.
	OnProgress func(stage string, doneCount, totalCount int)
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) chain.Key {
	return chain.Key(key.Public().(ed25519.PublicKey))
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
	for {
		pending, err := listPending()
		if err == nil && len(pending) == 0 {
			return nil
		}
		if err == nil && (pendingCount < 0 || len(pending) < pendingCount) {
			lastProgress, pendingCount, resubmitTime = time.Now(), len(pending), time.Time{}
		}
		if err == nil && !time.Now().Before(resubmitTime) {
			if !resubmitTime.IsZero() {
				o.Client.SwitchValidator()
			}
			if err = o.Client.Submit(ctx, limitSize(pending)); err == nil {
				resubmitTime = time.Now().Add(resubmitBlocks * interval)
			}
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

// Result holds the outcomes of office transactions, row by row, as a validator reports them.
type Result struct {
	Height   uint64 // of the last transaction
	Outcomes []ledger.Outcome
	// Rejections describes the rows whose outcome is not OutcomeConfirmed.
	Rejections []error
	// WasExecuted reports that everything had executed before the call.
	WasExecuted bool
}

// executeTransactions executes transactions signed by role keys. They have rowCount rows in all.
func (o *Office) executeTransactions(ctx context.Context, stage string, transactions []ledger.Transaction, rowCount int) (Result, error) {
	results := make(map[chain.Hash]api.OfficeResult)
	ids := make([]chain.Hash, len(transactions))
	for index, transaction := range transactions {
		ids[index] = transaction.ComputeID()
	}
	result, doneCount := Result{WasExecuted: true}, 0
	err := o.submitUntilExecuted(ctx, func() (pending []ledger.Transaction, err error) {
		pendingIDs := slices.DeleteFunc(slices.Clone(ids), func(id chain.Hash) bool { return results[id].Height > 0 })
		latest, err := o.Client.GetResults(ctx, pendingIDs)
		if err != nil {
			return nil, err
		}
		for index, id := range pendingIDs {
			results[id] = latest[index]
			doneCount += len(latest[index].Outcomes)
		}
		for index, id := range ids {
			if results[id].Height == 0 {
				pending, result.WasExecuted = append(pending, transactions[index]), false
			}
		}
		o.reportProgress(stage, min(doneCount, rowCount), rowCount)
		return pending, nil
	})
	for _, id := range ids {
		result.Height, result.Outcomes = max(result.Height, results[id].Height), append(result.Outcomes, results[id].Outcomes...)
	}
	if err == nil && len(result.Outcomes) != rowCount {
		err = fmt.Errorf("validator reported %d outcomes, expected %d", len(result.Outcomes), rowCount)
	}
	return result, err
}

// SubmitProposal executes an approved proposal, unless it has executed already.
func (o *Office) SubmitProposal(ctx context.Context, proposal *Proposal) (Result, error) {
	transactions, err := proposal.assembleTransactions()
	if err != nil {
		return Result{}, err
	}
	result, err := o.executeTransactions(ctx, "Submitting", transactions, max(1, len(proposal.Outputs)))
	if err == nil {
		result.listRejections(proposal.Outputs)
	}
	return result, err
}

// listRejections fills in Rejections. outputs is empty, or has one element per outcome.
func (r *Result) listRejections(outputs []ledger.Output) {
	for index, outcome := range r.Outcomes {
		switch {
		case outcome == ledger.OutcomeConfirmed:
		case len(outputs) == 0:
			r.Rejections = append(r.Rejections, errors.New(outcome.String()))
		default:
			r.Rejections = append(r.Rejections, fmt.Errorf("account %s: %s", ledger.FormatAccount(outputs[index].Recipient), outcome))
		}
	}
}

// PrepareKeyReplacement returns the action that moves account from its current key to newKey.
func (o *Office) PrepareKeyReplacement(ctx context.Context, account uint32, newKey chain.Key) (Action, error) {
	info, err := o.Client.GetAccount(ctx, account)
	if err != nil {
		return Action{}, err
	}
	owners, err := o.Client.FindAccounts(ctx, []chain.Key{newKey})
	if owner, isUsed := owners[newKey]; isUsed {
		err = fmt.Errorf("the request's key already belongs to account %s", ledger.FormatAccount(owner))
	}
	return Action{Kind: ledger.KindReplaceKey, Account: account, Keys: []chain.Key{info.Key, newKey}}, err
}

func (o *Office) requireRole(roles api.Role, name string) error {
	if key := GetPublicKey(o.Key); api.FindRoles(o.Client.Genesis, key)&roles == 0 {
		return fmt.Errorf("key %s is not %s in this genesis file", key, name)
	}
	return nil
}

// SetFrozen freezes or unfreezes account. It needs one registrar or approver, and not the phone.
func (o *Office) SetFrozen(ctx context.Context, account uint32, frozen bool) (Result, error) {
	if err := o.requireRole(api.RoleRegistrar|api.RoleApprover, "a registrar or an approver"); err != nil {
		return Result{}, err
	}
	contents := ledger.Contents{Kind: ledger.KindUnfreeze, Account: account, Salt: drawSalt()}
	if frozen {
		contents.Kind = ledger.KindFreeze
	}
	transaction, err := contents.Sign(o.Client.Genesis.ID(), o.Key)
	if err != nil {
		return Result{}, err
	}
	result, err := o.executeTransactions(ctx, "Submitting", []ledger.Transaction{transaction}, 1)
	result.listRejections(nil)
	return result, err
}
