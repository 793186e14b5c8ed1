package main

import (
	"strings"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const laneCount = 8

// halfOffsets holds the distance in bytes from the data of lane 0 to that of lane 4,
// for the parameters where it is not avx2VectorBytes.
var halfOffsets = map[string]uint32{
	"table": 0, "points": 0, "digits": avx2LaneCount,
	"buckets": avx2LaneCount * bucketBytes, "row": avx2LaneCount * bucketBytes,
}

// kernel is a function under construction.
type kernel struct {
	*graph
	pointerNames []string
	pointers     map[string]operand.Mem
	// maskSlot holds the AVX2 blend mask. The spill slots follow it.
	maskSlot   operand.Mem
	spillBytes int
}

// beginKernel declares a function and selects IFMA. pointers and integers are
// comma-separated parameter names; the pointers come first.
func beginKernel(name, pointers, integers string) *kernel {
	parameters := []string{pointers + " *byte"}
	if integers != "" {
		parameters = append(parameters, integers+" uint64")
	}
	build.TEXT(name, 0, "func("+strings.Join(parameters, ", ")+")")
	// Go aligns stack frames to 8 bytes only.
	aligned := build.GP64()
	build.LEAQ(build.AllocLocal(2*vectorBytes).Offset(vectorBytes-1), aligned)
	build.ANDQ(operand.I8(-vectorBytes), aligned)
	k := &kernel{pointerNames: strings.Split(pointers, ", "), pointers: map[string]operand.Mem{}, maskSlot: operand.Mem{Base: aligned}}
	for _, name := range k.pointerNames {
		k.pointers[name] = operand.Mem{Base: build.Load(build.Param(name), build.GP64())}
	}
	k.beginGraph(false)
	return k
}

func (k *kernel) beginGraph(isAVX2 bool) {
	k.graph = &graph{isAVX2: isAVX2, constants: map[string]*node{}}
	k.instructionSet = ifma{k.graph}
	if isAVX2 {
		k.instructionSet, k.expressions = avx2{k.graph, loadVector(k.maskSlot)}, map[expression]*node{}
	}
}

func (k *kernel) getLaneCount() int {
	if k.isAVX2 {
		return avx2LaneCount
	}
	return laneCount
}

// emitGraph emits the nodes that were added since its last call.
func (k *kernel) emitGraph() {
	nodes := removeDeadNodes(k.nodes)
	if k.isAVX2 {
		nodes = scheduleNodes(scheduleOnDemand(nodes), *avx2Lookahead)
	} else {
		nodes = scheduleNodes(nodes, *lookahead)
	}
	if size := emitNodes(nodes, k.maskSlot.Offset(vectorBytes), k.isAVX2); size > k.spillBytes {
		build.AllocLocal(size - k.spillBytes)
		k.spillBytes = size
	}
	k.nodes = nil
}

func emitReturn() {
	build.VZEROUPPER()
	build.RET()
}

// emitDispatch calls emitBody for each instruction set, and selects by the variable hasIFMA.
func (k *kernel) emitDispatch(emitBody func()) {
	build.CMPB(operand.NewDataAddr(operand.Symbol{Name: "·hasIFMA"}, 0), operand.U8(0))
	build.JEQ(operand.LabelRef("avx2"))
	emitBody()
	emitReturn()
	build.Label("avx2")
	k.beginGraph(true)
	emitBody()
	emitReturn()
}

// generateKernel emits a function whose AVX2 body runs once for each half of the lanes, or
// halfCount times if that is among the integers.
func generateKernel(name, pointers, integers string, buildBody func(*kernel)) {
	k := beginKernel(name, pointers, integers)
	k.emitDispatch(func() {
		if !k.isAVX2 {
			buildBody(k)
			k.emitGraph()
			return
		}
		remainingCount := build.GP64()
		if strings.Contains(integers, "halfCount") {
			build.Load(build.Param("halfCount"), remainingCount)
		} else {
			build.MOVQ(operand.U32(laneCount/avx2LaneCount), remainingCount)
		}
		build.Label("next_half")
		buildBody(k)
		k.emitGraph()
		for _, name := range k.pointerNames {
			offset, exists := halfOffsets[name]
			if !exists {
				offset = avx2VectorBytes
			}
			build.ADDQ(operand.U32(offset), k.pointers[name].Base)
		}
		build.DECQ(remainingCount)
		build.JNE(operand.LabelRef("next_half"))
	})
}
