package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

// Group formulas. The Edwards formulas are those of Hisil, Wong, Carter and
// Dawson for a = -1, which are complete on edwards25519.

const (
	pointWordCount = 4 * limbCount
	bucketBytes    = 8 * pointWordCount
)

// point is in extended coordinates, uncarried.
type point struct{ x, y, z, t element }

// precomputedPoint is an affine point as y+x, y-x and 2dxy, carried.
type precomputedPoint struct{ sum, difference, product element }

func (g *graph) loadPoint(address operand.Mem) point {
	load := func(index int) element { return g.loadElement(address.Offset(index * elementBytes)) }
	return point{load(0), load(1), load(2), load(3)}
}

func (g *graph) storePoint(address operand.Mem, p point) {
	g.storeElements(address, p.x, p.y, p.z, p.t)
}

func (g *graph) gatherPoint(lanes []operand.Mem) point {
	words := g.gatherWords(lanes, pointWordCount)
	get := func(index int) element { return newElement(words[index*limbCount:], storedBound) }
	return point{get(0), get(1), get(2), get(3)}
}

// getDoubleD returns twice the curve constant d = -121665/121666.
func (g *graph) getDoubleD() element {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	value := new(big.Int).ModInverse(big.NewInt(121666), modulus)
	value.Mul(value, big.NewInt(-2*121665)).Mod(value, modulus)
	words := make([]uint64, limbCount)
	for i := range words {
		words[i] = new(big.Int).And(value, big.NewInt(limbMask)).Uint64()
		value.Rsh(value, limbBits)
	}
	return g.getConstantOperand(words)
}

func (g *graph) precompute(x, y element) precomputedPoint {
	xy := g.carry(g.multiply(g.carry(x), g.carry(y)))
	return precomputedPoint{g.carry(g.addElements(y, x)), g.carry(g.subtractElements(y, x)), g.carry(g.multiply(xy, g.getDoubleD()))}
}

// combineFactors returns the point (ef : gh : fg : eh) from carried factors.
func (g *graph) combineFactors(e, f, gFactor, h element) point {
	return point{x: g.multiply(e, f), y: g.multiply(gFactor, h), z: g.multiply(f, gFactor), t: g.multiply(e, h)}
}

// finishAddition takes the intermediate values A to D of the addition formula.
// With isSigned, it negates C in the lanes that the mask selects.
func (g *graph) finishAddition(a, b, c, d element, isSigned bool) point {
	e, h := g.carry(g.subtractElements(b, a)), g.carry(g.addElements(b, a))
	f, gFactor := g.carry(g.subtractElements(d, c)), g.carry(g.addElements(d, c))
	if isSigned {
		f, gFactor = g.blendElements(f, gFactor), g.blendElements(gFactor, f)
	}
	return g.combineFactors(e, f, gFactor, h)
}

// addPrecomputed returns p+q. With isSigned, it returns p-q in the lanes that the mask selects.
func (g *graph) addPrecomputed(p point, q precomputedPoint, isSigned bool) point {
	if isSigned {
		q.sum, q.difference = g.blendElements(q.sum, q.difference), g.blendElements(q.difference, q.sum)
	}
	c := g.multiply(g.carry(p.t), q.product)
	a := g.multiply(g.carry(g.subtractElements(p.y, p.x)), q.difference)
	b := g.multiply(g.carry(g.addElements(p.y, p.x)), q.sum)
	return g.finishAddition(a, b, c, g.addElements(p.z, p.z), isSigned)
}

func (g *graph) addPoints(p, q point) point {
	scaledT := g.multiply(g.carry(q.t), g.getDoubleD())
	a := g.multiply(g.carry(g.subtractElements(p.y, p.x)), g.carry(g.subtractElements(q.y, q.x)))
	b := g.multiply(g.carry(g.addElements(p.y, p.x)), g.carry(g.addElements(q.y, q.x)))
	c := g.multiply(g.carry(p.t), g.carry(scaledT))
	d := g.multiply(g.carry(p.z), g.carry(g.addElements(q.z, q.z)))
	return g.finishAddition(a, b, c, d, false)
}

// doublePoint does not read p.t.
func (g *graph) doublePoint(p point) point {
	xx, yy := g.square(g.carry(p.x)), g.square(g.carry(p.y))
	sumSquared, zz := g.square(g.carry(g.addElements(p.x, p.y))), g.square(g.carry(p.z))
	h, gFactor := g.addElements(xx, yy), g.subtractElements(xx, yy)
	carriedH, carriedG := g.carry(h), g.carry(gFactor)
	e := g.carry(g.subtractElements(h, sumSquared))
	f := g.carry(g.addElements(g.addElements(zz, zz), gFactor))
	return g.combineFactors(e, f, carriedG, carriedH)
}

// stepLadder is one iteration of RFC 7748's ladder, with the swap taken from the mask.
// The differential addition is symmetric, so only the doubling's input is selected.
func (g *graph) stepLadder(x1, x2, z2, x3, z3 element) []element {
	a, d := g.carry(g.addElements(x2, z2)), g.carry(g.subtractElements(x3, z3))
	b, c := g.carry(g.subtractElements(x2, z2)), g.carry(g.addElements(x3, z3))
	da, cb := g.multiply(d, a), g.multiply(c, b)
	aa, bb := g.square(g.blendElements(a, c)), g.square(g.blendElements(b, d))
	difference, sum := g.carry(g.subtractElements(da, cb)), g.carry(g.addElements(da, cb))
	e := g.carry(g.subtractElements(aa, bb))
	differenceSquared := g.square(difference)
	scaledE := g.addElements(aa, g.multiplySmall(e, 121665))
	x3 = g.square(sum)
	carriedSquare, carriedScaledE := g.carry(differenceSquared), g.carry(scaledE)
	x2 = g.multiply(g.carry(aa), g.carry(bb))
	z3 = g.multiply(carriedSquare, x1)
	z2 = g.multiply(e, carriedScaledE)
	return []element{x2, z2, x3, z3}
}
