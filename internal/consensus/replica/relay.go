package replica

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// quorumWaveShare of the stake gets the block before the rest. Above a quorum, it covers slow and failed voters.
	quorumWaveShare = 0.78
	// exitLeadUploadTime is the upload time of the last ranges, which the exits get before the second wave. That is
	// about 0.6 s, in which they finish the block and answer. The second wave gets the earlier ranges together with
	// them, so that a slow CPU has the whole transfer to check them.
	exitLeadUploadTime = 1500 * time.Millisecond
	// repairDelay is the silence, after the proposal, that makes a validator ask for shards.
	repairDelay = 300 * time.Millisecond
	// repairSourceCount peers are asked in each attempt after the first, which shows that few hold the stripe.
	repairSourceCount = 3
	// maxRepairShards bounds what one attempt asks each source for, beyond its first stripe.
	maxRepairShards = 600
	// proposerRepairFanout is how many validators ask the proposer in each attempt if none can restore a stripe.
	// The others ask each other, so the repaired stripe spreads exponentially.
	proposerRepairFanout = 2
	// overflowShards is the number of missing shards that suggests an overflow of the downlink.
	overflowShards = 24
)

// wavePriorities holds the priority of each wave of recipients.
var wavePriorities = [...]Priority{PriorityExits, PriorityQuorum, PriorityRest}

// shardRelay receives, relays and repairs the shards of one round.
type shardRelay struct {
	*roundInfo
	// waves is nil until it is needed. It divides the members by when they get the block.
	waves                      *[len(wavePriorities)]chain.Bitmap
	relayedCount, relayedBytes int
	isServedLast               bool
	lastShardAt                time.Time
	// nextRepairAt is zero until the relays have fallen silent.
	nextRepairAt time.Time
	// repairLimit is the latest time to which new shards postpone a repair, since faulty relays can always send more.
	repairLimit time.Time
	askedPeers  chain.Bitmap
}

// getWaves puts the exits first, since phones wait for their execution, and the proposer, since the exits wait for its
// proposal. The entries follow, which need the commit for their phones, and then as many middles as a quorum needs.
func (s *shardRelay) getWaves() *[len(wavePriorities)]chain.Bitmap {
	if s.waves != nil {
		return s.waves
	}
	first, second := s.peers.exits, s.roster.GetLayerSet(chain.LayerEntry)
	first.Set(s.proposerID)
	second.Set(SelectProposer(s.directory, s.height+1, 0))
	voters, middles := s.plan.Relays.Subtract(s.plan.Paced).Intersect(s.roster.Occupied()), s.roster.Layer(chain.LayerMiddle)
	stake := s.roster.SumStake(first.Union(second).Intersect(voters))
	for step := 0; step < len(middles) && float64(stake) < quorumWaveShare*float64(s.roster.TotalStake()); step++ {
		if id := middles[(s.height*31+uint64(step))%uint64(len(middles))]; voters.Has(id) && !first.Has(id) && !second.Has(id) {
			second.Set(id)
			stake += s.roster.Members[id].Stake
		}
	}
	s.waves = &[...]chain.Bitmap{first, second.Subtract(first), s.roster.Occupied().Subtract(first).Subtract(second)}
	return s.waves
}

// handleShard reports whether shard must wait for the proposer to name the failed relays.
func (s *shardRelay) handleShard(from chain.ValidatorID, shard *protocol.Shard) (isEarly bool) {
	receipt, err := s.shards.HandleShard(from, shard)
	if receipt.IsEarly {
		s.countSlowPath("early shard")
		return true
	}
	if err != nil {
		s.countDrop(err.Error())
	}
	if receipt.IsNew {
		s.lastShardAt = s.clock.now
		s.schedule.recordStageOnce(&s.schedule.stages.FirstShard)
	}
	if receipt.IsNew && s.proposal != nil {
		s.lastActivity = s.clock.now
	}
	if receipt.IsNew && !s.askedPeers.Has(from) && !s.nextRepairAt.IsZero() && s.clock.now.Before(s.repairLimit) {
		s.nextRepairAt = time.Time{} // The relays are still delivering.
		s.emit(proposalProgressed)
	}
	if receipt.IsRestored {
		s.schedule.stages.LastStripe = s.schedule.getStageTime()
		s.emit(proposalProgressed)
	}
	// A dealer that resumes after a pause must not occupy the uplinks once another has replaced it.
	lane := shard.Stripe.Lane
	if receipt.MustRelay && s.number == s.schedule.round && (lane >= len(s.plan.Ranges) || !s.takenOver.Has(lane)) {
		s.relayShard(shard)
	}
	return false
}

