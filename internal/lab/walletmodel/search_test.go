package walletmodel

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var isLargeSearch = flag.Bool("search.large", false, "also search the larger bounds, which takes minutes and several GB")

// noIndex is the index of a sent entry that does not exist. It is below every real index.
const noIndex = -1

// A rule names the one rule that a search removes from its model. The zero value removes none.
type rule string

// A violation names the property that a step breaks.
type violation string

const (
	noViolation          violation = ""
	paidTwice            violation = "paid twice"
	paidAfterRefusal     violation = "paid after a refusal that its signer had not seen"
	executedAfterRestore violation = "an earlier wallet's transaction executed after the takeover"
	exceededEveryFile    violation = "a recipient got more than any file's total"
	exceededCurrentFile  violation = "a payment exceeded the total of its own file"
	shownPaidWrongly     violation = "more is shown as paid than the recipient got"
	conflictWithoutEdit  violation = "an unedited list got a conflict"
	retainedListRefused  violation = "a retained list was refused as forgotten"
)

// A step describes one transition: an actor, its action, and a number that the action names.
type step struct {
	actor    int
	action   string
	argument int8
}

// A visitor receives each successor of a state.
type visitor[State any] func(successor State, taken step, broken violation)

// A model lists the successors of a state.
type model[State comparable] interface {
	getInitialState() State
	visitSuccessors(state State, visit visitor[State])
}

type searchResult struct {
	stateCount int
	broken     violation
	trace      string // a shortest schedule that ends in broken
}

// searchStates visits every reachable state breadth first, and stops at the first violation.
func searchStates[State comparable](searched model[State]) searchResult {
	states := []State{searched.getInitialState()}
	parents := []int{noIndex}
	visited := map[State]struct{}{states[0]: {}}
	var result searchResult
	for index := 0; index < len(states) && result.broken == noViolation; index++ {
		searched.visitSuccessors(states[index], func(successor State, taken step, broken violation) {
			if result.broken != noViolation {
				return
			}
			if broken != noViolation {
				result.broken, result.trace = broken, formatTrace(searched, states, parents, index, taken)
			} else if _, isVisited := visited[successor]; !isVisited {
				visited[successor] = struct{}{}
				states, parents = append(states, successor), append(parents, index)
			}
		})
	}
	result.stateCount = len(states)
	return result
}

// formatTrace lists the steps to states[index], and then last. It recomputes them, so that the search stores none.
func formatTrace[State comparable](searched model[State], states []State, parents []int, index int, last step) string {
	steps := []step{last}
	for ; parents[index] != noIndex; index = parents[index] {
		var found step
		searched.visitSuccessors(states[parents[index]], func(successor State, taken step, _ violation) {
			if successor == states[index] {
				found = taken
			}
		})
		steps = append(steps, found)
	}
	var lines []string
	for _, taken := range slices.Backward(steps) {
		lines = append(lines, fmt.Sprintf("%c: %s %d", 'A'+taken.actor, taken.action, taken.argument))
	}
	return strings.Join(lines, "\n")
}

// checkModel fails the test unless the search of searched ends with the expected violation, or with none.
func checkModel[State comparable](t *testing.T, searched model[State], expected violation) {
	t.Helper()
	result := searchStates(searched)
	if result.broken != expected {
		t.Fatalf("violation = %q, expected %q, after %d states\n%s", result.broken, expected, result.stateCount, result.trace)
	}
	t.Logf("%d states, violation %q\n%s", result.stateCount, result.broken, result.trace)
}

func skipUnlessLarge(t *testing.T) {
	t.Helper()
	if !*isLargeSearch {
		t.Skip("needs -search.large")
	}
}
