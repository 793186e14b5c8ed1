package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/longtest"
)

// Overload runs are too rare for the first seeds to hold one of each kind.
func TestBacklogDrainsAfterABurstAndAfterEachHalt(t *testing.T) {
	t.Parallel()
	remaining := map[time.Duration]bool{0: true, time.Minute: true}
	if longtest.IsEnabled {
		remaining[5*time.Minute], remaining[15*time.Minute] = true, true
	}
	for seed := uint64(0); len(remaining) > 0; seed++ {
		s, err := generateScenario(rand.New(rand.NewPCG(seed, randomStream)), rand.New(rand.NewPCG(seed, incidentStream)))
		if err != nil {
			t.Fatal(err)
		}
		var halt time.Duration
		if s.hasLongHalt {
			halt = s.faultDuration - maxFaultDuration
		}
		if !s.hasOverload || !remaining[halt] {
			continue
		}
		result := Run(seed, Options{})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
		// A run whose clocks stay wrong checks no block.
		if result.Counters["blocks with a backlog"] > 0 {
			delete(remaining, halt)
		} else if !result.HasLastingFault && halt != time.Minute {
			t.Fatalf("seed %d: no block had a backlog after a halt of %v", seed, halt)
		}
	}
}
