package phonelink

import (
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: a backlog at the entry causes as little further traffic as the deadlines allow. The entry then serves no
// request, repeats no frame and no acknowledgement, and marks its acknowledgements, so that a phone does not take the
// backlog for a slow link and code its frames. See journal/entry-datagrams.md.
const (
	// maxQueueDelay applies to the socket's receive queue and to the send queue.
	maxQueueDelay = 100 * time.Millisecond
	// A backlog in the socket has ended after maxBacklogPause without a delayed datagram.
	maxBacklogPause = 300 * time.Millisecond
	// Until slotFrameTail after the last slot frame, an entry retransmits retransmissionBurst frames at once and one per
	// retransmissionInterval. That is a tenth of what 20 Mbit/s carry, and three times the usual loss. More timeouts mean
	// late acknowledgements, and their retransmissions would delay other phones' first frames.
	slotFrameTail                               = time.Second
	retransmissionBurst, retransmissionInterval = 128, 2 * time.Millisecond
	// busyPingDelay is added to the timeout of a ping to a busy entry.
	busyPingDelay = 2500 * time.Millisecond
)

// recordArrival returns when datagram reached this host.
func (s *Server) recordArrival(now time.Time, datagram udp.Datagram) time.Time {
	if datagram.ArrivedAt.IsZero() {
		return now
	}
	if now.Sub(datagram.ArrivedAt) > maxQueueDelay {
		s.mutex.Lock()
		if now.Sub(s.lastReceiveDelayAt) >= maxBacklogPause {
			s.receiveDelayedSince = now
		}
		s.lastReceiveDelayAt = now
		s.mutex.Unlock()
	}
	return datagram.ArrivedAt
}

// HasBacklogSince reports whether a datagram that was processed after start had waited in the socket for over 100 ms.
func (s *Server) HasBacklogSince(start time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastReceiveDelayAt.After(start)
}

func (s *Server) getSendDelay() time.Duration {
	if s.config.GetSendDelay == nil {
		return 0
	}
	return s.config.GetSendDelay()
}

// isBacklogged is called with s.mutex held.
func (s *Server) isBacklogged(now time.Time) bool {
	return now.Sub(s.lastReceiveDelayAt) < maxQueueDelay || s.getSendDelay() > maxQueueDelay
}

// allowRetransmission is called with s.mutex held.
func (s *Server) allowRetransmission(now time.Time) bool {
	isLimited := now.Sub(s.lastPeriodicAt) < slotFrameTail
	if s.isBacklogged(now) || isLimited && !s.retransmissionLimiter.Allow(now, retransmissionInterval, retransmissionBurst) {
		return false
	}
	s.retransmissionCount++
	return true
}

func (s *Server) canServeRequests() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	return !s.isBacklogged(now) || s.isSaturated(now) && s.getSendDelay() <= maxQueueDelay
}

// isSaturated reports that datagrams have waited in the socket for maxRequestAge without a pause. A session then costs
// less CPU time than a phone that keeps asking for one, so the entry serves initiations and defers all other requests.
// The caller holds s.mutex.
func (s *Server) isSaturated(now time.Time) bool {
	return now.Sub(s.lastReceiveDelayAt) < maxBacklogPause && s.lastReceiveDelayAt.Sub(s.receiveDelayedSince) > maxRequestAge
}

// SetBusy sets whether the entry has announced so many phones that a late acknowledgement is likelier than a loss.
// The Link then retransmits as late as a frame's lead allows.
func (l *Link) SetBusy(isBusy bool) { l.isEntryBusy = isBusy }
