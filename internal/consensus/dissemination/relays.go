package dissemination

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
)

// The uplink bounds how soon a large block arrives, so these constants trade redundancy for bytes
// (journal/block-dissemination.md).
const (
	// minRequiredShards makes it unlikely that more than a third of a small stripe's relays are down.
	minRequiredShards = 16
	// A stripe has minSpareShards and one more for every spareShardDivisor required ones. That covers packet loss together
	// with a twelfth of the relays failing during the round. It also survives toleratedRelayCount relays, up to a third.
	minSpareShards      = 10
	spareShardDivisor   = 12
	toleratedRelayCount = 12
	// minCompactSize keeps Merkle paths in a small stripe, where they cost little time. From this size on, payloads are full.
	minCompactSize = 32 << 10
	// slowFactor is how far below the median an uplink must be to count as slow.
	slowFactor = 2
)

// Capacities holds the uplink rates, in bit/s, that members have claimed in one round.
type Capacities map[chain.ValidatorID]int64

// IsSlow reports whether most of the stake claims an uplink much faster than rate.
func (c Capacities) IsSlow(roster *chain.Roster, rate int64) bool {
	var fasterStake uint64
	for id, claimed := range c {
		if claimed > slowFactor*rate {
			fasterStake += roster.Members[id].Stake
		}
	}
	return 2*fasterStake > roster.TotalStake()
}

type relay struct {
	id           chain.ValidatorID
	rate, credit int64
}

// Relays deals shards to the relays in a random order, in proportion to their uplinks.
type Relays struct {
	relays []relay
	next   int
	// fullRate earns a shard in every turn.
	fullRate             int64
	rate                 int64
	hasFullRedundancy    bool
	maxRequiredShards    int
	allowsCompactStripes bool
}

// SelectRelays chooses among candidates, which must not be empty. A candidate without a claim counts with the
// proposer's ownRate. A claim above the median earns nothing, and a slow candidate relays nothing: one
// shard for all takes it as long as the others need for several stripes. hasFullRedundancy lets a third of the relays fail.
func SelectRelays(candidates chain.Bitmap, capacities Capacities, ownRate int64, hasFullRedundancy bool, random *rand.Rand) *Relays {
	r := &Relays{hasFullRedundancy: hasFullRedundancy}
	for id := range candidates.All() {
		r.relays = append(r.relays, relay{id: id, rate: min(cmp.Or(capacities[id], ownRate), ownRate)})
	}
	slices.SortStableFunc(r.relays, func(a, b relay) int { return cmp.Compare(a.rate, b.rate) })
	r.fullRate = r.relays[len(r.relays)/2].rate
	r.relays = slices.DeleteFunc(r.relays, func(candidate relay) bool { return slowFactor*candidate.rate < r.fullRate })
	random.Shuffle(len(r.relays), func(i, j int) { r.relays[i], r.relays[j] = r.relays[j], r.relays[i] })
	for index := range r.relays {
		candidate := &r.relays[index]
		candidate.rate, candidate.credit = min(candidate.rate, r.fullRate), random.Int64N(r.fullRate)
		r.rate += candidate.rate
	}
	r.rate /= int64(candidates.Count())
	for r.maxRequiredShards = erasure.MaxShardCount; r.addSpareShards(r.maxRequiredShards) > erasure.MaxShardCount; {
		r.maxRequiredShards--
	}
	return r
}

// GetRate returns the bit/s of shards that the proposer and the relays can sustain.
func (r *Relays) GetRate() int64 { return r.rate }

func (r *Relays) takeNext() chain.ValidatorID {
	for {
		r.next = (r.next + 1) % len(r.relays)
		candidate := &r.relays[r.next]
		if candidate.credit += candidate.rate; candidate.credit >= r.fullRate {
			candidate.credit -= r.fullRate
			return candidate.id
		}
	}
}

// AllowCompactStripes omits the Merkle paths of large stripes. One faulty relay can then force everyone to repair them.
func (r *Relays) AllowCompactStripes() { r.allowsCompactStripes = true }

func (r *Relays) isCompact(dataSize int) bool {
	return r.allowsCompactStripes && dataSize >= minCompactSize
}

func getMaxPayloadSize(isCompact bool) int {
	if isCompact {
		return erasure.MaxCompactPayloadSize
	}
	return erasure.MaxShardPayloadSize
}

func (r *Relays) getStripeCapacity() int {
	return r.maxRequiredShards * getMaxPayloadSize(r.allowsCompactStripes)
}

// countShards returns the shard counts of a stripe of dataSize bytes.
func (r *Relays) countShards(dataSize int) (shardCount, requiredCount int) {
	requiredCount = max(divideUp(dataSize, getMaxPayloadSize(r.isCompact(dataSize))), min(minRequiredShards, divideUp(2*len(r.relays), 3)))
	return r.addSpareShards(requiredCount), requiredCount
}

func (r *Relays) addSpareShards(requiredCount int) (shardCount int) {
	relayCount, spareCount := len(r.relays), divideUp(requiredCount, 2)
	if relayCount <= 3*toleratedRelayCount {
		// With few relays, one more shard on a relay that fails can matter.
		return divideUp(requiredCount+spareCount, relayCount) * relayCount
	}
	if !r.hasFullRedundancy {
		lostCount := divideUp(requiredCount*toleratedRelayCount, relayCount-toleratedRelayCount)
		spareCount = min(spareCount, max(minSpareShards+divideUp(requiredCount, spareShardDivisor), lostCount))
	}
	return requiredCount + spareCount
}

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
