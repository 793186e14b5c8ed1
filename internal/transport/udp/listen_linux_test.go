package udp

import "testing"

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
	if err := socket.socket.SetReadBuffer(bufferSize); err != nil {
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
