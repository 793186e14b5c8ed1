package replica

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// maxUrgentRepairBytes bounds by how much requests can delay a round's replies: 27 ms at 20 Mbit/s.
const maxUrgentRepairBytes = 64 << 10

// repairServer answers the shard requests of one round. That of a committed block is kept until the next commit, because
// a quorum commits sooner than a validator notices a missing shard, and its alternative is to download the whole block.
type repairServer struct {
	*environment
	queue    *blocksync.Server
	position protocol.Position
	shards   *dissemination.Stream
	// urgentPeers are those that the commit or the phones wait for. Their first repairs precede the replies, which can
	// fill the uplink for seconds.
	urgentPeers chain.Bitmap
	urgentBytes int
}

// getRepairServer returns nil until the round has a plan.
func (r *roundState) getRepairServer() *repairServer {
	if r.repairs == nil && r.shards != nil {
		waves := r.relay.getWaves()
		r.repairs = &repairServer{
			environment: r.environment, queue: r.server, position: r.position, shards: r.shards,
			urgentPeers: waves[0].Union(waves[1]).Subtract(r.plan.Paced),
		}
	}
	return r.repairs
}

// handleRequest does nothing if s is nil, or request is of another round.
func (s *repairServer) handleRequest(from chain.ValidatorID, request *protocol.ShardRequest) {
	if s == nil || request.Position != s.position {
		return
	}
	type requestKey struct {
		position protocol.Position
		stripe   protocol.Stripe
	}
	s.queue.QueueRequest(from, requestKey{s.position, request.Stripe}, func() (cost int) {
		for _, shard := range s.shards.SelectRepairShards(from, s.peers.getProcessNonce(from), request) {
			cost += len(shard.Data)
			s.outbox.send(from, s.selectPriority(from, len(shard.Data)), shard)
		}
		return cost
	})
	s.emit(requestQueued)
}

func (s *repairServer) selectPriority(to chain.ValidatorID, size int) Priority {
	if !s.urgentPeers.Has(to) || s.urgentBytes+size > maxUrgentRepairBytes {
		return PriorityRest
	}
	s.urgentBytes += size
	return PriorityQuorum
}
