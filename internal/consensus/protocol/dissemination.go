package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
)

const (
	// MaxLaneCount bounds the lanes of a round. With n ranges, lane i < n is range i from its builder, lane n is the
	// block's actions, and lane n + i is range i from the proposer.
	MaxLaneCount = 2 * MaxRangeCount
	// MaxStripeCount bounds the stripes of one lane.
	MaxStripeCount = 1 << 12
	// MaxInlineSize bounds Part.Data.
	MaxInlineSize = 400
)

// Stripe names one erasure-coded piece of a lane. Its code and its relays follow from the Plan.
type Stripe struct {
	Lane     int
	LaneSize int
	Index    int
	Hash     erasure.Hash
}

func (s Stripe) appendStripe(buffer []byte) []byte {
	return append(appendInteger(appendInteger(appendInteger(buffer, s.Lane), s.LaneSize), s.Index), s.Hash[:]...)
}

func readStripe(reader *wire.Reader) Stripe {
	return Stripe{
		Lane: readInteger(reader, MaxLaneCount-1), LaneSize: readInteger(reader, maxSize),
		Index: readInteger(reader, MaxStripeCount-1), Hash: readStripeHash(reader),
	}
}

func readStripeHash(reader *wire.Reader) (hash erasure.Hash) {
	reader.Fill(hash[:])
	return hash
}

// Shard carries one shard of a stripe: from the lane's builder to its relay, from there to all, or as a repair.
type Shard struct {
	Position
	Stripe     Stripe
	ShardIndex int
	Data       []byte
}

// GetKind implements Message.
func (*Shard) GetKind() Kind { return KindShard }

func (s *Shard) appendTo(buffer []byte) []byte {
	return append(append(s.Stripe.appendStripe(s.appendPosition(buffer)), byte(s.ShardIndex)), s.Data...)
}

func (s *Shard) readFrom(reader *wire.Reader) {
	*s = Shard{readPosition(reader), readStripe(reader), int(reader.Uint8()), reader.Rest()}
}

// ShardRequest asks for enough shards to restore a stripe.
type ShardRequest struct {
	Position
	Stripe Stripe
	Held   chain.Bitmap // the shard indexes that the sender has
}

// GetKind implements Message.
func (*ShardRequest) GetKind() Kind { return KindShardRequest }

func (s *ShardRequest) appendTo(buffer []byte) []byte {
	return s.Held.Append(s.Stripe.appendStripe(s.appendPosition(buffer)))
}

func (s *ShardRequest) readFrom(reader *wire.Reader) {
	*s = ShardRequest{readPosition(reader), readStripe(reader), chain.ReadBitmap(reader)}
}

// Part names the contents of one lane by the hashes of its stripes, or else holds them as Data.
type Part struct {
	Lane   int
	Size   int
	Hashes []erasure.Hash
	Data   []byte
}

// GetStripe returns the stripe of Hashes[index].
func (p Part) GetStripe(index int) Stripe { return Stripe{p.Lane, p.Size, index, p.Hashes[index]} }

// Equal reports whether other names the same contents.
func (p Part) Equal(other Part) bool {
	return p.Lane == other.Lane && p.Size == other.Size && slices.Equal(p.Hashes, other.Hashes) && slices.Equal(p.Data, other.Data)
}

// Append appends the binary form.
func (p Part) Append(buffer []byte) []byte {
	buffer = appendInteger(appendInteger(appendInteger(buffer, p.Lane), p.Size), len(p.Hashes))
	for _, hash := range p.Hashes {
		buffer = append(buffer, hash[:]...)
	}
	return append(buffer, p.Data...)
}

func readPart(reader *wire.Reader) Part {
	p := Part{Lane: readInteger(reader, MaxLaneCount-1), Size: readInteger(reader, maxSize)}
	if p.Hashes = wire.ReadList(reader, MaxStripeCount, readStripeHash); len(p.Hashes) == 0 {
		p.Data = reader.Bytes(p.Size)
	}
	return p
}

// Lane tells the proposer what a builder has dealt. Shards do not show that, since their relays can forge them.
type Lane struct {
	Position
	Part Part
}

// GetKind implements Message.
func (*Lane) GetKind() Kind { return KindLane }

func (l *Lane) appendTo(buffer []byte) []byte { return l.Part.Append(l.appendPosition(buffer)) }

func (l *Lane) readFrom(reader *wire.Reader) { *l = Lane{readPosition(reader), readPart(reader)} }

// Proposal names a round's block. Only the proposer sends it.
type Proposal struct {
	Position
	// Certificate is the prevote quorum of a block that is proposed again. Otherwise the block is new.
	Certificate *Certificate
	// Slot and Parts describe a new block: one part for each range of the Plan, and then the actions.
	Slot  uint64
	Parts []Part
}

// GetKind implements Message.
func (*Proposal) GetKind() Kind { return KindProposal }

func (p *Proposal) appendTo(buffer []byte) []byte {
	buffer = AppendOptionalCertificate(p.appendPosition(buffer), p.Certificate)
	return wire.AppendList(binary.AppendUvarint(buffer, p.Slot), p.Parts)
}

func (p *Proposal) readFrom(reader *wire.Reader) {
	*p = Proposal{
		Position: readPosition(reader), Certificate: ReadOptionalCertificate(reader),
		Slot: reader.Uvarint(), Parts: wire.ReadList(reader, MaxRangeCount+1, readPart),
	}
}
