package curve

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519"
)

// Variable-time arithmetic modulo the group order l = 2^252 + delta. Results
// are congruent modulo l but not always below it: the verification equation is
// multiplied by the cofactor, so any representative gives the same verdict.

// scalar is a 256-bit integer in little-endian words.
type scalar [4]uint64

// wideScalar holds an unreduced sum of up to 2^64 products of 512 by 128 bits.
type wideScalar [11]uint64

var groupOrder = scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// wordResidues[i] is 2^(64(i+4)) modulo l.
var wordResidues = func() (residues [len(wideScalar{}) - len(scalar{})]scalar) {
	// Neither call fails: the inputs have the required sizes and 2^64 is below l.
	wordFactor, _ := edwards25519.NewScalar().SetCanonicalBytes((&[32]byte{8: 1})[:])
	power, _ := edwards25519.NewScalar().SetUniformBytes((&[64]byte{32: 1})[:])
	for i := range residues {
		residues[i] = decodeScalar((*[32]byte)(power.Bytes()))
		power.Multiply(power, wordFactor)
	}
	return residues
}()

func decodeScalar(encoded *[32]byte) (s scalar) {
	for i := range s {
		s[i] = binary.LittleEndian.Uint64(encoded[8*i:])
	}
	return s
}

func (s *scalar) isCanonical() bool {
	var borrow uint64
	for i := range s {
		_, borrow = bits.Sub64(s[i], groupOrder[i], borrow)
	}
	return borrow == 1
}

// multiplyAdd adds factor*a to four words and returns the fifth word of the
// result. It is unrolled so that the compiler keeps the carries in flags.
func multiplyAdd(sum *[4]uint64, a *scalar, factor uint64) (overflow uint64) {
	high0, low0 := bits.Mul64(a[0], factor)
	high1, low1 := bits.Mul64(a[1], factor)
	high2, low2 := bits.Mul64(a[2], factor)
	overflow, low3 := bits.Mul64(a[3], factor)
	low1, carry := bits.Add64(low1, high0, 0)
	low2, carry = bits.Add64(low2, high1, carry)
	low3, carry = bits.Add64(low3, high2, carry)
	overflow, _ = bits.Add64(overflow, 0, carry)
	low0, carry = bits.Add64(low0, sum[0], 0)
	low1, carry = bits.Add64(low1, sum[1], carry)
	low2, carry = bits.Add64(low2, sum[2], carry)
	low3, carry = bits.Add64(low3, sum[3], carry)
	overflow, _ = bits.Add64(overflow, 0, carry)
	sum[0], sum[1], sum[2], sum[3] = low0, low1, low2, low3
	return overflow
}

// addProduct adds weight*a*2^(64*offset) for a weight of two words.
func (w *wideScalar) addProduct(offset int, weight, a *scalar) {
	for i, factor := range weight[:2] {
		words := w[offset+i:]
		carry := multiplyAdd((*[4]uint64)(words), a, factor)
		for j := len(a); carry != 0; j++ {
			words[j], carry = bits.Add64(words[j], carry, 0)
		}
	}
}

// reduce returns a congruent scalar below 2^254.
func (w *wideScalar) reduce() (s scalar) {
	// Seven products below 2^317 and four words fit five words.
	sum, top := [4]uint64(w[:]), uint64(0)
	for i := range wordResidues {
		top += multiplyAdd(&sum, &wordResidues[i], w[len(s)+i])
	}
	// The sum is quotient*2^252 + remainder, which is congruent to
	// remainder + l - quotient*delta. The product has at most 193 bits.
	var product [4]uint64
	multiplyAdd(&product, &scalar{groupOrder[0], groupOrder[1]}, sum[3]>>60|top<<4)
	multiplyAdd(&product, &scalar{0, groupOrder[0], groupOrder[1]}, top>>60)
	sum[3] &= 1<<60 - 1
	var carry, borrow uint64
	for i := range s {
		s[i], carry = bits.Add64(sum[i], groupOrder[i], carry)
		s[i], borrow = bits.Sub64(s[i], product[i], borrow)
	}
	return s
}
