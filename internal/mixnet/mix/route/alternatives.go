package route

import (
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// ListAlternatives returns the mixes that stand in for member id in slot, in order, or fewer in a small layer. They
// follow from the roster alone, so senders and mixes agree on them and nobody chooses them. Each rank is a rotation of
// the layer, so one failure doubles one mix's load and no mix gets more than one batch of each rank. There are none
// without Parameters.AlternativeMixes.
func ListAlternatives(roster *chain.Roster, id chain.ValidatorID, slot uint64) (alternatives []chain.ValidatorID) {
	if !roster.Parameters.AlternativeMixes || !roster.Has(id) { // A block can remove the next hop of a packet that a mix holds.
		return nil
	}
	members := roster.ListRegularMixes(int(roster.Members[id].Layer))
	index, _ := slices.BinarySearch(members, id)
	// PCG's output is specified, unlike that of the methods of rand.Rand.
	random := rand.NewPCG(slot, uint64(roster.Members[id].Layer))
	var distances []int
	for len(distances) < min(onion.AlternativeCount, len(members)-1) {
		distance := 1 + int(random.Uint64()%uint64(len(members)-1))
		if !slices.Contains(distances, distance) {
			distances = append(distances, distance)
			alternatives = append(alternatives, members[(index+distance)%len(members)])
		}
	}
	return alternatives
}
