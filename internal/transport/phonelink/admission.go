package phonelink

import (
	"container/heap"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/token"
)

const (
	maxQueuedInitiations = 2048
	// After maxInitiationAge the phone has repeated its initiation or given up.
	maxInitiationAge = 1500 * time.Millisecond
	// handshakeInterval limits handshakes, valid or not, to about half a core.
	handshakeInterval = 500 * time.Microsecond
)

type initiation struct {
	from                    netip.AddrPort
	data                    []byte
	receivedAt, networkTime time.Time
}

func (s *Server) queueInitiation(from netip.AddrPort, data []byte) {
	now, networkTime := time.Now(), s.config.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.initiations) == maxQueuedInitiations || !s.handshakeLimiter.allow(now, handshakeInterval, maxQueuedInitiations) {
		s.drops["handshake_rate"]++
		return
	}
	s.initiations <- initiation{from: from, data: slices.Clone(data), receivedAt: now, networkTime: networkTime}
}

func (s *Server) runHandshakes() {
	for {
		select {
		case request := <-s.initiations:
			if dropReason := s.answerInitiation(request); dropReason != "" {
				s.countDrop(dropReason)
			}
		case <-s.closed:
			return
		}
	}
}

// answerInitiation responds to request and returns the reason if it admitted no phone.
func (s *Server) answerInitiation(request initiation) (dropReason string) {
	// These two drops are silent, which spares both sides the public-key work.
	if time.Since(request.receivedAt) > maxInitiationAge {
		return "handshake_stale"
	}
	welcome := s.config.Welcome()
	if welcome == nil {
		return "not_ready"
	}
	state, err := newNoiseState(s.config.NetworkID, s.keyPair, nil)
	if err != nil {
		return "handshake_error"
	}
	deviceToken, _, _, err := state.ReadMessage(nil, request.data[handshakeHeaderSize:])
	if err != nil {
		return "malformed"
	}
	deviceKey := [32]byte(state.PeerStatic())
	expiry, tokenErr := s.verifier.Verify(deviceToken, deviceKey, request.networkTime)
	// Only this goroutine adds sessions and indexes, so they stay unused until addChannel.
	index, mailbox, hasCapacity := s.chooseIdentifiers(deviceKey)

	var payload []byte
	switch {
	case errors.Is(tokenErr, token.ErrExpired):
		payload, dropReason = []byte{statusTokenExpired}, "token_expired"
	case tokenErr != nil:
		payload, dropReason = []byte{statusTokenInvalid}, "token_invalid"
	case len(welcome) > MaxWelcomeSize:
		payload, dropReason = []byte{statusNotReady}, "welcome_too_large"
	case !hasCapacity:
		payload, dropReason = []byte{statusNotReady}, "session_limit"
	default:
		payload = binary.BigEndian.AppendUint32([]byte{statusAccepted}, index)
		payload = appendTime(binary.BigEndian.AppendUint64(payload, mailbox), request.networkTime)
		holdTime := min(time.Since(request.receivedAt).Milliseconds(), math.MaxUint16)
		payload = append(binary.BigEndian.AppendUint16(payload, uint16(holdTime)), welcome...)
	}
	header := append([]byte{typeResponse}, request.data[1:handshakeHeaderSize]...)
	response, receiveState, sendState, err := state.WriteMessage(header, payload)
	if err != nil {
		return "malformed"
	}
	if dropReason == "" {
		link := &channel{sendCipher: sendState.Cipher(), receiveCipher: receiveState.Cipher(), index: index}
		s.addChannel(deviceKey, mailbox, link, expiry.Sub(request.networkTime))
	}
	s.config.Send(request.from, response)
	return dropReason
}

// chooseIdentifiers returns an unused session index, and the device's mailbox or an unused one.
func (s *Server) chooseIdentifiers(deviceKey [32]byte) (index uint32, mailbox uint64, hasCapacity bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		var random [12]byte
		_, _ = rand.Read(random[:])
		index, mailbox = binary.BigEndian.Uint32(random[:]), binary.BigEndian.Uint64(random[4:])
		if s.byIndex[index] != nil || mailbox == 0 || s.byMailbox[mailbox] != nil {
			continue
		}
		if session := s.byDevice[deviceKey]; session != nil {
			return index, session.mailbox, true
		}
		return index, mailbox, len(s.byDevice) < s.config.MaxSessions
	}
}

func (s *Server) addChannel(deviceKey [32]byte, mailbox uint64, link *channel, tokenLifetime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	session := s.byDevice[deviceKey]
	if session == nil {
		session = &Session{server: s, deviceKey: deviceKey, mailbox: mailbox}
		s.byDevice[deviceKey], s.byMailbox[mailbox] = session, session
		heap.Push(&s.deadlines, session)
	}
	if len(session.pending) == maxPendingChannels {
		session.dropPending(1)
	}
	link.lastHeard = now
	session.pending = append(session.pending, link)
	if expiry := now.Add(tokenLifetime); expiry.After(session.tokenExpiry) {
		session.tokenExpiry = expiry
	}
	s.byIndex[link.index] = session
	s.handshakeCount++
	s.advanceSession(now, session)
}
