// Package egress is a node's single point of departure. It paces all datagrams
// below the uplink rate, so that they queue here, by priority, and not in the
// access link, where a block would delay the mix packets behind it.
//
// Datagrams come from two queues: the Source, which builds each one only when
// it can leave, and SendDatagram.
package egress

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/costmeter"
	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/fairqueue"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	maxDirectQueueBytes = 16 << 20 // per class
	maxDirectQueueDelay = 4 * time.Second
	// maxIdleQueueCapacity bounds the storage, in datagrams, that an empty queue keeps.
	maxIdleQueueCapacity = 1024

	// A batch is sent when it reaches either limit.
	maxBatchDatagrams = 64
	maxBatchBytes     = 96 << 10
	// A tick ends once the socket needs maxTickDuration for its datagrams, so that a backlog on a slow CPU does not hold
	// up the source's timers, or its next datagram of a higher class.
	maxTickDuration = 5 * gridtimer.Tick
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
	// The queue is datagrams[head:]. Its storage is reused.
	datagrams       []directDatagram
	head, byteCount int
}

func (q *directQueue) push(datagram directDatagram) {
	if len(q.datagrams) == cap(q.datagrams) && q.head > len(q.datagrams)/2 {
		q.datagrams, q.head = slices.Delete(q.datagrams, 0, q.head), 0
	}
	q.datagrams = append(q.datagrams, datagram)
	q.byteCount += datagram.WireSize()
}

func (q *directQueue) pop() (next directDatagram, found bool) {
	if q.head == len(q.datagrams) {
		return next, false
	}
	next, q.datagrams[q.head] = q.datagrams[q.head], directDatagram{}
	q.byteCount -= next.WireSize()
	if q.head++; q.head == len(q.datagrams) {
		if q.datagrams, q.head = q.datagrams[:0], 0; cap(q.datagrams) > maxIdleQueueCapacity {
			q.datagrams = nil
		}
	}
	return next, true
}

// Scheduler paces a node's datagrams by strict priority. Its methods are safe
// for concurrent use.
type Scheduler struct {
	timer    *gridtimer.Timer
	sendCost costmeter.Meter

	// Connections of PaceListener take turns at grants. grantBytes is 0 if nothing is paced.
	grants             chan struct{}
	grantBytes         int
	waitingStreamCount atomic.Int32

	mutex        sync.Mutex
	source       Source
	queues       [ClassSync]directQueue
	syncQueue    fairqueue.Queue[directDatagram]
	statistics   Statistics
	refusedCount uint64
	expiredCount uint64

	// Used only by the timer's goroutine.
	conn   udp.Conn
	pacer  pacer
	batch  []udp.Datagram
	buffer []byte
	// tickDuration is the expected time of this tick's datagrams, at datagramDuration each.
	tickDuration, datagramDuration time.Duration
	// syncLeadBytes holds how far each lane of sendSync is ahead of the one that last sent.
	syncLeadBytes [syncLaneCount]int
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

// SendDatagram queues datagram and owns its Data. Within a class before ClassSync it leaves after the Source's
// datagrams, in the order of the calls.
func (s *Scheduler) SendDatagram(class Class, datagram udp.Datagram) {
	now := time.Now()
	s.mutex.Lock()
	switch {
	case class == ClassSync:
		s.queueSync(datagram, now.Add(maxDirectQueueDelay))
	case class >= ClassCount || s.queues[class].byteCount+datagram.WireSize() > maxDirectQueueBytes:
		s.refusedCount++
	default:
		s.queues[class].push(directDatagram{datagram, now.Add(maxDirectQueueDelay)})
	}
	s.mutex.Unlock()
	s.timer.Schedule(now, now)
}

// GetQueuedBytes returns the size of the datagrams of class, which precedes ClassSync, that SendDatagram has queued.
func (s *Scheduler) GetQueuedBytes(class Class) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queues[class].byteCount
}

// GetQueueDelay returns how long the oldest datagram of class that SendDatagram has queued has waited, or 0.
// class precedes ClassSync.
func (s *Scheduler) GetQueueDelay(class Class) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue := &s.queues[class]; queue.head < len(queue.datagrams) {
		return maxDirectQueueDelay - time.Until(queue.datagrams[queue.head].expiry)
	}
	return 0
}

