package udp

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// blockingSocket is a socket that the runtime's network poller watches.
type blockingSocket struct {
	sender
	socket *net.UDPConn
	raw    syscall.RawConn
}

// Listen opens a socket on address and calls receive, on one goroutine, with
// the datagrams that arrive. Data is valid only during the call.
func Listen(address string, receive func(batch []Datagram)) (Conn, error) {
	socket, err := openNetSocket(address)
	if err != nil {
		return nil, err
	}
	conn := &blockingSocket{socket: socket}
	if conn.raw, err = socket.SyscallConn(); err == nil {
		err = conn.raw.Control(func(descriptor uintptr) {
			conn.configure(int(descriptor))
			forceBufferSizes(int(descriptor))
		})
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("configure UDP socket %s: %w", address, err)
	}
	go conn.receiveUntilClosed(receive)
	return conn, nil
}

func (s *blockingSocket) receiveUntilClosed(receive func([]Datagram)) {
	var receiver Receiver
	var batch []Datagram
	readBatch := func(descriptor uintptr) bool {
		var hasMore bool
		batch, hasMore = receiver.receiveBatch(int(descriptor))
		return len(batch) > 0 || hasMore
	}
	for s.raw.Read(readBatch) == nil {
		if len(batch) > 0 {
			receive(batch)
		}
	}
}

func (s *blockingSocket) Send(batch []Datagram) {
	if s.raw.Control(func(descriptor uintptr) { s.sendBatch(int(descriptor), batch) }) != nil {
		s.dropCount.Add(uint64(len(batch)))
	}
}

func (s *blockingSocket) Close() error { return s.socket.Close() }

func (s *blockingSocket) LocalAddress() netip.AddrPort { return getLocalAddress(s.socket) }

// forceBufferSizes exceeds the system's limits if the process may. GetBufferSize shows the result.
func forceBufferSizes(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, SocketBufferSize)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, SocketBufferSize)
}

// readMemoryInfo returns SO_MEMINFO, or zeros if the socket is closed or the kernel lacks the option.
func (s *blockingSocket) readMemoryInfo() (info [unix.SK_MEMINFO_VARS]uint32) {
	_ = s.raw.Control(func(descriptor uintptr) {
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info
}

// GetBufferSize implements BufferReporter. The kernel reports twice the requested size, for its own bookkeeping.
func (s *blockingSocket) GetBufferSize() int {
	info := s.readMemoryInfo()
	return int(min(info[unix.SK_MEMINFO_RCVBUF], info[unix.SK_MEMINFO_SNDBUF]) / 2)
}

// GetDrops adds the datagrams that the kernel discarded on arrival. A coalesced run counts once.
func (s *blockingSocket) GetDrops() map[string]uint64 {
	drops := s.sender.GetDrops()
	drops["socket_receive_overflow"] = uint64(s.readMemoryInfo()[unix.SK_MEMINFO_DROPS])
	return drops
}
