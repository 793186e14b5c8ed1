// Package udp sends and receives UDP datagrams in batches.
//
// Listen opens the socket that validators and wallets use. PolledSocket and
// Poller are for callers that read on their own schedule and must not be woken
// by each arrival, such as the link emulator. On Linux a batch is one system
// call, with segmentation offload in both directions.
package udp

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// MaxDatagramSize is the largest UDP payload over IPv4.
	MaxDatagramSize = 65507

	ipv4HeaderSize = 20 + 8
	ipv6HeaderSize = 40 + 8

	// SocketBufferSize holds the datagrams that arrive while the process is not scheduled.
	// Without CAP_NET_ADMIN, Linux caps it at net.core.rmem_max and wmem_max.
	SocketBufferSize = 4 << 20
)

// Datagram is one UDP payload with its remote address.
type Datagram struct {
	Address netip.AddrPort
	Data    []byte
	// Local is the address of this host at which the datagram arrived, or from which it must leave.
	// It is invalid if unknown, and then the system chooses.
	Local netip.Addr
	// ArrivedAt is when a received datagram reached this host, on the monotonic clock, or zero if that is unknown.
	ArrivedAt time.Time
}

// WireSize returns the size of the datagram with its IP and UDP headers.
func (d Datagram) WireSize() int {
	if d.Address.Addr().Unmap().Is6() {
		return len(d.Data) + ipv6HeaderSize
	}
	return len(d.Data) + ipv4HeaderSize
}

// urgentTypeLimit separates the first bytes of the datagrams between validators from those of the phone link.
const urgentTypeLimit = 0x80

// IsUrgent reports whether ListenPrioritized puts data in its second queue.
func IsUrgent(data []byte) bool { return len(data) > 0 && data[0] < urgentTypeLimit }

// Conn is a UDP socket. Its methods are safe for concurrent use.
type Conn interface {
	// Send does not block and does not retain batch or any Data. A datagram
	// that cannot be sent is dropped, as it would be by the network.
	Send(batch []Datagram)
	// Close releases the socket. It does not wait for a running receive
	// callback, so the callback may call it.
	Close() error
	LocalAddress() netip.AddrPort
}

// DropCounter is implemented by every Conn of this package and of the emulator.
type DropCounter interface {
	// GetDrops returns the number of dropped datagrams by reason.
	GetDrops() map[string]uint64
}

// BufferReporter is implemented by the Conn of Listen on Linux.
type BufferReporter interface {
	// GetBufferSize returns the smaller of the socket's two buffers, in the unit of SocketBufferSize.
	GetBufferSize() int
}

// QueueLimiter is implemented by the Conn of ListenPrioritized on Linux, and by the emulator's.
type QueueLimiter interface {
	// LimitQueue makes the kernel discard what is not urgent while about datagramCount such datagrams wait.
	LimitQueue(datagramCount int)
}

func resolveAddress(address string) (*net.UDPAddr, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, fmt.Errorf("resolve UDP address %q: %w", address, err)
	}
	return resolved, nil
}

func openNetSocket(address string, config net.ListenConfig) (*net.UDPConn, error) {
	resolved, err := resolveAddress(address)
	if err != nil {
		return nil, err
	}
	conn, err := config.ListenPacket(context.Background(), "udp", resolved.String())
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	socket, _ := conn.(*net.UDPConn)
	// Best effort: some systems refuse large buffers, and the defaults work.
	_ = socket.SetReadBuffer(SocketBufferSize)
	_ = socket.SetWriteBuffer(SocketBufferSize)
	return socket, nil
}

func getLocalAddress(socket *net.UDPConn) netip.AddrPort {
	local, _ := socket.LocalAddr().(*net.UDPAddr)
	return unmapAddress(local.AddrPort())
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
