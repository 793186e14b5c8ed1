// Package heapreserve keeps a process's peak working memory mapped.
//
// By default the Go runtime returns free memory to the kernel, and the first full block after
// a quiet period then takes a page fault for every 4 KiB. On virtual machines that about tripled its
// execution time (journal/block-pipeline.md). The default also lets the heap grow to twice its live size.
package heapreserve

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// headroomPercent is the garbage that may accumulate, relative to the live heap, once that outgrows the reserve.
const headroomPercent = 50

// Reserve maps extraBytes of heap beyond what is live now, and from then on collects garbage only when that is used
// up. It affects the whole process, so call it once. It does nothing if GOGC or GOMEMLIMIT is set.
func Reserve(extraBytes int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	runtime.GC()
	liveBytes := readMemoryUse().liveBytes
	debug.SetGCPercent(-1)
	touchPages(make([]byte, extraBytes))
	runtime.GC()
	followLiveHeap(liveBytes + extraBytes)
}

// CollectIfUsed collects garbage if the heap is three quarters full. Call it between two peaks, so that the next one
// needs no collection. An earlier collection would undo the reserve: the runtime keeps only what the last one found in use.
func CollectIfUsed() {
	if use := readMemoryUse(); use.objectBytes > (debug.SetMemoryLimit(-1)-use.overheadBytes)/4*3 {
		runtime.GC()
	}
}

func touchPages(memory []byte) {
	adviseHugePages(memory)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
}

type memoryUse struct {
	liveBytes     int64 // that the last collection kept
	objectBytes   int64 // live or not yet collected
	overheadBytes int64 // of the runtime, outside the heap
}

func readMemoryUse() memoryUse {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	overheadBytes := int64(samples[1].Value.Uint64())
	for _, sample := range samples[2:] {
		overheadBytes -= int64(sample.Value.Uint64())
	}
	return memoryUse{int64(samples[0].Value.Uint64()), int64(samples[2].Value.Uint64()), overheadBytes}
}

// followLiveHeap sets the soft memory limit now and after every collection, so that a larger live heap never makes
// the collector run continuously.
func followLiveHeap(reservedBytes int64) {
	use := readMemoryUse()
	debug.SetMemoryLimit(max(reservedBytes, use.liveBytes*(100+headroomPercent)/100) + use.overheadBytes)
	runtime.AddCleanup(new([64]byte), followLiveHeap, reservedBytes)
}
