//go:build !linux

package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// This file implements the package on the standard library alone, with one
// system call per datagram and one goroutine per socket.

const maxWaitingDatagrams = 4096

type blockingSocket struct {
	socket    *net.UDPConn
	dropCount atomic.Uint64
}

// Listen opens a socket on address and calls receive, on one goroutine, with
// the datagrams that arrive. Data is valid only during the call.
func Listen(address string, receive func(batch []Datagram)) (Conn, error) {
	socket, err := openNetSocket(address, net.ListenConfig{})
	if err != nil {
		return nil, err
	}
	conn := &blockingSocket{socket: socket}
	go conn.receiveUntilClosed(receive)
	return conn, nil
}

// ListenPrioritized is Listen, since only Linux has a second receive queue.
func ListenPrioritized(address string, receive func(batch []Datagram)) (Conn, error) {
	return Listen(address, receive)
}

func (s *blockingSocket) receiveUntilClosed(receive func([]Datagram)) {
	buffer := make([]byte, 1<<16)
	for {
		size, address, err := s.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && size > 0 {
			receive([]Datagram{{Address: unmapAddress(address), Data: buffer[:size:size]}})
		}
	}
}

func (s *blockingSocket) Send(batch []Datagram) {
	for _, datagram := range batch {
		if _, err := s.socket.WriteToUDPAddrPort(datagram.Data, datagram.Address); err != nil {
			s.dropCount.Add(1)
		}
	}
}

func (s *blockingSocket) GetDrops() map[string]uint64 {
	return map[string]uint64{"socket_send_failed": s.dropCount.Load()}
}

func (s *blockingSocket) Close() error { return s.socket.Close() }

func (s *blockingSocket) LocalAddress() netip.AddrPort { return getLocalAddress(s.socket) }

// Receiver holds the buffers for reading sockets. The zero value is ready to use.
type Receiver struct{}

// PolledSocket is a Conn whose datagrams wait until Receive is called.
type PolledSocket struct {
	blockingSocket

	mutex      sync.Mutex
	waiting    []Datagram
	reportData func()
}

// OpenPolled opens a PolledSocket on address.
func OpenPolled(address string) (*PolledSocket, error) {
	socket, err := openNetSocket(address, net.ListenConfig{})
	if err != nil {
		return nil, err
	}
	polled := &PolledSocket{blockingSocket: blockingSocket{socket: socket}, reportData: func() {}}
	go polled.receiveUntilClosed(polled.storeDatagrams)
	return polled, nil
}

func (s *PolledSocket) storeDatagrams(batch []Datagram) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, datagram := range batch {
		if len(s.waiting) < maxWaitingDatagrams {
			s.waiting = append(s.waiting, Datagram{
				Address: datagram.Address, Data: bytes.Clone(datagram.Data), ArrivedAt: time.Now(),
			})
		}
	}
	s.reportData()
}

// Receive returns the waiting datagrams without blocking.
func (s *PolledSocket) Receive(*Receiver) (arrivals []Datagram, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	arrivals, s.waiting = s.waiting, nil
	return arrivals, false
}

// Poller finds the sockets that have datagrams waiting.
type Poller struct {
	mutex sync.Mutex
	ready map[int32]struct{}
}

// NewPoller returns a Poller with no sockets.
func NewPoller() (*Poller, error) { return &Poller{ready: map[int32]struct{}{}}, nil }

// Add watches socket, under the name token, until the socket is closed.
func (p *Poller) Add(socket *PolledSocket, token int32) error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.reportData = func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.ready[token] = struct{}{}
	}
	if len(socket.waiting) > 0 {
		socket.reportData()
	}
	return nil
}

// AppendReady appends the tokens of sockets with waiting datagrams, without blocking.
func (p *Poller) AppendReady(tokens []int32) (ready []int32, hasMore bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for token := range p.ready {
		tokens = append(tokens, token)
	}
	clear(p.ready)
	return tokens, false
}

// Close releases the Poller but not its sockets.
func (p *Poller) Close() error { return nil }
