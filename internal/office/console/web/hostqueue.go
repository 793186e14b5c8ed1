package web

import (
	"errors"
	"hash/maphash"
	"net/netip"
	"sync/atomic"
)

// maxQueuedSignIns of one host take about a second.
const maxQueuedSignIns = 16

var errHostQueueFull = errors.New("too many sign-ins from this address are waiting; try again")

// hostQueues admits one sign-in of each remote host at a time, so that a flood from one host delays another's by one.
// A random hash of the host selects its queue.
type hostQueues struct {
	seed   maphash.Seed
	queues [256]hostQueue
}

type hostQueue struct {
	semaphore chan struct{}
	length    atomic.Int32
}

func newHostQueues() *hostQueues {
	q := &hostQueues{seed: maphash.MakeSeed()}
	for index := range q.queues {
		q.queues[index].semaphore = make(chan struct{}, 1)
	}
	return q
}

// getQueue takes an http.Request.RemoteAddr. An IPv6 host has all addresses of its /64.
func (q *hostQueues) getQueue(remoteAddress string) *hostQueue {
	parsed, _ := netip.ParseAddrPort(remoteAddress) // Invalid addresses share a queue.
	host := parsed.Addr().Unmap()
	prefix, _ := host.Prefix(min(host.BitLen(), 64))
	return &q.queues[maphash.Comparable(q.seed, prefix)%uint64(len(q.queues))]
}

// runInOrder calls run after the earlier calls have returned, unless the queue is full.
func (q *hostQueue) runInOrder(run func() error) error {
	defer q.length.Add(-1)
	if q.length.Add(1) > maxQueuedSignIns {
		return errHostQueueFull
	}
	q.semaphore <- struct{}{}
	defer func() { <-q.semaphore }()
	return run()
}
