package sim

import (
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

func TestSeedsKeepEveryProperty(t *testing.T) {
	t.Parallel()
	const seedCount = 150
	summary := RunSeeds(t.Context(), 0, seedCount, min(4, runtime.GOMAXPROCS(0)), Options{drawsNoIncident: true})
	incidents := RunSeeds(t.Context(), 0, seedCount, min(4, runtime.GOMAXPROCS(0)), Options{needsIncident: true})
	for name, count := range incidents.Counters {
		summary.Counters[name] += count
	}
	for _, failure := range append(incidents.Failures, summary.Failures...) {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
	// The seeds must reach every fault, behaviour and recovery path, or passing means little.
	expected := []string{"replica event: snapshot installed", "replica event: block backfilled", "replica event: stale disk", "validators with evidence on chain",
		"rollback: detected", "rollback: undetected", "replica drop: forged witness", "fault: quorum shift", "fault: " + faultReturnDisk.name,
		"fault: stall", "fault: " + faultRestoreRecentBackup.name, "restart: blocks", "restart: pending blocks",
		"incident: mass restore", "incident: blackout", "incident: abandoned restart", "incident: no genesis member remains", "fault: lose a locked block", "transitions looked up",
		"inconsistent stripes", "forged shards", "equivocation by slot", "equivocation by range", "votes for a proposal",
		"proposals: applied", "proposals: withdrawals", "proposals: moves", eventDeparture, eventChangeWaits, "replica drop: unready change",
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
	t.Parallel()
	for seed := range longtest.Choose[uint64](4, 15) {
		first, second := Run(seed, Options{}), Run(seed, Options{Trace: io.Discard})
		if first.Fingerprint == 0 || first.Fingerprint != second.Fingerprint {
			t.Errorf("seed %d gave fingerprints %x and %x", seed, first.Fingerprint, second.Fingerprint)
		}
	}
}

// Three of four members lose their block logs and cannot fetch them for a while, as the removal of the fourth is due.
func TestPendingRemovalLosesNoBlock(t *testing.T) {
	t.Parallel()
	result := Run(23579, Options{script: func(sim *simulation) {
		s := &scenario{
			allocation: sim.scenario.allocation, faultDuration: 150 * time.Second, changeTime: 40 * time.Second,
			maxLatency: 40 * time.Millisecond, paymentCount: 2, maxRowCount: 4, burstSize: 1,
		}
		for range 4 {
			s.addValidator(1)
		}
		if err := errors.Join(s.createGenesis(sim.random), s.appendChange(chain.RosterChange{Remove: []string{"v3"}})); err != nil {
			t.Fatal(err)
		}
		sim.scenario = s
		sim.scheduleAfter(35*time.Second, func() {
			sim.exposedHeights = []uint64{1}
			sim.network.addFilter(s.faultDuration, func(_, _ *node, message protocol.Message) bool {
				chunk, isChunk := message.(*protocol.Chunk)
				return isChunk && chunk.Object.Number == 1
			})
			for _, n := range sim.nodes[:3] {
				n.stop(false)
				names, _ := n.disk.ListFiles()
				for _, name := range names {
					if strings.HasPrefix(name, "blocks-") {
						_ = n.disk.Remove(name) // The assertion on refusals needs it to succeed.
					}
				}
				n.durableHeight = 0
				n.start()
			}
		})
	}})
	counters := result.Counters
	if result.Violation != nil || counters["removals refused"] == 0 || counters["blocks"] == 0 || counters["runs that lost a block beyond the tolerance"] > 0 {
		t.Fatalf("violation %v, counters %v", result.Violation, counters)
	}
}

// Clocks are set back, and a validator that the quorum needs restarts. Only the others then waive ascending slots.
func TestPartialWaiverOfAscendingSlotsKeepsTheRecoveryDelay(t *testing.T) {
	t.Parallel()
	if result := Run(601186, Options{}); result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// A validator completes the downloads of two snapshots at once.
func TestTwoCompleteSnapshotsCauseNoRequestStorm(t *testing.T) {
	t.Parallel()
	if result := Run(74386, Options{}); result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// The mutation "restart releases without horizons" must fail on the same schedule.
func TestRestartBlockDoesNotReleaseAValidatorThatVotedAfterIt(t *testing.T) {
	t.Parallel()
	wipeCount := 0
	for seed := range uint64(20) {
		result := Run(seed, Options{WipesAfterRestart: true})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		wipeCount += int(result.Counters[eventWipeAfterRestart])
	}
	if wipeCount < 10 {
		t.Errorf("%d of 20 runs lost a disk after a restart block, expected at least 10", wipeCount)
	}
}

func TestBlackoutsResumeOrHaltOnBothSidesOfTheBoundary(t *testing.T) {
	t.Parallel()
	summary := RunSeeds(t.Context(), 0, longtest.Choose[uint64](2, 8), min(4, runtime.GOMAXPROCS(0)), Options{Blackouts: true})
	for _, failure := range summary.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
}
