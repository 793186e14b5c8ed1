package ledger

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"github.com/bilvana/mixledger/internal/chain"
)

// A packed transaction has no salt. Its Ed25519 nonce point R makes it distinct, and verifiers see an
// ordinary signature. The signer computes
//
//	r0 = SHA-512(label ‖ secret prefix ‖ SHA-512(hedge) ‖ SHA-512(commitment) ‖ message)    R0 = r0·B
//	r  = r0 + SHA-512(label ‖ R0 ‖ commitment)                                              R  = r·B
//
// The first line is the nonce of RFC 8032 with more inputs, so two signatures share r only if they are equal.
// The second is sign-to-contract: R0 shows that the signature was made for commitment, and without R0 nothing does.

// NonceOpening is the point R0.
type NonceOpening [32]byte

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // Fails only for a size other than 64.
	return scalar
}

func computeNonceTweak(opening NonceOpening, commitment []byte) *edwards25519.Scalar {
	return hashToScalar([]byte("mxl-commit2"), opening[:], commitment)
}

// SignHedged signs an account kind. Equal arguments give equal bytes, and a different hedge gives a different ID.
// With a commitment that is not empty, the opening lets ComputeCommittedNonce reproduce the signature's R.
func (c *UnsignedTransaction) SignHedged(chainID chain.Hash, key ed25519.PrivateKey, hedge, commitment []byte) (Transaction, NonceOpening, error) {
	unsigned, err := c.Encode()
	if err != nil {
		return nil, NonceOpening{}, err
	}
	if c.Kind.GetClass() != ClassAccount {
		return nil, NonceOpening{}, fmt.Errorf("ledger: %v is not signed by an account", c.Kind)
	}
	message, expanded := computeSignedMessage(transactionPrefix, chainID, unsigned), sha512.Sum512(key.Seed())
	hedgeDigest, commitmentDigest := sha512.Sum512(hedge), sha512.Sum512(commitment)
	nonce := hashToScalar([]byte("mxl-nonce2"), expanded[32:], hedgeDigest[:], commitmentDigest[:], message[:])
	opening := NonceOpening(new(edwards25519.Point).ScalarBaseMult(nonce).Bytes())
	noncePoint := opening[:]
	if len(commitment) > 0 {
		noncePoint = new(edwards25519.Point).ScalarBaseMult(nonce.Add(nonce, computeNonceTweak(opening, commitment))).Bytes()
	}
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]) // Fails only for a size other than 32.
	challenge := hashToScalar(noncePoint, key[ed25519.SeedSize:], message[:])
	return slices.Concat(unsigned, noncePoint, secret.MultiplyAdd(challenge, secret, nonce).Bytes()), opening, nil
}

// ComputeCommittedNonce returns the R of a signature that SignHedged made for commitment.
func ComputeCommittedNonce(opening NonceOpening, commitment []byte) ([32]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(opening[:])
	if err != nil {
		return [32]byte{}, errors.New("ledger: nonce opening is not a curve point")
	}
	if len(commitment) > 0 {
		point.Add(point, new(edwards25519.Point).ScalarBaseMult(computeNonceTweak(opening, commitment)))
	}
	return [32]byte(point.Bytes()), nil
}
