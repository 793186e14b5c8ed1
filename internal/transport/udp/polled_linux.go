package udp

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PolledSocket is a Conn whose datagrams wait in the kernel until Receive is
// called. An arrival wakes no thread.
type PolledSocket struct {
	sender
	localAddress netip.AddrPort

	mutex      sync.RWMutex // keeps Close from releasing a descriptor that is in use
	descriptor int          // -1 after Close
}

// OpenPolled opens a PolledSocket on address.
func OpenPolled(address string) (*PolledSocket, error) {
	return openPolled(address, net.ListenConfig{})
}

func openPolled(address string, config net.ListenConfig) (*PolledSocket, error) {
	socket, err := openNetSocket(address, config)
	if err != nil {
		return nil, err
	}
	// Closing the original removes the socket from the runtime's network poller.
	defer func() { _ = socket.Close() }()
	descriptor, err := duplicateDescriptor(socket)
	if err != nil {
		return nil, fmt.Errorf("duplicate UDP socket %s: %w", address, err)
	}
	polled := &PolledSocket{localAddress: getLocalAddress(socket), descriptor: descriptor}
	polled.configure(descriptor)
	return polled, nil
}

func duplicateDescriptor(socket *net.UDPConn) (descriptor int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	if controlErr := raw.Control(func(original uintptr) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	}); controlErr != nil {
		return 0, controlErr
	}
	return descriptor, err
}

// Receive returns waiting datagrams without blocking. They are valid until the
// next use of receiver. hasMore reports that another call may return more.
func (s *PolledSocket) Receive(receiver *Receiver) (arrivals []Datagram, hasMore bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return receiver.receiveBatch(s.descriptor)
}

// Send implements Conn.
func (s *PolledSocket) Send(batch []Datagram) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	s.sendBatch(s.descriptor, batch)
}

// Close implements Conn. It also removes the socket from its Poller.
func (s *PolledSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	descriptor := s.descriptor
	s.descriptor = -1
	return unix.Close(descriptor)
}

// LocalAddress implements Conn.
func (s *PolledSocket) LocalAddress() netip.AddrPort { return s.localAddress }

// Poller finds the sockets that have datagrams waiting. Add is safe for
// concurrent use; AppendReady belongs to one goroutine; Close must be last.
type Poller struct {
	descriptor int
	events     [1024]unix.EpollEvent
}

// NewPoller returns a Poller with no sockets.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	return &Poller{descriptor: descriptor}, nil
}

// Add watches socket, under the name token, until the socket is closed.
func (p *Poller) Add(socket *PolledSocket, token int32) error {
	socket.mutex.RLock()
	defer socket.mutex.RUnlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: token}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, socket.descriptor, &event); err != nil {
		return fmt.Errorf("add socket %s to epoll instance: %w", socket.localAddress, err)
	}
	return nil
}

// AppendReady appends the tokens of sockets with waiting datagrams, without
// blocking. hasMore reports that other sockets may be ready too.
func (p *Poller) AppendReady(tokens []int32) (ready []int32, hasMore bool) {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return tokens, errno == unix.EINTR
	}
	for _, event := range p.events[:eventCount] {
		tokens = append(tokens, event.Fd)
	}
	return tokens, int(eventCount) == len(p.events)
}

// Close releases the Poller but not its sockets.
func (p *Poller) Close() error { return unix.Close(p.descriptor) }
