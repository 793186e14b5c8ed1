package chain_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestCohortsOfADeviceAreNestedAndEven(t *testing.T) {
	const deviceCount = 6400
	random, sizes := rand.New(rand.NewPCG(1, 2)), make(map[chain.Cohort]int)
	for range deviceCount {
		seed, parent := random.Uint64(), chain.Cohort(0)
		for count := 1; count <= chain.MaxCohortCount; count *= 2 {
			cohort := (&chain.Parameters{CohortCount: count}).SelectCohort(seed)
			leaves := cohort.GetLeaves()
			if !cohort.IsValid() || cohort.GetCount() != count || leaves&^parent.GetLeaves() != 0 ||
				bits.OnesCount64(leaves)*count != chain.MaxCohortCount || cohort.FindLastOverlap(parent.GetCount()) != parent.GetIndex() {
				t.Fatalf("cohort %d of %d is not within cohort %d", cohort.GetIndex(), count, parent.GetIndex())
			}
			sizes[cohort]++
			parent = cohort
		}
	}
	for cohort := chain.Cohort(0); cohort.IsValid(); cohort++ {
		if expected := deviceCount / cohort.GetCount(); sizes[cohort] < expected*6/10 {
			t.Errorf("cohort %d has %d devices, expected about %d", cohort, sizes[cohort], expected)
		}
	}
}

func TestCohortOffsets(t *testing.T) {
	for cohort, expected := range map[chain.Cohort]time.Duration{
		0: 0, chain.NewCohort(0, 2): 170, chain.NewCohort(1, 4): 340, chain.NewCohort(0, 16): 2550,
		chain.NewCohort(15, 16): 0, chain.NewCohort(0, 64): 2550,
	} {
		if offset := cohort.GetOffset(10 * time.Second); offset.Round(time.Millisecond) != expected*time.Millisecond {
			t.Errorf("cohort %d of %d has the offset %v, expected %d ms", cohort.GetIndex(), cohort.GetCount(), offset, expected)
		}
	}
}

func TestAdvisedCohortCountLeavesTheMinimumSize(t *testing.T) {
	for phoneCount, expected := range map[int]int{0: 1, 119_999: 1, 120_000: 2, 300_000: 4, 1_000_000: 16, 1e9: 64} {
		if count := chain.AdviseCohortCount(phoneCount); count != expected {
			t.Errorf("%d phones get %d cohorts, expected %d", phoneCount, count, expected)
		}
	}
}

func TestCohortCountIsAPowerOfTwoUnderTheSlottedSchedule(t *testing.T) {
	for count, isValid := range map[int]bool{-2: false, 0: true, 1: true, 3: false, 64: true, 128: false} {
		for _, schedule := range []chain.Schedule{chain.ScheduleSlotted, chain.SchedulePoisson} {
			parameters := chain.GetDefaultParameters(schedule)
			parameters.CohortCount = count
			if err := parameters.Validate(); (err == nil) != (isValid && (count <= 1 || schedule == chain.ScheduleSlotted)) {
				t.Errorf("cohort_count %d under %s returned %v", count, schedule, err)
			}
		}
	}
}
