// Package dissemination spreads a proposer's block through relays.
//
//	records -> Sender -> stripes -> one shard to each relay -> all -> Receiver -> records
//
// A round's stream is a sequence of records, cut into stripes wherever they fill one. The
// proposer signs each stripe's round, index, shard counts and root, and the last record
// is marked, so nobody else can remove, repeat or reorder a part of the stream. Every
// validator uploads about as much as the proposer. The package has no clock and does no I/O.
package dissemination

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// Round identifies one stream.
type Round struct {
	ChainID  chain.Hash
	Position protocol.Position
}

// Record is a run of the block's body or, if IsLast, the block's slot and actions.
type Record struct {
	Data   []byte
	IsLast bool
}

// appendRecord appends a varint of twice the size, plus one for the last record, and the data.
func appendRecord(buffer []byte, record Record) []byte {
	header := 2 * uint64(len(record.Data))
	if record.IsLast {
		header++
	}
	return append(binary.AppendUvarint(buffer, header), record.Data...)
}

// stripe is one stripe on its proposer, which has ownShards, or on a receiver, which has assembler.
type stripe struct {
	header    protocol.Stripe
	signature chain.Signature
	ownShards [][]byte
	// relayIDs holds the first relay of each of ownShards.
	relayIDs    []chain.ValidatorID
	redealCount int
	assembler   *erasure.Assembler
	relayed     chain.Bitmap // by shard index
	firstShard  []byte       // the one whose signature was verified
	// isCorrupt means that compact shards have failed the hash. assembler then stays empty until one of
	// sourceAssemblers, each of which holds the shards of one peer that was asked, replaces it.
	isCorrupt        bool
	sourceAssemblers map[chain.ValidatorID]*erasure.Assembler
}

func (s *stripe) getShard(index int) []byte {
	if s.assembler == nil {
		return s.ownShards[index]
	}
	if s.header.IsCompact && !s.assembler.IsComplete() {
		return nil // Not verified yet.
	}
	return s.assembler.GetShard(index)
}

func (s *stripe) buildMessage(shard []byte) *protocol.Shard {
	return &protocol.Shard{Stripe: s.header, Signature: s.signature, Data: shard}
}

// stripeSet holds the stripes of one round by index.
type stripeSet map[int]*stripe

// SelectRepairShards returns shards that complete those that request holds, as far as they are known.
func (s stripeSet) SelectRepairShards(request *protocol.ShardRequest, random *rand.Rand) (shards []*protocol.Shard) {
	source := s[request.StripeIndex]
	if source == nil {
		return nil
	}
	shardCount, neededCount := source.header.ShardCount, source.header.RequiredCount-request.Held.Count()
	first := random.IntN(shardCount)
	for step := 0; step < shardCount && len(shards) < neededCount; step++ {
		index := (first + step) % shardCount
		if data := source.getShard(index); data != nil && !request.Held.Has(chain.ValidatorID(index)) {
			shards = append(shards, source.buildMessage(data))
		}
	}
	return shards
}
