// Package heapreserve keeps a process's peak working memory mapped.
//
// By default the Go runtime returns free memory to the kernel, and the first full block after
// a quiet period then takes a page fault for every 4 KiB. On virtual machines that about tripled its
// execution time (journal/block-pipeline.md). The default also lets the heap grow to twice its live size.
package heapreserve

import (
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Once the live heap outgrows the reserve, garbage may accumulate up to half of its size. A collection costs time only
// for objects with pointers, so beyond maxPlainHeadroom only those count.
const maxPlainHeadroom = 64 << 20

// heapGoalPercent of the limit is the runtime's heap goal. The rest exceeds maxPlainHeadroom above 2.1 GB.
const heapGoalPercent = 97

var (
	// reservedBytes is the least limit of the heap.
	reservedBytes  atomic.Int64
	startFollowing = sync.OnceFunc(func() { followLiveHeap(struct{}{}) })
)

// Reserve maps extraBytes of heap beyond what is live now, and from then on collects garbage only when that is used
// up. It affects the whole process, and a later call replaces an earlier one. It does nothing if GOGC or GOMEMLIMIT is set.
func Reserve(extraBytes int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	// The garbage of a start would otherwise stay resident beside the reserve.
	debug.FreeOSMemory()
	reservedBytes.Store(readMemoryUse().liveBytes + extraBytes)
	debug.SetGCPercent(-1)
	updateLimit()
	touchPages(make([]byte, extraBytes))
	runtime.GC()
	startFollowing()
}

// CollectIfUsed collects garbage if the heap is three quarters full. Call it between two peaks, so that the next one
// needs no collection. An earlier collection would undo the reserve: the runtime keeps only what the last one found in use.
func CollectIfUsed() {
	if use := readMemoryUse(); use.objectBytes > (debug.SetMemoryLimit(-1)-use.overheadBytes)/4*3 {
		runtime.GC()
	}
}

// AdviseHugePages asks for huge pages for a table of several megabytes, which must be a whole allocation that is not used yet.
func AdviseHugePages[T any](table []T) {
	const minSize = 4 << 20
	if size := uintptr(len(table)) * reflect.TypeFor[T]().Size(); size >= minSize {
		adviseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(table))), size)) //nolint:gosec // The bytes are never accessed.
	}
}

func touchPages(memory []byte) {
	adviseHugePages(memory)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
}

type memoryUse struct {
	liveBytes      int64 // that the last collection kept
	scannableBytes int64 // of objects with pointers
	objectBytes    int64 // live or not yet collected
	overheadBytes  int64 // of the runtime, outside the heap
}

func readMemoryUse() memoryUse {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	overheadBytes := int64(samples[2].Value.Uint64())
	for _, sample := range samples[3:] {
		overheadBytes -= int64(sample.Value.Uint64())
	}
	return memoryUse{int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[3].Value.Uint64()), overheadBytes}
}

// followLiveHeap sets the soft memory limit now and after every collection, so that a larger live heap never makes
// the collector run continuously.
func followLiveHeap(struct{}) {
	updateLimit()
	runtime.AddCleanup(new([64]byte), followLiveHeap, struct{}{})
}

func updateLimit() { debug.SetMemoryLimit(computeLimit(readMemoryUse(), reservedBytes.Load())) }

func computeLimit(use memoryUse, reservedBytes int64) int64 {
	headroom := min(use.liveBytes/2, max(maxPlainHeadroom, use.scannableBytes/2))
	return max(reservedBytes, (use.liveBytes+headroom)*100/heapGoalPercent) + use.overheadBytes
}
