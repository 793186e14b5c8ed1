package main

import (
	"fmt"
	"slices"

	"github.com/mmcloughlin/avo/operand"
)

// Arithmetic modulo 2^255-19. An element is five limbs of radix 2^51. Every limb carries an upper bound, and generation fails
// if a 64-bit lane could overflow, if a multiplier input could be too wide, or if a stored
// word could exceed what the next kernel assumes.
const (
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
	elementBytes = limbCount * vectorBytes

	// storedBound holds for every element in memory: products are stored without carrying.
	storedBound = 1 << 60
	// carriedBound holds after a carry.
	carriedBound = 1<<limbBits + 1<<18
)

// limb is a vector whose lanes are at most bound. The zero value is zero.
type limb struct {
	value *node
	bound uint64
	// offset is a constant that is still to be added to value, modulo 2^64.
	offset uint64
	// isFloat marks signed integers in the format of doubles. bound then holds for their magnitude.
	isFloat bool
}

type element []limb

func requireInteger(l limb) {
	if l.isFloat {
		panic("a result of carry is used as an integer")
	}
}

func requireBound(actual, limit uint64) {
	if actual > limit {
		panic(fmt.Sprintf("limb bound %#x exceeds %#x", actual, limit))
	}
}

func addBounds(a, b uint64) uint64 {
	requireBound(a, ^b)
	return a + b
}

// loadWords returns the five words of the element at address.
func loadWords(address operand.Mem, load func(operand.Mem) *node) (words []*node) {
	for i := range limbCount {
		words = append(words, load(address.Offset(i*vectorBytes)))
	}
	return words
}

func newElement(words []*node, bound uint64) (e element) {
	for _, word := range words[:limbCount] {
		e = append(e, limb{value: word, bound: bound})
	}
	return e
}

func (g *graph) loadElement(address operand.Mem) element {
	return newElement(loadWords(address, loadVector), storedBound)
}

// applyOffset returns l with an offset of zero.
func (g *graph) applyOffset(l limb) limb {
	requireInteger(l)
	if l.offset == 0 {
		return l
	}
	return limb{value: g.add(l.value, g.getConstant(l.offset)), bound: l.bound}
}

// listWords returns the words of elements that are about to be stored.
func (g *graph) listWords(elements ...element) (words []*node) {
	for _, l := range slices.Concat(elements...) {
		requireBound(l.bound, storedBound)
		words = append(words, g.applyOffset(l).value)
	}
	return words
}

func (g *graph) storeElements(address operand.Mem, elements ...element) {
	for i, word := range g.listWords(elements...) {
		g.store(address.Offset(i*vectorBytes), word)
	}
}

// storeOperands stores results of carry, in the format that newOperand reads.
func (g *graph) storeOperands(address operand.Mem, elements ...element) {
	for i, l := range slices.Concat(elements...) {
		requireBound(l.bound, carriedBound)
		g.store(address.Offset(i*vectorBytes), l.value)
	}
}

func (g *graph) getConstantLimb(value uint64) limb {
	return limb{value: g.getConstant(value), bound: value}
}

func (g *graph) addLimbs(a, b limb) limb {
	if a.value == nil {
		return b
	}
	requireInteger(a)
	requireInteger(b)
	return limb{value: g.add(a.value, b.value), bound: addBounds(a.bound, b.bound), offset: a.offset + b.offset}
}

func (g *graph) addElements(a, b element) element {
	sum := make(element, len(a))
	for i := range sum {
		sum[i] = g.addLimbs(a[i], b[i])
	}
	return sum
}

// addBias adds to a a multiple of p that is at least b in every limb.
func (g *graph) addBias(a, b element) element {
	shift, biased := 0, make(element, len(b))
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
		biased[i] = g.addConstant(a[i], modulusLimb<<shift)
	}
	return biased
}

func (g *graph) subtractElements(a, b element) element {
	difference := g.addBias(a, b)
	for i := range difference {
		requireInteger(b[i])
		difference[i].value = g.subtract(difference[i].value, b[i].value)
		difference[i].offset -= b[i].offset
	}
	return difference
}

// blendElements takes results of carry.
func (g *graph) blendElements(ifClear, ifSet element) element {
	e := make(element, len(ifSet))
	for i := range e {
		e[i] = limb{value: g.blend(ifClear[i].value, ifSet[i].value), bound: max(ifClear[i].bound, ifSet[i].bound), isFloat: ifSet[i].isFloat}
	}
	return e
}

func (g *graph) splitLimb(l limb) (low, high limb) {
	l = g.applyOffset(l)
	high = limb{value: g.shift(opShiftRight, l.value, limbBits), bound: l.bound >> limbBits}
	return limb{value: g.apply(opAnd, g.getConstant(limbMask), l.value), bound: limbMask}, high
}

// carryWords moves the excess of each of five words one word up, all in parallel.
func (g *graph) carryWords(a element) element {
	e, excess := make(element, limbCount), make(element, limbCount)
	for i := range a {
		e[i], excess[i] = g.splitLimb(a[i])
	}
	e[0] = g.addTimes19(e[0], excess[limbCount-1])
	for i := 1; i < limbCount; i++ {
		e[i] = g.addLimbs(e[i], excess[i-1])
	}
	return e
}

// canonicalize returns the representative of five words below p, with words below 2^51.
func (g *graph) canonicalize(a element) element {
	e := g.carryWords(a)
	// e is below 2p, so the quotient e/p is the carry out of e+19.
	quotient := g.getConstantLimb(19)
	for i := range e {
		_, quotient = g.splitLimb(g.addLimbs(e[i], quotient))
	}
	e[0] = g.addTimes19(e[0], quotient)
	var excess limb
	for i := range e {
		e[i], excess = g.splitLimb(g.addLimbs(excess, e[i]))
	}
	return e
}
