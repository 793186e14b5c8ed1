// Package dissemination spreads a block through relays.
//
//	lane -> Stream.DealLane -> stripes -> one shard to each relay -> all -> Stream.HandleShard -> lane
//
// A block has several lanes, each from one validator, so no single uplink bounds how soon the first recipients have
// it. Nothing is signed: each shard has one relay, which follows from the round's Plan, and the proposal names every
// stripe by its hash. The package has no clock and does no I/O.
package dissemination

import (
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// The uplink bounds how soon a large block arrives, so these constants trade redundancy for bytes
// (journal/block-dissemination.md).
const (
	// minRequiredShards makes it unlikely that more than a third of a small stripe's relays are down.
	minRequiredShards = 16
	// A stripe has minSpareShards and one more for every spareShardDivisor required ones. That covers packet loss
	// together with a twelfth of the relays failing during the round. It also survives toleratedRelayCount relays,
	// up to a third.
	minSpareShards      = 10
	spareShardDivisor   = 12
	toleratedRelayCount = 12
	// minPlainSize keeps proofs in a small lane, where they cost little time.
	minPlainSize = 32 << 10
)

// layout derives the code and the relays of every stripe from a round's plan.
type layout struct {
	plan     *protocol.Plan
	proposer chain.ValidatorID
	// turns holds the relays twice in one order, and a half relay in only one of the turns.
	turns      []chain.ValidatorID
	relayCount int
}

func newLayout(position protocol.Position, proposer chain.ValidatorID, plan *protocol.Plan) layout {
	order := slices.Collect(plan.Relays.All())
	random := rand.NewPCG(position.Height, uint64(position.Round))
	for index := len(order) - 1; index > 0; index-- { // Unlike Rand.Shuffle, this is the same in every build.
		other := random.Uint64() % uint64(index+1)
		order[index], order[other] = order[other], order[index]
	}
	l := layout{plan: plan, proposer: proposer, relayCount: len(order)}
	for turn := range 2 {
		for index, id := range order {
			if index%2 == turn || !plan.HalfRelays.Has(id) {
				l.turns = append(l.turns, id)
			}
		}
	}
	return l
}

// getDealer returns the validator that gives the relays the shards of lane.
func (l *layout) getDealer(lane int) chain.ValidatorID {
	if lane > 0 && lane < len(l.plan.Ranges) {
		return l.plan.Ranges[lane].Builder
	}
	return l.proposer
}

// laneShape describes the stripes of a lane, which differ only in the last one's DataSize.
type laneShape struct {
	erasure.Code
	size, stripeCount int
	firstTurnIndex    int
}

// getShape gives a range that the proposer has taken over the strongest code, since relays may be why it failed.
func (l *layout) getShape(lane, size int) laneShape {
	rangeCount := len(l.plan.Ranges)
	hasFullRedundancy := l.plan.HasFullRedundancy || lane > rangeCount
	shape := laneShape{size: size, firstTurnIndex: lane * len(l.turns) / (2 * max(1, rangeCount))}
	shape.HasProofs = l.plan.HasProofs || lane > rangeCount || size < minPlainSize
	maxRequiredCount := erasure.MaxShardCount - minSpareShards
	for l.addSpareShards(maxRequiredCount, hasFullRedundancy) > erasure.MaxShardCount {
		maxRequiredCount--
	}
	payloadSize := erasure.GetMaxPayloadSize(shape.HasProofs)
	shape.stripeCount = max(1, divideUp(size, maxRequiredCount*payloadSize))
	shape.DataSize = divideUp(size, shape.stripeCount)
	shape.RequiredCount = max(divideUp(shape.DataSize, payloadSize), min(minRequiredShards, divideUp(2*l.relayCount, 3)))
	shape.ShardCount = l.addSpareShards(shape.RequiredCount, hasFullRedundancy)
	return shape
}

func (s laneShape) getCode(stripeIndex int) erasure.Code {
	code := s.Code
	code.DataSize = min(s.DataSize, s.size-stripeIndex*s.DataSize)
	return code
}

func (l *layout) getRelay(shape laneShape, stripeIndex, shardIndex int) chain.ValidatorID {
	return l.turns[(shape.firstTurnIndex+stripeIndex*shape.ShardCount+shardIndex)%len(l.turns)]
}

// addSpareShards lets a third of the relays fail if hasFullRedundancy.
func (l *layout) addSpareShards(requiredCount int, hasFullRedundancy bool) (shardCount int) {
	spareCount := divideUp(requiredCount, 2)
	if l.relayCount <= 3*toleratedRelayCount {
		// With few relays, one more shard on a relay that fails can matter.
		return divideUp(requiredCount+spareCount, l.relayCount) * l.relayCount
	}
	if !hasFullRedundancy {
		lostCount := divideUp(requiredCount*toleratedRelayCount, l.relayCount-toleratedRelayCount)
		spareCount = min(spareCount, max(minSpareShards+divideUp(requiredCount, spareShardDivisor), lostCount))
	}
	return requiredCount + spareCount
}

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// ComputeThroughput returns the bytes of a large block that the relays of plan deliver in one second.
func ComputeThroughput(plan *protocol.Plan) int {
	const datagramOverhead, pacedPercent = 94, 95
	l := layout{plan: plan, relayCount: plan.Relays.Count()}
	code := l.getShape(0, 1<<24).Code
	wireSize := int64(code.ShardCount * (code.GetShardSize() + datagramOverhead))
	return int(max(1, plan.RelayBitsPerSecond/8*pacedPercent/100*int64(code.DataSize)/wireSize))
}
