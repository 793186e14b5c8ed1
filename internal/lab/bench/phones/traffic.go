package phones

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/netem"
)

// trafficMeter counts, and optionally captures, the datagrams on a worker's phone links.
type trafficMeter struct {
	byteCount atomic.Uint64
	capture   bool
	origin    time.Time // of the captured times

	mutex   sync.Mutex
	packets []record.Packet
}

func (m *trafficMeter) buildObserver(phone uint32) netem.Observer {
	return func(at time.Time, direction netem.Direction, wireBytes int) {
		m.byteCount.Add(uint64(wireBytes))
		if m.capture {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.packets = append(m.packets, record.Packet{TimeMs: at.Sub(m.origin).Milliseconds(), Phone: phone, Bytes: uint16(wireBytes), Uplink: direction == netem.Up})
		}
	}
}

// takePackets returns the captured packets with times from loadStart.
func (m *trafficMeter) takePackets(loadStart time.Time) []record.Packet {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	packets := m.packets
	m.packets = nil
	for i := range packets {
		packets[i].TimeMs -= loadStart.Sub(m.origin).Milliseconds()
	}
	return packets
}

// emulatedSocket adapts a socket behind an emulated link to client.Socket.
type emulatedSocket struct{ netem.Conn }

func (s emulatedSocket) Send(to netip.AddrPort, data []byte) {
	s.Conn.Send([]netem.Datagram{{Address: to, Data: data}})
}

func buildListenFunc(network *netem.PhoneNetwork, profile *netem.Profile, ports portChooser, seed uint64, observer netem.Observer) client.ListenFunc {
	return func(receive func(from netip.AddrPort, data []byte)) (client.Socket, error) {
		seed++ // a reopened link must not repeat the previous one's losses
		conn, err := ports.bindFreePort(func(address string) (netem.Conn, error) {
			return network.Open(profile, address, seed, observer, func(batch []netem.Datagram) {
				for _, datagram := range batch {
					receive(datagram.Address, datagram.Data)
				}
			})
		})
		if err != nil {
			return nil, err
		}
		return emulatedSocket{conn}, nil
	}
}
