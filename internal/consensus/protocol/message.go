// Package protocol defines the messages that replicas exchange. The link
// authenticates the sender, so only data that a third party forwards is signed.
// docs/protocol/consensus.md specifies the encodings.
package protocol

import (
	"encoding/binary"
	"math"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// MaxMessageSize bounds an encoded message.
	MaxMessageSize = 256 << 10
	// MaxRound leaves room to add to a decoded round without overflow.
	MaxRound = 3 << 29
	// maxHeight leaves room to add to a decoded height without overflow.
	maxHeight = math.MaxInt64
)

// Kind is the first byte of a message.
type Kind uint8

// The message kinds, each named after its type.
const (
	KindVote Kind = iota + 1
	KindCertificate
	KindProposal
	KindHeartbeat
	KindShard
	KindShardRequest
	KindHandoff
	KindReport
	KindActions
	KindStatus
	KindProbe
	KindProbeReply
	KindChunkRequest
	KindChunk
	KindCapacity
	KindLane
	// KindLinkReport has no type here, since package node handles it.
	KindLinkReport
	KindForkEvidence
	// KindSummary precedes an overview.Summary, which package node handles.
	KindSummary
	KindReadiness
)

// Message is a pointer to one of this package's message types.
type Message interface {
	appendTo(buffer []byte) []byte
	readFrom(reader *wire.Reader)
	// GetKind returns the first byte of the encoding.
	GetKind() Kind
}

var constructors = map[Kind]func() Message{
	KindVote:         func() Message { return new(Vote) },
	KindCertificate:  func() Message { return new(Certificate) },
	KindProposal:     func() Message { return new(Proposal) },
	KindHeartbeat:    func() Message { return new(Heartbeat) },
	KindShard:        func() Message { return new(Shard) },
	KindShardRequest: func() Message { return new(ShardRequest) },
	KindHandoff:      func() Message { return new(Handoff) },
	KindReport:       func() Message { return new(Report) },
	KindActions:      func() Message { return new(Actions) },
	KindReadiness:    func() Message { return new(Readiness) },
	KindStatus:       func() Message { return new(Status) },
	KindProbe:        func() Message { return new(Probe) },
	KindProbeReply:   func() Message { return new(ProbeReply) },
	KindChunkRequest: func() Message { return new(ChunkRequest) },
	KindCapacity:     func() Message { return new(Capacity) },
	KindLane:         func() Message { return new(Lane) },
	KindForkEvidence: func() Message { return new(ForkEvidence) },
	KindChunk:        func() Message { return new(Chunk) },
}

// Encode returns the wire form of message.
func Encode(message Message) []byte {
	return message.appendTo(append(make([]byte, 0, 128), byte(message.GetKind())))
}

// Decode parses a message. Byte slices in the result alias data.
func Decode(data []byte) (Message, error) {
	return wire.Decode(data, func(reader *wire.Reader) Message {
		kind := Kind(reader.Uint8())
		constructor := constructors[kind]
		if constructor == nil || len(data) > MaxMessageSize {
			reader.Fail("message of kind %d and %d bytes", kind, len(data))
			return nil
		}
		message := constructor()
		message.readFrom(reader)
		return message
	})
}

// RoundMessage is a Message that belongs to one round of one height.
type RoundMessage interface {
	Message
	// GetPosition returns that height and round.
	GetPosition() Position
}

// Position is a round of a height.
type Position struct {
	Height uint64
	Round  tendermint.Round
}

// GetPosition implements RoundMessage for the types that embed a Position.
func (p Position) GetPosition() Position { return p }

func (p Position) appendPosition(buffer []byte) []byte {
	return appendInteger(binary.AppendUvarint(buffer, p.Height), int(p.Round))
}

func readPosition(reader *wire.Reader) Position {
	return Position{Height: reader.Bounded(maxHeight), Round: tendermint.Round(readInteger(reader, MaxRound))}
}

func appendInteger(buffer []byte, value int) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

func readInteger(reader *wire.Reader, limit int) int { return int(reader.Bounded(uint64(limit))) }
