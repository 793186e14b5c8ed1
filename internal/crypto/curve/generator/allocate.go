package main

import (
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// vectorBytes is the size of eight lanes in memory.
const vectorBytes = 64

// memoryOperandRank is added to the distance to the next use of a value that can be a memory operand.
const memoryOperandRank = 10

// reuseDistance is the number of instructions within which a second read of an AVX2 memory operand justifies
// a free register. Zen 3 loads only two vectors in a cycle.
const reuseDistance = 8

// allocator emits scheduled nodes with physical vector registers, because avo's
// own allocator cannot spill. It evicts the value whose next use is furthest.
type allocator struct {
	isAVX2    bool
	registers []*node
	uses      map[*node][]int // Indexes of the instructions that still read a value.
	spillArea operand.Mem
	slots     []*node
}

// emitNodes returns the number of bytes of spillArea that the code uses.
func emitNodes(ordered []*node, spillArea operand.Mem, isAVX2 bool) (spillBytes int) {
	a := &allocator{isAVX2: isAVX2, registers: make([]*node, 32), uses: map[*node][]int{}, spillArea: spillArea}
	if isAVX2 {
		a.registers = a.registers[:16]
	}
	for index, n := range ordered {
		for _, input := range n.listInputs() {
			a.uses[input] = append(a.uses[input], index)
		}
	}
	for _, n := range ordered {
		a.emitNode(n)
	}
	return len(a.slots) * int(a.getVector(0).Size())
}

func getRegister(index int, size reg.Spec) reg.Physical {
	return reg.Vector.Lookup(reg.Index(index), size)
}

func (a *allocator) getVector(index int) reg.Physical {
	if a.isAVX2 {
		return getRegister(index, reg.S256)
	}
	return getRegister(index, reg.S512)
}

func (a *allocator) emitMove(source, destination operand.Op) {
	if a.isAVX2 {
		build.VMOVDQU(source, destination)
	} else {
		build.VMOVDQU64(source, destination)
	}
}

// getEvictionRank is highest for the value that is cheapest to evict.
func (a *allocator) getEvictionRank(n *node) int {
	if a.isAVX2 && n.prefersMemory {
		return a.uses[n][0] + memoryOperandRank
	}
	return a.uses[n][0]
}

func (a *allocator) findRegister(n *node) int { return slices.Index(a.registers, n) }

// acquireRegister returns an empty register without evicting any of pinned.
func (a *allocator) acquireRegister(pinned []*node) int {
	if index := a.findRegister(nil); index >= 0 {
		return index
	}
	victim := -1
	for index, n := range a.registers {
		if !slices.Contains(pinned, n) && (victim < 0 || a.getEvictionRank(n) > a.getEvictionRank(a.registers[victim])) {
			victim = index
		}
	}
	if n := a.registers[victim]; n.home == nil {
		slot := slices.IndexFunc(a.slots, func(owner *node) bool { return len(a.uses[owner]) == 0 })
		if slot < 0 {
			slot, a.slots = len(a.slots), append(a.slots, nil)
		}
		a.slots[slot], n.home = n, new(a.spillArea.Offset(slot*int(a.getVector(0).Size())))
		a.emitMove(a.getVector(victim), *n.home)
	}
	a.registers[victim] = nil
	return victim
}

func (a *allocator) emitCopy(n *node, destination int) {
	switch source := a.findRegister(n); {
	case source >= 0 && a.isAVX2:
		build.VMOVDQA(a.getVector(source), a.getVector(destination))
	case source >= 0:
		build.VMOVDQA64(a.getVector(source), a.getVector(destination))
	case n.isBroadcast:
		build.VPBROADCASTQ(*n.home, a.getVector(destination))
	default:
		a.emitMove(*n.home, a.getVector(destination))
	}
}

func (a *allocator) loadRegister(n *node, pinned []*node) int {
	index := a.findRegister(n)
	if index < 0 {
		index = a.acquireRegister(pinned)
		a.emitCopy(n, index)
		a.registers[index] = n
	}
	return index
}

// releaseInputs frees the registers of values that n reads for the last time.
func (a *allocator) releaseInputs(n *node) {
	for _, input := range n.listInputs() {
		a.uses[input] = a.uses[input][1:]
		if index := a.findRegister(input); index >= 0 && len(a.uses[input]) == 0 {
			a.registers[index] = nil
		}
	}
}

func (a *allocator) emitNode(n *node) {
	halfSize, emitInsert, emitExtract := reg.S256, build.VINSERTI64X4, build.VEXTRACTI64X4
	if a.isAVX2 {
		halfSize = reg.S128
		emitInsert = func(o ...operand.Op) { build.VINSERTI128(o[0], o[1], o[2], o[3]) }
		emitExtract = func(o ...operand.Op) { build.VEXTRACTI128(o[0], o[1], o[2]) }
	}
	switch n.opcode {
	case opLoadHalves:
		index := a.acquireRegister(nil)
		a.emitMove(n.addresses[0], getRegister(index, halfSize))
		emitInsert(operand.U8(1), n.addresses[1], a.getVector(index), a.getVector(index))
		a.registers[index] = n
	case opStoreHalves:
		index := a.loadRegister(n.sources[0], nil)
		a.emitMove(getRegister(index, halfSize), n.addresses[0])
		emitExtract(operand.U8(1), a.getVector(index), n.addresses[1])
		a.releaseInputs(n)
	case opStore:
		a.emitMove(a.getVector(a.loadRegister(n.sources[0], nil)), n.addresses[0])
		a.releaseInputs(n)
	default:
		a.emitArithmetic(n)
	}
}

func (a *allocator) emitArithmetic(n *node) {
	sources, pinned := slices.Clone(n.sources), n.listInputs()
	if n.opcode.isCommutative && a.findRegister(sources[0]) >= 0 && a.findRegister(sources[1]) < 0 && !sources[0].prefersMemory {
		slices.Reverse(sources)
	}
	if a.isAVX2 && (sources[0].isBroadcast || n.immediate != nil) { // Only AVX-512 takes these from memory.
		a.loadRegister(sources[0], pinned)
	}
	if uses := a.uses[sources[0]]; a.isAVX2 && len(uses) > 1 && uses[1]-uses[0] < reuseDistance && a.findRegister(nil) >= 0 {
		a.loadRegister(sources[0], pinned)
	}
	for _, source := range sources[1:] {
		a.loadRegister(source, pinned)
	}
	destination := -1
	if n.isDestructive {
		destination = a.prepareAccumulator(n, pinned)
	}

	var operands []operand.Op
	if n.immediate != nil {
		operands = append(operands, n.immediate)
	}
	emit := n.opcode.emit
	if a.isAVX2 && n.opcode.emitAVX2 != nil {
		emit = n.opcode.emitAVX2
	}
	for _, source := range sources {
		if index := a.findRegister(source); index >= 0 {
			operands = append(operands, a.getVector(index))
			continue
		}
		operands = append(operands, *source.home)
		if source.isBroadcast {
			emit = n.opcode.emitBroadcast
		}
	}
	if n.mask != nil {
		operands = append(operands, n.mask)
	}
	if destination < 0 && !a.freesRegister(n) {
		// Evict before releasing, so that the spill cannot reuse the slot of a memory operand.
		destination = a.acquireRegister(pinned)
	}
	a.releaseInputs(n)
	if destination < 0 {
		destination = a.findRegister(nil)
	}
	emit(append(operands, a.getVector(destination))...)
	a.registers[destination] = n
}

// freesRegister reports whether n is the last reader of a value in a register.
func (a *allocator) freesRegister(n *node) bool {
	return slices.ContainsFunc(n.sources, func(source *node) bool {
		uses := a.uses[source]
		return a.findRegister(source) >= 0 && uses[0] == uses[len(uses)-1]
	})
}

// prepareAccumulator returns a register that holds n's accumulator and that n
// may overwrite.
func (a *allocator) prepareAccumulator(n *node, pinned []*node) int {
	if n.accumulator != nil && len(a.uses[n.accumulator]) == 1 {
		return a.loadRegister(n.accumulator, pinned)
	}
	index := a.acquireRegister(pinned)
	if n.accumulator == nil {
		xmm := getRegister(index, reg.S128)
		build.VPXORQ(xmm, xmm, xmm)
	} else {
		a.emitCopy(n.accumulator, index)
	}
	return index
}
