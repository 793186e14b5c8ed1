// Package prefetch asks the CPU to load memory into its cache without waiting
// for it, so that the cache misses of consecutive loop iterations overlap. It
// never changes a result, and does nothing on other architectures than amd64.
package prefetch

import "unsafe"

// Distance is the number of loop iterations by which a request should precede
// the access: about one memory latency divided by the time of an iteration.
const Distance = 8

// RequestValue prefetches every cache line of *value.
func RequestValue[T any](value *T) {
	requestRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) //nolint:gosec // The address is never dereferenced.
}

// RequestBytes prefetches every cache line of data.
func RequestBytes(data []byte) {
	requestRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data))) //nolint:gosec // The address is never dereferenced.
}
