//go:build !purego

package curve

import "math/bits"

// Pippenger's bucket method with signed 8-bit digits, in variable time. The
// lanes hold eight consecutive digit positions of one term, so two lanes never
// update the same bucket and no sorting or conflict detection is needed. Each
// 64-bit word of the scalars has its own group of buckets.

// scalarVector is one scalar per lane.
type scalarVector [4]vector

func (v *scalarVector) setLane(lane int, s *scalar) {
	for word := range v {
		v[word][lane] = s[word]
	}
}

// getDigit returns the unsigned digit of windowBits bits in constant time.
func (v *scalarVector) getDigit(lane, window int) uint64 {
	bit := uint(window) * windowBits
	return v[bit/64][lane] >> (bit % 64) & (1<<windowBits - 1)
}

// bucketRow holds, for one digit magnitude, the limbs of a point per position.
type bucketRow [laneCount][4][5]uint64

// bucketGroup is indexed by digit magnitude. Row 0 absorbs zero digits.
type bucketGroup [129]bucketRow

// multiscalarSum accumulates a sum of scalar multiples of points.
type multiscalarSum struct {
	groups [len(scalar{})]bucketGroup

	// Terms wait here until a block is full.
	x, y        [blockWidth]element
	digits      [blockWidth]scalarVector
	precomputed [blockWidth]precomputedPoint

	running, totals [len(scalar{})]point
	termCount       int
}

var multiscalarSums pool[multiscalarSum]

func (m *multiscalarSum) reset() {
	var identityRow bucketRow
	for lane := range identityRow {
		identityRow[lane] = [4][5]uint64{1: {1}, 2: {1}}
	}
	for group := range m.groups {
		for magnitude := range m.groups[group] {
			m.groups[group][magnitude] = identityRow
		}
	}
	m.termCount = 0
}

// addTerm adds factor*p for a valid p and a factor below 2^254. Factors below
// 2^126 cost half as much, if they are consecutive.
func (m *multiscalarSum) addTerm(p *VerifyKey, factor *scalar) {
	index, lane := m.termCount/laneCount, m.termCount%laneCount
	m.x[index].setLane(lane, &p.x)
	m.y[index].setLane(lane, &p.encoded)
	// Adding 128 to every digit, and then subtracting it from each byte without
	// borrowing, recodes the digits to the range -128 to 127.
	const offset = 0x8080808080808080
	var carry uint64
	for word := range factor {
		var sum uint64
		sum, carry = bits.Add64(factor[word], offset, carry)
		m.digits[index][word][lane] = sum ^ offset
	}
	if m.termCount++; m.termCount == blockSize {
		m.flushTerms()
	}
}

func (m *multiscalarSum) flushTerms() {
	width := countVectors(m.termCount)
	for i := m.termCount; i < width*laneCount; i++ {
		m.digits[i/laneCount].setLane(i%laneCount, &scalar{})
	}
	for i := range width {
		precomputePoint(&m.precomputed[i], &m.x[i], &m.y[i])
	}
	for group := range m.groups {
		for i := range width {
			if digits := &m.digits[i][group]; *digits != (vector{}) {
				addToBuckets(&m.groups[group], &m.precomputed[i], digits)
			}
		}
	}
	m.termCount = 0
}

// hasSmallOrder finishes the sum and reports whether eight times it is the identity.
func (m *multiscalarSum) hasSmallOrder() bool {
	m.flushTerms()
	// Weigh each row by its magnitude with a sum of running sums. The groups are
	// interleaved because each is a dependency chain.
	for group := range m.groups {
		m.running[group], m.totals[group] = identityPoint, identityPoint
	}
	for magnitude := len(bucketGroup{}) - 1; magnitude > 0; magnitude-- {
		for group := range m.groups {
			addBucketRow(&m.running[group], &m.groups[group][magnitude])
		}
		for group := range m.groups {
			addPoints(&m.totals[group], &m.totals[group], &m.running[group])
		}
	}

	total, upper := &m.totals[len(m.totals)-1], &m.running[0]
	for group := len(m.totals) - 2; group >= 0; group-- {
		total.shiftLeft(64)
		addPoints(total, total, &m.totals[group])
	}
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		for lane := range distance {
			upper.copyLane(lane, total, lane+distance)
		}
		upper.shiftLeft(8 * distance)
		addPoints(total, total, upper)
	}
	return total.testSmallOrder()[0]
}
