package main

import "slices"

// AVX2 multiplies 32 by 32 bits, so each word is split into limbs of 26 and 25 bits.
// Products are carried at once. Sums and differences are carried only if the
// multiplication or the store that follows could otherwise overflow.
const (
	narrowLimbCount = 2 * limbCount
	lowLimbBits     = 26
	// avx2WordBound holds for every word in memory.
	avx2WordBound       = 1<<limbBits + 1<<45
	avx2MultiplierBound = 1<<32 - 1
)

func (avx2) getWordBound(uint64) uint64 { return avx2WordBound }
func (avx2) carry(a element) element    { return a }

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

// canScale reports whether 19 times each even limb, and 38 times each odd limb, fits the multiplier.
func canScale(e element) bool {
	for i, l := range e {
		if l.bound*19<<(i%2) > avx2MultiplierBound {
			return false
		}
	}
	return true
}

// narrowProduct accumulates the ten columns of a product.
type narrowProduct struct {
	avx2
	columns   element
	multiples map[limbMultiple]limb
}

type limbMultiple struct {
	limb
	factor uint64
}

func (g avx2) beginProduct() *narrowProduct {
	return &narrowProduct{g, make(element, narrowLimbCount), map[limbMultiple]limb{}}
}

// scale computes each multiple of a limb once.
func (p *narrowProduct) scale(l limb, factor uint64) limb {
	key := limbMultiple{l, factor}
	if _, exists := p.multiples[key]; !exists {
		switch {
		case factor == 1:
			p.multiples[key] = l
		case l.value.isConstant:
			p.multiples[key] = p.getConstantLimb(l.bound * factor)
		case factor == 2:
			p.multiples[key] = p.addLimbs(l, l)
		default:
			p.multiples[key] = p.multiplyLimbs(l, p.getConstantLimb(factor))
		}
	}
	return p.multiples[key]
}

// addTerm adds count times limb i of a times limb j of b. Two odd limbs have twice
// their column's weight, and columns from 10 on wrap around by 2^255 = 19.
func (p *narrowProduct) addTerm(a, b element, i, j int, count uint64, isSquare bool) {
	aFactor, bFactor := count<<(i&j&1), uint64(1)
	if i+j >= narrowLimbCount {
		bFactor = 19
	}
	// A square then needs only one of 19 and 38 times each limb.
	if aFactor == 4 || isSquare && bFactor == 19 && j%2 == 1 {
		aFactor, bFactor = aFactor/2, bFactor*2
	}
	multiplier := p.scale(b[j], bFactor)
	multiplier.value.prefersMemory = true
	column := &p.columns[(i+j)%narrowLimbCount]
	*column = p.addLimbs(*column, p.multiplyLimbs(p.scale(a[i], aFactor), multiplier))
	anchor(column.value)
}

// multiply keeps the columns and one limb of a in registers, and reads b from memory.
func (g avx2) multiply(a, b element) element {
	if !canScale(b) {
		a, b = b, a
	}
	if !canScale(b) {
		b = g.propagateCarries(b)
	}
	p := g.beginProduct()
	for i := range a {
		for j := range b {
			p.addTerm(a, b, i, j, 1, false)
		}
	}
	return g.propagateCarries(p.columns)
}

func (g avx2) square(a element) element {
	if !canScale(a) {
		a = g.propagateCarries(a)
	}
	p := g.beginProduct()
	for i := range a {
		p.addTerm(a, a, i, i, 1, true)
		for j := i + 1; j < len(a); j++ {
			p.addTerm(a, a, i, j, 2, true)
		}
	}
	return g.propagateCarries(p.columns)
}

func (g avx2) multiplySmall(a element, factor uint64) (e element) {
	for _, l := range a {
		e = append(e, g.multiplyLimbs(l, g.getConstantLimb(factor)))
	}
	return g.propagateCarries(e)
}
