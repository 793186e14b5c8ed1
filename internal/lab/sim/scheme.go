package sim

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/chain"
)

// additiveScheme replaces BLS with a sum of keyed hashes, which aggregates in the
// same way. It is forgeable, but the adversary signs only with its own keys.
type additiveScheme struct{}

// additiveSigner is a validator's key in additiveScheme.
type additiveSigner uint64

func hashMessage(message []byte) uint64 {
	digest := sha256.Sum256(message)
	return binary.BigEndian.Uint64(digest[:])
}

// mixIntegers is a fast non-cryptographic hash of values.
func mixIntegers(values ...uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	var state uint64
	for _, value := range values {
		state = (state ^ value + 1) * multiplier
		state = (state ^ state>>32) * multiplier
		state ^= state >> 29
	}
	return state
}

func encodeSignature(sum uint64) (signature chain.Signature) {
	binary.BigEndian.PutUint64(signature[:], sum)
	return signature
}

func decodeSigner(key chain.VoteKey) additiveSigner {
	return additiveSigner(binary.BigEndian.Uint64(key[:]))
}

func (s additiveSigner) PublicKey() (key chain.VoteKey) {
	binary.BigEndian.PutUint64(key[:], uint64(s))
	return key
}

func (s additiveSigner) Sign(message []byte) chain.Signature {
	return encodeSignature(mixIntegers(uint64(s), hashMessage(message)))
}

func (additiveScheme) Verify(keys []chain.VoteKey, message []byte, signature chain.Signature) bool {
	digest := hashMessage(message)
	var sum uint64
	for _, key := range keys {
		sum += mixIntegers(uint64(decodeSigner(key)), digest)
	}
	return len(keys) > 0 && signature == encodeSignature(sum)
}

func (s additiveScheme) VerifyPossession(key chain.VoteKey, proof chain.Signature) bool {
	return s.Verify([]chain.VoteKey{key}, key[:], proof)
}

// Aggregate adds every 8-byte word, so a signature with any altered byte spoils the sum.
func (additiveScheme) Aggregate(signatures []chain.Signature) (chain.Signature, error) {
	var sum chain.Signature
	for _, signature := range signatures {
		for offset := 0; offset < len(sum); offset += 8 {
			binary.BigEndian.PutUint64(sum[offset:], binary.BigEndian.Uint64(sum[offset:])+binary.BigEndian.Uint64(signature[offset:]))
		}
	}
	return sum, nil
}
