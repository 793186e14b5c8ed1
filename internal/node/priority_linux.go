package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// yieldToMix gives the calling goroutine a thread of lower priority, if the process has one CPU. The kernel then
// interrupts a block check as soon as a packet is due (journal/coupling.md). With more CPUs a check leaves one
// free, and the thread would only yield to unrelated processes. The thread ends with the goroutine.
func yieldToMix() {
	const niceIncrement, priorityBase = 5, 20
	if runtime.NumCPU() > 1 {
		return
	}
	runtime.LockOSThread()
	// The system call returns priorityBase minus the nice value. A failure costs only timing.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), priorityBase-priority+niceIncrement)
	}
}
