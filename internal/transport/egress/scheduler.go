// Package egress is a node's single point of departure. It paces all datagrams
// below the uplink rate, so that they queue here, by priority, and not in the
// access link, where a block would delay the mix packets behind it.
//
// Datagrams come from two queues: the Source, which builds each one only when
// it can leave, and SendDatagram.
package egress

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	maxDirectQueueBytes = 16 << 20 // per class
	maxDirectQueueDelay = 4 * time.Second

	// A batch is sent when it reaches either limit.
	maxBatchDatagrams = 64
	maxBatchBytes     = 96 << 10
)

// Config holds the options of a Scheduler.
type Config struct {
	// UplinkBitsPerSecond is the rate of the access link. With 0 nothing is paced.
	UplinkBitsPerSecond int64
	// Disabled sends every datagram at the next tick, so that priorities have no
	// effect. It gains the 5% of the uplink that pacing leaves unused. It is off
	// because a proposer's block then delays its mix packets and overflows the
	// link's queue. Turn it on only to measure that. See journal/egress-scheduler.md.
	Disabled bool
}

// Outgoing is a datagram from a Source.
type Outgoing struct {
	udp.Datagram
	// Departures holds when each of the datagram's delayed mix packets was due. It is valid until the next BuildDatagram.
	Departures []time.Time
}

// Source is a queue that the scheduler pulls from. It calls the methods on one
// goroutine and holds no lock during the calls.
type Source interface {
	// Advance runs the source's timers at the start of each tick.
	Advance(now time.Time)
	// BuildDatagram builds the next datagram of class at the start of buffer, whose
	// capacity is at least udp.MaxDatagramSize. It reports false if there is none.
	BuildDatagram(now time.Time, class Class, buffer []byte) (Outgoing, bool)
	// GetDeadline returns when the source next has work, which is in the past if
	// it has a datagram ready, or the zero time.
	GetDeadline() time.Time
}

// Statistics holds counters since the start. Bytes include IP and UDP headers.
type Statistics struct {
	Bytes       [ClassCount]uint64
	Datagrams   [ClassCount]uint64
	DirectBytes uint64 // the part of Bytes that came through SendDatagram
	Drops       map[string]uint64
	MixLateness Histogram // from Outgoing.Departures until transmission, by the pacer's model of the link
}

type directDatagram struct {
	udp.Datagram
	expiry time.Time
}

type directQueue struct {
	datagrams []directDatagram
	byteCount int
}

// Scheduler paces a node's datagrams by strict priority. Its methods are safe
// for concurrent use.
type Scheduler struct {
	timer *gridtimer.Timer

	// Connections of PaceListener take turns at grants. grantBytes is 0 if nothing is paced.
	grants             chan struct{}
	grantBytes         int
	waitingStreamCount atomic.Int32

	mutex        sync.Mutex
	source       Source
	queues       [ClassCount]directQueue
	statistics   Statistics
	refusedCount uint64
	expiredCount uint64

	// Used only by the timer's goroutine.
	conn   udp.Conn
	pacer  pacer
	batch  []udp.Datagram
	buffer []byte
}

// New returns a Scheduler, which queues datagrams until Start is called.
func New(config Config) *Scheduler {
	s := &Scheduler{timer: gridtimer.NewShared(), buffer: make([]byte, 0, maxBatchBytes+udp.MaxDatagramSize)}
	if !config.Disabled && config.UplinkBitsPerSecond > 0 {
		s.pacer.bytesPerSecond = float64(config.UplinkBitsPerSecond) / 8 * pacingFraction
		s.grants, s.grantBytes = make(chan struct{}), max(int(s.pacer.bytesPerSecond*grantDuration.Seconds()), minGrantBytes)
	}
	return s
}

// SetSource attaches the scheduler's only Source.
func (s *Scheduler) SetSource(source Source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.source = source
}

// Start begins sending on conn. It must be called at most once.
func (s *Scheduler) Start(conn udp.Conn) {
	s.conn = conn
	s.timer.Start(s.advance)
}

// Close stops sending and abandons queued datagrams. It does not close the socket.
func (s *Scheduler) Close() { s.timer.Stop() }

// Schedule tells the scheduler that its Source has work at deadline.
func (s *Scheduler) Schedule(now, deadline time.Time) { s.timer.Schedule(now, deadline) }

