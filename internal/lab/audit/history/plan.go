package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

var (
	linkObserver   = Adversary{Name: "link observer"}
	ledgerReader   = Adversary{Name: "link observer with the ledger", Ledger: true}
	otherValidator = Adversary{Name: "validator other than the phone's entry", Ledger: true, Stripes: true}
	anyProposer    = Adversary{Name: "every proposer", Ledger: true, Stripes: true, ProposerShare: 1}
	entryOperator  = Adversary{Name: "the phone's entry, which is a validator", Ledger: true, Entry: true}
	// entryColluder runs no middle, so it must cross that layer by timing.
	entryColluder = Adversary{
		Name:      "the phone's entry with 10% of the exits",
		Ledger:    true,
		Entry:     true,
		ExitShare: 0.1,
	}
)

func newMixOperator(share float64, suffix string) Adversary {
	return Adversary{
		Name:   fmt.Sprintf("%.0f%% of the mixes%s", 100*share, suffix),
		Ledger: true, ProposerShare: share, ExitShare: share, MiddleShare: share,
	}
}

// newThreatExperiment returns an experiment with a ledger reader, under a name that describes threat.
func newThreatExperiment(name string, threat Threat) Experiment {
	return Experiment{
		Threat:      threat,
		Adversaries: []Adversary{{Name: name, Ledger: true, Entry: threat.MaliciousEntry}},
	}
}

func newReplyDropExperiment(share float64, lossLimit int, suffix string) Experiment {
	return Experiment{
		Threat:      Threat{ReplyDropShare: share, LossLimit: lossLimit},
		Adversaries: []Adversary{newMixOperator(share, ", dropping packets and replies"+suffix)},
	}
}

// listEntryStrategies returns what an entry can do without losing its phones: it must deliver in the slots with a
// probe, and in the others may drop the frame or withhold the reply.
func listEntryStrategies() (strategies []Threat) {
	for _, dropShare := range []float64{0, 0.5, 0.8, 0.9} {
		dropping := Threat{MaliciousEntry: true, FrameDropShare: dropShare}
		withholding := dropping
		withholding.WithheldReplyShare = 1 - route.ProbeShare/(1-dropShare)
		strategies = append(strategies, dropping, withholding)
	}
	return append(strategies, Threat{MaliciousEntry: true, FrameDropShare: 1 - route.ProbeShare})
}

func newPassiveColluderExperiment() Experiment {
	adversary := entryColluder
	adversary.Name += ", if it drops nothing"
	return Experiment{Threat: Threat{MaliciousEntry: true}, Adversaries: []Adversary{adversary}}
}

// listActiveExperiments returns the adversaries that each need a Threat of their own.
func listActiveExperiments() []Experiment {
	return []Experiment{
		newReplyDropExperiment(0.1, 0, ""),
		newReplyDropExperiment(0.3, 0, ""),
		{Strategies: listEntryStrategies(), Adversaries: []Adversary{entryOperator, entryColluder}},
		newThreatExperiment("the phone's entry, if it drops only 5%", Threat{MaliciousEntry: true, FrameDropShare: 0.05}),
		newPassiveColluderExperiment(),
		newThreatExperiment("observer of phones that are online 90%", Threat{OfflineShare: 0.1}),
		newThreatExperiment("observer of phones that are online 60%", Threat{OfflineShare: 0.4}),
		newThreatExperiment("observer of phones that are online 30%", Threat{OfflineShare: 0.7}),
	}
}

