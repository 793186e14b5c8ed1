package secretmemory

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bilvana/mixledger/internal/base/heapreserve"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

func countMappings(t *testing.T) int {
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Count(mappings, []byte("\n"))
}

// splitsLockedMappings reports whether the kernel has small pages, refuses to release a locked one, and keeps each
// range with its own advice as a mapping.
func splitsLockedMappings(t *testing.T) bool {
	const pageSize, pageCount = 4096, 200
	memory, err := unix.Mmap(-1, 0, pageSize*pageCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	previousCount := countMappings(t)
	for offset := 0; offset < len(memory); offset += 2 * pageSize {
		if unix.Madvise(memory[offset:offset+pageSize], unix.MADV_HUGEPAGE) != nil {
			return false
		}
	}
	return unix.Madvise(memory, unix.MADV_DONTNEED) != nil && countMappings(t) > previousCount+pageCount/2
}

// MADV_DONTNEED fails on locked memory, so the runtime releases each free span with mmap. That splits a mapping which
// heapreserve has marked with MADV_HUGEPAGE.
func TestKnownIssueLockedFragmentedHeapHasManyMappings(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	runInChild(t, func() {
		const reserveBytes, spanSize, maxMappingCount = 128 << 20, 8192, 1000
		if err := Protect(); err != nil {
			t.Skip(err)
		} else if !splitsLockedMappings(t) {
			t.Skip("this kernel does not split locked mappings")
		}
		heapreserve.Reserve(reserveBytes)
		spans := make([][]byte, reserveBytes/spanSize*9/10)
		for index := range spans {
			spans[index] = make([]byte, spanSize)
		}
		for index := 0; index < len(spans); index += 2 {
			spans[index] = nil
		}
		debug.FreeOSMemory()
		defer runtime.KeepAlive(spans)
		var violation error
		if count := countMappings(t); count > maxMappingCount {
			violation = fmt.Errorf("a heap of %d bytes has %d mappings, expected at most %d", reserveBytes, count, maxMappingCount)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
