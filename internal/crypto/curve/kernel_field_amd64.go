//go:build !purego

package curve

import (
	"encoding/binary"
	"math/bits"
)

const (
	laneCount = 8
	// blockWidth is the number of elements processed together, and blockSize
	// the number of lanes in them.
	blockWidth = 4
	blockSize  = blockWidth * laneCount

	limbMask = 1<<51 - 1
)

// vector is one 64-bit word per lane.
type vector [laneCount]uint64

// element is one integer modulo p = 2^255-19 per lane, in five limbs of radix
// 2^51. Limbs are at most 2^60; the generator proves that the kernels keep this.
type element [5]vector

var (
	elementZero element
	elementOne  = element{{1, 1, 1, 1, 1, 1, 1, 1}}
)

func countVectors(itemCount int) int { return (itemCount + laneCount - 1) / laneCount }

// decodeWords reads a 256-bit little-endian integer.
func decodeWords(data *[32]byte) (w0, w1, w2, w3 uint64) {
	return binary.LittleEndian.Uint64(data[0:]), binary.LittleEndian.Uint64(data[8:]),
		binary.LittleEndian.Uint64(data[16:]), binary.LittleEndian.Uint64(data[24:])
}

func broadcastElement(encoded [32]byte) (e element) {
	for lane := range laneCount {
		e.setLane(lane, &encoded)
	}
	return e
}

// setLane ignores the top bit of encoded and accepts values of p and above.
func (e *element) setLane(lane int, encoded *[32]byte) {
	w0, w1, w2, w3 := decodeWords(encoded)
	e[0][lane] = w0 & limbMask
	e[1][lane] = (w0>>51 | w1<<13) & limbMask
	e[2][lane] = (w1>>38 | w2<<26) & limbMask
	e[3][lane] = (w2>>25 | w3<<39) & limbMask
	e[4][lane] = w3 >> 12 & limbMask
}

// encodeLane requires a canonical element.
func (e *element) encodeLane(out *[32]byte, lane int) {
	binary.LittleEndian.PutUint64(out[0:], e[0][lane]|e[1][lane]<<51)
	binary.LittleEndian.PutUint64(out[8:], e[1][lane]>>13|e[2][lane]<<38)
	binary.LittleEndian.PutUint64(out[16:], e[2][lane]>>26|e[3][lane]<<25)
	binary.LittleEndian.PutUint64(out[24:], e[3][lane]>>39|e[4][lane]<<12)
}

func (e *element) copyLane(lane int, source *element, sourceLane int) {
	for limb := range e {
		e[limb][lane] = source[limb][sourceLane]
	}
}

// isLaneZero requires a canonical element.
func (e *element) isLaneZero(lane int) bool {
	return e[0][lane]|e[1][lane]|e[2][lane]|e[3][lane]|e[4][lane] == 0
}

// multiplyAll and squareAll work on up to blockWidth elements.
func multiplyAll(out, a, b []element) {
	for i := range out {
		multiplyElements(&out[i], &a[i], &b[i])
	}
}

// squareAll sets out to a^(2^count) for a positive multiple of five.
func squareAll(out, a []element, count int) {
	for ; count > 0; count, a = count-5, out {
		if hasIFMA && len(out) == blockWidth {
			squareFiveTimesWide((*[blockWidth]element)(out), (*[blockWidth]element)(a))
			continue
		}
		for i := range out {
			squareFiveTimes(&out[i], &a[i])
		}
	}
}

// exponentiator is working memory for fixed powers of up to blockWidth elements.
type exponentiator struct{ power11, ones10, ones50, run, temporary [blockWidth]element }

// raiseToOnes sets out to a^(2^250-1) and e.power11 to a^11, the common part of
// inversion and square root. A run of n ones in the exponent is extended to
// n+m by m squarings and a multiplication by the run of m.
func (e *exponentiator) raiseToOnes(out, a []element) {
	n := len(out)
	power11, ones10, ones50 := e.power11[:n], e.ones10[:n], e.ones50[:n]
	run, temporary := e.run[:n], e.temporary[:n]
	extend := func(result, prefix, suffix []element, suffixLength int) {
		squareAll(temporary, prefix, suffixLength)
		multiplyAll(result, temporary, suffix)
	}
	multiplyAll(power11, a, a)
	multiplyAll(run, power11, power11)
	multiplyAll(run, run, run)
	multiplyAll(run, run, a) // 9
	multiplyAll(power11, power11, run)
	multiplyAll(temporary, power11, power11)
	multiplyAll(run, run, temporary) // 31, five ones
	extend(ones10, run, run, 5)
	extend(run, ones10, ones10, 10)
	extend(run, run, run, 20)
	extend(ones50, run, ones10, 10)
	extend(run, ones50, ones50, 50)
	extend(run, run, run, 100)
	extend(out, run, ones50, 50)
}

// invert raises a to p-2 in place, which maps zero to zero.
func (e *exponentiator) invert(a []element) {
	e.raiseToOnes(a, a)
	squareAll(a, a, 5)
	multiplyAll(a, a, e.power11[:])
}

// raiseForSquareRoot sets out to a^((p-5)/8). They must not overlap.
func (e *exponentiator) raiseForSquareRoot(out, a []element) {
	e.raiseToOnes(out, a)
	multiplyAll(out, out, out)
	multiplyAll(out, out, out)
	multiplyAll(out, out, a)
}

// negateEncoded negates a canonical encoding in variable time.
func negateEncoded(encoded *[32]byte) {
	w0, w1, w2, w3 := decodeWords(encoded)
	if w0|w1|w2|w3 == 0 {
		return
	}
	w0, borrow := bits.Sub64(1<<64-19, w0, 0)
	w1, borrow = bits.Sub64(1<<64-1, w1, borrow)
	w2, borrow = bits.Sub64(1<<64-1, w2, borrow)
	binary.LittleEndian.PutUint64(encoded[0:], w0)
	binary.LittleEndian.PutUint64(encoded[8:], w1)
	binary.LittleEndian.PutUint64(encoded[16:], w2)
	binary.LittleEndian.PutUint64(encoded[24:], 1<<63-1-w3-borrow)
}
