package phonelink

import (
	"cmp"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/base/deadlineheap"
	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/transport/fairqueue"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Defaults of Config.
const (
	DefaultMaxSessions   = 100_000
	DefaultIdleTimeout   = 35 * time.Second
	DefaultFrameInterval = 4 * time.Second
	DefaultFrameBurst    = 12
)

// ComputeIdleTimeout returns the Config.IdleTimeout for phones that send one frame in blockInterval.
func ComputeIdleTimeout(blockInterval time.Duration) time.Duration {
	return max(DefaultIdleTimeout, blockInterval*7/2)
}

// uplinkTypes are those of a phone's encrypted datagrams.
var uplinkTypes = []byte{typeFrame, typeShard, typeAck, typeRepeatRequest, typePathResponse, typeClose}

// timerGranularity coalesces the retransmissions of all sessions into few wake-ups.
const timerGranularity = 20 * time.Millisecond

// Config holds the arguments of NewServer. The callbacks may run on any goroutine.
type Config struct {
	// PrivateKey is the X25519 key whose public key is the member's LinkKey.
	PrivateKey     [32]byte
	NetworkID      [32]byte
	TokenAuthority [32]byte
	// ListTokenAuthorities, if set, replaces TokenAuthority. A session ends when its token's authority is no longer
	// listed. It must not block or call the Server.
	ListTokenAuthorities func() [][32]byte
	// Now returns network time. Timeouts use the local monotonic clock.
	Now func() time.Time
	// Send transmits a datagram and owns its Data. It must not block or call the Server.
	Send func(datagram udp.Datagram)
	// SendLowPriority is Send for the responses that need no token or exceed a token's rate. If nil, Send is used.
	SendLowPriority func(datagram udp.Datagram)
	// GetSendDelay returns how long the oldest unsent datagram has waited since Send. It must not block or call the
	// Server, and is optional.
	GetSendDelay func() time.Duration
	// BuildHandshakeFrame returns the frame, at most MaxHandshakeFrameSize bytes, that accompanies
	// a handshake response. A nil result means not ready: the initiation is dropped.
	BuildHandshakeFrame func() []byte
	// ReadTransition returns the encoded roster transition that leaves epoch, or nil if there
	// is none. It answers lookups, and is optional.
	ReadTransition func(epoch uint32) []byte
	// GetHeight returns the height of the latest block. It answers status requests, and is optional.
	GetHeight func() uint64
	// HasRoom reports whether the entry could serve the phones of another one too. It answers status requests, and is optional.
	HasRoom func() bool
	// OnFrame receives each frame once and owns it. It runs inside HandleDatagram with no lock held.
	OnFrame func(session *Session, frame []byte)
	// OnSession, if not nil, follows the phone's first datagram after a handshake whose frame was built at builtAt.
	// It must not block or call the Server.
	OnSession func(session *Session, builtAt time.Time)

	// MaxSessions bounds the devices with state. Zero selects DefaultMaxSessions.
	MaxSessions int
	// IdleTimeout ends a session whose phone is silent. Zero selects DefaultIdleTimeout.
	IdleTimeout time.Duration
	// A device may send FrameBurst frames at once and one per FrameInterval on average.
	// Further frames are acknowledged and dropped. Zero selects the defaults.
	FrameInterval time.Duration
	FrameBurst    int
}

// Statistics holds a Server's totals.
type Statistics struct {
	SessionCount int
	Handshakes   uint64
	// DelayedFrames counts the delivered frames that had waited in the socket for over 100 ms.
	DelayedFrames uint64
	// Retransmissions counts the frames that were sent again.
	Retransmissions uint64
	// Drops counts discarded datagrams and frames by reason.
	Drops map[string]uint64
}

// Server is the entry's side of the phone link. It is safe for concurrent use.
type Server struct {
	config    Config
	keyPair   noise.DHKey
	verifier  *token.Verifier
	secret    [32]byte // keys cookies
	startedAt time.Time
	// Requests run on their own goroutine, so a burst of them does not delay the socket's reader.
	requestSignal chan struct{}
	closed        chan struct{}
	closeOnce     sync.Once
	worker        sync.WaitGroup
	// reservedIndexes belongs to the worker, and holds those of its current batch.
	reservedIndexes []uint32

	mutex      sync.Mutex
	byDevice   map[[32]byte]*Session
	byIndex    map[uint32]*Session
	pending    pendingTable
	isIsolated bool
	// deadlines also holds earlier deadlines of a session, which differ from its current one.
	deadlines           deadlineheap.Heap[time.Duration, *Session]
	timer               *time.Timer
	timerDeadline       time.Time
	requests            fairqueue.Queue[request]
	handshakeCount      uint64
	delayedCount        uint64
	drops               map[string]uint64
	authorities         [][32]byte
	authoritiesListedAt time.Time
	// lastReceiveDelayAt is when a datagram that had waited in the socket for maxQueueDelay was last processed, and
	// receiveDelayedSince when the first one of that backlog was.
	lastReceiveDelayAt, receiveDelayedSince time.Time
	// lastPeriodicAt is when any session last got a periodic frame to send.
	lastPeriodicAt        time.Time
	retransmissionLimiter ratelimit.Limiter
	retransmissionCount   uint64
	// extraSilence is the argument of the last call of AllowSilence, which was at silenceAllowedAt.
	extraSilence     time.Duration
	silenceAllowedAt time.Time
}

// NewServer starts a Server. Close releases it.
func NewServer(config Config) *Server {
	setDefault(&config.MaxSessions, DefaultMaxSessions)
	setDefault(&config.IdleTimeout, DefaultIdleTimeout)
	setDefault(&config.FrameInterval, DefaultFrameInterval)
	setDefault(&config.FrameBurst, DefaultFrameBurst)
	if config.ListTokenAuthorities == nil {
		config.ListTokenAuthorities = func() [][32]byte { return [][32]byte{config.TokenAuthority} }
	}
	server := &Server{
		config:        config,
		startedAt:     time.Now(),
		keyPair:       newKeyPair(config.PrivateKey),
		verifier:      token.NewVerifier(config.ListTokenAuthorities),
		requestSignal: make(chan struct{}, 1),
		closed:        make(chan struct{}),
		byDevice:      make(map[[32]byte]*Session),
		byIndex:       make(map[uint32]*Session),
		pending:       newPendingTable(),
		drops:         make(map[string]uint64),
	}
	_, _ = rand.Read(server.secret[:])
	server.timer = time.AfterFunc(time.Hour, server.handleTimer)
	server.worker.Go(server.answerRequests)
	return server
}

func setDefault[T int | time.Duration](value *T, fallback T) {
	if *value <= 0 {
		*value = fallback
	}
}

// Close ends every session and stops the Server's goroutine and timer.
func (s *Server) Close() {
	s.closeOnce.Do(func() { close(s.closed) })
	s.worker.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.byDevice {
		s.removeSession(session)
	}
	s.deadlines = deadlineheap.Heap[time.Duration, *Session]{}
	s.timer.Stop()
}

// HandleDatagram processes one datagram for which IsDatagram is true. It does not retain its Data.
func (s *Server) HandleDatagram(datagram udp.Datagram) {
	from, data := path{datagram.Address, datagram.Local}, datagram.Data
	arrivedAt := s.recordArrival(time.Now(), datagram)
	if isRequest(data) {
		s.queueRequest(from, data, arrivedAt)
		return
	}
	if session, frame := s.handleTransport(from, data, arrivedAt); frame != nil {
		s.config.OnFrame(session, frame)
	}
}

func (s *Server) handleTransport(from path, data []byte, arrivedAt time.Time) (session *Session, frame []byte) {
	now, networkTime := time.Now(), s.config.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(data) < uplinkHeaderSize || !slices.Contains(uplinkTypes, data[0]) {
		s.drops["malformed"]++
		return nil, nil
	}
	index := decodeIndex(data[1:])
	var received packet
	var err error
	if session = s.byIndex[index]; session != nil {
		received, err = session.active.open(now, data)
	} else if handshake := s.pending.find(now, index); handshake != nil {
		if received, err = handshake.link.open(now, data); err == nil {
			session = s.confirmHandshake(now, handshake, received)
		}
	}
	if session == nil && err == nil {
		s.drops["unknown_session"]++
		return nil, nil
	}
	if err == nil {
		frame, err = session.receive(now, networkTime, from, received)
		defer s.advanceSession(now, session)
	}
	switch {
	case errors.Is(err, ErrReplay):
		s.drops["replay"]++
	case err != nil:
		s.drops["malformed"]++
	case frame != nil && !session.frameLimiter.Allow(now, s.config.FrameInterval, s.config.FrameBurst):
		s.drops["frame_rate"]++
		frame = nil
	case frame != nil && now.Sub(arrivedAt) > maxQueueDelay:
		s.delayedCount++
	}
	return session, frame
}

// ListSessions returns the sessions in a random but fixed order, which does not depend on any phone's traffic.
func (s *Server) ListSessions() []*Session {
	s.mutex.Lock()
	sessions := slices.AppendSeq(make([]*Session, 0, len(s.byDevice)), maps.Values(s.byDevice))
	sessions = slices.DeleteFunc(sessions, func(session *Session) bool { return session.active == nil })
	s.mutex.Unlock()
	slices.SortFunc(sessions, func(a, b *Session) int { return cmp.Compare(a.order, b.order) })
	return sessions
}

// GetStatistics returns a copy of the totals.
func (s *Server) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Statistics{
		SessionCount: len(s.byIndex), Handshakes: s.handshakeCount, DelayedFrames: s.delayedCount,
		Retransmissions: s.retransmissionCount, Drops: maps.Clone(s.drops),
	}
}

