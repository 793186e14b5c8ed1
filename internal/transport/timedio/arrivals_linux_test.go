package timedio

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

func TestWaitForArrivalsFollowsTheDeliveryOfEarlierDatagrams(t *testing.T) {
	const datagramCount = 3
	var deliveredCount atomic.Int32
	socket, err := ListenUDP(0, func(time.Time, netip.AddrPort, []byte) {
		time.Sleep(20 * time.Millisecond)
		deliveredCount.Add(1)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.WaitForArrivals() // It returns after Close too.
	defer socket.Close()
	socket.WaitForArrivals()
	address := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: socket.writer.conn.LocalAddr().(*net.UDPAddr).Port}
	sender, err := net.DialUDP("udp", nil, address)
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	// The kernel enables timestamps asynchronously, and can defer a loopback delivery.
	const kernelDelay = 30 * time.Millisecond
	time.Sleep(kernelDelay)
	for range datagramCount {
		if _, err := sender.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(kernelDelay)
	if socket.WaitForArrivals(); deliveredCount.Load() != datagramCount {
		t.Errorf("%d datagrams were delivered, expected %d", deliveredCount.Load(), datagramCount)
	}
}
