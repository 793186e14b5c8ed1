package sim

import (
	"io"
	"runtime"
	"strings"
	"testing"
)

func TestSeedsKeepEveryProperty(t *testing.T) {
	const seedCount = 150
	summary := RunSeeds(t.Context(), 0, seedCount, min(4, runtime.GOMAXPROCS(0)), Options{})
	for _, failure := range summary.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
	// The seeds must reach every fault, behaviour and recovery path, or passing means little.
	expected := []string{"replica event: snapshot installed", "replica event: block backfilled", "replica event: stale disk", "validators with evidence on chain",
		"rollback: detected", "rollback: undetected", "replica drop: forged witness", "fault: quorum shift", "fault: " + faultReturnDisk.name,
		"fault: stall", "fault: " + faultRestoreRecentBackup.name, "restart: blocks", "restart: pending blocks",
		"incident: mass restore", "incident: abandoned restart", "incident: no genesis member remains", "fault: lose a locked block", "transitions looked up",
		"inconsistent stripes", "forged shards", "equivocation by slot", "equivocation by range", "votes for a proposal",
	}
	for _, kind := range faultKinds {
		expected = append(expected, "fault: "+kind.name)
	}
	for _, name := range behaviorNames {
		expected = append(expected, "behavior: "+name)
	}
	for _, name := range expected {
		if summary.Counters[name] == 0 {
			t.Errorf("counter %q is 0 after %d seeds", name, seedCount)
		}
	}
	var report strings.Builder
	if err := summary.WriteReport(&report); err != nil || !strings.Contains(report.String(), "150 seeds") {
		t.Errorf("WriteReport wrote %q, %v", report.String(), err)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(15) {
		first, second := Run(seed, Options{}), Run(seed, Options{Trace: io.Discard})
		if first.Fingerprint == 0 || first.Fingerprint != second.Fingerprint {
			t.Errorf("seed %d gave fingerprints %x and %x", seed, first.Fingerprint, second.Fingerprint)
		}
	}
}

// Members are wiped while a change that removes another is pending.
func TestPendingRemovalLosesNoBlock(t *testing.T) {
	if result := Run(23579, Options{}); result.Violation != nil || result.Counters["runs that lost a block beyond the tolerance"] > 0 {
		t.Fatalf("violation %v, counters %v", result.Violation, result.Counters)
	}
}

// Clocks are set back, and a validator that the quorum needs restarts. Only the others then waive ascending slots.
func TestPartialWaiverOfAscendingSlotsKeepsTheRecoveryDelay(t *testing.T) {
	if result := Run(601186, Options{}); result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
