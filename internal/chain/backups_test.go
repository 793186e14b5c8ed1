package chain_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

type phoneGroup struct {
	home   chain.ValidatorID
	cohort chain.Cohort
}

// assignDisplacedGroups returns the backup of each group whose home entry is not live in view.
func assignDisplacedGroups(view *chain.View, cohortCount int) map[phoneGroup]chain.ValidatorID {
	backups := map[phoneGroup]chain.ValidatorID{}
	for _, home := range view.Roster.ListRegularMixes(chain.LayerEntry) {
		for index := 0; index < cohortCount && !view.Live.Has(home); index++ {
			cohort := chain.NewCohort(index, cohortCount)
			backups[phoneGroup{home, cohort}] = view.GetAssignedEntry(home, cohort)
		}
	}
	return backups
}

// declareSlowUplinks returns base with HasSlowUplink set for the members in slow.
func declareSlowUplinks(t rapid.TB, base *chain.Roster, slow ...chain.ValidatorID) *chain.Roster {
	members := slices.Clone(base.Members)
	for _, id := range slow {
		members[id].HasSlowUplink = true
	}
	roster, err := chain.NewRoster(0, members, base.Protocol)
	if err != nil {
		t.Fatal(err)
	}
	return roster
}

func TestNoBackupTakesMoreThanAnEqualShareOfTheGroups(t *testing.T) {
	base := newNetwork(t, 36).Directory.Roster
	entries := rapid.SampledFrom(base.Layer(chain.LayerEntry))
	rapid.Check(t, func(t *rapid.T) {
		roster := declareSlowUplinks(t, base, rapid.SliceOfN(entries, 0, 8).Draw(t, "slow")...)
		dead := rapid.SliceOfNDistinct(entries, 1, 11, rapid.ID).Draw(t, "dead")
		cohortCount := 1 << rapid.IntRange(0, 4).Draw(t, "cohort bits")
		view := chain.View{Roster: roster, Live: roster.Occupied().Subtract(chaintest.NewBitmap(dead...))}
		usable := view.ListMixes().Intersect(roster.GetLayerSet(chain.LayerEntry))
		backups, groupCounts := assignDisplacedGroups(&view, cohortCount), map[chain.ValidatorID]int{}
		for group, backup := range backups {
			groupCounts[backup]++
			if !usable.Has(backup) || (groupCounts[backup]-1)*usable.Count() >= len(backups) {
				t.Fatalf("entry %d is unusable, or takes %d of %d groups with %d backups", backup, groupCounts[backup], len(backups), usable.Count())
			}
			order := view.ListProbeOrder(group.home, group.cohort)
			if order[0] != group.home || !slices.Equal(slices.Sorted(slices.Values(order)), roster.Layer(chain.LayerEntry)) {
				t.Fatalf("the probe order of entry %d is %v, expected each entry once", group.home, order)
			}
		}
	})
}

// Phones try their first backup before any certificate, so a single failure moves each of them once.
func TestCohortsOfOneDeadEntryGoToTheirOwnFirstBackups(t *testing.T) {
	view := newNetwork(t, 27).Directory.GetView()
	view.Live.Clear(view.Roster.Layer(chain.LayerEntry)[6])
	var used chain.Bitmap
	for group, backup := range assignDisplacedGroups(&view, 8) {
		if used.Set(backup); backup != view.ListProbeOrder(group.home, group.cohort)[1] {
			t.Errorf("cohort %d goes to entry %d, which is not its first backup", group.cohort.GetIndex(), backup)
		}
	}
	if used.Count() != 8 {
		t.Errorf("8 cohorts go to %d backups", used.Count())
	}
}

func TestAFurtherFailureMovesFewOtherGroups(t *testing.T) {
	const cohortCount, deadCount, trialCount = 4, 18, 30
	roster, random := newNetwork(t, 216).Directory.Roster, rand.New(rand.NewPCG(1, 1))
	entries, movedCount := slices.Clone(roster.Layer(chain.LayerEntry)), 0
	for range trialCount {
		random.Shuffle(len(entries), func(a, b int) { entries[a], entries[b] = entries[b], entries[a] })
		view := chain.View{Roster: roster, Live: roster.Occupied().Subtract(chaintest.NewBitmap(entries[:deadCount]...))}
		before, taken := assignDisplacedGroups(&view, cohortCount), map[phoneGroup]bool{}
		view.Live.Clear(entries[deadCount])
		for group, backup := range before {
			if taken[phoneGroup{backup, group.cohort}] {
				t.Fatalf("entry %d takes two groups of cohort %d", backup, group.cohort.GetIndex())
			}
			taken[phoneGroup{backup, group.cohort}] = true
			if backup != entries[deadCount] && backup != view.GetAssignedEntry(group.home, group.cohort) {
				movedCount++
			}
		}
	}
	if total := trialCount * deadCount * cohortCount; movedCount > total*6/100 {
		t.Errorf("%d of %d groups left a live backup, expected at most 6%%", movedCount, total)
	}
}
