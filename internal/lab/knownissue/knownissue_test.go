package knownissue

import (
	"errors"
	"testing"
)

type countingReporter struct{ logCount, errorCount int }

func (*countingReporter) Helper()                 {}
func (r *countingReporter) Logf(string, ...any)   { r.logCount++ }
func (r *countingReporter) Errorf(string, ...any) { r.errorCount++ }

func TestExpectFailureFailsOnlyWithoutViolation(t *testing.T) {
	var open, fixed countingReporter
	ExpectFailure(&open, errors.New("paid twice"))
	ExpectFailure(&fixed, nil)
	if open != (countingReporter{logCount: 1}) || fixed != (countingReporter{errorCount: 1}) {
		t.Fatalf("with a violation: %+v; without: %+v", open, fixed)
	}
}
