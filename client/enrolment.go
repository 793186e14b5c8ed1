package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/enrolment"
)

// BeginEnrolment returns the request code that answers a registrar's invitation code. It serves the first enrolment,
// a token renewal and a key replacement alike. Save the credentials before showing the result.
func (c *Credentials) BeginEnrolment(network *Network, invitation string) (request string, err error) {
	certificate, err := enrolment.DecodeInvitation(invitation)
	if err != nil {
		return "", fmt.Errorf("%w: invitation: %w", ErrInvalidCode, err)
	}
	blinded, err := c.BeginTokenRequest(network, certificate)
	if err != nil {
		return "", fmt.Errorf("%w: invitation: %w", ErrInvalidCode, err)
	}
	key := ed25519.NewKeyFromSeed(c.AccountSeed[:])
	return enrolment.EncodeRequest(key, enrolment.ComputePeriodID(certificate), blinded), nil
}

// FinishEnrolment takes the account and the token from a registrar's grant code. Save the credentials afterwards.
func (c *Credentials) FinishEnrolment(network *Network, grantCode string) error {
	grant, err := enrolment.DecodeGrant(grantCode)
	if err != nil {
		return fmt.Errorf("%w: grant: %w", ErrInvalidCode, err)
	}
	account := AccountFromIndex(grant.Account)
	if c.Enrolled && c.GetAccount() != account {
		return fmt.Errorf("%w: grant is for account %s, but this wallet holds %s",
			ErrInvalidCode, account, c.GetAccount())
	}
	if err := c.FinishTokenRequest(network, grant.BlindSignature); c.Enrolled && errors.Is(err, ErrNoTokenRequest) {
		return fmt.Errorf("%w: this wallet has already accepted a grant for account %s; "+
			"to renew, make a request first: %w",
			ErrInvalidCode, account, err)
	} else if err != nil {
		return fmt.Errorf("%w: grant does not answer this wallet's latest request: %w", ErrInvalidCode, err)
	}
	if !c.Enrolled {
		// After a key replacement the account already has a sequence number, which the client must query.
		c.IsSeedGenerated, c.EnrolledAt = !c.Restored, time.Now().Unix()
		c.Account, c.Enrolled, c.Restored = grant.Account, true, true
	}
	return nil
}

// GetAccount returns the wallet's account, or the zero value before enrolment.
func (c *Credentials) GetAccount() Account {
	if !c.Enrolled {
		return Account{}
	}
	return AccountFromIndex(c.Account)
}
