// Command generator writes the assembly of the curve package, whose ifma_amd64.go
// documents each kernel. It is a separate module so that the product does not
// depend on avo.
//
// Pipeline: formulas (point.go, sha512.go) over bounded limbs (field.go) build a
// dataflow graph (graph.go), which is scheduled (schedule.go) and assigned
// registers (allocate.go).
package main

import (
	"flag"
	"strings"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

var lookahead = flag.Int("lookahead", 256, "instructions that the scheduler may reorder; 1 keeps program order")

// kernel is a function under construction.
type kernel struct {
	*graph
	spillArea operand.Mem
}

// beginKernel declares a function. pointers and integers are comma-separated
// parameter names; the pointers come first.
func beginKernel(name, pointers, integers string) kernel {
	parameters := []string{pointers + " *byte"}
	if integers != "" {
		parameters = append(parameters, integers+" uint64")
	}
	build.TEXT(name, 0, "func("+strings.Join(parameters, ", ")+")")
	// Go aligns stack frames to 8 bytes only.
	aligned := build.GP64()
	build.LEAQ(build.AllocLocal(vectorBytes).Offset(vectorBytes-1), aligned)
	build.ANDQ(operand.I8(-vectorBytes), aligned)
	return kernel{&graph{constants: map[string]*node{}}, operand.Mem{Base: aligned}}
}

func loadPointer(name string) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(name), build.GP64())}
}

func (k kernel) emitBody() {
	build.AllocLocal(emitNodes(scheduleNodes(removeDeadNodes(k.nodes), *lookahead), k.spillArea))
}

func emitReturn() {
	build.VZEROUPPER()
	build.RET()
}

func (k kernel) finish() {
	k.emitBody()
	emitReturn()
}

func generateFieldOperation(name string, compute func(g *graph, a, b element) element) {
	k := beginKernel(name, "out, a, b", "")
	k.storeElements(loadPointer("out"), storedBound, compute(k.graph, loadElement(loadPointer("a")), loadElement(loadPointer("b"))))
	k.finish()
}

func generateCanonicalize() {
	k := beginKernel("canonicalize", "out, a", "")
	k.storeElements(loadPointer("out"), limbMask, k.canonicalize(loadElement(loadPointer("a"))))
	k.finish()
}

func generateSquarings(name string, elementCount int) {
	k := beginKernel(name, "out, a", "")
	input := loadPointer("a")
	elements := make([]element, elementCount)
	for i := range elements {
		elements[i] = loadElement(input.Offset(i * elementBytes))
	}
	for range 5 {
		for i := range elements {
			elements[i] = k.square(k.carry(elements[i]))
		}
	}
	k.storeElements(loadPointer("out"), storedBound, elements...)
	k.finish()
}

func generateLadderStep() {
	k := beginKernel("stepLadder", "state, u, swapBits", "bit")
	build.VPBROADCASTQ(build.Load(build.Param("bit"), build.GP64()), reg.Z0)
	build.VPTESTMQ(loadPointer("swapBits"), reg.Z0, reg.K1)
	state := loadPointer("state")
	load := func(index int) element { return loadElement(state.Offset(index * elementBytes)) }
	u := loadLimbs(loadPointer("u"), carriedBound, loadVector)
	k.storeElements(state, storedBound, k.stepLadder(u, load(0), load(1), load(2), load(3))...)
	k.finish()
}

func generatePointOperations() {
	k := beginKernel("addPoints", "out, p, q", "")
	k.storePoint(loadPointer("out"), k.addPoints(loadPoint(loadPointer("p")), loadPoint(loadPointer("q"))))
	k.finish()

	k = beginKernel("doublePointTwice", "p", "")
	address := loadPointer("p")
	k.storePoint(address, k.doublePoint(k.doublePoint(loadPoint(address))))
	k.finish()

	k = beginKernel("precomputePoint", "out, x, y", "")
	q := k.precompute(loadElement(loadPointer("x")), loadElement(loadPointer("y")))
	k.storeElements(loadPointer("out"), carriedBound, q.sum, q.difference, q.product)
	k.finish()
}

