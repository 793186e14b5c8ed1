package dissemination

import (
	"errors"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// maxPendingShards bounds one peer's bare shards of stripes whose signature has not arrived.
const maxPendingShards = 32

type pendingShard struct {
	from chain.ValidatorID
	data []byte
}

// bareShards is a receiver's state for shards that may precede the signature of their stripe.
type bareShards struct {
	pending       map[int][]pendingShard // by stripe index
	pendingCounts map[chain.ValidatorID]int
	relayed       map[int]chain.Bitmap // shard indexes by stripe index
}

func newBareShards() bareShards {
	return bareShards{pending: make(map[int][]pendingShard), pendingCounts: make(map[chain.ValidatorID]int), relayed: make(map[int]chain.Bitmap)}
}

// HandleShardFrom retains a shard of any form from the validator from. isFromProposer permits the request to relay it.
// The receipt is valid even with an error.
func (r *Receiver) HandleShardFrom(from chain.ValidatorID, shard *protocol.Shard, isFromProposer bool) (receipt Receipt, err error) {
	if shard.IsBare {
		return r.handleBareShard(from, shard, isFromProposer)
	}
	receipt, err = r.handleSignedShard(from, shard, isFromProposer)
	if known := r.stripeSet[shard.Index]; known != nil {
		for _, pending := range r.bare.pending[shard.Index] {
			r.bare.pendingCounts[pending.from]--
			if _, addErr := r.addBareShard(known, pending.from, pending.data); errors.Is(addErr, ErrCorruptStripe) {
				err = addErr
			}
		}
		delete(r.bare.pending, shard.Index)
	}
	return receipt, err
}

// handleBareShard relays without the stripe's signature, which takes one more hop to arrive.
func (r *Receiver) handleBareShard(from chain.ValidatorID, shard *protocol.Shard, isFromProposer bool) (receipt Receipt, err error) {
	if len(shard.Data) != erasure.BareShardSize {
		return receipt, ErrInvalidShard
	}
	if relayed, index := r.bare.relayed[shard.Index], chain.ValidatorID(shard.Data[0]); shard.Relay && isFromProposer && !relayed.Has(index) {
		relayed.Set(index)
		r.bare.relayed[shard.Index] = relayed
		receipt.Forward = &protocol.Shard{Stripe: shard.Stripe, Data: shard.Data, IsBare: true}
	}
	if known := r.stripeSet[shard.Index]; known != nil {
		receipt.IsNew, err = r.addBareShard(known, from, shard.Data)
	} else if r.bare.pendingCounts[from] < maxPendingShards {
		r.bare.pendingCounts[from]++
		r.bare.pending[shard.Index] = append(r.bare.pending[shard.Index], pendingShard{from, shard.Data})
	}
	return receipt, err
}

func (r *Receiver) addBareShard(known *stripe, from chain.ValidatorID, data []byte) (isNew bool, err error) {
	if !known.header.IsCompact {
		return false, ErrInvalidShard
	}
	if known.assembler.IsComplete() {
		return false, nil
	}
	receipt, err := r.handleSignedShard(from, known.buildMessage(erasure.InsertHash(data, known.firstShard)), false)
	return receipt.IsNew, err
}
