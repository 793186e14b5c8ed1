// Package onion builds and unwraps the packets of the mixnet.
//
//	phone ──Noise──> entry ──outer packet──> middle ──inner packet──> exit
//	phone <──Noise── entry <──reply⊕stream── middle <──sealed reply── exit
//
// The entry's layer is the phone's link session. The other two are nested AEAD ciphertexts under keys from HPKE
// (RFC 9180), so the first honest mix drops an altered packet. A packet holds one ephemeral key, which the middle blinds
// as in Sphinx. The reply retraces the path under keys that the HPKE contexts export, as in Vuvuzela, and needs no
// header. docs/protocol/onion.md specifies the format.
package onion

import (
	"encoding/binary"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

const (
	keySize         = 32
	tagSize         = 16
	delaySize       = 2
	instructionSize = 2 + delaySize // next node, delay

	// InnerOverhead is the number of bytes that the inner layer adds to a body.
	InnerOverhead = keySize + delaySize + tagSize
	// OuterOverhead is the number of bytes that the outer layer adds to an inner packet, whose ephemeral key it replaces.
	OuterOverhead = instructionSize + tagSize
	// ReplyOverhead is the number of bytes that sealing adds to a reply body.
	ReplyOverhead = tagSize
	// MaxDelay is the longest encodable delay. Longer delays saturate.
	MaxDelay = 65535 * time.Millisecond
)

// Label is sent beside a packet on every link, and both layers authenticate it.
type Label struct {
	// Slot bounds the time in which a mix accepts the packet.
	Slot uint32
	// IsBatched makes the reply return in the slot's batch, and not after delays of its own.
	IsBatched bool
	// Cohort is that of the sender of a batched packet, and otherwise 0.
	Cohort chain.Cohort
}

func (l Label) encode() []byte {
	data := binary.BigEndian.AppendUint32(make([]byte, 0, 5), l.Slot)
	if l.IsBatched {
		return append(data, 1+byte(l.Cohort))
	}
	return append(data, 0)
}

// Instruction tells one hop how long to hold a packet and where to send it. Next is 0 at the exit.
type Instruction struct {
	Next  uint16
	Delay time.Duration
}

// Append appends the binary form, with Delay in whole milliseconds.
func (i Instruction) Append(buffer []byte) []byte {
	return appendDelay(binary.BigEndian.AppendUint16(buffer, i.Next), i.Delay)
}

func appendDelay(buffer []byte, delay time.Duration) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(min(max(delay, 0), MaxDelay).Milliseconds()))
}

func decodeDelay(data []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint16(data)) * time.Millisecond
}

// DecodeInstruction parses the first four bytes of data.
func DecodeInstruction(data [instructionSize]byte) Instruction {
	return Instruction{binary.BigEndian.Uint16(data[:]), decodeDelay(data[2:])}
}

// GetCircuitID returns the name of packet on one link, by which its reply is matched. It is a prefix of the
// layer's ephemeral key, so it shows neither arrival order nor the packet's name on another link.
func GetCircuitID(packet []byte) uint32 { return binary.BigEndian.Uint32(packet) }
