package dissemination

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Errors of HandleShard. The text of each is the reason of a counted drop.
var (
	// ErrInvalidShard means that the shard does not fit the plan or its stripe. A faulty dealer makes honest relays send one.
	ErrInvalidShard = erasure.ErrInvalidShard
	// ErrStreamTooLarge means that the sender has exceeded its share of the largest block.
	ErrStreamTooLarge = errors.New("stream too large")
)

// stripeOverhead is about the memory of an empty decoder.
const stripeOverhead = 8 << 10

// Config describes one validator's view of a round.
type Config struct {
	Position       protocol.Position
	Self, Proposer chain.ValidatorID
	Plan           *protocol.Plan
	// GetLaneLimit returns the most bytes in lane.
	GetLaneLimit func(lane int) int
	// Random must be secret.
	Random *rand.Rand
}

type stripe struct {
	shape   laneShape
	decoder *erasure.Decoder // nil once data is known
	data    []byte
	// shards holds the encoding of data once a peer has asked for it.
	shards [][]byte
	// repairs holds a decoder for each peer that was asked, so that a faulty one spoils only its own.
	repairs map[chain.ValidatorID]*erasure.Decoder
	// needsWholeCopy means that shards from a peer and from the relays have failed together.
	needsWholeCopy bool
	// served holds, by peer, the shards with proofs that it has been sent as repairs.
	served map[chain.ValidatorID]servedShards
	// isRequested means that a repair of a stripe with proofs has begun.
	isRequested bool
}

// isRestored reports whether data is known. s may be nil.
func (s *stripe) isRestored() bool { return s != nil && s.decoder == nil }

// getShards returns the encoding of the restored stripe at index.
func (s *stripe) getShards(index int) [][]byte {
	if s.shards == nil {
		s.shards, _ = s.shape.getCode(index).Encode(s.data)
	}
	return s.shards
}

type lane struct {
	// part names the first stripe that was restored at each index. It is complete when missingCount is 0.
	part         protocol.Part
	missingCount int
	// dealt holds the shards that this validator has relayed, and dealtSize the lane size that the first one had.
	dealt     map[[2]int]bool
	dealtSize int
}

// Stream holds the stripes of one round on any validator.
type Stream struct {
	config  Config
	layout  layout
	stripes map[protocol.Stripe]*stripe
	lanes   []lane
	// usedBytes is the memory that each sender has caused, and senderLimit its bound.
	usedBytes   map[chain.ValidatorID]int
	senderLimit int
	substitutes substitutes
	// dealtParts holds the lanes that this validator has dealt, until DealToSubstitutes.
	dealtParts []protocol.Part
}

// NewStream returns an empty stream.
func NewStream(config Config) *Stream {
	s := &Stream{
		config: config, layout: newLayout(config.Position, config.Proposer, config.Plan),
		stripes: make(map[protocol.Stripe]*stripe), lanes: make([]lane, 2*len(config.Plan.Ranges)),
		usedBytes: make(map[chain.ValidatorID]int),
	}
	for index := range s.lanes {
		s.senderLimit += 8*config.GetLaneLimit(index)/s.layout.relayCount + 4*stripeOverhead
	}
	return s
}

// DealLane codes data as the lane at index, which this validator deals, and passes each shard with its relay to send.
func (s *Stream) DealLane(index int, data []byte, send func(relay chain.ValidatorID, shard *protocol.Shard)) protocol.Part {
	part, shape := protocol.Part{Lane: index, Size: len(data)}, s.layout.getShape(index, len(data))
	for stripeIndex := range shape.stripeCount {
		code := shape.getCode(stripeIndex)
		stripeData := data[stripeIndex*shape.DataSize:][:code.DataSize]
		shards, hash := code.Encode(stripeData)
		part.Hashes = append(part.Hashes, hash)
		id := part.GetStripe(stripeIndex)
		s.stripes[id] = &stripe{shape: shape, data: stripeData, shards: shards}
		for shardIndex, shard := range shards {
			send(s.layout.getRelay(shape, stripeIndex, shardIndex), s.buildShard(id, shardIndex, shard))
		}
	}
	s.lanes[index].part, s.lanes[index].missingCount = part, 0
	s.dealtParts = append(s.dealtParts, part)
	return part
}

func (s *Stream) buildShard(id protocol.Stripe, shardIndex int, data []byte) *protocol.Shard {
	return &protocol.Shard{Position: s.config.Position, Stripe: id, ShardIndex: shardIndex, Data: data}
}

// GetDealer returns the validator that deals lane, and so needs none of its shards.
func (s *Stream) GetDealer(lane int) chain.ValidatorID { return s.layout.getDealer(lane) }

// Receipt is the effect of a valid shard.
type Receipt struct {
	// IsNew means that the shard's stripe needed it, and IsRestored that it has completed the stripe.
	IsNew, IsRestored bool
	// MustRelay means that this validator must send the shard to all.
	MustRelay bool
	// IsEarly means that the shard may be a substitute's. The caller passes it again once SetFailedRelays has accepted a set.
	IsEarly bool
}

// findShape reports whether id is a possible stripe.
func (s *Stream) findShape(id protocol.Stripe) (laneShape, bool) {
	if known := s.stripes[id]; known != nil {
		return known.shape, true
	}
	if id.Lane >= len(s.lanes) || id.LaneSize > s.config.GetLaneLimit(id.Lane) {
		return laneShape{}, false
	}
	shape := s.layout.getShape(id.Lane, id.LaneSize)
	return shape, id.Index < shape.stripeCount && shape.stripeCount <= protocol.MaxStripeCount
}

