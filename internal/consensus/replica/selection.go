package replica

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

const (
	// goldenRatio and silverRatio are the fractional parts of the golden ratio and of sqrt(2), times 2^64. The
	// multiples of each spread evenly over every interval, so turns match stake over short runs too.
	goldenRatio = 0x9e3779b97f4a7c15
	silverRatio = 0x6a09e667f3bcc909
	// unrestrictedRoundPeriod makes every fourth round ignore the live set, which cannot change without a block.
	unrestrictedRoundPeriod = 4
	// roundsPerOrder bounds the rounds, and maxExpectedDraws the draws for each, that SelectProposer evaluates.
	roundsPerOrder, maxExpectedDraws = 64, 16
)

// selectEligible returns the live members, unless they are less than a quorum. A partition can leave such a set, and if
// it held only faulty validators they could propose every block and never include the reports that restore the others.
//
// A minority with slow uplinks is left out, since it would decline. The round change then takes until the hand-off, and
// an exit that is one retransmission behind misses the plan.
func selectEligible(directory *chain.Directory) chain.Bitmap {
	roster := directory.Roster
	if live := directory.Live.Intersect(roster.Occupied()); roster.IsQuorum(roster.SumStake(live)) {
		if slow := roster.GetSlowSet(); !roster.IncludesHonest(roster.SumStake(slow)) {
			return live.Subtract(slow)
		}
		return live
	}
	return roster.Occupied()
}

// SelectProposer returns the proposer of round at height. directory is the one after the previous block.
//
// A height has one sequence of draws over all stake, which depends on nothing that a proposer chooses. Each round takes
// the next draw whose member is eligible and has not had a round. So the first member that proposes is distributed by
// stake among those that do, whoever is silent, and faulty members gain nothing by choosing who is live.
func SelectProposer(directory *chain.Directory, height uint64, round tendermint.Round) (proposer chain.ValidatorID) {
	roster, live := directory.Roster, selectEligible(directory)
	fraction, draws := height*goldenRatio, rand.NewPCG(height, goldenRatio+uint64(round/roundsPerOrder))
	if round >= roundsPerOrder {
		fraction = draws.Uint64()
	}
	var earlierProposers chain.Bitmap
	for index := range round%roundsPerOrder + 1 {
		eligible := live
		if index%unrestrictedRoundPeriod == unrestrictedRoundPeriod-1 {
			eligible = roster.Occupied()
		}
		if maxExpectedDraws*roster.SumStake(eligible.Subtract(earlierProposers)) < roster.TotalStake() {
			earlierProposers = chain.Bitmap{}
		}
		for isFound := false; !isFound; fraction = draws.Uint64() {
			proposer = findStakeOwner(roster, roster.Occupied(), fraction)
			isFound = eligible.Has(proposer) && !earlierProposers.Has(proposer)
		}
		earlierProposers.Set(proposer)
	}
	return proposer
}

// findStakeOwner returns the one of members that holds the stake at fraction / 2^64 of their total.
func findStakeOwner(roster *chain.Roster, members chain.Bitmap, fraction uint64) (owner chain.ValidatorID) {
	point, _ := bits.Mul64(fraction, roster.SumStake(members))
	for owner = range members.All() {
		stake := roster.Members[owner].Stake
		if point < stake {
			break
		}
		point -= stake
	}
	return owner
}

// SelectCollectors returns up to count live validators that aggregate the votes of round at height. They are
// evenly spaced, since adjacent IDs tend to fail together, and exclude the proposer, whose uplink is busy.
// The positions do not depend on the live set, as in SelectProposer. An empty result means that votes go to all.
func SelectCollectors(
	directory *chain.Directory, height uint64, round tendermint.Round, count int,
) (collectors chain.Bitmap) {
	eligible := selectEligible(directory)
	eligible.Clear(SelectProposer(directory, height, round))
	ids := slices.Collect(directory.Roster.Occupied().All())
	count = min(count, eligible.Count())
	first, _ := bits.Mul64((height+uint64(round))*silverRatio, uint64(len(ids)))
	for index := range count {
		position := int(first) + index*len(ids)/count
		for !eligible.Has(ids[position%len(ids)]) || collectors.Has(ids[position%len(ids)]) {
			position++
		}
		collectors.Set(ids[position%len(ids)])
	}
	return collectors
}
