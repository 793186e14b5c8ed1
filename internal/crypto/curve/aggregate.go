package curve

import (
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
)

// Half-aggregation, the Fiat-Shamir scheme of Chalkias, Garillot, Kondi and Nikolaenko
// (ePrint 2021/350) with half-size coefficients. Signatures (R_i, s_i) by keys A_i, with
// challenges k_i, become the R_i and s = sum of z_i s_i. The aggregate is valid if
//
//	8 (sum of z_i (R_i + k_i A_i) - sB) is the identity.
//
// Every z_i depends on every k_i, and so on all commitments, keys and messages. Points
// decode and the equation is cofactored as in ZIP-215, so signatures that VerifyBatch
// accepts always give a valid aggregate.

// MaxAggregateSize bounds the signatures of one aggregate.
const MaxAggregateSize = 4096

const aggregateDomain = "mixledger ed25519 half-aggregation v1"

// aggregateTerms holds the k_i and z_i of one aggregate.
type aggregateTerms struct {
	challenges []challenge
	weights    []scalar
	transcript []byte // here only so that the buffer is reused
}

var aggregateTermSets pool[aggregateTerms]

// deriveTerms sets the k_i, and the z_i: 126 bits of each 16 bytes of SHAKE128(SHA-256(domain, k_1, ..., k_n)).
func (t *aggregateTerms) deriveTerms(implementation backend, items []SignedMessage) {
	challenges, weights := slices.Grow(t.challenges[:0], len(items))[:len(items)], slices.Grow(t.weights[:0], len(items))[:len(items)]
	implementation.computeChallenges(challenges, items)
	transcript := append(slices.Grow(t.transcript[:0], len(aggregateDomain)+64*len(challenges)), aggregateDomain...)
	for i := range challenges {
		for half := range challenges[i] {
			for _, word := range challenges[i][half] {
				transcript = binary.LittleEndian.AppendUint64(transcript, word)
			}
		}
	}
	seed := sha256.Sum256(transcript)
	stream := sha3.SumSHAKE128(seed[:], 16*len(challenges))
	for i := range weights {
		weights[i] = scalar{binary.LittleEndian.Uint64(stream[16*i:]), binary.LittleEndian.Uint64(stream[16*i+8:]) >> 2}
	}
	*t = aggregateTerms{challenges, weights, transcript}
}

// AggregateResponses returns the s that replaces the second halves of the signatures
// in items, which VerifyBatch must have accepted.
func AggregateResponses(items []SignedMessage) [32]byte {
	return aggregateResponses(activeBackend, items)
}

func aggregateResponses(implementation backend, items []SignedMessage) [32]byte {
	var sum wideScalar
	terms := aggregateTermSets.get()
	defer aggregateTermSets.put(terms)
	terms.deriveTerms(implementation, items)
	for i, weight := range terms.weights {
		response := decodeScalar((*[32]byte)(items[i].Signature[32:]))
		sum.addProduct(0, &weight, &response)
	}
	var wide [64]byte
	for i, word := range sum.reduce() {
		binary.LittleEndian.PutUint64(wide[8*i:], word)
	}
	canonical, _ := edwards25519.NewScalar().SetUniformBytes(wide[:]) // It fails only for another length.
	return [32]byte(canonical.Bytes())
}

// VerifyAggregate reports whether response aggregates valid signatures of 1 to
// MaxAggregateSize items. It reads only the first half of each Signature.
func VerifyAggregate(items []SignedMessage, response *[32]byte) bool {
	return verifyAggregate(activeBackend, items, response)
}

func verifyAggregate(implementation backend, items []SignedMessage, response *[32]byte) bool {
	s := decodeScalar(response)
	if len(items) == 0 || len(items) > MaxAggregateSize || !s.isCanonical() {
		return false
	}
	for i := range items {
		if !items[i].isWellFormed() {
			return false
		}
	}
	keys := keyTermSets.get()
	defer keyTermSets.put(keys)
	keys.reset()
	copy(keys.terms[0].coefficient[:], s[:])
	terms := aggregateTermSets.get()
	defer aggregateTermSets.put(terms)
	terms.deriveTerms(implementation, items)
	for i := range items {
		keys.addChallenge(items[i].Key, &terms.challenges[i], &terms.weights[i])
	}
	return implementation.checkWeightedSum(items, terms.weights, keys)
}
