package dissemination

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Errors of HandleShard. The text of each is the reason of a counted drop.
var (
	// ErrInvalidStripe means that the proposer did not sign the stripe. No honest validator sends such a shard.
	ErrInvalidStripe = errors.New("invalid stripe")
	// ErrInvalidShard means that the shard is not of the known stripe. An equivocating proposer makes honest relays send one.
	ErrInvalidShard = errors.New("invalid shard")
	// ErrCorruptStripe means that the proposer or some relay has forged a compact shard. The sender of the last one may be honest.
	ErrCorruptStripe = erasure.ErrCorruptStripe
	// ErrStreamTooLarge means that the proposer has signed more than any block needs.
	ErrStreamTooLarge = errors.New("stream too large")
)

// maxRepairStripes bounds the stripes of one repair attempt.
const maxRepairStripes = 32

// maxRepairSources bounds the peers whose copies of one corrupt stripe are collected at once.
const maxRepairSources = 16

// Receiver restores the stream on a validator other than its proposer.
type Receiver struct {
	stripeSet
	round           Round
	verifySignature func(message []byte, signature chain.Signature) bool
	// allowance is the bytes of memory, or their equivalent in pairings, that the proposer may still cause.
	allowance int
	bare      bareShards

	readCount int    // stripes that have entered buffer
	buffer    []byte // restored bytes that no record has returned
}

// NewReceiver returns a receiver of at most about maxSize bytes. verifySignature checks the proposer's signatures.
func NewReceiver(round Round, maxSize int, verifySignature func(message []byte, signature chain.Signature) bool) *Receiver {
	return &Receiver{stripeSet: make(stripeSet), round: round, verifySignature: verifySignature, allowance: 3 * maxSize, bare: newBareShards()}
}

// Receipt is the effect of a valid shard.
type Receipt struct {
	// IsNew means that the shard's stripe needed it.
	IsNew bool
	// Forward is the message that this validator must relay to all, or nil.
	Forward *protocol.Shard
}

// HandleShard retains shard, which is not bare. isFromProposer permits the request to relay it.
func (r *Receiver) HandleShard(shard *protocol.Shard, isFromProposer bool) (receipt Receipt, err error) {
	known := r.stripeSet[shard.Index]
	if known == nil {
		if known, err = r.admitStripe(shard); err != nil {
			return receipt, err
		}
	}
	mustRelay, neededCount := shard.Relay && isFromProposer, known.assembler.CountNeededShards()
	if neededCount == 0 && !mustRelay {
		return receipt, nil
	}
	assembler := known.assembler
	if known.isCorrupt && neededCount > 0 {
		assembler = assembler.CloneEmpty() // The shard is only checked for relaying.
	}
	index, err := assembler.Add(shard.Data)
	if errors.Is(err, ErrCorruptStripe) {
		known.isCorrupt = true
	} else if err != nil {
		return receipt, ErrInvalidShard
	}
	receipt.IsNew = known.assembler.CountNeededShards() < neededCount
	if mustRelay && !known.relayed.Has(chain.ValidatorID(index)) {
		known.relayed.Set(chain.ValidatorID(index))
		receipt.Forward = known.buildMessage(shard.Data)
	}
	return receipt, err
}

// AddRepairSources notes that sources have been sent request. Only such peers can supply a corrupt stripe.
func (r *Receiver) AddRepairSources(request *protocol.ShardRequest, sources chain.Bitmap) {
	known := r.stripeSet[request.StripeIndex]
	if known == nil || !known.isCorrupt {
		return
	}
	if known.sourceAssemblers == nil || len(known.sourceAssemblers) >= maxRepairSources {
		known.sourceAssemblers = make(map[chain.ValidatorID]*erasure.Assembler)
	}
	for source := range sources.All() {
		if known.sourceAssemblers[source] == nil {
			known.sourceAssemblers[source] = known.assembler.CloneEmpty()
		}
	}
}

