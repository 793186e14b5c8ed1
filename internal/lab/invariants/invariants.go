// Package invariants checks a benchmark record against the four promises of docs/guarantees.md.
//
// It is a second opinion on internal/lab/bench/check. It shares the parsers of the scenario and the record
// with the benchmark, and none of its rules. Its limits are constants of this package
// and not the product's parameters, so that changing a default cannot loosen them.
package invariants

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Rule names one way in which a record can break a promise.
type Rule string

// The rules. docs/guarantees.md maps them to the promises.
const (
	RuleFork              Rule = "fork"
	RuleNoQuorum          Rule = "no_quorum"
	RuleUnsavedBlock      Rule = "unsaved_block"
	RuleFalseOutcome      Rule = "false_outcome"
	RuleLostOutcome       Rule = "lost_outcome"
	RuleDuplicate         Rule = "duplicate"
	RuleWrongBalance      Rule = "wrong_balance"
	RulePacketSize        Rule = "packet_size"
	RuleSendRate          Rule = "send_rate"
	RuleTrafficDependence Rule = "traffic_dependence"
	RuleBlockDuringHalt   Rule = "block_during_halt"
	RuleSlowRecovery      Rule = "slow_recovery"
	RuleMissedDeadline    Rule = "missed_deadline"
	RuleNoOutcome         Rule = "no_outcome"
	RuleUnderfullBlock    Rule = "underfull_block"
	RuleGrowingBacklog    Rule = "growing_backlog"
)

const maxExamplesPerRule = 5

// Violations counts the violations of one rule and describes the first few.
type Violations struct {
	Count    int
	Examples []string
}

// Report is the result of CheckDirectory.
type Report struct {
	Violations map[Rule]Violations
	// Notes say how much evidence each check had, and which checks the record did not allow.
	Notes []string
}

// CheckDirectory checks the record in directory. An error means that the record is missing or malformed;
// broken promises are in the Report.
func CheckDirectory(directory string) (*Report, error) {
	r, err := readEvidence(directory)
	if err != nil {
		return nil, err
	}
	report := &Report{Violations: map[Rule]Violations{}}
	checkCommits(r, report)
	checkOutcomes(r, report)
	checkBalances(r, report)
	checkHalts(r, report)
	checkDeadlines(r, report)
	checkBacklog(r, report)
	if err := checkTraffic(r, report); err != nil {
		return nil, err
	}
	return report, nil
}

func (r *Report) addViolationf(rule Rule, format string, arguments ...any) {
	violations := r.Violations[rule]
	if violations.Count++; violations.Count <= maxExamplesPerRule {
		violations.Examples = append(violations.Examples, fmt.Sprintf(format, arguments...))
	}
	r.Violations[rule] = violations
}

func (r *Report) addNotef(format string, arguments ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, arguments...))
}

// ListBrokenRules returns the rules with a violation, sorted.
func (r *Report) ListBrokenRules() []Rule { return slices.Sorted(maps.Keys(r.Violations)) }

// Err returns nil if the record keeps every promise.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("the record breaks the rules %v", r.ListBrokenRules())
}

func (r *Report) String() string {
	lines := slices.Clone(r.Notes)
	for _, rule := range r.ListBrokenRules() {
		lines = append(lines, fmt.Sprintf("VIOLATION %s, %d times:", rule, r.Violations[rule].Count))
		for _, example := range r.Violations[rule].Examples {
			lines = append(lines, "  "+example)
		}
	}
	if len(r.Violations) == 0 {
		lines = append(lines, "no violation")
	}
	return strings.Join(lines, "\n")
}
