package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

// Truth tables for combineBits.
const (
	tableXor      = 0x96
	tableChoose   = 0xca
	tableMajority = 0xe8
)

// computeRoundConstants returns the first 64 fractional bits of the cube roots
// of the first 80 primes, as FIPS 180-4 defines them.
func computeRoundConstants() (constants []uint64) {
	for prime := int64(2); len(constants) < 80; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		target, root := new(big.Int).Lsh(big.NewInt(prime), 3*64), new(big.Int)
		for bit := 67; bit >= 0; bit-- {
			if root.SetBit(root, bit, 1); new(big.Int).Exp(root, big.NewInt(3), nil).Cmp(target) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		constants = append(constants, root.And(root, new(big.Int).SetUint64(1<<64-1)).Uint64())
	}
	return constants
}

// mixBits XORs two rotations of x with a third rotation or shift.
func (g *graph) mixBits(x *node, first, second uint8, thirdOp *opcode, third uint8) *node {
	a, b := g.rotateRight(x, first), g.rotateRight(x, second)
	if thirdOp == opRotateRight {
		return g.combineBits(tableXor, a, b, g.rotateRight(x, third))
	}
	return g.combineBits(tableXor, a, b, g.shift(thirdOp, x, third))
}

func (g *graph) compressSHA512(state, block operand.Mem) {
	var initial [8]*node
	for i := range initial {
		initial[i] = loadVector(state.Offset(i * vectorBytes))
	}
	var words []*node
	for i := range 16 {
		words = append(words, loadVector(block.Offset(i*vectorBytes)))
	}
	s := initial
	for round, constant := range computeRoundConstants() {
		if round >= 16 {
			word := g.add(g.add(words[round-16], words[round-7]), g.mixBits(words[round-15], 1, 8, opShiftRight, 7))
			words = append(words, g.add(word, g.mixBits(words[round-2], 19, 61, opShiftRight, 6)))
		}
		t1 := g.add(g.add(words[round], g.getConstant(constant)), s[7])
		t1 = g.add(g.add(t1, g.combineBits(tableChoose, s[4], s[5], s[6])), g.mixBits(s[4], 14, 18, opRotateRight, 41))
		t2 := g.add(g.combineBits(tableMajority, s[2], s[1], s[0]), g.mixBits(s[0], 28, 34, opRotateRight, 39))
		s = [8]*node{g.add(t1, t2), s[0], s[1], s[2], g.add(s[3], t1), s[4], s[5], s[6]}
	}
	for i := range s {
		g.store(state.Offset(i*vectorBytes), g.add(s[i], initial[i]))
	}
}
