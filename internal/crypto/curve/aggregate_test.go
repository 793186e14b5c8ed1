package curve

import (
	"crypto/sha256"
	"crypto/sha3"
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// aggregateReference follows the specification on a library that no backend aggregates with.
func aggregateReference(t *testing.T, items []SignedMessage) [32]byte {
	t.Helper()
	transcript := []byte("mixledger ed25519 half-aggregation v1")
	for _, item := range items {
		digest := sha512.Sum512(slices.Concat(item.Signature[:32], item.Key.encoded[:], item.Message))
		transcript = append(transcript, digest[:]...)
	}
	seed, sum := sha256.Sum256(transcript), edwards25519.NewScalar()
	for i, bytes := range slices.Collect(slices.Chunk(sha3.SumSHAKE128(seed[:], 16*len(items)), 16)) {
		var encoded [32]byte
		copy(encoded[:], bytes)
		for index := 8; index < 16; index++ {
			encoded[index] = encoded[index]>>2 | encoded[index+1]<<6
		}
		weight, weightErr := edwards25519.NewScalar().SetCanonicalBytes(encoded[:])
		response, responseErr := edwards25519.NewScalar().SetCanonicalBytes(items[i].Signature[32:])
		if weightErr != nil || responseErr != nil {
			t.Fatal(weightErr, responseErr)
		}
		sum.MultiplyAdd(weight, response, sum)
	}
	return [32]byte(sum.Bytes())
}

func TestValidSignaturesGiveAValidAggregate(t *testing.T) {
	items := append(generateTorsionSignatures(), generateSignatures(MaxAggregateSize, 3000, func(index int) int { return index % 200 })...)
	for size := MaxAggregateSize; size > 0; size = size * 2 / 5 {
		for _, batch := range [][]SignedMessage{items[:size], items[len(items)-size:]} {
			expected, stripped := aggregateReference(t, batch), slices.Clone(batch)
			for i := range stripped {
				stripped[i].Signature = (*[64]byte)(append(batch[i].Signature[:32:32], make([]byte, 32)...))
			}
			runOnBackends(t, func(t *testing.T, b backend) {
				if aggregateResponses(b, batch) != expected || !verifyAggregate(b, stripped, &expected) {
					t.Fatalf("aggregate of %d signatures differs from the reference or is rejected", size)
				}
			})
		}
	}
}

func TestAlteredAggregateIsRejected(t *testing.T) {
	valid := generateSignatures(70, 50, func(int) int { return 40 })
	addScalar := func(encoded []byte, term *edwards25519.Scalar) {
		value, _ := edwards25519.NewScalar().SetCanonicalBytes(encoded)
		copy(encoded, value.Add(value, term).Bytes())
	}
	for name, alter := range map[string]func(items []SignedMessage, response *[32]byte) []SignedMessage{
		"message":     func(items []SignedMessage, _ *[32]byte) []SignedMessage { items[3].Message = nil; return items },
		"key":         func(items []SignedMessage, _ *[32]byte) []SignedMessage { items[3].Key = &negatedBase; return items },
		"invalid key": func(items []SignedMessage, _ *[32]byte) []SignedMessage { items[3].Key = &VerifyKey{}; return items },
		"invalid R": func(items []SignedMessage, _ *[32]byte) []SignedMessage {
			items[69].Signature = &[64]byte{2}
			return items
		},
		"order":        func(items []SignedMessage, _ *[32]byte) []SignedMessage { slices.Reverse(items); return items },
		"omitted item": func(items []SignedMessage, _ *[32]byte) []SignedMessage { return items[:69] },
		"no items":     func(_ []SignedMessage, response *[32]byte) []SignedMessage { clear(response[:]); return nil },
		"response":     func(items []SignedMessage, response *[32]byte) []SignedMessage { response[0] ^= 1; return items },
		"response plus the group order": func(items []SignedMessage, response *[32]byte) []SignedMessage {
			carry := 0
			for i := range response {
				carry += int(response[i]) + int(byte(groupOrder[i/8]>>(i%8*8)))
				response[i], carry = byte(carry), carry>>8
			}
			return items
		},
		"errors that cancel in an unweighted sum": func(items []SignedMessage, response *[32]byte) []SignedMessage {
			items[0].Signature, items[1].Signature = new(*items[0].Signature), new(*items[1].Signature)
			term := hashToScalar([]byte{1})
			addScalar(items[0].Signature[32:], term)
			addScalar(items[1].Signature[32:], term.Negate(term))
			*response = AggregateResponses(items)
			return items
		},
	} {
		response := AggregateResponses(valid)
		items := alter(slices.Clone(valid), &response)
		runOnBackends(t, func(t *testing.T, b backend) {
			if verifyAggregate(b, items, &response) {
				t.Errorf("%s: the aggregate was accepted", name)
			}
		})
	}
}