// SendDatagram queues datagram and owns its Data. Within a class it leaves after
// the Source's datagrams, in the order of the calls.
func (s *Scheduler) SendDatagram(class Class, datagram udp.Datagram) {
	now := time.Now()
	s.mutex.Lock()
	if class >= ClassCount || s.queues[class].byteCount+datagram.WireSize() > maxDirectQueueBytes {
		s.refusedCount++
	} else {
		queue := &s.queues[class]
		queue.datagrams = append(queue.datagrams, directDatagram{datagram, now.Add(maxDirectQueueDelay)})
		queue.byteCount += datagram.WireSize()
	}
	s.mutex.Unlock()
	s.timer.Schedule(now, now)
}

// GetQueuedBytes returns the size of the datagrams of class that SendDatagram has queued.
func (s *Scheduler) GetQueuedBytes(class Class) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queues[class].byteCount
}

// GetQueueDelay returns how long the oldest datagram of class that SendDatagram has queued has waited, or 0.
func (s *Scheduler) GetQueueDelay(class Class) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queued := s.queues[class].datagrams; len(queued) > 0 {
		return maxDirectQueueDelay - time.Until(queued[0].expiry)
	}
	return 0
}

// GetStatistics returns a copy of the counters.
func (s *Scheduler) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := s.statistics
	statistics.Drops = map[string]uint64{"egress_queue_full": s.refusedCount, "egress_expired": s.expiredCount}
	return statistics
}

// advance sends what the pacer allows and returns the time of the next tick.
func (s *Scheduler) advance(now time.Time) (next time.Time) {
	s.mutex.Lock()
	source := s.source
	s.mutex.Unlock()
	if source != nil {
		source.Advance(now)
	}
	s.pacer.startTick(now)
	for class := ClassMix; class < ClassCount && !s.pacer.isFull(); {
		if !s.sendNext(now, source, class) {
			class++
		}
	}
	s.flushBatch()
	hasWaitingStream := s.grantStreams()
	if s.pacer.isFull() {
		return s.pacer.scheduleTick()
	}
	if hasWaitingStream {
		return now
	}
	if source != nil {
		return source.GetDeadline()
	}
	return time.Time{}
}

// sendNext adds the next datagram of class to the batch and reports whether there was one.
func (s *Scheduler) sendNext(now time.Time, source Source, class Class) bool {
	var outgoing Outgoing
	found := false
	if source != nil {
		outgoing, found = source.BuildDatagram(now, class, s.buffer[len(s.buffer):])
		s.buffer = s.buffer[:len(s.buffer)+len(outgoing.Data)]
	}
	s.mutex.Lock()
	if !found {
		outgoing.Datagram, found = s.popDirect(now, class)
	}
	if found {
		s.statistics.Bytes[class] += uint64(outgoing.WireSize())
		s.statistics.Datagrams[class]++
		for _, departure := range outgoing.Departures {
			s.statistics.MixLateness.Add(now.Sub(departure) + s.pacer.getBacklog())
		}
	}
	s.mutex.Unlock()
	if !found {
		return false
	}
	s.pacer.addDatagram(outgoing.WireSize())
	s.batch = append(s.batch, outgoing.Datagram)
	if len(s.batch) >= maxBatchDatagrams || len(s.buffer) >= maxBatchBytes {
		s.flushBatch()
	}
	return true
}

// popDirect removes the oldest unexpired datagram of class. The caller holds the mutex.
func (s *Scheduler) popDirect(now time.Time, class Class) (udp.Datagram, bool) {
	queue := &s.queues[class]
	for len(queue.datagrams) > 0 {
		oldest := queue.datagrams[0]
		queue.datagrams[0] = directDatagram{}
		queue.datagrams = queue.datagrams[1:]
		queue.byteCount -= oldest.WireSize()
		if now.Before(oldest.expiry) {
			s.statistics.DirectBytes += uint64(oldest.WireSize())
			return oldest.Datagram, true
		}
		s.expiredCount++
	}
	return udp.Datagram{}, false
}

func (s *Scheduler) flushBatch() {
	if len(s.batch) > 0 {
		s.conn.Send(s.batch)
	}
	clear(s.batch)
	s.batch, s.buffer = s.batch[:0], s.buffer[:0]
}
