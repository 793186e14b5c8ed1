package mesh

import (
	"net/netip"
	"slices"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: datagrams go only to an address that the roster gives the peer.

// addressState is the part of a peer that chooses among its addresses.
type addressState struct {
	remote netip.AddrPort
	// local is the address of this host that the peer sends to, which its firewall expects answers from.
	local netip.Addr
}

func (p *peer) hasAddress(address netip.AddrPort) bool {
	return address == p.Address || slices.Contains(p.Alternatives, address)
}

// getReturnPath returns where to answer received.
func (p *peer) getReturnPath(received udp.Datagram) addressState {
	if p.hasAddress(received.Address) {
		return addressState{received.Address, received.Local}
	}
	if received.Local.Is4() == p.remote.Addr().Is4() {
		return addressState{p.remote, received.Local}
	}
	return p.addressState
}

// selectNextAddress is called when a handshake gets no answer.
func (p *peer) selectNextAddress() {
	next := slices.Index(p.Alternatives, p.remote) + 1
	if p.addressState = (addressState{remote: p.Address}); next < len(p.Alternatives) {
		p.remote = p.Alternatives[next]
	}
}

func (a addressState) buildDatagram(data []byte) udp.Datagram {
	return udp.Datagram{Address: a.remote, Local: a.local, Data: data}
}
