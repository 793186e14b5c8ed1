package dissemination

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// If more relays fail during a round than the spare shards cover, nobody can restore a stripe. The proposer then names
// them, and each dealer gives their shards to the others. That sends no shard twice, where a takeover would send the
// whole block again. See journal/several-layers.md.

// substitutes assigns the shards of the failed relays to the others in turn.
type substitutes struct {
	failed chain.Bitmap
	// turns is layout.turns without failed, and failedCounts[i] the number of failed turns before index i of the former.
	turns        []chain.ValidatorID
	failedCounts []int
}

// findSubstitute returns the relay that replaces the failed one of a shard. A lane that was taken over has enough spare
// shards, and no substitutes.
func (s *Stream) findSubstitute(lane int, shape laneShape, stripeIndex, shardIndex int) (id chain.ValidatorID, isFound bool) {
	state, rangeCount, turnCount := &s.substitutes, len(s.config.Plan.Ranges), len(s.layout.turns)
	if lane > rangeCount || !state.failed.Has(s.layout.getRelay(shape, stripeIndex, shardIndex)) {
		return 0, false
	}
	countFailed := func(turn int) int {
		return turn/turnCount*state.failedCounts[turnCount] + state.failedCounts[turn%turnCount]
	}
	ordinal := countFailed(shape.firstTurnIndex+stripeIndex*shape.ShardCount+shardIndex) - countFailed(shape.firstTurnIndex)
	return state.turns[(lane*len(state.turns)/(2*rangeCount)+ordinal)%len(state.turns)], true
}

// replacesDealer reports whether id is the proposer, and the builder of lane is among the failed relays.
func (s *Stream) replacesDealer(id chain.ValidatorID, lane int) bool {
	return id == s.config.Proposer && s.substitutes.failed.Has(s.layout.getDealer(lane))
}

// isRelayOf reports whether id relays shard, as planned or as a substitute.
func (s *Stream) isRelayOf(id chain.ValidatorID, shape laneShape, shard *protocol.Shard) bool {
	substitute, isFound := s.findSubstitute(shard.Stripe.Lane, shape, shard.Stripe.Index, shard.ShardIndex)
	return isFound && id == substitute || id == s.layout.getRelay(shape, shard.Stripe.Index, shard.ShardIndex)
}

func (s *Stream) toleratesAThird() bool {
	return s.layout.relayCount <= 3*toleratedRelayCount || s.config.Plan.HasFullRedundancy
}

// awaitsFailedRelays reports whether the proposer can still name failed relays.
func (s *Stream) awaitsFailedRelays() bool {
	return !s.toleratesAThird() && s.substitutes.failed == (chain.Bitmap{})
}

// NeedsSubstitutes reports whether the spare shards may not cover the relays among suspects.
func (s *Stream) NeedsSubstitutes(suspects chain.Bitmap) bool {
	return !s.toleratesAThird() && suspects.Intersect(s.config.Plan.Relays).Count() > toleratedRelayCount
}

// GetFailedRelays returns the set that SetFailedRelays has accepted.
func (s *Stream) GetFailedRelays() chain.Bitmap { return s.substitutes.failed }

// SetFailedRelays accepts one set in a round, of at most half of the relays, and reports whether this is that set.
func (s *Stream) SetFailedRelays(failed chain.Bitmap) bool {
	failed = failed.Intersect(s.config.Plan.Relays)
	if s.substitutes.failed != (chain.Bitmap{}) || failed.Count() == 0 || 2*failed.Count() > s.layout.relayCount {
		return false
	}
	s.substitutes = substitutes{failed: failed, failedCounts: []int{0}}
	for index, id := range s.layout.turns {
		if !failed.Has(id) {
			s.substitutes.turns = append(s.substitutes.turns, id)
		}
		s.substitutes.failedCounts = append(s.substitutes.failedCounts, index+1-len(s.substitutes.turns))
	}
	for lane := range s.config.Plan.Ranges {
		if part, isRestored := s.FindRestoredPart(lane); isRestored && s.replacesDealer(s.config.Self, lane) {
			s.dealtParts = append(s.dealtParts, part)
		}
	}
	return true
}

// DealToSubstitutes passes send each shard of the failed relays that this validator must deal, once.
func (s *Stream) DealToSubstitutes(send func(relay chain.ValidatorID, shard *protocol.Shard)) {
	if s.substitutes.failed == (chain.Bitmap{}) {
		return
	}
	for _, part := range s.dealtParts {
		for stripeIndex := range part.Hashes {
			id := part.GetStripe(stripeIndex)
			for shardIndex, shard := range s.stripes[id].getShards(stripeIndex) {
				if relay, isFound := s.findSubstitute(part.Lane, s.stripes[id].shape, stripeIndex, shardIndex); isFound {
					send(relay, s.buildShard(id, shardIndex, shard))
				}
			}
		}
	}
	s.dealtParts = nil
}

// FindFailedRelays returns the lanes among parts that substitutes could complete, and the relays that have withheld most
// of their shards of those. A lane of which under half has arrived is its dealer's fault.
func (s *Stream) FindFailedRelays(parts []protocol.Part) (lanes protocol.RangeSet, failed chain.Bitmap) {
	if s.toleratesAThird() {
		return 0, failed
	}
	excessMissing := make(map[chain.ValidatorID]int)
	for _, part := range parts {
		if !s.isMostlyDelivered(part) {
			continue
		}
		lanes |= 1 << part.Lane
		for _, id := range s.ListMissingStripes([]protocol.Part{part}) {
			known := s.stripes[id]
			for shardIndex := range known.shape.ShardCount {
				if relay := s.layout.getRelay(known.shape, id.Index, shardIndex); known.decoder.HasShard(shardIndex) {
					excessMissing[relay]--
				} else {
					excessMissing[relay]++
				}
			}
		}
	}
	for relay, excess := range excessMissing {
		if excess > 0 {
			failed.Set(relay)
		}
	}
	for _, part := range parts {
		if failed.Has(s.layout.getDealer(part.Lane)) {
			lanes &^= 1 << part.Lane
		}
	}
	return lanes, failed
}

// isMostlyDelivered reports whether each missing stripe of part has half of its shards, and is not corrupt.
func (s *Stream) isMostlyDelivered(part protocol.Part) bool {
	for _, id := range s.ListMissingStripes([]protocol.Part{part}) {
		known := s.stripes[id]
		if known == nil || known.decoder.IsCorrupt() {
			return false
		}
		if _, neededCount := s.buildRequest(id, known.shape, known.decoder); 2*(known.shape.RequiredCount-neededCount) < known.shape.ShardCount {
			return false
		}
	}
	return true
}
