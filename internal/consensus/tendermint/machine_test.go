package tendermint

import (
	"fmt"
	"strings"
	"testing"
)

var valueA, valueB = ValueID{'A'}, ValueID{'B'}

func formatValue(value ValueID) string {
	if value == NilValue {
		return "nil"
	}
	return string(value[:1])
}

func formatOutputs(outputs []Output) string {
	stepNames := []string{"propose", "prevote", "precommit"}
	var parts []string
	for _, output := range outputs {
		parts = append(parts, map[OutputKind]string{
			OutputStartRound:      fmt.Sprintf("round %d", output.Round),
			OutputVote:            stepNames[output.VoteType] + " " + formatValue(output.Value),
			OutputScheduleTimeout: "timeout " + stepNames[output.Step],
			OutputDecide:          fmt.Sprintf("decide %s %d", formatValue(output.Value), output.Round),
		}[output.Kind])
	}
	return strings.Join(parts, ", ")
}

func requireOutputs(t *testing.T, outputs []Output, expected string) {
	t.Helper()
	if actual := formatOutputs(outputs); actual != expected {
		t.Fatalf("outputs are %q, expected %q", actual, expected)
	}
}

func makeQuorum(voteType VoteType, round Round, value ValueID) Threshold {
	return Threshold{Kind: QuorumForValue, VoteType: voteType, Round: round, Value: value}
}

// startMachine returns a machine in the propose step of round 0.
func startMachine(t *testing.T) *Machine {
	t.Helper()
	machine := NewMachine(NewState())
	requireOutputs(t, machine.Start(), "round 0, timeout propose")
	return machine
}

// startLockedMachine returns a machine in the propose step of round 3 that locked valueA in round 1.
func startLockedMachine(t *testing.T) *Machine {
	t.Helper()
	machine := startMachine(t)
	requireOutputs(t, machine.HandleProposal(1, valueA, NoRound, true), "")
	requireOutputs(t, machine.HandleThreshold(makeQuorum(Prevote, 1, valueA)), "round 1, timeout propose, prevote A, precommit A")
	requireOutputs(t, machine.HandleThreshold(Threshold{Kind: SkipRound, Round: 3}), "round 3, timeout propose")
	return machine
}

func TestLine22PrevoteDependsOnValidityAndLock(t *testing.T) {
	requireOutputs(t, startMachine(t).HandleProposal(0, valueA, NoRound, true), "prevote A")
	requireOutputs(t, startMachine(t).HandleProposal(0, valueA, NoRound, false), "prevote nil")
	requireOutputs(t, startLockedMachine(t).HandleProposal(3, valueA, NoRound, true), "prevote A")
	requireOutputs(t, startLockedMachine(t).HandleProposal(3, valueB, NoRound, true), "prevote nil")
}

func TestLine28RequiresQuorumNotOlderThanLock(t *testing.T) {
	for validRound, expected := range map[Round]string{0: "prevote nil", 2: "prevote B"} {
		machine := startLockedMachine(t)
		requireOutputs(t, machine.HandleProposal(3, valueB, validRound, true), "")
		requireOutputs(t, machine.HandleThreshold(makeQuorum(Prevote, validRound, valueB)), expected)
	}
	requireOutputs(t, startMachine(t).HandleProposal(0, valueA, 0, true), "")
}

func TestLines34And57And61TimeoutsVoteNil(t *testing.T) {
	machine := startMachine(t)
	requireOutputs(t, machine.HandleThreshold(Threshold{Kind: QuorumForAny, VoteType: Prevote}), "")
	requireOutputs(t, machine.HandleTimeout(StepPrevote, 0), "")
	requireOutputs(t, machine.HandleTimeout(StepPropose, 0), "prevote nil, timeout prevote")
	requireOutputs(t, machine.HandleProposal(0, valueA, NoRound, true), "")
	requireOutputs(t, machine.HandleTimeout(StepPrevote, 0), "precommit nil")
}

func TestLine36WaitsForValue(t *testing.T) {
	machine := startMachine(t)
	machine.HandleTimeout(StepPropose, 0)
	requireOutputs(t, machine.HandleThreshold(makeQuorum(Prevote, 0, valueA)), "timeout prevote")
	requireOutputs(t, machine.HandleValidValue(valueA), "precommit A")
}

func TestLine42UpdatesValidValueWithoutLocking(t *testing.T) {
	machine := startLockedMachine(t)
	machine.HandleProposal(3, valueB, NoRound, true)
	machine.HandleTimeout(StepPrevote, 3)
	requireOutputs(t, machine.HandleThreshold(makeQuorum(Prevote, 3, valueB)), "")
	if state := machine.GetState(); state.ValidValue != valueB || state.ValidRound != 3 || state.LockedValue != valueA || state.LockedRound != 1 {
		t.Fatalf("state is %+v, expected valid (B, 3) and locked (A, 1)", state)
	}
}

func TestLine44NilQuorumKeepsLock(t *testing.T) {
	machine := startLockedMachine(t)
	machine.HandleTimeout(StepPropose, 3)
	requireOutputs(t, machine.HandleThreshold(makeQuorum(Prevote, 3, NilValue)), "precommit nil")
	if state := machine.GetState(); state.LockedValue != valueA {
		t.Fatalf("a nil quorum changed the lock to %s", formatValue(state.LockedValue))
	}
}

func TestLines47And65AdvanceRound(t *testing.T) {
	machine := startMachine(t)
	requireOutputs(t, machine.HandleThreshold(makeQuorum(Precommit, 0, NilValue)), "timeout precommit")
	requireOutputs(t, machine.HandleThreshold(Threshold{Kind: QuorumForAny, VoteType: Precommit}), "")
	requireOutputs(t, machine.HandleTimeout(StepPrecommit, 0), "round 1, timeout propose")
	requireOutputs(t, machine.HandleTimeout(StepPrecommit, 0), "")
}

func TestLine49DecidesInAnyRoundAlsoBeforeStart(t *testing.T) {
	for _, machine := range []*Machine{startLockedMachine(t), NewMachine(NewState())} {
		requireOutputs(t, machine.HandleThreshold(makeQuorum(Precommit, 2, valueB)), "")
		requireOutputs(t, machine.HandleProposal(2, valueB, NoRound, true), "decide B 2")
		requireOutputs(t, machine.HandleTimeout(StepPropose, 3), "")
	}
}

func TestRestoredMachineRepeatsItsVotes(t *testing.T) {
	machine := startMachine(t)
	machine.HandleThreshold(makeQuorum(Prevote, 7, valueA))
	machine.HandleProposal(7, valueA, NoRound, true)
	state, err := DecodeState(machine.GetState().AppendTo(nil))
	if err != nil {
		t.Fatal(err)
	}
	restored := NewMachine(state)
	requireOutputs(t, restored.HandleProposal(7, valueB, NoRound, true), "")
	requireOutputs(t, restored.Start(), "round 7, prevote A, precommit A")
}

func FuzzDecodeState(f *testing.F) {
	f.Add(NewState().AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := DecodeState(data)
		if err != nil {
			return
		}
		if string(state.AppendTo(nil)) != string(data) {
			t.Fatal("decoded state does not encode to its input")
		}
		NewMachine(state).Start()
	})
}
