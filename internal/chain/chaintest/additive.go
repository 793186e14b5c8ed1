package chaintest

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"github.com/bilvana/mixledger/internal/chain"
)

// AdditiveScheme replaces BLS with a sum of keyed hashes, which aggregates in the
// same way. It is fast and forgeable.
type AdditiveScheme struct{}

// AdditiveSigner is a validator's key in AdditiveScheme.
type AdditiveSigner uint64

func hashMessage(message []byte) uint64 {
	digest := sha256.Sum256(message)
	return binary.BigEndian.Uint64(digest[:])
}

func encodeSignature(sum uint64) (signature chain.Signature) {
	binary.BigEndian.PutUint64(signature[:], sum)
	return signature
}

// signDigest is not linear in s, so that two sets of signers do not give one sum.
func (s AdditiveSigner) signDigest(digest uint64) uint64 {
	return rand.NewPCG(uint64(s), digest).Uint64()
}

// DecodeSigner returns the signer whose public key is key.
func DecodeSigner(key chain.VoteKey) AdditiveSigner {
	return AdditiveSigner(binary.BigEndian.Uint64(key[:]))
}

// PublicKey implements chain.Signer.
func (s AdditiveSigner) PublicKey() (key chain.VoteKey) {
	binary.BigEndian.PutUint64(key[:], uint64(s))
	return key
}

// Sign implements chain.Signer.
func (s AdditiveSigner) Sign(message []byte) chain.Signature {
	return encodeSignature(s.signDigest(hashMessage(message)))
}

// Verify implements chain.Scheme.
func (AdditiveScheme) Verify(keys []chain.VoteKey, message []byte, signature chain.Signature) bool {
	digest := hashMessage(message)
	var sum uint64
	for _, key := range keys {
		sum += DecodeSigner(key).signDigest(digest)
	}
	return len(keys) > 0 && signature == encodeSignature(sum)
}

// VerifyPossession implements chain.Scheme.
func (s AdditiveScheme) VerifyPossession(key chain.VoteKey, proof chain.Signature) bool {
	return s.Verify([]chain.VoteKey{key}, key[:], proof)
}

// Aggregate adds every 8-byte word, so a signature with any altered byte spoils the sum.
func (AdditiveScheme) Aggregate(signatures []chain.Signature) (chain.Signature, error) {
	var sum chain.Signature
	for _, signature := range signatures {
		for offset := 0; offset < len(sum); offset += 8 {
			binary.BigEndian.PutUint64(sum[offset:], binary.BigEndian.Uint64(sum[offset:])+binary.BigEndian.Uint64(signature[offset:]))
		}
	}
	return sum, nil
}
