package history

import "testing"

// Each of 4 cohorts has as many phones as testScale, and each of its entries phonesPerEntry.
func runWithCohorts(t *testing.T, condition Condition, adversary Adversary) (setSize, rankSetSize float64) {
	t.Helper()
	condition.CohortCount, condition.PhoneFactor = 4, 4
	scale := testScale
	scale.Transactions = 60
	point := runAtScale(t, scale, Experiment{Condition: condition, Adversaries: []Adversary{adversary}})[0]
	return point.SetSize, point.RankSetSize
}

func TestMixesFindTheEntryAndTheCohortAndNoMore(t *testing.T) {
	failover := Condition{OutagePeriod: 1, DeadEntryShare: 0.3, IsOutageCertified: true}
	splitFailover := failover
	splitFailover.CohortRule = CohortsSplitByFailover
	for name, row := range map[string]struct {
		condition Condition
		expected  float64
	}{
		"fixed":                        {Condition{}, phonesPerEntry},
		"split and merged":             {Condition{CohortRule: CohortsNested}, phonesPerEntry},
		"on backups":                   {failover, phonesPerEntry},
		"control: redrawn":             {Condition{CohortRule: CohortsRedrawn}, phonesPerEntry / controlLeafCount},
		"control: split among backups": {splitFailover, phonesPerEntry / controlLeafCount},
	} {
		setSize, rankSetSize := runWithCohorts(t, row.condition, newMixOperator(0.7, ""))
		if setSize < 0.9*row.expected || setSize > 1.1*row.expected || rankSetSize > 1.5*row.expected {
			t.Errorf("%s: the set has %.0f phones, and %.0f by rank, expected about %v", name, setSize, rankSetSize, row.expected)
		}
	}
}

func TestTimingShowsTheCohortThatTheLedgerHides(t *testing.T) {
	timer := ledgerReader
	timer.TimesCohorts = true
	for adversary, expected := range map[Adversary]int{ledgerReader: 4 * testScale.Phones, timer: testScale.Phones} {
		if setSize, _ := runWithCohorts(t, Condition{}, adversary); setSize < 0.95*float64(expected) || setSize > float64(expected)+1 {
			t.Errorf("%+v is left with %.0f phones, expected about %d", adversary, setSize, expected)
		}
	}
}
