package phonenet

import (
	"net/netip"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Links with 3G's and 2G's delays and rates, and neither loss nor jitter.
const (
	Lossless   = "lossless"
	Lossless2G = "lossless-2g"
)

// Datagram is what an observer sees of a datagram.
type Datagram struct {
	At   time.Time
	Size int
}

// Socket is a phone's access link followed by a validator's. Its fields are guarded by the network's mutex.
type Socket struct {
	n       *Network
	address netip.AddrPort
	receive func(netip.AddrPort, []byte)
	// up and down hold the two links in the order in which a datagram crosses them.
	up, down  [2]netem.Link
	IsOffline bool
	// Impair, if set, returns a datagram's added delay, or that it is lost.
	Impair func(isUplink bool, size int) (delay time.Duration, isLost bool)
	Sent   []Datagram
	// Destinations holds the address of each element of Sent.
	Destinations []netip.AddrPort
}

// OpenSocket returns a socket at an unused address. link is Lossless, Lossless2G or a profile of netem.
func (n *Network) OpenSocket(link string, receive func(netip.AddrPort, []byte)) *Socket {
	socket := &Socket{n: n, receive: receive}
	n.Update(func() {
		socket.AssignAddress()
		socket.SetLink(link)
	})
	return socket
}

// SetLink replaces the socket's link. The caller holds the network's mutex.
func (s *Socket) SetLink(name string) {
	profiles := [2]*netem.Profile{
		{Delay: 120 * time.Millisecond, UpBitsPerSecond: 400e3, DownBitsPerSecond: 1500e3},
		{UpBitsPerSecond: 1e9, DownBitsPerSecond: 1e9},
	}
	if name == Lossless2G {
		profiles[0] = &netem.Profile{Delay: 480 * time.Millisecond, UpBitsPerSecond: 40e3, DownBitsPerSecond: 100e3}
	} else if name != Lossless {
		for i, profileName := range []string{name, "home"} {
			var err error
			profiles[i], err = netem.LookupProfile(profileName)
			s.n.Require(err)
		}
	}
	profiles[0].LossBurst = s.n.LossBurst
	phone, validator, seed := profiles[0].ForPhone(), profiles[1].ForValidator(), 2*uint64(s.address.Port())
	s.up = [2]netem.Link{netem.NewLink(phone, netem.Up, seed), netem.NewLink(validator, netem.Down, seed+1)}
	s.down = [2]netem.Link{netem.NewLink(validator, netem.Up, seed+1), netem.NewLink(phone, netem.Down, seed)}
}

func (s *Socket) transmit(links *[2]netem.Link, data []byte, deliver func()) {
	origin := s.n.Chain.Genesis.Time
	at := time.Since(origin)
	for i := range links {
		var outcome netem.Outcome
		if at, outcome = links[i].Transmit(at, udp.Datagram{Address: s.address, Data: data}.WireSize()); outcome != netem.Delivered ||
			s.IsOffline {
			return
		}
	}
	if s.Impair != nil {
		delay, isLost := s.Impair(links == &s.up, len(data))
		if isLost {
			return
		}
		at += delay
	}
	time.AfterFunc(time.Until(gridtimer.Latest(origin.Add(at), s.n.StalledUntil)), deliver)
}

// Send implements the phone's socket.
func (s *Socket) Send(to netip.AddrPort, data []byte) {
	s.n.mutex.Lock()
	defer s.n.mutex.Unlock()
	s.Sent, s.Destinations = append(s.Sent, Datagram{time.Now(), len(data)}), append(s.Destinations, to)
	id, from := chain.ValidatorID(to.Addr().As16()[15]-1), s.address
	if s.n.isRoutable(to) && !s.n.Validators[id].IsDead {
		s.transmit(&s.up, data, func() { s.n.GetServer(id).HandleDatagram(udp.Datagram{Address: from, Data: data}) })
	}
}

// Close implements the phone's socket.
func (s *Socket) Close() error {
	s.n.Update(func() { delete(s.n.sockets, s.address) })
	return nil
}

// isRoutable reports whether address is on the validators' subnet, where the last byte selects one.
func (n *Network) isRoutable(address netip.AddrPort) bool {
	return netip.MustParsePrefix("10.0.0.0/16").Contains(address.Addr()) &&
		!slices.Contains(n.Unroutable, address.String())
}

// AssignAddress moves the socket to an unused address. The caller holds the network's mutex.
func (s *Socket) AssignAddress() {
	delete(s.n.sockets, s.address)
	s.n.portCount++
	s.address = netip.AddrPortFrom(netip.MustParseAddr("10.1.0.1"), s.n.portCount)
	s.n.sockets[s.address] = s
}

type queuedDownlink struct {
	validator *Validator
	from      netip.AddrPort
	udp.Datagram
}

// queueDownlink keeps the order of a server's datagrams. It must not take the network's mutex, because the server's
// lock is held here and is taken after that mutex elsewhere.
func (n *Network) queueDownlink(downlink queuedDownlink) {
	n.downlinkMutex.Lock()
	defer n.downlinkMutex.Unlock()
	n.downlinks = append(n.downlinks, downlink)
	go n.flushDownlinks()
}

func (n *Network) flushDownlinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.downlinkMutex.Lock()
	downlinks := n.downlinks
	n.downlinks = nil
	n.downlinkMutex.Unlock()
	for _, downlink := range downlinks {
		if socket := n.sockets[downlink.Address]; socket != nil && !downlink.validator.IsDead {
			socket.transmit(&socket.down, downlink.Data, func() { socket.receive(downlink.from, downlink.Data) })
		}
	}
}
