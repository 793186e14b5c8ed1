package main

import (
	"math"
	"math/bits"
)

// AVX2 has no wide integer multiplier, so limbs are multiplied as doubles, in the manner of Emmart,
// Zheng and Weems (ARITH 2018). One FMA adds a product to highMagic, which rounds it to a multiple
// of 2^51, and a second FMA recovers the exact remainder. Both halves lie in binades where the bit
// pattern of a double is linear in its value, so the columns are summed as integers.
//
// The bounds assume rounding to nearest, which Go's ABI guarantees. Every double is an integer, so
// none is subnormal and the running time is independent of the data.
const (
	// highMagic is the middle of the binade whose unit is 2^51, and highRange half of its width.
	highMagic, highRange = 3 << 102, 1 << 102
	// lowMagic is the middle of the binade whose unit is 1.
	lowMagic = 3 << 51
	// remainderBound holds for the low half of a product. Two of them fit the binade of lowMagic.
	remainderBound, maxGroupSize = 1 << (limbBits - 1), 2
	// centerOffset moves a carried limb to a range that is symmetric around zero.
	centerOffset = 1 << (limbBits - 1)
	// operandBound holds for the magnitude of a double that carry returns.
	operandBound = carriedBound - centerOffset
)

func (g avx2) getFloatConstant(value float64) *node { return g.getConstant(math.Float64bits(value)) }

func (g avx2) getFloatLimb(value int64) limb {
	return limb{value: g.getFloatConstant(float64(value)), bound: uint64(max(value, -value)), isFloat: true}
}

// addConstant emits nothing. The constants of a limb are added together, before its carry or store.
func (avx2) addConstant(l limb, constant uint64) limb {
	requireInteger(l)
	return limb{value: l.value, bound: addBounds(l.bound, constant), offset: l.offset + constant}
}

func (g avx2) addTimes19(sum, a limb) limb {
	requireBound(a.bound, math.MaxUint32)
	return g.addLimbs(sum, limb{value: g.apply(opMultiply32, g.getConstant(19), g.applyOffset(a).value), bound: 19 * a.bound})
}

// carry returns signed limbs as doubles.
func (g avx2) carry(a element) element {
	e := make(element, limbCount)
	for i := range a {
		e[i] = g.addConstant(a[i], centerOffset)
	}
	for i, l := range g.carryWords(e) {
		requireBound(l.bound, carriedBound)
		biased := g.apply(opXor, g.getFloatConstant(1<<52), l.value)
		e[i] = limb{value: anchor(g.apply(opSubtractFloat, g.getFloatConstant(1<<52+centerOffset), biased)), bound: operandBound, isFloat: true}
	}
	return e
}

func (avx2) newOperand(words []*node) element {
	e := newElement(words, operandBound)
	for i := range e {
		e[i].isFloat = true
	}
	return e
}

func (g avx2) getConstantOperand(words []uint64) (e element) {
	var limbs [limbCount + 1]int64
	for i, word := range words {
		limbs[i] += int64(word)
		if limbs[i] >= centerOffset {
			limbs[i], limbs[i+1] = limbs[i]-1<<limbBits, 1
		}
	}
	limbs[0] += 19 * limbs[limbCount]
	for _, value := range limbs[:limbCount] {
		e = append(e, g.getFloatLimb(value))
	}
	return e
}

// floatProduct holds the pairs of factors of each column of a schoolbook multiplication.
type floatProduct [2*limbCount - 1][][2]limb

// signedSum is a vector whose lanes are magic plus a number of magnitude at most bound, modulo 2^64.
// The zero value is zero.
type signedSum struct {
	value        *node
	magic, bound uint64
}

func (g avx2) addSums(a, b signedSum) signedSum {
	switch {
	case a.value == nil:
		return b
	case b.value == nil:
		return a
	}
	return signedSum{anchor(g.add(a.value, b.value)), a.magic + b.magic, addBounds(a.bound, b.bound)}
}

func (g avx2) shiftSum(a signedSum, bitCount uint8) signedSum {
	requireBound(a.bound, math.MaxUint64>>bitCount)
	if bitCount == 1 { // More pipes can add than shift.
		return g.addSums(a, a)
	}
	return signedSum{g.shift(opShiftLeft, a.value, bitCount), a.magic << bitCount, a.bound << bitCount}
}

