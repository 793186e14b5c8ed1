package udp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The bursts leave the reader waiting, polling, and waiting again after a flood.
func TestEveryDatagramIsReadAtAnyRate(t *testing.T) {
	counts := make(chan int, 4*maxPolledCount)
	conn, err := Listen("127.0.0.1:0", func(batch []Datagram) { counts <- len(batch) })
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for range 10 {
		for _, burstSize := range []int{1, minPolledCount, 2 * minPolledCount, 1, 1, maxPolledCount + 1, 1} {
			for range burstSize {
				conn.Send([]Datagram{{Address: conn.LocalAddress(), Data: []byte{1}}})
			}
			for missingCount := burstSize; missingCount > 0; {
				select {
				case count := <-counts:
					missingCount -= count
				case <-time.After(time.Minute):
					t.Fatalf("%d of %d datagrams were not read", missingCount, burstSize)
				}
			}
		}
	}
}

func TestSmallBufferAndItsDropsAreReported(t *testing.T) {
	const bufferSize, datagramCount = 8 << 10, 200
	isReleased := make(chan struct{})
	defer close(isReleased)
	conn, err := Listen("127.0.0.1:0", func([]Datagram) { <-isReleased })
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	socket := conn.(*blockingSocket)
	if err := unix.SetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferSize); err != nil {
		t.Fatal(err)
	}
	if size := socket.GetBufferSize(); size != bufferSize {
		t.Errorf("buffer size is %d, expected %d", size, bufferSize)
	}
	for range datagramCount {
		conn.Send([]Datagram{{Address: conn.LocalAddress(), Data: make([]byte, 1000)}})
	}
	if count := socket.GetDrops()["socket_receive_overflow"]; count == 0 || count >= datagramCount {
		t.Errorf("%d of %d datagrams count as dropped, expected most of them", count, datagramCount)
	}
}
