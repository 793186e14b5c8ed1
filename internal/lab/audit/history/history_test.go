package history

import (
	"context"
	"errors"
	"math"
	"reflect"
	"sync"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

const phonesPerEntry = 100

var testScale = Scale{Phones: 10 * phonesPerEntry, LayerSize: 10, Transactions: 200, Accounts: 10, LinkFrames: 5000, Seed: 1}

var getLinks = sync.OnceValues(func() ([]LinkResult, error) { return measureLinks(testScale) })

// runExperiment returns each adversary's last point.
func runExperiment(t *testing.T, experiment Experiment) []posterior.Point {
	t.Helper()
	return runAtScale(t, testScale, experiment)
}

func runAtScale(t *testing.T, scale Scale, experiment Experiment) (points []posterior.Point) {
	t.Helper()
	links, err := getLinks()
	if err != nil {
		t.Fatal(err)
	}
	sim, err := newSimulation(scale, experiment, links)
	if err != nil {
		t.Fatal(err)
	}
	curves, err := sim.runAttacks(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, curve := range curves {
		points = append(points, curve.Points[len(curve.Points)-1])
	}
	return points
}

func TestSlottedScheduleKeepsAnonymitySets(t *testing.T) {
	adversaries := []Adversary{linkObserver, ledgerReader, newMixOperator(0.3, "")}
	minimums := []float64{999, 900, phonesPerEntry / 2}
	for _, condition := range []Condition{{}, {ListPackets: 4}, {DeadMiddleShare: 0.25}, {LateHandoffShare: 0.2}} {
		for index, point := range runExperiment(t, Experiment{Condition: condition, Adversaries: adversaries}) {
			if point.SetSize < minimums[index] || point.TopOne > 0.1 {
				t.Errorf("%+v, %s: %+v, expected a set of at least %v", condition, adversaries[index].Name, point, minimums[index])
			}
		}
	}
}

// The leaky variants put frames on the link outside the schedule.
var leakyVariants = map[string]func(*payment) int{
	"send on demand": func(*payment) int { return 1 },
	// A timer that is shorter than the time to a confirmation fires once for each packet that carried the payment.
	"resend on a timer": func(p *payment) int { return len(p.realPackets) },
	"answer real packets sooner": func(p *payment) (count int) {
		for _, c := range p.realPackets {
			if c.isAnswered {
				count++
			}
		}
		return count
	},
}

func TestEveryAdversarySucceedsAgainstLeakyVariants(t *testing.T) {
	adversaries := []Adversary{linkObserver, ledgerReader, anyProposer, newMixOperator(0.1, "")}
	for name, variant := range leakyVariants {
		for index, point := range runExperiment(t, Experiment{Adversaries: adversaries, countExtraFrames: variant}) {
			if point.TopOne < 0.7 {
				t.Errorf("%s, %s: %+v, expected top-1 success of at least 0.7", name, adversaries[index].Name, point)
			}
		}
	}
}

func TestAttacksThatIdentifyThePhone(t *testing.T) {
	for name, experiment := range map[string]Experiment{
		"Poisson, ledger":    {Schedule: chain.SchedulePoisson, Adversaries: []Adversary{ledgerReader}},
		"Poisson, lists":     {Schedule: chain.SchedulePoisson, Condition: Condition{ListPackets: 4}, Adversaries: []Adversary{ledgerReader}},
		"Poisson, mixes":     {Schedule: chain.SchedulePoisson, Adversaries: []Adversary{newMixOperator(0.3, "")}},
		"entry drops frames": newThreatExperiment("", Threat{MaliciousEntry: true, FrameDropShare: 0.5}),
		"entry colludes":     {Threat: Threat{MaliciousEntry: true}, Adversaries: []Adversary{entryColluder}},
		"phones go offline":  newThreatExperiment("", Threat{OfflineShare: 0.1}),
		"replies not substituted": {
			Condition: Condition{OmitsMissingReplies: true}, Threat: Threat{ReplyDropShare: 0.1},
			Adversaries: []Adversary{newMixOperator(0.1, "")},
		},
		"low limit on lost reply": newReplyDropExperiment(0.5, 6, ""),
	} {
		if point := runExperiment(t, experiment)[0]; point.TopOne < 0.8 || point.SetSize > 2 {
			t.Errorf("%s: %+v, expected the phone to be identified", name, point)
		}
	}
}

func TestDefencesKeepAnonymitySets(t *testing.T) {
	for name, experiment := range map[string]Experiment{
		"second entry":    newThreatExperiment("", Threat{MaliciousEntry: true, FrameDropShare: 0.5, SecondEntry: true}),
		"shared sessions": newThreatExperiment("", Threat{OfflineShare: 0.4, SharedSessionSize: 100, SharedSessionAbsence: 0.001}),
		"probes":          newReplyDropExperiment(0.3, 0, ""),
	} {
		if point := runExperiment(t, experiment)[0]; point.SetSize < 50 {
			t.Errorf("%s: %+v, expected a set of at least 50", name, point)
		}
	}
}

// With few packets per entry the flows identify the entry, so this checks the likelihoods of slot.go against the truth.
func TestProposerFindsTheEntryAndNoMore(t *testing.T) {
	scale := testScale
	scale.Accounts = 50 // The mean rank of 10 accounts is too noisy for the ratio below.
	point := runAtScale(t, scale, Experiment{Adversaries: []Adversary{anyProposer}, Condition: Condition{Streaming: true}})[0]
	if point.WorstSetSize < 0.8*phonesPerEntry || point.SetSize > 7*phonesPerEntry || math.Abs(math.Log(point.RankSetSize/point.SetSize)) > math.Log(2.5) {
		t.Errorf("%+v, expected a smaller set that agrees with the owner's rank and holds a whole entry", point)
	}
}

func TestEntryOutageRemovesItsPhones(t *testing.T) {
	condition := Condition{OutagePeriod: testScale.Transactions, DeadEntryShare: 0.2}
	scale := testScale
	scale.Accounts = 50 // Half of 10 accounts are on the dead entries in one run of 30.
	if point := runAtScale(t, scale, Experiment{Condition: condition, Adversaries: []Adversary{ledgerReader}})[0]; point.SetSize < 740 || point.SetSize > 810 {
		t.Errorf("%+v, expected a set just below 800", point)
	}
}

func TestRunIsReproducibleAndChecksItsInput(t *testing.T) {
	scale := Scale{Phones: 40, LayerSize: 4, Transactions: 3, Accounts: 2, LinkFrames: 100}
	experiments := []Experiment{{Adversaries: []Adversary{anyProposer}}, {Schedule: chain.SchedulePoisson, Adversaries: []Adversary{ledgerReader}}}
	first, firstErr := Run(t.Context(), scale, experiments, 1)
	second, secondErr := Run(t.Context(), scale, experiments, 2)
	if err := errors.Join(firstErr, secondErr); err != nil || !reflect.DeepEqual(first.Curves, second.Curves) {
		t.Errorf("two runs differ, or failed with %v", err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(cancelled, scale, experiments, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled run returned %v", err)
	}
	scale.Accounts = 11
	if _, err := Run(t.Context(), scale, experiments, 1); err == nil {
		t.Error("more accounts than an entry has phones were accepted")
	}
}
