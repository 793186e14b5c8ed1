package udp

import (
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestUrgentDatagramOvertakesABacklog(t *testing.T) {
	const backlogCount = 100
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		isReleased, kinds := make(chan struct{}), make(chan byte, backlogCount+2)
		conn, err := ListenPrioritized(address, func(batch []Datagram) {
			for _, datagram := range batch {
				kinds <- datagram.Data[0]
			}
			<-isReleased
		})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
		if second, err := ListenPrioritized(conn.LocalAddress().String(), nil); err == nil {
			t.Errorf("a second listener has opened %v", second.LocalAddress())
		}
		queues := conn.(*blockingSocket).queues
		if len(queues) == 1 {
			close(isReleased)
			t.Skip("the kernel lacks SO_ATTACH_REUSEPORT_CBPF")
		}
		sender, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(conn.LocalAddress().Port())})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = sender.Close() }()
		_, _ = sender.Write([]byte{urgentTypeLimit})
		<-kinds
		for _, kind := range append(slices.Repeat([]byte{urgentTypeLimit}, backlogCount), urgentTypeLimit-1) {
			_, _ = sender.Write([]byte{kind})
		}
		for deadline := time.Now().Add(time.Minute); queues[0].readMemoryInfo()[unix.SK_MEMINFO_RMEM_ALLOC] == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the urgent queue is empty")
			}
		}
		close(isReleased)
		for index := range backlogCount + 1 {
			if kind := <-kinds; (kind < urgentTypeLimit) != (index == 0) {
				t.Fatalf("datagram %d on %s has the type %#x", index, address, kind)
			}
		}
	}
}

func TestLimitQueueLeavesTheUrgentQueueWhole(t *testing.T) {
	conn, err := ListenPrioritized("127.0.0.1:0", func([]Datagram) {})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	socket := conn.(*blockingSocket)
	if len(socket.queues) == 1 {
		t.Skip("the kernel lacks SO_ATTACH_REUSEPORT_CBPF")
	}
	getSize := func() uint32 { return socket.readMemoryInfo()[unix.SK_MEMINFO_RCVBUF] }
	fullSize, reportedSize := getSize(), socket.GetBufferSize()
	if socket.LimitQueue(16); getSize() >= fullSize || socket.GetBufferSize() != reportedSize {
		t.Errorf("the sizes are %d and %d, expected less than %d, and %d", getSize(), socket.GetBufferSize(), fullSize, reportedSize)
	}
	if socket.LimitQueue(1 << 30); getSize() < fullSize {
		t.Errorf("the size is %d without a limit, expected %d", getSize(), fullSize)
	}
}