// ListExperiments returns every adversary under every condition and both schedules, followed by the experiments that
// apply to the slotted schedule only.
func ListExperiments() (experiments []Experiment) {
	add := func(schedule chain.Schedule, condition Condition, templates ...Experiment) {
		for _, experiment := range templates {
			experiment.Schedule, experiment.Condition = schedule, condition
			experiments = append(experiments, experiment)
		}
	}
	passiveColluder := newPassiveColluderExperiment()
	healthy := Condition{Name: "healthy"}
	for _, schedule := range []chain.Schedule{chain.ScheduleSlotted, chain.SchedulePoisson} {
		passive := []Adversary{linkObserver, ledgerReader, newMixOperator(0.1, ""), newMixOperator(0.3, "")}
		if schedule == chain.ScheduleSlotted {
			passive = slices.Insert(passive, 2, otherValidator, anyProposer)
		}
		for _, condition := range []Condition{
			healthy,
			{Name: "double loss", Loss: LossDoubled},
			{Name: "bursty loss", Loss: LossInBursts},
			{Name: "tenfold step", LateHandoffShare: 0.02, HasStep: true},
			{Name: "lists", ListPackets: 4},
			{Name: "layer loss", DeadMiddleShare: 0.25},
			{Name: "busy proposer", LateHandoffShare: 0.2},
		} {
			add(schedule, condition, Experiment{Adversaries: passive})
			add(schedule, condition, listActiveExperiments()...)
		}
	}
	add(
		chain.ScheduleSlotted,
		Condition{Name: "three hand-offs", Streaming: true},
		Experiment{Adversaries: []Adversary{otherValidator, anyProposer}},
	)
	for _, condition := range []Condition{
		{Name: "200 ms hops", MeanHopDelay: 200 * time.Millisecond},
		{Name: "0.01% stalled frames", StallShare: 0.0001},
		{Name: "0.05% stalled frames", StallShare: 0.0005},
	} {
		add(
			chain.ScheduleSlotted,
			condition,
			Experiment{Adversaries: []Adversary{otherValidator, anyProposer, newMixOperator(0.3, "")}},
		)
	}
	add(
		chain.ScheduleSlotted,
		Condition{Name: "missing replies not substituted", OmitsMissingReplies: true},
		newReplyDropExperiment(0.1, 0, ""),
	)
	mixColluder := newPassiveColluderExperiment()
	mixColluder.Adversaries[0].Name, mixColluder.Adversaries[0].MiddleShare = "the phone's entry with 10% of the mixes", 0.1
	add(chain.ScheduleSlotted, Condition{Name: "colluding middles"}, mixColluder)
	experiments = append(experiments, listOutageExperiments()...)
	experiments = append(experiments, listCohortExperiments()...)
	for paths := range pathsCount {
		name := "paths: " + paths.String()
		withholdingColluder := passiveColluder
		withholdingColluder.Threat.WithheldReplyShare, withholdingColluder.Adversaries = 1-route.ProbeShare, []Adversary{
			entryColluder,
		}
		add(
			chain.ScheduleSlotted,
			Condition{Name: name, Paths: paths},
			passiveColluder,
			withholdingColluder,
			Experiment{
				Threat:      Threat{ReplyDropShare: 0.1},
				Adversaries: []Adversary{{Name: "10% of the exits drop payments"}},
			},
		)
		add(chain.ScheduleSlotted, Condition{Name: name + ", layer loss", Paths: paths, DeadMiddleShare: 0.25},
			Experiment{Adversaries: []Adversary{linkObserver}})
		add(
			chain.ScheduleSlotted,
			Condition{
				Name:            name + ", dropping middles",
				Paths:           paths,
				DeadMiddleShare: 0.1,
				DeadMiddleSlots: 10,
			},
			Experiment{Adversaries: []Adversary{linkObserver}},
		)
	}
	add(
		chain.ScheduleSlotted,
		Condition{Name: "alternatives"},
		newReplyDropExperiment(0.1, 6, ", loss limit 6"),
		newReplyDropExperiment(0.3, 6, ", loss limit 6"),
		newReplyDropExperiment(0.3, 12, ", loss limit 12"),
		newReplyDropExperiment(0.3, 18, ", loss limit 18"),
		newReplyDropExperiment(0.3, 30, ", loss limit 30"),
		newThreatExperiment(
			"the phone's entry, dropping 50%, second entry",
			Threat{MaliciousEntry: true, FrameDropShare: 0.5, SecondEntry: true},
		),
		newThreatExperiment(
			"observer of phones that are online 60%, batches of 7",
			Threat{OfflineShare: 0.4, BatchSize: 7},
		),
		newThreatExperiment(
			"observer of phones that are online 60%, 1,000 at the same times, 1% absent",
			Threat{OfflineShare: 0.4, SharedSessionSize: 1000, SharedSessionAbsence: 0.01},
		),
		newThreatExperiment(
			"observer of phones that are online 60%, 1,000 at the same times, 0.1% absent",
			Threat{OfflineShare: 0.4, SharedSessionSize: 1000, SharedSessionAbsence: 0.001},
		),
	)
	return experiments
}
