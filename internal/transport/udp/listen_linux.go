package udp

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

// Waking for a datagram costs several times as much as reading it. So a socket that gets at least minPolledCount
// datagrams in a tick is read once per tick, which delays them by at most that. Beyond maxPolledCount, its buffer could
// overflow meanwhile, and the reads are large anyway. See journal/entry-core.md.
const minPolledCount, maxPolledCount = 4, 96

// blockingSocket is a PolledSocket with a goroutine that reads it.
type blockingSocket struct {
	*PolledSocket
	// queues holds the urgent queue of ListenPrioritized, if any, and then PolledSocket.
	queues []*PolledSocket
	// The runtime's poller would wake a thread for each arrival. So it watches only readiness, an epoll instance that
	// reports the socket once after each call of waitForArrival.
	readiness    *os.File
	rawReadiness syscall.RawConn
	timer        *gridtimer.Timer

	// Used only by the timer's goroutine.
	receive  func([]Datagram)
	receiver Receiver
}

// Listen opens a socket on address and calls receive, on one goroutine, with
// the datagrams that arrive. Data is valid only during the call.
func Listen(address string, receive func(batch []Datagram)) (Conn, error) {
	polled, err := OpenPolled(address)
	if err != nil {
		return nil, err
	}
	return startReading(polled, nil, receive)
}

// startReading owns polled and urgent, which may be nil.
func startReading(polled, urgent *PolledSocket, receive func(batch []Datagram)) (_ Conn, err error) {
	conn := &blockingSocket{PolledSocket: polled, queues: []*PolledSocket{polled}, timer: gridtimer.New(), receive: receive}
	if urgent != nil {
		conn.queues = []*PolledSocket{urgent, polled}
	}
	for _, queue := range conn.queues {
		forceBufferSizes(queue.descriptor)
	}
	if conn.readiness, err = openReadiness(conn.queues); err != nil {
		return nil, errors.Join(fmt.Errorf("watch UDP socket %s: %w", polled.localAddress, err), conn.closeQueues())
	}
	conn.rawReadiness, _ = conn.readiness.SyscallConn() // fails only for a nil file
	conn.timer.Start(conn.readUntilBusy)
	now := time.Now()
	conn.timer.Schedule(now, now)
	return conn, nil
}

func openReadiness(queues []*PolledSocket) (*os.File, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLONESHOT}
	err = unix.SetNonblock(descriptor, true)
	for _, queue := range queues {
		err = errors.Join(err, unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, queue.descriptor, &event))
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "epoll"), nil
}

// readUntilBusy reads datagrams as they arrive. It returns the next tick once that is cheaper, or the zero time after Close.
func (s *blockingSocket) readUntilBusy(now time.Time) time.Time {
	for tickEnd, count := gridtimer.RoundUp(now), 0; ; {
		for hasMore := true; hasMore; {
			// The queues take turns of one batch, so neither can starve the other.
			hasMore = false
			for _, queue := range s.queues {
				batch, isFull := queue.Receive(&s.receiver)
				if len(batch) > 0 {
					s.receive(batch)
				}
				count, hasMore = count+len(batch), hasMore || isFull
			}
		}
		if count >= minPolledCount && count <= maxPolledCount {
			return now
		}
		if !s.waitForArrival() {
			return time.Time{}
		}
		if now = time.Now(); now.After(tickEnd) {
			tickEnd, count = gridtimer.RoundUp(now), 0
		}
	}
}

// waitForArrival returns true once a datagram waits, or false after Close.
func (s *blockingSocket) waitForArrival() bool {
	var event unix.EpollEvent
	isArmed := false
	return s.rawReadiness.Read(func(descriptor uintptr) bool {
		if !isArmed {
			event.Events, isArmed = unix.EPOLLIN|unix.EPOLLONESHOT, true
			for _, queue := range s.queues {
				queue.useDescriptor(func(socket int) {
					_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, descriptor, unix.EPOLL_CTL_MOD, uintptr(socket), uintptr(unsafe.Pointer(&event)), 0, 0)
				})
			}
		}
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		return errno == unix.EINTR || errno == 0 && count > 0
	}) == nil
}

// useDescriptor calls use with the socket's descriptor, or with -1 after Close.
func (s *PolledSocket) useDescriptor(use func(descriptor int)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	use(s.descriptor)
}

func (s *blockingSocket) Close() error {
	s.timer.Stop()
	_ = s.readiness.Close() // It fails only if it is closed, as the socket then reports.
	return s.closeQueues()
}

func (s *blockingSocket) closeQueues() (err error) {
	for _, queue := range s.queues {
		err = errors.Join(err, queue.Close())
	}
	return err
}

// forceBufferSizes exceeds the system's limits if the process may. GetBufferSize shows the result.
func forceBufferSizes(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, SocketBufferSize)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, SocketBufferSize)
}

// readMemoryInfo returns SO_MEMINFO, or zeros if the socket is closed or the kernel lacks the option.
func (s *PolledSocket) readMemoryInfo() (info [unix.SK_MEMINFO_VARS]uint32) {
	s.useDescriptor(func(descriptor int) {
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info
}

// GetBufferSize implements BufferReporter. The kernel reports twice the requested size, for its own bookkeeping.
func (s *blockingSocket) GetBufferSize() int {
	info := s.queues[0].readMemoryInfo()
	return int(min(info[unix.SK_MEMINFO_RCVBUF], info[unix.SK_MEMINFO_SNDBUF]) / 2)
}

// GetDrops adds the datagrams that the kernel discarded on arrival. A coalesced run counts once.
func (s *blockingSocket) GetDrops() map[string]uint64 {
	drops := s.sender.GetDrops()
	for _, queue := range s.queues {
		drops["socket_receive_overflow"] += uint64(queue.readMemoryInfo()[unix.SK_MEMINFO_DROPS])
	}
	return drops
}