// GetSendCost returns the time that the socket has recently taken for one datagram, or 0 if that is unknown.
func (s *Scheduler) GetSendCost() time.Duration { return s.sendCost.GetMean() }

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
	s.tickDuration, s.datagramDuration = 0, s.sendCost.GetMean()
	for class := ClassMix; class < ClassSync && s.hasRoom(); {
		if s.sendClass(now, source, class) == 0 {
			class++
		}
	}
	s.sendSync(now, source)
	s.flushBatch()
	if s.pacer.isFull() {
		return s.pacer.scheduleTick()
	}
	if s.waitingStreamCount.Load() > 0 || !s.hasRoom() {
		return now
	}
	if source != nil {
		return source.GetDeadline()
	}
	return time.Time{}
}

// hasRoom reports whether this tick may send another datagram.
func (s *Scheduler) hasRoom() bool { return !s.pacer.isFull() && s.tickDuration < maxTickDuration }

// sendClass adds the next datagram of class to the batch and returns its wire size, or 0. The source's votes precede the
// direct datagrams of ClassMix, which are the phone link's: late frames can fill the uplink for seconds, and a validator
// whose Capacity message waits for them relays nothing in that round (journal/where-the-time-goes.md).
func (s *Scheduler) sendClass(now time.Time, source Source, class Class) int {
	if size := s.sendFromSource(now, source, class); size > 0 {
		return size
	}
	if class == ClassMix {
		if size := s.sendFromSource(now, source, ClassVote); size > 0 {
			return size
		}
	}
	return s.sendDirect(now, class)
}

// sendFromSource adds the source's next datagram of class to the batch and returns its wire size, or 0.
func (s *Scheduler) sendFromSource(now time.Time, source Source, class Class) int {
	if source == nil {
		return 0
	}
	outgoing, found := source.BuildDatagram(now, class, s.buffer[len(s.buffer):])
	if !found {
		return 0
	}
	s.buffer = s.buffer[:len(s.buffer)+len(outgoing.Data)]
	return s.addToBatch(now, class, outgoing)
}

// sendDirect is sendFromSource for the datagrams of SendDatagram.
func (s *Scheduler) sendDirect(now time.Time, class Class) int {
	datagram, found := s.popUnexpired(now, class)
	if !found {
		return 0
	}
	return s.addToBatch(now, class, Outgoing{Datagram: datagram})
}

func (s *Scheduler) addToBatch(now time.Time, class Class, outgoing Outgoing) (wireSize int) {
	wireSize = outgoing.WireSize()
	s.mutex.Lock()
	s.statistics.Bytes[class] += uint64(wireSize)
	s.statistics.Datagrams[class]++
	for _, departure := range outgoing.Departures {
		s.statistics.MixLateness.Add(now.Sub(departure) + s.pacer.getBacklog())
	}
	s.mutex.Unlock()
	s.pacer.addDatagram(wireSize)
	s.tickDuration += s.datagramDuration
	s.batch = append(s.batch, outgoing.Datagram)
	if len(s.batch) >= maxBatchDatagrams || len(s.buffer) >= maxBatchBytes {
		s.flushBatch()
	}
	return wireSize
}

func (s *Scheduler) popUnexpired(now time.Time, class Class) (udp.Datagram, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for next, found := s.popDirect(class); found; next, found = s.popDirect(class) {
		if now.Before(next.expiry) {
			s.statistics.DirectBytes += uint64(next.WireSize())
			return next.Datagram, true
		}
		s.expiredCount++
	}
	return udp.Datagram{}, false
}

// popDirect is called with the mutex held.
func (s *Scheduler) popDirect(class Class) (next directDatagram, found bool) {
	if class == ClassSync {
		return s.syncQueue.Pop()
	}
	return s.queues[class].pop()
}

func (s *Scheduler) flushBatch() {
	if len(s.batch) > 0 {
		startedAt := time.Now()
		s.conn.Send(s.batch)
		s.sendCost.Add(time.Since(startedAt), len(s.batch))
	}
	clear(s.batch)
	s.batch, s.buffer = s.batch[:0], s.buffer[:0]
}
