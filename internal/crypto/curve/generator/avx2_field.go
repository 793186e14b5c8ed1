package main

import "slices"

// AVX2 multiplies 32 by 32 bits, so each word is split into limbs of 26 and 25 bits.
// Products stay uncarried until they are multiplied or stored. Sums and differences
// of carried elements are carried only if an operation could otherwise overflow.
const (
	narrowLimbCount = 2 * limbCount
	lowLimbBits     = 26
	// avx2WordBound holds for every word in memory.
	avx2WordBound       = 1<<limbBits + 1<<45
	avx2MultiplierBound = 1<<32 - 1
)

func (avx2) getWordBound(uint64) uint64 { return avx2WordBound }

func (g avx2) finishProduct(a element) element { return g.carry(a) }

func (g avx2) carry(a element) element {
	if a[0].bound > avx2MultiplierBound {
		return g.propagateCarries(a)
	}
	return a
}

func (g avx2) unpack(words []*node, _ uint64) (e element) {
	for _, word := range newElement(words, avx2WordBound) {
		low, high := g.splitLimb(word, lowLimbBits)
		e = append(e, low, high)
	}
	return e
}

func (g avx2) pack(e element) (words element) {
	for i := 0; i < len(e); i += 2 {
		if e[i+1].bound >= avx2WordBound>>lowLimbBits {
			e = g.propagateCarries(e)
		}
	}
	for i := 0; i < len(e); i += 2 {
		words = append(words, g.addLimbs(e[i], g.shiftLimbLeft(e[i+1], lowLimbBits)))
	}
	return words
}

func (g avx2) shiftLimbLeft(l limb, bitCount uint8) limb {
	requireBound(l.bound, (1<<64-1)>>bitCount)
	return limb{g.shift(opShiftLeft, l.value, bitCount), l.bound << bitCount}
}

// multiplyLimbs reads b from memory if it is not in a register.
func (g avx2) multiplyLimbs(a, b limb) limb {
	requireBound(max(a.bound, b.bound), avx2MultiplierBound)
	return limb{g.apply(opMultiply32, b.value, a.value), a.bound * b.bound}
}

func (g avx2) addTimes19(sum, a limb) limb {
	if a.bound <= avx2MultiplierBound {
		return g.addLimbs(sum, g.multiplyLimbs(a, g.getConstantLimb(19)))
	}
	return g.addLimbs(g.addLimbs(g.addLimbs(sum, a), g.addLimbs(a, a)), g.shiftLimbLeft(a, 4))
}

// propagateCarries interleaves two carry chains, which start at limbs 0 and 5.
func (g avx2) propagateCarries(a element) element {
	e := slices.Clone(a)
	for _, i := range []int{0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0} {
		var excess limb
		e[i], excess = g.splitLimb(e[i], e.getWidth(i))
		next := (i + 1) % len(e)
		if next == 0 {
			e[next] = g.addTimes19(e[next], excess)
		} else {
			e[next] = g.addLimbs(e[next], excess)
		}
		anchor(e[next].value)
		anchor(e[i].value)
	}
	return e
}

// canScale reports whether 19 times each limb fits the multiplier.
func canScale(e element) bool {
	return !slices.ContainsFunc(e, func(l limb) bool { return 19*l.bound > avx2MultiplierBound })
}

func (g avx2) scale(l limb, factor uint64) limb {
	switch {
	case factor == 1:
		return l
	case l.value.isConstant:
		return g.getConstantLimb(l.bound * factor)
	case factor == 2:
		return g.addLimbs(l, l)
	default:
		return g.multiplyLimbs(l, g.getConstantLimb(factor))
	}
}

// accumulate adds a*b to column. It keeps column and a in registers, and prefers to read b from memory.
func (g avx2) accumulate(column *limb, a, b limb) {
	b.value.prefersMemory = true
	*column = g.addLimbs(*column, g.multiplyLimbs(a, b))
	anchor(column.value)
}

// splitByParity returns the even limbs of e, the odd limbs, and their sums.
func (g avx2) splitByParity(e element) (parts [3]element) {
	for i := 0; i < len(e); i += 2 {
		parts[0], parts[1] = append(parts[0], e[i]), append(parts[1], e[i+1])
		parts[2] = append(parts[2], g.addLimbs(e[i], e[i+1]))
	}
	return parts
}

// convolve multiplies two polynomials of five coefficients modulo x^5 - 19.
func (g avx2) convolve(a, b element) element {
	columns := make(element, limbCount)
	for i := range a {
		for j := range b {
			factor := uint64(1)
			if i+j >= limbCount {
				factor = 19
			}
			g.accumulate(&columns[(i+j)%limbCount], a[i], g.scale(b[j], factor))
		}
	}
	return columns
}

// multiply uses one level of Karatsuba's method. With x = 2^51, an element is
// even(x) + 2^26 odd(x), and the square of 2^26 is 2x.
func (g avx2) multiply(a, b element) element {
	// Scaling the operand that an earlier product has scaled costs nothing.
	if !canScale(g.splitByParity(b)[2]) || a[0].value.prefersMemory {
		a, b = b, a
	}
	if !canScale(g.splitByParity(b)[2]) {
		b = g.propagateCarries(b)
	}
	aParts, bParts := g.splitByParity(a), g.splitByParity(b)
	mixed := g.convolve(aParts[2], bParts[2])
	// Each term of a column of part is also a term of mixed, so values and bounds both subtract exactly.
	subtractFromMixed := func(part element) element {
		for i, l := range part {
			mixed[i] = limb{anchor(g.subtract(mixed[i].value, l.value)), mixed[i].bound - l.bound}
		}
		return part
	}
	even := subtractFromMixed(g.convolve(aParts[0], bParts[0]))
	odd := subtractFromMixed(g.convolve(aParts[1], bParts[1]))
	product := element{g.addTimes19(even[0], g.scale(odd[limbCount-1], 2)), mixed[0]}
	for i := 1; i < limbCount; i++ {
		product = append(product, g.addLimbs(even[i], g.scale(odd[i-1], 2)), mixed[i])
	}
	for _, l := range product {
		anchor(l.value)
	}
	return product
}

func (g avx2) square(a element) element {
	if !canScale(a) {
		a = g.propagateCarries(a)
	}
	columns := make(element, len(a))
	for i := range a {
		for j := i; j < len(a); j++ {
			// Two odd limbs have twice their column's weight, and columns from 10 on wrap around by 2^255 = 19.
			aFactor, bFactor := uint64(1)<<(i&j&1), uint64(1)
			if i != j {
				aFactor *= 2
			}
			if i+j >= len(a) {
				bFactor = 19
			}
			// Only one of 19 and 38 times each limb is then needed.
			if aFactor == 4 || bFactor == 19 && j%2 == 1 {
				aFactor, bFactor = aFactor/2, bFactor*2
			}
			g.accumulate(&columns[(i+j)%len(a)], g.scale(a[i], aFactor), g.scale(a[j], bFactor))
		}
	}
	return columns
}

func (g avx2) multiplySmall(a element, factor uint64) (e element) {
	for _, l := range a {
		e = append(e, g.scale(l, factor))
	}
	return e
}
