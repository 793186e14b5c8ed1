// Package enrolment defines the three codes that a registrar and a phone exchange as text or as a QR code.
//
//	registrar -> every phone   invitation: the token certificate of the current period, and a proof of its authority
//	phone -> registrar         request:    the account's public key and a blinded device key
//	registrar -> phone         grant:      the account number, the blind signature and validators' addresses
//
// No code is secret. A code is a prefix followed by base32, so it fits the alphanumeric mode of a QR code.
package enrolment

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/crypto/token"
)

const (
	invitationPrefix = "INVITATION1:"
	requestPrefix    = "REQUEST1:"
	grantPrefix      = "GRANT1:"

	periodIDSize   = 4
	requestContext = "mixledger enrolment request v1\x00"
)

// EncodeInvitation returns the invitation for a token certificate. If the token authority in genesis did not sign
// it, certificate is followed by an encoded ledger.RoleProof.
func EncodeInvitation(certificate []byte) string {
	return textcode.Encode(invitationPrefix, certificate)
}

// DecodeInvitation inverts EncodeInvitation. It verifies nothing but the checksum.
func DecodeInvitation(code string) ([]byte, error) {
	return textcode.Decode(invitationPrefix, code, token.CertificateSize)
}

// cutCode splits text before the first prefix, in any letter case. code is empty if there is none.
func cutCode(text, prefix string) (before, code string) {
	for end := len(prefix); end <= len(text); end++ {
		if start := end - len(prefix); text[end-1] == ':' && strings.EqualFold(text[start:end], prefix) {
			return strings.TrimSpace(text[:start]), text[start:]
		}
	}
	return text, ""
}

// CutRequest splits text into a label and the request code that follows it, if any.
func CutRequest(text string) (label, code string) { return cutCode(text, requestPrefix) }

// PeriodID identifies the invitation that a request answers.
type PeriodID [periodIDSize]byte

// ComputePeriodID returns the id of a token certificate.
func ComputePeriodID(certificate []byte) PeriodID {
	return PeriodID(textcode.ComputeChecksum(invitationPrefix, certificate[:min(len(certificate), token.CertificateSize)]))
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
	return textcode.Encode(requestPrefix, contents, ed25519.Sign(accountKey, append([]byte(requestContext), contents...)))
}

// DecodeRequest parses code and verifies its signature.
func DecodeRequest(code string) (Request, error) {
	const contentsSize = ed25519.PublicKeySize + periodIDSize + token.SignatureSize
	payload, err := textcode.Decode(requestPrefix, code, contentsSize+ed25519.SignatureSize)
	if err != nil {
		return Request{}, err
	}
	request := Request{
		AccountKey: [32]byte(payload),
		Period:     PeriodID(payload[ed25519.PublicKeySize:]),
		Blinded:    payload[ed25519.PublicKeySize+periodIDSize : contentsSize],
	}
	if !ed25519.Verify(request.AccountKey[:], append([]byte(requestContext), payload[:contentsSize]...), payload[contentsSize:]) { // also false for a longer payload
		return Request{}, errors.New("request is not signed by its account key")
	}
	return request, nil
}

// MaxAddressCount bounds Grant.ValidatorAddresses.
const MaxAddressCount = 4

// Grant is the registrar's answer to a Request.
type Grant struct {
	Account        uint32
	BlindSignature []byte
	// ValidatorAddresses tells a phone where to ask for roster changes if it reaches no validator that genesis lists.
	ValidatorAddresses []string
}

// Encode returns the grant code.
func (g Grant) Encode() string {
	return textcode.Encode(grantPrefix, binary.BigEndian.AppendUint32(nil, g.Account), g.BlindSignature, []byte(strings.Join(g.ValidatorAddresses, " ")))
}

// DecodeGrant parses code, which may be a whole line of the registrar's output. The phone verifies the
// signature when it unblinds it.
func DecodeGrant(code string) (Grant, error) {
	const fixedSize = 4 + token.SignatureSize
	if _, found := cutCode(code, grantPrefix); found != "" {
		if count := strings.Count(strings.ToUpper(found), grantPrefix); count > 1 {
			return Grant{}, fmt.Errorf("the text holds %d grants; pass only this phone's line", count)
		}
		code = strings.TrimRight(found, ", \r\n")
	}
	payload, err := textcode.Decode(grantPrefix, code, fixedSize)
	if err != nil {
		return Grant{}, err
	}
	addresses := strings.Fields(string(payload[fixedSize:]))
	return Grant{binary.BigEndian.Uint32(payload), payload[4:fixedSize], addresses[:min(len(addresses), MaxAddressCount)]}, nil
}
