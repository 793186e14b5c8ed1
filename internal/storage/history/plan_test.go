package history

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func countDistinctColumns(p *plan, members chain.Bitmap) int {
	var columns columnSet
	for id := range members.All() {
		for column := range p.getColumns(id).all() {
			columns.add(column)
		}
	}
	return columns.count()
}

func listZipfStakes(count int, exponent float64) (stakes []uint64) {
	for rank := range count {
		stakes = append(stakes, uint64(1e9/math.Pow(float64(rank+1), exponent)))
	}
	return stakes
}

// Every set of holders is compared with every set of failures, on rosters with vacant IDs and uneven stake.
func TestDurableHoldersSurviveEveryToleratedFailure(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	spreadCount := 0
	for trial := range 150 {
		ids := random.Perm([...]int{11, 11, 16, 40, 600}[trial%5])[:8+random.IntN(4)]
		members := make([]chain.Member, slices.Max(ids)+1)
		for serial, id := range ids {
			members[id] = newMember(serial, 1+random.Uint64N(1<<random.IntN(48)))
		}
		p := newPlan(newRoster(t, 0, members))
		if !p.isSpread {
			continue
		}
		spreadCount++
		sets := make([]chain.Bitmap, 1<<len(ids))
		for mask := range sets {
			for index, id := range ids {
				if mask>>index&1 == 1 {
					sets[mask].Set(chain.ValidatorID(id))
				}
			}
		}
		var toleratedMasks []int
		isDecodable := make([]bool, len(sets))
		for mask, set := range sets {
			isDecodable[mask] = countDistinctColumns(p, set) >= dataColumnCount
			if isTolerated(p.roster, set) {
				toleratedMasks = append(toleratedMasks, mask)
				if p.includesCorrectMember(set) {
					t.Fatalf("members %b can all fail", mask)
				}
			}
		}
		if !p.isDurable(p.roster.Occupied()) {
			t.Fatal("the plan is not durable when every member holds its columns")
		}
		for mask, holders := range sets {
			if p.isDurable(holders) &&
				slices.ContainsFunc(toleratedMasks, func(failed int) bool { return !isDecodable[mask&^failed] }) {
				t.Fatalf("holders %b of IDs %v count as durable and are not", mask, ids)
			}
		}
	}
	if spreadCount < 30 {
		t.Fatalf("only %d rosters spread their history", spreadCount)
	}
}

func TestPlansOfLargeRosters(t *testing.T) {
	for _, test := range []struct {
		name                   string
		stakes                 []uint64
		minColumns, maxColumns int
	}{
		{"7 equal", listEqualStakes(7), 0, 0},
		{"8 equal", listEqualStakes(8), 16, 16},
		{"30 equal", listEqualStakes(30), 8, 8},
		{"128 equal", listEqualStakes(128), 1, 1},
		{"240 equal", listEqualStakes(240), 1, 1},
		{"1024 equal", listEqualStakes(1024), 1, 1},
		{"240 at the design point", listZipfStakes(240, 0.2), 1, 1},
		{"240 Zipf 0.8", listZipfStakes(240, 0.8), 1, 1},
		{"240 Zipf 1", listZipfStakes(240, 1), 1, 15},
		{"240 Zipf 2", listZipfStakes(240, 2), 1, dataColumnCount},
		{"3 hold 90%", append([]uint64{7110, 7110, 7110}, listEqualStakes(237)...), 1, dataColumnCount},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := newPlan(newRosterWithStakes(t, test.stakes))
			all := p.roster.Occupied()
			var counts []int
			for id := range all.All() {
				counts = append(counts, p.getColumns(id).count())
			}
			if slices.Min(counts) != test.minColumns || slices.Max(counts) > test.maxColumns {
				t.Fatalf("members have %v columns, expected %d to %d", counts, test.minColumns, test.maxColumns)
			}
			t.Logf("columns of the largest stakes: %v", counts[:min(len(counts), 24)])
			ascending := slices.Collect(all.All())
			descending := slices.Clone(ascending)
			slices.Reverse(descending)
			for _, order := range [][]chain.ValidatorID{ascending, descending} {
				remaining := all.Subtract(extendFailures(p.roster, chain.Bitmap{}, order))
				if count := countDistinctColumns(p, remaining); p.isSpread && count < dataColumnCount {
					t.Fatalf("%d remaining members have %d columns", remaining.Count(), count)
				}
			}
		})
	}
}
