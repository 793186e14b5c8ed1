package timedio

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// controlBufferSize holds the control message of one timestamp.
const controlBufferSize = 64

// ReceiveFunc gets a datagram and the time at which it reached this host. data is valid only during the call.
type ReceiveFunc func(arrivalTime time.Time, from netip.AddrPort, data []byte)

// UDPSocket is safe for concurrent use.
type UDPSocket struct {
	writer writer

	// delivered is signalled after each read. Its mutex guards the other fields.
	delivered *sync.Cond
	// isDelivering is set from before a datagram is read until its receiver has returned.
	isDelivering    bool
	lastArrivalTime time.Time
}

// ListenUDP opens a socket on an ephemeral port, and calls receive on one goroutine.
func ListenUDP(delay time.Duration, receive ReceiveFunc) (*UDPSocket, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: %w", err)
	}
	enableTimestamps(conn)
	socket := &UDPSocket{writer: writer{conn: conn, delay: delay}, delivered: sync.NewCond(new(sync.Mutex))}
	go socket.deliverDatagrams(conn, receive)
	return socket, nil
}

func (s *UDPSocket) deliverDatagrams(conn *net.UDPConn, receive ReceiveFunc) {
	buffer, control := make([]byte, udp.MaxDatagramSize), make([]byte, controlBufferSize)
	var arrivalTime time.Time
	for isOpen := true; isOpen; s.setDelivery(false, arrivalTime) {
		s.setDelivery(waitForDatagram(conn), arrivalTime)
		size, controlSize, _, from, err := conn.ReadMsgUDPAddrPort(buffer, control)
		if isOpen = !errors.Is(err, net.ErrClosed); err != nil {
			continue
		}
		if arrivalTime = parseArrivalTime(control[:controlSize]); size > 0 {
			receive(arrivalTime, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), buffer[:size:size])
		}
	}
}

func (s *UDPSocket) setDelivery(isDelivering bool, lastArrivalTime time.Time) {
	s.delivered.L.Lock()
	defer s.delivered.L.Unlock()
	s.isDelivering, s.lastArrivalTime = isDelivering, lastArrivalTime
	s.delivered.Broadcast()
}

// WaitForArrivals returns once every datagram that arrived before the call has been passed to the ReceiveFunc, which
// must not call it. Without timestamps it returns at once.
func (s *UDPSocket) WaitForArrivals() {
	callTime := time.Now()
	s.delivered.L.Lock()
	defer s.delivered.L.Unlock()
	for s.lastArrivalTime.Before(callTime) && (s.isDelivering || hasDatagram(s.writer.conn.(*net.UDPConn))) {
		s.delivered.Wait()
	}
}

// SendAfter sends a copy of data one delay after eventTime. It does not block, and a failure is a lost datagram.
func (s *UDPSocket) SendAfter(eventTime time.Time, to netip.AddrPort, data []byte) {
	queue.addWrite(&s.writer, eventTime, to, data)
}

// Close discards the queued datagrams. It waits for those that have a reserved processor.
func (s *UDPSocket) Close() error { return s.writer.conn.Close() }

// Stream is a TCP connection whose Write does not block. A write that the kernel does not take whole closes it.
type Stream struct {
	net.Conn
	tcp    *net.TCPConn
	writer writer

	mutex                  sync.Mutex
	arrivalTime, eventTime time.Time
}

// NewStream takes over conn.
func NewStream(conn *net.TCPConn, delay time.Duration) *Stream {
	enableTimestamps(conn)
	closeConn := func() { _ = conn.Close() } // The next Read reports it.
	return &Stream{
		Conn: conn, tcp: conn, writer: writer{conn: conn, delay: delay, handleFailure: closeConn}, arrivalTime: time.Now(),
	}
}

// Read implements net.Conn.
func (s *Stream) Read(buffer []byte) (int, error) {
	size, arrivalTime, err := readStream(s.tcp, buffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.arrivalTime = arrivalTime
	return size, err
}

// GetArrivalTime returns when the last byte that Read has returned reached this host.
func (s *Stream) GetArrivalTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.arrivalTime
}

// SetEventTime applies to the next Write.
func (s *Stream) SetEventTime(eventTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.eventTime = eventTime
}

// Write sends a copy of data one delay after the argument of SetEventTime. Without one, or if that time has passed,
// the event is the last arrival, as it is for the messages of a TLS handshake.
func (s *Stream) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.eventTime) > s.writer.delay {
		s.eventTime = s.arrivalTime
	}
	queue.addWrite(&s.writer, s.eventTime, netip.AddrPort{}, data)
	s.eventTime = time.Time{}
	return len(data), nil
}
