package main

import (
	"fmt"
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
)

// Arithmetic modulo 2^255-19 on five limbs of radix 2^51. Every limb carries an
// upper bound, and generation fails if a 64-bit lane could overflow, if a
// multiplier input could exceed 52 bits, or if a stored limb could exceed what
// the next kernel assumes.
const (
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
	elementBytes = limbCount * vectorBytes

	// storedBound holds for every element in memory: products are stored without carrying.
	storedBound = 1 << 60
	// carriedBound holds after a carry, and for precomputed points.
	carriedBound    = 1<<limbBits + 1<<18
	multiplierBound = 1<<52 - 1
)

// limb is a vector whose lanes are at most bound. The zero value is zero.
type limb struct {
	value *node
	bound uint64
}

type element [limbCount]limb

func requireBound(actual, limit uint64) {
	if actual > limit {
		panic(fmt.Sprintf("limb bound %#x exceeds %#x", actual, limit))
	}
}

func addBounds(a, b uint64) uint64 {
	requireBound(a, ^b)
	return a + b
}

func newElement(words []*node, bound uint64) (e element) {
	for i := range e {
		e[i] = limb{words[i], bound}
	}
	return e
}

func loadLimbs(address operand.Mem, bound uint64, load func(operand.Mem) *node) (e element) {
	for i := range e {
		e[i] = limb{load(address.Offset(i * vectorBytes)), bound}
	}
	return e
}

func loadElement(address operand.Mem) element { return loadLimbs(address, storedBound, loadVector) }

// listWords returns the limbs of elements that are about to be stored.
func listWords(bound uint64, elements ...element) (words []*node) {
	for _, e := range elements {
		for _, l := range e {
			requireBound(l.bound, bound)
			words = append(words, l.value)
		}
	}
	return words
}

func (g *graph) storeElements(address operand.Mem, bound uint64, elements ...element) {
	for i, word := range listWords(bound, elements...) {
		g.store(address.Offset(i*vectorBytes), word)
	}
}

func (g *graph) getConstantLimb(value uint64) limb { return limb{g.getConstant(value), value} }

func (g *graph) addLimbs(a, b limb) limb {
	if a.value == nil {
		return b
	}
	return limb{g.add(a.value, b.value), addBounds(a.bound, b.bound)}
}

func (g *graph) accumulateProduct(op *opcode, sum, a, b limb) limb {
	requireBound(max(a.bound, b.bound), multiplierBound)
	high, low := bits.Mul64(a.bound, b.bound)
	bound := high<<12 | low>>52
	if op == opMultiplyLow {
		if bound > 0 {
			low = multiplierBound
		}
		bound = low
	}
	return limb{g.accumulate(op, sum.value, a.value, b.value), addBounds(sum.bound, bound)}
}

func (g *graph) addElements(a, b element) (sum element) {
	for i := range sum {
		sum[i] = g.addLimbs(a[i], b[i])
	}
	return sum
}

// addBias adds to a a multiple of p that is at least b in every limb.
func (g *graph) addBias(a, b element) (biased element) {
	shift := 0
	for _, l := range b {
		for uint64(limbMask-18)<<shift < l.bound {
			shift++
		}
	}
	requireBound(uint64(shift), 64-limbBits)
	for i := range biased {
		modulusLimb := uint64(limbMask)
		if i == 0 {
			modulusLimb -= 18
		}
		biased[i] = g.addLimbs(a[i], g.getConstantLimb(modulusLimb<<shift))
	}
	return biased
}

func (g *graph) subtractElements(a, b element) element {
	difference := g.addBias(a, b)
	for i := range difference {
		difference[i].value = g.subtract(difference[i].value, b[i].value)
	}
	return difference
}

func (g *graph) blendElements(ifClear, ifSet element) (e element) {
	for i := range e {
		e[i] = limb{g.blend(ifClear[i].value, ifSet[i].value), max(ifClear[i].bound, ifSet[i].bound)}
	}
	return e
}

