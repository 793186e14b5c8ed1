package dissemination

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// maxRepairSources bounds the peers whose copies of one stripe are collected at once.
const maxRepairSources = 16

// servedShards holds the indexes of the shards of one stripe that one process of a peer has been sent.
type servedShards struct {
	processNonce uint64
	indexes      chain.Bitmap
}

// ListMissingStripes returns the stripes of the valid parts that have not been restored.
func (s *Stream) ListMissingStripes(parts []protocol.Part) (missing []protocol.Stripe) {
	for _, part := range parts {
		for index := range part.Hashes {
			if !s.stripes[part.GetStripe(index)].isRestored() {
				missing = append(missing, part.GetStripe(index))
			}
		}
	}
	return missing
}

// RequestRepair returns the request to send to sources for a missing stripe, and the number of shards that it asks
// each of them for. Only those peers can then supply plain shards that they do not relay. Anybody can supply shards with
// proofs, and no repeated request discards them, so such a repair finishes at any rate.
func (s *Stream) RequestRepair(id protocol.Stripe, sources chain.Bitmap) (request *protocol.ShardRequest, shardCount int) {
	shape, _ := s.findShape(id)
	known := s.getStripe(id, shape)
	if shape.HasProofs {
		known.isRequested = true
		return s.buildRequest(id, shape, known.decoder)
	}
	base := known.decoder.Clone()
	if known.needsWholeCopy {
		base = shape.getCode(id.Index).NewDecoder(id.Hash, s.config.Random)
	}
	if known.repairs == nil || len(known.repairs) >= maxRepairSources {
		known.repairs = make(map[chain.ValidatorID]*erasure.Decoder)
	}
	for source := range sources.All() {
		if earlier := known.repairs[source]; earlier == nil || earlier.IsCorrupt() || !known.needsWholeCopy && !known.decoder.IsCorrupt() {
			known.repairs[source] = base.Clone()
		}
	}
	return s.buildRequest(id, shape, base)
}

func (s *Stream) buildRequest(
	id protocol.Stripe, shape laneShape, base *erasure.Decoder,
) (request *protocol.ShardRequest, shardCount int) {
	request = &protocol.ShardRequest{Position: s.config.Position, Stripe: id}
	for index := range shape.ShardCount {
		if base.HasShard(index) {
			request.Held.Set(chain.ValidatorID(index))
		}
	}
	return request, shape.RequiredCount - request.Held.Count()
}

// SelectRepairShards returns shards that complete those that request holds, if the stripe has been restored. Each
// process of a peer, which processNonce identifies, gets each shard with a proof once, so that repeated requests neither
// fill its queue nor occupy the uplink. A new process has lost what its predecessor was sent.
func (s *Stream) SelectRepairShards(
	to chain.ValidatorID, processNonce uint64, request *protocol.ShardRequest,
) (shards []*protocol.Shard) {
	source := s.stripes[request.Stripe]
	if !source.isRestored() {
		return nil
	}
	encoded := source.getShards(request.Stripe.Index)
	neededCount := source.shape.RequiredCount - request.Held.Count()
	served := source.served[to]
	if served.processNonce != processNonce {
		served = servedShards{processNonce: processNonce}
	}
	omitted := request.Held.Union(served.indexes)
	for index := 0; index < len(encoded) && len(shards) < neededCount; index++ {
		if !omitted.Has(chain.ValidatorID(index)) {
			served.indexes.Set(chain.ValidatorID(index))
			shards = append(shards, s.buildShard(request.Stripe, index, encoded[index]))
		}
	}
	if source.shape.HasProofs {
		if source.served == nil {
			source.served = make(map[chain.ValidatorID]servedShards)
		}
		source.served[to] = served
	}
	return shards
}