// handleSignedShard is HandleShard, and also restores a corrupt stripe from the shards of a single repair source.
func (r *Receiver) handleSignedShard(from chain.ValidatorID, shard *protocol.Shard, isFromProposer bool) (receipt Receipt, err error) {
	known := r.stripeSet[shard.Index]
	if known == nil || known.sourceAssemblers[from] == nil || shard.Relay {
		return r.HandleShard(shard, isFromProposer)
	}
	assembler := known.sourceAssemblers[from]
	neededCount := assembler.CountNeededShards()
	if _, err := assembler.Add(shard.Data); err != nil {
		delete(known.sourceAssemblers, from)
		return receipt, ErrInvalidShard
	}
	if assembler.IsComplete() {
		known.assembler, known.sourceAssemblers = assembler, nil
	}
	return Receipt{IsNew: assembler.CountNeededShards() < neededCount}, nil
}

// admitStripe verifies the proposer's signature on the first shard of a stripe.
func (r *Receiver) admitStripe(shard *protocol.Shard) (*stripe, error) {
	if r.allowance < 0 {
		return nil, ErrStreamTooLarge
	}
	codec, err := shard.NewCodec()
	if err != nil {
		return nil, ErrInvalidStripe
	}
	root, _, err := codec.ComputeRoot(shard.Data)
	if err != nil || !r.verifySignature(shard.BuildSignBytes(r.round.ChainID, root), shard.Signature) {
		return nil, ErrInvalidStripe
	}
	r.allowance -= max(shard.ShardCount*len(shard.Data), 3*minFlushSize)
	r.stripeSet[shard.Index] = &stripe{header: shard.Stripe, signature: shard.Signature, assembler: codec.NewAssembler(root), firstShard: shard.Data}
	return r.stripeSet[shard.Index], nil
}

// HasStarted reports whether any stripe is known.
func (r *Receiver) HasStarted() bool { return len(r.stripeSet) > 0 }

// SetTail supplies a stream that came whole, in the proposal. It is ignored if a stripe has been read.
func (r *Receiver) SetTail(tail []byte) {
	if r.readCount == 0 {
		r.buffer = slices.Clip(tail)
	}
}

// PeekRecord returns the next record if all of it has been restored.
func (r *Receiver) PeekRecord() (record Record, found bool) {
	for {
		if header, headerSize := binary.Uvarint(r.buffer); headerSize > 0 && header/2 <= uint64(len(r.buffer)-headerSize) {
			return Record{Data: r.buffer[headerSize:][: header/2 : header/2], IsLast: header%2 == 1}, true
		}
		next := r.stripeSet[r.readCount]
		if next == nil || !next.assembler.IsComplete() {
			return Record{}, false
		}
		r.buffer, r.readCount = append(r.buffer, next.assembler.GetData()...), r.readCount+1
	}
}

// SkipRecord discards the record that PeekRecord has found.
func (r *Receiver) SkipRecord() {
	header, headerSize := binary.Uvarint(r.buffer)
	r.buffer = r.buffer[headerSize+int(header/2):]
}

// IsExhausted reports whether the first stripeCount stripes have been read, so that a record that is not found never will be.
func (r *Receiver) IsExhausted(stripeCount int) bool { return r.readCount >= stripeCount }

// ListRepairRequests asks for the incomplete ones of the first stripeCount stripes. It asks for
// a stripe of which it holds no shard only among its first unseenLimit requests.
func (r *Receiver) ListRepairRequests(stripeCount, unseenLimit int) (requests []*protocol.ShardRequest) {
	for index := r.readCount; index < stripeCount && len(requests) < maxRepairStripes; index++ {
		held, request := r.stripeSet[index], protocol.ShardRequest{Position: r.round.Position, StripeIndex: index}
		if held == nil && len(requests) >= unseenLimit || held != nil && held.assembler.IsComplete() {
			continue
		}
		for shardIndex := 0; held != nil && shardIndex < held.header.ShardCount; shardIndex++ {
			if held.assembler.GetShard(shardIndex) != nil {
				request.Held.Set(chain.ValidatorID(shardIndex))
			}
		}
		requests = append(requests, new(request))
	}
	return requests
}
