package node

import (
	"math"
	"os"
	"runtime/debug"

	"github.com/prometheus/procfs"

	"github.com/bilvana/mixledger/internal/consensus/replica"
)

// readAvailableMemory returns the bytes that the host can give without swapping, and at most GOMEMLIMIT.
func readAvailableMemory() int64 {
	limit := int64(math.MaxInt64)
	if os.Getenv("GOMEMLIMIT") != "" { // Any other limit is that of heapreserve, which follows the live heap.
		limit = debug.SetMemoryLimit(-1)
	}
	if available := readMemoryInfo().MemAvailableBytes; available != nil {
		return min(limit, int64(*available))
	}
	return limit
}

func hasSwap() bool {
	size := readMemoryInfo().SwapTotalBytes
	return size != nil && *size > 0
}

// readMemoryInfo returns nil fields on a system without /proc/meminfo.
func readMemoryInfo() (info procfs.Meminfo) {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		info, _ = proc.Meminfo()
	}
	return info
}

// baseHeapBytes is the heap that a validator uses beside its state and its blocks.
const baseHeapBytes = 24 << 20

// estimateBlockMemory returns the heap that a validator uses for the largest block that it should expect: half of the
// accounts pay, up to what the block's size limits admit.
func estimateBlockMemory(accountCount uint32, uplinkBitsPerSecond int64, maxBlockBytes int) int64 {
	const bytesPerPayment, encodedPaymentSize, uplinkBitsPerPayment = 1300, 36, 100
	paymentCount := min(int64(accountCount)/2, uplinkBitsPerSecond/uplinkBitsPerPayment, int64(maxBlockBytes)/encodedPaymentSize, 400_000)
	return baseHeapBytes + paymentCount*bytesPerPayment
}

// reserveBlockMemory precedes the replay of stored blocks, whose buffers stay allocated and are part of the estimate.
func (n *Node) reserveBlockMemory(loaded replica.Commit) {
	if reserveHeap := n.environment.ReserveHeap; reserveHeap != nil {
		reserveHeap(estimateBlockMemory(loaded.State.GetSummary().AccountCount, n.getUplinkRate(), loaded.Directory.Roster.Parameters.MaxBlockBytes))
	}
}
