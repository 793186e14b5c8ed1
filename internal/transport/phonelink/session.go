package phonelink

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/transport/latency"
)

const (
	// Acknowledgements leave ahead of the validator's votes, so a session may cause only
	// ackBurst at once and one per ackInterval on average.
	ackInterval = 100 * time.Millisecond
	ackBurst    = 64
)

// Session is one device's state on a Server. It keeps its identity and rate limits when the
// device closes it or repeats the handshake, so a token never has more than one.
type Session struct {
	server    *Server
	deviceKey [32]byte
	order     uint64 // random

	// The fields below are guarded by server.mutex.
	path                     path      // validated: the phone has shown that it receives there
	active                   *channel  // nil once the session has ended
	tokenExpiry              time.Time // local time
	authority                [32]byte  // of the token
	frameLimiter, ackLimiter ratelimit.Limiter
	period                   time.Duration // of the active channel's last periodic frame, or 0
	deadline                 time.Duration // since server.startedAt, or 0 if none is scheduled
}

// RTT returns the mean round-trip time of a frame, or 0 if the session has ended.
func (s *Session) RTT() time.Duration {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	if s.active == nil {
		return 0
	}
	return s.active.rtt.Mean
}

// Send transmits frame and retransmits it until it is acknowledged or lifetime has passed.
// It retains frame without modifying it, so sessions may share one. Up to 6 frames are in
// flight and up to 128 are queued; beyond that it returns ErrQueueFull.
func (s *Session) Send(frame []byte, lifetime time.Duration) error {
	return s.SendPeriodic(frame, lifetime, 0)
}

// SendPeriodic is Send for a frame of which the phone gets one per period. While such frames leave on time, the phone
// acknowledges none, and requests one that is missing. With a period of 0 it is Send.
func (s *Session) SendPeriodic(frame []byte, lifetime, period time.Duration) error {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	if s.active == nil {
		return ErrSessionClosed
	}
	now := time.Now()
	if period > 0 {
		s.server.lastPeriodicAt, s.period = now, period
	}
	if err := s.active.enqueue(outgoingFrame{data: frame, deadline: now.Add(lifetime), period: period}); err != nil {
		s.server.drops["send_refused"]++
		return err
	}
	s.server.advanceSession(now, s)
	return nil
}

func (s *Session) sendDatagram(data []byte) { s.server.sendDatagram(s.path, data) }

// receive processes an authentic datagram of the active channel and returns its new frame, if any.
func (s *Session) receive(now, networkTime time.Time, from path, received packet) ([]byte, error) {
	link := s.active
	switch received.kind {
	case typeClose:
		s.dropActive()
		return nil, nil
	case typePathResponse:
		return nil, s.acceptPathResponse(from, received)
	}
	// An acknowledgement is about as small as its cause, so it may go to an address that is not validated.
	sendToSource := func(data []byte) { s.server.sendDatagram(from, data) }
	allowAnswer := func() bool {
		return s.ackLimiter.Allow(now, min(ackInterval, s.server.config.FrameInterval/8), ackBurst)
	}
	if from != s.path && link.isNewest(received.counter) && !link.isExhausted() && allowAnswer() {
		defer func() { sendToSource(link.seal(typePathChallenge, 0, nil, s.computePathCookie(from))) }()
	}
	isPing := received.kind == typeFrame && len(received.payload) == 0
	if isPing || received.kind == typeRepeatRequest {
		link.acceptRepeatRequest()
	}
	if received.kind == typeRepeatRequest {
		return nil, nil
	}
	if received.kind == typeAck {
		if len(received.payload) != ackCounterSize {
			return nil, ErrMalformed
		}
		link.acceptAck(now, received.payload, s.server.isBacklogged(now))
		return nil, nil
	}
	if !allowAnswer() {
		s.server.drops["datagram_rate"]++
		return nil, nil
	}
	frame, shouldAcknowledge := link.acceptFrame(received)
	kind := typeAck
	if s.server.isBacklogged(now) {
		// The first acknowledgement of a repeated frame is probably still on its way.
		kind, shouldAcknowledge = typeDelayedAck, frame != nil || isPing
	}
	if shouldAcknowledge {
		link.sendAck(kind, received.counter, appendTime(make([]byte, 0, timeSize), networkTime), sendToSource)
	}
	return frame, nil
}

// newProvisionalRTT returns an estimate that the first real sample replaces. The delay
// between response and confirmation only bounds the RTT, since a phone may confirm late.
func newProvisionalRTT(confirmationDelay time.Duration) latency.Estimator {
	bound := min(confirmationDelay, 1500*time.Millisecond)
	return latency.Estimator{Mean: bound, Deviation: bound / 10}
}

// advance sends what is due. It returns the session's next deadline, or the zero time if it can be forgotten.
func (s *Session) advance(now time.Time) time.Time {
	idleTimeout := s.server.getIdleTimeout(now, s.period)
	if s.active != nil && now.Sub(s.active.lastHeard) < idleTimeout && now.Before(s.tokenExpiry) &&
		s.server.isCurrentAuthority(now, s.authority) {
		s.active.postponeRetransmissions(now, s.server.allowRetransmission)
		return gridtimer.Earliest(s.active.flush(now, s.sendDatagram), s.active.lastHeard.Add(idleTimeout))
	}
	s.dropActive()
	// The receiver of frames counts them by Session, so that outlives its full limiters by one idle timeout.
	forgetAt := gridtimer.Latest(s.frameLimiter.GetFullTime(), s.ackLimiter.GetFullTime()).Add(idleTimeout)
	if forgetAt.After(now) {
		return forgetAt
	}
	return time.Time{}
}

func (s *Session) dropActive() {
	if s.active != nil {
		delete(s.server.byIndex, s.active.index)
		s.active, s.period = nil, 0
	}
}
