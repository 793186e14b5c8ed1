package protocol

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// MaxRangeCount bounds the account ranges of a Plan.
	MaxRangeCount = 16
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
	// maxSize bounds the byte counts that a message states.
	maxSize = 1 << 28
)

// Handoff is one fragment of a validator's transactions for the builder of one range.
type Handoff struct {
	Position
	RangeIndex   int
	Offset       int // of Transactions in the whole hand-off
	Size         int // of the whole hand-off
	Transactions []byte
}

// GetKind implements Message.
func (*Handoff) GetKind() Kind { return KindHandoff }

func (h *Handoff) appendTo(buffer []byte) []byte {
	buffer = slices.Grow(buffer, len(h.Transactions)+HandoffAlignment+HandoffHeaderSize)
	buffer = appendInteger(h.appendPosition(buffer), h.RangeIndex)
	buffer = wire.AppendSized(appendInteger(appendInteger(buffer, h.Offset), h.Size), h.Transactions)
	return append(buffer, make([]byte, -len(buffer)&(HandoffAlignment-1))...)
}

func (h *Handoff) readFrom(reader *wire.Reader) {
	*h = Handoff{
		Position: readPosition(reader), RangeIndex: readInteger(reader, MaxRangeCount-1),
		Offset: readInteger(reader, maxSize), Size: readInteger(reader, maxSize), Transactions: reader.Sized(MaxHandoffSize),
	}
	reader.Rest() // Padding.
}

// Capacity tells a round's proposer that the sender has started the round and can relay.
type Capacity struct {
	Position
	UplinkBitsPerSecond int64
	RequiresProofs      bool // the sender asks for a stream whose shards have proofs
	RequiresPacing      bool // its downlink cannot take a block faster than an uplink sends one
	// HandoffDelay is how long after chain.Parameters.HandoffOffset the sender's mix will have drained.
	HandoffDelay time.Duration
}

// GetKind implements Message.
func (*Capacity) GetKind() Kind { return KindCapacity }

func (c *Capacity) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBool(appendRate(c.appendPosition(buffer), c.UplinkBitsPerSecond), c.RequiresProofs)
	return appendDelay(wire.AppendBool(buffer, c.RequiresPacing), c.HandoffDelay)
}

