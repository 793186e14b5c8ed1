package summary

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// A block is light or full by its share of the transactions in the run's largest block.
const (
	lightBlockShare = 0.2
	fullBlockShare  = 0.7
)

// Coupling shows whether consensus work delays mix departures. Its samples are one validator's p99
// departure lateness over one block, in milliseconds.
type Coupling struct {
	Layers [chain.LayerCount]LayerCoupling `json:"layers"`
	// ProposerRank is the share of its layer that a full block's proposer is later than, averaged over
	// ProposalCount blocks. At 0.5, lateness does not reveal the proposer.
	ProposerRank  float64 `json:"proposer_rank"`
	ProposalCount int     `json:"proposal_count"`
}

// LayerCoupling groups one layer's samples by the validator's work.
type LayerCoupling struct {
	Idle      Spread `json:"idle"`      // light blocks
	Checking  Spread `json:"checking"`  // full blocks of another proposer
	Proposing Spread `json:"proposing"` // full blocks of its own
}

func countTransactions(o record.Observation) float64 {
	return o.Metrics["replica.stages.transaction_count"]
}

func countLargestBlock(observations []record.Observation) (transactionCount float64) {
	for _, observation := range observations {
		transactionCount = max(transactionCount, countTransactions(observation))
	}
	return transactionCount
}

// MeasureCoupling covers the blocks committed after the start of the load.
func MeasureCoupling(observations []record.Observation) (coupling Coupling) {
	largest := countLargestBlock(observations)
	for index := range coupling.Layers {
		var idle, checking, proposing []float64
		checkers, proposers := map[uint64][]float64{}, map[uint64]float64{}
		for _, observation := range observations {
			share, lateness := countTransactions(observation)/largest, observation.Metrics["mix_lateness_p99_ms"]
			switch {
			case observation.CommittedMs < 0 || int(observation.Metrics["layer"]) != index+1:
			case share <= lightBlockShare:
				idle = append(idle, lateness)
			case share < fullBlockShare:
			case observation.Metrics["replica.stages.handoffs_in_ms"] > 0:
				proposing, proposers[observation.Height] = append(proposing, lateness), lateness
			default:
				checking, checkers[observation.Height] = append(checking, lateness), append(checkers[observation.Height], lateness)
			}
		}
		coupling.Layers[index] = LayerCoupling{computeSpread(idle), computeSpread(checking), computeSpread(proposing)}
		for height, lateness := range proposers {
			if others := checkers[height]; len(others) > 0 {
				coupling.ProposerRank += computeRank(lateness, others)
				coupling.ProposalCount++
			}
		}
	}
	coupling.ProposerRank /= float64(max(coupling.ProposalCount, 1))
	return coupling
}

// computeRank returns the share of others below value. A tie counts as half.
func computeRank(value float64, others []float64) float64 {
	slices.Sort(others)
	below, _ := slices.BinarySearch(others, value)
	above := len(others) - below
	for above > 0 && others[len(others)-above] == value {
		above--
	}
	return float64(below+len(others)-above) / float64(2*len(others))
}

// String formats the medians for a terminal.
func (c Coupling) String() string {
	var text strings.Builder
	for index, layer := range c.Layers {
		fmt.Fprintf(&text, "layer %d mix lateness p99: idle %.0f ms, checking %.0f ms, proposing %.0f ms\n",
			index+1, layer.Idle.P50, layer.Checking.P50, layer.Proposing.P50)
	}
	fmt.Fprintf(&text, "proposer's lateness rank in its layer: %.2f over %d blocks\n", c.ProposerRank, c.ProposalCount)
	return text.String()
}
