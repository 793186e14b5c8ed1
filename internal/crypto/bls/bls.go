// Package bls implements BLS12-381 signatures in the minimal-signature-size, proof-of-possession
// ciphersuite: 48-byte signatures in G1 and 96-byte public keys in G2.
//
// Signing uses circl, which is constant-time. Verification handles no secret and uses the faster gnark-crypto.
package bls

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"sync"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/bilvana/mixledger/internal/base/wire"
)

const (
	signatureDomain  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionDomain = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	maxCachedKeys    = 4096
)

// PublicKey is a compressed G2 point.
type PublicKey [96]byte

// Signature is a compressed G1 point: one signature or an aggregate.
type Signature [48]byte

// MarshalText encodes the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText decodes a hexadecimal key.
func (k *PublicKey) UnmarshalText(text []byte) error { return wire.DecodeHex(k[:], text) }

// MarshalText encodes the signature in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText decodes a hexadecimal signature.
func (s *Signature) UnmarshalText(text []byte) error { return wire.DecodeHex(s[:], text) }

// PrivateKey signs messages.
type PrivateKey struct {
	scalar circl.Scalar
	public PublicKey
}

// DeriveKey returns the key of a uniformly random seed.
func DeriveKey(seed [32]byte) *PrivateKey {
	wide := sha512.Sum512(append([]byte("mixledger bls key"), seed[:]...))
	key := new(PrivateKey)
	key.scalar.SetBytes(wide[:])
	var point circl.G2
	point.ScalarMult(&key.scalar, circl.G2Generator())
	key.public = PublicKey(point.BytesCompressed())
	return key
}

// PublicKey returns the key that verifies k's signatures.
func (k *PrivateKey) PublicKey() PublicKey { return k.public }

// Sign signs message.
func (k *PrivateKey) Sign(message []byte) Signature { return k.sign(message, signatureDomain) }

// ProvePossession returns the proof that makes k's public key safe to aggregate.
func (k *PrivateKey) ProvePossession() Signature { return k.sign(k.public[:], possessionDomain) }

func (k *PrivateKey) sign(message []byte, domain string) Signature {
	var point circl.G1
	point.Hash(message, []byte(domain))
	point.ScalarMult(&k.scalar, &point)
	return Signature(point.BytesCompressed())
}

// Scheme verifies and aggregates signatures, and caches decompressed public keys. The zero value is
// ready, and safe for concurrent use.
type Scheme struct {
	mutex sync.Mutex
	keys  map[PublicKey]*gnark.G2Affine
}

// Verify reports whether signature aggregates one signature of message by each of keys, whose proofs
// of possession must have been verified.
func (s *Scheme) Verify(keys []PublicKey, message []byte, signature Signature) bool {
	return s.verify(keys, message, signature, signatureDomain)
}

// VerifyPossession reports whether proof was made with the private key of key.
func (s *Scheme) VerifyPossession(key PublicKey, proof Signature) bool {
	return s.verify([]PublicKey{key}, key[:], proof, possessionDomain)
}

func (s *Scheme) verify(keys []PublicKey, message []byte, signature Signature, domain string) bool {
	var sum gnark.G2Jac
	for _, key := range keys {
		point := s.decompressKey(key)
		if point == nil {
			return false
		}
		sum.AddMixed(point)
	}
	var aggregateKey gnark.G2Affine
	aggregateKey.FromJacobian(&sum)
	signaturePoint, err := decompressSignature(signature)
	if err != nil || aggregateKey.IsInfinity() || !signaturePoint.IsInSubGroup() {
		return false
	}
	messagePoint, err := gnark.HashToG1(message, []byte(domain))
	if err != nil {
		return false
	}
	_, _, _, generator := gnark.Generators()
	signaturePoint.Neg(&signaturePoint)
	valid, err := gnark.PairingCheck(
		[]gnark.G1Affine{signaturePoint, messagePoint}, []gnark.G2Affine{generator, aggregateKey})
	return err == nil && valid
}

// Aggregate adds signatures. It skips their subgroup checks, which Verify makes once on the sum.
func (s *Scheme) Aggregate(signatures []Signature) (Signature, error) {
	var sum gnark.G1Jac
	for index, signature := range signatures {
		point, err := decompressSignature(signature)
		if err != nil {
			return Signature{}, fmt.Errorf("signature %d: %w", index, err)
		}
		sum.AddMixed(&point)
	}
	return new(gnark.G1Affine).FromJacobian(&sum).Bytes(), nil
}

// decompressKey returns nil for the identity and for a point outside G2.
func (s *Scheme) decompressKey(key PublicKey) *gnark.G2Affine {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if point, found := s.keys[key]; found {
		return point
	}
	point := new(gnark.G2Affine)
	if _, err := point.SetBytes(key[:]); err != nil || point.IsInfinity() {
		return nil
	}
	if s.keys == nil || len(s.keys) >= maxCachedKeys {
		s.keys = make(map[PublicKey]*gnark.G2Affine)
	}
	s.keys[key] = point
	return point
}

// decompressSignature returns a point on the curve, which may be outside G1.
func decompressSignature(signature Signature) (gnark.G1Affine, error) {
	var point gnark.G1Affine
	err := gnark.NewDecoder(bytes.NewReader(signature[:]), gnark.NoSubgroupChecks()).Decode(&point)
	return point, err
}
