package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
)

// Arithmetic modulo 2^255-19. Memory holds five words of radix 2^51, which an instruction
// set may split into narrower limbs. Every limb carries an upper bound, and generation fails
// if a 64-bit lane could overflow, if a multiplier input could be too wide, or if a stored
// word could exceed what the next kernel assumes.
const (
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
	elementBytes = limbCount * vectorBytes

	// storedBound holds for every element in memory: IFMA products are stored without carrying.
	storedBound = 1 << 60
	// carriedBound holds after a carry, and for precomputed points.
	carriedBound = 1<<limbBits + 1<<18
)

// limb is a vector whose lanes are at most bound. The zero value is zero.
type limb struct {
	value *node
	bound uint64
}

type element []limb

// getWidth returns the number of bits between limb index and the next.
func (e element) getWidth(index int) uint8 {
	if len(e) == limbCount {
		return limbBits
	}
	return lowLimbBits - uint8(index%2)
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
		e = append(e, limb{word, bound})
	}
	return e
}

func (g *graph) loadElement(address operand.Mem) element {
	return g.unpack(loadWords(address, loadVector), storedBound)
}

// listWords returns the words of elements that are about to be stored.
func (g *graph) listWords(bound uint64, elements ...element) (words []*node) {
	for _, e := range elements {
		for _, l := range g.pack(e) {
			requireBound(l.bound, g.getWordBound(bound))
			words = append(words, l.value)
		}
	}
	return words
}

func (g *graph) storeElements(address operand.Mem, bound uint64, elements ...element) {
	for i, word := range g.listWords(bound, elements...) {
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
	for i, l := range b {
		for (uint64(1)<<b.getWidth(i)-19)<<shift < l.bound {
			shift++
		}
	}
	requireBound(uint64(shift), 64-uint64(b.getWidth(0)))
	for i := range biased {
		modulusLimb := uint64(1)<<b.getWidth(i) - 1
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

func (g *graph) blendElements(ifClear, ifSet element) element {
	e := make(element, len(ifSet))
	for i := range e {
		e[i] = limb{g.blend(ifClear[i].value, ifSet[i].value), max(ifClear[i].bound, ifSet[i].bound)}
	}
	return e
}

func (g *graph) splitLimb(l limb, width uint8) (low, high limb) {
	mask := uint64(1)<<width - 1
	high = limb{g.shift(opShiftRight, l.value, width), l.bound >> width}
	return limb{g.apply(opAnd, g.getConstant(mask), l.value), mask}, high
}

// carryWords moves the excess of each of five words one word up, all in parallel.
func (g *graph) carryWords(a element) element {
	e, excess := make(element, limbCount), make(element, limbCount)
	for i := range a {
		e[i], excess[i] = g.splitLimb(a[i], limbBits)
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
		_, quotient = g.splitLimb(g.addLimbs(e[i], quotient), limbBits)
	}
	e[0] = g.addTimes19(e[0], quotient)
	var excess limb
	for i := range e {
		e[i], excess = g.splitLimb(g.addLimbs(excess, e[i]), limbBits)
	}
	return e
}
