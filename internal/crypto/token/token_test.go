package token

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	authorityKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	authority    = [32]byte(authorityKey[32:])
	expiry       = time.Unix(2_000_000_000, 0)
	beforeExpiry = expiry.Add(-time.Second)
	deviceKey    = [32]byte{1}
)

var getIssuer = sync.OnceValue(func() *Issuer { return must(NewIssuer(authorityKey, expiry)) })

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestBlindIssuanceSurvivesRestartsOfBothSides(t *testing.T) {
	certificate, seed := getIssuer().Certificate(), [32]byte{2}
	blinded := must(NewRequest(authority, certificate, deviceKey, seed)).Blinded()
	blindSignature := must(must(DecodeIssuer(getIssuer().Encode())).SignBlinded(blinded))
	token := must(must(NewRequest(authority, certificate, deviceKey, seed)).Finalize(blindSignature))

	if verifiedExpiry, err := newFixedVerifier(authority).Verify(token, deviceKey, beforeExpiry); err != nil || !verifiedExpiry.Equal(expiry) {
		t.Fatalf("Verify returned %v and %v, expected %v", verifiedExpiry, err, expiry)
	}
	if bytes.Contains(token, blindSignature) {
		t.Error("token contains the signature that the issuer saw")
	}
	otherRequest := must(NewRequest(authority, certificate, deviceKey, [32]byte{3}))
	if _, err := otherRequest.Finalize(blindSignature); !errors.Is(err, ErrInvalid) {
		t.Errorf("another seed's request gave %v, expected ErrInvalid", err)
	}
}

func TestVerifyRejects(t *testing.T) {
	token := must(getIssuer().IssueUnblinded(deviceKey))
	flipByte := func(index int) []byte {
		changed := slices.Clone(token)
		changed[index] ^= 1
		return changed
	}
	for name, testCase := range map[string]struct {
		authority, deviceKey [32]byte
		token                []byte
		now                  time.Time
		expected             error
	}{
		"expired":           {authority, deviceKey, token, expiry, ErrExpired},
		"another device":    {authority, [32]byte{2}, token, beforeExpiry, ErrInvalid},
		"another authority": {[32]byte{2}, deviceKey, token, beforeExpiry, ErrInvalid},
		"extended expiry":   {authority, deviceKey, flipByte(3), beforeExpiry, ErrInvalid},
		"changed modulus":   {authority, deviceKey, flipByte(100), beforeExpiry, ErrInvalid},
		"changed signature": {authority, deviceKey, flipByte(Size - 1), beforeExpiry, ErrInvalid},
		"truncated":         {authority, deviceKey, token[:Size-1], beforeExpiry, ErrInvalid},
	} {
		if _, err := newFixedVerifier(testCase.authority).Verify(testCase.token, testCase.deviceKey, testCase.now); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, testCase.expected)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	token, issuerFile := must(getIssuer().IssueUnblinded(deviceKey)), getIssuer().Encode()
	f.Add(token)
	f.Add(issuerFile)
	f.Add(issuerFile[:len(issuerFile)-1])
	verifier := newFixedVerifier(authority)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := verifier.Verify(data, [32]byte{2}, beforeExpiry); err == nil {
			t.Fatal("a token that was never issued verifies")
		}
		if issuer, err := DecodeIssuer(data); err == nil && !bytes.Equal(issuer.Encode(), data) {
			t.Fatal("issuer file has a second encoding")
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	token, verifier := must(getIssuer().IssueUnblinded(deviceKey)), newFixedVerifier(authority)
	for b.Loop() {
		must(verifier.Verify(token, deviceKey, beforeExpiry))
	}
}

func newFixedVerifier(authority [32]byte) *Verifier {
	return NewVerifier(func() [][32]byte { return [][32]byte{authority} })
}
