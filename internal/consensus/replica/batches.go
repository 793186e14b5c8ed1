package replica

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// This file is chain.Parameters.ExitBatches. A sender codes each hand-off as one stripe, a batch, and spreads it
// through relays. The proposer still receives the hand-off, because it must execute the block, and lists the batch's
// root in the last part. It streams only what it cannot take as a whole batch.

// maxBatchCount bounds the batches of one block.
const maxBatchCount = 4096

// batchSet holds the batches of one round.
type batchSet struct {
	stripes map[chain.Hash]*stripe
	// receivedBytes bounds what each peer can add, since no signature shows that a batch has an author.
	receivedBytes map[chain.ValidatorID]int
	unchecked     []chain.Hash // restored, but not yet in parts
	parts         map[chain.Hash]*part
	data          map[chain.Hash][]byte
	roots         []chain.Hash // of the proposer's block
}

func (s *batchSet) addStripe(added *stripe) {
	if s.stripes == nil {
		s.stripes, s.receivedBytes = make(map[chain.Hash]*stripe), make(map[chain.ValidatorID]int)
		s.parts, s.data = make(map[chain.Hash]*part), make(map[chain.Hash][]byte)
	}
	s.stripes[added.root] = added
}

func (s *batchSet) addData(root chain.Hash, data []byte) {
	s.data[root], s.unchecked = data, append(s.unchecked, root)
}

// listParts requires checkBatches to have returned true.
func (s *batchSet) listParts() (parts []*part) {
	for _, root := range s.roots {
		parts = append(parts, s.parts[root])
	}
	return parts
}

// spreadBatch returns the shard count with which it has spread transactions, or 0 if the proposer must stream them.
func (r *Replica) spreadBatch(round *roundState, transactions []byte) int {
	if !r.parameters.ExitBatches || len(transactions) == 0 {
		return 0
	}
	r.updateRelays(&round.relays)
	codec, err := round.relays.createCodec(len(transactions))
	if r.recordError(err) {
		return 0
	}
	coded, err := codec.EncodeStripe(transactions)
	if err != nil {
		return 0 // A small network's stripe is smaller than a hand-off.
	}
	for _, data := range coded.Shards[:r.countSentShards(round, codec)] {
		shard := &protocol.BatchShard{Position: r.getPosition(round), ShardCount: codec.GetShardCount(), Relay: true, Data: data}
		r.sendMessage(round.relays.takeNext(), PriorityBulk, shard)
	}
	return codec.GetShardCount()
}

// adoptBatch reports whether the proposer has the hand-off as a batch. It codes the batch again, so that it can
// serve the shards if the sender has withheld them.
func (r *Replica) adoptBatch(round *roundState, handoff *protocol.Handoff, admitBytes func(size int) bool) bool {
	batches := &round.batches
	codec, err := erasure.NewCodec(handoff.ShardCount)
	if err != nil || !r.parameters.ExitBatches || len(batches.roots) == maxBatchCount {
		return false
	}
	coded, err := codec.EncodeStripe(handoff.Transactions)
	if err != nil {
		return false
	}
	if batches.stripes[coded.Root] == nil && admitBytes(max(len(handoff.Transactions), len(coded.Shards)*len(coded.Shards[0])/2)) {
		batches.addStripe(&stripe{root: coded.Root, codec: codec, ownShards: coded.Shards})
		batches.addData(coded.Root, handoff.Transactions)
		batches.roots = append(batches.roots, coded.Root)
	}
	return batches.stripes[coded.Root] != nil
}

func (r *Replica) handleBatchShard(from chain.ValidatorID, round *roundState, shard *protocol.BatchShard) {
	batches := &round.batches
	codec, err := erasure.NewCodec(shard.ShardCount)
	var root chain.Hash
	if err == nil {
		root, _, err = codec.ComputeRoot(shard.Data)
	}
	if err != nil || !r.parameters.ExitBatches {
		r.mutePeer(from, "invalid batch shard")
		return
	}
	if shard.Relay {
		r.relayShard(round, &protocol.BatchShard{Position: shard.Position, ShardCount: shard.ShardCount, Data: shard.Data}, len(shard.Data))
	}
	known, isListed := batches.stripes[root], slices.Contains(batches.roots, root)
	if round.proposer == r.self || known != nil && known.assembler.IsComplete() {
		return
	}
	if !isListed && batches.receivedBytes[from] > r.getPeerBufferSize() {
		r.countDrop("batch buffer full")
		return
	}
	cost := len(shard.Data)
	if known == nil {
		const bytesPerShardSlot = 24
		known, cost = &stripe{root: root, codec: codec, assembler: codec.NewAssembler(root)}, cost+shard.ShardCount*bytesPerShardSlot
		batches.addStripe(known)
	}
	batches.receivedBytes[from] += cost
	// Anyone can send a batch, so one that the proposer has not listed is no sign of its activity.
	if isListed {
		r.addShard(from, round, known, shard.Data)
	} else if _, err := known.assembler.Add(shard.Data); err != nil {
		r.countDrop("invalid shard")
	}
	if known.assembler.IsComplete() {
		batches.addData(root, known.assembler.GetData())
	}
}

func (r *Replica) handleBatchRequest(from chain.ValidatorID, round *roundState, request *protocol.BatchRequest) {
	held := round.batches.stripes[request.Root]
	for _, data := range r.selectRepairShards(from, held, request.Held) {
		r.sendMessage(from, PriorityBulk, &protocol.BatchShard{Position: request.Position, ShardCount: held.codec.GetShardCount(), Data: data})
	}
}

// checkBatches checks the restored batches and reports whether every listed one is among them.
func (r *Replica) checkBatches(round *roundState) bool {
	batches := &round.batches
	for _, root := range batches.unchecked {
		batches.parts[root] = r.checkHandoffs(batches.data[root])
	}
	batches.unchecked = nil
	return !slices.ContainsFunc(batches.roots, func(root chain.Hash) bool { return batches.parts[root] == nil })
}

func (r *Replica) appendBatchRoots(buffer []byte, round *roundState) []byte {
	if !r.parameters.ExitBatches {
		return buffer
	}
	var roots []byte
	for _, root := range round.batches.roots {
		roots = append(roots, root[:]...)
	}
	return wire.AppendSized(buffer, roots)
}

func (r *Replica) readBatchRoots(reader *wire.Reader, round *roundState) {
	if !r.parameters.ExitBatches {
		return
	}
	const rootSize = len(chain.Hash{})
	for roots := reader.Sized(maxBatchCount * rootSize); len(roots) >= rootSize; roots = roots[rootSize:] {
		if root := chain.Hash(roots); !slices.Contains(round.batches.roots, root) {
			round.batches.roots = append(round.batches.roots, root)
		}
	}
}
