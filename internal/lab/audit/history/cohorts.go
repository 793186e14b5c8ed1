package history

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// A group is the phones of one home entry and one leaf, which is the smallest part of the phones that a condition tells
// apart. Phone i is in group i mod groupCount. Group g has the home entry g mod LayerSize and the leaf g / LayerSize.

// CohortRule is the way in which the cohorts change from one payment to the next.
type CohortRule int

// The kinds of CohortRule.
const (
	CohortsFixed CohortRule = iota
	// CohortsNested is the product's. The count is halved until it is 1 and then doubled again, one step per payment.
	CohortsNested
	// CohortsRedrawn is a control that divides the phones anew for each payment.
	CohortsRedrawn
	// CohortsSplitByFailover is a control in which the phones of one entry and cohort go to different backups.
	CohortsSplitByFailover
)

const (
	// controlLeafCount is the number of leaves in each cohort of a control.
	controlLeafCount = 4
	// An adversary that does not know the cohort traces every phone's packet, which takes a second for each payment
	// with a million phones. An entry's strategies cost about as much, and it needs few payments.
	maxTracedPayments, maxEntryPayments = 100, 7
)

func (c Condition) getCohortCount() int { return max(c.CohortCount, 1) }

func (c Condition) getLeafCount() int {
	if c.CohortRule == CohortsRedrawn || c.CohortRule == CohortsSplitByFailover {
		return controlLeafCount * c.getCohortCount()
	}
	return c.getCohortCount()
}

// listCohorts returns the cohort of each leaf during the payment with index.
func (c Condition) listCohorts(index int) []chain.Cohort {
	count, cohorts, shift := c.getCohortCount(), make([]chain.Cohort, c.getLeafCount()), 0
	if depth := bits.Len(uint(count)) - 1; c.CohortRule == CohortsNested && depth > 0 {
		step := index % (2 * depth)
		count >>= min(step, 2*depth-step)
	} else if c.CohortRule == CohortsRedrawn {
		shift = index
	}
	for leaf := range cohorts {
		cohorts[leaf] = chain.NewCohort((leaf+shift)%len(cohorts)*count/len(cohorts), count)
	}
	return cohorts
}

// getCohort returns the cohort of a phone or of a group.
func (e *episode) getCohort(phone int) chain.Cohort { return e.cohorts[phone%e.groupCount/e.LayerSize] }

// listPhones yields the phones of cohort in ascending order.
func (e *episode) listPhones(cohort chain.Cohort) iter.Seq[int] {
	return func(yield func(int) bool) {
		for first := 0; first < e.Phones; first += e.LayerSize {
			if e.getCohort(first) != cohort {
				continue
			}
			for phone := first; phone < min(first+e.LayerSize, e.Phones); phone++ {
				if !yield(phone) {
					return
				}
			}
		}
	}
}

// assignBackups returns the entry of each group while e.deadEntries are excluded from the directory.
func (e *episode) assignBackups() []int {
	view, ids, entries := e.view, e.view.Roster.Layer(chain.LayerEntry), make([]int, e.groupCount)
	for _, entry := range e.deadEntries {
		view.Live.Clear(ids[entry])
	}
	for group := range entries {
		cohort := e.getCohort(group)
		if e.Condition.CohortRule == CohortsSplitByFailover {
			cohort = chain.NewCohort(group/e.LayerSize, len(e.cohorts))
		}
		entries[group] = slices.Index(ids, view.GetAssignedEntry(ids[group%e.LayerSize], cohort))
	}
	return entries
}

// getEntry returns the entry that a phone or a group uses in slot.
func (e *episode) getEntry(phone, slot int) int {
	if e.backups != nil && (slot > firstSlot || e.Condition.IsOutageCertified) {
		return e.backups[phone%e.groupCount]
	}
	return phone % e.LayerSize
}

// observeCohort uses that the account's packet is in the cohort of its phone, and if knowsEntry also its entry in slot.
func (e *episode) observeCohort(a *attack, slot int, knowsEntry bool) {
	for group := range e.groupCount {
		if e.getCohort(group) == e.getCohort(a.owner) && (!knowsEntry || e.getEntry(group, slot) == e.getEntry(a.owner, slot)) {
			a.belief.ScaleGroup(group, 1/excluded)
		}
	}
}

// listCohortExperiments returns networks with 5 and 16.7 times the phones, which at the default scale are 300,000 in 4
// cohorts and a million in 16.
func listCohortExperiments() (experiments []Experiment) {
	timer := anyProposer
	timer.Name, timer.TimesCohorts = "every proposer, timing the cohorts", true
	mixes := []Adversary{newMixOperator(0.1, ""), newMixOperator(0.3, "")}
	for _, network := range []Condition{
		{Name: "4 cohorts", CohortCount: 4, PhoneFactor: 5},
		{Name: "16 cohorts", CohortCount: 16, PhoneFactor: 50.0 / 3},
	} {
		add := func(suffix string, condition Condition, templates ...Experiment) {
			condition.Name, condition.CohortCount, condition.PhoneFactor = network.Name+", "+suffix, network.CohortCount, network.PhoneFactor
			for _, experiment := range templates {
				experiment.Schedule, experiment.Condition = chain.ScheduleSlotted, condition
				experiments = append(experiments, experiment)
			}
		}
		add("no failure", Condition{},
			Experiment{Adversaries: slices.Concat([]Adversary{ledgerReader, timer}, mixes)},
			Experiment{Adversaries: []Adversary{otherValidator, anyProposer}, MaxTransactions: maxTracedPayments})
		for _, experiment := range listActiveExperiments() {
			if experiment.Strategies != nil {
				experiment.MaxTransactions = maxEntryPayments
			}
			add("no failure", Condition{}, experiment)
		}
		strongest := Experiment{Adversaries: mixes[1:]}
		add("split and merged", Condition{CohortRule: CohortsNested}, strongest)
		add("redrawn", Condition{CohortRule: CohortsRedrawn}, strongest)
		failover := Condition{OutagePeriod: 1, DeadEntryShare: 0.25, IsOutageCertified: true}
		add("on backups", failover, strongest)
		failover.CohortRule = CohortsSplitByFailover
		add("split among backups", failover, strongest)
		add("10 outages of 20 entries in 80", Condition{OutagePeriod: 100, DeadEntryShare: 0.25},
			Experiment{Adversaries: []Adversary{ledgerReader, mixes[1]}})
	}
	return experiments
}