func (c *Capacity) readFrom(reader *wire.Reader) {
	*c = Capacity{readPosition(reader), readRate(reader), reader.Bool(), reader.Bool(), readDelay(reader)}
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

func readRate(reader *wire.Reader) int64 { return int64(reader.Bounded(maxUplinkRate)) }

// Report is the sender's liveness report or hop report for a round's proposer.
type Report struct {
	Position
	Suspects    chain.Bitmap
	Signature   chain.Signature
	IsHopReport bool
}

// GetKind implements Message.
func (*Report) GetKind() Kind { return KindReport }

func (r *Report) appendTo(buffer []byte) []byte {
	return wire.AppendBool(append(r.Suspects.Append(r.appendPosition(buffer)), r.Signature[:]...), r.IsHopReport)
}

func (r *Report) readFrom(reader *wire.Reader) {
	*r = Report{readPosition(reader), chain.ReadBitmap(reader), chain.ReadSignature(reader), reader.Bool()}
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

// MaxReadyChanges bounds Readiness.Changes.
const MaxReadyChanges = 16

// Readiness tells a round's proposer the roster changes for which the sender would prevote. It replaces the previous one.
type Readiness struct {
	Position
	Changes []chain.Hash
}

// HashChange returns the element of Readiness.Changes that names change.
func HashChange(change chain.RosterChange) chain.Hash {
	return chain.ComputeHash("ready change", change.Append(nil))
}

// GetKind implements Message.
func (*Readiness) GetKind() Kind { return KindReadiness }

func (r *Readiness) appendTo(buffer []byte) []byte {
	buffer = appendInteger(r.appendPosition(buffer), len(r.Changes))
	for _, hash := range r.Changes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

func (r *Readiness) readFrom(reader *wire.Reader) {
	*r = Readiness{readPosition(reader), wire.ReadList(reader, MaxReadyChanges, chain.ReadHash)}
}

// Range is a run of accounts and the validator that builds their part of the block.
type Range struct {
	Builder chain.ValidatorID
	// End is 1 + the last account. The range starts at the End of the previous one.
	End uint32
}

// Append appends the binary form.
func (r Range) Append(buffer []byte) []byte {
	return appendInteger(appendInteger(buffer, int(r.Builder)), int(r.End))
}

func readRange(reader *wire.Reader) Range {
	return Range{chain.ValidatorID(readInteger(reader, chain.MaxValidators-1)), uint32(reader.Bounded(math.MaxInt32))}
}

// Plan is how the proposer divides the work of a new block. It never changes within a round.
type Plan struct {
	// Ranges is not empty. The proposer builds the first one, which also has the office's transactions.
	Ranges []Range
	// BlockBytes is the size of the body if every range is full.
	BlockBytes int
	// Exits holds the exits that builders wait for.
	Exits chain.Bitmap
	// Relays holds the validators that relay shards, and HalfRelays those of them that take half a share.
	Relays, HalfRelays chain.Bitmap
	// RelayBitsPerSecond is the mean rate at which the relays can send a block to each validator.
	RelayBitsPerSecond int64
	// Paced holds the validators whose shards are spread over the whole upload.
	Paced             chain.Bitmap
	HasProofs         bool
	HasFullRedundancy bool
}

func (p *Plan) appendTo(buffer []byte) []byte {
	buffer = p.Exits.Append(appendInteger(wire.AppendList(buffer, p.Ranges), p.BlockBytes))
	buffer = p.Paced.Append(appendRate(p.HalfRelays.Append(p.Relays.Append(buffer)), p.RelayBitsPerSecond))
	return wire.AppendBool(wire.AppendBool(buffer, p.HasProofs), p.HasFullRedundancy)
}

func readPlan(reader *wire.Reader) *Plan {
	p := &Plan{
		Ranges: wire.ReadList(reader, MaxRangeCount, readRange), BlockBytes: readInteger(reader, maxSize),
		Exits: chain.ReadBitmap(reader), Relays: chain.ReadBitmap(reader), HalfRelays: chain.ReadBitmap(reader),
		RelayBitsPerSecond: readRate(reader), Paced: chain.ReadBitmap(reader),
		HasProofs: reader.Bool(), HasFullRedundancy: reader.Bool(),
	}
	if len(p.Ranges) == 0 || p.Relays == (chain.Bitmap{}) || p.RelayBitsPerSecond == 0 {
		reader.Fail("plan has %d ranges and %d relays at %d bit/s", len(p.Ranges), p.Relays.Count(), p.RelayBitsPerSecond)
	}
	return p
}

// RangeSet has bit i set for the range at index i.
type RangeSet uint16

// Has reports whether the range at index is in the set.
func (s RangeSet) Has(index int) bool { return s>>index&1 == 1 }

// Heartbeat tells validators that the proposer is working on its round.
type Heartbeat struct {
	Position
	Decline bool // the proposer will not propose in this round
	// HandoffDelay is the median exit's Capacity.HandoffDelay.
	HandoffDelay time.Duration
	// TakenOver holds the ranges that the proposer builds because their builders have failed.
	TakenOver RangeSet
	// FailedRelays holds the relays whose shards go to substitutes. Only the first set that is not empty counts.
	FailedRelays chain.Bitmap
	// Plan is nil except in one heartbeat of the round.
	Plan *Plan
}

// GetKind implements Message.
func (*Heartbeat) GetKind() Kind { return KindHeartbeat }

func (h *Heartbeat) appendTo(buffer []byte) []byte {
	buffer = appendDelay(wire.AppendBool(h.appendPosition(buffer), h.Decline), h.HandoffDelay)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(h.TakenOver))
	buffer = wire.AppendBool(h.FailedRelays.Append(buffer), h.Plan != nil)
	if h.Plan != nil {
		buffer = h.Plan.appendTo(buffer)
	}
	return buffer
}

func (h *Heartbeat) readFrom(reader *wire.Reader) {
	*h = Heartbeat{readPosition(reader), reader.Bool(), readDelay(reader), RangeSet(reader.Uint16()), chain.ReadBitmap(reader), nil}
	if reader.Bool() {
		h.Plan = readPlan(reader)
	}
}
