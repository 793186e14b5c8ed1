package connection

import (
	"net"
	"net/netip"

	"github.com/bilvana/mixledger/internal/transport/tunnel"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Socket sends datagrams from one local UDP port.
type Socket interface {
	// Send must neither block, retain data, nor call the receive function synchronously.
	Send(to netip.AddrPort, data []byte)
	Close() error
}

// hostSocket is a Socket that can tell the destination under which host name it was reached.
type hostSocket interface {
	SendToHost(host string, to netip.AddrPort, data []byte)
}

// ListenFunc opens a Socket that passes each datagram to receive. data need only be valid during the call.
type ListenFunc func(receive func(from netip.AddrPort, data []byte)) (Socket, error)

// ListenWebSocket is the default Config.ListenFallback. It carries datagrams over WebSocket and TLS,
// to the TCP port with the number of the destination's UDP port.
func ListenWebSocket(receive func(from netip.AddrPort, data []byte)) (Socket, error) {
	return tunnel.NewClient(net.Dialer{}, receive), nil
}

type udpSocket struct{ udp.Conn }

func (s udpSocket) Send(to netip.AddrPort, data []byte) {
	s.Conn.Send([]udp.Datagram{{Address: to, Data: data}})
}

func listenUDP(receive func(from netip.AddrPort, data []byte)) (Socket, error) {
	conn, err := udp.Listen(":0", func(batch []udp.Datagram) {
		for _, datagram := range batch {
			receive(datagram.Address, datagram.Data)
		}
	})
	if err != nil {
		return nil, err
	}
	return udpSocket{conn}, nil
}
