// Package enrolment defines the three codes that a registrar and a phone exchange as text or as a QR code.
//
//	registrar -> every phone   invitation: the token certificate of the current period
//	phone -> registrar         request:    the account's public key and a blinded device key
//	registrar -> phone         grant:      the account number and the blind signature
//
// No code is secret. A code is a prefix followed by base32, so it fits the alphanumeric mode of a QR code.
package enrolment

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/crypto/token"
)

const (
	invitationPrefix = "INVITATION1:"
	requestPrefix    = "REQUEST1:"
	grantPrefix      = "GRANT1:"

	checksumSize   = 4
	periodIDSize   = 4
	requestContext = "mixledger enrolment request v1\x00"
)

var codeEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

func computeChecksum(prefix string, payload []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte(prefix), payload))
	return digest[:checksumSize]
}

func encodeCode(prefix string, fields ...[]byte) string {
	payload := slices.Concat(fields...)
	return prefix + codeEncoding.EncodeToString(append(payload, computeChecksum(prefix, payload)...))
}

// decodeCode ignores letter case and white space, which messaging apps and line wrapping change.
func decodeCode(prefix, code string, payloadSize int) ([]byte, error) {
	text, hasPrefix := strings.CutPrefix(strings.ToUpper(strings.Join(strings.Fields(strings.TrimPrefix(code, "\ufeff")), "")), prefix)
	if !hasPrefix {
		return nil, fmt.Errorf("code does not start with %q", prefix)
	}
	if expected := codeEncoding.EncodedLen(payloadSize + checksumSize); len(text) != expected {
		return nil, fmt.Errorf("code has %d characters after %q, expected %d; copy it again", len(text), prefix, expected)
	}
	data, err := codeEncoding.DecodeString(text)
	if err != nil || len(data) != payloadSize+checksumSize || !bytes.Equal(data[payloadSize:], computeChecksum(prefix, data[:payloadSize])) {
		return nil, errors.New("checksum of the code does not match; copy it again")
	}
	return data[:payloadSize], nil
}

// EncodeInvitation returns the invitation for a token certificate.
func EncodeInvitation(certificate []byte) string { return encodeCode(invitationPrefix, certificate) }

// DecodeInvitation returns the token certificate in code, unverified.
func DecodeInvitation(code string) ([]byte, error) {
	return decodeCode(invitationPrefix, code, token.CertificateSize)
}

// PeriodID identifies the invitation that a request answers.
type PeriodID [periodIDSize]byte

// ComputePeriodID returns the id of a token certificate.
func ComputePeriodID(certificate []byte) PeriodID {
	return PeriodID(computeChecksum(invitationPrefix, certificate))
}

// Request is a verified request code.
type Request struct {
	AccountKey [32]byte
	Period     PeriodID
	Blinded    []byte
}

// EncodeRequest returns a request signed by accountKey, so that only the holder of an account can renew its token.
func EncodeRequest(accountKey ed25519.PrivateKey, period PeriodID, blinded []byte) string {
	contents := slices.Concat(accountKey.Public().(ed25519.PublicKey), period[:], blinded)
	return encodeCode(requestPrefix, contents, ed25519.Sign(accountKey, append([]byte(requestContext), contents...)))
}

// DecodeRequest parses code and verifies its signature.
func DecodeRequest(code string) (Request, error) {
	const contentsSize = ed25519.PublicKeySize + periodIDSize + token.SignatureSize
	payload, err := decodeCode(requestPrefix, code, contentsSize+ed25519.SignatureSize)
	if err != nil {
		return Request{}, err
	}
	request := Request{
		AccountKey: [32]byte(payload),
		Period:     PeriodID(payload[ed25519.PublicKeySize:]),
		Blinded:    payload[ed25519.PublicKeySize+periodIDSize : contentsSize],
	}
	if !ed25519.Verify(request.AccountKey[:], append([]byte(requestContext), payload[:contentsSize]...), payload[contentsSize:]) {
		return Request{}, errors.New("request is not signed by its account key")
	}
	return request, nil
}

// Grant is the registrar's answer to a Request.
type Grant struct {
	Account        uint32
	BlindSignature []byte
}

// Encode returns the grant code.
func (g Grant) Encode() string {
	return encodeCode(grantPrefix, binary.BigEndian.AppendUint32(nil, g.Account), g.BlindSignature)
}

// DecodeGrant parses code, which may follow an account number as in the registrar's output. The phone verifies the
// signature when it unblinds it.
func DecodeGrant(code string) (Grant, error) {
	payload, err := decodeCode(grantPrefix, strings.TrimLeft(code, "0123456789 "), 4+token.SignatureSize)
	if err != nil {
		return Grant{}, err
	}
	return Grant{Account: binary.BigEndian.Uint32(payload), BlindSignature: payload[4:]}, nil
}
