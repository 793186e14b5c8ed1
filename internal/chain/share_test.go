package chain

import "testing"

// listLeafSeeds returns a device seed for each leaf of the cohort tree.
func listLeafSeeds() (seeds [1 << MaxShareDepth]uint64) {
	for seed, foundCount := uint64(1), 0; foundCount < len(seeds); seed++ {
		if leaf := selectLeaf(seed); seeds[leaf] == 0 {
			seeds[leaf], foundCount = seed, foundCount+1
		}
	}
	return seeds
}

func TestSelectShareUsesNineTenthsOfTheCapacityInLargeGroups(t *testing.T) {
	const capacity = 14_000
	if share := SelectShare(capacity, capacity, 16); share.IsPartial() {
		t.Errorf("the share at the capacity is %+v, expected all phones", share)
	}
	for _, cohortCount := range []int{1, 16, MaxCohortCount} {
		for phoneCount := capacity + 1; phoneCount <= 10*capacity; phoneCount += 97 {
			share := SelectShare(phoneCount, capacity, cohortCount)
			admittedCount, groupCount := int(share.GetFraction()*float64(phoneCount)), 1<<share.Depth
			isCoarse := groupCount == cohortCount || groupCount > cohortCount && 20*phoneCount >= capacity*groupCount
			if !share.IsValid() || admittedCount > capacity || 10*admittedCount < 9*capacity || !isCoarse {
				t.Fatalf("%+v admits %d of %d phones in %d cohorts", share, admittedCount, phoneCount, cohortCount)
			}
		}
	}
}

func TestShareAdmitsWholeNestedGroupsEvenlyOverTheCohorts(t *testing.T) {
	const depth, cohortCount = 5, 16
	seeds := listLeafSeeds()
	for groupCount := uint8(1); groupCount < 1<<depth-1; groupCount++ {
		share, larger := Share{depth, groupCount}, Share{depth, groupCount + 1}
		for slot := range uint64(20) {
			var leafCounts [cohortCount]int
			for leaf, seed := range seeds {
				isAdmitted := share.Admits(seed, slot)
				if isAdmitted != share.Admits(seeds[leaf&^(1<<(MaxShareDepth-depth)-1)], slot) || isAdmitted && !larger.Admits(seed, slot) {
					t.Fatalf("%+v divides the group of leaf %d in slot %d, or %+v omits it", share, leaf, slot, larger)
				}
				if isAdmitted {
					leafCounts[leaf*cohortCount/len(seeds)]++
				}
			}
			for cohort, leafCount := range leafCounts {
				if count := leafCount >> (MaxShareDepth - depth); count < int(groupCount)/cohortCount || count > (int(groupCount)+cohortCount-1)/cohortCount {
					t.Fatalf("%+v admits %d groups of cohort %d in slot %d", share, count, cohort, slot)
				}
			}
		}
	}
}

func TestShareGivesEveryGroupItsTurn(t *testing.T) {
	seeds := listLeafSeeds()
	for share, maxGap := range map[Share]uint64{{}: 1, {4, 15}: 2, {5, 15}: 3, {6, 12}: 8} {
		for leaf := 0; leaf < len(seeds); leaf += 4 {
			var lastSlot uint64
			for slot := range uint64(300) {
				if slot-lastSlot > maxGap {
					t.Fatalf("%+v skips leaf %d from slot %d to %d", share, leaf, lastSlot+1, slot-1)
				}
				if share.Admits(seeds[leaf], slot) {
					lastSlot = slot
				}
			}
		}
	}
}
