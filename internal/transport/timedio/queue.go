// Package timedio has sockets whose times on the wire do not depend on what else the process is doing.
//
// A goroutine that shares a CPU with busy ones runs tens of milliseconds late, which an observer of the link can
// measure. So the caller takes an event's time from its timer's deadline or from the kernel's receive timestamp, and
// each write leaves a fixed delay after that time:
//
//	event ── the caller runs, however late ── a processor is reserved ── departure
//	  |<─────────────────────────── delay ─────────────────────────────────>|
//
// Timestamps and reservations need Linux or Android. Other systems use the time of the read and an ordinary timer.
package timedio

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/base/ratelimit"
)

const (
	// reservedPercent of the delay, at its end, is spent on a reserved processor.
	reservedPercent = 60
	// A random jitterPercent of the delay hides the microseconds by which cache and sleep states shift a departure.
	jitterPercent = 2
	// A reservation also postpones garbage collection. So a process with many sockets, or one under a flood, makes at
	// most reservationBurst at once and then one in reservationIntervalDelays delays.
	reservationBurst, reservationIntervalDelays = 32, 2
	// maxQueuedWrites applies to each socket.
	maxQueuedWrites = 256
)

// writer is the sending state of one socket. The queue's mutex guards its last two fields.
type writer struct {
	conn  net.Conn
	delay time.Duration
	// handleFailure, if not nil, is called after a write that was dropped or incomplete.
	handleFailure func()

	lastDeparture time.Time
	queuedCount   int
}

type queuedWrite struct {
	*writer
	departure time.Time
	to        netip.AddrPort // invalid for a stream
	data      []byte
}

func (w *queuedWrite) getReservationTime() time.Time {
	return w.departure.Add(-w.delay * reservedPercent / 100)
}

func (w *writer) reportFailure() {
	if w.handleFailure != nil {
		w.handleFailure()
	}
}

// writeQueue has a goroutine while it holds writes.
type writeQueue struct {
	mutex        sync.Mutex
	writes       []queuedWrite // by departure
	isRunning    bool
	reservations ratelimit.Limiter
	wakeUp       chan struct{}
}

// queue serves every socket, so that the process reserves at most one processor.
var queue = writeQueue{wakeUp: make(chan struct{}, 1)}

// addWrite queues a copy of data. The writes of one socket keep their order.
func (q *writeQueue) addWrite(source *writer, eventTime time.Time, to netip.AddrPort, data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if source.queuedCount == maxQueuedWrites {
		go source.reportFailure()
		return
	}
	departure := eventTime.Add(source.delay + rand.N(source.delay*jitterPercent/100+1))
	departure = gridtimer.Latest(departure, source.lastDeparture)
	source.lastDeparture = departure
	source.queuedCount++
	index := sort.Search(len(q.writes), func(index int) bool { return q.writes[index].departure.After(departure) })
	q.writes = slices.Insert(q.writes, index, queuedWrite{source, departure, to, slices.Clone(data)})
	if !q.isRunning {
		q.isRunning = true
		go q.run()
	} else if index == 0 {
		select {
		case q.wakeUp <- struct{}{}:
		default:
		}
	}
}

func (q *writeQueue) run() {
	for {
		switch batch, nextTime := q.takeBatch(time.Now()); {
		case len(batch) > 0:
			performWrites(batch)
		case nextTime.IsZero():
			return
		default:
			select {
			case <-time.After(time.Until(nextTime)):
			case <-q.wakeUp:
			}
		}
	}
}

// takeBatch removes the writes for one call of performWrites, or else returns when there will be some. Once the queue
// is empty it returns neither.
func (q *writeQueue) takeBatch(now time.Time) (batch []queuedWrite, nextTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning = len(q.writes) > 0; !q.isRunning {
		return nil, time.Time{}
	}
	first, count := q.writes[0], 1
	switch {
	case now.Before(first.getReservationTime()):
		return nil, first.getReservationTime()
	case !now.Before(first.departure):
	case !q.reservations.Allow(now, reservationIntervalDelays*first.delay, reservationBurst):
		return nil, first.departure
	default:
		for count < len(q.writes) && q.writes[count].getReservationTime().Before(q.writes[count-1].departure) {
			count++
		}
	}
	batch = slices.Clone(q.writes[:count])
	q.writes = slices.Delete(q.writes, 0, count)
	for _, taken := range batch {
		taken.queuedCount--
	}
	return batch, time.Time{}
}
