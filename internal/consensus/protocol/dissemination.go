package protocol

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
)

const (
	// MaxStripeCount bounds the stripes of one round.
	MaxStripeCount = 1 << 14
	// MaxHandoffSize bounds Handoff.Transactions.
	MaxHandoffSize = 240 << 10
	// HandoffAlignment divides the size of every encoded Handoff.
	HandoffAlignment = 4 << 10
	// HandoffHeaderSize bounds what a Handoff adds to its transactions before the padding.
	HandoffHeaderSize = 32
	// MaxHandoffDelay bounds how long after chain.Parameters.HandoffOffset an exit hands off.
	MaxHandoffDelay = 4 * time.Second
	// maxUplinkRate leaves room to sum and scale rates without overflow.
	maxUplinkRate = 1 << 40
)

// Handoff is one fragment of a validator's transactions for a round's proposer.
type Handoff struct {
	Position
	Offset       int // of Transactions in the whole hand-off
	Size         int // of the whole hand-off
	Transactions []byte
}

// GetKind implements Message.
func (*Handoff) GetKind() Kind { return KindHandoff }

func (h *Handoff) appendTo(buffer []byte) []byte {
	buffer = slices.Grow(buffer, len(h.Transactions)+HandoffAlignment+HandoffHeaderSize)
	buffer = wire.AppendSized(appendInteger(appendInteger(h.appendPosition(buffer), h.Offset), h.Size), h.Transactions)
	return append(buffer, make([]byte, -len(buffer)&(HandoffAlignment-1))...)
}

func (h *Handoff) readFrom(reader *wire.Reader) {
	const maxSize = 1 << 28
	*h = Handoff{readPosition(reader), readInteger(reader, maxSize), readInteger(reader, maxSize), reader.Sized(MaxHandoffSize)}
	reader.Rest() // Padding.
}

// Capacity tells a round's proposer that the sender has started the round and can relay.
type Capacity struct {
	Position
	UplinkBitsPerSecond int64
	RequiresProofs      bool // the sender asks for a stream without compact stripes
	// HandoffDelay is how long after chain.Parameters.HandoffOffset the sender's mix will have drained.
	HandoffDelay time.Duration
}

// GetKind implements Message.
func (*Capacity) GetKind() Kind { return KindCapacity }

func (c *Capacity) appendTo(buffer []byte) []byte {
	return appendDelay(wire.AppendBool(appendRate(c.appendPosition(buffer), c.UplinkBitsPerSecond), c.RequiresProofs), c.HandoffDelay)
}
func (c *Capacity) readFrom(reader *wire.Reader) {
	*c = Capacity{readPosition(reader), int64(reader.Bounded(maxUplinkRate)), reader.Bool(), readDelay(reader)}
}

// appendDelay rounds down to whole milliseconds.
func appendDelay(buffer []byte, delay time.Duration) []byte {
	return appendInteger(buffer, int(delay.Milliseconds()))
}

func readDelay(reader *wire.Reader) time.Duration {
	return time.Duration(readInteger(reader, int(MaxHandoffDelay.Milliseconds()))) * time.Millisecond
}

func appendRate(buffer []byte, bitsPerSecond int64) []byte {
	return binary.AppendUvarint(buffer, uint64(min(bitsPerSecond, maxUplinkRate)))
}

// Report is the sender's liveness report for a round's proposer.
type Report struct {
	Position
	Suspects  chain.Bitmap
	Signature chain.Signature
}

// GetKind implements Message.
func (*Report) GetKind() Kind { return KindReport }

func (r *Report) appendTo(buffer []byte) []byte {
	return append(r.Suspects.Append(r.appendPosition(buffer)), r.Signature[:]...)
}

func (r *Report) readFrom(reader *wire.Reader) {
	*r = Report{readPosition(reader), chain.ReadBitmap(reader), chain.ReadSignature(reader)}
}

// Actions offers mix keys, evidence and a roster change to a round's proposer.
type Actions struct {
	Position
	Actions chain.Actions
}

// GetKind implements Message.
func (*Actions) GetKind() Kind { return KindActions }

func (a *Actions) appendTo(buffer []byte) []byte { return a.Actions.Append(a.appendPosition(buffer)) }
func (a *Actions) readFrom(reader *wire.Reader) {
	*a = Actions{readPosition(reader), chain.ReadActions(reader)}
}

// Heartbeat tells validators that the proposer is working on its round.
type Heartbeat struct {
	Position
	Decline             bool // the proposer will not propose in this round
	UplinkBitsPerSecond int64
	// HandoffDelayLimit is the longest Capacity.HandoffDelay that the proposer waits for.
	HandoffDelayLimit time.Duration
}

// GetKind implements Message.
func (*Heartbeat) GetKind() Kind { return KindHeartbeat }

