// Command generator writes the assembly of the curve package, whose kernels_amd64.go
// documents each kernel. It is a separate module so that the product does not
// depend on avo.
//
// Pipeline: formulas (point.go, sha512.go) over bounded limbs (field.go) build a
// dataflow graph (graph.go) for each instruction set (ifma.go, avx2.go), which is
// scheduled (schedule.go) and assigned registers (allocate.go).
package main

import (
	"flag"
	"fmt"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

var lookahead = flag.Int("lookahead", 256, "IFMA instructions that the scheduler may reorder; 1 keeps program order")

var avx2Lookahead = flag.Int("avx2-lookahead", 8, "the same for AVX2")

func generateFieldOperation(name string, compute func(g *graph, a, b element) element) {
	generateKernel(name, "out, a, b", "", func(k *kernel) {
		k.storeElements(k.pointers["out"], compute(k.graph, k.loadElement(k.pointers["a"]), k.loadElement(k.pointers["b"])))
	})
}

func buildCanonicalize(k *kernel) {
	words := newElement(loadWords(k.pointers["a"], loadVector), storedBound)
	for i, l := range k.canonicalize(words) {
		requireBound(l.bound, limbMask)
		k.store(k.pointers["out"].Offset(i*vectorBytes), l.value)
	}
}

// buildSquarings interleaves one chain of five squarings per offset.
func buildSquarings(k *kernel, offsets ...int) {
	elements := make([]element, len(offsets))
	for i, offset := range offsets {
		elements[i] = k.loadElement(k.pointers["a"].Offset(offset))
	}
	for range 5 {
		for i := range elements {
			elements[i] = k.square(k.carry(elements[i]))
		}
	}
	for i, offset := range offsets {
		k.storeElements(k.pointers["out"].Offset(offset), elements[i])
	}
}

func generateSquarings() {
	k := beginKernel("squareFiveTimes", "out, a", "")
	k.emitDispatch(func() {
		if k.isAVX2 {
			buildSquarings(k, 0, avx2VectorBytes)
		} else {
			buildSquarings(k, 0)
		}
		k.emitGraph()
	})

	k = beginKernel("squareFiveTimesWide", "out, a", "")
	buildSquarings(k, 0, elementBytes, 2*elementBytes, 3*elementBytes)
	k.emitGraph()
	emitReturn()
}

func buildLadderStep(k *kernel) {
	bit := build.Load(build.Param("bit"), build.GP64())
	if k.isAVX2 { // The negation of a single bit has its sign set.
		build.VMOVQ(bit, reg.X0)
		build.VPBROADCASTQ(reg.X0, reg.Y0)
		build.VPAND(k.pointers["swapBits"], reg.Y0, reg.Y0)
		build.VPXOR(reg.Y1, reg.Y1, reg.Y1)
		build.VPSUBQ(reg.Y0, reg.Y1, reg.Y0)
		build.VMOVDQU(reg.Y0, k.maskSlot)
	} else {
		build.VPBROADCASTQ(bit, reg.Z0)
		build.VPTESTMQ(k.pointers["swapBits"], reg.Z0, reg.K1)
	}
	state := k.pointers["state"]
	load := func(index int) element { return k.loadElement(state.Offset(index * elementBytes)) }
	u := newElement(loadWords(k.pointers["u"], loadVector), carriedBound)
	if k.isAVX2 {
		u = k.carry(u)
	}
	k.storeElements(state, k.stepLadder(u, load(0), load(1), load(2), load(3))...)
}

func generatePointOperations() {
	generateKernel("addPoints", "out, p, q", "", func(k *kernel) {
		k.storePoint(k.pointers["out"], k.addPoints(k.loadPoint(k.pointers["p"]), k.loadPoint(k.pointers["q"])))
	})
	generateKernel("doublePointTwice", "p", "", func(k *kernel) {
		k.storePoint(k.pointers["p"], k.doublePoint(k.doublePoint(k.loadPoint(k.pointers["p"]))))
	})
	generateKernel("precomputePoint", "out, x, y", "", func(k *kernel) {
		q := k.precompute(k.loadElement(k.pointers["x"]), k.loadElement(k.pointers["y"]))
		k.storeOperands(k.pointers["out"], q.sum, q.difference, q.product)
	})
}

// loadPrecomputed calls load with the offset of each word of a precomputed point.
func (k *kernel) loadPrecomputed(address operand.Mem, load func(operand.Mem) *node) precomputedPoint {
	get := func(index int) element {
		return k.newOperand(loadWords(address.Offset(index*elementBytes), load))
	}
	return precomputedPoint{get(0), get(1), get(2)}
}

func buildAddTableEntry(k *kernel) {
	indexes := loadVector(k.pointers["indexes"])
	entry := k.loadPrecomputed(k.pointers["table"], func(low operand.Mem) *node {
		return k.selectWord(indexes, low, low.Offset(3*elementBytes))
	})
	k.storePoint(k.pointers["p"], k.addPrecomputed(k.loadPoint(k.pointers["p"]), entry, false))
}

// emitBucketAddress returns the address of the bucket of a lane, whose signed digit is at digitAddress.
func emitBucketAddress(buckets, digitAddress operand.Mem, lane int) operand.Mem {
	digit, offset := build.GP64(), build.GP64()
	build.MOVBQSX(digitAddress, digit)
	build.MOVQ(digit, offset)
	build.NEGQ(offset)
	build.CMOVQMI(digit, offset)
	build.IMUL3Q(operand.U32(laneCount*bucketBytes), offset, offset)
	build.ADDQ(buckets.Base, offset)
	return operand.Mem{Base: offset, Disp: lane * bucketBytes}
}

func buildAddToBuckets(k *kernel) {
	buckets, points, digits := k.pointers["buckets"], k.pointers["points"], k.pointers["digits"]
	end, label := build.GP64(), fmt.Sprintf("next_point_%d_lanes", k.getLaneCount())
	build.LEAQ(digits.Offset(vectorBytes), end)

	build.Label(label)
	if k.isAVX2 {
		build.VPMOVSXBQ(digits, reg.Y0)
		build.VMOVDQU(reg.Y0, k.maskSlot)
	} else {
		build.VMOVQ(digits, reg.X0)
		build.VPMOVB2M(reg.X0, reg.K1)
	}
	lanes := make([]operand.Mem, k.getLaneCount())
	for lane := range lanes {
		lanes[lane] = emitBucketAddress(buckets, digits.Offset(lane), lane)
	}
	q := k.loadPrecomputed(points, loadBroadcast)
	sum := k.addPrecomputed(k.gatherPoint(lanes), q, true)
	k.scatterWords(lanes, k.listWords(sum.x, sum.y, sum.z, sum.t))
	k.emitGraph()
	build.ADDQ(operand.U8(8), points.Base)
	build.ADDQ(operand.U8(8), digits.Base)
	build.CMPQ(digits.Base, end)
	build.JNE(operand.LabelRef(label))
	build.SUBQ(operand.U8(vectorBytes), points.Base)
	build.SUBQ(operand.U8(vectorBytes), digits.Base)
}

func buildAddBucketRow(k *kernel) {
	lanes := make([]operand.Mem, k.getLaneCount())
	for lane := range lanes {
		lanes[lane] = k.pointers["row"].Offset(lane * bucketBytes)
	}
	k.storePoint(k.pointers["p"], k.addPoints(k.loadPoint(k.pointers["p"]), k.gatherPoint(lanes)))
}

func main() {
	flag.Parse()
	build.ConstraintExpr("!purego")
	generateFieldOperation("addElements", func(g *graph, a, b element) element { return g.carryWords(g.addElements(a, b)) })
	generateFieldOperation("subtractElements", func(g *graph, a, b element) element { return g.carryWords(g.subtractElements(a, b)) })
	generateFieldOperation("multiplyElements", func(g *graph, a, b element) element { return g.multiply(g.carry(a), g.carry(b)) })
	generateKernel("canonicalize", "out, a", "", buildCanonicalize)
	generateSquarings()
	generateKernel("stepLadder", "state, u, swapBits", "bit, halfCount", buildLadderStep)
	generatePointOperations()
	generateKernel("addTableEntry", "p, table, indexes", "", buildAddTableEntry)
	generateKernel("addToBuckets", "buckets, points, digits", "", buildAddToBuckets)
	generateKernel("addBucketRow", "p, row", "", buildAddBucketRow)
	generateKernel("compressSHA512", "state, block", "", func(k *kernel) { k.compressSHA512(k.pointers["state"], k.pointers["block"]) })
	build.Generate()
}
