package phonelink

import (
	"bytes"
	"net/netip"
	"slices"
)

// A phone takes silence for a failure, and its search costs the entries several times the datagrams of a session. That
// would keep an overloaded entry overloaded. So a request that has waited too long for an answer gets a deferral, which
// has its ID and costs no public-key work. See journal/admission.md.

// deferRequests sends each source among requests one deferral.
func (s *Server) deferRequests(requests []request) {
	isDeferred := make(map[netip.AddrPort]bool)
	for _, received := range requests {
		if source := received.from.remote; !isDeferred[source] && received.data[0] != typeLookupRequest {
			isDeferred[source] = true
			s.sendLowPriority(received.from, slices.Concat([]byte{typeDeferral}, received.data[1:handshakeHeaderSize]))
		}
	}
}

func isDeferral(datagram []byte) bool {
	return len(datagram) == handshakeHeaderSize && datagram[0] == typeDeferral
}

// MatchesDeferral reports whether datagram says that the entry had no time for this attempt.
func (h *Handshake) MatchesDeferral(datagram []byte) bool {
	return isDeferral(datagram) && h.hasAttemptID(datagram)
}

// MatchesDeferral reports whether datagram says that the validator had no time for r.
func (r StatusRequest) MatchesDeferral(datagram []byte) bool {
	return isDeferral(datagram) && bytes.Equal(datagram[1:], r[1:statusHeaderSize])
}
