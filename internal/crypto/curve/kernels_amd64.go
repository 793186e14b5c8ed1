//go:build !purego

package curve

import "golang.org/x/sys/cpu"

//go:generate go run -C generator . -out ../kernels_amd64.s

// kernelBackend runs eight independent computations in vector lanes: all at once with AVX-512
// IFMA, otherwise four at a time with AVX2 and FMA. The kernels below have no data-dependent branches,
// and only addToBuckets has data-dependent addresses. An output may be the same pointer as an input.
type kernelBackend struct{}

// hasIFMA selects the instruction set at the start of every kernel.
var hasIFMA = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

func selectBackend() backend {
	switch {
	case hasIFMA:
		return kernelBackend{}
	case cpu.X86.HasAVX2 && cpu.X86.HasFMA:
		return avx2Backend{}
	default:
		return libraryBackend{}
	}
}

//go:noescape
func addElements(out, a, b *element)

//go:noescape
func subtractElements(out, a, b *element)

//go:noescape
func multiplyElements(out, a, b *element)

// canonicalize reduces a below the modulus, with limbs below 2^51.
//
//go:noescape
func canonicalize(out, a *element)

// squareFiveTimes sets out to a^32.
//
//go:noescape
func squareFiveTimes(out, a *element)

// squareFiveTimesWide interleaves four chains, which hides the multiplier's latency. It requires hasIFMA.
//
//go:noescape
func squareFiveTimesWide(out, a *[blockWidth]element)

// stepLadder runs one Montgomery ladder iteration, after swapping the two points
// in the lanes where swapBits&bit is nonzero. The limbs of u are below 2^51.
// halfCount is 2, or 1 if the upper four lanes are unused.
//
//go:noescape
func stepLadder(state *ladderState, u *element, swapBits *vector, bit, halfCount uint64)

//go:noescape
func addPoints(out, p, q *point)

// doublePointTwice multiplies p by four.
//
//go:noescape
func doublePointTwice(p *point)

//go:noescape
func precomputePoint(out *precomputedPoint, x, y *element)

// addTableEntry adds to each lane of p the entry that its index, from 0 to 15,
// selects. It reads the whole table and selects in registers.
//
//go:noescape
func addTableEntry(p *point, table *windowTable, indexes *vector)

// addToBuckets reads eight signed digits from the bytes of digits[i] and, for
// each byte j, adds or subtracts lane i of points to buckets[|digit|][j].
//
//go:noescape
func addToBuckets(buckets *bucketGroup, points *precomputedPoint, digits *vector)

// addBucketRow adds row[i] to lane i of p.
//
//go:noescape
func addBucketRow(p *point, row *bucketRow)

// compressSHA512 applies the SHA-512 compression function in every lane.
//
//go:noescape
func compressSHA512(state *[8]vector, block *[16]vector)
