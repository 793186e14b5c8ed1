package office

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/enrolment"
)

// EnrolKeys returns the account of each key, and opens one for each key that has none.
func (o *Office) EnrolKeys(ctx context.Context, keys []chain.Key) (map[chain.Key]uint32, error) {
	if err := o.requireRole(api.RoleRegistrar, "a registrar"); err != nil {
		return nil, err
	}
	accounts, err := o.Client.FindAccounts(ctx, keys)
	if err != nil {
		return nil, err
	}
	newKeys := slices.DeleteFunc(slices.Clone(keys), func(key chain.Key) bool { _, exists := accounts[key]; return exists })
	if len(newKeys) == 0 {
		return accounts, nil
	}
	var transactions []ledger.Transaction
	for chunk := range slices.Chunk(newKeys, ledger.MaxRows) {
		contents := ledger.Contents{Kind: ledger.KindEnrol, Salt: drawSalt()}
		for _, key := range chunk {
			contents.Keys = append(contents.Keys, key)
		}
		transaction, err := contents.Sign(o.Client.Genesis.ID(), o.Key)
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, transaction)
	}
	result, err := o.executeTransactions(ctx, "Enrolling", transactions, len(newKeys))
	if err != nil {
		return nil, err
	}
	if accounts, err = o.Client.FindAccounts(ctx, keys); err != nil {
		return nil, errors.Join(ErrUnconfirmed, err)
	}
	for index, key := range newKeys {
		if _, exists := accounts[key]; exists {
			continue
		}
		if outcome := result.Outcomes[index]; outcome != ledger.OutcomeConfirmed && outcome != ledger.OutcomeDuplicateKey {
			return nil, fmt.Errorf("key %s was rejected: %s", key, outcome)
		}
		return nil, ErrUnconfirmed // The client moved to a validator that is a block behind.
	}
	return accounts, nil
}

// Applicant is one request code and the answer to it.
type Applicant struct {
	Line int // in the input, from 1
	enrolment.Request
	enrolment.Grant
}

// ParseRequests reads one request code per line, and names every bad line.
func ParseRequests(text string, issuer *token.Issuer) ([]Applicant, error) {
	if expiry, err := token.ReadExpiry(issuer.Certificate()); err != nil || time.Now().After(expiry) {
		return nil, errors.Join(fmt.Errorf("the token period ended on %s; start a new one", expiry.Format(time.DateOnly)), err)
	}
	period := enrolment.ComputePeriodID(issuer.Certificate())
	var applicants []Applicant
	var problems []error
	for index, line := range strings.Split(text, "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		request, err := enrolment.DecodeRequest(line)
		if err == nil && request.Period != period {
			err = errors.New("request answers another period's invitation; give the phone the current one")
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", index+1, err))
		}
		applicants = append(applicants, Applicant{Line: index + 1, Request: request})
	}
	if len(applicants) == 0 {
		return nil, errors.New("there is no request code")
	}
	return applicants, errors.Join(problems...)
}

// GrantRequests fills in each applicant's Grant. With openAccounts false, every key must already have an account.
func (o *Office) GrantRequests(ctx context.Context, issuer *token.Issuer, applicants []Applicant, openAccounts bool) error {
	keys := make([]chain.Key, len(applicants))
	for index, applicant := range applicants {
		keys[index] = applicant.AccountKey
	}
	findAccounts := o.Client.FindAccounts
	if openAccounts {
		findAccounts = o.EnrolKeys
	}
	accounts, err := findAccounts(ctx, keys)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range applicants {
		group.Go(func() (err error) {
			applicant := &applicants[index]
			var exists bool
			if applicant.Account, exists = accounts[applicant.AccountKey]; !exists {
				return fmt.Errorf("line %d: no account has the request's key; enrol it, or submit the key replacement first", applicant.Line)
			}
			if applicant.BlindSignature, err = issuer.SignBlinded(applicant.Blinded); err != nil {
				return fmt.Errorf("line %d: %w", applicant.Line, err)
			}
			return nil
		})
	}
	return group.Wait()
}
