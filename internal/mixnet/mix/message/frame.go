package message

import (
	"encoding/binary"
	"math"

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

// An uplink frame starts with 16 bits: its kind, MissingHeaders, and then 0 or the number of the chunk of the next key
// table that the phone needs, from 1.
const (
	// RecentHeaderCount is the number of headers before the latest one that every phone keeps complete.
	RecentHeaderCount = 3

	chunkNumberBits = 11
	kindShift       = chunkNumberBits + RecentHeaderCount
	chunkNumberMask = 1<<chunkNumberBits - 1

	// UplinkSize is the size of a frame with a packet.
	UplinkSize = 2 + 4 + 1 + 1 + 1 + 1 + 4 + OuterPacketSize
)

// Uplink is a frame from a phone.
type Uplink struct {
	Kind UplinkKind
	// Request is sent whole only in UplinkDirectory. A frame with a packet omits an urgent request. Of one for the next
	// key table it omits the epoch, and rounds the offset down to a multiple of BeaconChunkSize.
	Request chain.DirectoryRequest
	// View is the ComputeViewDigest of the phone's header.
	View uint32
	// Height is the low byte of that header's height.
	Height uint8
	// Bit i of MissingHeaders, below RecentHeaderCount, is set if the phone lacks the header i + 1 below that height.
	MissingHeaders uint8

	// The fields below are absent from UplinkDirectory.
	Tag  uint8  // returns with the reply
	Slot uint32 // only its low byte is sent
	// Cohort is that of the packet's label.
	Cohort      chain.Cohort
	Instruction onion.Instruction
	Packet      []byte
}

// Encode returns the frame.
func (u Uplink) Encode() []byte {
	first := uint16(u.Kind)<<kindShift | uint16(u.MissingHeaders)<<chunkNumberBits
	if u.Kind != UplinkDirectory && u.Request.Object.Kind == chain.ObjectMixKeys && !u.Request.Urgent {
		first |= 1 + u.Request.Offset/BeaconChunkSize
	}
	frame := binary.BigEndian.AppendUint16(make([]byte, 0, UplinkSize), first)
	frame = append(binary.BigEndian.AppendUint32(frame, u.View), u.Height)
	if u.Kind == UplinkDirectory {
		return u.Request.Append(frame)
	}
	return append(u.Instruction.Append(append(frame, u.Tag, uint8(u.Slot), byte(u.Cohort))), u.Packet...)
}

// DecodeUplink parses frame, which the result aliases. Complete restores what the frame omits.
func DecodeUplink(frame []byte) (Uplink, error) {
	reader := wire.NewReader(frame)
	first := reader.Uint16()
	uplink := Uplink{Kind: UplinkKind(first >> kindShift), View: reader.Uint32(), Height: reader.Uint8()}
	uplink.MissingHeaders = uint8(first>>chunkNumberBits) & (1<<RecentHeaderCount - 1)
	chunkNumber := int(first & chunkNumberMask)
	switch {
	case uplink.Kind == UplinkDirectory && chunkNumber == 0:
		uplink.Request = chain.ReadDirectoryRequest(reader)
	case uplink.Kind == UplinkDirectory || uplink.Kind == 0 || (chunkNumber-1)*BeaconChunkSize > math.MaxUint16:
		reader.Fail("invalid uplink kind %d with chunk number %d", uplink.Kind, chunkNumber)
	default:
		if chunkNumber > 0 {
			uplink.Request.Object = chain.ObjectID{Kind: chain.ObjectMixKeys}
			uplink.Request.Offset = uint16((chunkNumber - 1) * BeaconChunkSize)
		}
		var instruction [4]byte
		uplink.Tag, uplink.Slot = reader.Uint8(), uint32(reader.Uint8())
		if uplink.Cohort = chain.Cohort(reader.Uint8()); !uplink.Cohort.IsValid() || uplink.Kind != UplinkPayload && uplink.Cohort != 0 {
			reader.Fail("invalid cohort %d", uplink.Cohort)
		}
		reader.Fill(instruction[:])
		uplink.Instruction, uplink.Packet = onion.DecodeInstruction(instruction), reader.Bytes(OuterPacketSize)
	}
	return uplink, reader.Finish()
}

// Complete sets Slot to the one with its low byte that is nearest to currentSlot, and the epoch of a request for the
// next key table.
func (u *Uplink) Complete(currentSlot uint64, nextKeyEpoch uint32) {
	u.Slot = uint32(currentSlot) + uint32(int8(uint8(u.Slot)-uint8(currentSlot)))
	if u.Kind != UplinkDirectory && u.Request.Object.Kind == chain.ObjectMixKeys {
		u.Request.Object.Epoch = nextKeyEpoch
	}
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

// The first byte of a downlink frame says which sections follow, in this order. A tag alone replaces the reply.
const (
	hasProof = 1 << iota
	hasCompactProof
	hasReply
	hasSuspicion
	hasChunk
	hasNoNewProof
	hasLeadSpread
	hasTagOnly
)

// hasShare is added to the lead spread if a chain.Share follows.
const hasShare = 0x80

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
	// Share comes with the beacon, and says which slots the phones of an overloaded entry skip.
	Share chain.Share
	// Reply is nil or has ReplySize bytes. Tag is that of the Uplink that it answers.
	Reply []byte
	Tag   uint8
	// FollowsReply marks a beacon whose reply, with Tag, came in an earlier frame.
	FollowsReply bool
	Suspicion    *suspicion.Certificate
	Chunk        chain.DirectoryChunk
}

// HasLoad reports whether LeadSpread and Share are valid, as they are in a beacon and in a frame with nothing else.
func (d Downlink) HasLoad() bool {
	return d.Proof != nil || d.HasNoNewProof || d.Reply == nil && !d.FollowsReply && d.Suspicion == nil && len(d.Chunk.Data) == 0
}

// IsSlotFrame reports whether d is the one frame that ends a slot of the slotted schedule.
func (d Downlink) IsSlotFrame() bool {
	return (d.Proof != nil || d.HasNoNewProof) && (d.Reply != nil || d.FollowsReply)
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
		frame = binary.AppendUvarint(binary.AppendUvarint(frame, header.Height), header.Slot-header.Height)
		frame = append(append(frame, header.AccountRoot[:]...), header.ExtensionHash[:]...)
		frame = appendCompactCertificate(frame, &d.Proof.Certificate)
	} else if d.Proof != nil {
		frame[0] |= hasProof
		frame = d.Proof.Append(frame)
	}
	if d.HasNoNewProof {
		frame[0] |= hasNoNewProof
	}
	if d.Share.IsPartial() {
		frame[0] |= hasLeadSpread
		frame = append(frame, d.LeadSpread|hasShare, d.Share.Depth, d.Share.GroupCount)
	} else if d.LeadSpread > 0 {
		frame[0] |= hasLeadSpread
		frame = append(frame, d.LeadSpread)
	}
	if d.Reply != nil {
		frame[0] |= hasReply
		frame = append(append(frame, d.Tag), d.Reply...)
	} else if d.FollowsReply {
		frame[0] |= hasTagOnly
		frame = append(frame, d.Tag)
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

func appendCompactCertificate(frame []byte, certificate *chain.Certificate) []byte {
	frame = binary.AppendUvarint(frame, uint64(certificate.Round))
	return append(certificate.Signers.Append(frame), certificate.Signature[:]...)
}

func readCompactCertificate(reader *wire.Reader) chain.Certificate {
	round := reader.Uvarint()
	if round > math.MaxUint32 {
		reader.Fail("certificate has round %d, expected at most %d", round, uint32(math.MaxUint32))
	}
	return chain.Certificate{Round: uint32(round), Signers: chain.ReadBitmap(reader), Signature: chain.ReadSignature(reader)}
}

func readLoad(reader *wire.Reader) (leadSpread uint8, share chain.Share) {
	if leadSpread = reader.Uint8(); leadSpread&hasShare != 0 {
		if share = (chain.Share{Depth: reader.Uint8(), GroupCount: reader.Uint8()}); !share.IsPartial() || !share.IsValid() {
			reader.Fail("invalid share of %d groups at depth %d", share.GroupCount, share.Depth)
		}
	}
	return leadSpread &^ hasShare, share
}

// DecodeDownlink parses frame, which the result aliases. known supplies the fields that a compact proof omits.
func DecodeDownlink(frame []byte, known chain.Header) (Downlink, error) {
	reader := wire.NewReader(frame)
	sections := reader.Uint8()
	downlink := Downlink{IsCompact: sections&hasCompactProof != 0, HasNoNewProof: sections&hasNoNewProof != 0}
	switch {
	case sections&hasTagOnly != 0 && sections&hasReply != 0 || downlink.IsCompact && sections&hasProof != 0:
		reader.Fail("invalid downlink sections %#x", sections)
	case downlink.IsCompact:
		known.Height = reader.Uvarint()
		known.Slot = known.Height + reader.Uvarint()
		known.AccountRoot, known.ExtensionHash = chain.ReadHash(reader), chain.ReadHash(reader)
		downlink.Proof = &chain.BlockProof{Header: known, Certificate: readCompactCertificate(reader)}
	case sections&hasProof != 0:
		downlink.Proof = new(chain.ReadBlockProof(reader))
	}
	if sections&hasLeadSpread != 0 {
		downlink.LeadSpread, downlink.Share = readLoad(reader)
	}
	if sections&hasReply != 0 {
		downlink.Tag, downlink.Reply = reader.Uint8(), reader.Bytes(ReplySize)
	} else if sections&hasTagOnly != 0 {
		downlink.Tag, downlink.FollowsReply = reader.Uint8(), true
	}
	if sections&hasSuspicion != 0 {
		downlink.Suspicion = new(suspicion.ReadCertificate(reader))
	}
	if sections&hasChunk != 0 {
		downlink.Chunk = chain.ReadDirectoryChunk(reader)
	}
	return downlink, reader.Finish()
}
