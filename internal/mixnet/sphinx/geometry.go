// Package sphinx builds and unwraps fixed-size onion packets: KEM Sphinx over
// X25519 with three forward hops and a single-use reply block of two hops.
//
// A sender calls NewEnvelope and Envelope.Seal, and keeps the ReplyKeys. Each
// mix calls UnwrapBatch. The third hop answers with ReplyBlock.Seal, and the
// sender decrypts the answer with ReplyKeys.Open. Bodies have a fixed size and
// are padded with zeros, so their contents must be self-delimiting.
//
// docs/protocol/onion.md specifies the format.
package sphinx

import "time"

// Every size of the format derives from these constants.
const (
	// PacketSize is the size of a packet on every link.
	PacketSize = 1024
	// ForwardHopCount is the number of mixes from the sender to the exit.
	ForwardHopCount = 3
	// ReplyHopCount is the number of mixes from the exit back to the sender.
	ReplyHopCount = 2

	keySize       = 32
	macSize       = 16
	integritySize = 16 // Zero bytes that authenticate a payload under the wide-block cipher.

	instructionSize = 1 + 4 + 2 + 2 // command, slot, next node, delay
	addressSize     = 8 + 4 + 1     // mailbox, tag, immediate

	// A header is an ephemeral key, a MAC and the encrypted routing. Each hop
	// but the last removes one instruction and the next hop's key and MAC.
	routingOffset = keySize + macSize
	hopSize       = instructionSize + routingOffset
	routingSize   = (ForwardHopCount-1)*hopSize + instructionSize

	// HeaderSize is the size of the header at the start of a packet.
	HeaderSize = routingOffset + routingSize
	// PayloadSize is the size of the encrypted payload that follows the header.
	PayloadSize = PacketSize - HeaderSize

	// A reply header ends in padding, which the exit derives from its shared
	// secret. Only the prefix before the padding is transmitted.
	replyPrefixSize  = routingOffset + (ReplyHopCount-1)*hopSize + instructionSize + addressSize
	replyPaddingSize = HeaderSize - replyPrefixSize
	replyBlockSize   = 2 + 2 + replyPrefixSize // first hop, delay, header prefix

	// BodySize is the size of the body that a sender delivers to the exit.
	BodySize = PayloadSize - integritySize - replyBlockSize
	// ReplyBodySize is the size of the body that the exit returns.
	ReplyBodySize = PayloadSize - integritySize

	// MaxDelay is the longest encodable delay. Longer delays saturate.
	MaxDelay = 65535 * time.Millisecond
)

// Packet is a header followed by a payload.
type Packet [PacketSize]byte

// Payload returns the PayloadSize bytes after the header, without copying.
func (p *Packet) Payload() []byte { return p[HeaderSize:] }
