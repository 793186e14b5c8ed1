package sphinx

import (
	"crypto/subtle"
	"fmt"
	"io"
	"time"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// Hop is one mix on a route.
type Hop struct {
	Node      uint16
	PublicKey [32]byte
	// Delay is how long this mix holds the packet, truncated to milliseconds.
	Delay time.Duration
}

// Route describes a round trip.
type Route struct {
	// Slot is revealed to every hop, which accepts only a window of slots.
	Slot uint32
	// Forward is the entry, the middle and the exit.
	Forward [ForwardHopCount]Hop
	// ExitReplyDelay is how long the exit holds the reply.
	ExitReplyDelay time.Duration
	// Reply is the middle and the entry.
	Reply   [ReplyHopCount]Hop
	Address ReplyAddress
}

// Envelope holds the headers and keys of one round trip. Use it for one packet:
// mixes drop a second one as a replay.
type Envelope struct {
	header      [HeaderSize]byte
	replyBlock  [replyBlockSize]byte
	payloadKeys [ForwardHopCount]payloadKey
	replyKeys   ReplyKeys
}

// senderHop is the sender's state for one hop while it builds a header.
type senderHop struct {
	Hop
	ephemeralKey [keySize]byte
	keys         hopKeys
}

const hopCount = ForwardHopCount + ReplyHopCount

// NewEnvelope does all public-key work of a round trip, which is independent of
// the body. It returns an error wrapping curve.ErrLowOrderPoint if a hop's
// PublicKey is unusable.
func NewEnvelope(route *Route, random io.Reader) (*Envelope, error) {
	var hops [hopCount]senderHop
	forward, reply := hops[:ForwardHopCount], hops[ForwardHopCount:]
	for i := range forward {
		forward[i].Hop = route.Forward[i]
	}
	for i := range reply {
		reply[i].Hop = route.Reply[i]
	}
	if err := encapsulateKeys(&hops, random); err != nil {
		return nil, err
	}
	exit, entry := &forward[ForwardHopCount-1], &reply[ReplyHopCount-1]

	envelope := &Envelope{replyKeys: ReplyKeys{exit: exit.keys.reply}}
	for i := range forward {
		envelope.payloadKeys[i] = forward[i].keys.payload
	}
	for i := range reply {
		envelope.replyKeys.hops[i] = reply[i].keys.payload
	}

	var delivery [instructionSize]byte
	instruction{command: CommandDeliver, slot: route.Slot, delay: exit.Delay}.encode(delivery[:])
	envelope.header = buildHeader(forward, route.Slot, delivery[:])

	var final [instructionSize + addressSize + replyPaddingSize]byte
	instruction{command: CommandReply, slot: route.Slot, delay: entry.Delay}.encode(final[:])
	route.Address.encode(final[instructionSize:])
	// Choose the padding so that, under every hop's encryption, it equals the
	// bytes that the exit derives.
	padding := final[instructionSize+addressSize:]
	copy(padding, exit.keys.replyPadding[:])
	for i := range reply {
		subtle.XORBytes(padding, padding, reply[i].keys.routingStream[routingSize-replyPaddingSize-i*hopSize:])
	}
	replyHeader := buildHeader(reply, route.Slot, final[:])
	encodeDeparture(envelope.replyBlock[:], reply[0].Node, route.ExitReplyDelay)
	copy(envelope.replyBlock[replyBlockSize-replyPrefixSize:], replyHeader[:])
	return envelope, nil
}

// encapsulateKeys draws an independent ephemeral key for every hop and derives
// the hop's keys.
func encapsulateKeys(hops *[hopCount]senderHop, random io.Reader) error {
	var work struct {
		entropy                         [hopCount * keySize]byte
		scalars, ephemeralKeys, secrets [hopCount][keySize]byte
	}
	defer func() {
		clear(work.entropy[:])
		clear(work.scalars[:])
		clear(work.secrets[:])
	}()
	if _, err := io.ReadFull(random, work.entropy[:]); err != nil {
		return fmt.Errorf("sphinx: read ephemeral keys: %w", err)
	}
	for i := range hops {
		work.scalars[i] = [keySize]byte(work.entropy[i*keySize:])
		work.secrets[i] = hops[i].PublicKey
	}
	curve.X25519BaseBatch(work.ephemeralKeys[:], work.scalars[:])
	curve.X25519Batch(work.secrets[:], work.scalars[:], work.secrets[:])
	for i := range hops {
		if curve.IsZero(&work.secrets[i]) {
			return fmt.Errorf("sphinx: mix key of node %d: %w", hops[i].Node, curve.ErrLowOrderPoint)
		}
		hops[i].ephemeralKey = work.ephemeralKeys[i]
		hops[i].keys.derive(&work.secrets[i], &work.ephemeralKeys[i])
	}
	return nil
}

// buildHeader wraps final, the last hop's plaintext, for every hop. final has
// routingSize bytes less hopSize for each earlier hop.
func buildHeader(hops []senderHop, slot uint32, final []byte) [HeaderSize]byte {
	var header [HeaderSize]byte
	routing := header[routingOffset:]
	last := len(hops) - 1

	// The filler is the keystream that earlier hops shift into the routing.
	filler := routing[len(final):]
	for i := range last {
		known := filler[:(i+1)*hopSize]
		subtle.XORBytes(known, known, hops[i].keys.routingStream[routingSize-i*hopSize:])
	}
	subtle.XORBytes(routing, final, hops[last].keys.routingStream[:])

	for i := last; i >= 0; i-- {
		hop := &hops[i]
		if i < last {
			copy(routing[instructionSize:], header[:])
			instruction{command: CommandForward, slot: slot, next: hops[i+1].Node, delay: hop.Delay}.encode(routing)
			subtle.XORBytes(routing, routing, hop.keys.routingStream[:])
		}
		mac := hop.keys.computeMAC(routing)
		copy(header[:], hop.ephemeralKey[:])
		copy(header[keySize:], mac[:])
	}
	return header
}

// Seal returns the packet for the first forward hop. It pads body to BodySize
// with zeros, does the same cryptographic work for any body, and panics if body
// is longer.
func (e *Envelope) Seal(body []byte) *Packet {
	packet := new(Packet)
	copy(packet[:], e.header[:])
	payload := packet.Payload()
	copy(payload[integritySize:], e.replyBlock[:])
	copyBody(payload[integritySize+replyBlockSize:], body)
	for i := ForwardHopCount - 1; i >= 0; i-- {
		e.payloadKeys[i].encrypt(payload)
	}
	return packet
}

// ReplyKeys returns the keys that open the reply to this envelope.
func (e *Envelope) ReplyKeys() ReplyKeys { return e.replyKeys }
