package udp

import "net"

// SendFromNewPort sends datagram from a socket that exists only for it. A failure is a lost datagram.
func SendFromNewPort(datagram Datagram) {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(datagram.Address))
	if err == nil {
		_, _ = socket.Write(datagram.Data)
		_ = socket.Close()
	}
}