// CountDevices returns the number of devices with a valid token that have a session, or are about to confirm one.
func (s *Server) CountDevices() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.byIndex) + len(s.pending.countsByDevice)
}

// AllowSilence adds extra to Config.IdleTimeout, for the phones that are told now to send nothing for that long. It
// does not apply to a session whose periodic frames are more frequent than that timeout.
func (s *Server) AllowSilence(extra time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.extraSilence, s.silenceAllowedAt = extra, time.Now()
}

// getIdleTimeout takes the period of a session's last periodic frame, or 0. It is called with s.mutex held.
func (s *Server) getIdleTimeout(now time.Time, period time.Duration) time.Duration {
	isRegular := period > 0 && period < s.config.IdleTimeout
	if extended := s.config.IdleTimeout + s.extraSilence; !isRegular && now.Sub(s.silenceAllowedAt) < extended {
		return extended
	}
	return s.config.IdleTimeout
}

// SetIsolated sets whether the validator is cut off from the others. The phones learn a change at once.
func (s *Server) SetIsolated(isIsolated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIsolated == isIsolated {
		return
	}
	s.isIsolated = isIsolated
	now := time.Now()
	for _, session := range s.byIndex {
		session.active.isIsolated = isIsolated
		_ = session.active.enqueue(outgoingFrame{deadline: now.Add(maxTimeout)}) // The frames of a full queue carry the flag too.
		s.advanceSession(now, session)
	}
}