// fuse emits a*b + accumulator or a*b - accumulator, and prefers to read b from memory.
func (g avx2) fuse(op *opcode, factors [2]limb, accumulator *node) *node {
	a, b := factors[0], factors[1]
	if !a.isFloat || !b.isFloat {
		panic("a factor is not the result of carry")
	}
	b.value.prefersMemory = true
	return g.append(&node{opcode: op, sources: []*node{b.value, a.value}, accumulator: accumulator, isDestructive: true})
}

// sumGroup splits the sum of as many leading terms as fit both binades at bit 51, and returns the other terms.
func (g avx2) sumGroup(terms [][2]limb) (low, high signedSum, remaining [][2]limb) {
	low.magic, high.magic = math.Float64bits(lowMagic), math.Float64bits(highMagic)
	high.value = g.getFloatConstant(highMagic)
	previous := g.getFloatConstant(highMagic + lowMagic)
	for index, factors := range terms {
		upper, lower := bits.Mul64(factors[0].bound, factors[1].bound)
		roundedBound := (upper<<(64-limbBits) | lower>>limbBits) + 1
		if index == maxGroupSize || index > 0 && high.bound+roundedBound > highRange>>limbBits {
			return low, high, terms[index:]
		}
		high.value, high.bound = g.fuse(opMultiplyAdd, factors, high.value), high.bound+roundedBound
		requireBound(high.bound, highRange>>limbBits)
		remainder := anchor(g.fuse(opMultiplySubtract, factors, g.apply(opSubtractFloat, previous, high.value)))
		if index > 0 {
			remainder = anchor(g.apply(opAddFloat, low.value, remainder))
		}
		low.value, low.bound, previous = remainder, low.bound+remainderBound, high.value
	}
	return low, high, nil
}

// reduceProduct sums the columns, and folds the upper ones into the lower by 2^255 = 19.
func (g avx2) reduceProduct(p *floatProduct) element {
	var columns [2 * limbCount]signedSum
	for index, terms := range p {
		for len(terms) > 0 {
			var low, high signedSum
			low, high, terms = g.sumGroup(terms)
			columns[index], columns[index+1] = g.addSums(columns[index], low), g.addSums(columns[index+1], high)
		}
		if index >= limbCount {
			g.foldColumn(&columns, index)
		}
	}
	g.foldColumn(&columns, len(p))
	magnitudes, e := make(element, limbCount), make(element, limbCount)
	for i := range e {
		magnitudes[i].bound = columns[i].bound
		e[i] = limb{value: columns[i].value, bound: columns[i].bound, offset: -columns[i].magic}
	}
	return g.addBias(e, magnitudes)
}

func (g avx2) foldColumn(columns *[2 * limbCount]signedSum, index int) {
	if lower, upper := &columns[index-limbCount], columns[index]; upper.value != nil {
		*lower = g.addSums(g.addSums(*lower, upper), g.addSums(g.shiftSum(upper, 1), g.shiftSum(upper, 4)))
	}
}

func (g avx2) multiply(a, b element) element {
	if a[0].value.prefersMemory {
		a, b = b, a
	}
	var p floatProduct
	for i := range a {
		for j := range b {
			p[i+j] = append(p[i+j], [2]limb{a[i], b[j]})
		}
	}
	return g.reduceProduct(&p)
}

func (g avx2) square(a element) element {
	var p floatProduct
	for i := range a {
		p[2*i] = append([][2]limb{{a[i], a[i]}}, p[2*i]...)
		doubled := limb{value: g.apply(opAddFloat, a[i].value, a[i].value), bound: 2 * a[i].bound, isFloat: a[i].isFloat}
		for j := i + 1; j < limbCount; j++ {
			p[i+j] = append(p[i+j], [2]limb{doubled, a[j]})
		}
	}
	return g.reduceProduct(&p)
}

func (g avx2) multiplySmall(a element, factor uint64) element {
	var p floatProduct
	for i := range a {
		p[i] = append(p[i], [2]limb{a[i], g.getFloatLimb(int64(factor))})
	}
	return g.reduceProduct(&p)
}
