// Package fairqueue shares a bounded resource among remote hosts that need no credential to use it.
//
// Invariant: a host that floods a Queue delays and displaces only its own values, until it has no more than the others.
package fairqueue

import (
	"net/netip"
	"slices"
)

// hostPrefixBits is the shortest IPv6 prefix that one subscriber usually gets.
const hostPrefixBits = 48

// GetHost returns the address or prefix whose values share one turn.
func GetHost(source netip.AddrPort) netip.Addr {
	host := source.Addr().Unmap()
	if host.Is6() {
		return netip.PrefixFrom(host, hostPrefixBits).Masked().Addr()
	}
	return host
}

// Queue serves hosts in turn, the sources of one host in turn, and the values of one source in order. The zero value is
// empty. It is not safe for concurrent use.
type Queue[V any] struct {
	hosts    []*hostQueue // by turn
	byHost   map[netip.Addr]*hostQueue
	bySource map[netip.AddrPort][]V
	count    int
	// largestCount is at least the count of every host.
	largestCount int
}

type hostQueue struct {
	host    netip.Addr
	sources []netip.AddrPort // by turn
	count   int
}

// Len returns the number of values.
func (q *Queue[V]) Len() int { return q.count }

// CountHosts returns the number of hosts that have a value.
func (q *Queue[V]) CountHosts() int { return len(q.hosts) }

// CountValues returns the number of values of source.
func (q *Queue[V]) CountValues(source netip.AddrPort) int { return len(q.bySource[source]) }

// Push adds value. If the queue then holds more than capacity values, it evicts one of a host that has the most,
// or one less.
func (q *Queue[V]) Push(source netip.AddrPort, value V, capacity int) (evicted V, isEvicted bool) {
	if q.byHost == nil {
		q.byHost, q.bySource = make(map[netip.Addr]*hostQueue), make(map[netip.AddrPort][]V)
	}
	host := GetHost(source)
	queue := q.byHost[host]
	if queue == nil {
		queue = &hostQueue{host: host}
		q.byHost[host], q.hosts = queue, append(q.hosts, queue)
	}
	if q.bySource[source] == nil {
		queue.sources = append(queue.sources, source)
	}
	q.bySource[source] = append(q.bySource[source], value)
	queue.count++
	q.count++
	q.largestCount = max(q.largestCount, queue.count)
	if q.count <= capacity {
		return evicted, false
	}
	// This spares a flood the search of Evict, which then runs only to reduce a difference.
	if queue.count > 1 && queue.count >= q.largestCount-1 {
		return q.removeNext(queue), true
	}
	return q.Evict(), true
}

// Pop removes the value whose turn it is.
func (q *Queue[V]) Pop() (next V, found bool) {
	if q.count == 0 {
		return next, false
	}
	queue := q.hosts[0]
	next = q.removeNext(queue)
	if queue.count > 0 {
		q.hosts = append(q.hosts[1:], queue)
	}
	return next, true
}

// Evict removes the next value of the host that has the most. The queue is not empty.
func (q *Queue[V]) Evict() V {
	largest := slices.MaxFunc(q.hosts, func(a, b *hostQueue) int { return a.count - b.count })
	q.largestCount = largest.count
	return q.removeNext(largest)
}

// Remove removes the first value of source for which matches is true, if there is one.
func (q *Queue[V]) Remove(source netip.AddrPort, matches func(V) bool) {
	if index := slices.IndexFunc(q.bySource[source], matches); index >= 0 {
		q.removeValue(q.byHost[GetHost(source)], source, index)
	}
}

func (q *Queue[V]) removeNext(queue *hostQueue) V {
	source := queue.sources[0]
	next := q.bySource[source][0]
	q.removeValue(queue, source, 0)
	if q.bySource[source] != nil {
		queue.sources = append(queue.sources[1:], source)
	}
	return next
}

func (q *Queue[V]) removeValue(queue *hostQueue, source netip.AddrPort, index int) {
	q.bySource[source] = deleteElement(q.bySource[source], index)
	if len(q.bySource[source]) == 0 {
		delete(q.bySource, source)
		queue.sources = deleteElement(queue.sources, slices.Index(queue.sources, source))
	}
	q.count--
	queue.count--
	if queue.count == 0 {
		delete(q.byHost, queue.host)
		q.hosts = deleteElement(q.hosts, slices.Index(q.hosts, queue))
	}
}

// deleteElement moves the elements before index, so that deleting the first takes constant time.
func deleteElement[E any](elements []E, index int) []E {
	copy(elements[1:], elements[:index])
	clear(elements[:1])
	return elements[1:]
}
