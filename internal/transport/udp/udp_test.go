package udp

import (
	"bytes"
	"net/netip"
	"runtime"
	"testing"
	"time"
)

// makeBatch returns runs that exercise segmentation: equal sizes, a shorter last
// datagram, a longer one, and a run longer than one system call takes.
func makeBatch(to netip.AddrPort) (batch []Datagram) {
	sizes := []int{1000, 1000, 1000, 300, 1000, 1400, 1, 9000}
	for range 70 {
		sizes = append(sizes, 50)
	}
	for i, size := range sizes {
		batch = append(batch, Datagram{Address: to, Data: bytes.Repeat([]byte{byte(i)}, size)})
	}
	return batch
}

func openReceiver(t *testing.T, address string) (Conn, chan Datagram) {
	t.Helper()
	received := make(chan Datagram, 1000)
	conn, err := Listen(address, func(batch []Datagram) {
		for _, datagram := range batch {
			received <- Datagram{Address: datagram.Address, Data: bytes.Clone(datagram.Data)}
		}
	})
	if err != nil && address == "[::1]:0" {
		t.Skip("no IPv6 loopback:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn, received
}

func TestBatchArrivesUnchangedAtEachAddress(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			sender, _ := openReceiver(t, address)
			first, firstReceived := openReceiver(t, address)
			second, secondReceived := openReceiver(t, address)
			sender.Send(append(makeBatch(first.LocalAddress()), makeBatch(second.LocalAddress())...))
			for _, received := range []chan Datagram{firstReceived, secondReceived} {
				for i, expected := range makeBatch(sender.LocalAddress()) {
					if datagram := <-received; datagram.Address != expected.Address || !bytes.Equal(datagram.Data, expected.Data) {
						t.Fatalf("datagram %d has %d bytes from %v, expected %d from %v", i, len(datagram.Data), datagram.Address, len(expected.Data), expected.Address)
					}
				}
			}
		})
	}
}

func TestRefusedDatagramDoesNotStopBatch(t *testing.T) {
	conn, received := openReceiver(t, "127.0.0.1:0")
	to := conn.LocalAddress()
	conn.Send([]Datagram{{Address: to, Data: []byte{1}}, {Address: to, Data: make([]byte, MaxDatagramSize+1)}, {Address: to, Data: []byte{2}}})
	if first, second := <-received, <-received; first.Data[0] != 1 || second.Data[0] != 2 {
		t.Errorf("received %v and %v, expected [1] and [2]", first.Data, second.Data)
	}
	if count := conn.(DropCounter).GetDrops()["socket_send_failed"]; count != 1 {
		t.Errorf("%d drops, expected 1", count)
	}
}

func TestPollerReportsSocketUntilItIsRead(t *testing.T) {
	poller, err := NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	socket, err := OpenPolled("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if err := poller.Add(socket, 7); err != nil {
		t.Fatal(err)
	}
	start, batch := time.Now(), makeBatch(socket.LocalAddress())
	socket.Send(batch)
	var receiver Receiver
	for index := 0; index < len(batch); runtime.Gosched() {
		if tokens, _ := poller.AppendReady(nil); len(tokens) == 0 {
			continue
		} else if tokens[0] != 7 {
			t.Fatalf("token is %d, expected 7", tokens[0])
		}
		arrivals, _ := socket.Receive(&receiver)
		for _, arrival := range arrivals {
			if !bytes.Equal(arrival.Data, batch[index].Data) || arrival.ArrivedAt.Before(start.Add(-time.Second)) || arrival.ArrivedAt.After(time.Now()) {
				t.Fatalf("arrival %d has %d bytes, %v after the start", index, len(arrival.Data), arrival.ArrivedAt.Sub(start))
			}
			index++
		}
	}
	if socket.Close() != nil || socket.Close() == nil {
		t.Error("expected the first Close to succeed and the second to fail")
	}
	socket.Send(batch[:1])
	if arrivals, _ := socket.Receive(&receiver); len(arrivals) != 0 || socket.GetDrops()["socket_send_failed"] != 1 {
		t.Error("a closed socket sent or received a datagram")
	}
}

func TestListenReportsUnusableAddress(t *testing.T) {
	conn, _ := openReceiver(t, "127.0.0.1:0")
	for _, address := range []string{"127.0.0.1", conn.LocalAddress().String()} {
		if _, err := Listen(address, nil); err == nil {
			t.Errorf("Listen(%q) succeeded, expected an error", address)
		}
	}
}
