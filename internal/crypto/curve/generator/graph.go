package main

import (
	"fmt"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// opcode describes a vector instruction. Latencies are those of AMD Zen 5.
type opcode struct {
	emit          func(...operand.Op)
	emitBroadcast func(...operand.Op) // Takes an 8-byte memory operand.
	latency       int
	isMultiply    bool
	isCommutative bool
}

var (
	opAdd          = &opcode{emit: build.VPADDQ, emitBroadcast: build.VPADDQ_BCST, latency: 2, isCommutative: true}
	opSubtract     = &opcode{emit: build.VPSUBQ, emitBroadcast: build.VPSUBQ_BCST, latency: 2}
	opAnd          = &opcode{emit: build.VPANDQ, emitBroadcast: build.VPANDQ_BCST, latency: 2, isCommutative: true}
	opShiftRight   = &opcode{emit: build.VPSRLQ, emitBroadcast: build.VPSRLQ_BCST, latency: 2}
	opRotateRight  = &opcode{emit: build.VPRORQ, emitBroadcast: build.VPRORQ_BCST, latency: 2}
	opTernaryLogic = &opcode{emit: build.VPTERNLOGQ, emitBroadcast: build.VPTERNLOGQ_BCST, latency: 2}
	opBlend        = &opcode{emit: build.VPBLENDMQ, emitBroadcast: build.VPBLENDMQ_BCST, latency: 2}
	opUnpackLow    = &opcode{emit: build.VPUNPCKLQDQ, latency: 2}
	opUnpackHigh   = &opcode{emit: build.VPUNPCKHQDQ, latency: 2}
	opPermute      = &opcode{emit: build.VPERMT2Q, latency: 5}
	opMultiply64   = &opcode{emit: build.VPMULLQ, emitBroadcast: build.VPMULLQ_BCST, latency: 3, isMultiply: true, isCommutative: true}
	opMultiplyLow  = &opcode{emit: build.VPMADD52LUQ, emitBroadcast: build.VPMADD52LUQ_BCST, latency: 4, isMultiply: true, isCommutative: true}
	opMultiplyHigh = &opcode{emit: build.VPMADD52HUQ, emitBroadcast: build.VPMADD52HUQ_BCST, latency: 4, isMultiply: true, isCommutative: true}

	opLoadHalves  = &opcode{latency: 10}
	opStoreHalves = &opcode{latency: 1}
	opStore       = &opcode{latency: 1}
)

// node is a 512-bit value in static single assignment form, or a store.
// A node without an opcode is a leaf that memory holds from the start.
type node struct {
	opcode *opcode
	// sources are in Go assembly order. The first may be a memory operand.
	sources []*node
	// accumulator is an input that the instruction overwrites. A destructive
	// instruction without one starts from zero.
	accumulator   *node
	isDestructive bool
	immediate     operand.Op
	mask          operand.Op
	addresses     []operand.Mem // Of loads and stores.

	// home is the memory that holds a leaf or a spilled value.
	home        *operand.Mem
	isBroadcast bool
	isConstant  bool
}

func (n *node) listInputs() []*node {
	if n.accumulator == nil {
		return n.sources
	}
	return append([]*node{n.accumulator}, n.sources...)
}

func (n *node) isStore() bool { return n.opcode == opStore || n.opcode == opStoreHalves }

// graph is the straight-line body of a kernel. It has no branches and no
// data-dependent addresses, so its running time is independent of its inputs.
type graph struct {
	nodes     []*node
	constants map[string]*node
}

func (g *graph) append(n *node) *node {
	g.nodes = append(g.nodes, n)
	return n
}

func (g *graph) apply(op *opcode, sources ...*node) *node {
	return g.append(&node{opcode: op, sources: sources})
}

func (g *graph) add(a, b *node) *node      { return g.apply(opAdd, b, a) }
func (g *graph) subtract(a, b *node) *node { return g.apply(opSubtract, b, a) }

func (g *graph) shift(op *opcode, a *node, bitCount uint8) *node {
	return g.append(&node{opcode: op, sources: []*node{a}, immediate: operand.U8(bitCount)})
}

// accumulate adds the low or high 52 bits of a*b to sum. A nil sum is zero.
func (g *graph) accumulate(op *opcode, sum, a, b *node) *node {
	return g.append(&node{opcode: op, sources: []*node{b, a}, accumulator: sum, isDestructive: true})
}

// combineBits evaluates truthTable at index a<<2 | b<<1 | c for every bit.
func (g *graph) combineBits(truthTable uint8, a, b, c *node) *node {
	return g.append(&node{opcode: opTernaryLogic, sources: []*node{c, b}, accumulator: a, isDestructive: true, immediate: operand.U8(truthTable)})
}

// blend takes each lane from ifSet where K1 has a one, otherwise from ifClear.
func (g *graph) blend(ifClear, ifSet *node) *node {
	return g.append(&node{opcode: opBlend, sources: []*node{ifSet, ifClear}, mask: reg.K1})
}

// permute selects from the 16 words of low and high by the low 4 bits of index.
func (g *graph) permute(index, low, high *node) *node {
	return g.append(&node{opcode: opPermute, sources: []*node{high, index}, accumulator: low, isDestructive: true})
}

func (g *graph) store(address operand.Mem, value *node) {
	g.append(&node{opcode: opStore, sources: []*node{value}, addresses: []operand.Mem{address}})
}

func loadVector(address operand.Mem) *node    { return &node{home: &address} }
func loadBroadcast(address operand.Mem) *node { return &node{home: &address, isBroadcast: true} }

// constantData maps a constant's words to its read-only symbol.
var constantData = map[string]operand.Mem{}

// getConstant returns a vector of eight words, or one word in every lane.
func (g *graph) getConstant(words ...uint64) *node {
	key := fmt.Sprint(words)
	address, exists := constantData[key]
	if !exists {
		address = build.GLOBL(fmt.Sprintf("constant%d", len(constantData)), attr.RODATA|attr.NOPTR)
		for i, word := range words {
			build.DATA(8*i, operand.U64(word))
		}
		constantData[key] = address
	}
	if g.constants[key] == nil {
		g.constants[key] = &node{home: &address, isBroadcast: len(words) == 1, isConstant: true}
	}
	return g.constants[key]
}

// transposeHalves transposes the 4x4 matrix of words in each 256-bit half.
func (g *graph) transposeHalves(rows [4]*node) (columns [4]*node) {
	for parity, op := range []*opcode{opUnpackLow, opUnpackHigh} {
		first, second := g.apply(op, rows[1], rows[0]), g.apply(op, rows[3], rows[2])
		columns[parity] = g.permute(g.getConstant(0, 1, 8, 9, 4, 5, 12, 13), first, second)
		columns[parity+2] = g.permute(g.getConstant(2, 3, 10, 11, 6, 7, 14, 15), first, second)
	}
	return columns
}

// gatherWords loads wordCount consecutive words from one address per lane and
// returns one vector per word. Shuffles are several times faster than VPGATHERQQ.
func (g *graph) gatherWords(lanes [8]operand.Mem, wordCount int) (words []*node) {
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

// scatterWords is the inverse of gatherWords.
func (g *graph) scatterWords(lanes [8]operand.Mem, words []*node) {
	for offset := 0; offset < 8*len(words); offset += 32 {
		for i, row := range g.transposeHalves([4]*node(words[offset/8:])) {
			g.append(&node{opcode: opStoreHalves, sources: []*node{row}, addresses: []operand.Mem{lanes[i].Offset(offset), lanes[i+4].Offset(offset)}})
		}
	}
}
