// Package chain defines what validators and phones agree on: genesis, the validator roster, block
// headers, certificates and the mix directory. It performs no I/O apart from reading genesis.
//
// A type T with a binary encoding has a method Append and a function ReadT; wire.Decode(data, ReadT)
// decodes a whole buffer.
package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/crypto/bls"
)

// Hash is a SHA-256 digest.
type Hash [32]byte

// ComputeHash hashes data under a domain that is unique to its type.
func ComputeHash(domain string, data []byte) Hash {
	digest := sha256.New()
	digest.Write(wire.AppendSized(nil, []byte(domain)))
	digest.Write(data)
	return Hash(digest.Sum(nil))
}

// HashBody returns the value of HeaderExtension.BodyHash for a block body.
func HashBody(body []byte) Hash { return ComputeHash(bodyDomain, body) }

const bodyDomain = "body"

// NewBodyHash returns a hash whose sum is HashBody of the bytes written to it.
func NewBodyHash() hash.Hash {
	digest := sha256.New()
	digest.Write(wire.AppendSized(nil, []byte(bodyDomain)))
	return digest
}

// HashResults returns the value of HeaderExtension.ResultsHash for a block's execution results.
func HashResults(results []byte) Hash { return ComputeHash("results", results) }

// ReadHash reads 32 bytes.
func ReadHash(reader *wire.Reader) (hash Hash) {
	reader.Fill(hash[:])
	return hash
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText encodes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText decodes a hexadecimal hash.
func (h *Hash) UnmarshalText(text []byte) error { return wire.DecodeHex(h[:], text) }

// Key is an X25519 or Ed25519 key.
type Key [32]byte

// ReadKey reads 32 bytes.
func ReadKey(reader *wire.Reader) Key { return Key(ReadHash(reader)) }

// Append appends the key.
func (k Key) Append(buffer []byte) []byte { return append(buffer, k[:]...) }

func (k Key) String() string { return Hash(k).String() }

// MarshalText encodes the key in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return Hash(k).MarshalText() }

// UnmarshalText decodes a hexadecimal key.
func (k *Key) UnmarshalText(text []byte) error { return wire.DecodeHex(k[:], text) }

// VoteKey verifies a validator's votes, proposals and actions.
type VoteKey = bls.PublicKey

// Signature is one validator's signature, or an aggregate.
type Signature = bls.Signature

// ReadSignature reads 48 bytes.
func ReadSignature(reader *wire.Reader) (signature Signature) {
	reader.Fill(signature[:])
	return signature
}

// Scheme verifies and aggregates validators' signatures. Production uses *bls.Scheme.
type Scheme interface {
	Verify(keys []VoteKey, message []byte, signature Signature) bool
	VerifyPossession(key VoteKey, proof Signature) bool
	Aggregate(signatures []Signature) (Signature, error)
}

// Signer holds one validator's vote key. Production uses *bls.PrivateKey.
type Signer interface {
	PublicKey() VoteKey
	Sign(message []byte) Signature
}

// BuildSignBytes returns the message that a validator signs for content. The chain ID and the domain
// keep a signature from being valid on another network or for another purpose.
func BuildSignBytes(chainID Hash, domain string, content []byte) []byte {
	return append(wire.AppendSized(chainID[:], []byte(domain)), content...)
}
