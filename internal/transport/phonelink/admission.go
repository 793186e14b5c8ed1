package phonelink

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/bilvana/mixledger/internal/crypto/token"
)

const authorityRefreshInterval = 100 * time.Millisecond

// answerRequest does the X25519 operations of a handshake through exchange.
func (s *Server) answerRequest(received request, exchange noise.DHFunc) (dropReason string) {
	switch received.data[0] {
	case typeLookupRequest:
		return s.answerLookup(received)
	case typeStatusRequest:
		s.answerStatus(received)
		return ""
	}
	id := initiationID{[keySize]byte(received.data[handshakeHeaderSize:]), received.from}
	response := s.findResponse(id)
	if response == nil {
		response, dropReason = s.answerInitiation(id, received, exchange)
	}
	if response == nil {
		return dropReason
	}
	send := s.sendLowPriority
	if s.takeResponseQuota(id) {
		send = s.sendDatagram
	}
	send(received.from, slices.Concat([]byte{typeResponse}, received.data[1:handshakeHeaderSize], response))
	return dropReason
}

// answerInitiation returns the Noise message that answers initiation, if any, and the reason if it admitted no phone.
func (s *Server) answerInitiation(id initiationID, initiation request, exchange noise.DHFunc) (response []byte, dropReason string) {
	// This drop is silent, which spares both sides the public-key work.
	handshakeFrame := s.config.BuildHandshakeFrame()
	if handshakeFrame == nil {
		return nil, "not_ready"
	}
	state, err := newNoiseState(exchange, s.config.NetworkID, s.keyPair, nil)
	if err != nil {
		return nil, "handshake_error"
	}
	deviceToken, _, _, err := state.ReadMessage(nil, initiation.data[handshakeHeaderSize:initiationSize])
	if err != nil {
		return nil, "malformed"
	}
	deviceKey := [32]byte(state.PeerStatic())
	expiry, tokenErr := s.verifier.Verify(deviceToken, deviceKey, initiation.networkTime)
	index, status := s.reserveIndex(deviceKey)

	payload := []byte{status}
	switch {
	case errors.Is(tokenErr, token.ErrExpired):
		payload[0], dropReason = statusTokenExpired, "token_expired"
	case tokenErr != nil:
		payload[0], dropReason = statusTokenInvalid, "token_invalid"
	case len(handshakeFrame) > MaxHandshakeFrameSize:
		payload[0], dropReason = statusNotReady, "handshake_frame_too_large"
	case status == statusNotReady:
		dropReason = "session_limit"
	default:
		payload = appendIndex(payload, index)
		holdTime := min((time.Since(initiation.receivedAt) + s.getSendDelay()).Milliseconds(), math.MaxUint16)
		payload = binary.BigEndian.AppendUint16(appendTime(payload, initiation.networkTime), uint16(holdTime))
		payload = append(append(payload, initiation.data[attemptIDSize]), handshakeFrame...)
	}
	response, receiveState, sendState, err := state.WriteMessage(nil, payload)
	if err != nil {
		return nil, "malformed"
	}
	if dropReason == "" {
		authority := s.verifier.FindAuthority(deviceToken)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		now := time.Now()
		s.pending.add(&pendingHandshake{
			id: id, response: response, deviceKey: deviceKey, respondedAt: now, tokenExpiry: now.Add(expiry.Sub(initiation.networkTime)),
			link:      &channel{sendKeys: newSessionKeys(sendState.UnsafeKey()), receiveKeys: newSessionKeys(receiveState.UnsafeKey()), index: index},
			authority: authority,
		})
		s.handshakeCount++
	}
	return response, dropReason
}

// reserveIndex returns a session index and the response's status. Only this goroutine
// introduces indexes, so the result stays unused if no other request of its batch has it.
func (s *Server) reserveIndex(deviceKey [32]byte) (index uint32, status byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index = rand.Uint32N(indexLimit); s.byIndex[index] != nil || s.pending.byIndex[index] != nil || slices.Contains(s.reservedIndexes, index); {
		index = rand.Uint32N(indexLimit)
	}
	s.reservedIndexes = append(s.reservedIndexes, index)
	switch {
	case !s.hasCapacity(deviceKey):
		return index, statusNotReady
	case s.isIsolated:
		return index, statusAcceptedIsolated
	}
	return index, statusAccepted
}

func (s *Server) hasCapacity(deviceKey [32]byte) bool {
	return s.byDevice[deviceKey] != nil || len(s.byDevice) < s.config.MaxSessions
}

// isCurrentAuthority reports whether authority's tokens are still valid. The caller holds s.mutex.
func (s *Server) isCurrentAuthority(now time.Time, authority [32]byte) bool {
	if now.Sub(s.authoritiesListedAt) >= authorityRefreshInterval || !slices.Contains(s.authorities, authority) {
		s.authorities, s.authoritiesListedAt = s.config.ListTokenAuthorities(), now
	}
	return slices.Contains(s.authorities, authority)
}
