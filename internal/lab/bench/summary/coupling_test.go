package summary

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

func TestCouplingSeparatesProposersFromCheckers(t *testing.T) {
	observe := func(height uint64, transactionCount, handoffsIn, lateness float64) record.Observation {
		return record.Observation{Height: height, Metrics: map[string]float64{
			"layer": 2, "replica.stages.transaction_count": transactionCount,
			"replica.stages.handoffs_in_ms": handoffsIn, "mix_lateness_p99_ms": lateness,
		}}
	}
	coupling := MeasureCoupling([]record.Observation{
		observe(1, 10, 0, 4), observe(2, 100, 2500, 50), observe(2, 100, 0, 5), observe(2, 100, 0, 50),
	})
	expected := LayerCoupling{Idle: Spread{P50: 4, Max: 4}, Checking: Spread{P50: 5, Max: 50}, Proposing: Spread{P50: 50, Max: 50}}
	if coupling.Layers[1] != expected || coupling.ProposerRank != 0.75 || coupling.ProposalCount != 1 {
		t.Fatalf("coupling is %+v, expected layer 2 to be %+v with rank 0.75", coupling, expected)
	}
}