// relayShard forwards a shard to all but its dealer. An oversized block must not occupy the uplink into the next
// round, so a round's relaying is bounded.
func (s *shardRelay) relayShard(shard *protocol.Shard) {
	s.relayedBytes += len(shard.Data) * len(s.roster.Members)
	if limit := 2*int(s.config.UplinkBitsPerSecond/8*maxUploadTime.Milliseconds()/1000) + blocksync.MaxActionsSize; s.relayedBytes > max(limit, 4*minBlockBudget) {
		s.countDrop("relay budget exceeded")
		return
	}
	recipients := s.peers.removeSuspects(s.roster.Occupied())
	recipients.Clear(s.shards.GetDealer(shard.Stripe.Lane))
	if recipients.Has(s.proposerID) && s.proposerID != s.self {
		s.outbox.sendUnreliably(s.proposerID, PriorityExits, shard)
		recipients.Clear(s.proposerID)
	}
	// A wave arrives at about three times the uplink rate, so a paced validator gets its shards in each wave in turn.
	paced, pacedWave := s.plan.Paced.Intersect(recipients), max(0, s.relayedCount-1)%len(wavePriorities)
	s.relayedCount++
	priorities := wavePriorities
	if s.computeUploadTime((len(s.plan.Ranges)-shard.Stripe.Lane)*shard.Stripe.LaneSize) > exitLeadUploadTime {
		priorities[1] = priorities[0]
	}
	for index, wave := range s.getWaves() {
		if wave = wave.Intersect(recipients).Subtract(paced); index == pacedWave {
			wave = wave.Union(paced)
		}
		s.outbox.broadcast(wave, priorities[index], false, shard)
	}
}

// estimateUpload sets the round's uploadTime and servedAt from its valid proposal.
func (s *shardRelay) estimateUpload() {
	size := 0
	for _, part := range s.proposal.Parts {
		size += part.Size
	}
	s.uploadTime = s.computeUploadTime(size)
	waves := s.getWaves()
	s.isServedLast = waves[len(waves)-1].Has(s.self) || s.plan.Paced.Has(s.self)
	switch {
	case s.isServedLast && s.streams.failedCount > 1:
		s.servedAt = s.clock.now.Add(s.uploadTime) // The claimed rates and delays may be why the earlier rounds failed.
	case s.isServedLast:
		// Its shards also wait for the replies of two layers, each of which takes about as long as the mix to drain, and
		// for those of the later cohorts.
		s.servedAt = s.clock.now.Add(2*s.uploadTime + 2*s.handoffDelay + s.parameters.GetCohortSpan() + repairDelay)
	case waves[0].Has(s.self):
		s.servedAt = s.clock.now
	default:
		s.servedAt = s.clock.now.Add(min(s.uploadTime, exitLeadUploadTime) / 2) // The proposal follows the first wave.
	}
}

// requestRepair asks for the shards of the proposal that the relays have not delivered.
func (s *shardRelay) requestRepair() {
	if s.proposal == nil {
		return
	}
	now, delay := s.clock.now, repairDelay+s.clock.getSlowdown()/4
	if s.servedAt.IsZero() {
		s.estimateUpload()
		s.repairLimit = s.servedAt.Add(3*delay + min(slowStreamFactor*s.uploadTime, repairTimeout))
	}
	deadline, sourceCount := s.nextRepairAt, repairSourceCount
	if deadline.IsZero() {
		deadline = gridtimer.Earliest(gridtimer.Latest(s.lastActivity, s.servedAt).Add(delay), s.repairLimit)
		sourceCount = 1
	}
	missing := s.shards.ListMissingStripes(s.proposal.Parts)
	if len(missing) == 0 || !s.clock.isDue(deadline) {
		return
	}
	s.nextRepairAt = now.Add(delay + min(now.Sub(s.lastActivity)/4, statusInterval))
	s.clock.wakeAt(s.nextRepairAt)
	if !s.isServedLast {
		s.streams.recordRepair()
	}
	if s.shards.HasCorruptStripe() {
		s.streams.recordCorruption()
	}
	requestedCount := 0
	for index := 0; index < len(missing) && requestedCount*sourceCount < maxRepairShards; index++ {
		sources := s.drawSources(sourceCount)
		request, shardCount := s.shards.RequestRepair(missing[index], sources)
		s.countSlowPath("shard request")
		s.askedPeers, requestedCount = s.askedPeers.Union(sources), requestedCount+shardCount
		s.outbox.broadcast(sources, PriorityVote, true, request)
	}
	if requestedCount >= overflowShards && !s.isServedLast {
		s.streams.recordOverflow()
	}
}

// drawSources draws one source from the waves that should have the block by now. It draws several from all members
// by stake, since most members can be faulty.
func (s *shardRelay) drawSources(count int) (sources chain.Bitmap) {
	holders := s.roster.Occupied()
	if waves := s.getWaves(); count == 1 && waves[0].Has(s.self) {
		holders = waves[0]
	} else if count == 1 {
		holders = waves[0].Union(waves[1])
	}
	holders = s.peers.removeSuspects(holders)
	holders.Clear(s.self)
	others := slices.Collect(holders.All())
	for index := 0; index < count && len(others) > 0; index++ {
		if count == 1 {
			sources.Set(others[s.random.IntN(len(others))])
		} else {
			sources.Set(findStakeOwner(s.roster, holders, s.random.Uint64()))
		}
	}
	if s.random.IntN(len(s.roster.Members)) < proposerRepairFanout {
		sources.Set(s.proposerID)
	}
	return sources
}
