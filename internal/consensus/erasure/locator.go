package erasure

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// projectionCount secret linear combinations of a payload's bytes stand for it. A forgery escapes all with
// probability 2^-24.
const projectionCount = 3

// errorLocator finds forged shards. Each projection of the payloads is itself a Reed-Solomon codeword of one byte
// per shard, whose errors the Berlekamp-Massey algorithm locates from its syndromes.
type errorLocator struct {
	coefficients [projectionCount][]byte
	projections  map[int][projectionCount]byte // by shard index
}

func newErrorLocator(payloadSize int, random *rand.Rand) *errorLocator {
	l := &errorLocator{projections: make(map[int][projectionCount]byte)}
	for projection := range l.coefficients {
		for range payloadSize {
			l.coefficients[projection] = append(l.coefficients[projection], byte(random.Uint32()))
		}
	}
	return l
}

func (l *errorLocator) projectPayload(index int, payload []byte) [projectionCount]byte {
	values, isKnown := l.projections[index]
	if isKnown {
		return values
	}
	products := getProducts()
	for projection, coefficients := range l.coefficients {
		var value byte
		for offset, coefficient := range coefficients {
			value ^= products[coefficient][payload[offset]]
		}
		values[projection] = value
	}
	l.projections[index] = values
	return values
}

// locateErrors returns the indexes of the forged ones of payloads, or nil if there are too few others to tell.
func (l *errorLocator) locateErrors(payloads [][]byte, requiredCount int) (forged []int) {
	var points []int
	for index, payload := range payloads {
		if payload != nil {
			points = append(points, index)
		}
	}
	var syndromes [projectionCount][]byte
	for projection := range syndromes {
		syndromes[projection] = make([]byte, len(points)-requiredCount)
	}
	for _, point := range points {
		weight := exponentTable[(fieldOrder-computeLogProduct(point, points))%fieldOrder]
		for projection, value := range l.projectPayload(point, payloads[point]) {
			term := multiply(weight, value)
			for power := range syndromes[projection] {
				syndromes[projection][power] ^= term
				term = multiply(term, byte(point))
			}
		}
	}
	for _, sequence := range syndromes {
		polynomial := findRecurrence(sequence)
		roots := slices.DeleteFunc(slices.Clone(points), func(point int) bool {
			return evaluatePolynomial(polynomial, byte(point)) != 0
		})
		if errorCount := len(polynomial) - 1; len(roots) != errorCount || 2*errorCount > len(sequence) {
			return nil
		}
		forged = append(forged, roots...)
	}
	return forged
}

// findRecurrence returns the characteristic polynomial of the shortest linear recurrence of sequence, with the
// highest coefficient first.
func findRecurrence(sequence []byte) []byte {
	current, previous := make([]byte, len(sequence)+1), []byte{1}
	current[0] = 1
	length, shift, previousDiscrepancy := 0, 1, byte(1)
	for position := range sequence {
		var discrepancy byte
		for index, coefficient := range current[:length+1] {
			discrepancy ^= multiply(coefficient, sequence[position-index])
		}
		if discrepancy == 0 {
			shift++
			continue
		}
		before := slices.Clone(current[:length+1])
		factor := multiply(discrepancy, exponentTable[(fieldOrder-logarithmTable[previousDiscrepancy])%fieldOrder])
		for index, coefficient := range previous {
			current[index+shift] ^= multiply(factor, coefficient)
		}
		if 2*length <= position {
			length, previous, previousDiscrepancy, shift = position+1-length, before, discrepancy, 0
		}
		shift++
	}
	return current[:length+1]
}

func evaluatePolynomial(coefficients []byte, point byte) (value byte) {
	for _, coefficient := range coefficients {
		value = multiply(value, point) ^ coefficient
	}
	return value
}

// getProducts returns the multiplication table, which only a forged shard makes necessary.
var getProducts = sync.OnceValue(func() *[fieldSize][fieldSize]byte {
	products := new([fieldSize][fieldSize]byte)
	for a := 1; a < fieldSize; a++ {
		for b := 1; b < fieldSize; b++ {
			products[a][b] = exponentTable[(logarithmTable[a]+logarithmTable[b])%fieldOrder]
		}
	}
	return products
})

func multiply(a, b byte) byte { return getProducts()[a][b] }
