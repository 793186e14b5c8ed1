package office

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api"
)

// maxEnrolmentKeys keeps a transaction near half of the smallest max_block_bytes.
const maxEnrolmentKeys = 1000

// Enrolment is the account of a key, or the reason why it has none.
type Enrolment struct {
	Account uint32
	Refusal error
}

// findEnrolments returns an entry for each key that has an account, or that was replaced in format 1. It may return
// entries with api.ErrIncomplete.
func (o *Office) findEnrolments(ctx context.Context, keys []chain.Key) (map[chain.Key]Enrolment, error) {
	owners, err := o.Client.FindAccounts(ctx, keys)
	enrolments := make(map[chain.Key]Enrolment, len(keys))
	for key, account := range owners.Accounts {
		enrolments[key] = Enrolment{Account: account}
	}
	for key := range owners.Replaced {
		if _, hasAccount := owners.Accounts[key]; !hasAccount {
			enrolments[key] = Enrolment{Refusal: errors.Join(errors.New(ledger.OutcomeRetiredKey.String()), err)}
		}
	}
	return enrolments, err
}

// findCurrentEnrolments is findEnrolments on a current block, so that no replaced key has an account.
func (o *Office) findCurrentEnrolments(ctx context.Context, keys []chain.Key) (map[chain.Key]Enrolment, error) {
	if err := o.Client.WaitForCurrentBlock(ctx); err != nil {
		return nil, err
	}
	return o.findEnrolments(ctx, keys)
}

// EnrolKeys returns an entry for each key, and opens an account for each new key.
func (o *Office) EnrolKeys(ctx context.Context, keys []chain.Key) (map[chain.Key]Enrolment, error) {
	if _, err := o.requireRole(ctx, ledger.RoleRegistrar); err != nil {
		return nil, err
	}
	enrolments, err := o.findEnrolments(ctx, keys)
	if len(enrolments) > 0 { // The ledger decides on a new key, so only a known one needs a current block.
		enrolments, err = o.findCurrentEnrolments(ctx, keys)
	}
	err = api.IgnoreIncomplete(err)
	newKeys := slices.DeleteFunc(slices.Clone(keys), func(key chain.Key) bool { _, isKnown := enrolments[key]; return isKnown })
	if err != nil || len(newKeys) == 0 {
		return enrolments, err
	}
	var transactions []ledger.Transaction
	for chunk := range slices.Chunk(newKeys, maxEnrolmentKeys) {
		contents := ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Salt: drawSalt()}
		for _, key := range chunk {
			contents.Keys = append(contents.Keys, key)
		}
		transaction, err := contents.Sign(o.Client.Genesis.ID(), o.Key)
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, transaction)
	}
	result, err := o.executeTransactions(ctx, "Enrolling", transactions)
	if err != nil {
		return nil, err
	}
	o.Client.MarkCurrent()
	opened, err := o.findEnrolments(ctx, newKeys)
	if api.IgnoreIncomplete(err) != nil {
		return nil, errors.Join(ErrUnconfirmed, err)
	}
	for index, key := range newKeys {
		entry, isKnown := opened[key]
		if outcome := result.Outcomes[index]; outcome != ledger.OutcomeConfirmed && outcome != ledger.OutcomeDuplicateKey {
			entry = Enrolment{Refusal: errors.New(outcome.String())}
		} else if !isKnown {
			return nil, errors.Join(ErrUnconfirmed, err) // Every reachable validator omitted the key.
		}
		enrolments[key] = entry
	}
	return enrolments, nil
}

var errNoAccount = errors.New("no account has the request's key; enrol it, or submit the key replacement first")

// checkPeriodOpen refuses an issuer whose tokens have expired by the time of the latest certified block.
func (o *Office) checkPeriodOpen(ctx context.Context, issuer *token.Issuer) error {
	expiry, expiryError := token.ReadExpiry(issuer.Certificate())
	now, timeError := o.GetTime(ctx)
	if err := errors.Join(expiryError, timeError); err != nil || now.Before(expiry) {
		return err
	}
	return fmt.Errorf("the period's tokens expired on %s, and the network's time is %s; start a new period",
		expiry.UTC().Format(time.DateOnly), now.Format(time.RFC3339))
}

// GrantRequests fills in each applicant's Grant or Refusal. With openAccounts false, a key without an account is refused.
func (o *Office) GrantRequests(ctx context.Context, issuer *token.Issuer, applicants []Applicant, openAccounts bool) error {
	roles, err := o.requireRole(ctx, ledger.RoleRegistrar)
	if err != nil {
		return err
	}
	if _, err := roles.FindTokenAuthority(issuer.Certificate()); err != nil {
		return fmt.Errorf("%w; start a new period", err)
	}
	if err := o.checkPeriodOpen(ctx, issuer); err != nil {
		return err
	}
	var keys []chain.Key
	for _, applicant := range applicants {
		if !applicant.isInvalid {
			keys = append(keys, applicant.AccountKey)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	findEnrolments := o.findCurrentEnrolments
	if openAccounts {
		findEnrolments = o.EnrolKeys
	}
	enrolments, err := findEnrolments(ctx, keys)
	if api.IgnoreIncomplete(err) != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range applicants {
		applicant := &applicants[index]
		if applicant.isInvalid {
			continue
		}
		entry, isKnown := enrolments[applicant.AccountKey]
		if !isKnown {
			entry.Refusal = errors.Join(errNoAccount, err)
		}
		if applicant.Grant, applicant.Refusal = (enrolment.Grant{}), entry.Refusal; entry.Refusal != nil {
			continue
		}
		group.Go(func() error {
			applicant.Account = entry.Account
			applicant.BlindSignature, applicant.Refusal = issuer.SignBlinded(applicant.Blinded)
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}
