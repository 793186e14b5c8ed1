// Package token issues and verifies the device tokens by which entries admit phones.
//
// A token is an RFC 9474 blind RSA signature over the hash of a device's static
// X25519 public key. The issuer never sees that key, so it cannot link a token to
// the enrolment that produced it. Each validity period has its own RSA key, which
// a token authority certifies together with an expiry.
//
//	issuer, _ := token.NewIssuer(authorityKey, expiry)                           // registrar, once per period
//	request, _ := token.NewRequest(authority, issuer.Certificate(), deviceKey, seed) // phone
//	blindSignature, _ := issuer.SignBlinded(request.Blinded())                   // registrar
//	deviceToken, _ := request.Finalize(blindSignature)                           // phone
//	expiry, err := token.NewVerifier(listAuthorities).Verify(deviceToken, deviceKey, now) // entry
package token

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/cloudflare/circl/blindsign/blindrsa"
)

// Encoded sizes in bytes.
const (
	// SignatureSize is the size of the RSA modulus, a blinded message and a signature.
	SignatureSize = 256
	// CertificateSize covers the expiry, the RSA modulus and the authority's signature.
	CertificateSize = certifiedSize + ed25519.SignatureSize
	// Size covers a certificate followed by the RSA signature.
	Size = CertificateSize + SignatureSize

	expirySize    = 8
	certifiedSize = expirySize + SignatureSize
)

const (
	// The signed message is derived from a random public key, so it has the
	// entropy that RFC 9474 requires of the deterministic variant's input.
	variant        = blindrsa.SHA384PSSDeterministic
	publicExponent = 65537

	certificateContext = "mixledger token certificate v1\x00"
	messageContext     = "mixledger device token v1\x00"

	maxCachedCertificates = 64
)

var (
	// ErrInvalid reports a malformed token or certificate, or a signature that does not verify.
	ErrInvalid = errors.New("token: invalid")
	// ErrExpired reports a token whose certificate has expired.
	ErrExpired = errors.New("token: expired")
)

var pssOptions = &rsa.PSSOptions{SaltLength: sha512.Size384, Hash: crypto.SHA384}

// ReadExpiry returns the unverified expiry of a token or a certificate.
func ReadExpiry(encoded []byte) (time.Time, error) {
	if len(encoded) != Size && len(encoded) != CertificateSize {
		return time.Time{}, fmt.Errorf("%w: length is %d bytes, expected %d or %d", ErrInvalid, len(encoded), Size, CertificateSize)
	}
	return time.Unix(int64(binary.BigEndian.Uint64(encoded)), 0), nil
}

func buildMessage(deviceKey [32]byte) []byte {
	return append([]byte(messageContext), deviceKey[:]...)
}

func buildCertificateMessage(certificate []byte) []byte {
	return append([]byte(certificateContext), certificate[:certifiedSize]...)
}

// IsCertifiedBy reports whether authority signed certificate.
func IsCertifiedBy(authority [32]byte, certificate []byte) bool {
	_, err := verifyCertificate(authority, certificate)
	return err == nil
}

// verifyCertificate checks the authority's signature and returns the certified RSA key.
func verifyCertificate(authority [32]byte, certificate []byte) (*rsa.PublicKey, error) {
	if len(certificate) != CertificateSize {
		return nil, fmt.Errorf("%w: certificate length is %d bytes, expected %d", ErrInvalid, len(certificate), CertificateSize)
	}
	if !ed25519.Verify(authority[:], buildCertificateMessage(certificate), certificate[certifiedSize:]) {
		return nil, fmt.Errorf("%w: certificate is not signed by the token authority", ErrInvalid)
	}
	modulus := new(big.Int).SetBytes(certificate[expirySize:certifiedSize])
	if modulus.BitLen() != 8*SignatureSize || modulus.Bit(0) == 0 {
		return nil, fmt.Errorf("%w: RSA modulus is not an odd %d-bit number", ErrInvalid, 8*SignatureSize)
	}
	return &rsa.PublicKey{N: modulus, E: publicExponent}, nil
}

// Verifier checks tokens against the token authorities. It is safe for concurrent use.
type Verifier struct {
	listAuthorities func() [][32]byte

	mutex sync.Mutex
	keys  map[[CertificateSize]byte]issuerKey
}

// issuerKey is the content of a verified certificate.
type issuerKey struct {
	authority [32]byte
	key       *rsa.PublicKey
}

// NewVerifier returns a Verifier that asks for the current authorities at each token.
func NewVerifier(listAuthorities func() [][32]byte) *Verifier {
	return &Verifier{listAuthorities: listAuthorities, keys: make(map[[CertificateSize]byte]issuerKey)}
}

// Verify checks that token admits the X25519 public key deviceKey at time now, and returns its expiry.
func (v *Verifier) Verify(token []byte, deviceKey [32]byte, now time.Time) (time.Time, error) {
	if len(token) != Size {
		return time.Time{}, fmt.Errorf("%w: length is %d bytes, expected %d", ErrInvalid, len(token), Size)
	}
	issuer, err := v.getIssuerKey([CertificateSize]byte(token))
	if err != nil {
		return time.Time{}, err
	}
	digest := sha512.Sum384(buildMessage(deviceKey))
	if err := rsa.VerifyPSS(issuer.key, crypto.SHA384, digest[:], token[CertificateSize:], pssOptions); err != nil {
		return time.Time{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	expiry, err := ReadExpiry(token)
	if err == nil && !now.Before(expiry) {
		err = ErrExpired
	}
	return expiry, err
}

// FindAuthority returns the current authority that has certified a token which Verify has accepted, or the zero key.
func (v *Verifier) FindAuthority(token []byte) [32]byte {
	issuer, _ := v.getIssuerKey([CertificateSize]byte(token))
	return issuer.authority
}

func (v *Verifier) getIssuerKey(certificate [CertificateSize]byte) (issuerKey, error) {
	authorities := v.listAuthorities()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if cached, found := v.keys[certificate]; found && slices.Contains(authorities, cached.authority) {
		return cached, nil
	}
	err := fmt.Errorf("%w: there is no token authority", ErrInvalid)
	for _, authority := range authorities {
		var key *rsa.PublicKey
		if key, err = verifyCertificate(authority, certificate[:]); err == nil {
			if len(v.keys) >= maxCachedCertificates {
				clear(v.keys)
			}
			v.keys[certificate] = issuerKey{authority, key}
			return v.keys[certificate], nil
		}
	}
	return issuerKey{}, err
}
