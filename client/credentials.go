package client

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

var (
	// ErrNoCredentials reports a Store in which SaveCredentials has not been called.
	ErrNoCredentials = errors.New("client: store holds no credentials")
	// ErrNoTokenRequest reports FinishTokenRequest without a preceding BeginTokenRequest.
	ErrNoTokenRequest = errors.New("client: no token request is pending")
)

// Credentials are a wallet's secrets. The account key signs transactions and the device
// key connects to entries; the two are independent, and no party sees both.
type Credentials struct {
	// Account is the account's index in the ledger, not the number that people see; use GetAccount. FinishEnrolment
	// sets it and Enrolled.
	Account  uint32 `json:"account"`
	Enrolled bool   `json:"enrolled"`
	// Restored marks an account that may have sent transactions from another device. The
	// client then queries its sequence number before it signs, and its account number
	// too unless Enrolled is set; see Balance.Account.
	Restored bool `json:"restored"`
	// IsSeedGenerated marks an AccountSeed that was made for this enrolment. Any earlier transactions of the account
	// are then those of a replaced key.
	IsSeedGenerated bool `json:"seed_generated,omitempty"`
	// EnrolledAt is the Unix time of the first FinishEnrolment by the phone's clock, or 0 if that is unknown.
	EnrolledAt int64 `json:"enrolled_at,omitempty"`
	// AccountSeed is an Ed25519 seed.
	AccountSeed [32]byte `json:"account_seed"`
	// DeviceKey is an X25519 private key, and Token admits it to entries.
	DeviceKey [32]byte `json:"device_key"`
	Token     []byte   `json:"token"`
	// TokenRequest is the state between BeginTokenRequest and FinishTokenRequest.
	TokenRequest *TokenRequest `json:"token_request,omitempty"`
}

// TokenRequest is the secret state of a blind token issuance.
type TokenRequest struct {
	Certificate  []byte   `json:"certificate"`
	BlindingSeed [32]byte `json:"blinding_seed"`
	// Authority signed Certificate. Zero means the token authority in genesis.
	Authority [32]byte `json:"authority,omitzero"`
}

func generateSecret() (secret [32]byte) {
	_, _ = rand.Read(secret[:])
	return secret
}

// NewCredentials generates an account key and a device key.
func NewCredentials() Credentials {
	return Credentials{AccountSeed: generateSecret(), DeviceKey: generateSecret()}
}

// RestoreCredentials returns the account key of a recovery phrase with a new device key, which needs a token.
func RestoreCredentials(phrase string) (Credentials, error) {
	seed, err := decodePhrase(phrase)
	if err != nil {
		return Credentials{}, err
	}
	return Credentials{AccountSeed: seed, DeviceKey: generateSecret(), Restored: true}, nil
}

// GetRecoveryPhrase returns the 18 words that RestoreCredentials accepts.
func (c *Credentials) GetRecoveryPhrase() string { return encodePhrase(c.AccountSeed) }

// GetAccountPublicKey returns the Ed25519 public key that a registrar enrols.
func (c *Credentials) GetAccountPublicKey() [32]byte {
	return [32]byte(ed25519.NewKeyFromSeed(c.AccountSeed[:])[ed25519.SeedSize:])
}

// GetDevicePublicKey returns the X25519 public key that entries see. A registrar must not see it.
func (c *Credentials) GetDevicePublicKey() [32]byte { return phonelink.DerivePublicKey(c.DeviceKey) }

// GetTokenExpiry returns the time at which Token expires, or the zero time if there is none.
func (c *Credentials) GetTokenExpiry() time.Time {
	expiry, _ := token.ReadExpiry(c.Token)
	return expiry
}

// BeginTokenRequest returns the blinded message that the registrar who holds certificate
// must sign. Repeating the call returns the same message. Save the credentials afterwards.
// certificate is the content of an invitation, which includes a proof of its token
// authority if genesis does not list that key.
func (c *Credentials) BeginTokenRequest(network *Network, certificate []byte) ([]byte, error) {
	size := min(len(certificate), token.CertificateSize)
	roles, err := ledger.VerifyRoleProof(network.genesis, new(bls.Scheme), certificate[size:])
	if err != nil {
		return nil, err
	}
	pending := &TokenRequest{Certificate: certificate[:size], BlindingSeed: generateSecret()}
	if pending.Authority, err = roles.FindTokenAuthority(pending.Certificate); err != nil {
		return nil, err
	}
	if c.TokenRequest != nil {
		pending.BlindingSeed = c.TokenRequest.BlindingSeed
	}
	request, err := c.buildTokenRequest(network, pending)
	if err != nil {
		return nil, err
	}
	c.TokenRequest = pending
	return request.Blinded(), nil
}

// FinishTokenRequest sets Token from the registrar's blind signature. Save the credentials afterwards.
func (c *Credentials) FinishTokenRequest(network *Network, blindSignature []byte) error {
	if c.TokenRequest == nil {
		return ErrNoTokenRequest
	}
	request, err := c.buildTokenRequest(network, c.TokenRequest)
	if err != nil {
		return err
	}
	deviceToken, err := request.Finalize(blindSignature)
	if err != nil {
		return err
	}
	c.Token, c.TokenRequest = deviceToken, nil
	return nil
}

func (c *Credentials) buildTokenRequest(network *Network, pending *TokenRequest) (*token.Request, error) {
	return token.NewRequest(cmp.Or(pending.Authority, network.genesis.Roles.TokenAuthority), pending.Certificate, c.GetDevicePublicKey(), pending.BlindingSeed)
}

// SaveCredentials durably writes credentials to store.
func SaveCredentials(store Store, credentials Credentials) error {
	if err := store.Commit(map[string][]byte{credentialsKey: encodeRecord(credentials)}); err != nil {
		return fmt.Errorf("client: save credentials: %w", err)
	}
	return nil
}

// LoadCredentials reads what SaveCredentials wrote, or returns ErrNoCredentials.
func LoadCredentials(store Store) (Credentials, error) {
	records, err := store.Load()
	if err != nil {
		return Credentials{}, fmt.Errorf("client: load credentials: %w", err)
	}
	if records[credentialsKey] == nil {
		return Credentials{}, ErrNoCredentials
	}
	var credentials Credentials
	err = decodeRecord(credentialsKey, records[credentialsKey], &credentials)
	return credentials, err
}
