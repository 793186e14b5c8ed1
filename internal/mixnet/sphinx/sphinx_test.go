package sphinx

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"testing"
	"testing/iotest"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// testNetwork is a route with the private keys of its hops, in path order.
type testNetwork struct {
	route       Route
	privateKeys [hopCount][32]byte
}

func newTestNetwork() *testNetwork {
	network := &testNetwork{route: Route{
		Slot:           0x01020304,
		ExitReplyDelay: 77 * time.Millisecond,
		Address:        ReplyAddress{Mailbox: 0x1112131415161718, Tag: 0x21222324, Immediate: true},
	}}
	var publicKeys [hopCount][32]byte
	for i := range hopCount {
		network.privateKeys[i] = [32]byte(bytes.Repeat([]byte{byte(i + 1)}, 32))
	}
	curve.X25519BaseBatch(publicKeys[:], network.privateKeys[:])
	for i := range hopCount {
		*network.getHop(i) = Hop{Node: uint16(300 + i), PublicKey: publicKeys[i], Delay: time.Duration(100*(i+1)) * time.Millisecond}
	}
	return network
}

func (n *testNetwork) getHop(index int) *Hop {
	if index < ForwardHopCount {
		return &n.route.Forward[index]
	}
	return &n.route.Reply[index-ForwardHopCount]
}

func (n *testNetwork) newEnvelope(t testing.TB, random io.Reader) *Envelope {
	t.Helper()
	envelope, err := NewEnvelope(&n.route, random)
	if err != nil {
		t.Fatal(err)
	}
	return envelope
}

func (n *testNetwork) unwrap(hopIndex int, packet *Packet) Result {
	var results [1]Result
	UnwrapBatch(&n.privateKeys[hopIndex], []*Packet{packet}, results[:])
	return results[0]
}

// traverse unwraps packet at hops first to last and returns the last result.
func (n *testNetwork) traverse(t testing.TB, packet *Packet, first, last int) Result {
	t.Helper()
	for i := first; i < last; i++ {
		result := n.unwrap(i, packet)
		if result.Err != nil || result.Command != CommandForward || result.Next != n.getHop(i+1).Node ||
			result.Delay != n.getHop(i).Delay || result.Slot != n.route.Slot {
			t.Fatalf("hop %d: unexpected result %+v", i, result)
		}
	}
	return n.unwrap(last, packet)
}

func padBody(body []byte, size int) []byte {
	return append(bytes.Clone(body), make([]byte, size-len(body))...)
}

func TestRoundTrip(t *testing.T) {
	network := newTestNetwork()
	for _, sizes := range [][2]int{{0, 0}, {1, 100}, {BodySize, ReplyBodySize}} {
		network.route.Address.Immediate = sizes[0] == 1
		request, answer := bytes.Repeat([]byte{0xa5}, sizes[0]), bytes.Repeat([]byte{0x5a}, sizes[1])
		envelope := network.newEnvelope(t, rand.Reader)

		exit := network.traverse(t, envelope.Seal(request), 0, 2)
		if exit.Err != nil || exit.Command != CommandDeliver || exit.Delay != network.getHop(2).Delay ||
			exit.Slot != network.route.Slot || !bytes.Equal(exit.Body, padBody(request, BodySize)) {
			t.Fatalf("exit: unexpected result %+v", exit)
		}
		reply, firstHop, delay := exit.ReplyBlock.Seal(answer)
		if firstHop != network.getHop(3).Node || delay != network.route.ExitReplyDelay {
			t.Fatalf("reply departs to node %d after %v", firstHop, delay)
		}
		entry := network.traverse(t, reply, 3, 4)
		if entry.Err != nil || entry.Command != CommandReply || entry.Address != network.route.Address ||
			entry.Delay != network.getHop(4).Delay || entry.Slot != network.route.Slot {
			t.Fatalf("entry: unexpected result %+v", entry)
		}
		keys := envelope.ReplyKeys()
		if body, ok := keys.Open(reply.Payload()); !ok || !bytes.Equal(body, padBody(answer, ReplyBodySize)) {
			t.Fatalf("Open returned %x, %v", body, ok)
		}
	}
}

