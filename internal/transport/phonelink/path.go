package phonelink

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: frames go only to an address at which the phone has received a secret, either the
// handshake response or a path challenge. A forged source address therefore redirects nothing.

const pathCookieSize = 8

// path is a phone's address and the address of this host that the phone sends to.
type path struct {
	remote netip.AddrPort
	local  netip.Addr
}

func (s *Server) sendDatagram(to path, data []byte) {
	s.config.Send(udp.Datagram{Address: to.remote, Local: to.local, Data: data})
}

// computePathCookie returns the challenge for candidate, so that validation needs no state.
func (s *Session) computePathCookie(candidate path) []byte {
	address := candidate.remote.Addr().As16()
	input := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(address[:], candidate.remote.Port()), s.active.index)
	mac := hmac.New(sha256.New, s.server.secret[:])
	mac.Write(input)
	return mac.Sum(nil)[:pathCookieSize]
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