func (s *Stream) getStripe(id protocol.Stripe, shape laneShape) *stripe {
	if s.stripes[id] == nil {
		s.stripes[id] = &stripe{shape: shape, decoder: shape.getCode(id.Index).NewDecoder(id.Hash, s.config.Random)}
	}
	return s.stripes[id]
}

// HandleShard retains a shard from the validator from.
func (s *Stream) HandleShard(from chain.ValidatorID, shard *protocol.Shard) (receipt Receipt, err error) {
	id := shard.Stripe
	shape, isValid := s.findShape(id)
	if !isValid || shard.ShardIndex >= shape.ShardCount || len(shard.Data) != shape.getCode(id.Index).GetShardSize() {
		return receipt, ErrInvalidShard
	}
	if (from == s.layout.getDealer(id.Lane) || s.replacesDealer(from, id.Lane)) && s.isRelayOf(s.config.Self, shape, shard) {
		receipt.MustRelay = s.lanes[id.Lane].admitDealtShard(shard)
	}
	known := s.stripes[id]
	switch {
	case known.isRestored():
		isDealt := from == s.layout.getDealer(id.Lane) || from == s.config.Proposer // Others may still need it relayed.
		receipt.IsEarly = isDealt && !receipt.MustRelay && s.awaitsFailedRelays() && !s.isRelayOf(from, shape, shard)
		return receipt, nil
	case known != nil && known.isRequested:
		receipt.IsNew, err = s.addShard(known, known.decoder, shard)
	case known != nil && known.repairs[from] != nil:
		repair := known.repairs[from]
		receipt.IsNew, err = s.addShard(known, repair, shard)
		known.needsWholeCopy = known.needsWholeCopy || repair.IsCorrupt()
	case !receipt.MustRelay && !s.isRelayOf(from, shape, shard):
		receipt.IsEarly = s.awaitsFailedRelays()
		return receipt, ErrInvalidShard
	default:
		s.usedBytes[from] += len(shard.Data)
		if known == nil {
			s.usedBytes[from] += stripeOverhead
		}
		if s.usedBytes[from] > s.senderLimit {
			return receipt, ErrStreamTooLarge
		}
		known = s.getStripe(id, shape)
		receipt.IsNew, err = s.addShard(known, known.decoder, shard)
	}
	receipt.IsRestored = known.isRestored()
	return receipt, err
}

// admitDealtShard reports whether to relay shard: once for each index of one version of the lane.
func (l *lane) admitDealtShard(shard *protocol.Shard) bool {
	if l.dealt == nil {
		l.dealt, l.dealtSize = make(map[[2]int]bool), shard.Stripe.LaneSize
	}
	key := [2]int{shard.Stripe.Index, shard.ShardIndex}
	if l.dealt[key] || shard.Stripe.LaneSize != l.dealtSize {
		return false
	}
	l.dealt[key] = true
	return true
}

func (s *Stream) addShard(target *stripe, decoder *erasure.Decoder, shard *protocol.Shard) (isNew bool, err error) {
	isNew, err = decoder.Add(shard.ShardIndex, shard.Data)
	if !decoder.IsRestored() {
		return isNew, err
	}
	*target = stripe{shape: target.shape, data: decoder.GetData()}
	id, l := shard.Stripe, &s.lanes[shard.Stripe.Lane]
	if l.part.Hashes == nil {
		l.missingCount = target.shape.stripeCount
		l.part = protocol.Part{Lane: id.Lane, Size: id.LaneSize, Hashes: make([]erasure.Hash, l.missingCount)}
	}
	if id.LaneSize == l.part.Size && l.part.Hashes[id.Index] == (erasure.Hash{}) {
		l.part.Hashes[id.Index] = id.Hash
		l.missingCount--
	}
	return isNew, err
}

// FindRestoredPart returns the first version of the lane at index that has been restored or dealt.
func (s *Stream) FindRestoredPart(index int) (protocol.Part, bool) {
	l := &s.lanes[index]
	return l.part, l.part.Hashes != nil && l.missingCount == 0
}

// IsValid reports whether part fits the plan.
func (s *Stream) IsValid(part protocol.Part) bool {
	shape, isValid := s.findShape(protocol.Stripe{Lane: part.Lane, LaneSize: part.Size})
	return isValid && (len(part.Hashes) == shape.stripeCount || len(part.Hashes) == 0 && part.Size <= protocol.MaxInlineSize)
}

// HasData reports whether GetData can return the contents of part.
func (s *Stream) HasData(part protocol.Part) bool {
	for index := range part.Hashes {
		if !s.stripes[part.GetStripe(index)].isRestored() {
			return false
		}
	}
	return true
}

// GetData returns the contents of part, which the caller must not modify.
func (s *Stream) GetData(part protocol.Part) []byte {
	pieces := [][]byte{part.Data}
	for index := range part.Hashes {
		pieces = append(pieces, s.stripes[part.GetStripe(index)].data)
	}
	if len(part.Hashes) == 1 {
		return pieces[1]
	}
	return slices.Concat(pieces...)
}

// HasCorruptStripe reports whether forged shards keep some stripe from being restored.
func (s *Stream) HasCorruptStripe() bool {
	for _, known := range s.stripes {
		if known.decoder != nil && known.decoder.IsCorrupt() {
			return true
		}
	}
	return false
}
