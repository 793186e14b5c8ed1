package gridtimer

import (
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// gridOrigin is a multiple of Tick on CLOCK_MONOTONIC, so that all processes
// of a machine tick together and share timer interrupts. kernelOrigin is the
// kernel's time for it, never too small.
var gridOrigin, kernelOrigin = findGridOrigin()

func findGridOrigin() (time.Time, time.Duration) {
	now := time.Now()
	var kernelNow unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &kernelNow)
	phase := time.Duration(kernelNow.Nano()) % Tick
	return now.Add(-phase), time.Duration(kernelNow.Nano()) - phase
}

// kernelAlarm is a timerfd in the runtime's network poller. It costs one context
// switch per wake-up. A runtime timer costs three or four, because the poller
// sleeps in whole milliseconds and the monitor thread and a second worker wake too.
type kernelAlarm struct {
	file       *os.File
	raw        syscall.RawConn
	descriptor uintptr
	deadline   atomic.Int64 // since gridOrigin
	isDue      func(uintptr) bool
}

func newAlarm() alarm {
	if !usesMonotonicClock() {
		return newRuntimeAlarm()
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeAlarm()
	}
	a := &kernelAlarm{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: uintptr(descriptor)}
	a.raw, _ = a.file.SyscallConn() // fails only for a nil file
	a.deadline.Store(math.MaxInt64)
	// The descriptor is never read: each expiry is a new edge for the poller. If set
	// changes the deadline during this check, the expiry of the new one follows.
	a.isDue = func(uintptr) bool {
		deadline := a.deadline.Load()
		return int64(time.Since(gridOrigin)) >= deadline && a.deadline.CompareAndSwap(deadline, math.MaxInt64)
	}
	return a
}

// ToKernelTime returns the reading of CLOCK_MONOTONIC at deadline.
func ToKernelTime(deadline time.Time) unix.Timespec {
	return unix.NsecToTimespec(int64(kernelOrigin + deadline.Sub(gridOrigin)))
}

func (a *kernelAlarm) set(deadline time.Time) {
	offset := min(max(deadline.Sub(gridOrigin), 1), math.MaxInt64/2)
	a.deadline.Store(int64(offset))
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(kernelOrigin + offset))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.descriptor, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (a *kernelAlarm) wait() bool { return a.raw.Read(a.isDue) == nil }

func (a *kernelAlarm) close() { _ = a.file.Close() }
