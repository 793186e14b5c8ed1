package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// rescueMissShare of a failed entry's 4G and 3G phones miss the second boundary, and so do all of its 2G phones.
const rescueMissShare = 0.02

// hasLateBatch reports whether successors forward the packets of the dead entries' phones in slot.
func (e *episode) hasLateBatch(slot int) bool {
	return e.HasLateBatches && slot == firstSlot && len(e.deadEntries) > 0
}

// drawMissedOutage draws whether a phone of a dead entry misses the slot.
func (e *episode) drawMissedOutage(phone int) bool {
	return !e.HasLateBatches || e.getProfile(phone) == "2g" || e.drawEvent(rescueMissShare)
}

// getRescueDelay returns how much later than the others the packet of phone starts its delays in slot. Every observer
// of the links sees that, and so which group a late batch holds.
func (e *episode) getRescueDelay(phone, slot int) time.Duration {
	if e.hasLateBatch(slot) && slices.Contains(e.deadEntries, phone%e.LayerSize) {
		return route.GetLateBoundary(e.parameters)
	}
	return 0
}

// getHandoffHold returns how long the exits postpone their hand-offs in slot.
func (e *episode) getHandoffHold(slot int) time.Duration {
	if !e.hasLateBatch(slot) {
		return 0
	}
	return mix.GetHoldDuration(e.parameters, len(e.deadEntries), e.LayerSize)
}

// listOutageExperiments compares outages of entries with and without late batches.
func listOutageExperiments() (experiments []Experiment) {
	adversaries := []Adversary{ledgerReader, anyProposer, newMixOperator(0.1, ""), newMixOperator(0.3, "")}
	successor, colluder := entryOperator, entryColluder
	successor.Name, colluder.Name = "the successor", "the successor with 10% of the exits"
	ownOutages := Condition{Name: "outages of the own entry", OutagePeriod: 1}
	for _, condition := range []Condition{
		{Name: "10 outages of 1 entry in 80", OutagePeriod: 100, DeadEntryShare: 1.0 / 80},
		{Name: "1 outage of 20 entries in 80", OutagePeriod: 1000, DeadEntryShare: 0.25},
		{Name: "10 outages of 20 entries in 80", OutagePeriod: 100, DeadEntryShare: 0.25},
		ownOutages,
	} {
		missed := Experiment{
			Schedule: chain.ScheduleSlotted, Condition: condition, Adversaries: adversaries,
			IsOwnEntryDead: condition == ownOutages,
		}
		if missed.IsOwnEntryDead {
			// The proposer's likelihoods assume that an outage does not follow the account's payments.
			missed.Adversaries = slices.Delete(slices.Clone(adversaries), 1, 2)
		}
		rescued := missed
		rescued.Condition.Name, rescued.HasLateBatches = condition.Name+", late batches", true
		experiments = append(experiments, missed, rescued)
		if rescued.IsOwnEntryDead {
			rescued.Threat, rescued.Adversaries = Threat{MaliciousEntry: true}, []Adversary{successor, colluder}
			experiments = append(experiments, rescued)
		}
	}
	return append(experiments, newFalseRescueExperiment())
}

// newFalseRescueExperiment assumes that the adversary runs a successor of every entry. The shares span the results of
// connection.TestFalseRescuerRarelyGetsAPacket, and what mixes would get if they could fake an entry's isolation.
func newFalseRescueExperiment() Experiment {
	experiment := Experiment{Schedule: chain.ScheduleSlotted, Condition: Condition{Name: "false rescues"}}
	for _, mixShare := range []float64{0.1, 0.3} {
		for _, packetShare := range []float64{0, 1e-5, 1e-4, 1e-3} {
			adversary := newMixOperator(mixShare, fmt.Sprintf(", diverting %.3f%% of the packets", 100*packetShare))
			adversary.FalseRescueShare = packetShare
			experiment.Adversaries = append(experiment.Adversaries, adversary)
		}
	}
	return experiment
}
