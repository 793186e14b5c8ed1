package phonelink

import (
	"net/netip"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
)

// Anybody can send a request, from any source address. Requests are served in turn by host, and within a host by
// port, so a flood delays only its own source. While the hosts are too many for that, as with forged addresses,
// a new one must first return a cookie.

const (
	// maxHostRequests holds the phones of one failed entry at five times the design load, behind one NAT.
	maxHostRequests   = 4096
	maxPortRequests   = 64
	maxQueuedRequests = 4 * maxHostRequests
	// maxUnverifiedHosts bounds one turn of all hosts to half a second.
	maxUnverifiedHosts = 1024
	// After maxRequestAge the phone has repeated its request or given up.
	maxRequestAge = 1500 * time.Millisecond
	// A request, valid or not, costs twice the time that it took, within these bounds. Requests therefore leave the
	// sessions half of a core of any speed, after a burst that costs requestBurstTime.
	minRequestCost, maxRequestCost = 500 * time.Microsecond, 20 * time.Millisecond
	requestBurstTime               = 4096 * minRequestCost
	// hostPrefixBits is the shortest IPv6 prefix that one subscriber usually gets.
	hostPrefixBits = 48
)

// request is an initiation, a lookup request or a status request.
type request struct {
	from                    path
	data                    []byte
	receivedAt, networkTime time.Time
}

// roundRobin is a set of queues that take turns. The zero value is empty.
type roundRobin[K comparable, Q any] struct {
	queues map[K]*Q
	order  []K
}

func (r *roundRobin[K, Q]) getOrAdd(key K) *Q {
	if r.queues == nil {
		r.queues = make(map[K]*Q)
	}
	if r.queues[key] == nil {
		r.queues[key], r.order = new(Q), append(r.order, key)
	}
	return r.queues[key]
}

// serveNext passes the next queue to take, which reports whether it has emptied it. There is a queue.
func (r *roundRobin[K, Q]) serveNext(take func(*Q) (isEmpty bool)) {
	key := r.order[0]
	r.order = r.order[1:]
	if take(r.queues[key]) {
		delete(r.queues, key)
	} else {
		r.order = append(r.order, key)
	}
}

type hostQueue struct {
	ports roundRobin[netip.AddrPort, []request]
	count int
}

type requestQueue struct {
	hosts roundRobin[netip.Addr, hostQueue]
	count int
}

// GetHost returns the address or prefix whose requests share one turn.
func GetHost(address netip.AddrPort) netip.Addr {
	host := address.Addr().Unmap()
	if host.Is6() {
		return netip.PrefixFrom(host, hostPrefixBits).Masked().Addr()
	}
	return host
}

// isCongested reports whether a request needs a cookie.
func (q *requestQueue) isCongested() bool {
	return len(q.hosts.order) >= maxUnverifiedHosts || q.count >= maxQueuedRequests
}

// push reports whether added was queued. In a congested queue a host has room for one request.
func (q *requestQueue) push(added request) bool {
	if q.count >= 2*maxQueuedRequests {
		return false
	}
	host := q.hosts.getOrAdd(GetHost(added.from.remote))
	if host.count >= maxHostRequests || host.count > 0 && q.count >= maxQueuedRequests {
		return false
	}
	port := host.ports.getOrAdd(added.from.remote)
	if len(*port) >= maxPortRequests {
		return false
	}
	added.data = slices.Clone(added.data)
	*port = append(*port, added)
	host.count++
	q.count++
	return true
}

func (q *requestQueue) pop() (next request, found bool) {
	if q.count == 0 {
		return request{}, false
	}
	q.count--
	q.hosts.serveNext(func(host *hostQueue) bool {
		host.count--
		host.ports.serveNext(func(port *[]request) bool {
			next, *port = (*port)[0], (*port)[1:]
			return len(*port) == 0
		})
		return host.count == 0
	})
	return next, true
}

func isRequest(data []byte) bool {
	switch size := len(data); {
	case size == 0:
		return false
	case data[0] == typeInitiation:
		return size == initiationSize || size == initiationSize+cookieSize
	case data[0] == typeStatusRequest:
		return size == statusSize || size == maxDatagramSize
	default:
		return data[0] == typeLookupRequest && size == lookupSize
	}
}

func (s *Server) queueRequest(from path, data []byte) {
	received := request{from: from, data: data, receivedAt: time.Now(), networkTime: s.config.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requests.isCongested() && !s.checkSourceCookie(received) {
		s.drops["source_unverified"]++
		return
	}
	if !s.requests.push(received) {
		s.drops["handshake_rate"]++
		return
	}
	select {
	case s.requestSignal <- struct{}{}:
	default:
	}
}

// takeRequest returns the next request that is still worth an answer.
func (s *Server) takeRequest() (next request, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		next, found = s.requests.pop()
		if !found || time.Since(next.receivedAt) <= maxRequestAge {
			return next, found
		}
		s.drops["handshake_stale"]++
	}
}

func (s *Server) answerRequests() {
	var limiter ratelimit.Limiter
	for {
		select {
		case <-s.requestSignal:
		case <-s.closed:
			return
		}
		for s.waitUntil(timerGranularity, func() bool { return !s.isBacklogged() }) {
			received, found := s.takeRequest()
			if !found {
				break
			}
			startedAt := time.Now()
			if dropReason := s.answerRequest(received); dropReason != "" {
				s.countDrop(dropReason)
			}
			cost := min(max(2*time.Since(startedAt), minRequestCost), maxRequestCost)
			if !s.waitUntil(cost, func() bool { return limiter.Allow(time.Now(), cost, int(requestBurstTime/cost)) }) {
				return
			}
		}
	}
}

// waitUntil calls condition once per interval until it holds, and reports false if the Server is closed first.
func (s *Server) waitUntil(interval time.Duration, condition func() bool) bool {
	for !condition() {
		select {
		case <-time.After(interval):
		case <-s.closed:
			return false
		}
	}
	return true
}
