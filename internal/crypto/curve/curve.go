// Package curve provides batched X25519, and Ed25519 verification and half-aggregation.
//
// Every batch function has two implementations with identical results: the
// vector kernels of the kernel_ files, for AVX-512 IFMA or AVX2 with FMA as the CPU
// allows, and portable libraries. GODEBUG=cpu.avx512bw=off selects AVX2. Adding
// cpu.avx2=off, or the purego build tag, selects the libraries.
//
// All functions are safe for concurrent use and run on the calling goroutine.
// Slices of different lengths are a programming error and cause a panic.
// docs/curve-kernels.md has the costs, and journal/ifma-kernels.md and
// journal/avx2-kernels.md the design.
package curve

import (
	"crypto/sha512"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
)

// backend is one implementation of the batch functions. Callers have checked
// the slice lengths.
type backend interface {
	multiply(out, scalars, points [][32]byte)
	multiplyBase(out, scalars [][32]byte)
	expandKeys(out []VerifyKey, keys [][32]byte)
	verify(items []SignedMessage, valid []bool)
	// computeChallenges and checkWeightedSum require well-formed items. The latter reports whether every
	// commitment decodes, and the weighted commitments and the terms of keys sum to a point of small order.
	computeChallenges(challenges []challenge, items []SignedMessage)
	checkWeightedSum(items []SignedMessage, weights []scalar, keys *keyTermSet) bool
}

var activeBackend = selectBackend()

// VerifyKey is a decompressed Ed25519 public key of 64 bytes. The zero value
// and the expansion of an invalid encoding reject every signature.
type VerifyKey struct {
	encoded [32]byte
	// x is the canonical affine x coordinate, with validFlag set in its last byte.
	x [32]byte
}

const validFlag = 0x80

// Bytes returns the encoding that the key was expanded from.
func (k *VerifyKey) Bytes() [32]byte { return k.encoded }

// IsValid reports whether the encoding is a curve point. As ZIP-215 requires,
// that includes small-order points and non-canonical encodings.
func (k *VerifyKey) IsValid() bool { return k.x[31]&validFlag != 0 }

// SignedMessage is one input of VerifyBatch. A nil Key or Signature is invalid.
type SignedMessage struct {
	Key       *VerifyKey
	Message   []byte
	Signature *[64]byte
}

func (m *SignedMessage) isWellFormed() bool {
	return m.Key != nil && m.Signature != nil && m.Key.IsValid()
}

// X25519Batch sets out[i] to X25519(scalars[i], points[i]) of RFC 7748 in
// constant time. An all-zero output marks a low-order point. out may be the
// same slice as either input.
func X25519Batch(out, scalars, points [][32]byte) {
	requireLength("scalars", len(scalars), len(out))
	requireLength("points", len(points), len(out))
	activeBackend.multiply(out, scalars, points)
}

// X25519BaseBatch sets out[i] to the public key of scalars[i] in constant
// time. out may be the same slice as scalars.
func X25519BaseBatch(out, scalars [][32]byte) {
	requireLength("scalars", len(scalars), len(out))
	activeBackend.multiplyBase(out, scalars)
}

// ExpandKeys decompresses keys[i] into out[i].
func ExpandKeys(out []VerifyKey, keys [][32]byte) {
	requireLength("keys", len(keys), len(out))
	activeBackend.expandKeys(out, keys)
}

// VerifyBatch checks Ed25519 signatures under the ZIP-215 rules and reports
// whether all are valid. Unless valid is nil, valid[i] receives the verdict on
// items[i], which does not depend on the CPU or on the other items. Invalid
// items raise the cost per item by a bounded factor.
func VerifyBatch(items []SignedMessage, valid []bool) bool {
	if valid == nil {
		valid = make([]bool, len(items))
	}
	requireLength("valid", len(valid), len(items))
	activeBackend.verify(items, valid)
	return !slices.Contains(valid, false)
}

// ConvertPublicKey returns the X25519 public key of an Ed25519 public key. It
// returns false for an invalid encoding or a small-order point.
func ConvertPublicKey(ed [32]byte) ([32]byte, bool) {
	point, err := new(edwards25519.Point).SetBytes(ed[:])
	if err != nil || new(edwards25519.Point).MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return [32]byte{}, false
	}
	return [32]byte(point.BytesMontgomery()), true
}

// ConvertPrivateKey returns the X25519 private key of an Ed25519 seed.
func ConvertPrivateKey(seed [32]byte) [32]byte {
	digest := sha512.Sum512(seed[:])
	digest[0] &= 248
	digest[31] = digest[31]&127 | 64
	return [32]byte(digest[:32])
}

func requireLength(name string, actual, expected int) {
	if actual != expected {
		panic(fmt.Sprintf("curve: len(%s) is %d, expected %d", name, actual, expected))
	}
}
