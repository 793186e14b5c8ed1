package node

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/bilvana/mixledger/internal/consensus/replica"
)

// readAvailableMemory returns the bytes that the host and the cgroup can give without swapping, and at most GOMEMLIMIT.
func readAvailableMemory() int64 {
	limit := readCgroupMemory(os.DirFS("/"))
	if os.Getenv("GOMEMLIMIT") != "" { // Any other limit is that of heapreserve, which follows the live heap.
		limit = min(limit, debug.SetMemoryLimit(-1))
	}
	if available := readMemoryInfo().MemAvailableBytes; available != nil {
		return min(limit, int64(*available))
	}
	return limit
}

// readCgroupMemory returns the least that this process's cgroup and its ancestors may still allocate, apart from
// file pages, which the kernel can reclaim. It returns math.MaxInt64 without a limit of cgroup v2.
func readCgroupMemory(root fs.FS) int64 {
	// findValue returns the rest of the first line that starts with prefix.
	findValue := func(name, prefix string) string {
		data, _ := fs.ReadFile(root, name) // A missing file sets no limit.
		_, rest, _ := strings.Cut("\n"+string(data), "\n"+prefix)
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	available := int64(math.MaxInt64)
	for group := path.Clean("/" + findValue("proc/self/cgroup", "0::")); ; group = path.Dir(group) {
		directory := path.Join("sys/fs/cgroup", group)
		if limit, err := strconv.ParseInt(findValue(directory+"/memory.max", ""), 10, 64); err == nil {
			used, _ := strconv.ParseInt(findValue(directory+"/memory.stat", "anon "), 10, 64)
			available = min(available, max(limit-used, 0))
		}
		if group == "/" {
			return available
		}
	}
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