func generateAddTableEntry() {
	k := beginKernel("addTableEntry", "p, table, indexes", "")
	address, table, indexes := loadPointer("p"), loadPointer("table"), loadVector(loadPointer("indexes"))
	var coordinates [3]element
	for word := range len(coordinates) * limbCount {
		low, high := loadVector(table.Offset(word*vectorBytes)), loadVector(table.Offset(3*elementBytes+word*vectorBytes))
		coordinates[word/limbCount][word%limbCount] = limb{k.permute(indexes, low, high), carriedBound}
	}
	k.storePoint(address, k.addPrecomputed(loadPoint(address), precomputedPoint{coordinates[0], coordinates[1], coordinates[2]}, false))
	k.finish()
}

func generateAddToBuckets() {
	k := beginKernel("addToBuckets", "buckets, points, digits", "")
	buckets, points, digits := loadPointer("buckets"), loadPointer("points"), loadPointer("digits")
	end := build.GP64()
	build.LEAQ(digits.Offset(vectorBytes), end)

	build.Label("next_point")
	build.VMOVQ(digits, reg.X0)
	build.VPMOVB2M(reg.X0, reg.K1)
	var lanes [8]operand.Mem
	for lane := range lanes {
		digit, offset := build.GP64(), build.GP64()
		build.MOVBQSX(digits.Offset(lane), digit)
		build.MOVQ(digit, offset)
		build.NEGQ(offset)
		build.CMOVQMI(digit, offset)
		build.IMUL3Q(operand.U32(len(lanes)*bucketBytes), offset, offset)
		build.ADDQ(buckets.Base, offset)
		lanes[lane] = operand.Mem{Base: offset, Disp: lane * bucketBytes}
	}
	load := func(index int) element {
		return loadLimbs(points.Offset(index*elementBytes), carriedBound, loadBroadcast)
	}
	sum := k.addPrecomputed(k.gatherPoint(lanes), precomputedPoint{load(0), load(1), load(2)}, true)
	k.scatterWords(lanes, listWords(storedBound, sum.x, sum.y, sum.z, sum.t))
	k.emitBody()
	build.ADDQ(operand.U8(8), points.Base)
	build.ADDQ(operand.U8(8), digits.Base)
	build.CMPQ(digits.Base, end)
	build.JNE(operand.LabelRef("next_point"))
	emitReturn()
}

func generateAddBucketRow() {
	k := beginKernel("addBucketRow", "p, row", "")
	address, row := loadPointer("p"), loadPointer("row")
	var lanes [8]operand.Mem
	for lane := range lanes {
		lanes[lane] = row.Offset(lane * bucketBytes)
	}
	k.storePoint(address, k.addPoints(loadPoint(address), k.gatherPoint(lanes)))
	k.finish()
}

func generateSHA512() {
	k := beginKernel("compressSHA512", "state, block", "")
	k.compressSHA512(loadPointer("state"), loadPointer("block"))
	k.finish()
}

func main() {
	flag.Parse()
	build.ConstraintExpr("!purego")
	generateFieldOperation("addElements", func(g *graph, a, b element) element { return g.carry(g.addElements(a, b)) })
	generateFieldOperation("subtractElements", func(g *graph, a, b element) element { return g.carry(g.subtractElements(a, b)) })
	generateFieldOperation("multiplyElements", func(g *graph, a, b element) element { return g.multiply(g.carry(a), g.carry(b)) })
	generateCanonicalize()
	generateSquarings("squareFiveTimes", 1)
	generateSquarings("squareFiveTimesWide", 4)
	generateLadderStep()
	generatePointOperations()
	generateAddTableEntry()
	generateAddToBuckets()
	generateAddBucketRow()
	generateSHA512()
	build.Generate()
}
