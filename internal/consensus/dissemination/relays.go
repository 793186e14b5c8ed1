package dissemination

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// slowFactor is how far below the median an uplink must be to count as slow.
	slowFactor = 2
	// fullSharePercent of the median uplink earns a full share. The spare shards cover its lateness.
	fullSharePercent = 85
)

// Capacities holds the uplink rates, in bit/s, that members have claimed in one round.
type Capacities map[chain.ValidatorID]int64

// IsSlow reports whether a quorum claims an uplink much faster than rate. Whatever faulty members claim, it thus holds
// for less than a third of the stake.
func (c Capacities) IsSlow(roster *chain.Roster, rate int64) bool {
	var fasterStake uint64
	for id, claimed := range c {
		if claimed > slowFactor*rate {
			fasterStake += roster.Members[id].Stake
		}
	}
	return roster.IsQuorum(fasterStake)
}

// SelectRelays sets the relays of plan from candidates, which must not be empty. A candidate without a claim counts
// with the proposer's ownRate. A claim above the median earns nothing. A slow candidate is paced and relays nothing:
// one shard for all takes it as long as the others need for several stripes.
func (c Capacities) SelectRelays(plan *protocol.Plan, roster *chain.Roster, candidates chain.Bitmap, ownRate int64) {
	getRate := func(id chain.ValidatorID) int64 { return min(cmp.Or(c[id], ownRate), ownRate) }
	ascending := slices.SortedFunc(candidates.All(), func(a, b chain.ValidatorID) int {
		return cmp.Compare(getRate(a), getRate(b))
	})
	median, totalRate := getRate(ascending[findMedianIndex(roster, ascending)]), int64(0)
	for id := range candidates.All() {
		switch rate := getRate(id); {
		case slowFactor*rate < median:
			plan.Paced.Set(id)
		case 100*rate < fullSharePercent*median:
			plan.Relays.Set(id)
			plan.HalfRelays.Set(id)
			totalRate += median / 2
		default:
			plan.Relays.Set(id)
			totalRate += median
		}
	}
	plan.RelayBitsPerSecond = max(1, totalRate/int64(len(ascending)))
}

// findMedianIndex returns the middle index of ascending, or else the first one up to which the members hold a third of
// the stake. Faulty members can be most of the members, and must not choose the rate from which timeouts follow.
func findMedianIndex(roster *chain.Roster, ascending []chain.ValidatorID) int {
	var stake uint64
	for index, id := range ascending {
		stake += roster.Members[id].Stake
		if index >= len(ascending)/2 && roster.IncludesHonest(stake) {
			return index
		}
	}
	return len(ascending) / 2
}