func TestAlteredHeaderIsRejectedAndUnchanged(t *testing.T) {
	network := newTestNetwork()
	original := network.newEnvelope(t, rand.Reader).Seal(nil)
	packets := make([]*Packet, HeaderSize*8)
	alter := func(bit int) *Packet {
		packet := *original
		packet[bit/8] ^= 1 << (bit % 8)
		return &packet
	}
	for bit := range packets {
		packets[bit] = alter(bit)
	}
	results := make([]Result, len(packets))
	UnwrapBatch(&network.privateKeys[0], packets, results)
	for bit, result := range results {
		if !errors.Is(result.Err, ErrHeaderMAC) || *packets[bit] != *alter(bit) {
			t.Fatalf("bit %d: error %v, or the packet was modified", bit, result.Err)
		}
	}
}

func TestMixedBatchCanBeRetriedWithAnotherKey(t *testing.T) {
	network, rotated := newTestNetwork(), newTestNetwork()
	rotated.route.Forward[0].PublicKey = network.route.Forward[1].PublicKey
	packets := make([]*Packet, 2*unwrapChunkSize+3)
	for i := range packets {
		packets[i] = []*testNetwork{network, rotated}[i%2].newEnvelope(t, rand.Reader).Seal(nil)
	}
	results := make([]Result, len(packets))
	tags := map[[16]byte]bool{}
	for keyIndex := range 2 {
		UnwrapBatch(&network.privateKeys[keyIndex], packets, results)
		for i := keyIndex; i < len(packets); i += 2 {
			if results[i].Err != nil {
				t.Fatalf("key %d, packet %d: %v", keyIndex, i, results[i].Err)
			}
			tags[results[i].ReplayTag] = true
		}
	}
	if len(tags) != len(packets) {
		t.Fatalf("%d distinct replay tags for %d packets", len(tags), len(packets))
	}
}

func TestAlteredPayloadKeepsReplayTagAndFailsAtExit(t *testing.T) {
	network := newTestNetwork()
	original := network.newEnvelope(t, rand.Reader).Seal([]byte("request"))
	reference := *original
	expectedTag := network.unwrap(0, &reference).ReplayTag
	for offset := 0; offset < PayloadSize; offset += 12 {
		packet := *original
		packet.Payload()[offset] ^= 1
		if network.unwrap(0, &packet).ReplayTag != expectedTag {
			t.Fatalf("offset %d: the replay tag depends on the payload", offset)
		}
		if result := network.traverse(t, &packet, 1, 2); !errors.Is(result.Err, ErrPayloadIntegrity) || result.Body != nil {
			t.Fatalf("offset %d: unexpected result %+v", offset, result)
		}
	}
}

func TestOpenRejectsAlteredAndForeignReplies(t *testing.T) {
	network := newTestNetwork()
	envelope := network.newEnvelope(t, rand.Reader)
	exit := network.traverse(t, envelope.Seal(nil), 0, 2)
	reply, _, _ := exit.ReplyBlock.Seal([]byte("answer"))
	network.traverse(t, reply, 3, 4)

	keys, foreignKeys := envelope.ReplyKeys(), network.newEnvelope(t, rand.Reader).ReplyKeys()
	if _, ok := foreignKeys.Open(reply.Payload()); ok {
		t.Error("another envelope's keys opened the reply")
	}
	if _, ok := keys.Open(reply.Payload()[1:]); ok {
		t.Error("a truncated payload was opened")
	}
	for offset := range PayloadSize {
		reply.Payload()[offset] ^= 0x80
		if _, ok := keys.Open(reply.Payload()); ok {
			t.Fatalf("a payload altered at offset %d was opened", offset)
		}
		reply.Payload()[offset] ^= 0x80
	}
	if _, ok := keys.Open(reply.Payload()); !ok {
		t.Error("failed calls to Open modified the payload")
	}
}

