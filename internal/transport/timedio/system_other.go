//go:build !linux

package timedio

import (
	"net"
	"syscall"
	"time"
)

func enableTimestamps(syscall.Conn) {}

func parseArrivalTime([]byte) time.Time { return time.Now() }

func hasDatagram(*net.UDPConn) bool { return false }

func waitForDatagram(*net.UDPConn) bool { return false }

func readStream(conn *net.TCPConn, buffer []byte) (size int, arrivalTime time.Time, err error) {
	size, err = conn.Read(buffer)
	return size, time.Now(), err
}

// performWrites makes each write at its departure.
func performWrites(batch []queuedWrite) {
	for _, write := range batch {
		time.Sleep(time.Until(write.departure))
		err := write.conn.SetWriteDeadline(time.Now().Add(time.Second)) // A full buffer must not stop the other sockets.
		if socket, isUDP := write.conn.(*net.UDPConn); isUDP {
			_, err = socket.WriteToUDPAddrPort(write.data, write.to)
		} else if err == nil {
			_, err = write.conn.Write(write.data)
		}
		if err != nil {
			write.reportFailure()
		}
	}
}
