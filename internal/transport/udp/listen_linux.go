package udp

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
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
		err = conn.raw.Control(func(descriptor uintptr) { conn.configure(int(descriptor)) })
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
