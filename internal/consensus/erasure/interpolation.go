package erasure

import (
	"github.com/klauspost/reedsolomon"
)

// The code is systematic Reed-Solomon. Payload i holds the
// values at x = i of polynomials over GF(2^8), so both encoding and decoding are
// one multiplication by a Lagrange interpolation matrix.
// journal/erasure-coding.md has the measurements.
const (
	fieldSize  = 256
	fieldOrder = fieldSize - 1
	// fieldPolynomial must equal the one of the reedsolomon package's kernels.
	fieldPolynomial = 0x11d
	// minParallelPayloadSize keeps tiny stripes from paying for a goroutine.
	minParallelPayloadSize = 128
)

var exponentTable, logarithmTable = buildFieldTables()

func buildFieldTables() (exponents [fieldOrder]byte, logarithms [fieldSize]int) {
	element := 1
	for power := range fieldOrder {
		exponents[power], logarithms[element] = byte(element), power
		if element <<= 1; element >= fieldSize {
			element ^= fieldPolynomial
		}
	}
	return exponents, logarithms
}

// computeParity fills payloads[dataCount:] from payloads[:dataCount].
func computeParity(payloads [][]byte, dataCount int) {
	indexes := make([]int, len(payloads))
	for index := range indexes {
		indexes[index] = index
	}
	interpolatePayloads(payloads, indexes[:dataCount], indexes[dataCount:])
}

// interpolatePayloads computes the payloads at the indexes targets from those at the indexes sources.
func interpolatePayloads(payloads [][]byte, sources, targets []int) {
	if len(targets) == 0 {
		return
	}
	// The library uses its GFNI kernels for a large matrix only on its parallel
	// path. A split size just under the payload size selects that path with one worker.
	splitSize := max(len(payloads[sources[0]])-1, minParallelPayloadSize)
	encoder, err := reedsolomon.New(len(sources), len(targets),
		reedsolomon.WithCustomMatrix(buildLagrangeMatrix(sources, targets)),
		reedsolomon.WithMaxGoroutines(2), reedsolomon.WithMinSplitSize(splitSize), reedsolomon.WithInversionCache(false))
	operands := make([][]byte, 0, len(sources)+len(targets))
	for _, indexes := range [][]int{sources, targets} {
		for _, index := range indexes {
			operands = append(operands, payloads[index])
		}
	}
	if err == nil {
		err = encoder.Encode(operands)
	}
	if err != nil {
		panic("erasure: payloads do not fit their Code: " + err.Error())
	}
}

// buildLagrangeMatrix returns one row per target and one column per source. With
// P(x) the product of (x - s) over all sources s other than x, the entry for
// (t, s) is P(t) / ((t - s) P(s)). Subtraction in GF(2^8) is XOR.
func buildLagrangeMatrix(sources, targets []int) [][]byte {
	sourceProducts := make([]int, len(sources))
	for column, source := range sources {
		sourceProducts[column] = computeLogProduct(source, sources)
	}
	matrix := make([][]byte, len(targets))
	for row, target := range targets {
		matrix[row] = make([]byte, len(sources))
		numerator := computeLogProduct(target, sources) + 2*fieldOrder
		for column, source := range sources {
			matrix[row][column] = exponentTable[(numerator-logarithmTable[target^source]-sourceProducts[column])%fieldOrder]
		}
	}
	return matrix
}

// computeLogProduct returns the logarithm of the product of (point - s) over all sources s other than point.
func computeLogProduct(point int, sources []int) int {
	sum := 0
	for _, source := range sources {
		sum += logarithmTable[point^source] // logarithmTable[0] is 0, which omits source == point.
	}
	return sum % fieldOrder
}
