package curve

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"

	"github.com/flynn/noise"
)

// NoiseDH is a faster, wire-compatible replacement for noise.DH25519.
var NoiseDH noise.DHFunc = noiseDH{}

// ErrLowOrderPoint reports a public key that yields an all-zero shared secret.
var ErrLowOrderPoint = errors.New("curve: public key is a low-order point")

// IsZero reports in constant time whether an output of X25519Batch is all zero.
func IsZero(secret *[32]byte) bool {
	var zero [32]byte
	return subtle.ConstantTimeCompare(secret[:], zero[:]) == 1
}

type noiseDH struct{}

func (noiseDH) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	if random == nil {
		random = rand.Reader
	}
	var private, public [1][32]byte
	if _, err := io.ReadFull(random, private[0][:]); err != nil {
		return noise.DHKey{}, fmt.Errorf("curve: read private key: %w", err)
	}
	X25519BaseBatch(public[:], private[:])
	return noise.DHKey{Private: private[0][:], Public: public[0][:]}, nil
}

func (noiseDH) DH(privateKey, publicKey []byte) ([]byte, error) {
	if len(privateKey) != 32 || len(publicKey) != 32 {
		return nil, fmt.Errorf("curve: key lengths are %d and %d, expected 32", len(privateKey), len(publicKey))
	}
	var shared [1][32]byte
	X25519Batch(shared[:], [][32]byte{[32]byte(privateKey)}, [][32]byte{[32]byte(publicKey)})
	if IsZero(&shared[0]) {
		return nil, ErrLowOrderPoint
	}
	return shared[0][:], nil
}

func (noiseDH) DHLen() int { return 32 }

func (noiseDH) DHName() string { return "25519" }
