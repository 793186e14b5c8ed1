package netem

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	// readBatchSize is that of one system call.
	readBatchSize = 16
	// maxBacklogCount is about what a buffer of udp.SocketBufferSize holds.
	maxBacklogCount = 8192
)

// priorityQueues stands for the two receive queues of udp.ListenPrioritized. It belongs to the downlink's goroutine.
type priorityQueues struct {
	receive func([]Datagram)
	// backlogLimit may be set by any goroutine.
	backlogLimit atomic.Int64
	dropCount    atomic.Uint64
	// backlog holds the datagrams that are not urgent, and that receive has had no time for.
	backlog       []Datagram
	urgent, other []Datagram
}

// deliver passes on the urgent datagrams of batch, and then the others for up to a tick.
func (q *priorityQueues) deliver(batch []Datagram) {
	q.urgent, q.other = q.urgent[:0], q.other[:0]
	for _, datagram := range batch {
		if udp.IsUrgent(datagram.Data) {
			q.urgent = append(q.urgent, datagram)
		} else {
			q.other = append(q.other, datagram)
		}
	}
	if len(q.urgent) > 0 {
		q.receive(q.urgent)
	}
	unread := q.other
	if len(q.backlog) == 0 {
		unread = q.readForOneTick(unread)
	}
	keptCount := min(len(unread), max(int(q.backlogLimit.Load())-len(q.backlog), 0))
	q.dropCount.Add(uint64(len(unread) - keptCount))
	for _, datagram := range unread[:keptCount] {
		datagram.Data = slices.Clone(datagram.Data)
		q.backlog = append(q.backlog, datagram)
	}
}

// readBacklog reports whether datagrams remain.
func (q *priorityQueues) readBacklog() bool {
	if q.backlog = q.readForOneTick(q.backlog); len(q.backlog) == 0 {
		q.backlog = nil
	}
	return q.backlog != nil
}

func (q *priorityQueues) readForOneTick(datagrams []Datagram) (unread []Datagram) {
	for startedAt := time.Now(); len(datagrams) > 0 && time.Since(startedAt) < gridtimer.Tick; {
		count := min(len(datagrams), readBatchSize)
		q.receive(datagrams[:count])
		datagrams = datagrams[count:]
	}
	return datagrams
}

// LimitQueue implements udp.QueueLimiter.
func (s soleSocket) LimitQueue(datagramCount int) {
	s.network.queues.Load().backlogLimit.Store(int64(min(datagramCount, maxBacklogCount)))
}

// GetDrops implements udp.DropCounter.
func (s soleSocket) GetDrops() map[string]uint64 {
	drops := s.emulatedSocket.GetDrops()
	drops["socket_receive_overflow"] = s.network.queues.Load().dropCount.Load()
	return drops
}
