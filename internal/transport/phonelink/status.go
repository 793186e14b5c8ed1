package phonelink

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
)

// statusSize is the size of a status request and its response: type, random ID (4), flags (1) and height (8).
const (
	statusHeaderSize = 1 + 4
	statusSize       = statusHeaderSize + 1 + 8
)

// The flags of a status response.
const (
	statusFlagAvailable = 1 << iota
	statusFlagRoom
)

// PeerStatus is a validator's unauthenticated claim. It tells a phone whether a handshake is worth its data, and a
// removed validator whether its successors have continued the chain.
type PeerStatus struct {
	Height uint64
	// IsAvailable is set by an entry that accepts phones and is not isolated.
	IsAvailable bool
	// HasRoom is set if that entry could also serve the phones that an overloaded one would leave to it.
	HasRoom bool
}

// StatusRequest is the datagram that asks a validator of any layer for its PeerStatus.
type StatusRequest []byte

// NewStatusRequest returns a request. With isFullSize, it and its response have the size of the largest datagram.
func NewStatusRequest(isFullSize bool) StatusRequest {
	size := statusSize
	if isFullSize {
		size = maxDatagramSize
	}
	datagram := make([]byte, size)
	datagram[0] = typeStatusRequest
	_, _ = rand.Read(datagram[1:statusHeaderSize])
	return datagram
}

// AcceptChallenge reports whether datagram is a congested validator's cookie for r, which then holds it.
func (r StatusRequest) AcceptChallenge(datagram []byte) bool {
	return acceptSourceChallenge(datagram, r[1:], r[len(r)-cookieSize:])
}

// ReadResponse returns the status in datagram, if that answers r.
func (r StatusRequest) ReadResponse(datagram []byte) (status PeerStatus, matches bool) {
	if len(datagram) != len(r) || datagram[0] != typeStatusResponse ||
		!bytes.Equal(datagram[1:statusHeaderSize], r[1:statusHeaderSize]) {
		return PeerStatus{}, false
	}
	fields := datagram[statusHeaderSize:]
	return PeerStatus{
		IsAvailable: fields[0]&statusFlagAvailable != 0, HasRoom: fields[0]&statusFlagRoom != 0, Height: binary.BigEndian.Uint64(fields[1:]),
	}, true
}

// IsStatusResponse reports whether datagram has the type of a status response.
func IsStatusResponse(datagram []byte) bool {
	return len(datagram) > 0 && datagram[0] == typeStatusResponse
}

func (s *Server) answerStatus(received request) {
	response := make([]byte, len(received.data))
	response[0] = typeStatusResponse
	copy(response[1:statusHeaderSize], received.data[1:])
	s.mutex.Lock()
	isIsolated := s.isIsolated
	s.mutex.Unlock()
	if !isIsolated && s.config.BuildHandshakeFrame() != nil {
		response[statusHeaderSize] = statusFlagAvailable
		if s.config.HasRoom != nil && s.config.HasRoom() {
			response[statusHeaderSize] |= statusFlagRoom
		}
	}
	if s.config.GetHeight != nil {
		binary.BigEndian.PutUint64(response[statusHeaderSize+1:], s.config.GetHeight())
	}
	s.sendLowPriority(received.from, response)
}
