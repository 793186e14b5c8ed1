// Package enrolment defines the codes that a registrar and a phone exchange as text or as a QR code.
//
//	registrar -> every phone   invitation: the token certificate of the current period, and a proof of its authority
//	phone -> registrar         request:    the account's public key and a blinded device key
//	registrar -> phone         grant:      the account number and the blind signature
//	registrar -> every phone   rosters:    the certified roster changes, for a phone that knows no current validator
//
// No code is secret. A code is a prefix followed by base32, so it fits the alphanumeric mode of a QR code.
package enrolment

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/crypto/token"
)

const (
	invitationPrefix = "INVITATION1:"
	requestPrefix    = "REQUEST1:"
	grantPrefix      = "GRANT1:"
	rostersPrefix    = "ROSTERS1:"

	periodIDSize   = 4
	requestContext = "mixledger enrolment request v1\x00"
)

// EncodeInvitation returns the invitation for a token certificate. If the token authority in genesis did not sign
// it, certificate is followed by an encoded ledger.RoleProof.
func EncodeInvitation(certificate []byte) string {
	return textcode.Encode(invitationPrefix, certificate)
}

// DecodeInvitation finds the result of EncodeInvitation in a text. It verifies nothing but the checksum.
func DecodeInvitation(code string) ([]byte, error) {
	return textcode.FindAndDecode(invitationPrefix, code, token.CertificateSize)
}

// CutRequest splits text into its first request code, if any, and the label around it. A damaged code extends to the
// end of text.
func CutRequest(text string) (label, code string) {
	matches := textcode.FindAll(text, requestPrefix)
	if len(matches) == 0 {
		return text, ""
	}
	first := matches[0]
	if first.Code == "" || len(matches) > 1 {
		return strings.TrimSpace(text[:first.Start]), text[first.Start:]
	}
	return strings.TrimSpace(text[:first.Start] + text[first.End:]), first.Code
}

// UnwrapRequests returns text with each intact request code on the line where it starts. Later lines keep their numbers.
// A code inside quotes stays as it is, because the lines of a quoted CSV cell are one row.
func UnwrapRequests(text string) string {
	var unwrapped strings.Builder
	copiedSize, missingLineCount := 0, 0
	copyUntil := func(end int) {
		lineBreaks := strings.Repeat("\n", missingLineCount+1)
		if strings.Contains(text[copiedSize:end], "\n") {
			missingLineCount = 0
		}
		unwrapped.WriteString(strings.Replace(text[copiedSize:end], "\n", lineBreaks, 1))
	}
	quoteCount, countedSize := 0, 0
	for _, match := range textcode.FindAll(text, requestPrefix) {
		quoteCount, countedSize = quoteCount+strings.Count(text[countedSize:match.Start], `"`), match.Start
		if match.Code != "" && quoteCount%2 == 0 && match.Start >= copiedSize {
			copyUntil(match.Start)
			unwrapped.WriteString(match.Code)
			copiedSize = match.End
			missingLineCount += strings.Count(text[match.Start:match.End], "\n")
		}
	}
	copyUntil(len(text))
	return unwrapped.String()
}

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

// DecodeRequest finds the request in code and verifies its signature.
func DecodeRequest(code string) (Request, error) {
	requests, errs := DecodeRequests([]string{code})
	return requests[0], errs[0]
}

// DecodeRequests is DecodeRequest for each of codes. It verifies their signatures as one batch, under the ledger's rule.
func DecodeRequests(codes []string) ([]Request, []error) {
	const contentsSize = ed25519.PublicKeySize + periodIDSize + token.SignatureSize
	requests, errs := make([]Request, len(codes)), make([]error, len(codes))
	keys, expandedKeys := make([][32]byte, len(codes)), make([]curve.VerifyKey, len(codes))
	messages, isValid := make([]curve.SignedMessage, len(codes)), make([]bool, len(codes))
	for index, code := range codes {
		payload, err := textcode.FindAndDecode(requestPrefix, code, contentsSize+ed25519.SignatureSize)
		if errs[index] = err; err != nil || len(payload) != contentsSize+ed25519.SignatureSize {
			continue // A message without a key is invalid.
		}
		keys[index] = [32]byte(payload)
		requests[index] = Request{
			AccountKey: keys[index],
			Period:     PeriodID(payload[ed25519.PublicKeySize:]),
			Blinded:    payload[ed25519.PublicKeySize+periodIDSize : contentsSize],
		}
		messages[index] = curve.SignedMessage{
			Key: &expandedKeys[index], Message: append([]byte(requestContext), payload[:contentsSize]...), Signature: (*[64]byte)(payload[contentsSize:]),
		}
	}
	curve.ExpandKeys(expandedKeys, keys)
	curve.VerifyBatch(messages, isValid)
	for index := range codes {
		if errs[index] == nil && !isValid[index] {
			requests[index], errs[index] = Request{}, errors.New("request is not signed by its account key")
		}
	}
	return requests, errs
}

// Grant is the registrar's answer to a Request. It is particular to one account, so nothing in it may affect whom a phone
// contacts, or when.
type Grant struct {
	Account        uint32
	BlindSignature []byte
}

// Encode returns the grant code.
func (g Grant) Encode() string {
	return textcode.Encode(grantPrefix, binary.BigEndian.AppendUint32(nil, g.Account), g.BlindSignature)
}

// DecodeGrant finds the grant in code, such as a line of the registrar's output. The phone verifies the
// signature when it unblinds it. Bytes after the signature, where earlier versions put addresses, are ignored.
func DecodeGrant(code string) (Grant, error) {
	const fixedSize = 4 + token.SignatureSize
	payload, err := textcode.FindAndDecode(grantPrefix, code, fixedSize)
	if err != nil {
		return Grant{}, err
	}
	return Grant{binary.BigEndian.Uint32(payload), payload[4:fixedSize]}, nil
}

// EncodeRosters returns the code of the roster changes since genesis.
func EncodeRosters(transitions []chain.Transition) string {
	return textcode.Encode(rostersPrefix, wire.AppendList(nil, transitions))
}

// DecodeRosters finds the result of EncodeRosters in a text, and returns the encoded list. It verifies only the checksum.
func DecodeRosters(code string) ([]byte, error) {
	return textcode.FindAndDecode(rostersPrefix, code, 1)
}
