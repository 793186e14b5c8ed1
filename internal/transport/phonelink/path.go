package phonelink

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: frames go only to an address at which the phone has received a secret, either the
// handshake response or a path challenge. A forged source address therefore redirects nothing.

const (
	cookieSize = 8
	// sourceCookieSeconds is the longest time for which a source cookie is valid.
	sourceCookieSeconds = 120
)

// path is a phone's address and the address of this host that the phone sends to.
type path struct {
	remote netip.AddrPort
	local  netip.Addr
}

func (s *Server) sendDatagram(to path, data []byte) {
	s.config.Send(udp.Datagram{Address: to.remote, Local: to.local, Data: data})
}

func (s *Server) sendLowPriority(to path, data []byte) {
	if s.config.SendLowPriority == nil {
		s.sendDatagram(to, data)
		return
	}
	s.config.SendLowPriority(udp.Datagram{Address: to.remote, Local: to.local, Data: data})
}

// computeCookie returns a secret for an address, so that validation needs no state.
func (s *Server) computeCookie(kind byte, remote netip.AddrPort, context uint32) []byte {
	address := remote.Addr().As16()
	input := binary.BigEndian.AppendUint16(append([]byte{kind}, address[:]...), remote.Port())
	mac := hmac.New(sha256.New, s.secret[:])
	mac.Write(binary.BigEndian.AppendUint32(input, context))
	return mac.Sum(nil)[:cookieSize]
}

func (s *Session) computePathCookie(candidate path) []byte {
	return s.server.computeCookie(typePathChallenge, candidate.remote, s.active.index)
}

// checkSourceCookie reports whether received ends with the cookie of its source address. It answers any other request
// with that cookie.
func (s *Server) checkSourceCookie(received request) bool {
	period := uint32(received.receivedAt.Unix() / sourceCookieSeconds)
	cookie := s.computeCookie(typeSourceChallenge, received.from.remote, period)
	if hmac.Equal(received.data[len(received.data)-cookieSize:], cookie) {
		return true
	}
	attemptID := received.data[1:handshakeHeaderSize]
	s.sendLowPriority(received.from, slices.Concat([]byte{typeSourceChallenge}, attemptID, cookie))
	return false
}

// acceptSourceChallenge reports whether datagram is a cookie for the request whose ID starts with id, and then copies it
// to cookie. Only the first counts, so that a validator cannot have a request repeated without end.
func acceptSourceChallenge(datagram, id, cookie []byte) bool {
	if len(datagram) != handshakeHeaderSize+cookieSize || datagram[0] != typeSourceChallenge ||
		!bytes.HasPrefix(id, datagram[1:handshakeHeaderSize]) || [cookieSize]byte(cookie) != [cookieSize]byte{} {
		return false
	}
	copy(cookie, datagram[handshakeHeaderSize:])
	return [cookieSize]byte(cookie) != [cookieSize]byte{}
}

// acceptPathResponse moves the session to from. Only the newest datagram does, so a delayed one cannot move it back.
func (s *Session) acceptPathResponse(from path, received packet) error {
	if !hmac.Equal(received.payload, s.computePathCookie(from)) {
		return ErrMalformed
	}
	if s.active.isNewest(received.counter) {
		s.path = from
	}
	return nil
}
