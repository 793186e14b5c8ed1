// Package workload derives everything random in a benchmark from the scenario's seed: payments,
// stakes, links, churn and fault targets. Every host computes the same draws, so hosts need not
// communicate. Each kind of draw has its own stream, so changing one leaves the others as they were.
package workload

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
)

// newStream returns the generator for one purpose and index.
func newStream(seed int64, purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s/%d", seed, purpose, index))))
}

// zipf draws account accounts[r] with a probability proportional to (r+1)^-exponent.
// rand.Zipf does not support exponents of 1 or less.
type zipf struct {
	accounts   []int
	cumulative []float64
}

func newZipf(accounts []int, exponent float64) zipf {
	cumulative := make([]float64, len(accounts))
	total := 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return zipf{accounts, cumulative}
}

func (z zipf) drawAccount(random *rand.Rand) uint32 {
	point := random.Float64() * z.cumulative[len(z.cumulative)-1]
	return uint32(z.accounts[sort.SearchFloat64s(z.cumulative, point)])
}
