package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// repairDelay is the silence, after the proposal, that makes a validator ask for shards.
	repairDelay = 300 * time.Millisecond
	// maxRepairStripes bounds the stripes of one repair attempt.
	maxRepairStripes = 32
	// repairSourceCount peers are asked in each attempt after the first, which shows that few hold the stripe.
	repairSourceCount = 3
	// proposerRepairFanout is how many validators ask the proposer in each attempt if none can restore a stripe.
	// The others ask each other, so the repaired stripe spreads exponentially.
	proposerRepairFanout = 2
)

// repairStream asks for the shards that the relays have not delivered.
func (r *Replica) repairStream(round *roundState) {
	s := &round.stream
	deadline, sourceCount := s.nextRepair, repairSourceCount
	if deadline.IsZero() {
		deadline, sourceCount = round.lastActivity.Add(repairDelay+r.getSlowdown()/4), 1
	}
	if !r.isDue(deadline) {
		return
	}
	if sourceCount > 1 {
		r.fullRedundancyUntil = r.current.height + fullRedundancyBlocks
	}
	s.nextRepair = r.now.Add(repairDelay + r.getSlowdown()/4 + min(r.now.Sub(round.lastActivity)/4, statusInterval))
	r.wakeAt(s.nextRepair)
	candidates := r.removeSuspects(r.getRoster().Occupied())
	for _, request := range r.listRepairRequests(round, sourceCount) {
		r.countEvent("shard request")
		var sources chain.Bitmap
		for range sourceCount {
			if source, found := r.drawPeer(candidates); found {
				sources.Set(source)
			}
		}
		if r.random.IntN(max(1, candidates.Count())) < proposerRepairFanout {
			sources.Set(round.proposer)
		}
		s.askedPeers = s.askedPeers.Union(sources)
		r.broadcastMessage(sources, PriorityVote, true, request)
	}
}

// listRepairRequests asks for a stripe of which it holds no shard only among its first unseenLimit requests: the
// proposal overtakes the stripes, so the proposer may not have sent the stripe yet.
func (r *Replica) listRepairRequests(round *roundState, unseenLimit int) (requests []protocol.Message) {
	s, position := &round.stream, r.getPosition(round)
	for index := s.consumedCount; index < round.proposal.StripeCount && len(requests) < maxRepairStripes; index++ {
		held := s.stripes[index]
		if held == nil && len(requests) < unseenLimit || held != nil && !held.assembler.IsComplete() {
			requests = append(requests, &protocol.ShardRequest{Position: position, StripeIndex: index, Held: held.listHeldShards()})
		}
	}
	return requests
}

// listHeldShards accepts a nil stripe.
func (s *stripe) listHeldShards() (held chain.Bitmap) {
	for index := 0; s != nil && index < s.codec.GetShardCount(); index++ {
		if s.getShard(index) != nil {
			held.Set(chain.ValidatorID(index))
		}
	}
	return held
}

func (r *Replica) handleShardRequest(from chain.ValidatorID, round *roundState, request *protocol.ShardRequest) {
	held := round.stream.stripes[request.StripeIndex]
	for _, data := range r.selectRepairShards(from, held, request.Held) {
		r.sendMessage(from, PriorityBulk, &protocol.Shard{Stripe: held.header, Signature: held.signature, Data: data})
	}
}

// selectRepairShards returns shards of source, which may be nil, that complete those that the peer holds.
func (r *Replica) selectRepairShards(to chain.ValidatorID, source *stripe, held chain.Bitmap) (shards [][]byte) {
	if source == nil {
		return nil
	}
	if r.now.Before(r.server.GetNextAdmission(to)) {
		r.countDrop("request rate exceeded")
		return nil
	}
	shardCount, neededCount := source.codec.GetShardCount(), source.codec.GetRequiredCount()-held.Count()
	first := r.random.IntN(shardCount)
	for step := 0; step < shardCount && len(shards) < neededCount; step++ {
		index := (first + step) % shardCount
		if data := source.getShard(index); data != nil && !held.Has(chain.ValidatorID(index)) {
			r.server.Charge(to, len(data))
			shards = append(shards, data)
		}
	}
	return shards
}
