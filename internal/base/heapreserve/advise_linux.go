package heapreserve

import "golang.org/x/sys/unix"

// adviseHugePages requires memory to start at a page boundary, as a large allocation does. A failure costs only speed.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
