package token

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/cloudflare/circl/blindsign/blindrsa"
)

func TestBlindSignatureEqualsThatOfTheReferenceSigner(t *testing.T) {
	issuer, random := must(DecodeIssuer(getIssuer().Encode())), rand.NewChaCha8([32]byte{1})
	messages := []*big.Int{new(big.Int), big.NewInt(1), issuer.key.Primes[0], issuer.key.Primes[1], new(big.Int).Sub(issuer.key.N, big.NewInt(1))}
	for range 12 {
		data := make([]byte, SignatureSize)
		_, _ = random.Read(data) // It never fails.
		messages = append(messages, new(big.Int).Mod(new(big.Int).SetBytes(data), issuer.key.N))
	}
	for _, message := range messages {
		blinded := message.FillBytes(make([]byte, SignatureSize))
		if !bytes.Equal(must(issuer.SignBlinded(blinded)), must(blindrsa.NewSigner(issuer.key).BlindSign(blinded))) {
			t.Errorf("the signatures of %x differ", blinded)
		}
	}
	for _, blinded := range [][]byte{nil, make([]byte, SignatureSize-1), issuer.key.N.Bytes()} {
		if _, err := issuer.SignBlinded(blinded); err == nil {
			t.Errorf("%x was signed", blinded)
		}
	}
}

func TestFaultyBlindSignatureIsWithheld(t *testing.T) {
	signer := must(newBlindSigner(getIssuer().key))
	signer.pExponent[9] ^= 1
	if signature, err := signer.signBlinded(bytes.Repeat([]byte{7}, SignatureSize)); err == nil {
		t.Errorf("signature = %x, expected an error", signature)
	}
}

func BenchmarkSignBlinded(b *testing.B) {
	issuer, blinded := getIssuer(), bytes.Repeat([]byte{7}, SignatureSize)
	for name, sign := range map[string]func([]byte) ([]byte, error){"issuer": issuer.SignBlinded, "reference": blindrsa.NewSigner(issuer.key).BlindSign} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(sign(blinded))
			}
		})
	}
}