func (g *graph) splitLimb(l limb) (low, high limb) {
	high = limb{g.shift(opShiftRight, l.value, limbBits), l.bound >> limbBits}
	return limb{g.apply(opAnd, g.getConstant(limbMask), l.value), limbMask}, high
}

// carry moves each limb's excess one limb up, all limbs in parallel.
func (g *graph) carry(a element) (e element) {
	var excess element
	for i := range a {
		e[i], excess[i] = g.splitLimb(a[i])
	}
	e[0] = g.accumulateProduct(opMultiplyLow, e[0], excess[limbCount-1], g.getConstantLimb(19))
	for i := 1; i < limbCount; i++ {
		e[i] = g.addLimbs(e[i], excess[i-1])
	}
	return e
}

// canonicalize returns the representative below p, with limbs below 2^51.
func (g *graph) canonicalize(a element) element {
	e := g.carry(a)
	// e is below 2p, so the quotient e/p is the carry out of e+19.
	quotient := g.getConstantLimb(19)
	for i := range e {
		_, quotient = g.splitLimb(g.addLimbs(e[i], quotient))
	}
	e[0] = g.accumulateProduct(opMultiplyLow, e[0], quotient, g.getConstantLimb(19))
	var excess limb
	for i := range e {
		e[i], excess = g.splitLimb(g.addLimbs(excess, e[i]))
	}
	return e
}

// productTerm is half of a limb product, counted 2^doublings times.
type productTerm struct {
	op        *opcode
	a, b      limb
	doublings int
}

// product holds the terms of each column of a schoolbook multiplication.
type product [2 * limbCount][]productTerm

// addTerms adds 2^doublings*a*b to a column. The high half has weight 2^52,
// which is twice the next column's.
func (p *product) addTerms(column int, a, b limb, doublings int) {
	p[column] = append(p[column], productTerm{opMultiplyLow, a, b, doublings})
	p[column+1] = append(p[column+1], productTerm{opMultiplyHigh, a, b, doublings + 1})
}

// sumColumn uses one accumulator and doubles it between terms of different weight.
func (g *graph) sumColumn(terms []productTerm) (sum limb) {
	for doublings := 2; doublings >= 0; doublings-- {
		if sum.value != nil {
			sum = g.addLimbs(sum, sum)
		}
		for _, term := range terms {
			if term.doublings == doublings {
				sum = g.accumulateProduct(term.op, sum, term.a, term.b)
			}
		}
	}
	return sum
}

// reduceProduct folds the upper columns into the lower by 2^255 = 19.
func (g *graph) reduceProduct(p *product) (e element) {
	for i := range e {
		upper := g.sumColumn(p[i+limbCount])
		e[i] = g.sumColumn(p[i])
		if upper.value == nil {
			continue
		}
		if upper.bound <= multiplierBound/19 {
			e[i] = g.accumulateProduct(opMultiplyLow, e[i], upper, g.getConstantLimb(19))
			continue
		}
		requireBound(upper.bound, (1<<64-1)/19)
		e[i] = g.addLimbs(e[i], limb{g.apply(opMultiply64, g.getConstant(19), upper.value), 19 * upper.bound})
	}
	return e
}

// multiply takes carried inputs and returns an uncarried product, so that a
// following addition or subtraction shares its carry.
func (g *graph) multiply(a, b element) element {
	var p product
	for i := range a {
		for j := range b {
			p.addTerms(i+j, a[i], b[j], 0)
		}
	}
	return g.reduceProduct(&p)
}

func (g *graph) square(a element) element {
	var p product
	for i := range a {
		p.addTerms(2*i, a[i], a[i], 0)
		for j := i + 1; j < limbCount; j++ {
			p.addTerms(i+j, a[i], a[j], 1)
		}
	}
	return g.reduceProduct(&p)
}

func (g *graph) multiplySmall(a element, factor uint64) element {
	var p product
	for i := range a {
		p.addTerms(i, a[i], g.getConstantLimb(factor), 0)
	}
	return g.reduceProduct(&p)
}
