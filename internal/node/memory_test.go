package node

import (
	"runtime/debug"
	"testing"
)

// A new validator's heap is small, and it must still decode the only snapshot that it is offered.
func TestOnlyTheOperatorsLimitBoundsTheAvailableMemory(t *testing.T) {
	const limit = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	t.Setenv("GOMEMLIMIT", "")
	if available := readAvailableMemory(); available == limit {
		t.Errorf("%d bytes are available, which is the limit that the process has set itself", available)
	}
	t.Setenv("GOMEMLIMIT", "64MiB")
	if available := readAvailableMemory(); available > limit {
		t.Errorf("%d bytes are available, expected at most GOMEMLIMIT", available)
	}
}
