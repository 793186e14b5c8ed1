// Package message defines what a phone exchanges with its entry (frames) and with an exit (onion bodies).
// docs/protocol/mixing.md gives the layouts.
package message

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

// BodyKind is the first byte of a forward onion body. Only the exit sees it.
type BodyKind uint8

// The body kinds. An empty body is BodyCover.
const (
	BodyCover   BodyKind = iota // answered with the slot's block, with an empty reply
	BodyRequest                 // a ledger request follows; answered with the slot's block
	BodyLoop                    // answered as soon as its delay ends, with an empty reply
	BodyDrop                    // not answered
)

// A reply body is one byte, 1 if an answer follows and 0 otherwise, and AnswerSize bytes.
const (
	MaxRequestSize = sphinx.BodySize - 1
	AnswerSize     = sphinx.ReplyBodySize - 1
)

// EncodeBody returns a forward body. request is empty unless kind is BodyRequest.
func EncodeBody(kind BodyKind, request []byte) []byte { return append([]byte{byte(kind)}, request...) }

// DecodeBody splits a delivered body. The request keeps its zero padding.
func DecodeBody(body []byte) (kind BodyKind, request []byte) { return BodyKind(body[0]), body[1:] }

// EncodeReplyBody returns the reply body for answer, which is nil or has AnswerSize bytes.
func EncodeReplyBody(answer []byte) []byte {
	return append(wire.AppendBool(nil, answer != nil), answer...)
}

// DecodeReplyBody returns the answer in an opened reply body, or nil.
func DecodeReplyBody(body []byte) []byte {
	if body[0] != 1 {
		return nil
	}
	return body[1:]
}

// UplinkKind tells the entry how to treat a frame. It never tells real from cover.
type UplinkKind uint8

// The uplink kinds.
const (
	UplinkPayload   UplinkKind = iota + 1 // the payload stream; when slotted, its delay starts at the slot boundary
	UplinkImmediate                       // a loop or drop packet; its delay starts on arrival
	UplinkDirectory                       // no packet; only for a phone that cannot route
)

// Uplink is a frame from a phone.
type Uplink struct {
	Kind    UplinkKind
	Request chain.DirectoryRequest
	Packet  *sphinx.Packet // nil for UplinkDirectory
}

// Encode returns the frame.
func (u Uplink) Encode() []byte {
	frame := make([]byte, 0, 1+chain.DirectoryRequestSize+sphinx.PacketSize)
	frame = u.Request.Append(append(frame, byte(u.Kind)))
	if u.Packet != nil {
		frame = append(frame, u.Packet[:]...)
	}
	return frame
}

// DecodeUplink parses frame, which the result aliases.
func DecodeUplink(frame []byte) (Uplink, error) {
	reader := wire.NewReader(frame)
	uplink := Uplink{Kind: UplinkKind(reader.Uint8()), Request: chain.ReadDirectoryRequest(reader)}
	switch uplink.Kind {
	case UplinkPayload, UplinkImmediate:
		if packet := reader.Bytes(sphinx.PacketSize); packet != nil {
			uplink.Packet = (*sphinx.Packet)(packet)
		}
	case UplinkDirectory:
	default:
		reader.Fail("unknown uplink kind %d", uplink.Kind)
	}
	return uplink, reader.Finish()
}

// DownlinkKind is the type of a frame from an entry.
type DownlinkKind uint8

// The downlink kinds.
const (
	// DownlinkBeacon holds Proof and Chunk. Every phone gets one per slot, and one as the handshake's welcome.
	DownlinkBeacon DownlinkKind = iota + 1
	// DownlinkReply holds Tag and Payload. A dummy has DummyTag.
	DownlinkReply
	// DownlinkDirectory holds Chunk. Up to DirectoryFrameCount answer an urgent request.
	DownlinkDirectory
)

const (
	// DummyTag marks a reply frame without a reply. A phone must not use it as a ReplyAddress.Tag.
	DummyTag = 0
	// BeaconChunkSize is the directory data in each beacon. A table of 240 keys takes 121 slots.
	BeaconChunkSize = 64
	// DirectoryChunkSize is the directory data in each DownlinkDirectory frame.
	DirectoryChunkSize = 1024
	// DirectoryFrameCount bounds the frames that answer one urgent request.
	DirectoryFrameCount = 8
)

// Downlink is a frame from an entry.
type Downlink struct {
	Kind    DownlinkKind
	Proof   chain.BlockProof
	Chunk   chain.DirectoryChunk
	Tag     uint32
	Payload []byte // for sphinx.ReplyKeys.Open
}

// EncodeBeacon returns a DownlinkBeacon frame.
func EncodeBeacon(proof chain.BlockProof, chunk chain.DirectoryChunk) []byte {
	return chunk.AppendPadded(proof.Append([]byte{byte(DownlinkBeacon)}), BeaconChunkSize)
}

// EncodeReply returns a DownlinkReply frame. payload has sphinx.PayloadSize bytes.
func EncodeReply(tag uint32, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(DownlinkReply)}, tag), payload...)
}

// EncodeDirectory returns a DownlinkDirectory frame.
func EncodeDirectory(chunk chain.DirectoryChunk) []byte {
	return chunk.AppendPadded([]byte{byte(DownlinkDirectory)}, len(chunk.Data))
}

// DecodeDownlink parses frame, which the result aliases.
func DecodeDownlink(frame []byte) (Downlink, error) {
	reader := wire.NewReader(frame)
	downlink := Downlink{Kind: DownlinkKind(reader.Uint8())}
	switch downlink.Kind {
	case DownlinkBeacon:
		downlink.Proof, downlink.Chunk = chain.ReadBlockProof(reader), chain.ReadDirectoryChunk(reader)
	case DownlinkReply:
		downlink.Tag, downlink.Payload = reader.Uint32(), reader.Bytes(sphinx.PayloadSize)
	case DownlinkDirectory:
		downlink.Chunk = chain.ReadDirectoryChunk(reader)
	default:
		reader.Fail("unknown downlink kind %d", downlink.Kind)
	}
	return downlink, reader.Finish()
}
