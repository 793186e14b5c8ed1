package token

import (
	"crypto/rsa"
	"errors"
	"fmt"

	"filippo.io/bigmod"
)

// blindSigner computes BlindSign of RFC 9474 in constant time, with the Chinese remainder theorem. The signer of package
// blindrsa does not use that, and takes several times as long (journal/console-speed.md). It is safe for concurrent use.
type blindSigner struct {
	n, p, q *bigmod.Modulus
	// pExponent and qExponent are d mod p-1 and d mod q-1.
	pExponent, qExponent []byte
	// qInverse is modulo p.
	qInverse       *bigmod.Nat
	publicExponent uint
}

func newBlindSigner(key *rsa.PrivateKey) (*blindSigner, error) {
	if len(key.Primes) != 2 {
		return nil, fmt.Errorf("%w: issuer key has %d primes, expected 2", ErrInvalid, len(key.Primes))
	}
	n, nError := bigmod.NewModulus(key.N.Bytes())
	p, pError := bigmod.NewModulus(key.Primes[0].Bytes())
	q, qError := bigmod.NewModulus(key.Primes[1].Bytes())
	if err := errors.Join(nError, pError, qError); err != nil {
		return nil, err
	}
	values := key.Precomputed
	qInverse, err := bigmod.NewNat().SetBytes(values.Qinv.Bytes(), p)
	return &blindSigner{n, p, q, values.Dp.FillBytes(make([]byte, p.Size())), values.Dq.FillBytes(make([]byte, q.Size())), qInverse, uint(key.E)}, err
}

func (s *blindSigner) signBlinded(blinded []byte) ([]byte, error) {
	if len(blinded) != s.n.Size() {
		return nil, fmt.Errorf("length is %d bytes, expected %d", len(blinded), s.n.Size())
	}
	message, err := bigmod.NewNat().SetBytes(blinded, s.n)
	if err != nil {
		return nil, err
	}
	// Garner's formula: signature = qPart + q * ((pPart - qPart) * qInverse mod p).
	pPart := bigmod.NewNat().Exp(bigmod.NewNat().Mod(message, s.p), s.pExponent, s.p)
	qPart := bigmod.NewNat().Exp(bigmod.NewNat().Mod(message, s.q), s.qExponent, s.q)
	factor := pPart.Sub(bigmod.NewNat().Mod(qPart, s.p), s.p).Mul(s.qInverse, s.p)
	signature := factor.ExpandFor(s.n).Mul(bigmod.NewNat().Mod(s.q.Nat(), s.n), s.n).Add(qPart.ExpandFor(s.n), s.n)
	// A signature with a fault in one part would disclose the factors of n.
	if bigmod.NewNat().ExpShortVarTime(signature, s.publicExponent, s.n).Equal(message) != 1 {
		return nil, errors.New("the signature does not verify")
	}
	return signature.Bytes(s.n), nil
}
