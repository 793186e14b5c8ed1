package mesh

import (
	"net/netip"
	"slices"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Invariant: datagrams go only to an IP address that the roster gives the peer. The port is the one that the peer
// used in the last handshake, since a NAT may change it and admit answers only there.

// addressState is the part of a peer that chooses among its addresses.
type addressState struct {
	remote netip.AddrPort
	// local is the address of this host that the peer sends to, which its firewall expects answers from.
	local netip.Addr
}

// sourceState is the part of a peer that records where its datagrams came from.
type sourceState struct {
	// translatedAddress is the source of the last handshake if the roster has only its IP address, or else invalid.
	translatedAddress netip.AddrPort
	// unlistedHost is the source of the last initiation if the roster lacks that IP address, or else invalid.
	unlistedHost netip.Addr
}

// ListAddresses returns Address and Alternatives.
func (p *Peer) ListAddresses() []netip.AddrPort {
	return append([]netip.AddrPort{p.Address}, p.Alternatives...)
}

func (p *peer) hasAddress(address netip.AddrPort) bool {
	return address == p.Address || slices.Contains(p.Alternatives, address)
}

// FindAddress returns the peer's address on host, or an invalid one.
func (p *Peer) FindAddress(host netip.Addr) netip.AddrPort {
	for _, address := range p.ListAddresses() {
		if address.Addr() == host {
			return address
		}
	}
	return netip.AddrPort{}
}

// getReturnPath returns where to answer received.
func (p *peer) getReturnPath(received udp.Datagram) addressState {
	if p.FindAddress(received.Address.Addr()).IsValid() {
		return addressState{received.Address, received.Local}
	}
	if received.Local.Is4() == p.remote.Addr().Is4() {
		return addressState{p.remote, received.Local}
	}
	return p.addressState
}

// adoptReturnPath sends all later datagrams along the return path of received, which is authentic and no replay.
func (p *peer) adoptReturnPath(received udp.Datagram) {
	p.addressState, p.translatedAddress = p.getReturnPath(received), netip.AddrPort{}
	if !p.hasAddress(p.remote) {
		p.translatedAddress = p.remote
	}
}

func (p *peer) recordInitiationSource(host netip.Addr) {
	if p.unlistedHost = host; p.FindAddress(host).IsValid() {
		p.unlistedHost = netip.Addr{}
	}
}

// dropOutdatedAddresses is called after the peer's roster entry was replaced.
func (p *peer) dropOutdatedAddresses() {
	if !p.FindAddress(p.translatedAddress.Addr()).IsValid() || p.hasAddress(p.translatedAddress) {
		p.translatedAddress = netip.AddrPort{}
	}
	if !slices.Contains(p.listCandidateAddresses(), p.remote) {
		p.addressState = addressState{remote: p.Address}
	}
	p.recordInitiationSource(p.unlistedHost)
}

func (p *peer) listCandidateAddresses() []netip.AddrPort {
	if p.translatedAddress.IsValid() {
		return append(p.ListAddresses(), p.translatedAddress)
	}
	return p.ListAddresses()
}

// selectNextAddress is called when a handshake gets no answer.
func (p *peer) selectNextAddress() {
	candidates := p.listCandidateAddresses()
	p.addressState = addressState{remote: candidates[(slices.Index(candidates, p.remote)+1)%len(candidates)]}
}

// getPublishedAddress returns the address that a phone would use in place of the one in use.
func (p *peer) getPublishedAddress() netip.AddrPort {
	if p.hasAddress(p.remote) {
		return p.remote
	}
	return p.FindAddress(p.remote.Addr())
}

func (a addressState) buildDatagram(data []byte) udp.Datagram {
	return udp.Datagram{Address: a.remote, Local: a.local, Data: data}
}
