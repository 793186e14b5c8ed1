package node

import (
	"math"
	"runtime/debug"
	"testing"
	"testing/fstest"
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

func TestCgroupLimitsBoundTheAvailableMemory(t *testing.T) {
	root := fstest.MapFS{}
	for _, step := range []struct {
		name, text string
		expected   int64
	}{
		{"proc/self/cgroup", "1:name=systemd:/other\n0::/slice/service\n", math.MaxInt64},
		{"sys/fs/cgroup/slice/service/memory.max", "max\n", math.MaxInt64},
		{"sys/fs/cgroup/slice/memory.max", "5000\n", 5000},
		{"sys/fs/cgroup/slice/memory.stat", "inactive_anon 7\nanon 1000\nfile 3000\n", 4000},
		{"sys/fs/cgroup/memory.max", "2000\n", 2000},
	} {
		root[step.name] = &fstest.MapFile{Data: []byte(step.text)}
		if available := readCgroupMemory(root); available != step.expected {
			t.Errorf("with %s, %d bytes are available, expected %d", step.name, available, step.expected)
		}
	}
}
