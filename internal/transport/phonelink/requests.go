package phonelink

import (
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// Anybody can send a request, from any source address. Requests are served in turn by host, and within a host by
// port, so a flood delays only its own source. While the hosts are too many for that, as with forged addresses,
// a new one must first return a cookie.

const (
	// maxQueuedRequests is four times the phones of one failed entry at five times the design load.
	maxQueuedRequests = 16384
	maxPortRequests   = 64
	// maxUnverifiedHosts bounds one turn of all hosts to a quarter of a second.
	maxUnverifiedHosts = 1024
	// maxBatchSize is the number of lanes of the widest X25519 kernel.
	maxBatchSize = 8
	// After maxRequestAge the phone has repeated its request or given up.
	maxRequestAge = 1500 * time.Millisecond
	// A phone still accepts a response after maxSaturatedRequestAge.
	maxSaturatedRequestAge = 5 * time.Second
	// A request, valid or not, costs twice the time that it took, within these bounds. Requests therefore leave the
	// sessions half of a core of any speed, after a burst that costs requestBurstTime.
	minRequestCost, maxRequestCost = 250 * time.Microsecond, 20 * time.Millisecond
	requestBurstTime               = 8192 * minRequestCost
)

// request is an initiation, a lookup request or a status request.
type request struct {
	from                    path
	data                    []byte
	receivedAt, networkTime time.Time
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

func (s *Server) queueRequest(from path, data []byte, arrivedAt time.Time) {
	networkTime := s.config.Now().Add(-time.Since(arrivedAt))
	received := request{from: from, data: data, receivedAt: arrivedAt, networkTime: networkTime}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requests.CountHosts() >= maxUnverifiedHosts && !s.checkSourceCookie(received) {
		s.drops["source_unverified"]++
		return
	}
	if s.requests.CountValues(from.remote) >= maxPortRequests {
		s.drops["handshake_rate"]++
		return
	}
	received.data = slices.Clone(data)
	_, isEvicted := s.requests.Push(from.remote, received, maxQueuedRequests)
	if isEvicted {
		s.drops["handshake_rate"]++
	}
	select {
	case s.requestSignal <- struct{}{}:
	default:
	}
}

// takeRequests returns at most batchSize of the next requests that are still worth an answer, and those that it has passed over.
// With a batchSize of 0 those are all.
func (s *Server) takeRequests(batchSize int) (batch, stale []request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSaturated := s.isSaturated(time.Now())
	for len(batch) < max(batchSize, 1) {
		next, found := s.requests.Pop()
		if !found {
			break
		}
		age := time.Since(next.receivedAt)
		isStale := age > maxRequestAge
		if isSaturated {
			isStale = age > maxSaturatedRequestAge || next.data[0] != typeInitiation
		}
		if batchSize == 0 || isStale {
			s.drops["handshake_stale"]++
			stale = append(stale, next)
		} else {
			batch = append(batch, next)
		}
	}
	return batch, stale
}

// waitForBacklog returns true once the entry has no backlog, or false if the Server is closed first. A backlog that
// outlasts maxRequestAge defers every request.
func (s *Server) waitForBacklog() bool {
	startedAt := time.Now()
	return s.waitUntil(timerGranularity, func() bool {
		if s.canServeRequests() {
			return true
		}
		if time.Since(startedAt) > maxRequestAge {
			_, stale := s.takeRequests(0)
			s.deferRequests(stale)
		}
		return false
	})
}

// answerBatch answers the repeats of an initiation last, so that they get a copy of its response.
func (s *Server) answerBatch(batch []request) {
	var tasks, repeats []func(noise.DHFunc)
	for index, received := range batch {
		task := func(exchange noise.DHFunc) {
			if dropReason := s.answerRequest(received, exchange); dropReason != "" {
				s.countDrop(dropReason)
			}
		}
		if slices.ContainsFunc(batch[:index], func(earlier request) bool { return earlier.from == received.from }) {
			repeats = append(repeats, task)
		} else {
			tasks = append(tasks, task)
		}
	}
	runWithBatchedExchanges(tasks)
	for _, repeat := range repeats {
		repeat(curve.NoiseDH)
	}
	s.reservedIndexes = s.reservedIndexes[:0]
}

func (s *Server) answerRequests() {
	var limiter ratelimit.Limiter
	for {
		select {
		case <-s.requestSignal:
		case <-s.closed:
			return
		}
		for s.waitForBacklog() {
			batch, stale := s.takeRequests(maxBatchSize)
			if s.deferRequests(stale); len(batch) == 0 {
				break
			}
			startedAt := time.Now()
			s.answerBatch(batch)
			cost := min(max(2*time.Since(startedAt)/time.Duration(len(batch)), minRequestCost), maxRequestCost)
			for range batch {
				if !s.waitUntil(cost, func() bool { return limiter.Allow(time.Now(), cost, int(requestBurstTime/cost)) }) {
					return
				}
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
