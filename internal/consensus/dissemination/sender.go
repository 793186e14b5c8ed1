package dissemination

import (
	"math/rand/v2"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// maxTailSize is the largest stream that goes to every validator directly, inside the proposal.
	maxTailSize = 800
	// minFlushSize is the least data that is worth a stripe's signature and spare shards.
	minFlushSize = 32 << 10
	// signedShardCount is how many shards of a compact stripe carry its signature. They leave first, to different relays.
	signedShardCount = 12
)

// Sender codes the stream on its proposer.
type Sender struct {
	stripeSet
	round  Round
	signer chain.Signer
	relays *Relays
	send   func(relay chain.ValidatorID, shard *protocol.Shard)
	buffer []byte
}

// NewSender returns a sender that passes each shard to send.
func NewSender(round Round, signer chain.Signer, relays *Relays, send func(relay chain.ValidatorID, shard *protocol.Shard)) *Sender {
	return &Sender{stripeSet: make(stripeSet), round: round, signer: signer, relays: relays, send: send}
}

// Write appends a run of the body and sends the stripes that it fills.
func (s *Sender) Write(data []byte) error {
	s.buffer = appendRecord(s.buffer, Record{Data: data})
	return s.sendStripes(s.relays.getStripeCapacity())
}

// Flush sends a stripe that is not full, unless it would be very small. It is for an uplink that would otherwise be idle.
func (s *Sender) Flush() error { return s.sendStripes(minFlushSize) }

// Close appends the last record. It returns the stream itself if that is too small for a stripe.
func (s *Sender) Close(last []byte) (stripeCount int, tail []byte, err error) {
	s.buffer = appendRecord(s.buffer, Record{Data: last, IsLast: true})
	if len(s.stripeSet) == 0 && len(s.buffer) <= maxTailSize {
		return 0, s.buffer, nil
	}
	err = s.sendStripes(1)
	return len(s.stripeSet), nil, err
}

func (s *Sender) sendStripes(minSize int) error {
	for len(s.buffer) >= minSize {
		size := min(len(s.buffer), s.relays.getStripeCapacity())
		header := protocol.Stripe{Position: s.round.Position, Index: len(s.stripeSet), IsCompact: s.relays.isCompact(size)}
		header.ShardCount, header.RequiredCount = s.relays.countShards(size)
		codec, err := header.NewCodec()
		if err != nil {
			return err
		}
		coded, err := codec.EncodeStripe(s.buffer[:size])
		if err != nil {
			return err
		}
		sent := &stripe{header: header, signature: s.signer.Sign(header.BuildSignBytes(s.round.ChainID, coded.Root)), ownShards: coded.Shards}
		s.stripeSet[header.Index], s.buffer = sent, s.buffer[size:]
		for index := range coded.Shards {
			sent.relayIDs = append(sent.relayIDs, s.relays.takeNext())
			s.dealShard(sent, index, sent.relayIDs[index], header.IsCompact && index >= signedShardCount)
		}
	}
	return nil
}

func (s *Sender) dealShard(source *stripe, index int, relay chain.ValidatorID, isBare bool) {
	message := source.buildMessage(source.ownShards[index])
	if isBare {
		message = &protocol.Shard{Stripe: source.header, Data: erasure.RemoveHash(message.Data), IsBare: true}
	}
	message.Relay = true
	s.send(relay, message)
}

// RedealShards gives shards that request lacks to relays whose shards it holds. If relays have failed, everyone lacks
// the same ones, and this repairs all at once. A false request can only repeat a bounded part of the upload.
func (s *Sender) RedealShards(request *protocol.ShardRequest, random *rand.Rand) {
	const maxRedealCount, extraShardCount = 2, 4
	source := s.stripeSet[request.StripeIndex]
	if source == nil || source.redealCount == maxRedealCount {
		return
	}
	var working []chain.ValidatorID
	var missing []int
	for _, index := range random.Perm(len(source.relayIDs)) {
		if request.Held.Has(chain.ValidatorID(index)) {
			working = append(working, source.relayIDs[index])
		} else {
			missing = append(missing, index)
		}
	}
	neededCount := source.header.RequiredCount - len(working)
	if neededCount <= 0 || neededCount > len(working) {
		return
	}
	source.redealCount++
	for offset, index := range missing[:min(len(missing), neededCount+extraShardCount)] {
		s.dealShard(source, index, working[offset%len(working)], false)
	}
}
