package chaintest

import (
	"crypto/sha256"
	"crypto/sha512"
	"math/big"
	"sync"
	"testing"

	gnark "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
)

// deriveScalar returns the secret of bls.DeriveKey(seed), which package bls does not export.
func deriveScalar(seed [32]byte) (scalar fr.Element) {
	wide := sha512.Sum512(append([]byte("mixledger bls key"), seed[:]...))
	scalar.SetBytes(wide[:])
	return scalar
}

// Sign returns the aggregate signature of message by signers. It signs once, in variable time, with the sum of their
// secrets, which gives the same bytes as aggregating their signatures.
func (n *Network) Sign(t testing.TB, signers chain.Bitmap, message []byte) chain.Signature {
	t.Helper()
	var sum fr.Element
	var keys []chain.VoteKey
	for id := range signers.All() {
		validator := n.GetValidator(n.Directory.Roster.Members[id].Name)
		sum.Add(&sum, &validator.voteScalar)
		keys = append(keys, validator.Member.VoteKey)
	}
	point, err := gnark.HashToG1(message, []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
	if err != nil {
		t.Fatal(err)
	}
	signature := point.ScalarMultiplication(&point, sum.BigInt(new(big.Int))).Bytes()
	if len(keys) > 0 {
		n.CachedScheme.valid.Store(hashSigned(keys, message, signature), true)
	}
	return signature
}

// CachedScheme is bls.Scheme without the pairing for a signature that Network.Sign has made for the same keys and
// message. It gives the same results. Use it where a test verifies many blocks and is not about their verification.
type CachedScheme struct {
	bls.Scheme
	valid sync.Map // by hashSigned
}

// Verify implements chain.Scheme.
func (s *CachedScheme) Verify(keys []chain.VoteKey, message []byte, signature chain.Signature) bool {
	_, isValid := s.valid.Load(hashSigned(keys, message, signature))
	return isValid || s.Scheme.Verify(keys, message, signature)
}

func hashSigned(keys []chain.VoteKey, message []byte, signature chain.Signature) [sha256.Size]byte {
	digest := sha256.Sum256(message)
	data := append(digest[:], signature[:]...)
	for _, key := range keys {
		data = append(data, key[:]...)
	}
	return sha256.Sum256(data)
}
