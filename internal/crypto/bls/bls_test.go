package bls

import (
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

func TestAggregateVerifiesOnlyForItsSignersAndMessage(t *testing.T) {
	var scheme Scheme
	var keys []PublicKey
	var signatures []Signature
	message := []byte("message")
	for index := range byte(4) {
		key := DeriveKey([32]byte{index})
		keys, signatures = append(keys, key.PublicKey()), append(signatures, key.Sign(message))
	}
	aggregate, err := scheme.Aggregate(signatures[:3])
	if err != nil || !scheme.Verify(keys[:3], message, aggregate) {
		t.Fatalf("valid aggregate is refused; error %v", err)
	}
	if scheme.Verify(keys, message, aggregate) || scheme.Verify(keys[1:], message, aggregate) || scheme.Verify(keys[:3], nil, aggregate) {
		t.Fatal("aggregate verifies for other signers or another message")
	}
}

func TestPossessionHasItsOwnDomain(t *testing.T) {
	var scheme Scheme
	key := DeriveKey([32]byte{1})
	public := key.PublicKey()
	if !scheme.VerifyPossession(public, key.ProvePossession()) || scheme.VerifyPossession(public, key.Sign(public[:])) {
		t.Fatal("expected the proof to verify, and an ordinary signature of the key not to")
	}
}

func TestIdentityAndPointsOutsideTheSubgroupAreRefused(t *testing.T) {
	var scheme Scheme
	if scheme.Verify([]PublicKey{{0xc0}}, nil, Signature{0xc0}) || scheme.Verify(nil, nil, Signature{0xc0}) {
		t.Fatal("the identity verifies")
	}
	key := DeriveKey([32]byte{1})
	cofactorPoint := gnark.GeneratePointNotInG1(fp.NewElement(5))
	shifted, err := scheme.Aggregate([]Signature{key.Sign(nil), new(gnark.G1Affine).FromJacobian(&cofactorPoint).Bytes()})
	if err != nil || scheme.Verify([]PublicKey{key.PublicKey()}, nil, shifted) {
		t.Fatalf("signature outside G1 verifies, or aggregation failed: %v", err)
	}
	if _, err := scheme.Aggregate([]Signature{{1, 2, 3}}); err == nil {
		t.Fatal("bytes that are no point aggregate")
	}
}

// Valid signatures need not have a valid aggregate, so a caller must verify each aggregate that it publishes.
func TestKeysThatSumToTheIdentityAreRefused(t *testing.T) {
	var scheme Scheme
	key := DeriveKey([32]byte{1})
	opposite := *key
	opposite.scalar.Neg()
	opposite.public[0] ^= 0x20 // the sign of y
	if !scheme.VerifyPossession(opposite.public, opposite.ProvePossession()) {
		t.Fatal("proof of possession of the opposite key is refused")
	}
	aggregate, err := scheme.Aggregate([]Signature{key.Sign(nil), opposite.Sign(nil)})
	if err != nil || scheme.Verify([]PublicKey{key.public, opposite.public}, nil, aggregate) {
		t.Fatalf("aggregate of opposite keys verifies, or aggregation failed: %v", err)
	}
}

func BenchmarkCertificate(b *testing.B) {
	var scheme Scheme
	var keys []PublicKey
	var signatures []Signature
	key := DeriveKey([32]byte{})
	for index := range byte(161) {
		key = DeriveKey([32]byte{index})
		keys, signatures = append(keys, key.PublicKey()), append(signatures, key.Sign(nil))
	}
	aggregate, _ := scheme.Aggregate(signatures)
	for name, operation := range map[string]func(){
		"sign":      func() { key.Sign(nil) },
		"aggregate": func() { _, _ = scheme.Aggregate(signatures) },
		"verify":    func() { scheme.Verify(keys, nil, aggregate) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
