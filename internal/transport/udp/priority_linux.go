package udp

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// ListenPrioritized is Listen with a second receive queue, for the datagrams for which IsUrgent holds. They wait
// for at most one batch of the others, which cannot displace them. A kernel that cannot steer datagrams leaves one queue.
func ListenPrioritized(address string, receive func(batch []Datagram)) (Conn, error) {
	polled, err := OpenPolled(address)
	if err != nil {
		return nil, err
	}
	urgent, _ := openUrgentSocket(polled) // It is nil after an error.
	return startReading(polled, urgent, receive)
}

// openUrgentSocket binds a second socket to the address of first. That was bound without SO_REUSEPORT, so the port
// was free, and a second validator cannot open it either.
func openUrgentSocket(first *PolledSocket) (*PolledSocket, error) {
	if err := unix.SetsockoptInt(first.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, err
	}
	urgent, err := openPolled(first.localAddress.String(), net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
		return errors.Join(controlErr, err)
	}})
	if err != nil {
		return nil, err
	}
	// The result is the index of a socket, in the order of binding. Offset 0 is the first byte of the payload.
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: urgentTypeLimit, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	filter := &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	if err := unix.SetsockoptSockFprog(urgent.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, filter); err != nil {
		return nil, errors.Join(err, urgent.Close())
	}
	return urgent, nil
}

// LimitQueue implements QueueLimiter. It does nothing if there is one queue.
func (s *blockingSocket) LimitQueue(datagramCount int) {
	// The kernel doubles a buffer's size, and charges a phone's datagram about twice this.
	const bytesPerDatagram = 640
	if len(s.queues) == 1 {
		return
	}
	size := min(datagramCount, SocketBufferSize/bytesPerDatagram+1) * bytesPerDatagram
	s.useDescriptor(func(descriptor int) {
		if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) != nil {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, size) // The system's limit applies.
		}
	})
}
