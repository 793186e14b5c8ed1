package main

import "slices"

// Issue limits per cycle of the modelled CPU.
const (
	vectorPipeCount   = 4
	multiplyPipeCount = 2
)

// scheduleNodes orders instructions by simulating the CPU. In each cycle it
// issues the earliest ready instructions among the next lookahead unissued ones.
// A longer lookahead interleaves more field operations and spills more registers.
//
// Stores follow every read of an argument, so a kernel's output may alias its inputs.
func scheduleNodes(nodes []*node, lookahead int) (ordered []*node) {
	pending := slices.Clone(nodes)
	readyCycle := map[*node]int{}
	pendingReadCount := 0
	for _, n := range nodes {
		if readsArgument(n) {
			pendingReadCount++
		}
	}
	isReady := func(n *node, cycle int) bool {
		for _, input := range n.listInputs() {
			if ready, issued := readyCycle[input]; input.opcode != nil && (!issued || ready > cycle) {
				return false
			}
		}
		return !n.isStore() || pendingReadCount == 0
	}
	for cycle := 0; len(pending) > 0; cycle++ {
		issueCount, multiplyCount, examinedCount := 0, 0, 0
		for i := 0; i < len(pending) && examinedCount < lookahead && issueCount < vectorPipeCount; i++ {
			n := pending[i]
			if !n.isStore() {
				examinedCount++
			}
			if !isReady(n, cycle) || n.opcode.isMultiply && multiplyCount == multiplyPipeCount {
				continue
			}
			if !n.isStore() {
				issueCount++
			}
			if n.opcode.isMultiply {
				multiplyCount++
			}
			if readsArgument(n) {
				pendingReadCount--
			}
			readyCycle[n] = cycle + n.opcode.latency
			ordered = append(ordered, n)
			pending = slices.Delete(pending, i, i+1)
			i--
		}
	}
	return ordered
}

// scheduleOnDemand keeps anchors in program order and puts every other instruction just before
// its first use, which spills least with 16 registers. Stores follow every read of an argument.
func scheduleOnDemand(nodes []*node) (ordered []*node) {
	isScheduled := map[*node]bool{}
	var visit func(n *node)
	visit = func(n *node) {
		if n.opcode == nil || isScheduled[n] {
			return
		}
		isScheduled[n] = true
		for _, input := range n.listInputs() {
			visit(input)
		}
		ordered = append(ordered, n)
	}
	for _, isRoot := range []func(*node) bool{func(n *node) bool { return n.isAnchor }, readsArgument, (*node).isStore} {
		for _, n := range nodes {
			if isRoot(n) {
				visit(n)
			}
		}
	}
	return ordered
}

func readsArgument(n *node) bool {
	return n.opcode == opLoadHalves ||
		slices.ContainsFunc(n.listInputs(), func(input *node) bool { return input.opcode == nil && !input.isConstant })
}

// removeDeadNodes drops instructions that no store depends on.
func removeDeadNodes(nodes []*node) []*node {
	isLive := map[*node]bool{}
	for _, n := range slices.Backward(nodes) {
		if n.isStore() || isLive[n] {
			isLive[n] = true
			for _, input := range n.listInputs() {
				isLive[input] = true
			}
		}
	}
	return slices.DeleteFunc(nodes, func(n *node) bool { return !isLive[n] })
}
