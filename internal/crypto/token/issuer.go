package token

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const issuerFormatVersion = 1

// Issuer signs the tokens of one validity period. It is safe for concurrent use.
//
// All devices of a period must share one Issuer: an entry sees the certificate, so
// the devices of one Issuer are the set in which a token is anonymous.
type Issuer struct {
	key         *rsa.PrivateKey
	signer      *blindSigner
	certificate []byte
}

// NewIssuer generates an RSA key and certifies it with authority until expiry.
func NewIssuer(authority ed25519.PrivateKey, expiry time.Time) (*Issuer, error) {
	if len(authority) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("token: authority key length is %d bytes, expected %d", len(authority), ed25519.PrivateKeySize)
	}
	key, err := rsa.GenerateKey(rand.Reader, 8*SignatureSize)
	if err != nil {
		return nil, fmt.Errorf("token: generate RSA key: %w", err)
	}
	certificate := binary.BigEndian.AppendUint64(nil, uint64(expiry.Unix()))
	certificate = append(certificate, key.N.Bytes()...)
	certificate = append(certificate, ed25519.Sign(authority, buildCertificateMessage(certificate))...)
	return assembleIssuer(key, certificate)
}

func assembleIssuer(key *rsa.PrivateKey, certificate []byte) (*Issuer, error) {
	signer, err := newBlindSigner(key)
	if err != nil {
		return nil, err
	}
	return &Issuer{key: key, signer: signer, certificate: certificate}, nil
}

// Certificate returns the public certificate that a phone needs for NewRequest.
func (i *Issuer) Certificate() []byte { return slices.Clone(i.certificate) }

// SignBlinded signs the result of Request.Blinded.
func (i *Issuer) SignBlinded(blinded []byte) ([]byte, error) {
	signature, err := i.signer.signBlinded(blinded)
	if err != nil {
		return nil, fmt.Errorf("token: sign blinded message: %w", err)
	}
	return signature, nil
}

// IssueUnblinded returns a token for a device key that the issuer sees. It is for
// test networks, where one program creates both sides; a registrar uses SignBlinded.
func (i *Issuer) IssueUnblinded(deviceKey [32]byte) ([]byte, error) {
	digest := sha512.Sum384(buildMessage(deviceKey))
	signature, err := rsa.SignPSS(rand.Reader, i.key, crypto.SHA384, digest[:], pssOptions)
	if err != nil {
		return nil, fmt.Errorf("token: sign device key: %w", err)
	}
	return slices.Concat(i.certificate, signature), nil
}

// Encode returns the issuer's secret file: version, certificate, PKCS #1 key and SHA-256 checksum.
func (i *Issuer) Encode() []byte {
	data := slices.Concat([]byte{issuerFormatVersion}, i.certificate, x509.MarshalPKCS1PrivateKey(i.key))
	checksum := sha256.Sum256(data)
	return append(data, checksum[:]...)
}

// DecodeIssuer parses the result of Issuer.Encode.
func DecodeIssuer(data []byte) (*Issuer, error) {
	end := len(data) - sha256.Size
	if end < 1+CertificateSize || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return nil, fmt.Errorf("%w: issuer file is truncated or its checksum does not match", ErrInvalid)
	}
	if data[0] != issuerFormatVersion {
		return nil, fmt.Errorf("%w: issuer file has format version %d, expected %d", ErrInvalid, data[0], issuerFormatVersion)
	}
	certificate := slices.Clone(data[1 : 1+CertificateSize])
	key, err := x509.ParsePKCS1PrivateKey(data[1+CertificateSize : end])
	if err != nil {
		return nil, fmt.Errorf("%w: issuer key: %w", ErrInvalid, err)
	}
	if !bytes.Equal(key.N.Bytes(), certificate[expirySize:certifiedSize]) {
		return nil, fmt.Errorf("%w: issuer key does not match its certificate", ErrInvalid)
	}
	return assembleIssuer(key, certificate)
}
