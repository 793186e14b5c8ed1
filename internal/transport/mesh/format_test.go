package mesh

import (
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/replaywindow"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

func TestAckMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replaywindow.Long
		added, number := map[uint64]bool{}, uint64(0)
		for _, step := range rapid.SliceOf(rapid.Int64Range(-2500, 2500)).Draw(t, "steps") {
			number = uint64(max(0, int64(number)+step))
			if !window.Add(number) {
				continue
			}
			added[number] = true
			reader := wire.NewReader(appendAck(nil, egress.ClassBulk, &window, number))
			ack, ok := readAck(reader.Uint8(), reader)
			for counter := number; counter <= window.Highest(); counter++ {
				if !ok || ack.contains(counter) != added[counter] {
					t.Fatalf("acknowledgement is wrong for counter %d", counter)
				}
			}
		}
	})
}

func TestMessageIDsWrapAround(t *testing.T) {
	var window replaywindow.Long
	for _, id := range []uint32{math.MaxUint32 - 1, 0, math.MaxUint32, 1} {
		if window.Contains(expandNumber(&window, id)) {
			t.Fatalf("new ID %d is present", id)
		}
		window.Add(expandNumber(&window, id))
	}
	if !window.Contains(expandNumber(&window, math.MaxUint32)) {
		t.Error("the ID before the wrap is absent")
	}
}

// newConnectedPair returns two meshes with a session, driven without a scheduler or clock.
func newConnectedPair(tb testing.TB, handler func(uint16, [32]byte, egress.Class, []byte)) (pair [2]*Mesh) {
	for id := range pair {
		var err error
		if pair[id], err = New(Config{PrivateKey: makePrivateKey(id), Scheduler: egress.New(egress.Config{}), Handler: handler}); err != nil {
			tb.Fatal(err)
		}
		pair[id].SetPeers([]Peer{makePeer(1 - id)})
	}
	pair[0].advanceHandshake(pair[0].peers[0].handshakeDeadline, pair[0].peers[0])
	buffer := make([]byte, 0, udp.MaxDatagramSize)
	for _, from := range []int{0, 1, 0, 1, 0, 1} {
		transferDatagrams(pair[from], pair[1-from], buffer)
	}
	if pair[1].peers[0].current == nil {
		tb.Fatal("the handshake did not complete")
	}
	return pair
}

func transferDatagrams(from, to *Mesh, buffer []byte) {
	now := from.origin.Add(from.readClock() + deferredAckDelay)
	for class := egress.ClassMix; class < egress.ClassCount; {
		if outgoing, ok := (source{from}).BuildDatagram(now, class, buffer); ok {
			to.HandleDatagrams([]udp.Datagram{outgoing.Datagram})
		} else {
			class++
		}
	}
}

func FuzzUnauthenticatedDatagram(f *testing.F) {
	pair := newConnectedPair(f, func(uint16, [32]byte, egress.Class, []byte) { panic("a forged datagram was delivered") })
	receiver, linkKey := pair[1], makePeer(0).LinkKey
	f.Add(append(pair[0].peers[0].appendTransportHeader(nil), make([]byte, 40)...))
	f.Add(append(append(appendPrefix(nil, typeInitiation, 1), linkKey[:]...), make([]byte, initiationSize-36)...))
	f.Add(append(appendPrefix(nil, typeResponse, 1), make([]byte, responseSize-4)...))
	// An answer of the lowest priority is counted when it is queued.
	queuedCount, egressBytes := len(receiver.handshakes), receiver.statistics.EgressBytes
	f.Fuzz(func(t *testing.T, data []byte) {
		receiver.HandleDatagrams([]udp.Datagram{{Data: data}})
		if len(receiver.handshakes) != queuedCount || receiver.statistics.EgressBytes != egressBytes ||
			len(receiver.sessions) != 1 {
			t.Fatal("a forged datagram created state")
		}
	})
}

// FuzzAuthenticatedFrames plays a member that sends arbitrary frames.
func FuzzAuthenticatedFrames(f *testing.F) {
	first := fragmentFrame{class: egress.ClassBulk, reliable: true, messageSize: 3, messageID: 5, fragmentSize: 2, data: []byte{1, 2}}
	second := first
	second.index, second.data = 1, []byte{3}
	f.Add(first.append(nil), second.append(nil))
	parity := first
	parity.index = 2
	f.Add(parity.append(nil), second.append([]byte{kindSignals | 0x0f}))
	f.Add(appendAck(nil, egress.ClassMix, new(replaywindow.Long), 0), []byte{})
	for class := egress.Class(egress.ClassCount); class <= classMask; class++ {
		first.class, second.class = class, class
		f.Add(first.append(appendAck(nil, class, new(replaywindow.Long), 0)), second.append(nil))
	}
	f.Fuzz(func(t *testing.T, firstFrame, secondFrame []byte) {
		pair := newConnectedPair(t, func(_ uint16, _ [32]byte, class egress.Class, message []byte) {
			if class >= egress.ClassCount || len(message) == 0 || len(message) > MaxMessageSize {
				t.Fatalf("delivered %d bytes in class %d", len(message), class)
			}
		})
		buffer := make([]byte, 0, udp.MaxDatagramSize)
		pair[1].Send(0, egress.ClassBulk, true, make([]byte, 5000))
		transferDatagrams(pair[1], pair[0], buffer)
		for _, plaintext := range [][]byte{firstFrame, secondFrame} {
			reader := wire.NewReader(plaintext)
			if frame, ok := readFragment(reader.Uint8(), reader); ok {
				reader = wire.NewReader(frame.append(nil))
				if again, ok := readFragment(reader.Uint8(), reader); !ok || !reflect.DeepEqual(again, frame) {
					t.Fatalf("fragment %x changes when it is encoded and decoded", plaintext)
				}
			}
			p := pair[0].peers[0]
			datagram := append(p.appendTransportHeader(make([]byte, 0, fragmentOverhead+len(plaintext)+tagSize)), plaintext...)
			pair[1].HandleDatagrams([]udp.Datagram{pair[0].sealDatagram(p, egress.ClassMix, datagram)})
			transferDatagrams(pair[1], pair[0], buffer)
		}
		if p := pair[1].peers[0]; p.partialBytes > maxPartialBytes || p.streams[egress.ClassBulk].inFlightBytes < 0 {
			t.Fatalf("%d partial bytes and %d in flight", p.partialBytes, p.streams[egress.ClassBulk].inFlightBytes)
		}
	})
}

// BenchmarkMessage measures both ends of one message, without sockets.
func BenchmarkMessage(b *testing.B) {
	for _, test := range []struct {
		name     string
		size     int
		reliable bool
	}{{"onion", 520, true}, {"shard", 1410, false}} {
		b.Run(test.name, func(b *testing.B) {
			pair := newConnectedPair(b, func(uint16, [32]byte, egress.Class, []byte) {})
			message, buffer := make([]byte, test.size), make([]byte, 0, udp.MaxDatagramSize)
			b.ReportAllocs()
			for b.Loop() {
				pair[0].Send(1, egress.ClassMix, test.reliable, message)
				transferDatagrams(pair[0], pair[1], buffer)
				transferDatagrams(pair[1], pair[0], buffer)
			}
		})
	}
}
