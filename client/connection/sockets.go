package connection

import (
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/bilvana/mixledger/internal/transport/timedio"
	"github.com/bilvana/mixledger/internal/transport/tunnel"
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

// transport is one of the Connection's two sockets.
type transport struct {
	io.Closer
	// send has the contract of Socket.Send. eventTime is that of the event that caused data.
	send func(eventTime time.Time, to endpoint, data []byte)
	// waitForArrivals, unless it is nil, is timedio.UDPSocket.WaitForArrivals.
	waitForArrivals func()
}

// openTransport returns the transport of an application's Socket, which sends at once.
func (c *Connection) openTransport(listen ListenFunc) (*transport, error) {
	socket, err := listen(func(from netip.AddrPort, data []byte) { c.handleDatagram(time.Now(), from, data) })
	if err != nil {
		return nil, err
	}
	return &transport{socket, func(_ time.Time, to endpoint, data []byte) {
		if named, ok := socket.(hostSocket); ok {
			named.SendToHost(to.host, to.address, data)
		} else {
			socket.Send(to.address, data)
		}
	}, nil}, nil
}

func (c *Connection) openPrimary() (*transport, error) {
	if c.config.Listen != nil {
		return c.openTransport(c.config.Listen)
	}
	socket, err := timedio.ListenUDP(c.sendDelay, c.handleDatagram)
	if err != nil {
		return nil, err
	}
	return &transport{socket, func(eventTime time.Time, to endpoint, data []byte) {
		socket.SendAfter(eventTime, to.address, data)
	}, socket.WaitForArrivals}, nil
}

// openFallback returns nil if there is none.
func (c *Connection) openFallback() (*transport, error) {
	if c.config.ListenFallback != nil {
		return c.openTransport(c.config.ListenFallback)
	}
	if c.config.Listen != nil {
		return nil, nil
	}
	client := tunnel.NewTimedClient(net.Dialer{}, c.sendDelay, c.handleDatagram)
	client.BlockInterval = c.genesis.Parameters.BlockInterval
	return &transport{client, func(eventTime time.Time, to endpoint, data []byte) {
		client.SendAfter(eventTime, to.host, to.address, data)
	}, nil}, nil
}