func (h *Heartbeat) appendTo(buffer []byte) []byte {
	return appendDelay(appendRate(wire.AppendBool(h.appendPosition(buffer), h.Decline), h.UplinkBitsPerSecond), h.HandoffDelayLimit)
}
func (h *Heartbeat) readFrom(reader *wire.Reader) {
	*h = Heartbeat{readPosition(reader), reader.Bool(), int64(reader.Bounded(maxUplinkRate)), readDelay(reader)}
}

// Stripe describes one stripe of a round. The proposer signs it together with the stripe's root.
type Stripe struct {
	Position
	Index         int
	ShardCount    int
	RequiredCount int  // of shards, to restore the stripe
	IsCompact     bool // the shards have no Merkle paths
}

func (s Stripe) appendStripe(buffer []byte) []byte {
	return wire.AppendBool(appendInteger(appendInteger(appendInteger(s.appendPosition(buffer), s.Index), s.ShardCount), s.RequiredCount), s.IsCompact)
}

// NewCodec returns the codec of the stripe's shards.
func (s Stripe) NewCodec() (*erasure.Codec, error) {
	if s.IsCompact {
		return erasure.NewCompactCodec(s.ShardCount, s.RequiredCount)
	}
	return erasure.NewCodec(s.ShardCount, s.RequiredCount)
}

// BuildSignBytes returns the message that the proposer signs for the stripe with root.
func (s Stripe) BuildSignBytes(chainID chain.Hash, root erasure.Root) []byte {
	return chain.BuildSignBytes(chainID, "stripe", append(s.appendStripe(nil), root[:]...))
}

// Shard carries one shard of a stripe. The root follows from Data.
type Shard struct {
	Stripe
	Signature chain.Signature
	Relay     bool // the proposer asks the receiver to forward the shard to all
	Data      []byte
	// IsBare means that Signature and the hash in Data are omitted. Other shards of the compact stripe carry them.
	IsBare bool
}

// GetKind implements Message.
func (*Shard) GetKind() Kind { return KindShard }

func (s *Shard) appendTo(buffer []byte) []byte {
	if buffer = wire.AppendBool(s.appendStripe(buffer), s.IsBare); !s.IsBare {
		buffer = append(buffer, s.Signature[:]...)
	}
	return append(wire.AppendBool(buffer, s.Relay), s.Data...)
}

func (s *Shard) readFrom(reader *wire.Reader) {
	s.Stripe = Stripe{
		Position: readPosition(reader), Index: readInteger(reader, MaxStripeCount-1),
		ShardCount: readInteger(reader, erasure.MaxShardCount), RequiredCount: readInteger(reader, erasure.MaxShardCount),
		IsCompact: reader.Bool(),
	}
	if s.IsBare = reader.Bool(); !s.IsBare {
		s.Signature = chain.ReadSignature(reader)
	}
	s.Relay, s.Data = reader.Bool(), reader.Rest()
}

// ShardRequest asks for enough shards to restore a stripe.
type ShardRequest struct {
	Position
	StripeIndex int
	Held        chain.Bitmap // the shard indexes that the sender has
}

// GetKind implements Message.
func (*ShardRequest) GetKind() Kind { return KindShardRequest }

func (s *ShardRequest) appendTo(buffer []byte) []byte {
	return s.Held.Append(appendInteger(s.appendPosition(buffer), s.StripeIndex))
}

func (s *ShardRequest) readFrom(reader *wire.Reader) {
	*s = ShardRequest{readPosition(reader), readInteger(reader, MaxStripeCount-1), chain.ReadBitmap(reader)}
}

// Proposal names a round's block. Only the proposer sends it.
type Proposal struct {
	Position
	Header    chain.Header
	Extension chain.HeaderExtension
	// Certificate is the prevote quorum of a block that is proposed again, and nil for a new block.
	Certificate *Certificate
	// StripeCount and Tail describe a new block. Tail is its whole stream if that was too small for a stripe.
	StripeCount int
	Tail        []byte
}

// GetKind implements Message.
func (*Proposal) GetKind() Kind { return KindProposal }

func (p *Proposal) appendTo(buffer []byte) []byte {
	buffer = AppendOptionalCertificate(p.Extension.Append(p.Header.Append(p.appendPosition(buffer))), p.Certificate)
	return append(appendInteger(buffer, p.StripeCount), p.Tail...)
}

func (p *Proposal) readFrom(reader *wire.Reader) {
	*p = Proposal{
		Position: readPosition(reader), Header: chain.ReadHeader(reader), Extension: chain.ReadHeaderExtension(reader),
		Certificate: ReadOptionalCertificate(reader), StripeCount: readInteger(reader, MaxStripeCount), Tail: reader.Rest(),
	}
}
