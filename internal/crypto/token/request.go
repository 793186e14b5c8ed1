package token

import (
	"crypto/sha3"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/blindsign/blindrsa"
)

// Request is a phone's side of one blind issuance.
type Request struct {
	certificate []byte
	client      blindrsa.Client
	state       blindrsa.State
	blinded     []byte
}

// NewRequest verifies certificate against authority and blinds the X25519 public key deviceKey.
//
// The blinding factor derives from the secret seed, so a phone that stores seed can
// rebuild the same Request after a restart. Erase seed after Finalize: it links the
// token to the blinded message.
func NewRequest(authority [32]byte, certificate []byte, deviceKey, seed [32]byte) (*Request, error) {
	key, err := verifyCertificate(authority, certificate)
	if err != nil {
		return nil, err
	}
	client, err := blindrsa.NewClient(variant, key)
	if err != nil {
		return nil, fmt.Errorf("token: create blinding client: %w", err)
	}
	random := sha3.NewSHAKE256()
	_, _ = random.Write(slices.Concat([]byte("mixledger token blinding v1\x00"), seed[:], deviceKey[:], certificate))
	blinded, state, err := client.Blind(random, buildMessage(deviceKey))
	if err != nil {
		return nil, fmt.Errorf("token: blind device key: %w", err)
	}
	return &Request{certificate: slices.Clone(certificate), client: client, state: state, blinded: blinded}, nil
}

// Blinded returns the SignatureSize bytes to pass to Issuer.SignBlinded.
func (r *Request) Blinded() []byte { return slices.Clone(r.blinded) }

// Finalize unblinds and verifies the issuer's signature, and returns the token.
func (r *Request) Finalize(blindSignature []byte) ([]byte, error) {
	signature, err := r.client.Finalize(r.state, blindSignature)
	if err != nil {
		return nil, fmt.Errorf("%w: blind signature: %w", ErrInvalid, err)
	}
	return slices.Concat(r.certificate, signature), nil
}
