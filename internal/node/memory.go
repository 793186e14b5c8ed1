package node

import (
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// readAvailableMemory returns the bytes that the host can give without swapping, and at most GOMEMLIMIT.
func readAvailableMemory() int64 {
	limit := debug.SetMemoryLimit(-1)
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			return min(limit, int64(*memory.MemAvailableBytes))
		}
	}
	return limit
}

// estimateBlockMemory returns the heap that a validator uses for the largest block that it should expect: half of the
// accounts pay, up to what the block's size limits admit.
func estimateBlockMemory(accountCount uint32, uplinkBitsPerSecond int64, maxBlockBytes int) int64 {
	const baseBytes, bytesPerPayment, encodedPaymentSize, uplinkBitsPerPayment = 24 << 20, 1300, 36, 100
	paymentCount := min(int64(accountCount)/2, uplinkBitsPerSecond/uplinkBitsPerPayment, int64(maxBlockBytes)/encodedPaymentSize, 400_000)
	return baseBytes + paymentCount*bytesPerPayment
}
