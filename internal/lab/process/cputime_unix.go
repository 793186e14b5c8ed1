//go:build unix

package process

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

// ReadOwnCPUTime returns the user and system time of this process, with a finer resolution than Usage has.
func ReadOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// openMachineStatistics keeps the file open, since opening it costs as much as reading it.
var openMachineStatistics = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/stat") })

// ReadMachineIdleTime returns the mean idle time of the machine's cores, or 0 without /proc.
func ReadMachineIdleTime() time.Duration {
	const idleIndex, diskWaitIndex, maxCoreLinesSize = 4, 5, 16 << 10
	file, err := openMachineStatistics()
	if err != nil {
		return 0
	}
	var buffer [maxCoreLinesSize]byte
	size, _ := file.ReadAt(buffer[:], 0)
	stat := string(buffer[:size])
	idleTime := time.Duration(parseField(stat, idleIndex)+parseField(stat, diskWaitIndex)) * clockTick
	return idleTime / time.Duration(max(strings.Count(stat, "\ncpu"), 1))
}
