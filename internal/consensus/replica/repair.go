package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// repairDelay is the silence, after the proposal, that makes a validator ask for shards.
	repairDelay = 300 * time.Millisecond
	// repairSourceCount peers are asked in each attempt after the first, which shows that few hold the stripe.
	repairSourceCount = 3
	// proposerRepairFanout is how many validators ask the proposer in each attempt if none can restore a stripe.
	// The others ask each other, so the repaired stripe spreads exponentially.
	proposerRepairFanout = 2
	// fullRedundancyBlocks is how long after a repair a proposer lets a third of its relays fail.
	fullRedundancyBlocks = 18
	// proofBlocks is how long after a corrupt stripe or a failed stream a validator asks proposers for Merkle paths.
	proofBlocks = 360
)

type repairState struct {
	// nextAttemptAt is zero until the relays have fallen silent.
	nextAttemptAt time.Time
	askedPeers    chain.Bitmap
}

func (s *repairState) recordShard(from chain.ValidatorID) {
	if !s.askedPeers.Has(from) {
		s.nextAttemptAt = time.Time{} // The relays are still delivering.
	}
}

// repairStream asks for the shards that the relays have not delivered.
func (r *Replica) repairStream(round *roundState) {
	s, delay := &round.stream.repair, repairDelay+r.getSlowdown()/4
	deadline, sourceCount := s.nextAttemptAt, repairSourceCount
	if deadline.IsZero() {
		deadline, sourceCount = round.lastActivity.Add(delay), 1
	}
	if !r.isDue(deadline) {
		return
	}
	s.nextAttemptAt = r.now.Add(delay + min(r.now.Sub(round.lastActivity)/4, statusInterval))
	r.wakeAt(s.nextAttemptAt)
	candidates := r.removeSuspects(r.getRoster().Occupied())
	for _, request := range round.stream.receiver.ListRepairRequests(round.proposal.StripeCount, sourceCount) {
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
		round.stream.receiver.AddRepairSources(request, sources)
		r.broadcastMessage(sources, PriorityVote, true, request)
	}
}

func (r *Replica) handleShardRequest(from chain.ValidatorID, round *roundState, request *protocol.ShardRequest) {
	if r.now.Before(r.server.GetNextAdmission(from)) {
		r.countDrop("request rate exceeded")
		return
	}
	selectShards := round.stream.receiver.SelectRepairShards
	if b := round.builder; b != nil && b.sender != nil {
		b.sender.RedealShards(request, r.random)
		selectShards = b.sender.SelectRepairShards
	}
	for _, shard := range selectShards(request, r.random) {
		r.server.Charge(from, len(shard.Data))
		r.sendMessage(from, PriorityBulk, shard)
	}
}
