package phonelink

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"math"
	"slices"
)

// A lookup fetches one roster transition from any validator, without a session or a key: the
// phone may know nothing current about that validator but its address. Transitions are public,
// and the phone verifies them from genesis.

const (
	// lookupSize is the size of a request, whose padding prevents amplification, and the limit of a response.
	lookupSize = 800
	// Both datagrams start with the type, a random ID (8), the roster epoch (4) and the offset (2).
	lookupHeaderSize = 1 + 8 + 4 + 2
	lookupChunkSize  = lookupSize - lookupHeaderSize - 2
)

// Lookup is the download of one transition from one validator.
type Lookup struct {
	prefix   []byte // ID and epoch
	received []byte
	cookie   [cookieSize]byte
}

// NewLookup returns a download of the transition that leaves the roster of epoch.
func NewLookup(epoch uint32) *Lookup {
	id := make([]byte, 8)
	_, _ = rand.Read(id)
	return &Lookup{prefix: binary.BigEndian.AppendUint32(id, epoch)}
}

func (l *Lookup) buildHeader(datagramType byte) []byte {
	return binary.BigEndian.AppendUint16(append([]byte{datagramType}, l.prefix...), uint16(len(l.received)))
}

// BuildRequest returns the request for the next chunk.
func (l *Lookup) BuildRequest() []byte {
	return slices.Concat(l.buildHeader(typeLookupRequest), make([]byte, lookupSize-lookupHeaderSize-cookieSize), l.cookie[:])
}

// AcceptChallenge reports whether datagram is a congested validator's cookie for l. BuildRequest then includes it.
func (l *Lookup) AcceptChallenge(datagram []byte) bool {
	return acceptSourceChallenge(datagram, l.prefix, l.cookie[:])
}

// MatchesResponse reports whether datagram answers the current request.
func (l *Lookup) MatchesResponse(datagram []byte) bool {
	return len(datagram) >= lookupHeaderSize+2 && bytes.HasPrefix(datagram, l.buildHeader(typeLookupResponse))
}

// AddResponse consumes a datagram for which MatchesResponse is true. Once isFinished, transition
// holds the unverified result, which is empty if the validator has no later roster.
func (l *Lookup) AddResponse(datagram []byte) (transition []byte, isFinished bool) {
	total, chunk := int(binary.BigEndian.Uint16(datagram[lookupHeaderSize:])), datagram[lookupHeaderSize+2:]
	l.received = append(l.received, chunk...)
	return l.received, len(l.received) >= total || len(chunk) < lookupChunkSize
}

func (s *Server) answerLookup(lookup request) (dropReason string) {
	if s.config.ReadTransition == nil {
		return "not_ready"
	}
	transition := s.config.ReadTransition(binary.BigEndian.Uint32(lookup.data[1+8:]))
	if len(transition) > math.MaxUint16 {
		return "transition_too_large"
	}
	chunk := transition[min(int(binary.BigEndian.Uint16(lookup.data[1+8+4:])), len(transition)):]
	header := binary.BigEndian.AppendUint16(slices.Concat([]byte{typeLookupResponse}, lookup.data[1:lookupHeaderSize]), uint16(len(transition)))
	s.sendLowPriority(lookup.from, append(header, chunk[:min(len(chunk), lookupChunkSize)]...))
	return ""
}

// ParseLookupRequest returns the roster epoch that datagram asks for, if it is a lookup request.
func ParseLookupRequest(datagram []byte) (epoch uint32, isLookupRequest bool) {
	if len(datagram) != lookupSize || datagram[0] != typeLookupRequest {
		return 0, false
	}
	return binary.BigEndian.Uint32(datagram[1+8:]), true
}

// IsLookupResponse reports whether datagram has the type of a lookup response.
func IsLookupResponse(datagram []byte) bool {
	return len(datagram) > 0 && datagram[0] == typeLookupResponse
}
