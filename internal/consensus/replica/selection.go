package replica

import (
	"math/bits"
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
)

// selectEligible returns the live members, unless they are less than a quorum. A partition can leave such a set, and if it
// held only faulty validators they could propose every block and never include the reports that restore the others.
func selectEligible(directory *chain.Directory) chain.Bitmap {
	roster := directory.Roster
	if live := directory.Live.Intersect(roster.Occupied()); roster.IsQuorum(roster.SumStake(live)) {
		return live
	}
	return roster.Occupied()
}

// SelectProposer returns the proposer of round at height. directory is the one after the previous block.
func SelectProposer(directory *chain.Directory, height uint64, round tendermint.Round) chain.ValidatorID {
	roster := directory.Roster
	eligible := selectEligible(directory)
	if round%unrestrictedRoundPeriod == unrestrictedRoundPeriod-1 {
		eligible = roster.Occupied()
	}
	point, _ := bits.Mul64((height+uint64(round))*goldenRatio, roster.SumStake(eligible))
	var proposer chain.ValidatorID
	for proposer = range eligible.All() {
		stake := roster.Members[proposer].Stake
		if point < stake {
			break
		}
		point -= stake
	}
	return proposer
}

// SelectCollectors returns up to count live validators that aggregate the votes of round at height. They are
// evenly spaced, since adjacent IDs tend to fail together, and exclude the proposer, whose uplink is busy.
// An empty result means that votes go to all.
func SelectCollectors(directory *chain.Directory, height uint64, round tendermint.Round, count int) (collectors chain.Bitmap) {
	eligible := selectEligible(directory)
	eligible.Clear(SelectProposer(directory, height, round))
	ids := slices.Collect(eligible.All())
	count = min(count, len(ids))
	first, _ := bits.Mul64((height+uint64(round))*silverRatio, uint64(len(ids)))
	for index := range count {
		collectors.Set(ids[(int(first)+index*len(ids)/count)%len(ids)])
	}
	return collectors
}