// A constant byte, such as zero padding, would reveal a hop's position or
// distinguish a reply from a forward packet.
func TestNoByteIsConstantOnAnyLink(t *testing.T) {
	network := newTestNetwork()
	random := mathrand.NewChaCha8([32]byte{1})
	var first [hopCount + 1]Packet
	var varies [hopCount + 1][PacketSize]bool
	for sample := range 8 {
		observe := func(link int, packet *Packet) {
			if sample == 0 {
				first[link] = *packet
			}
			for offset := range packet {
				varies[link][offset] = varies[link][offset] || packet[offset] != first[link][offset]
			}
		}
		packet := network.newEnvelope(t, random).Seal(nil)
		for hop := range hopCount {
			observe(hop, packet)
			if result := network.unwrap(hop, packet); result.Command == CommandDeliver {
				packet, _, _ = result.ReplyBlock.Seal(nil)
			}
		}
		copy(packet[:], packet[addressSize:2*addressSize]) // The entry's own plaintext is not padding.
		observe(hopCount, packet)
	}
	for link := range varies {
		for offset, varied := range varies[link] {
			if !varied {
				t.Fatalf("link %d: byte %d is constant", link, offset)
			}
		}
	}
}

func TestDelaysAreTruncatedAndSaturated(t *testing.T) {
	for requested, expected := range map[time.Duration]time.Duration{
		-time.Second: 0, 1999 * time.Microsecond: time.Millisecond, time.Hour: MaxDelay,
	} {
		network := newTestNetwork()
		network.route.Forward[0].Delay = requested
		if actual := network.unwrap(0, network.newEnvelope(t, rand.Reader).Seal(nil)).Delay; actual != expected {
			t.Errorf("delay %v was decoded as %v, expected %v", requested, actual, expected)
		}
	}
}

func TestNewEnvelopeErrors(t *testing.T) {
	network := newTestNetwork()
	if _, err := NewEnvelope(&network.route, iotest.ErrReader(io.ErrClosedPipe)); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("failing reader: error %v", err)
	}
	network.route.Reply[1].PublicKey = [32]byte{1}
	if _, err := NewEnvelope(&network.route, rand.Reader); !errors.Is(err, curve.ErrLowOrderPoint) {
		t.Errorf("low-order key: error %v", err)
	}
}

// authenticateHeader gives packet a valid MAC for the holder of privateKey, with
// plaintext routing taken from the packet itself.
func authenticateHeader(packet *Packet, privateKey *[32]byte) {
	secrets := [][32]byte{[32]byte(packet[:])}
	curve.X25519Batch(secrets, [][32]byte{*privateKey}, secrets)
	hop := senderHop{ephemeralKey: [32]byte(packet[:])}
	hop.keys.derive(&secrets[0], &hop.ephemeralKey)
	header := buildHeader([]senderHop{hop}, 0, packet[routingOffset:HeaderSize])
	copy(packet[:], header[:])
}

func TestAuthenticHeaderErrors(t *testing.T) {
	network := newTestNetwork()
	for expected, packet := range map[error]*Packet{
		ErrHeaderMAC:      {0: 1, routingOffset: byte(CommandForward)}, // u = 1 has low order.
		ErrUnknownCommand: {0: 9, routingOffset: byte(CommandReply) + 1},
	} {
		authenticateHeader(packet, &network.privateKeys[0])
		if err := network.unwrap(0, packet).Err; !errors.Is(err, expected) {
			t.Errorf("error %v, expected %v", err, expected)
		}
	}
}

func FuzzUnwrap(f *testing.F) {
	network := newTestNetwork()
	f.Add(network.newEnvelope(f, rand.Reader).Seal(nil)[:], false)
	for command := range byte(5) {
		f.Add((&Packet{0: 9, routingOffset: command})[:], true)
	}
	f.Fuzz(func(t *testing.T, data []byte, authenticate bool) {
		var packet Packet
		copy(packet[:], data)
		if authenticate {
			authenticateHeader(&packet, &network.privateKeys[0])
		}
		before := packet
		result := network.unwrap(0, &packet)
		if errors.Is(result.Err, ErrHeaderMAC) != (packet == before) {
			t.Fatalf("error %v, packet unchanged: %v", result.Err, packet == before)
		}
		if (result.Err == nil) != (result.Command >= CommandForward && result.Command <= CommandReply) {
			t.Fatalf("error %v with command %d", result.Err, result.Command)
		}
	})
}