func (s *Server) countDrop(reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drops[reason]++
}

// advanceSession sends what is due, then reschedules or removes session. The caller holds s.mutex.
//
// A deadline that moves later, as the idle timeout does with each datagram, stays where it is until it is reached.
func (s *Server) advanceSession(now time.Time, session *Session) {
	deadline := session.advance(now)
	if deadline.IsZero() {
		s.removeSession(session)
		return
	}
	if offset := deadline.Sub(s.startedAt); session.deadline == 0 || offset < session.deadline {
		session.deadline = offset
		s.deadlines.Push(offset, session)
		s.armTimer(now, deadline)
	}
}

func (s *Server) armTimer(now, deadline time.Time) {
	if deadline = deadline.Add(timerGranularity / 2); s.timerDeadline.IsZero() || deadline.Add(timerGranularity/2).Before(s.timerDeadline) {
		s.timerDeadline = deadline
		s.timer.Reset(deadline.Sub(now))
	}
}

func (s *Server) handleTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for s.deadlines.Len() > 0 && s.deadlines.PeekKey() <= now.Sub(s.startedAt) {
		if deadline, session := s.deadlines.Pop(); deadline == session.deadline {
			session.deadline = 0
			s.advanceSession(now, session)
		}
	}
	s.pending.removeExpired(now)
	s.timerDeadline = time.Time{}
	if s.deadlines.Len() > 0 {
		s.armTimer(now, s.startedAt.Add(s.deadlines.PeekKey()+timerGranularity/2))
	}
}

func (s *Server) removeSession(session *Session) {
	session.dropActive()
	delete(s.byDevice, session.deviceKey)
	session.deadline = 0
}
