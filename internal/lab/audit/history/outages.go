package history

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// listOutageExperiments returns outages of entries, whose phones all miss one slot.
func listOutageExperiments() (experiments []Experiment) {
	adversaries := []Adversary{ledgerReader, anyProposer, newMixOperator(0.1, ""), newMixOperator(0.3, "")}
	ownOutages := Condition{Name: "outages of the own entry", OutagePeriod: 1}
	for _, condition := range []Condition{
		{Name: "10 outages of 1 entry in 80", OutagePeriod: 100, DeadEntryShare: 1.0 / 80},
		{Name: "1 outage of 20 entries in 80", OutagePeriod: 1000, DeadEntryShare: 0.25},
		{Name: "10 outages of 20 entries in 80", OutagePeriod: 100, DeadEntryShare: 0.25},
		ownOutages,
	} {
		experiment := Experiment{
			Schedule: chain.ScheduleSlotted, Condition: condition, Adversaries: adversaries,
			IsOwnEntryDead: condition == ownOutages,
		}
		if experiment.IsOwnEntryDead {
			// The proposer's likelihoods assume that an outage does not follow the account's payments.
			experiment.Adversaries = slices.Delete(slices.Clone(adversaries), 1, 2)
		}
		experiments = append(experiments, experiment)
	}
	return experiments
}
