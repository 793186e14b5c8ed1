package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/operand"
)

const (
	avx2LaneCount   = 4
	avx2VectorBytes = 8 * avx2LaneCount
)

// avx2 computes on four lanes. The sign bits of mask select the lanes of a blend.
type avx2 struct {
	*graph
	mask *node
}

func anchor(n *node) *node {
	n.isAnchor = true
	return n
}

func (g avx2) xor(a, b *node) *node { return g.apply(opXor, b, a) }

func (g avx2) rotateRight(a *node, bitCount uint8) *node {
	return g.xor(g.shift(opShiftRight, a, bitCount), g.shift(opShiftLeft, a, 64-bitCount))
}

func (g avx2) combineBits(truthTable uint8, a, b, c *node) *node {
	switch truthTable {
	case tableXor:
		return anchor(g.xor(g.xor(b, c), a))
	case tableChoose:
		return anchor(g.xor(g.apply(opAnd, g.xor(b, c), a), c))
	case tableMajority:
		return anchor(g.xor(g.apply(opAnd, g.xor(a, b), g.xor(b, c)), b))
	}
	panic(fmt.Sprintf("truth table %#x has no AVX2 expansion", truthTable))
}

func (g avx2) blend(ifClear, ifSet *node) *node {
	return g.apply(opBlendBySign, ifSet, ifClear, g.mask)
}

// selectWord permutes each group of four words by bits 0 and 1 of index, and blends the groups by bits 2 and 3.
func (g avx2) selectWord(index *node, low, high operand.Mem) *node {
	doubled := g.add(index, index)
	halfIndexes := g.add(g.add(doubled, g.shift(opShiftLeft, doubled, 32)), g.getConstant(1<<32))
	bit2, bit3 := g.shift(opShiftLeft, index, 61), g.shift(opShiftLeft, index, 60)
	selectFromEight := func(address operand.Mem) *node {
		first := g.apply(opPermute32, loadVector(address), halfIndexes)
		second := g.apply(opPermute32, loadVector(address.Offset(avx2VectorBytes)), halfIndexes)
		return g.apply(opBlendBySign, second, first, bit2)
	}
	return g.apply(opBlendBySign, selectFromEight(high), selectFromEight(low), bit3)
}

// transposePairs transposes the 2x2 matrix of words in each 128-bit half.
func (g avx2) transposePairs(first, second *node) []*node {
	return []*node{g.apply(opUnpackLow, second, first), g.apply(opUnpackHigh, second, first)}
}

func listHalfAddresses(lanes []operand.Mem, lane, word int) []operand.Mem {
	return []operand.Mem{lanes[lane].Offset(8 * word), lanes[lane+2].Offset(8 * word)}
}

func (g avx2) gatherWords(lanes []operand.Mem, wordCount int) (words []*node) {
	for word := 0; word < wordCount; word += 2 {
		load := func(lane int) *node {
			return g.append(&node{opcode: opLoadHalves, addresses: listHalfAddresses(lanes, lane, word)})
		}
		words = append(words, g.transposePairs(load(0), load(1))...)
	}
	return words
}

func (g avx2) scatterWords(lanes []operand.Mem, words []*node) {
	for word := 0; word < len(words); word += 2 {
		for lane, row := range g.transposePairs(words[word], words[word+1]) {
			g.append(&node{opcode: opStoreHalves, sources: []*node{row}, addresses: listHalfAddresses(lanes, lane, word)})
		}
	}
}
