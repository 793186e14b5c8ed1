package phonelink

import (
	"net/netip"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

const (
	// PendingTimeout is how long after its response a handshake may be confirmed.
	PendingTimeout = 30 * time.Second
	// maxPendingChannels lets a phone use the response to any of its recent attempts.
	maxPendingChannels = 4
	// Acknowledgements leave ahead of the validator's votes, so a session may cause only
	// ackBurst at once and one per ackInterval on average.
	ackInterval = 100 * time.Millisecond
	ackBurst    = 64
)

// Session is one device's state on a Server. It keeps its mailbox and rate limit when the
// device repeats the handshake, so a token never has more than one.
type Session struct {
	server    *Server
	deviceKey [32]byte
	mailbox   uint64

	// The fields below are guarded by server.mutex.
	address netip.AddrPort
	active  *channel
	// pending holds unconfirmed handshakes, oldest first. An initiation can be replayed,
	// so it replaces active only after the phone has used its keys.
	pending                  []*channel
	tokenExpiry              time.Time // local time
	frameLimiter, ackLimiter rateLimiter
	deadline                 time.Time
	heapIndex                int
}

// Mailbox returns the session's random, nonzero reply address.
func (s *Session) Mailbox() uint64 { return s.mailbox }

// RTT returns the mean round-trip time of a frame, or 0 if the session has ended.
func (s *Session) RTT() time.Duration {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	if s.active == nil {
		return 0
	}
	return s.active.rtt.mean
}

// Send transmits frame and retransmits it until it is acknowledged or lifetime has passed.
// It retains frame without modifying it, so sessions may share one. Up to 6 frames are in
// flight and up to 128 are queued; beyond that it returns ErrQueueFull.
func (s *Session) Send(frame []byte, lifetime time.Duration) error {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	if s.active == nil {
		return ErrSessionClosed
	}
	now := time.Now()
	if err := s.active.enqueue(frame, now.Add(lifetime)); err != nil {
		s.server.drops["send_refused"]++
		return err
	}
	s.server.advanceSession(now, s)
	return nil
}

func (s *Session) sendDatagram(data []byte) { s.server.config.Send(s.address, data) }

// receive processes a datagram for the channel with the given index and returns its new frame, if any.
func (s *Session) receive(now, networkTime time.Time, from netip.AddrPort, index uint32, data []byte) ([]byte, error) {
	link := s.active
	pendingIndex := slices.IndexFunc(s.pending, func(c *channel) bool { return c.index == index })
	if pendingIndex >= 0 {
		link = s.pending[pendingIndex]
	}
	respondedAt := link.lastHeard
	received, err := link.open(now, data)
	if err != nil {
		return nil, err
	}
	if received.kind == typeClose {
		if pendingIndex < 0 {
			s.dropActive()
		}
		return nil, nil
	}
	if pendingIndex >= 0 {
		s.dropActive()
		s.active, s.pending = link, slices.Delete(s.pending, pendingIndex, pendingIndex+1)
		link.rtt = newProvisionalRTT(now.Sub(respondedAt))
	}
	// Only the newest datagram moves the address, so a delayed one cannot move it back.
	if received.counter == link.counters.highest {
		s.address = from
	}
	if received.kind == typeAck {
		if len(received.payload) != 2 {
			return nil, ErrMalformed
		}
		link.acceptAck(now, received.payload)
		return nil, nil
	}
	if !s.ackLimiter.allow(now, min(ackInterval, s.server.config.FrameInterval/8), ackBurst) {
		s.server.drops["datagram_rate"]++
		return nil, nil
	}
	arrival := appendTime(make([]byte, 0, timeSize), networkTime)
	link.sendAck(received.counter, arrival, s.sendDatagram)
	if isPing := len(received.payload) == 1; !isPing && link.isLossy() {
		link.sendAck(received.counter, arrival, s.sendDatagram)
	}
	return link.acceptFrame(received), nil
}

// newProvisionalRTT returns an estimate that the first real sample replaces. The delay
// between response and confirmation only bounds the RTT, since a phone may confirm late.
func newProvisionalRTT(confirmationDelay time.Duration) estimator {
	bound := min(confirmationDelay, 1500*time.Millisecond)
	return estimator{mean: bound, deviation: bound / 10}
}

// advance expires channels and sends what is due. It returns the session's next deadline,
// or the zero time if the session has ended.
func (s *Session) advance(now time.Time) time.Time {
	for len(s.pending) > 0 && now.Sub(s.pending[0].lastHeard) >= PendingTimeout {
		s.dropPending(1)
	}
	idleTimeout := s.server.config.IdleTimeout
	if s.active != nil && (now.Sub(s.active.lastHeard) >= idleTimeout || !now.Before(s.tokenExpiry)) {
		s.dropActive()
	}
	var deadline time.Time
	if s.active != nil {
		deadline = gridtimer.Earliest(s.active.flush(now, s.sendDatagram), s.active.lastHeard.Add(idleTimeout))
	}
	if len(s.pending) > 0 {
		deadline = gridtimer.Earliest(deadline, s.pending[0].lastHeard.Add(PendingTimeout))
	}
	return deadline
}

// dropPending removes the count oldest pending channels.
func (s *Session) dropPending(count int) {
	for _, link := range s.pending[:count] {
		delete(s.server.byIndex, link.index)
	}
	s.pending = slices.Delete(s.pending, 0, count)
}

func (s *Session) dropActive() {
	if s.active != nil {
		delete(s.server.byIndex, s.active.index)
		s.active = nil
	}
}
