package main

import (
	"math/bits"

	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const multiplierBound = 1<<52 - 1

// ifma computes on eight lanes. Its limbs are the words of the memory format, and its mask is K1.
type ifma struct{ *graph }

func (g ifma) carry(a element) element        { return g.carryWords(a) }
func (ifma) newOperand(words []*node) element { return newElement(words, carriedBound) }

func (g ifma) getConstantOperand(words []uint64) (e element) {
	for _, word := range words {
		e = append(e, g.getConstantLimb(word))
	}
	return e
}

func (g ifma) addConstant(l limb, constant uint64) limb {
	return g.addLimbs(l, g.getConstantLimb(constant))
}

func (g ifma) addTimes19(sum, a limb) limb {
	return g.accumulateProduct(opMultiplyLow, sum, a, g.getConstantLimb(19))
}

func (g ifma) rotateRight(a *node, bitCount uint8) *node { return g.shift(opRotateRight, a, bitCount) }

func (g ifma) selectWord(index *node, low, high operand.Mem) *node {
	return g.permute(index, loadVector(low), loadVector(high))
}

func (g ifma) accumulateProduct(op *opcode, sum, a, b limb) limb {
	requireBound(max(a.bound, b.bound), multiplierBound)
	high, low := bits.Mul64(a.bound, b.bound)
	bound := high<<12 | low>>52
	if op == opMultiplyLow {
		if bound > 0 {
			low = multiplierBound
		}
		bound = low
	}
	return limb{value: g.accumulate(op, sum.value, a.value, b.value), bound: addBounds(sum.bound, bound)}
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
func (g ifma) sumColumn(terms []productTerm) (sum limb) {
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
func (g ifma) reduceProduct(p *product) element {
	e := make(element, limbCount)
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
		e[i] = g.addLimbs(e[i], limb{value: g.apply(opMultiply64, g.getConstant(19), upper.value), bound: 19 * upper.bound})
	}
	return e
}

// multiply takes carried inputs and returns an uncarried product, so that a
// following addition or subtraction shares its carry.
func (g ifma) multiply(a, b element) element {
	var p product
	for i := range a {
		for j := range b {
			p.addTerms(i+j, a[i], b[j], 0)
		}
	}
	return g.reduceProduct(&p)
}

func (g ifma) square(a element) element {
	var p product
	for i := range a {
		p.addTerms(2*i, a[i], a[i], 0)
		for j := i + 1; j < limbCount; j++ {
			p.addTerms(i+j, a[i], a[j], 1)
		}
	}
	return g.reduceProduct(&p)
}

func (g ifma) multiplySmall(a element, factor uint64) element {
	var p product
	for i := range a {
		p.addTerms(i, a[i], g.getConstantLimb(factor), 0)
	}
	return g.reduceProduct(&p)
}

// accumulate adds the low or high 52 bits of a*b to sum. A nil sum is zero.
func (g ifma) accumulate(op *opcode, sum, a, b *node) *node {
	return g.append(&node{opcode: op, sources: []*node{b, a}, accumulator: sum, isDestructive: true})
}

func (g ifma) combineBits(truthTable uint8, a, b, c *node) *node {
	return g.append(&node{opcode: opTernaryLogic, sources: []*node{c, b}, accumulator: a, isDestructive: true, immediate: operand.U8(truthTable)})
}

// blend takes each lane from ifSet where K1 has a one, otherwise from ifClear.
func (g ifma) blend(ifClear, ifSet *node) *node {
	return g.append(&node{opcode: opBlend, sources: []*node{ifSet, ifClear}, mask: reg.K1})
}

// permute selects from the 16 words of low and high by the low 4 bits of index.
func (g ifma) permute(index, low, high *node) *node {
	return g.append(&node{opcode: opPermute, sources: []*node{high, index}, accumulator: low, isDestructive: true})
}

// transposeHalves transposes the 4x4 matrix of words in each 256-bit half.
func (g ifma) transposeHalves(rows [4]*node) (columns [4]*node) {
	for parity, op := range []*opcode{opUnpackLow, opUnpackHigh} {
		first, second := g.apply(op, rows[1], rows[0]), g.apply(op, rows[3], rows[2])
		columns[parity] = g.permute(g.getConstant(0, 1, 8, 9, 4, 5, 12, 13), first, second)
		columns[parity+2] = g.permute(g.getConstant(2, 3, 10, 11, 6, 7, 14, 15), first, second)
	}
	return columns
}

// gatherWords uses shuffles, which are several times faster than VPGATHERQQ.
func (g ifma) gatherWords(lanes []operand.Mem, wordCount int) (words []*node) {
	for offset := 0; offset < 8*wordCount; offset += 32 {
		var rows [4]*node
		for i := range rows {
			rows[i] = g.append(&node{opcode: opLoadHalves, addresses: []operand.Mem{lanes[i].Offset(offset), lanes[i+4].Offset(offset)}})
		}
		columns := g.transposeHalves(rows)
		words = append(words, columns[:]...)
	}
	return words
}

func (g ifma) scatterWords(lanes []operand.Mem, words []*node) {
	for offset := 0; offset < 8*len(words); offset += 32 {
		for i, row := range g.transposeHalves([4]*node(words[offset/8:])) {
			g.append(&node{opcode: opStoreHalves, sources: []*node{row}, addresses: []operand.Mem{lanes[i].Offset(offset), lanes[i+4].Offset(offset)}})
		}
	}
}
