package main

import (
	"fmt"
	"slices"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

// opcode describes a vector instruction. Latencies are those of AMD Zen 5.
type opcode struct {
	emit          func(...operand.Op)
	emitBroadcast func(...operand.Op) // Takes an 8-byte memory operand.
	emitAVX2      func(...operand.Op) // Set if the AVX2 mnemonic differs.
	latency       int
	isMultiply    bool
	isCommutative bool
}

var (
	opAdd          = &opcode{emit: build.VPADDQ, emitBroadcast: build.VPADDQ_BCST, latency: 2, isCommutative: true}
	opSubtract     = &opcode{emit: build.VPSUBQ, emitBroadcast: build.VPSUBQ_BCST, latency: 2}
	opAnd          = &opcode{emit: build.VPANDQ, emitBroadcast: build.VPANDQ_BCST, emitAVX2: adaptBinary(build.VPAND), latency: 2, isCommutative: true}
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

	// Only the AVX2 kernels use these.
	opShiftLeft        = &opcode{emit: build.VPSLLQ, latency: 2}
	opXor              = &opcode{emit: adaptBinary(build.VPXOR), latency: 2, isCommutative: true}
	opMultiply32       = &opcode{emit: build.VPMULUDQ, latency: 3, isCommutative: true}
	opPermute32        = &opcode{emit: build.VPERMD, latency: 5}
	opAddFloat         = &opcode{emit: build.VADDPD, latency: 3, isCommutative: true}
	opSubtractFloat    = &opcode{emit: build.VSUBPD, latency: 3}
	opMultiplyAdd      = &opcode{emit: build.VFMADD231PD, latency: 4, isMultiply: true, isCommutative: true}
	opMultiplySubtract = &opcode{emit: build.VFMSUB231PD, latency: 4, isMultiply: true, isCommutative: true}
	// The last source of opBlendBySign is the mask.
	opBlendBySign = &opcode{emit: func(o ...operand.Op) { build.VBLENDVPD(o[2], o[0], o[1], o[3]) }, latency: 2}

	opLoadHalves  = &opcode{latency: 10}
	opStoreHalves = &opcode{latency: 1}
	opStore       = &opcode{latency: 1}
)

func adaptBinary(emit func(a, b, out operand.Op)) func(...operand.Op) {
	return func(o ...operand.Op) { emit(o[0], o[1], o[2]) }
}

// node is a vector in static single assignment form, or a store.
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

	// isAnchor keeps the node in program order in scheduleOnDemand.
	isAnchor bool
	// prefersMemory marks a value that is read as a memory operand, and so is evicted first.
	prefersMemory bool
}

func (n *node) listInputs() []*node {
	if n.accumulator == nil {
		return n.sources
	}
	return append([]*node{n.accumulator}, n.sources...)
}

func (n *node) isStore() bool { return n.opcode == opStore || n.opcode == opStoreHalves }

// instructionSet holds the operations that IFMA and AVX2 implement differently.
type instructionSet interface {
	// carry returns a as an operand of multiply, square or multiplySmall.
	carry(a element) element
	// newOperand takes the words of a result of carry, and getConstantOperand five words below 2^51.
	newOperand(words []*node) element
	getConstantOperand(words []uint64) element
	addConstant(l limb, constant uint64) limb
	multiply(a, b element) element
	square(a element) element
	multiplySmall(a element, factor uint64) element
	addTimes19(sum, a limb) limb

	rotateRight(a *node, bitCount uint8) *node
	// combineBits evaluates truthTable at index a<<2 | b<<1 | c for every bit.
	combineBits(truthTable uint8, a, b, c *node) *node
	// blend takes from ifSet the lanes that the kernel's mask selects, and the others from ifClear.
	blend(ifClear, ifSet *node) *node
	// selectWord selects by index, from 0 to 15, among the eight words at low and the eight at high.
	selectWord(index *node, low, high operand.Mem) *node
	// gatherWords loads wordCount consecutive words from one address per lane and
	// returns one vector per word. scatterWords is its inverse.
	gatherWords(lanes []operand.Mem, wordCount int) []*node
	scatterWords(lanes []operand.Mem, words []*node)
}

// graph is the straight-line body of a kernel. It has no branches and no
// data-dependent addresses, so its running time is independent of its inputs.
type graph struct {
	instructionSet
	isAVX2      bool
	nodes       []*node
	constants   map[string]*node
	expressions map[expression]*node
}

func (g *graph) append(n *node) *node {
	g.nodes = append(g.nodes, n)
	return n
}

// expression identifies the result of apply.
type expression struct {
	opcode  *opcode
	sources [3]*node
}

// apply reuses an earlier node with the same opcode and sources, unless g.expressions is nil.
func (g *graph) apply(op *opcode, sources ...*node) *node {
	key := expression{opcode: op}
	copy(key.sources[:], sources)
	n, exists := g.expressions[key]
	if !exists {
		n = g.append(&node{opcode: op, sources: sources})
	}
	if g.expressions != nil {
		g.expressions[key] = n
	}
	return n
}

func (g *graph) add(a, b *node) *node      { return g.apply(opAdd, b, a) }
func (g *graph) subtract(a, b *node) *node { return g.apply(opSubtract, b, a) }

func (g *graph) shift(op *opcode, a *node, bitCount uint8) *node {
	return g.append(&node{opcode: op, sources: []*node{a}, immediate: operand.U8(bitCount)})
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
	if g.isAVX2 { // It has no broadcast operands.
		words = slices.Repeat(words, avx2LaneCount)
	}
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
