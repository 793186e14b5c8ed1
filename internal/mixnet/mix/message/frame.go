package message

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

// UplinkKind tells the entry how to treat a frame. It never tells real from cover.
type UplinkKind uint8

// The uplink kinds.
const (
	UplinkPayload   UplinkKind = iota + 1 // the payload stream; when slotted, its delay starts at the slot boundary
	UplinkImmediate                       // a loop or drop packet; its delay starts on arrival
	UplinkDirectory                       // no packet; only for a phone that cannot route
)

// UplinkSize is the size of a frame with a packet.
const UplinkSize = 1 + chain.DirectoryRequestSize + 4 + 1 + 1 + 4 + 4 + OuterPacketSize

// Uplink is a frame from a phone.
type Uplink struct {
	Kind    UplinkKind
	Request chain.DirectoryRequest
	// View is the ComputeViewDigest of the phone's header.
	View uint32
	// Height is the low byte of that header's height.
	Height uint8

	// The fields below are absent from UplinkDirectory.
	Tag         uint8 // returns with the reply
	Slot        uint32
	Instruction onion.Instruction
	Packet      []byte
}

// Encode returns the frame.
func (u Uplink) Encode() []byte {
	frame := binary.BigEndian.AppendUint32(u.Request.Append(append(make([]byte, 0, UplinkSize), byte(u.Kind))), u.View)
	frame = append(frame, u.Height)
	if u.Kind == UplinkDirectory {
		return frame
	}
	return append(u.Instruction.Append(binary.BigEndian.AppendUint32(append(frame, u.Tag), u.Slot)), u.Packet...)
}

// DecodeUplink parses frame, which the result aliases.
func DecodeUplink(frame []byte) (Uplink, error) {
	reader := wire.NewReader(frame)
	uplink := Uplink{Kind: UplinkKind(reader.Uint8()), Request: chain.ReadDirectoryRequest(reader), View: reader.Uint32()}
	uplink.Height = reader.Uint8()
	switch uplink.Kind {
	case UplinkPayload, UplinkImmediate:
		var instruction [4]byte
		uplink.Tag, uplink.Slot = reader.Uint8(), reader.Uint32()
		reader.Fill(instruction[:])
		uplink.Instruction, uplink.Packet = onion.DecodeInstruction(instruction), reader.Bytes(OuterPacketSize)
	case UplinkDirectory:
	default:
		reader.Fail("unknown uplink kind %d", uplink.Kind)
	}
	return uplink, reader.Finish()
}

const (
	// BeaconChunkSize is the directory data in a slot's frame, while the phone downloads the next key table.
	BeaconChunkSize = 64
	// DirectoryChunkSize is the directory data in each frame that answers an urgent request.
	DirectoryChunkSize = 1024
	// DirectoryFrameCount bounds the frames that answer one urgent request.
	DirectoryFrameCount = 8
)

// MinSlotFrameSize is the size of a slot's frame with a reply and the shortest compact proof.
const MinSlotFrameSize = 1 + 4 + 2*len(chain.Hash{}) + len(chain.Signature{}) + 1 + ReplySize

// The first byte of a downlink frame says which sections follow, in this order.
const (
	hasProof = 1 << iota
	hasCompactProof
	hasReply
	hasSuspicion
	hasChunk
	hasNoNewProof
	hasLeadSpread
	sectionLimit
)

// Downlink is a frame from an entry. Its sections depend only on the schedule and on public state.
type Downlink struct {
	// Proof is the beacon: every phone gets one per slot, and one with the handshake.
	Proof *chain.BlockProof
	// IsCompact omits the header fields that ComputeViewDigest covers, which the phone already has.
	IsCompact bool
	// HasNoNewProof stands for the beacon of a slot without a block, if the phone has the last one.
	HasNoNewProof bool
	// LeadSpread is the time over which a busy entry's phones spread their payload packets, in hundredths of a slot.
	// It comes with the beacon.
	LeadSpread uint8
	// Reply is nil or has ReplySize bytes. Tag is that of the Uplink that it answers.
	Reply     []byte
	Tag       uint8
	Suspicion *suspicion.Certificate
	Chunk     chain.DirectoryChunk
}

// ComputeViewDigest identifies the fields of header that most blocks leave unchanged.
func ComputeViewDigest(header chain.Header) uint32 {
	header.Height, header.Slot, header.AccountRoot, header.ExtensionHash = 0, 0, chain.Hash{}, chain.Hash{}
	digest := header.Hash()
	return binary.BigEndian.Uint32(digest[:])
}

// Encode returns the frame.
func (d Downlink) Encode() []byte {
	frame := make([]byte, 1, 192+len(d.Reply)+len(d.Chunk.Data))
	if d.Proof != nil && d.IsCompact {
		header := &d.Proof.Header
		frame[0] |= hasCompactProof
		frame = binary.AppendUvarint(binary.AppendUvarint(frame, header.Height), header.Slot)
		frame = d.Proof.Certificate.Append(append(append(frame, header.AccountRoot[:]...), header.ExtensionHash[:]...))
	} else if d.Proof != nil {
		frame[0] |= hasProof
		frame = d.Proof.Append(frame)
	}
	if d.HasNoNewProof {
		frame[0] |= hasNoNewProof
	}
	if d.LeadSpread > 0 {
		frame[0] |= hasLeadSpread
		frame = append(frame, d.LeadSpread)
	}
	if d.Reply != nil {
		frame[0] |= hasReply
		frame = append(append(frame, d.Tag), d.Reply...)
	}
	if d.Suspicion != nil {
		frame[0] |= hasSuspicion
		frame = d.Suspicion.Append(frame)
	}
	if len(d.Chunk.Data) > 0 {
		frame[0] |= hasChunk
		frame = d.Chunk.AppendPadded(frame, len(d.Chunk.Data))
	}
	return frame
}

// DecodeDownlink parses frame, which the result aliases. known supplies the fields that a compact proof omits.
func DecodeDownlink(frame []byte, known chain.Header) (Downlink, error) {
	reader := wire.NewReader(frame)
	sections := reader.Uint8()
	downlink := Downlink{IsCompact: sections&hasCompactProof != 0, HasNoNewProof: sections&hasNoNewProof != 0}
	switch {
	case sections >= sectionLimit || downlink.IsCompact && sections&hasProof != 0:
		reader.Fail("invalid downlink sections %#x", sections)
	case downlink.IsCompact:
		known.Height, known.Slot, known.AccountRoot, known.ExtensionHash = reader.Uvarint(), reader.Uvarint(), chain.ReadHash(reader), chain.ReadHash(reader)
		downlink.Proof = &chain.BlockProof{Header: known, Certificate: chain.ReadCertificate(reader)}
	case sections&hasProof != 0:
		downlink.Proof = new(chain.ReadBlockProof(reader))
	}
	if sections&hasLeadSpread != 0 {
		downlink.LeadSpread = reader.Uint8()
	}
	if sections&hasReply != 0 {
		downlink.Tag, downlink.Reply = reader.Uint8(), reader.Bytes(ReplySize)
	}
	if sections&hasSuspicion != 0 {
		downlink.Suspicion = new(suspicion.ReadCertificate(reader))
	}
	if sections&hasChunk != 0 {
		downlink.Chunk = chain.ReadDirectoryChunk(reader)
	}
	return downlink, reader.Finish()
}
