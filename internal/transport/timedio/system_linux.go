package timedio

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// useDescriptor keeps conn's descriptor valid while use runs. It fails if conn is closed.
func useDescriptor(conn syscall.Conn, use func(descriptor uintptr)) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(use)
}

// enableTimestamps is best effort. Without timestamps, an arrival has the time of its read.
func enableTimestamps(conn syscall.Conn) {
	_ = useDescriptor(conn, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
}

func parseArrivalTime(control []byte) time.Time {
	now := time.Now()
	messages, _ := unix.ParseSocketControlMessage(control)
	for _, message := range messages {
		if arrivalTime, isTimestamp := udp.ParseTimestamp(now, message.Header, message.Data); isTimestamp {
			return arrivalTime
		}
	}
	return now
}

func peekDatagram(descriptor uintptr) (isReadable bool) {
	_, _, err := unix.Recvfrom(int(descriptor), nil, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return err == nil
}

// hasDatagram reports whether conn has an unread datagram.
func hasDatagram(conn *net.UDPConn) (isReadable bool) {
	_ = useDescriptor(conn, func(descriptor uintptr) { isReadable = peekDatagram(descriptor) })
	return isReadable
}

// waitForDatagram returns true once conn has an unread datagram, or false if it is closed.
func waitForDatagram(conn *net.UDPConn) bool {
	raw, err := conn.SyscallConn()
	return err == nil && raw.Read(peekDatagram) == nil
}

func readStream(conn *net.TCPConn, buffer []byte) (size int, arrivalTime time.Time, err error) {
	raw, err := conn.SyscallConn()
	if err != nil || len(buffer) == 0 {
		return 0, time.Now(), err
	}
	var controlSize int
	var readErr error
	control := make([]byte, controlBufferSize)
	err = raw.Read(func(descriptor uintptr) bool {
		size, controlSize, _, _, readErr = unix.Recvmsg(int(descriptor), buffer, control, 0)
		return !errors.Is(readErr, unix.EAGAIN)
	})
	if err != nil || readErr != nil || size == 0 {
		return 0, time.Now(), cmp.Or(err, readErr, io.EOF)
	}
	return size, parseArrivalTime(control[:controlSize]), nil
}

// sendCall holds the arguments and the result of one sleep and one sendmsg.
type sendCall struct {
	descriptor uintptr
	departure  unix.Timespec
	header     unix.Msghdr
	vector     unix.Iovec
	address    unix.RawSockaddrInet6
	sentSize   uintptr
}

// performWrites makes each write at its departure.
func performWrites(batch []queuedWrite) {
	calls := make([]sendCall, len(batch))
	for index, write := range batch {
		call := &calls[index]
		call.departure = gridtimer.ToKernelTime(write.departure)
		call.vector.Base, call.header.Iov = unsafe.SliceData(write.data), &call.vector
		call.vector.SetLen(len(write.data))
		call.header.SetIovlen(1)
		if local, isUDP := write.conn.LocalAddr().(*net.UDPAddr); isUDP {
			call.header.Name = (*byte)(unsafe.Pointer(&call.address))
			call.header.Namelen = udp.EncodeAddress(&call.address, write.to, local.IP.To4() == nil)
		}
	}
	sendWithDescriptors(batch, calls, 0)
	for index, write := range batch {
		if calls[index].sentSize != uintptr(len(write.data)) {
			write.reportFailure()
		}
	}
}

// sendWithDescriptors acquires the descriptors of the calls from index on, and then makes all calls.
func sendWithDescriptors(batch []queuedWrite, calls []sendCall, index int) {
	if index == len(calls) {
		sleepAndSend(calls)
		return
	}
	sendRest := func(descriptor uintptr) {
		calls[index].descriptor = descriptor
		sendWithDescriptors(batch, calls, index+1)
	}
	if useDescriptor(batch[index].conn.(syscall.Conn), sendRest) != nil {
		sendRest(^uintptr(0)) // sendmsg fails with EBADF.
	}
}

// sleepAndSend keeps its processor until the last call is made. The scheduler does not see raw system calls, and
// cannot preempt a nosplit function that calls only others. So neither a goroutine nor a pause of the garbage collector
// can come between a sleep and its write.
//
//go:nosplit
//go:norace
//go:noinline
func sleepAndSend(calls []sendCall) {
	for index := range calls {
		call := &calls[index]
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = syscall.RawSyscall6(unix.SYS_CLOCK_NANOSLEEP,
				unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&call.departure)), 0, 0, 0)
		}
		call.sentSize, _, _ = syscall.RawSyscall6(unix.SYS_SENDMSG,
			call.descriptor, uintptr(unsafe.Pointer(&call.header)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0, 0)
	}
}
