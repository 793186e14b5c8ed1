package netem

import (
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Observer sees each datagram as a capture at the host would: uplink datagrams
// when they are sent, lost ones included, and downlink datagrams when they are
// delivered. wireBytes includes the IP and UDP headers. Uplink calls run inside
// Send and may be concurrent with downlink calls.
type Observer func(at time.Time, direction Direction, wireBytes int)

// emulatedSocket is a socket behind a link.
type emulatedSocket struct {
	*udp.PolledSocket
	network  *PhoneNetwork
	token    int32
	closed   atomic.Bool
	observer Observer
	receive  func([]Datagram)

	// Guarded by the mutex of the direction's delayLine.
	links         [2]Link
	outcomeCounts [2][outcomeCount]uint64
}

// Listen opens a socket on address behind profile, or a plain socket if profile
// is nil. It calls receive on one goroutine, possibly before it returns. Data is
// valid only during the call. The goroutine is that of gridtimer.NewShared, so a
// slow receive delays the process's departures. The receive queues are those of udp.ListenPrioritized.
func Listen(address string, profile *Profile, seed uint64, receive func(batch []Datagram)) (Conn, error) {
	if profile == nil {
		return udp.ListenPrioritized(address, receive)
	}
	network, err := newNetwork(gridtimer.NewShared)
	if err != nil {
		return nil, err
	}
	queues := &priorityQueues{receive: receive}
	queues.backlogLimit.Store(maxBacklogCount)
	network.queues.Store(queues)
	socket, err := network.openSocket(profile, address, seed, nil, queues.deliver)
	if err != nil {
		_ = network.Close()
		return nil, err
	}
	return soleSocket{socket}, nil
}

// soleSocket is the only socket of its network, and closes the network with it.
type soleSocket struct{ *emulatedSocket }

func (s soleSocket) Close() error { return s.network.Close() }

func (s *emulatedSocket) Send(batch []Datagram) {
	if s.closed.Load() {
		return
	}
	now := time.Now()
	s.observe(now, Up, batch)
	line := &s.network.up
	var earliest time.Time
	line.mutex.Lock()
	for _, datagram := range batch {
		earliest = gridtimer.Earliest(earliest, s.transmit(line, Up, now, datagram))
	}
	line.mutex.Unlock()
	line.timer.Schedule(now, earliest)
}

func (s *emulatedSocket) readArrivals() {
	line := &s.network.down
	for readCount, hasMore := 0, true; hasMore && readCount < maxReadsPerPoll; readCount++ {
		var arrivals []Datagram
		arrivals, hasMore = s.Receive(&s.network.receiver)
		line.mutex.Lock()
		for _, arrival := range arrivals {
			s.transmit(line, Down, arrival.ArrivedAt, arrival)
		}
		line.mutex.Unlock()
	}
}

// transmit offers datagram to one direction of the link and returns its delivery
// time, or the zero time if it is dropped. The caller holds line.mutex.
func (s *emulatedSocket) transmit(line *delayLine, direction Direction, at time.Time, datagram Datagram) time.Time {
	delivery, outcome := s.links[direction].Transmit(at.Sub(s.network.origin), datagram.WireSize())
	s.outcomeCounts[direction][outcome]++
	if outcome != Delivered {
		return time.Time{}
	}
	datagram.ArrivedAt = s.network.origin.Add(delivery)
	line.pushCopy(delivery, s, datagram)
	return datagram.ArrivedAt
}

func (s *emulatedSocket) observe(now time.Time, direction Direction, batch []Datagram) {
	if s.observer == nil {
		return
	}
	for _, datagram := range batch {
		s.observer(now, direction, datagram.WireSize())
	}
}

// GetDrops implements udp.DropCounter.
func (s *emulatedSocket) GetDrops() map[string]uint64 {
	drops := s.PolledSocket.GetDrops()
	for direction, line := range map[Direction]*delayLine{Up: &s.network.up, Down: &s.network.down} {
		line.mutex.Lock()
		counts := s.outcomeCounts[direction]
		line.mutex.Unlock()
		prefix := "link_" + direction.String()
		drops[prefix+"_lost"] = counts[Lost]
		drops[prefix+"_queue_full"] = counts[QueueFull]
		drops[prefix+"_too_large"] = counts[TooLarge]
	}
	return drops
}

// Close drops the datagrams that are still on the link.
func (s *emulatedSocket) Close() error {
	s.closed.Store(true)
	s.network.removeSocket(s)
	return s.PolledSocket.Close()
}
