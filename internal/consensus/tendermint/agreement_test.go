package tendermint

import (
	"math/rand/v2"
	"testing"
)

const (
	honestCount = 3
	// faultyValidator has a quarter of the stake and sends arbitrary votes.
	faultyValidator = honestCount
)

type sentVote struct {
	validator int
	output    Output
}

// agreementRun drives three honest machines with an adversarial scheduler that
// also supplies arbitrary proposals, timeouts and restarts.
type agreementRun struct {
	t         *testing.T
	random    *rand.Rand
	machines  [honestCount]*Machine
	tallies   [honestCount]*Tally
	votes     []sentVote
	decisions map[ValueID]bool
}

func (r *agreementRun) relaunchValidator(validator int, state State) {
	r.machines[validator] = NewMachine(state)
	r.tallies[validator] = NewTally([]uint64{1, 1, 1, 1})
	r.recordOutputs(validator, r.machines[validator].Start())
}

func (r *agreementRun) recordOutputs(validator int, outputs []Output) {
	for _, output := range outputs {
		switch output.Kind {
		case OutputStartRound:
			r.tallies[validator].SetCurrentRound(output.Round)
		case OutputDecide:
			r.decisions[output.Value] = true
		case OutputVote:
			for _, earlier := range r.votes {
				if earlier.validator == validator && earlier.output.Round == output.Round && earlier.output.VoteType == output.VoteType && earlier.output != output {
					r.t.Fatalf("validator %d signed both %+v and %+v", validator, earlier.output, output)
				}
			}
			r.votes = append(r.votes, sentVote{validator, output})
		default:
		}
	}
}

func (r *agreementRun) deliverVote(validator int, vote sentVote) {
	for _, threshold := range addVote(r.tallies[validator], vote.output.VoteType, vote.output.Round, vote.output.Value, vote.validator) {
		r.recordOutputs(validator, r.machines[validator].HandleThreshold(threshold))
	}
}

func (r *agreementRun) runStep() {
	validator := r.random.IntN(honestCount)
	machine := r.machines[validator]
	state := machine.GetState()
	// The preferred value alternates by round, which makes conflicting quorums likely.
	value := []ValueID{valueA, valueB}[(int(state.Round)+r.random.IntN(10)/9)%2]
	switch choice := r.random.IntN(100); {
	case choice < 25:
		validRound := max(NoRound, state.Round-1-Round(r.random.IntN(6)))
		r.recordOutputs(validator, machine.HandleProposal(state.Round, value, validRound, true))
	case choice < 32:
		r.recordOutputs(validator, machine.HandleTimeout(state.Step, state.Round))
	case choice < 34:
		r.relaunchValidator(validator, state)
	case choice < 55:
		r.deliverVote(validator, sentVote{faultyValidator, Output{VoteType: Prevote + VoteType(r.random.IntN(2)), Round: state.Round, Value: value}})
	case len(r.votes) > 0:
		r.deliverVote(validator, r.votes[len(r.votes)-1-r.random.IntN(min(8, len(r.votes)))])
	}
}

func TestAgreementUnderAdversarialSchedule(t *testing.T) {
	decidedCount := 0
	for seed := range uint64(3000) {
		run := &agreementRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), decisions: make(map[ValueID]bool)}
		for validator := range honestCount {
			run.relaunchValidator(validator, NewState())
		}
		for range 400 {
			run.runStep()
		}
		if len(run.decisions) > 1 {
			t.Fatalf("seed %d: two values were decided", seed)
		}
		decidedCount += len(run.decisions)
	}
	if decidedCount < 1000 {
		t.Fatalf("only %d runs decided, so the schedule tests too little", decidedCount)
	}
}
